#include "fuse/stop_watchdog.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <span>
#include <string_view>
#include <tuple>
#include <utility>

#include "common/constants.h"
#include "runtime/linux/system_call.h"

namespace rackfs {

struct StopWatchdog::SharedState {
  struct Node {
    std::atomic<uint64_t> node_id;
    std::atomic<uint64_t> extended_size;
  };

  std::span<Node> GetUsedNodes() { return std::span(nodes).first(used_count); }

  std::atomic<uint64_t> extension_count;
  std::atomic<size_t> used_count;
  // Several times the delegations of a team. Pages that are never used take no memory.
  std::array<Node, size_t{1} << 20> nodes;
  // The kernel needs room for the largest write.
  std::array<char, 2 * kMiB> request;
};

namespace {

// A mount can stop just before it would notice the lapse of a delegation, which is 600 ms before
// the leader acknowledges a write without it.
constexpr int kPollPeriodMs = 100;
constexpr int kStoppedPollCount = 3;

// Everything below runs in the child of a process with threads, and so must not allocate.

struct WatchdogDescriptors {
  int device = -1;
  int mount_status = -1;
  int lifetime = -1;
};

bool IsStopped(int status_descriptor) {
  std::array<char, 128> buffer{};
  const ssize_t size = pread(status_descriptor, buffer.data(), buffer.size(), 0);
  const std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  // The state follows the name, which can contain any character.
  const std::string_view rest = text.substr(std::min(text.rfind(')'), text.size()));
  return rest.starts_with(") T") || rest.starts_with(") t");
}

template <typename Body>
void SendNotification(int device, fuse_notify_code code, Body body, size_t zero_count) {
  fuse_out_header header = {
      .len = static_cast<uint32_t>(sizeof(header) + sizeof(body) + zero_count), .error = code};
  char zero = 0;
  const std::array<iovec, 3> parts = {
      {{&header, sizeof(header)}, {&body, sizeof(body)}, {&zero, zero_count}}};
  // The kernel may have forgotten the node.
  std::ignore = writev(device, parts.data(), parts.size());
}

// Storing a byte raises the size without a request. No read has locked a page that far out.
void ExtendSizes(StopWatchdog::SharedState& state, int device) {
  ++state.extension_count;
  for (const auto& node : state.GetUsedNodes()) {
    const uint64_t size = node.extended_size;
    if (size == 0) continue;
    SendNotification(device, FUSE_NOTIFY_STORE,
                     fuse_notify_store_out{.nodeid = node.node_id, .offset = size - 1, .size = 1},
                     1);
  }
  ++state.extension_count;
}

// This waits uninterruptibly for the pages that are being read, so it gets a process of its own.
pid_t StartDroppingPages(StopWatchdog::SharedState& state, int device) {
  const pid_t process_id = fork();
  if (process_id != 0) return process_id;
  for (const auto& node : state.GetUsedNodes()) {
    if (node.node_id == 0) continue;
    SendNotification(device, FUSE_NOTIFY_INVAL_INODE,
                     fuse_notify_inval_inode_out{.ino = node.node_id}, 0);
  }
  _exit(0);
}

bool IsRunning(pid_t process_id) {
  return process_id > 0 && waitpid(process_id, nullptr, WNOHANG) == 0;
}

void FailNextRequest(StopWatchdog::SharedState& state, int device) {
  if (read(device, state.request.data(), state.request.size()) <= 0) {
    poll(nullptr, 0, /*timeout=*/1);
    return;
  }
  const auto* header = reinterpret_cast<const fuse_in_header*>(state.request.data());
  const fuse_out_header reply = {
      .len = sizeof(reply), .error = -ENOTCONN, .unique = header->unique};
  // The kernel refuses the reply to a request that needs none.
  std::ignore = write(device, &reply, sizeof(reply));
}

void CloseOtherDescriptors(const WatchdogDescriptors& descriptors) {
  std::array kept = {descriptors.device, descriptors.mount_status, descriptors.lifetime};
  std::ranges::sort(kept);
  int first = 0;
  for (const int descriptor : kept) {
    if (first < descriptor) close_range(first, descriptor - 1, 0);
    first = descriptor + 1;
  }
  close_range(first, ~0U, 0);
}

[[noreturn]] void RunWatchdog(StopWatchdog::SharedState& state,
                              const WatchdogDescriptors& descriptors) {
  // Signals for the mount's process group or service must not reach this process.
  setsid();
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  CloseOtherDescriptors(descriptors);
  pid_t dropping_process_id = 0;
  int64_t stopped_count = 0;
  for (pollfd end = {.fd = descriptors.lifetime}; poll(&end, 1, kPollPeriodMs) <= 0;) {
    if (!IsRunning(dropping_process_id)) dropping_process_id = 0;
    stopped_count = IsStopped(descriptors.mount_status) ? stopped_count + 1 : 0;
    if (stopped_count == kStoppedPollCount) {
      ExtendSizes(state, descriptors.device);
      if (dropping_process_id == 0) {
        dropping_process_id = StartDroppingPages(state, descriptors.device);
      }
    }
  }
  // The kernel ends the connection only after both processes have closed the device.
  while (IsRunning(dropping_process_id)) FailNextRequest(state, descriptors.device);
  _exit(0);
}

}  // namespace

StopWatchdog::~StopWatchdog() {
  Stop();
  if (process_id_ > 0) waitpid(process_id_, nullptr, 0);
  if (state_ != nullptr) munmap(state_, sizeof(SharedState));
}

absl::Status StopWatchdog::Start(int device) {
  // With a clone, the requests that the mount has received end when it closes its own descriptor.
  const FileDescriptor clone(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!clone.IsValid() || ioctl(clone.GetValue(), FUSE_DEV_IOC_CLONE, &device) != 0) {
    return absl::ErrnoToStatus(errno, "clone the FUSE device");
  }
  // Unlike that of the process, the file of one thread does not visit the others.
  const FileDescriptor mount_status(open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC));
  if (!mount_status.IsValid()) return absl::ErrnoToStatus(errno, "open /proc/thread-self/stat");
  void* memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return absl::ErrnoToStatus(errno, "map the watchdog's memory");
  state_ = static_cast<SharedState*>(memory);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return absl::ErrnoToStatus(errno, "create a pipe");
  const FileDescriptor read_end(ends[0]);
  lifetime_descriptor_ = ends[1];
  process_id_ = fork();
  if (process_id_ == 0) {
    RunWatchdog(*state_, {clone.GetValue(), mount_status.GetValue(), read_end.GetValue()});
  }
  return process_id_ > 0 ? absl::OkStatus() : absl::ErrnoToStatus(errno, "start the watchdog");
}

