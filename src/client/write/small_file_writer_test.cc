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

class SmallFileCrowdTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeSlowLinks() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.rack_count = 3;
    options.chunkservers_per_rack = 1;
    options.use_encryption = false;
    options.bandwidth.host_bandwidth = 12'500'000;
    return options;
  }

  SmallFileCrowdTest() : ClientCoreTest(MakeSlowLinks()) {}
};

// Without credits, the small write takes 1.7 s, and over 10 s on real links, which drop packets.
TEST_F(SmallFileCrowdTest, ClientsThatRetryRefusalsDoNotStallASmallWrite) {
  const Buffer data = GenerateData(60'000);
  std::vector<std::pair<ClientNode, Promise<absl::StatusOr<FileInfo>>>> uploads;
  std::vector<ClientNode> clients;
  for (int index = 0; index < 32; ++index) {
    const ClientNode& client =
        clients.emplace_back(cluster_.StartClient(absl::StrCat("client", index)));
    ASSERT_OK(client.RunTask(client.core->DisableEarlyRefusals()));
  }
  for (const ClientNode& client : clients) {
    for (int count = 0; count < 64; ++count) {
      uploads.emplace_back(
          client,
          StartTask(client.process->GetRuntime(),
                    client.core->WriteFile({.path = absl::StrCat("/file", uploads.size())}, data)));
    }
  }
  world_.RunFor(1s);
  for (int index = 0; index < 5; ++index) {
    const TimePoint start_time = world_.GetTime();
    WriteRandomFile(absl::StrCat("/small", index), 4 * kKiB);
    EXPECT_LT(GetSecondsSince(start_time), 1);
  }
  for (const auto& [client, upload] : uploads) EXPECT_OK(*client.RunTask(upload.TakeValue()));
}

}  // namespace
}  // namespace rackfs
