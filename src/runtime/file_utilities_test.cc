#include "runtime/file_utilities.h"

#include <set>

#include <gmock/gmock.h>

#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;

class FileUtilitiesTest : public ::testing::Test {
 protected:
  FileUtilitiesTest() { RestartHost(); }

  void RestartHost() {
    host_.CutPower();
    process_ = &host_.StartProcess();
    disk_ = *process_->GetRuntime().OpenDisk("/data");
  }

  absl::Status WriteContent(const std::string& content) {
    return world_.RunTask(*process_, WriteChecksummedFile(*disk_, "file", content));
  }

  absl::StatusOr<std::string> ReadContent() {
    return world_.RunTask(*process_, ReadChecksummedFile(*disk_, "file"));
  }

  SimulatedWorld world_;
  SimulatedHost& host_ = world_.AddHost("host");
  SimulatedDisk& device_ = host_.AddDisk("/data");
  SimulatedProcess* process_ = nullptr;
  std::shared_ptr<Disk> disk_;
};

TEST_F(FileUtilitiesTest, ReplacementIsAtomicAndDurableAcrossPowerCuts) {
  std::set<std::string> contents;
  for (Duration delay = 0s; delay < 5ms; delay += 20us) {
    ASSERT_OK(WriteContent("old"));
    const auto write =
        StartTask(process_->GetRuntime(), WriteChecksummedFile(*disk_, "file", "new"));
    world_.RunFor(delay);
    RestartHost();
    ASSERT_OK_AND_ASSIGN(const std::string content, ReadContent());
    EXPECT_TRUE(content == "new" || !write.IsSet());
    contents.insert(content);
  }
  EXPECT_THAT(contents, ElementsAre("new", "old"));
}

TEST_F(FileUtilitiesTest, DetectsBitFlipAtEveryOffsetAndTruncation) {
  ASSERT_OK(WriteContent("content"));
  const size_t size = device_.ReadFile("file")->size();
  for (size_t offset = 0; offset < size; ++offset) {
    ASSERT_OK(WriteContent("content"));
    ASSERT_OK(device_.FlipBit("file", offset));
    EXPECT_TRUE(absl::IsDataLoss(ReadContent().status())) << "offset=" << offset;
    ASSERT_OK(device_.TruncateFile("file", offset));
    EXPECT_TRUE(absl::IsDataLoss(ReadContent().status())) << "size=" << offset;
  }
}

TEST_F(FileUtilitiesTest, FailedSyncKeepsPreviousContent) {
  EXPECT_TRUE(absl::IsNotFound(ReadContent().status()));
  ASSERT_OK(WriteContent("old"));
  device_.GetConditions().failing_sync_count = 1;
  EXPECT_TRUE(absl::IsInternal(WriteContent("new")));
  EXPECT_EQ(ReadContent().value_or(""), "old");
}

}  // namespace
}  // namespace rackfs
