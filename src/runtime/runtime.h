#pragma once

#include <coroutine>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "common/clock.h"
#include "runtime/task.h"

namespace rackfs {

class Disk;
class Network;
class Runtime;

// One suspended coroutine. It resumes at its deadline or after Wake(), whichever comes first.
// Awaiting it yields true if it was woken.
class [[nodiscard]] Waiter {
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using ListHook = boost::intrusive::list_member_hook<AutoUnlink>;
  using SetHook = boost::intrusive::set_member_hook<AutoUnlink>;

  // Links the waiter into a wait list, and later into the ready queue of the runtime.
  ListHook list_hook_;
  SetHook timer_hook_;

 public:
  using List =
      boost::intrusive::list<Waiter,
                             boost::intrusive::member_hook<Waiter, ListHook, &Waiter::list_hook_>,
                             boost::intrusive::constant_time_size<false>>;

  // The waiter joins `wait_list`, unless that is null, when its coroutine suspends.
  Waiter(Runtime& runtime, TimePoint deadline, List* wait_list)
      : runtime_(runtime), deadline_(deadline), wait_list_(wait_list) {}
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  // Schedules the coroutine. It resumes after the caller has suspended.
  void Wake();

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> coroutine);
  bool await_resume() const noexcept { return is_woken_; }

  bool operator<(const Waiter& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Runtime;
  using TimerSet = boost::intrusive::multiset<
      Waiter, boost::intrusive::member_hook<Waiter, SetHook, &Waiter::timer_hook_>,
      boost::intrusive::constant_time_size<false>>;

  Runtime& runtime_;
  TimePoint deadline_;
  List* wait_list_;
  std::coroutine_handle<> coroutine_;
  bool is_woken_ = false;
};

// One event loop, and the only source of time, randomness, network and disk for protocol code.
// LinuxRuntime and SimulatedRuntime implement it.
//
// Thread ownership: call only on the loop's thread, except Post().
// Lifetime: components are crash-only. Their owner calls Shutdown(), which destroys all coroutines,
// then destroys the components, and then the runtime. A component that lives as long as its runtime
// may therefore use `this` in spawned coroutines; any other must hold a shared_ptr to itself.
class Runtime {
 public:
  Runtime() = default;
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  virtual ~Runtime();

  virtual TimePoint GetTime() const = 0;

  // Wall-clock time, which can jump in either direction.
  virtual int64_t GetUnixTimeMs() const = 0;

  // Fast pseudorandom bits, seeded differently at each process start. Not for secrets.
  virtual uint64_t GetRandom() = 0;
  virtual void FillSecureRandom(std::span<char> bytes) = 0;

  virtual Network& GetNetwork() = 0;

  // Opens the existing directory `root_directory` and locks it against other processes until the
  // Disk is destroyed. Returns NotFound if it is missing and FailedPrecondition if it is locked.
  virtual absl::StatusOr<std::shared_ptr<Disk>> OpenDisk(const std::string& root_directory) = 0;

  // Runs CPU-bound `work` on another thread. `work` must own all the data that it accesses (by
  // value or shared_ptr), because Shutdown() can destroy the caller while it runs.
  virtual Task<> Offload(absl::AnyInvocable<void()> work) = 0;

  // Runs `callback` on the loop. Thread-safe. Callbacks run in order, and not after Shutdown().
  virtual void Post(absl::AnyInvocable<void()> callback) = 0;

  // Runs `task` concurrently. Tasks start in the order of these calls, after the caller suspends.
  void Spawn(Task<> task);

  Waiter SleepUntil(TimePoint deadline) { return {*this, deadline, nullptr}; }
  Waiter Sleep(Duration duration) { return SleepUntil(GetTime() + duration); }

  // Lets pending I/O and the other runnable coroutines proceed.
  Waiter Yield() { return {*this, TimePoint::min(), nullptr}; }

  // Returns a uniform value in [0, bound). `bound` must be positive.
  uint64_t GetRandomBelow(uint64_t bound) { return GetRandom() % bound; }

  // Returns a uniform duration in [duration / 2, duration * 3 / 2].
  Duration AddJitter(Duration duration);

  // Destroys every spawned coroutine, newest first, so that a child is destroyed before the parent
  // whose locals it references. Must not be called from a coroutine of this runtime.
  void Shutdown();

 protected:
  // Asks the implementation to call RunPending() at `time`, or at once if that has passed. A call
  // supersedes earlier ones; spurious calls of RunPending() are harmless.
  virtual void RequestWakeup(TimePoint time) = 0;

  // Resumes the coroutines that are runnable or whose deadline has passed.
  void RunPending();

  bool IsShutDown() const { return is_shut_down_; }

 private:
  friend class Waiter;
  struct RootTask;
  struct RootNode : boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::coroutine_handle<> coroutine;
  };

  static RootTask RunRootTask(Runtime& runtime, Task<> task);
  void Suspend(Waiter& waiter);
  void MakeReady(Waiter& waiter);
  void ScheduleWakeup(TimePoint time);

  boost::intrusive::list<RootNode, boost::intrusive::constant_time_size<false>> root_tasks_;
  Waiter::List ready_waiters_;
  Waiter::List yielded_waiters_;
  Waiter::TimerSet timers_;
  TimePoint requested_wakeup_ = kNoDeadline;
  bool is_shut_down_ = false;
};

}  // namespace rackfs
