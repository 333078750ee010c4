#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <utility>

#include <absl/status/status.h>

#include "client/client_core.h"
#include "common/status.h"
#include "runtime/task.h"

namespace rackfs {

// Connects the coroutines of a transfer to a ClientCore. In production they run on threads of their
// own, because local I/O blocks; in a simulation they run on the runtime of the core.
class TransferExecutor {
 public:
  virtual ~TransferExecutor() = default;

  // Only for creating writers, and the tasks for StartOperation().
  virtual ClientCore& GetCore() = 0;

  // Starts `operation` on the runtime of the core at once, and keeps `owner` alive until its end.
  // The returned task waits for the result, and need not be awaited.
  template <typename Result>
  Task<Result> StartOperation(Task<Result> operation, std::shared_ptr<void> owner = nullptr) {
    const auto result = std::make_shared<Result>();
    return TakeResult(SpawnTask(StoreResult(std::move(operation), result), std::move(owner)),
                      result);
  }

  // Returns a pointer whose last copy has `object` destroyed on the runtime of the core.
  template <typename Object>
  std::shared_ptr<Object> BindToRuntime(std::shared_ptr<Object> object) {
    Object* const pointer = object.get();
    return {CreateOwner(std::move(object)), pointer};
  }

  // Runs `operation` even after a stop request, ignores its result, and may stop waiting for it.
  virtual Task<> RunCleanup(Task<absl::Status> operation) = 0;

  // Runs 1 to `max_count` concurrent calls of `run_worker`, and waits for all of them.
  virtual Task<> RunWorkers(size_t max_count, std::function<Task<>()> run_worker) = 0;

 private:
  virtual Task<absl::Status> SpawnTask(Task<absl::Status> task, std::shared_ptr<void> owner) = 0;
  virtual std::shared_ptr<void> CreateOwner(std::shared_ptr<void> object) = 0;

  template <typename Result>
  static Task<absl::Status> StoreResult(Task<Result> operation, std::shared_ptr<Result> result) {
    *result = co_await operation;
    co_return absl::OkStatus();
  }

  template <typename Result>
  static Task<Result> TakeResult(Task<absl::Status> completion, std::shared_ptr<Result> result) {
    CO_RETURN_IF_ERROR(co_await completion);
    co_return std::move(*result);
  }
};

}  // namespace rackfs
