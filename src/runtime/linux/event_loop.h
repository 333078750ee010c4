#pragma once

#include <memory>

#include "runtime/linux/callback_queue.h"
#include "runtime/linux/reactor.h"
#include "runtime/runtime.h"

namespace rackfs {

// What the sockets, disks and thread pools of a LinuxRuntime need of it.
struct EventLoop {
  Runtime& runtime;
  Reactor& reactor;
  std::shared_ptr<CallbackQueue> callback_queue;
};

}  // namespace rackfs
