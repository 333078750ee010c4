#include "runtime/linux/event_loop.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

namespace rackfs {

void CallbackQueue::Post(absl::AnyInvocable<void()> callback) {
  const MutexLock lock(mutex_);
  if (io_context_ != nullptr) boost::asio::post(*io_context_, std::move(callback));
}

void CallbackQueue::Close() {
  const MutexLock lock(mutex_);
  io_context_ = nullptr;
}

}  // namespace rackfs
