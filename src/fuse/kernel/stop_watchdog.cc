#include "fuse/kernel/stop_watchdog.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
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
#include "fuse/kernel/caller_inspection.h"
#include "fuse/kernel/kernel_messages.h"
#include "fuse/kernel/private_descriptors.h"
#include "fuse/kernel/thread_progress.h"

namespace rackfs {

struct StopWatchdog::SharedNode {
  std::atomic<uint64_t> node_id;
  std::atomic<uint64_t> extended_size;
  // The end of the file in a cached page, or zero.
  std::atomic<uint64_t> page_end;
  // Set before and after the watchdog raises the size, and cleared by the mount.
  std::atomic<uint64_t> raised_size;
  // The request of the lseek() that is being answered, or zero, and the time of the last reply.
  std::atomic<uint64_t> seek_request_id;
  struct stat seek_attributes;
  std::atomic<TimePoint> seek_time;
  // The request of the last lseek(), until the watchdog has seen that its caller has run. An
  // earlier caller has finished, because lseek() holds the lock of the inode.
  std::atomic<uint64_t> incomplete_seek_id;
  std::atomic<pid_t> seek_thread_id;
  // Of the watchdog: the caller's CPU time at the first poll after the reply to `observed_seek_id`.
  uint64_t observed_seek_id;
  uint64_t initial_cpu_time_ns;
};

struct StopWatchdog::SharedState {
  std::span<SharedNode> GetUsedNodes() { return std::span(nodes).first(used_count); }

