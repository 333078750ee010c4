#pragma once

#include <condition_variable>
#include <coroutine>
#include <memory>
#include <optional>
#include <utility>

#include "common/mutex.h"
#include "http/event_loops.h"
#include "rackfs/future.h"
#include "runtime/task.h"

namespace rackfs::http {

// Runs the coroutine of one connection on the connection's own thread, where it may block, or on a
// shared event loop, where it must not. It moves to the loop while many connections wait for
// futures, because the two wakeups of a thread cost more than a small request itself.
//
// Thread ownership: call only from that coroutine. Lifetime: create with std::make_shared.
class ConnectionExecutor final : public std::enable_shared_from_this<ConnectionExecutor>,
                                 private Reactor::Observer {
 public:
  // `loops` and the descriptor `socket` must outlive RunTask().
  ConnectionExecutor(EventLoops& loops, int socket) : loops_(loops), socket_(socket) {}

  // Returns when `task` has completed. The calling thread becomes the connection's own.
  void RunTask(Task<> task);

  bool MayBlock() const { return !is_on_loop_; }

  // Continues on the connection's own thread.
  Task<> AllowBlocking();

  // Continues on either thread.
  template <typename Result>
  Task<Result> WaitForResult(Future<Result> future) {
    std::optional<Result> result;
    if (ShouldWaitOnLoop(loops_.BeginWait())) {
      co_await Suspend([&](std::coroutine_handle<> coroutine) {
        // The coroutine can destroy `future` before OnReady() returns.
        Future<Result>(std::move(future))
            .OnReady([&result, resume = PrepareResumption(coroutine)](Result value) mutable {
              result.emplace(std::move(value));
              resume();
            });
      });
    } else {
      co_await AllowBlocking();
      result.emplace(future.Get());
    }
    loops_.EndWait();
    co_return *std::move(result);
  }

  // Call after a read of the socket would have blocked the loop. Continues when more input may have
  // arrived, or after a short time on the connection's own thread, which enforces the timeouts.
  Task<> WaitForInput();

 private:
  // Suspends the awaiting coroutine, and passes it to `schedule`, which must have it resumed.
  template <typename Schedule>
  static auto Suspend(Schedule schedule) {
    struct Awaiter : std::suspend_always {
      // The copy outlives this awaiter, which another thread may destroy.
      void await_suspend(std::coroutine_handle<> coroutine) { Schedule{schedule}(coroutine); }
      Schedule schedule;
    };
    return Awaiter{{}, schedule};
  }

  bool ShouldWaitOnLoop(size_t other_wait_count) const;
  // Returns a thread-safe function that resumes `coroutine` on the loop.
  absl::AnyInvocable<void()> PrepareResumption(std::coroutine_handle<> coroutine);
  void ResumeOnOwnThread(std::coroutine_handle<> coroutine);
  Task<> RunAndSetFlag(Task<> task, bool& is_complete);
  void HandleEvents(uint32_t events) override;

  EventLoops& loops_;
  const int socket_;
  // Set by the own thread before the first move.
  EventLoops::Loop* loop_ = nullptr;
  // Belongs to the thread that runs the coroutine.
  bool is_on_loop_ = false;
  // These belong to the loop. `input_waiter_` is the coroutine while it is in WaitForInput().
  bool is_registered_ = false;
  std::coroutine_handle<> input_waiter_;

  Mutex mutex_;
  std::condition_variable handoff_;
  std::coroutine_handle<> returned_coroutine_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::http