void StopWatchdog::Stop() {
  if (lifetime_descriptor_ >= 0) close(std::exchange(lifetime_descriptor_, -1));
}

void StopWatchdog::SetNode(uint64_t node_id, uint64_t extended_size) {
  if (state_ == nullptr) return;
  const MutexLock lock(mutex_);
  auto entry = indexes_by_node_.find(node_id);
  if (entry == indexes_by_node_.end()) {
    if (free_indexes_.empty()) {
      if (state_->used_count == state_->nodes.size()) return;
      free_indexes_.push_back(state_->used_count++);
    }
    entry = indexes_by_node_.emplace(node_id, free_indexes_.back()).first;
    free_indexes_.pop_back();
  }
  state_->nodes[entry->second].node_id = node_id;
  state_->nodes[entry->second].extended_size = extended_size;
}

void StopWatchdog::RemoveNode(uint64_t node_id) {
  const MutexLock lock(mutex_);
  const auto entry = indexes_by_node_.extract(node_id);
  if (entry.empty()) return;
  state_->nodes[entry.mapped()].extended_size = 0;
  state_->nodes[entry.mapped()].node_id = 0;
  free_indexes_.push_back(entry.mapped());
}

uint64_t StopWatchdog::GetExtensionCount() const {
  return state_ == nullptr ? 0 : state_->extension_count.load();
}

}  // namespace rackfs
