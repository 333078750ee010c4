#pragma once

#include <memory>
#include <optional>
#include <thread>
#include <type_traits>
#include <vector>

#include "runtime/linux/event_loop.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Runs blocking or CPU-bound work for the coroutines of one loop. A thread starts only when all
// others are busy. Work must own the data that it accesses, because it can outlive its caller.
//
// Thread ownership: call only on the loop's thread. The destructor may run on any thread. It does
// not wait: threads finish the queued work and exit, so a stalled system call blocks nothing else.
class ThreadPool {
 public:
  // `thread_name` must be a literal of at most 15 characters.
  ThreadPool(EventLoop loop, const char* thread_name, size_t max_thread_count,
             std::optional<QueueWaitMetric> wait_metric = {});
  ~ThreadPool();

  // Returns the result of `work`, whose captures have been destroyed by then.
  template <typename Work, typename Result = std::invoke_result_t<Work&>>
  Task<Result> Run(Work work) {
    const Promise<Result> promise(loop_.runtime);
    Submit([promise, queue = loop_.callback_queue, work = std::move(work)]() mutable {
      Result result = Work(std::move(work))();
      queue->Post([promise = std::move(promise), result = std::move(result)]() mutable {
        promise.SetValue(std::move(result));
      });
    });
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the wait has no deadline.
    co_return *co_await promise.TakeValue();
  }

  void Submit(absl::AnyInvocable<void()> work);

  // Waits for all submitted work and ends the threads. No work may be submitted afterwards.
  void JoinThreads();

 private:
  class WorkQueue;

  EventLoop loop_;
  const char* thread_name_;
  size_t max_thread_count_;
  std::optional<QueueWaitMetric> wait_metric_;
  std::shared_ptr<WorkQueue> queue_;
  std::vector<std::thread> threads_;
};

}  // namespace rackfs
