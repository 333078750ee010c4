#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include <gmock/gmock.h>

#include "common/testing.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/system_call.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;

constexpr size_t kSectorBytes = Buffer::kAlignment;

// The parameter is the parent directory, which selects the file system.
class LinuxDiskTest : public ::testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(root_.data()), nullptr);
    ASSERT_OK_AND_ASSIGN(disk_, runtime_.OpenDisk(root_));
  }

  void TearDown() override {
    runtime_.Shutdown();
    std::filesystem::remove_all(root_);
  }

  template <typename T>
  T Await(Task<T> task) {
    return runtime_.RunUntilComplete(std::move(task));
  }

  std::shared_ptr<File> CreateFile(const std::string& path, bool use_direct_io = false) {
    return Await(disk_->OpenFile(path, {OpenMode::kCreateNew, use_direct_io})).value();
  }

  std::string root_ = GetParam() + "/rackfs-test-XXXXXX";
  LinuxRuntime runtime_;
  std::shared_ptr<Disk> disk_;
};

TEST_P(LinuxDiskTest, ReadsBackAGatheredWriteOfManyParts) {
  const std::shared_ptr<File> file = CreateFile("data");
  std::vector<Buffer> parts = {Buffer()};
  for (int index = 0; index < 3000; ++index)
    parts.push_back(Buffer::CopyFrom(std::to_string(index)));
  const Buffer expected = Buffer::Concatenate(parts);
  ASSERT_OK(Await(file->Write(7, parts)));
  ASSERT_OK(Await(file->Sync()));

  EXPECT_EQ(Await(file->GetSize()).value(), expected.size() + 7);
  EXPECT_EQ(Await(file->Read(7, 100'000)).value().GetView(), expected.GetView());
  EXPECT_TRUE(Await(file->Read(100'000, 1)).value().empty());
}

TEST_P(LinuxDiskTest, DirectIoAcceptsUnalignedPartsAndAnUnalignedFileSize) {
  const std::shared_ptr<File> file = CreateFile("data", /*use_direct_io=*/true);
  const Buffer source = Buffer::CopyFrom("abc" + std::string(2 * kSectorBytes, 'x'));
  ASSERT_OK(Await(file->Write(0, {source.Slice(0, 3), source.Slice(3, kSectorBytes - 3)})));
  ASSERT_OK(Await(file->Write(kSectorBytes, {source.Slice(3, kSectorBytes)})));
  ASSERT_OK(Await(file->Truncate(kSectorBytes + 10)));

  EXPECT_EQ(Await(file->Read(0, 4 * kSectorBytes)).value().GetView(),
            source.GetView().substr(0, kSectorBytes + 10));
  EXPECT_TRUE(absl::IsInvalidArgument(Await(file->Read(1, kSectorBytes)).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(Await(file->Write(0, {source}))));
}

TEST_P(LinuxDiskTest, PreallocationKeepsTheSize) {
  const std::shared_ptr<File> file = CreateFile("data");
  ASSERT_OK(Await(file->Preallocate(0, 16 * kSectorBytes)));
  EXPECT_EQ(Await(file->GetSize()).value(), 0);
}

TEST_P(LinuxDiskTest, ListsRenamesAndRemovesEntries) {
  ASSERT_OK(Await(disk_->CreateDirectory("directory")));
  ASSERT_OK(Await(disk_->CreateDirectory("directory")));
  CreateFile("removed");
  CreateFile("source");
  ASSERT_OK(Await(disk_->RenameFile("source", "archive")));
  ASSERT_OK(Await(disk_->RemoveFile("removed")));
  ASSERT_OK(Await(disk_->SyncDirectory(".")));

  EXPECT_THAT(Await(disk_->ListDirectory(".")).value(),
              ::testing::ElementsAre(::testing::FieldsAre("archive", false),
                                     ::testing::FieldsAre("directory", true)));
  const DiskSpace space = Await(disk_->GetSpace()).value();
  EXPECT_GT(space.capacity_bytes, 0);
  EXPECT_LE(space.available_bytes, space.capacity_bytes);
}

TEST_P(LinuxDiskTest, SyncFailsWhileThePathDoesNotNameTheFile) {
  const std::shared_ptr<File> file =
      Await(disk_->OpenFile("data", {.mode = OpenMode::kCreateNew, .requires_link = true})).value();
  ASSERT_OK(Await(file->Sync()));
  std::filesystem::rename(root_ + "/data", root_ + "/moved");
  EXPECT_TRUE(absl::IsNotFound(Await(file->Sync())));
  CreateFile("data");
  EXPECT_TRUE(absl::IsNotFound(Await(file->WriteAndSync(0, {Buffer::CopyFrom("bytes")}))));
  std::filesystem::rename(root_ + "/moved", root_ + "/data");
  EXPECT_OK(Await(file->Sync()));
}

TEST_P(LinuxDiskTest, ErrorsCarryTheCodeThePathAndErrno) {
  const absl::Status missing = Await(disk_->OpenFile("missing", {})).status();
  EXPECT_TRUE(absl::IsNotFound(missing));
  EXPECT_THAT(missing.ToString(), HasSubstr(root_ + "/missing"));
  EXPECT_EQ(GetDetail(missing, ErrorDetail::kErrno), ENOENT);

  CreateFile("data");
  EXPECT_TRUE(
      absl::IsAlreadyExists(Await(disk_->OpenFile("data", {OpenMode::kCreateNew})).status()));
  EXPECT_TRUE(absl::IsAlreadyExists(Await(disk_->CreateDirectory("data"))));
  EXPECT_TRUE(absl::IsNotFound(runtime_.OpenDisk(root_ + "/missing").status()));
}

TEST_P(LinuxDiskTest, LocksTheRootUntilTheDiskIsDestroyed) {
  ASSERT_OK(Await(CreateFile("data")->Sync()));
  EXPECT_TRUE(absl::IsFailedPrecondition(runtime_.OpenDisk(root_).status()));
  EXPECT_OK(runtime_.OpenDiskWithoutLock(root_));
  disk_.reset();
  EXPECT_OK(runtime_.OpenDisk(root_));
}

TEST_P(LinuxDiskTest, StalledDiskBlocksNeitherOtherDisksNorShutdown) {
  // Opening a FIFO for reading blocks until it has a writer.
  std::filesystem::create_directory(root_ + "/stalled");
  const std::string fifo_path = root_ + "/stalled/fifo";
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  {
    LinuxRuntime runtime;
    disk_.reset();
    const std::shared_ptr<Disk> healthy_disk = runtime.OpenDisk(root_).value();
    const std::shared_ptr<Disk> stalled_disk = runtime.OpenDisk(root_ + "/stalled").value();
    for (int index = 0; index < 64; ++index) StartTask(runtime, stalled_disk->OpenFile("fifo", {}));
    EXPECT_OK(runtime.RunUntilComplete(healthy_disk->SyncDirectory(".")));
    runtime.Shutdown();
  }
  EXPECT_TRUE(absl::IsFailedPrecondition(runtime_.OpenDisk(root_ + "/stalled").status()));

  const FileDescriptor writer(open(fifo_path.c_str(), O_RDWR | O_CLOEXEC));
  const TimePoint deadline = runtime_.GetTime() + 30s;
  while (!runtime_.OpenDisk(root_ + "/stalled").ok()) {
    ASSERT_LT(runtime_.GetTime(), deadline);
    std::this_thread::yield();
  }
}

INSTANTIATE_TEST_SUITE_P(FileSystems, LinuxDiskTest,
                         ::testing::Values(::testing::TempDir(), "/dev/shm"));

}  // namespace
}  // namespace rackfs
