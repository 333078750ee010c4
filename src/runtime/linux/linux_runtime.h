#pragma once

#include <memory>
#include <optional>
#include <thread>
#include <type_traits>
#include <utility>

#include "common/check.h"
#include "runtime/disk.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace rackfs {

// The runtime of real processes: an epoll event loop, TCP and TLS, and files.
//
// Thread ownership: one thread at a time. The owner may set up components before Run(), and must
// call Shutdown() after it, before destroying them.
class LinuxRuntime : public Runtime {
 public:
  // Like std::thread, throws std::system_error if the process lacks resources.
  LinuxRuntime();
  ~LinuxRuntime() override;

  // Runs the loop on the calling thread until Stop(). May be called again afterwards.
  void Run();

  // Runs one iteration of the loop, after waiting until it has work or `deadline` has passed.
  // Post() ends the wait. Can return early.
  void RunOnce(TimePoint deadline);

  // Runs iterations until no coroutine is runnable, without waiting.
  void RunReady();

  // Makes the current Run() return, or the next one if the loop is not running. Thread-safe.
  void Stop();

  // Runs the loop on the calling thread until `task` completes. Stop() does not interrupt it.
  template <typename T>
  T RunUntilComplete(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      RunTask(std::move(task));
    } else {
      std::optional<T> result;
      RunTask(StoreResult(std::move(task), result));
      return *std::move(result);  // NOLINT(bugprone-unchecked-optional-access)
    }
  }

  // Like OpenDisk(), but ignores and takes no lock, for inspecting the disk of a running server.
  // The caller must only read.
  absl::StatusOr<std::shared_ptr<Disk>> OpenDiskWithoutLock(const std::string& root_directory);

  TimePoint GetTime() const override;
  int64_t GetUnixTimeMs() const override;
  uint64_t GetRandom() override;
  void FillSecureRandom(std::span<char> bytes) override;
  Network& GetNetwork() override;
  absl::StatusOr<std::shared_ptr<Disk>> OpenDisk(const std::string& root_directory) override;
  Task<> Offload(absl::AnyInvocable<void()> work) override;
  void Post(absl::AnyInvocable<void()> callback) override;

 private:
  struct State;

  template <typename T>
  static Task<> StoreResult(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }

  void RunTask(Task<> task);
  void RequestWakeup(TimePoint time) override;

  std::unique_ptr<State> state_;
};

// A LinuxRuntime whose loop runs on its own thread from construction until Stop(). Other threads
// reach its components through GetRuntime().Post().
class RuntimeThread {
 public:
  RuntimeThread();
  ~RuntimeThread() { Stop(); }

  LinuxRuntime& GetRuntime() { return runtime_; }

  // Stops the loop, calls Shutdown() on its thread and joins it. The runtime stays alive, so that
  // the caller can destroy its components next. Idempotent. Must not be called from the loop.
  void Stop();

 private:
  LinuxRuntime runtime_;
  std::thread thread_;
};

}  // namespace rackfs
