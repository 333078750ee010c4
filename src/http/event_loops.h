#pragma once

#include <atomic>
#include <coroutine>
#include <cstddef>
#include <deque>
#include <memory>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "runtime/linux/callback_queue.h"
#include "runtime/linux/reactor.h"

namespace rackfs::http {

// The event loops on which the connections of one server take turns. See ConnectionExecutor.
//
// Thread ownership: thread-safe. Lifetime: must outlive its executors.
class EventLoops {
 public:
  struct Loop {
    Loop();
    ~Loop();

    const std::shared_ptr<CallbackQueue> callbacks = std::make_shared<CallbackQueue>();
    // These three belong to `thread`. Observers of `reactor` add to `ready_coroutines`.
    Reactor reactor{*callbacks};
    std::vector<std::coroutine_handle<>> ready_coroutines;
    bool is_stopping = false;
    std::jthread thread;
  };

  // Returns the loops in rotation. A new loop inherits the signal mask of the calling thread.
  Loop& ChooseLoop();

  // Count the futures that connections wait for. BeginWait() returns the number of other ones.
  size_t BeginWait() { return wait_count_++; }
  void EndWait() { --wait_count_; }

 private:
  std::atomic<size_t> wait_count_ = 0;
  Mutex mutex_;
  std::deque<Loop> loops_ ABSL_GUARDED_BY(mutex_);
  size_t choice_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rackfs::http
