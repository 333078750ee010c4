#pragma once

#include <memory>

#include <absl/status/statusor.h>

#include "runtime/linux/event_loop.h"
#include "runtime/linux/system_call.h"
#include "runtime/synchronization.h"

namespace rackfs {

// See Stream::MarkAsAssured().
enum class TrafficClass { kDefault, kAssured };

// Worker threads share a socket's descriptor, so its number is not reused while they run.
using SharedDescriptor = std::shared_ptr<const FileDescriptor>;

enum class IoDirection { kRead, kWrite };

// A non-blocking socket whose readiness coroutines can await.
//
// Thread ownership: belongs to its loop.
class Socket final : private Reactor::Observer {
 public:
  // `family` and `type` are the arguments of socket(2).
  static absl::StatusOr<std::shared_ptr<Socket>> Open(const EventLoop& loop, int family, int type);
  static absl::StatusOr<std::shared_ptr<Socket>> Adopt(const EventLoop& loop,
                                                       FileDescriptor descriptor);

  // For Adopt(), which registers the socket.
  Socket(const EventLoop& loop, FileDescriptor descriptor);
  ~Socket() { Close(); }

  // The socket must be open.
  int GetHandle() const { return descriptor_->GetValue(); }
  const SharedDescriptor& GetDescriptor() const { return descriptor_; }

  // For options that only tune the socket, so errors are ignored.
  void SetOption(int level, int name, int value) const;
  void SetTrafficClass(TrafficClass traffic_class) const;

  // If the connected peer is on this host, replaces the system's congestion control with one that
  // does not pace. Loopback has no queue to protect, and the timers of BBR halve its throughput.
  void DisablePacingIfLocal() const;

  // Waits until the socket has become ready since the previous wait, so the caller must have read
  // all input, or filled the send buffer. Readiness can be spurious. At most one wait per direction
  // may be pending. Returns Unavailable if the socket is closed, and DeadlineExceeded at
  // `deadline`.
  Task<absl::Status> WaitUntilReady(IoDirection direction, TimePoint deadline = kNoDeadline);

  // Waits until `time`, and keeps input from waking the loop meanwhile. No other wait may overlap.
  Task<> IgnoreInputUntil(TimePoint time);

  // Returns Unavailable if the socket is closed.
  absl::Status CheckOpen() const;

  // True once the peer has closed its side, even if bytes remain to be read.
  bool HasInputEnded() const { return has_input_ended_; }

  // Completes the pending waits. Idempotent.
  void Close();

 private:
  struct Readiness {
    explicit Readiness(Runtime& runtime) : change(runtime) {}

    bool is_ready = false;
    ConditionVariable change;
  };

  void HandleEvents(uint32_t events) override;

  Reactor& reactor_;
  SharedDescriptor descriptor_;
  Readiness input_;
  Readiness output_;
  bool has_write_events_ = false;
  // The end of the input is reported once, possibly together with the last bytes.
  bool has_input_ended_ = false;
};

}  // namespace rackfs
