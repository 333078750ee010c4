#include "runtime/simulated/simulated_disk.h"

#include <set>

#include <gmock/gmock.h>

#include "common/constants.h"
#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr size_t kSectorBytes = Buffer::kAlignment;

class SimulatedDiskTest : public ::testing::Test {
 protected:
  SimulatedDiskTest() { StartProcess(); }

  void StartProcess() {
    process_ = &host_.StartProcess();
    disk_ = *process_->GetRuntime().OpenDisk("/data");
  }

  void CyclePower() {
    host_.CutPower();
    StartProcess();
  }

  template <typename T>
  T RunTask(Task<T> task) {
    return world_.RunTask(*process_, std::move(task));
  }

  std::shared_ptr<File> OpenFile(const std::string& path, OpenOptions options) {
    return *RunTask(disk_->OpenFile(path, options));
  }

  absl::Status WriteBytes(File& file, uint64_t offset, std::string_view bytes) {
    return RunTask(file.Write(offset, {Buffer::CopyFrom(bytes)}));
  }

  std::string ReadSector(File& file) {
    return std::string(RunTask(file.Read(0, kSectorBytes))->GetView());
  }

  std::shared_ptr<File> CreateDurableFile(const std::string& path, std::string_view content) {
    std::shared_ptr<File> file = OpenFile(path, {.mode = OpenMode::kCreateOrTruncate});
    EXPECT_OK(WriteBytes(*file, 0, content));
    EXPECT_OK(RunTask(file->Sync()));
    EXPECT_OK(RunTask(disk_->SyncDirectory(".")));
    return file;
  }

  SimulatedWorld world_;
  SimulatedHost& host_ = world_.AddHost("host");
  SimulatedDisk& device_ = host_.AddDisk("/data");
  SimulatedProcess* process_ = nullptr;
  std::shared_ptr<Disk> disk_;
};