  // Odd while the watchdog extends sizes.
  std::atomic<uint64_t> activity_count;
  // The value that the mount has last read.
  std::atomic<uint64_t> observed_activity_count;
  std::atomic<size_t> used_count;
  // Set from the start of a process of StartDroppingPages() until it has dropped the last pages.
  std::atomic<bool> is_dropping_last_pages;
  // Several times the delegations of a team. Pages that are never used take no memory.
  std::array<SharedNode, size_t{1} << 20> nodes;
  // The kernel needs room for the largest write.
  std::array<char, 2 * kMiB> request;
};

namespace {

// A mount can stop just before it would notice the expiry of a delegation, which is 600 ms before
// the leader acknowledges a write without it.
constexpr int kPollPeriodMs = 100;
constexpr int kStoppedPollCount = 3;
// Far more than the rest of an lseek() takes.
constexpr uint64_t kSeekCpuTimeNs = 1'000'000;

// Everything below runs in the child of a process with threads, and so must not allocate.

struct WatchdogDescriptors {
  int device = -1;
  int device_clone = -1;
  int mount_status = -1;
  int lifetime = -1;
  int invalidation_read_end = -1;
  int invalidation_write_end = -1;
};

bool IsStopped(int status_descriptor) {
  std::array<char, 128> buffer{};
  const ssize_t size = pread(status_descriptor, buffer.data(), buffer.size(), 0);
  const std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  // The state follows the name, which can contain any character.
  const std::string_view rest = text.substr(std::min(text.rfind(')'), text.size()));
  return rest.starts_with(") T") || rest.starts_with(") t");
}

// The mount can resume at any moment. The kernel refuses the second reply to a request.
void CompleteSeeks(StopWatchdog::SharedState& state, int device) {
  for (auto& node : state.GetUsedNodes()) {
    uint64_t request_id = node.seek_request_id;
    if (request_id == 0) continue;
    SendAttributeReply(device, request_id, node.seek_attributes);
    node.seek_time = TimePoint::clock::now();
    node.seek_request_id.compare_exchange_strong(request_id, 0);
  }
}

// A caller that has its reply stays runnable until it has read the size.
void CheckSeekCallers(StopWatchdog::SharedState& state) {
  for (auto& node : state.GetUsedNodes()) {
    uint64_t request_id = node.incomplete_seek_id;
    if (request_id == 0 || node.seek_request_id != 0) continue;
    const pid_t thread_id = node.seek_thread_id;
    const auto time_ns = GetThreadState(thread_id) == 'R' ? GetCpuTimeNs(thread_id) : std::nullopt;
    if (time_ns) {
      if (std::exchange(node.observed_seek_id, request_id) != request_id)
        node.initial_cpu_time_ns = *time_ns;
      if (*time_ns < node.initial_cpu_time_ns + kSeekCpuTimeNs) continue;
    }
    node.incomplete_seek_id.compare_exchange_strong(request_id, 0);
  }
}

// Returns false if an lseek() or a last page has prevented an extension.
bool ExtendSizes(StopWatchdog::SharedState& state, int device, bool waits_for_pages) {
  bool is_complete = true;
  ++state.activity_count;
  for (auto& node : state.GetUsedNodes()) {
    const uint64_t size = node.extended_size;
    if (size == 0) continue;
    if (node.seek_request_id != 0 || node.incomplete_seek_id != 0 ||
        (waits_for_pages && node.page_end != 0) ||
        TimePoint::clock::now() < node.seek_time.load() + kSeekCompletionDelay) {
      is_complete = false;
      continue;
    }
    node.raised_size = size;
    RaiseKernelSize(device, node.node_id, size);
    node.raised_size = size;
  }
  ++state.activity_count;
  return is_complete;
}

// This can wait for the mount, so it gets a process of its own.
pid_t StartDroppingPages(StopWatchdog::SharedState& state, const WatchdogDescriptors& descriptors) {
  state.is_dropping_last_pages = true;
  const pid_t process_id = fork();
  if (process_id != 0) return process_id;
  close(descriptors.device);
  // A pending read blocks the second loop, and the extension would expose the zeros of a last page.
  for (const auto& node : state.GetUsedNodes()) {
    if (const uint64_t page_end = node.page_end; page_end != 0) {
      InvalidatePages(descriptors.device_clone, node.node_id, page_end, /*length=*/1);
    }
  }
  state.is_dropping_last_pages = false;
  for (const auto& node : state.GetUsedNodes()) {
    if (node.node_id != 0) InvalidatePages(descriptors.device_clone, node.node_id);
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
  SendErrorReply(device, header->unique, ENOTCONN);
}

[[noreturn]] void RunWatchdog(StopWatchdog::SharedState& state,
                              const WatchdogDescriptors& descriptors) {
  // Signals for the mount's process group or service must not reach this process.
  setsid();
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  KeepOnlyDescriptors(std::array{
      descriptors.device, descriptors.device_clone, descriptors.mount_status, descriptors.lifetime,
      descriptors.invalidation_read_end, descriptors.invalidation_write_end});
  pid_t dropping_process_id = 0;
  int64_t stopped_count = 0;
  bool has_extended_sizes = false;
  for (pollfd end = {.fd = descriptors.lifetime}; poll(&end, 1, kPollPeriodMs) <= 0;) {
    if (!IsRunning(dropping_process_id)) dropping_process_id = 0;
    CheckSeekCallers(state);
    // The mount can also run between two polls, and restore the sizes.
    const bool is_stopped = IsStopped(descriptors.mount_status);
    if (!is_stopped ||
        (has_extended_sizes && state.observed_activity_count == state.activity_count)) {
      stopped_count = 0;
      has_extended_sizes = false;
    }
    if (!is_stopped || has_extended_sizes) continue;
    CompleteSeeks(state, descriptors.device);
    if (++stopped_count >= kStoppedPollCount) {
      // A process that is not runnable waits for a page that is being read, which has no zeros yet.
      const bool is_dropping_pages = state.is_dropping_last_pages && HasMatchingThreadIds() &&
                                     GetThreadState(dropping_process_id) == 'R';
      has_extended_sizes = ExtendSizes(state, descriptors.device, is_dropping_pages);
    }
    // The first time precedes the extension, which would expose the zeros of a last page.
    if (stopped_count >= kStoppedPollCount - 1 && dropping_process_id == 0) {
      dropping_process_id = StartDroppingPages(state, descriptors);
    }
  }
  // This ends the requests that the mount has received. The kernel ends the connection, and so the
  // others, only after the clone is closed too.
  close(descriptors.device);
  close(descriptors.invalidation_write_end);
  for (pollfd end = {.fd = descriptors.invalidation_read_end}; poll(&end, 1, /*timeout=*/0) <= 0;) {
    FailNextRequest(state, descriptors.device_clone);
  }
  if (dropping_process_id > 0) waitpid(dropping_process_id, nullptr, 0);
  _exit(0);
}

}  // namespace

StopWatchdog::~StopWatchdog() {
  Stop();
  invalidation_write_end_.reset();
  if (process_id_ > 0) waitpid(process_id_, nullptr, 0);
  if (state_ != nullptr) munmap(state_, sizeof(SharedState));
}

absl::Status StopWatchdog::Start(int device) {
  FileDescriptor clone(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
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
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return absl::ErrnoToStatus(errno, "create a pipe");
  const FileDescriptor invalidation_read_end(ends[0]);
  FileDescriptor invalidation_write_end(ends[1]);
  // The first call allocates.
  std::ignore = HasMatchingThreadIds();
  process_id_ = fork();
  if (process_id_ == 0) {
    RunWatchdog(*state_, {device, clone.GetValue(), mount_status.GetValue(), read_end.GetValue(),
                          invalidation_read_end.GetValue(), invalidation_write_end.GetValue()});
  }
  if (process_id_ < 0) return absl::ErrnoToStatus(errno, "start the watchdog");
  device_clone_.emplace(std::move(clone));
  invalidation_write_end_.emplace(std::move(invalidation_write_end));
  return absl::OkStatus();
}

std::optional<StopWatchdog::InvalidationDescriptors> StopWatchdog::GetInvalidationDescriptors()
    const {
  if (!device_clone_ || !invalidation_write_end_) return std::nullopt;
  return InvalidationDescriptors{device_clone_->GetValue(), invalidation_write_end_->GetValue()};
}

void StopWatchdog::Stop() {
  if (lifetime_descriptor_ >= 0) close(std::exchange(lifetime_descriptor_, -1));
}

void StopWatchdog::SetNode(uint64_t node_id, uint64_t extended_size,
                           std::optional<uint64_t> page_end) {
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
  state_->nodes[entry->second].page_end = page_end.value_or(0);
}

void StopWatchdog::RemoveNode(uint64_t node_id) {
  const MutexLock lock(mutex_);
  const auto entry = indexes_by_node_.extract(node_id);
  if (entry.empty()) return;
  state_->nodes[entry.mapped()].extended_size = 0;
  state_->nodes[entry.mapped()].page_end = 0;
  state_->nodes[entry.mapped()].incomplete_seek_id = 0;
  state_->nodes[entry.mapped()].node_id = 0;
  state_->nodes[entry.mapped()].raised_size = 0;
  free_indexes_.push_back(entry.mapped());
}

bool StopWatchdog::BeginSeek(uint64_t node_id, uint64_t request_id, pid_t thread_id,
                             const struct stat& attributes) {
  SharedNode* const node = FindNode(node_id);
  if (node == nullptr) return true;
  node->seek_attributes = attributes;
  // Either the watchdog sees this, or its activity is seen below.
  node->seek_request_id = request_id;
  node->seek_thread_id = thread_id;
  node->incomplete_seek_id = HasMatchingThreadIds() ? request_id : 0;
  const uint64_t count = state_->activity_count;
  if (count % 2 == 0 && count == state_->observed_activity_count) return true;
  node->seek_request_id = 0;
  return false;
}

void StopWatchdog::EndSeek(uint64_t node_id) {
  SharedNode* const node = FindNode(node_id);
  if (node == nullptr) return;
  node->seek_time = TimePoint::clock::now();
  node->seek_request_id = 0;
}

bool StopWatchdog::HasIncompleteSeek(uint64_t node_id) {
  const SharedNode* const node = FindNode(node_id);
  if (node == nullptr || node->incomplete_seek_id == 0) return false;
  // Only a watchdog that runs clears the request.
  const char state = GetThreadState(process_id_).value_or('Z');
  return state == 'R' || state == 'S' || state == 'D';
}

bool StopWatchdog::TakeActivity() {
  if (state_ == nullptr) return false;
  const uint64_t count = state_->activity_count;
  return state_->observed_activity_count.exchange(count) != count || count % 2 != 0;
}

std::optional<uint64_t> StopWatchdog::TakeExtension(uint64_t node_id) {
  SharedNode* const node = FindNode(node_id);
  const uint64_t size = node == nullptr ? 0 : node->raised_size.exchange(0);
  return size == 0 ? std::nullopt : std::optional(size);
}

StopWatchdog::SharedNode* StopWatchdog::FindNode(uint64_t node_id) {
  const MutexLock lock(mutex_);
  const auto entry = indexes_by_node_.find(node_id);
  return entry == indexes_by_node_.end() ? nullptr : &state_->nodes[entry->second];
}

}  // namespace rackfs
