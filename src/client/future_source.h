#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include <absl/status/status.h>

#include "rackfs/future.h"

namespace rackfs {

// The producing side of a Future. If it is destroyed without a result, the result is Cancelled.
template <typename T>
class FutureSource {
 public:
  FutureSource() = default;
  // The result will be set on the loop of `executor`.
  explicit FutureSource(std::weak_ptr<FutureExecutor> executor) {
    state_->executor = std::move(executor);
  }
  FutureSource(FutureSource&&) noexcept = default;
  FutureSource& operator=(FutureSource&&) = delete;
  ~FutureSource() {
    if (state_) SetResult(absl::CancelledError("the client was destroyed"));
  }

  Future<T> GetFuture() const { return Future<T>(state_); }

  // At most one call.
  void SetResult(T result) {
    const std::shared_ptr<State> state = std::move(state_);
    std::unique_lock lock(state->mutex);
    if (state->callback) {
      lock.unlock();
      state->callback(std::move(result));
    } else {
      state->result = std::move(result);
      lock.unlock();
      state->completion.notify_one();
    }
  }

 private:
  using State = typename Future<T>::State;

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace rackfs
