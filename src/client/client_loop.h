#pragma once

#include <memory>
#include <stop_token>
#include <utility>
#include <vector>

#include "client/client_core.h"
#include "client/future_source.h"
#include "client/loop_driver.h"
#include "client/read/fetch_workers.h"
#include "common/mutex.h"
#include "common/status.h"
#include "rackfs/client.h"

namespace rackfs {

// Runs a ClientCore on an event loop, and connects the public classes to it.
//
// Thread ownership: thread-safe. Lifetime: shared by a Client, its readers, writers and transfers.
// The Client calls Stop() before it drops its reference.
class ClientLoop : public std::enable_shared_from_this<ClientLoop> {
 public:
  explicit ClientLoop(ClientConfig config)
      : config_(config),
        fetch_workers_(driver_->GetRuntime(), config),
        core_(driver_->GetRuntime(), std::move(config), &fetch_workers_,
              {.shares_wide_memory = config_.shares_wide_memory}, GetBootTime) {}

  static ClientLoop& FromClient(Client& client) { return *client.loop_; }

  // As it was passed to the constructor.
  const ClientConfig& GetConfig() const { return config_; }

  // Closes the session, cancels pending operations and joins the thread.
  void Stop();

  // Other threads may only create tasks and writers.
  ClientCore& GetCore() { return core_; }

  // Runs `task` on the loop. `owner` is kept alive until it has completed.
  template <typename T>
  Future<T> StartOperation(Task<T> task, std::shared_ptr<void> owner = nullptr) {
    if (fork_detector_.IsInherited()) return MakeForkFailure<T>();
    FutureSource<T> source(driver_);
    Future<T> future = source.GetFuture();
    PostTask(CompleteOperation(std::move(owner), std::move(task), std::move(source)));
    return future;
  }

  // Runs `task` and wraps its result in the public class `Handle`.
  template <typename Handle, typename Object>
  Future<absl::StatusOr<Handle>> OpenHandle(Task<absl::StatusOr<std::shared_ptr<Object>>> task) {
    return StartOperation(WrapResult<Handle>(std::move(task)));
  }

  // Returns a pointer whose last copy, on any thread, has `object` destroyed on the loop.
  template <typename Object>
  std::shared_ptr<Object> BindToLoop(std::shared_ptr<Object> object) {
    Object* pointer = object.get();
    auto release = [loop = shared_from_this(), object = std::move(object)](Object*) mutable {
      std::exchange(loop, nullptr)->ReleaseObject(std::move(object));
    };
    return std::shared_ptr<Object>(pointer, std::move(release));
  }

  template <typename Handle, typename Object>
  Handle CreateHandle(std::shared_ptr<Object> object) {
    return Handle(shared_from_this(), BindToLoop(std::move(object)));
  }

  static std::pair<ClientLoop&, std::shared_ptr<StreamWriter>> UnwrapWriter(
      const FileWriter& writer) {
    return {*writer.loop_, writer.writer_};
  }

  using Transfer = absl::AnyInvocable<absl::StatusOr<FileInfo>(Client&, const TransferOptions&)>;

  // Runs `transfer` on a new thread, with a Client that does not own the loop, and with `options`
  // whose stop token also follows Stop().
  Future<absl::StatusOr<FileInfo>> StartTransfer(TransferOptions options, Transfer transfer);

 private:
  // Returns CLOCK_BOOTTIME, which also advances while the machine is suspended.
  static TimePoint GetBootTime();

  template <typename T>
  static Future<T> MakeForkFailure() {
    FutureSource<T> source;
    Future<T> future = source.GetFuture();
    source.SetResult(ForkDetector::MakeError());
    return future;
  }

  template <typename T>
  static Task<> CompleteOperation([[maybe_unused]] std::shared_ptr<void> owner, Task<T> task,
                                  FutureSource<T> source) {
    // A local is destroyed before the parameters, so the task never outlives `owner`.
    Task<T> running_task = std::move(task);
    source.SetResult(co_await running_task);
  }

  template <typename Handle, typename Object>
  Task<absl::StatusOr<Handle>> WrapResult(Task<absl::StatusOr<std::shared_ptr<Object>>> task) {
    CO_ASSIGN_OR_RETURN(std::shared_ptr<Object> object, co_await task);
    co_return CreateHandle<Handle>(std::move(object));
  }

  // Destroys `task` unstarted once Stop() has been called.
  void PostTask(Task<> task);
  void ReleaseObject(std::shared_ptr<void> object);

  const ForkDetector fork_detector_;
  std::stop_source stop_source_;
  const std::shared_ptr<LoopDriver> driver_ = std::make_shared<LoopDriver>();
  const ClientConfig config_;
  FetchWorkers fetch_workers_;
  ClientCore core_;
  Mutex mutex_;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  // The objects that were released after Stop(), which are destroyed before `core_`.
  std::vector<std::shared_ptr<void>> released_objects_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
