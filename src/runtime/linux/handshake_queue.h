#pragma once

#include <memory>

#include <absl/status/statusor.h>

#include "runtime/linux/socket.h"
#include "runtime/runtime.h"

namespace rackfs {

// Orders the key exchanges of accepted connections, which take most of the CPU time of a handshake.
// Those of servers never wait. Of the clients the newest goes first: in a backlog the oldest is
// about to time out, so serving it would waste the work. See journal/many-clients.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class HandshakeQueue {
  struct Releaser {
    void operator()(HandshakeQueue* queue) const;
  };

 public:
  using Permit = std::unique_ptr<HandshakeQueue, Releaser>;

  HandshakeQueue(Runtime& runtime, size_t max_running_count)
      : runtime_(runtime), max_running_count_(max_running_count) {}

  // Waits until the peer's first message has arrived and may be processed. Returns Unavailable if
  // either side has closed the connection meanwhile, and DeadlineExceeded at `deadline`.
  Task<absl::StatusOr<Permit>> AcquirePermit(std::shared_ptr<Socket> socket, TimePoint deadline);

 private:
  Runtime& runtime_;
  size_t max_running_count_;
  size_t running_count_ = 0;
  Waiter::List waiters_;
};

}  // namespace rackfs
