#include "client/transfer/blocking_executor.h"

#include <coroutine>
#include <semaphore>
#include <system_error>
#include <thread>
#include <vector>

#include "client/transfer/local_file.h"
#include "common/check.h"

namespace rackfs {
namespace {

constexpr Duration kCleanupTimeout = 5s;

// Each thread holds two buffers outside the memory budget, so the threads that all transfers of a
// process add to their own are limited.
constexpr ptrdiff_t kMaxAddedThreadCount = 24;
std::counting_semaphore<kMaxAddedThreadCount> added_thread_slots(kMaxAddedThreadCount);

Task<absl::Status> WaitForResult(Future<absl::Status> future, std::stop_token stop_token) {
  while (!future.WaitFor(kStopCheckInterval)) {
    if (stop_token.stop_requested()) co_return MakeStoppedError();
  }
  co_return future.Get();
}

template <typename Result>
Result RunWithoutSuspension(Task<Result> task) {
  const std::coroutine_handle<> coroutine = task.await_suspend(std::noop_coroutine());
  coroutine.resume();
  RACKFS_CHECK(coroutine.done());
  return task.await_resume();
}

}  // namespace

absl::StatusOr<FileInfo> BlockingExecutor::RunTransfer(Task<absl::StatusOr<FileInfo>> transfer) {
  return RunWithoutSuspension(std::move(transfer));
}

Task<> BlockingExecutor::RunCleanup(Task<absl::Status> operation) {
  loop_.StartOperation(std::move(operation)).WaitFor(kCleanupTimeout);
  co_return;
}

Task<> BlockingExecutor::RunWorkers(size_t max_count, std::function<Task<>()> run_worker) {
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < max_count && added_thread_slots.try_acquire()) {
    try {
      threads.emplace_back([&] {
        RunWithoutSuspension(run_worker());
        added_thread_slots.release();
      });
    } catch (const std::system_error&) {
      added_thread_slots.release();
      break;
    }
  }
  co_await run_worker();
}

Task<absl::Status> BlockingExecutor::SpawnTask(Task<absl::Status> task,
                                               std::shared_ptr<void> owner) {
  return WaitForResult(loop_.StartOperation(std::move(task), std::move(owner)), stop_token_);
}

std::shared_ptr<void> BlockingExecutor::CreateOwner(std::shared_ptr<void> object) {
  return loop_.BindToLoop(std::move(object));
}

}  // namespace rackfs