TEST_F(SimulatedDiskTest, AgreesWithStringModelUnderRandomWritesAndTruncations) {
  const auto file = CreateDurableFile("file", "");
  SeededRandom random(1);
  std::string expected;
  for (int step = 0; step < 500; ++step) {
    const uint64_t offset = random.GetBelow(5 * kSectorBytes);
    if (random.DrawBernoulli(0.2)) {
      ASSERT_OK(RunTask(file->Truncate(offset)));
      expected.resize(offset);
    } else {
      const Buffer bytes = Buffer::CopyFrom(random.GetBytes(random.GetLogUniform(20'000)));
      const size_t split = random.GetBelow(bytes.size());
      ASSERT_OK(RunTask(file->Write(offset, {bytes.Slice(0, split), bytes.Slice(split)})));
      expected.resize(std::max(expected.size(), offset + bytes.size()));
      expected.replace(offset, bytes.size(), bytes.GetView());
    }
    ASSERT_EQ(RunTask(file->Read(0, kMiB))->GetView(), expected);
  }
  ASSERT_OK(RunTask(file->Sync()));
  CyclePower();
  EXPECT_EQ(*device_.ReadFile("file"), expected);
  EXPECT_EQ(device_.GetUsedBytes(), expected.size());
}

TEST_F(SimulatedDiskTest, PowerCutKeepsEverySubsetOfUnsyncedSectors) {
  std::set<std::string> outcomes;
  for (int trial = 0; trial < 200; ++trial) {
    const auto file = CreateDurableFile("file", std::string(2 * kSectorBytes, 'o'));
    ASSERT_OK(WriteBytes(*file, 0, std::string(3 * kSectorBytes, 'n')));
    CyclePower();
    const std::string content = *device_.ReadFile("file");
    std::string outcome;
    for (size_t offset = 0; offset < content.size(); offset += kSectorBytes) {
      outcome += content[offset] == '\0' ? '0' : content[offset];
    }
    outcomes.insert(outcome);
  }
  EXPECT_THAT(outcomes, ElementsAre("nn", "nn0", "nnn", "no", "no0", "non", "on", "on0", "onn",
                                    "oo", "oo0", "oon"));
}

TEST_F(SimulatedDiskTest, KillKeepsUnsyncedChangesInPageCache) {
  ASSERT_OK(WriteBytes(*OpenFile("file", {.mode = OpenMode::kCreateNew}), 0, "cached"));
  process_->Kill();
  StartProcess();
  EXPECT_EQ(ReadSector(*OpenFile("file", {})), "cached");
}

TEST_F(SimulatedDiskTest, FileSyncDoesNotMakeDirectoryEntryDurable) {
  device_.GetConditions().survival_probability = 0;
  ASSERT_OK(RunTask(OpenFile("file", {.mode = OpenMode::kCreateNew})->Sync()));
  CyclePower();
  EXPECT_THAT(device_.ListFiles(), IsEmpty());
}

TEST_F(SimulatedDiskTest, UnsyncedRenameIsAtomic) {
  std::set<std::string> outcomes;
  for (int trial = 0; trial < 50; ++trial) {
    CreateDurableFile("source", "new");
    CreateDurableFile("destination", "old");
    ASSERT_OK(RunTask(disk_->RenameFile("source", "destination")));
    CyclePower();
    outcomes.insert(device_.ReadFile("source").value_or("") + "/" +
                    *device_.ReadFile("destination"));
  }
  EXPECT_THAT(outcomes, ElementsAre("/new", "new/old"));
}

TEST_F(SimulatedDiskTest, FailedSyncDiscardsDataThatBufferedReadsStillReturn) {
  const auto file = CreateDurableFile("file", "old");
  ASSERT_OK(WriteBytes(*file, 0, "new"));
  device_.GetConditions().failing_sync_count = 1;
  EXPECT_EQ(GetDetail(RunTask(file->Sync()), ErrorDetail::kErrno), EIO);
  EXPECT_OK(RunTask(file->Sync()));

  EXPECT_EQ(ReadSector(*file), "new");
  EXPECT_EQ(ReadSector(*OpenFile("file", {.use_direct_io = true})), "old");
  device_.EvictCache();
  EXPECT_EQ(ReadSector(*file), "old");
}

TEST_F(SimulatedDiskTest, RefusesUnalignedDirectIo) {
  const auto file = OpenFile("file", {.mode = OpenMode::kCreateNew, .use_direct_io = true});
  EXPECT_EQ(GetDetail(WriteBytes(*file, 0, "short"), ErrorDetail::kErrno), EINVAL);
  EXPECT_EQ(GetDetail(RunTask(file->Read(1, kSectorBytes)).status(), ErrorDetail::kErrno), EINVAL);
}

TEST_F(SimulatedDiskTest, FullDiskRefusesGrowthUntilFileIsRemoved) {
  device_.GetConditions().capacity_bytes = 10;
  const auto file = CreateDurableFile("small", "12");
  CreateDurableFile("large", "12345678");
  EXPECT_EQ(GetReason(WriteBytes(*file, 2, "3")), ErrorReason::kNoSpace);
  EXPECT_OK(WriteBytes(*file, 0, "ab"));
  ASSERT_OK(RunTask(disk_->RemoveFile("large")));
  EXPECT_OK(WriteBytes(*file, 2, "3"));
}

TEST_F(SimulatedDiskTest, SlowdownMultipliesTransferTime) {
  const auto file = CreateDurableFile("file", "");
  device_.GetConditions() = {
      .bytes_per_second = kMiB, .access_latency = 0s, .slowdown_factor = 1000};
  const TimePoint start_time = world_.GetTime();
  ASSERT_OK(RunTask(file->Write(0, {Buffer::AllocateZeroed(kMiB)})));
  EXPECT_NEAR(ToSeconds(world_.GetTime() - start_time), 1000, 0.01);
}

TEST_F(SimulatedDiskTest, ImageHoldsOnlySyncedStateAndIsUnaffectedByLaterDamage) {
  ASSERT_OK(WriteBytes(*CreateDurableFile("file", "synced"), 6, " and unsynced"));
  const SimulatedDisk::Image image = device_.SaveImage();
  ASSERT_OK(device_.OverwriteBytes("file", 0, "S"));
  EXPECT_EQ(*device_.ReadFile("file"), "Synced and unsynced");

  process_->Kill();
  device_.Wipe();
  EXPECT_THAT(device_.ListFiles(), IsEmpty());
  device_.RestoreImage(image);
  EXPECT_EQ(*device_.ReadFile("file"), "synced");
}

TEST_F(SimulatedDiskTest, TriggerRunsOnceAtRequestedOperation) {
  int trigger_count = 0;
  device_.SetTrigger(2, [&] { ++trigger_count; });
  for (const int expected_count : {0, 1, 1}) {
    ASSERT_OK(RunTask(disk_->GetSpace()));
    world_.RunFor(1s);
    EXPECT_EQ(trigger_count, expected_count);
  }
}

TEST_F(SimulatedDiskTest, RefusesLockedAndMissingDirectories) {
  Runtime& other_runtime = host_.StartProcess().GetRuntime();
  EXPECT_TRUE(absl::IsFailedPrecondition(other_runtime.OpenDisk("/data").status()));
  EXPECT_TRUE(absl::IsNotFound(other_runtime.OpenDisk("/missing").status()));
}

}  // namespace
}  // namespace rackfs
