#include "client/write/small_file_writer.h"

#include "client/testing.h"

namespace rackfs {
namespace {

class SmallFileWriterTest : public ClientCoreTest {
 protected:
  struct PendingFile {
    std::string path;
    Buffer data;
    Promise<absl::StatusOr<FileInfo>> result;
  };

  void StartFile(size_t size) {
    const std::string path = absl::StrFormat("/file%d", files_.size());
    const Buffer data = GenerateData(size);
    files_.push_back({path, data, StartInBackground(core_.WriteFile({.path = path}, data))});
  }

  void ExpectAllFiles() {
    for (const PendingFile& file : files_) {
      ASSERT_OK(WaitForResult(file.result));
      ExpectContent(file.path, file.data.GetView());
    }
  }

  std::vector<PendingFile> files_;
};

TEST_F(SmallFileWriterTest, ConcurrentFilesShareAChunkButNotTheirErrors) {
  const Buffer existing = WriteRandomFile("/existing", 10);
  StartFile(100);
  const auto refused = StartInBackground(core_.WriteFile({.path = "/existing"}, GenerateData(10)));
  StartFile(kMaxSmallFileBytes);

  EXPECT_TRUE(absl::IsAlreadyExists(WaitForResult(refused).status()));
  ExpectAllFiles();
  ExpectContent("/existing", existing.GetView());
  EXPECT_EQ(LocateExtents("/file0").at(0).chunk_id, LocateExtents("/file1").at(0).chunk_id);
}

TEST_F(SmallFileWriterTest, BatchThatFillsItsChunkCommitsEveryFile) {
  while (files_.size() < 2 * kMinChunkBytes / kMaxSmallFileBytes + 1) StartFile(kMaxSmallFileBytes);

  ExpectAllFiles();
}

TEST_F(SmallFileWriterTest, EachFileIsCreatedOnceDespiteARackFailure) {
  for (int index = 0; index < 400; ++index) {
    StartFile(1 + index * 7);
    world_.RunFor(200us);
    if (index != 200) continue;
    for (ServerNode* node : cluster_.GetNodesInRack(cluster_.FindLeader()->host->GetRack())) {
      node->host->CutPower();
    }
  }

  ExpectAllFiles();
}

}  // namespace
}  // namespace rackfs
