#pragma once

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include "rackfs/fork_detector.h"

namespace rackfs {

template <typename T>
class FutureSource;

// Internal: the event loop that completes a Future, which a waiting thread may run itself.
class FutureExecutor {
 public:
  virtual ~FutureExecutor() = default;

  // Returns once `is_ready` is true or `deadline` has passed. `sleep` blocks until then.
  virtual void WaitForResult(std::chrono::steady_clock::time_point deadline,
                             absl::FunctionRef<bool()> is_ready,
                             absl::FunctionRef<void()> sleep) = 0;

  // Keeps the loop on a thread of the client from now on.
  virtual void DisableLending() = 0;
};

// The result of an operation that has already started. `T` is absl::Status or absl::StatusOr.
// Consume it once, with Get() or OnReady(). Destroying it does not cancel the operation.
template <typename T>
class [[nodiscard]] Future {
 public:
  Future(Future&&) noexcept = default;
  Future& operator=(Future&&) noexcept = default;

  // Blocks until the operation completes. Must not be called from an OnReady() callback.
  T Get() {
    if (fork_detector_.IsInherited()) return ForkDetector::MakeError();
    WaitUntil(Clock::time_point::max());
    const std::lock_guard lock(state_->mutex);
    return *std::move(state_->result);  // NOLINT(bugprone-unchecked-optional-access)
  }

  // Blocks for `timeout` at most. Returns true if Get() will not block.
  bool WaitFor(std::chrono::nanoseconds timeout) const {
    if (fork_detector_.IsInherited()) return true;
    const Clock::time_point now = Clock::now();
    return WaitUntil(now + std::min(timeout, Clock::time_point::max() - now));
  }

  // Runs `callback` with the result: on a thread of the client, or before returning if the result
  // is ready. `callback` may start operations, but must not block or destroy the Client.
  void OnReady(absl::AnyInvocable<void(T)> callback) {
    if (fork_detector_.IsInherited()) {
      callback(ForkDetector::MakeError());
      return;
    }
    if (const auto executor = state_->executor.lock()) executor->DisableLending();
    std::unique_lock lock(state_->mutex);
    if (!state_->result.has_value()) {
      state_->callback = std::move(callback);
      return;
    }
    T result = *std::move(state_->result);
    lock.unlock();
    callback(std::move(result));
  }

 private:
  friend class FutureSource<T>;

  using Clock = std::chrono::steady_clock;

  struct State {
    std::weak_ptr<FutureExecutor> executor;
    std::mutex mutex;
    std::condition_variable completion;
    std::optional<T> result;
    absl::AnyInvocable<void(T)> callback;
  };

  explicit Future(std::shared_ptr<State> state) : state_(std::move(state)) {}

  bool WaitUntil(Clock::time_point deadline) const {
    const auto is_ready = [this] {
      const std::lock_guard lock(state_->mutex);
      return state_->result.has_value();
    };
    const auto sleep = [&] {
      std::unique_lock lock(state_->mutex);
      const auto has_result = [this] { return state_->result.has_value(); };
      if (deadline == Clock::time_point::max()) {
        state_->completion.wait(lock, has_result);
      } else {
        state_->completion.wait_until(lock, deadline, has_result);
      }
    };
    if (is_ready()) return true;
    if (const auto executor = state_->executor.lock()) {
      executor->WaitForResult(deadline, is_ready, sleep);
    } else {
      sleep();
    }
    return is_ready();
  }

  std::shared_ptr<State> state_;
  ForkDetector fork_detector_;
};

}  // namespace rackfs
