#pragma once

#include <memory>

#include <absl/status/statusor.h>

#include "runtime/linux/event_loop.h"
#include "runtime/linux/system_call.h"

namespace rackfs {

// See Stream::MarkAsAssured().
enum class TrafficClass { kDefault, kAssured };

// Worker threads share a socket's descriptor, so its number is not reused while they run.
using SharedDescriptor = std::shared_ptr<const FileDescriptor>;

enum class IoDirection { kRead, kWrite };

// A non-blocking socket whose readiness coroutines can await.
//
// Thread ownership: belongs to its loop.
class Socket {
 public:
  // `family` and `type` are the arguments of socket(2).
  static absl::StatusOr<std::shared_ptr<Socket>> Open(const EventLoop& loop, int family, int type);
  static absl::StatusOr<std::shared_ptr<Socket>> Adopt(const EventLoop& loop,
                                                       FileDescriptor descriptor);

  struct Watcher;
  Socket(SharedDescriptor descriptor, std::shared_ptr<Watcher> watcher);
  ~Socket() { Close(); }

  // The socket must be open.
  int GetHandle() const { return descriptor_->GetValue(); }
  const SharedDescriptor& GetDescriptor() const { return descriptor_; }

  // For options that only tune the socket, so errors are ignored.
  void SetOption(int level, int name, int value) const;
  void SetTrafficClass(TrafficClass traffic_class) const;

  // Returns Unavailable if the socket is closed, and DeadlineExceeded at `deadline`. Readiness can
  // be spurious. At most one wait per direction may be pending.
  Task<absl::Status> WaitUntilReady(IoDirection direction, TimePoint deadline = kNoDeadline);

  // Returns Unavailable if the socket is closed.
  absl::Status CheckOpen() const;

  // Completes the pending waits. Idempotent.
  void Close();

 private:
  SharedDescriptor descriptor_;
  std::shared_ptr<Watcher> watcher_;
};

}  // namespace rackfs
