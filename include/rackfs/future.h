#pragma once

#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include <absl/functional/any_invocable.h>

namespace rackfs {

template <typename T>
class FutureSource;

// The result of an operation that has already started. `T` is absl::Status or absl::StatusOr.
// Consume it once, with Get() or OnReady(). Destroying it does not cancel the operation.
template <typename T>
class [[nodiscard]] Future {
 public:
  Future(Future&&) noexcept = default;
  Future& operator=(Future&&) noexcept = default;

  // Blocks until the operation completes. Must not be called from an OnReady() callback.
  T Get() {
    std::unique_lock lock(state_->mutex);
    while (!state_->result.has_value()) state_->completion.wait(lock);
    return *std::move(state_->result);
  }

  // Blocks for `timeout` at most. Returns true if Get() will not block.
  bool WaitFor(std::chrono::nanoseconds timeout) const {
    std::unique_lock lock(state_->mutex);
    return state_->completion.wait_for(lock, timeout,
                                       [this] { return state_->result.has_value(); });
  }

  // Runs `callback` with the result: on a thread of the client, or before returning if the result
  // is ready. `callback` may start operations, but must not block or destroy the Client.
  void OnReady(absl::AnyInvocable<void(T)> callback) {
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

  struct State {
    std::mutex mutex;
    std::condition_variable completion;
    std::optional<T> result;
    absl::AnyInvocable<void(T)> callback;
  };

  explicit Future(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace rackfs
