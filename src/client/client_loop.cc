#include "client/client_loop.h"

#include <ctime>
#include <system_error>
#include <thread>
#include <tuple>

#include <openssl/crypto.h>

#include "common/detached_thread.h"

namespace rackfs {
namespace {

// The destructor of an inherited `object` would join threads that do not exist, and end connections
// that the parent process still uses.
void LeakObject(std::shared_ptr<void> object) {
  std::ignore = std::make_unique<std::shared_ptr<void>>(std::move(object)).release();
}

}  // namespace

TimePoint ClientLoop::GetBootTime() {
  timespec time = {};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void ClientLoop::Stop() {
  if (fork_detector_.IsInherited()) {
    LeakObject(shared_from_this());
    return;
  }
  stop_source_.request_stop();
  driver_->DisableLending();
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  // Callbacks run in order, so everything that was posted before has started by the end of this.
  FutureSource<absl::Status> source;
  Future<absl::Status> closure = source.GetFuture();
  Runtime& runtime = driver_->GetRuntime();
  runtime.Post(
      [&runtime, task = CompleteOperation(nullptr, core_.Close(), std::move(source))]() mutable {
        runtime.Spawn(std::move(task));
      });
  // A session that is not closed expires.
  closure.Get().IgnoreError();
  driver_->Stop();
  fetch_workers_.Stop();
}

Future<absl::StatusOr<FileInfo>> ClientLoop::StartTransfer(TransferOptions options,
                                                           Transfer transfer) {
  using Result = absl::StatusOr<FileInfo>;
  if (fork_detector_.IsInherited()) return MakeForkFailure<Result>();
  const auto source = std::make_shared<FutureSource<Result>>();
  Future<Result> future = source->GetFuture();
  // The thread cannot be joined, because it may be blocked on a file. It drops everything that it
  // owns before it sets the result, after which the process may exit.
  auto run_transfer = [loop = shared_from_this(), options = std::move(options),
                       transfer = std::move(transfer), source]() mutable {
    Result result;
    {
      TransferOptions own_options = std::exchange(options, {});
      std::stop_source stop_source;
      const auto request_stop = [&] { stop_source.request_stop(); };
      const std::stop_callback caller_stop(
          std::exchange(own_options.stop_token, stop_source.get_token()), request_stop);
      const std::stop_callback client_stop(loop->stop_source_.get_token(), request_stop);
      Client client(std::move(loop), /*owns_loop=*/false);
      result = std::exchange(transfer, nullptr)(client, own_options);
    }
    // Otherwise the thread would free its OpenSSL state as it exits, concurrently with the cleanup
    // that OpenSSL runs in exit().
    OPENSSL_thread_stop();
    source->SetResult(std::move(result));
  };
  try {
    StartDetachedThread(std::move(run_transfer));
  } catch (const std::system_error& error) {
    source->SetResult(absl::ResourceExhaustedError(
        absl::StrFormat("cannot start the thread of a transfer: %s", error.what())));
  }
  return future;
}

void ClientLoop::PostTask(Task<> task) {
  const MutexLock lock(mutex_);
  if (is_stopping_) return;
  Runtime& runtime = driver_->GetRuntime();
  runtime.Post([&runtime, task = std::move(task)]() mutable { runtime.Spawn(std::move(task)); });
}

void ClientLoop::ReleaseObject(std::shared_ptr<void> object) {
  if (fork_detector_.IsInherited()) {
    LeakObject(std::move(object));
    return;
  }
  const MutexLock lock(mutex_);
  if (is_stopping_) {
    released_objects_.push_back(std::move(object));
  } else {
    driver_->GetRuntime().Post([object = std::move(object)]() mutable { object.reset(); });
  }
}

}  // namespace rackfs
