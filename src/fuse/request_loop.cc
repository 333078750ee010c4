#include "fuse/request_loop.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <system_error>
#include <thread>
#include <vector>

#include <spdlog/spdlog.h>

#include "fuse/kernel/caller_inspection.h"
#include "fuse/kernel/kernel_messages.h"
#include "runtime/linux/adaptive_polling.h"
#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

constexpr size_t kQueueCount = 2;
// For each queue.
constexpr size_t kMaxOperationCount = 63;
// One of them stays the receiver, because blocked operations can depend on exempt requests.
constexpr size_t kMaxThreadCount = kQueueCount * kMaxOperationCount + 1;
// Further requests fail. In the kernel they would delay the exempt requests behind them. Only
// about a thousand threads with writes of the maximum size reach this limit.
constexpr size_t kMaxDeferredBytes = size_t{1} << 30;
constexpr timespec kAdmissionCheckPeriod = {.tv_nsec = 200'000};
// A signal whose handler runs on another thread does not interrupt the wait of the first one.
constexpr int kExitCheckPeriodMs = 500;
constexpr size_t kWriteHeaderBytes = sizeof(fuse_in_header) + sizeof(fuse_write_in);
// A shorter payload is copied, so that it does not occupy the memory of a full one.
constexpr size_t kMinUncopiedPayloadBytes = kMaxWriteBytes / 16 * 15;

struct Request {
  const fuse_in_header& GetHeader() const {
    return *reinterpret_cast<const fuse_in_header*>(bytes.data());
  }

  // Without the payload of a write.
  std::vector<char> bytes;
  Buffer payload;
  // Set if the request is deferred.
  TimePoint arrival_time;
};

struct RequestQueue {
  // Belongs to the receiver.
  std::deque<Request> deferred_requests;
  std::atomic<size_t> operation_count = 0;
};

// The others have no reply, or release locks and other resources.
bool MayFail(const fuse_in_header& header) {
  constexpr std::array<uint32_t, 8> kOpcodes = {FUSE_FLUSH,     FUSE_FORGET,  FUSE_BATCH_FORGET,
                                                FUSE_INTERRUPT, FUSE_RELEASE, FUSE_RELEASEDIR,
                                                FUSE_INIT,      FUSE_DESTROY};
  return std::ranges::count(kOpcodes, header.opcode) == 0;
}

class RequestLoop;

// Set while this thread is the receiver.
thread_local RequestLoop* receiving_loop = nullptr;
thread_local uint64_t current_request_id = 0;
thread_local Buffer current_payload;

class RequestLoop {
 public:
  RequestLoop(fuse_session* session, RequestAdmission admission)
      : session_(session), admission_(std::move(admission)) {}

  absl::Status Run() {
    if (!stop_event_.IsValid() || fcntl(fuse_session_fd(session_), F_SETFL, O_NONBLOCK) != 0) {
      return absl::ErrnoToStatus(errno, "prepare to poll the FUSE device");
    }
    OfferReceiverRole();
    pollfd stop_request = {.fd = stop_event_.GetValue(), .events = POLLIN};
    while (!fuse_session_exited(session_) && poll(&stop_request, 1, kExitCheckPeriodMs) <= 0) {
      const MutexLock lock(mutex_);
      if (lacks_thread_) TryStartThread();
    }
    RequestStop(/*error_number=*/0);
    MutexLock lock(mutex_);
    std::vector<std::jthread> threads = std::move(threads_);
    const int error_number = error_number_;
    lock.unlock();
    threads.clear();
    return absl::ErrnoToStatus(error_number, "receive a FUSE request");
  }

  void OfferReceiverRole() {
    MutexLock lock(mutex_);
    is_role_free_ = true;
    if (idle_thread_count_ > 0) {
      lock.unlock();
      role_change_.notify_one();
    } else if (!is_stopping_ && threads_.size() < kMaxThreadCount) {
      TryStartThread();
    }
  }

 private:
  void TryStartThread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    try {
      threads_.emplace_back(&RequestLoop::RunThread, this);
      lacks_thread_ = false;
    } catch (const std::system_error&) {
      lacks_thread_ = true;
    }
  }

  void RunThread() {
    sigset_t blocked_signals;
    sigemptyset(&blocked_signals);
    for (const int number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&blocked_signals, number);
    pthread_sigmask(SIG_BLOCK, &blocked_signals, nullptr);

    while (AcquireReceiverRole()) {
      receiving_loop = this;
      while (receiving_loop != nullptr && !is_stopping_) {
        for (RequestQueue& queue : queues_) FailExpiredRequests(queue.deferred_requests);
        if (TryProcessDeferredRequest()) continue;
        Request request;
        const int error_number = ReceiveRequest(request);
        if (error_number == ENODEV || error_number == ECONNABORTED ||
            fuse_session_exited(session_)) {
          // The file system is unmounted. Linux returns ECONNABORTED if that happens while it
          // copies a request.
          RequestStop(/*error_number=*/0);
        } else if (error_number == 0) {
          AdmitRequest(std::move(request));
        } else if (error_number != EAGAIN && error_number != EINTR && error_number != ENOENT) {
          // ENOENT means that the request was interrupted.
          RequestStop(error_number);
        }
      }
    }
  }

  // Returns false once the loop stops.
  bool AcquireReceiverRole() {
    MutexLock lock(mutex_);
    ++idle_thread_count_;
    while (!is_role_free_ && !is_stopping_) role_change_.wait(lock);
    --idle_thread_count_;
    is_role_free_ = false;
    return !is_stopping_;
  }

  bool CanStartOperation(const RequestQueue& queue) const {
    return queue.operation_count < kMaxOperationCount && admission_.has_capacity();
  }

  bool CanStartDeferredRequest(const RequestQueue& queue) const {
    if (queue.deferred_requests.empty() || !CanStartOperation(queue)) return false;
    return !MayFail(queue.deferred_requests.front().GetHeader()) || !admission_.may_have_outage();
  }

  void AdmitRequest(Request request) {
    const fuse_in_header& header = request.GetHeader();
    if (header.opcode == FUSE_INTERRUPT &&
        FailKilledRead(reinterpret_cast<const fuse_interrupt_in*>(&header + 1)->unique)) {
      return;
    }
    RequestQueue& queue = queues_[admission_.has_writer(header.nodeid) ? 1 : 0];
    if ((queue.deferred_requests.empty() && CanStartOperation(queue)) ||
        admission_.is_exempt(static_cast<pid_t>(header.pid))) {
      ProcessRequest(queue, std::move(request));
      return;
    }
    if (deferred_bytes_ >= kMaxDeferredBytes && header.opcode == FUSE_WRITE) {
      FailRequest(header, "too many writes are waiting");
      return;
    }
    deferred_bytes_ += header.len;
    request.arrival_time = TimePoint::clock::now();
    queue.deferred_requests.push_back(std::move(request));
  }

  // Returns false unless `request_id` is a deferred read whose sender has been killed.
  bool FailKilledRead(uint64_t request_id) {
    for (RequestQueue& queue : queues_) {
      const auto request =
          std::ranges::find(queue.deferred_requests, request_id,
                            [](const Request& entry) { return entry.GetHeader().unique; });
      if (request == queue.deferred_requests.end()) continue;
      const fuse_in_header& header = request->GetHeader();
      if (header.opcode != FUSE_READ || !HasFatalSignal(static_cast<pid_t>(header.pid))) break;
      SendErrorReply(fuse_session_fd(session_), request_id, EINTR);
      deferred_bytes_ -= header.len;
      queue.deferred_requests.erase(request);
      return true;
    }
    return false;
  }

  void FailExpiredRequests(std::deque<Request>& requests) {
    if (requests.empty()) return;
    const TimePoint end_time =
        std::min(TimePoint::clock::now() - admission_.timeout, admission_.get_failure_time());
    for (auto request = requests.begin();
         request != requests.end() && request->arrival_time <= end_time;) {
      const fuse_in_header& header = request->GetHeader();
      if (!MayFail(header)) {
        ++request;
        continue;
      }
      FailRequest(header, "the request has waited for the timeout");
      deferred_bytes_ -= header.len;
      request = requests.erase(request);
    }
  }

  void FailRequest(const fuse_in_header& header, const char* reason) {
    spdlog::error("operation failed with EIO: {}: opcode={}", reason, header.opcode);
    if (header.opcode == FUSE_WRITE) {
      admission_.on_failed_write(reinterpret_cast<const fuse_write_in*>(&header + 1)->fh);
    } else if (header.opcode == FUSE_SETATTR) {
      admission_.on_failed_attribute_change(header.nodeid, static_cast<pid_t>(header.pid));
    }
    SendErrorReply(fuse_session_fd(session_), header.unique, EIO);
  }

  // Takes the oldest request that can start.
  bool TryProcessDeferredRequest() {
    RequestQueue* selected = nullptr;
    for (RequestQueue& queue : queues_) {
      if (CanStartDeferredRequest(queue) &&
          (selected == nullptr || queue.deferred_requests.front().arrival_time <
                                      selected->deferred_requests.front().arrival_time)) {
        selected = &queue;
      }
    }
    if (selected == nullptr) return false;
    Request request = std::move(selected->deferred_requests.front());
    selected->deferred_requests.pop_front();
    deferred_bytes_ -= request.GetHeader().len;
    ProcessRequest(*selected, std::move(request));
    return true;
  }

  void ProcessRequest(RequestQueue& queue, Request request) {
    current_request_id = request.GetHeader().unique;
    current_payload = std::move(request.payload);
    const fuse_buf buffer = {.size = request.bytes.size(), .mem = request.bytes.data()};
    ++queue.operation_count;
    fuse_session_process_buf(session_, &buffer);
    --queue.operation_count;
  }

  // Returns zero or an errno. Does not block.
  int ReadRequest(Request& request) {
    if (receive_buffer_.empty()) receive_buffer_ = Buffer::Allocate(kMaxWriteBytes);
    std::array<char, kWriteHeaderBytes> head;
    const std::array<iovec, 2> parts = {
        {{head.data(), head.size()}, {receive_buffer_.data(), receive_buffer_.size()}}};
    const ssize_t result = readv(fuse_session_fd(session_), parts.data(), parts.size());
    if (result < 0) return errno;
    const auto size = static_cast<size_t>(result);
    if (size < sizeof(fuse_in_header)) return EIO;
    request.bytes.assign(head.data(), head.data() + std::min(size, head.size()));
    const std::string_view tail = receive_buffer_.GetView().substr(0, size - request.bytes.size());
    if (request.GetHeader().opcode != FUSE_WRITE) {
      request.bytes.insert(request.bytes.end(), tail.begin(), tail.end());
    } else if (tail.size() < kMinUncopiedPayloadBytes) {
      request.payload = Buffer::CopyFrom(tail);
    } else {
      request.payload = std::exchange(receive_buffer_, {}).Slice(0, tail.size());
    }
    return 0;
  }

  // Has the result of ReadRequest().
  int ReceiveRequest(Request& request) {
    int result = EAGAIN;
    const auto try_receiving = [&] {
      result = ReadRequest(request);
      return result != EAGAIN;
    };
    polling_.WaitForWork(kNoDeadline, try_receiving, [&] {
      std::array<pollfd, 2> requests = {{{.fd = fuse_session_fd(session_), .events = POLLIN},
                                         {.fd = stop_event_.GetValue(), .events = POLLIN}}};
      ppoll(requests.data(), requests.size(),
            deferred_bytes_ == 0 ? nullptr : &kAdmissionCheckPeriod, nullptr);
      try_receiving();
    });
    return result;
  }

  void RequestStop(int error_number) {
    const MutexLock lock(mutex_);
    if (!is_stopping_.exchange(true)) error_number_ = error_number;
    role_change_.notify_all();
    eventfd_write(stop_event_.GetValue(), 1);
  }

  fuse_session* const session_;
  const RequestAdmission admission_;
  const FileDescriptor stop_event_{eventfd(0, EFD_CLOEXEC)};
  std::array<RequestQueue, kQueueCount> queues_;
  // These belong to the receiver.
  AdaptivePolling polling_;
  Buffer receive_buffer_;
  size_t deferred_bytes_ = 0;

  Mutex mutex_;
  std::condition_variable role_change_;
  // Changes only under `mutex_`.
  std::atomic<bool> is_stopping_ = false;
  int error_number_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_role_free_ ABSL_GUARDED_BY(mutex_) = false;
  // Set while the system refuses a further thread.
  bool lacks_thread_ ABSL_GUARDED_BY(mutex_) = false;
  size_t idle_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

absl::Status ServeRequests(fuse_session* session, RequestAdmission admission) {
  return RequestLoop(session, std::move(admission)).Run();
}

uint64_t GetRequestId() { return current_request_id; }

Buffer TakeWritePayload() { return std::exchange(current_payload, {}); }

void ReleaseReceiverRole() {
  if (RequestLoop* loop = std::exchange(receiving_loop, nullptr)) loop->OfferReceiverRole();
}

void FifoMutex::Lock() {
  MutexLock lock(mutex_);
  const uint64_t ticket = next_ticket_++;
  if (ticket != holder_ticket_) ReleaseReceiverRole();
  while (ticket != holder_ticket_) holder_change_.wait(lock);
}

bool FifoMutex::TryLock() {
  const MutexLock lock(mutex_);
  if (next_ticket_ != holder_ticket_) return false;
  ++next_ticket_;
  return true;
}

void FifoMutex::Unlock() {
  const MutexLock lock(mutex_);
  ++holder_ticket_;
  holder_change_.notify_all();
}

}  // namespace rackfs
