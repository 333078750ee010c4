#pragma once

#include <future>
#include <thread>
#include <utility>

namespace rackfs {

// Like std::thread(function).detach(), and throws std::system_error too. The thread does not exit
// during pthread_detach(), in which glibc would then read its unmapped stack (glibc bug 19951).
template <typename Function>
void StartDetachedThread(Function function) {
  std::promise<void> detachment;
  std::thread([function = std::move(function), detached = detachment.get_future()]() mutable {
    function();
    detached.wait();
  }).detach();
  detachment.set_value();
}

}  // namespace rackfs
