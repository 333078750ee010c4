#include "runtime/linux/linux_runtime.h"

#include <algorithm>
#include <random>

#include <openssl/rand.h>

#include "common/buffer_pool.h"
#include "runtime/linux/linux_disk.h"
#include "runtime/linux/linux_network.h"
#include "runtime/linux/thread_pool.h"

namespace rackfs {
namespace {

constexpr size_t kMaxOffloadThreadCount = 8;
constexpr Duration kBufferReleasePeriod = 5s;

Task<> RunAndSetFlag(Task<> task, bool& is_complete) {
  co_await task;
  is_complete = true;
}

}  // namespace

struct LinuxRuntime::State {
  explicit State(Runtime& runtime) : loop{runtime, reactor, callback_queue} {}

  std::shared_ptr<CallbackQueue> callback_queue = std::make_shared<CallbackQueue>();
  Reactor reactor{*callback_queue};
  TimePoint wakeup_time = kNoDeadline;
  TimePoint buffer_release_time = std::chrono::steady_clock::now() + kBufferReleasePeriod;
  bool is_stop_requested = false;
  std::mt19937_64 random_generator;
  EventLoop loop;
  ThreadPool offload_pool{loop, "rackfs-offload", kMaxOffloadThreadCount};
  LinuxNetwork network{loop};
};

LinuxRuntime::LinuxRuntime() : state_(std::make_unique<State>(*this)) {
  uint64_t seed = 0;
  LinuxRuntime::FillSecureRandom({reinterpret_cast<char*>(&seed), sizeof(seed)});
  state_->random_generator.seed(seed);
}

LinuxRuntime::~LinuxRuntime() {
  state_->loop.callback_queue->Close();
  state_->offload_pool.JoinThreads();
}

void LinuxRuntime::Run() {
  while (!state_->is_stop_requested) RunOnce(kNoDeadline);
  state_->is_stop_requested = false;
}

void LinuxRuntime::RunOnce(TimePoint deadline) {
  state_->reactor.WaitForEvents(
      std::min({deadline, state_->wakeup_time, state_->buffer_release_time}));
  state_->callback_queue->RunCallbacks();
  state_->wakeup_time = kNoDeadline;
  RunPending();
  if (const TimePoint now = GetTime(); now >= state_->buffer_release_time) {
    BufferPool::GetInstance().ReleaseIdleSegments();
    state_->buffer_release_time = now + kBufferReleasePeriod;
  }
}

void LinuxRuntime::RunReady() {
  do {
    RunOnce(TimePoint::min());
  } while (state_->wakeup_time == TimePoint::min());
}

void LinuxRuntime::Stop() {
  state_->loop.callback_queue->Post([this] { state_->is_stop_requested = true; });
}

void LinuxRuntime::RunTask(Task<> task) {
  RACKFS_CHECK(!IsShutDown());
  bool is_complete = false;
  Spawn(RunAndSetFlag(std::move(task), is_complete));
  // NOLINTNEXTLINE(bugprone-infinite-loop): the spawned task sets the flag.
  while (!is_complete) RunOnce(kNoDeadline);
}

TimePoint LinuxRuntime::GetTime() const { return std::chrono::steady_clock::now(); }

int64_t LinuxRuntime::GetUnixTimeMs() const {
  return ToMilliseconds(std::chrono::system_clock::now().time_since_epoch());
}

uint64_t LinuxRuntime::GetRandom() { return state_->random_generator(); }

void LinuxRuntime::FillSecureRandom(std::span<char> bytes) {
  RACKFS_CHECK(RAND_bytes_ex(nullptr, reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(),
                             /*strength=*/0) == 1);
}

Network& LinuxRuntime::GetNetwork() { return state_->network; }

absl::StatusOr<std::shared_ptr<Disk>> LinuxRuntime::OpenDisk(const std::string& root_directory) {
  return OpenLinuxDisk(state_->loop, root_directory, /*should_lock=*/true);
}

absl::StatusOr<std::shared_ptr<Disk>> LinuxRuntime::OpenDiskWithoutLock(
    const std::string& root_directory) {
  return OpenLinuxDisk(state_->loop, root_directory, /*should_lock=*/false);
}

Task<> LinuxRuntime::Offload(absl::AnyInvocable<void()> work) {
  co_await state_->offload_pool.Run([work = std::move(work)]() mutable {
    work();
    return true;
  });
}

void LinuxRuntime::Post(absl::AnyInvocable<void()> callback) {
  state_->loop.callback_queue->Post([this, callback = std::move(callback)]() mutable {
    if (!IsShutDown()) callback();
  });
}

void LinuxRuntime::RequestWakeup(TimePoint time) { state_->wakeup_time = time; }

RuntimeThread::RuntimeThread()
    : thread_([this] {
        runtime_.Run();
        runtime_.Shutdown();
      }) {}

void RuntimeThread::Stop() {
  if (!thread_.joinable()) return;
  runtime_.Stop();
  thread_.join();
}

}  // namespace rackfs
