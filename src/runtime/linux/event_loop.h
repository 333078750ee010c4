#pragma once

#include <memory>

#include <absl/functional/any_invocable.h>

#include "common/mutex.h"
#include "runtime/runtime.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}  // namespace boost::asio

namespace rackfs {

// Passes callbacks to an event loop from threads that can outlive it. Thread-safe.
class CallbackQueue {
 public:
  explicit CallbackQueue(boost::asio::io_context& io_context) : io_context_(&io_context) {}

  // Destroys `callback` without running it if the queue is closed.
  void Post(absl::AnyInvocable<void()> callback);
  void Close();

 private:
  Mutex mutex_;
  boost::asio::io_context* io_context_ ABSL_GUARDED_BY(mutex_);
};

// What the sockets, disks and thread pools of a LinuxRuntime need of it.
struct EventLoop {
  Runtime& runtime;
  boost::asio::io_context& io_context;
  std::shared_ptr<CallbackQueue> callback_queue;
};

}  // namespace rackfs
