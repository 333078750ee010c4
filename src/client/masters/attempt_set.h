#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "runtime/synchronization.h"

namespace rackfs {

// The concurrent attempts of one request, at most one per target, in order of completion. A slow
// attempt is never cancelled, so trying another target too early loses nothing.
//
// Lifetime: attempts continue after the set is destroyed, so they must own their arguments.
template <typename Result>
class AttemptSet {
 public:
  struct Completion {
    size_t target_index;
    Result result;
  };

  explicit AttemptSet(Runtime& runtime)
      : runtime_(runtime), state_(std::make_shared<State>(runtime)) {}

  void StartAttempt(size_t target_index, Task<Result> attempt) {
    pending_targets_.insert(target_index);
    runtime_.Spawn(RunAttempt(state_, target_index, std::move(attempt)));
  }

  // An attempt is pending until WaitForCompletion() has returned it.
  bool IsPending(size_t target_index) const { return pending_targets_.contains(target_index); }
  size_t GetPendingCount() const { return pending_targets_.size(); }

  // Returns nullopt at `deadline`.
  Task<std::optional<Completion>> WaitForCompletion(TimePoint deadline) {
    if (state_->completions.empty()) co_await state_->arrival.Wait(deadline);
    if (state_->completions.empty()) co_return std::nullopt;
    Completion completion = std::move(state_->completions.front());
    state_->completions.pop_front();
    pending_targets_.erase(completion.target_index);
    co_return completion;
  }

 private:
  struct State {
    explicit State(Runtime& runtime) : arrival(runtime) {}

    std::deque<Completion> completions;
    ConditionVariable arrival;
  };

  static Task<> RunAttempt(std::shared_ptr<State> state, size_t target_index,
                           Task<Result> attempt) {
    Result result = co_await attempt;
    state->completions.push_back({target_index, std::move(result)});
    state->arrival.NotifyOne();
  }

  Runtime& runtime_;
  std::shared_ptr<State> state_;
  std::set<size_t> pending_targets_;
};

}  // namespace rackfs
