#include "fuse/kernel/kernel_sizes.h"

#include <fcntl.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <future>
#include <thread>

#include <gmock/gmock.h>

#include "common/testing.h"
#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

constexpr uint64_t kInitialBytes = 100;
constexpr uint64_t kAppendedBytes = 10;
constexpr Duration kTimeout = 1min;

class FakeDelegation : public ReadDelegation {
 public:
  std::optional<ContentState> GetCurrentState() const override { return std::nullopt; }
  bool IsConfirmationCurrent() const override { return is_current; }
  ContentState GetLatestState() const override { return {}; }
  void ObserveState(const ContentState& /*state*/) override {}
  void ConfirmVersion(uint64_t /*version*/) override {}

  std::atomic<bool> is_current = true;
};

// A local directory replaces the mount, so a test sets the size that each probe reads.
class KernelSizesTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(root_.data()), nullptr);
    std::filesystem::create_directory(root_ + "/" + kProbeDirectoryName);
    struct stat attributes = {};
    ASSERT_EQ(stat(root_.c_str(), &attributes), 0);
    probe_.SetMount(root_, attributes.st_dev);
  }

  void TearDown() override {
    sizes_.Cancel();
    probe_.Stop();
    std::filesystem::remove_all(root_);
  }

  std::string GetNodePath(uint64_t node_id) const {
    return root_ + KernelProbe::GetNodePath(node_id);
  }

  void SetKernelSize(uint64_t node_id, uint64_t size) {
    std::ofstream(GetNodePath(node_id), std::ios::app).close();
    std::filesystem::resize_file(GetNodePath(node_id), size);
  }

  void OpenNode(uint64_t file_id, uint64_t node_id) {
    sizes_.AddDescriptor(file_id, node_id, delegation_);
    sizes_.ChangeReaderCount(file_id, 1);
    FileInfo file;
    file.file_id = file_id;
    file.size = kInitialBytes;
    file.version = 1;
    sizes_.OfferAttributes(node_id, file, /*is_unconditional=*/true);
  }

  bool WaitUntilSynchronized(uint64_t file_id, uint64_t skipped_node_id) {
    const TimePoint deadline = TimePoint::clock::now() + kTimeout;
    while (!sizes_.IsSynchronized(file_id, skipped_node_id)) {
      if (TimePoint::clock::now() >= deadline) return false;
      std::this_thread::sleep_for(1ms);
    }
    return true;
  }

  std::string root_ = ::testing::TempDir() + "rackfs-test-XXXXXX";
  const std::shared_ptr<FakeDelegation> delegation_ = std::make_shared<FakeDelegation>();
  KernelProbe probe_;
  StopWatchdog watchdog_;
  PageInvalidator invalidator_{watchdog_};
  KernelSizes sizes_{probe_, watchdog_, invalidator_, [] { return 0; }};
};

TEST_F(KernelSizesTest, ProbeFromBeforeAnExtensionDoesNotEndASynchronization) {
  constexpr uint64_t kFileId = 7;
  constexpr uint64_t kCurrentBytes = kInitialBytes + kAppendedBytes;
  SetKernelSize(1, kCurrentBytes);
  SetKernelSize(2, kInitialBytes);
  OpenNode(kFileId, 1);
  OpenNode(kFileId, 2);
  sizes_.AddPendingWrite(kFileId, std::nullopt, kAppendedBytes);
  // Node 2 keeps the call waiting after it has verified node 1.
  auto synchronization = std::async(std::launch::async, [&] {
    return sizes_.Synchronize(kFileId, /*skipped_node_id=*/0, TimePoint::clock::now() + kTimeout);
  });
  ASSERT_TRUE(WaitUntilSynchronized(kFileId, /*skipped_node_id=*/2));

  // Node 1 keeps the extended size after an expiry has ended.
  SetKernelSize(1, kCurrentBytes + (uint64_t{1} << 40));
  for (const bool is_current : {false, true}) {
    delegation_->is_current = is_current;
    sizes_.CheckDelegation(kFileId);
  }
  SetKernelSize(2, kCurrentBytes);
  ASSERT_TRUE(WaitUntilSynchronized(kFileId, /*skipped_node_id=*/1));
  EXPECT_EQ(synchronization.wait_for(200ms), std::future_status::timeout);

  SetKernelSize(1, kCurrentBytes);
  EXPECT_OK(synchronization.get());
}

TEST_F(KernelSizesTest, BlockedProbesOfAppendedFilesLeaveThreadsForOtherProbes) {
  // More than the threads that short tasks get without a delay.
  constexpr uint64_t kFileCount = 300;
  // Opening a FIFO blocks, like a probe that waits for the lock of an inode.
  const std::string fifo_path = root_ + "/fifo";
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  for (uint64_t id = 1; id <= kFileCount; ++id) {
    std::filesystem::create_symlink(fifo_path, GetNodePath(id));
    OpenNode(id, id);
    sizes_.ChangeAppenderCount(id, 1);
  }
  for (uint64_t id = 1; id <= kFileCount; ++id) {
    sizes_.ObserveState(id, {.version = 2, .size = kInitialBytes + kAppendedBytes});
  }
  EXPECT_FALSE(probe_.HasBacklog());

  const FileDescriptor writer(open(fifo_path.c_str(), O_RDWR | O_CLOEXEC));
  probe_.Stop();
}

TEST_F(KernelSizesTest, KernelDiscardsTheAttributesOfTheFirstLookupOfAProbe) {
  const std::string device_path = root_ + "/device";
  const FileDescriptor device(open(device_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  sizes_.SetDevice(device.GetValue());
  const auto is_lookup_discarded = [&](uint64_t node_id) {
    const uint64_t notification_bytes = std::filesystem::file_size(device_path);
    sizes_.RepeatLookupAttributes(node_id);
    return std::filesystem::file_size(device_path) > notification_bytes;
  };

  for (const bool is_extended : {false, true}) {
    const uint64_t id = is_extended ? 2 : 1;
    OpenNode(id, id);
    delegation_->is_current = !is_extended;
    sizes_.CheckDelegation(id);

    EXPECT_TRUE(is_lookup_discarded(id)) << "is_extended=" << is_extended;
    EXPECT_FALSE(is_lookup_discarded(id)) << "is_extended=" << is_extended;
  }
}

}  // namespace
}  // namespace rackfs
