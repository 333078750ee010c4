#include "runtime/linux/linux_runtime.h"

#include <random>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <openssl/rand.h>

#include "common/buffer_pool.h"
#include "runtime/linux/linux_disk.h"
#include "runtime/linux/linux_network.h"
#include "runtime/linux/thread_pool.h"

namespace rackfs {
namespace {

namespace asio = boost::asio;

constexpr size_t kMaxOffloadThreadCount = 8;
constexpr Duration kBufferReleasePeriod = 5s;

// Returns idle buffer memory to the kernel periodically, until `timer` is destroyed.
void ScheduleBufferRelease(asio::steady_timer& timer) {
  timer.expires_after(kBufferReleasePeriod);
  timer.async_wait([&timer](boost::system::error_code error) {
    if (error) return;
    BufferPool::GetInstance().ReleaseIdleSegments();
    ScheduleBufferRelease(timer);
  });
}

Task<> RunAndSetFlag(Task<> task, bool& is_complete) {
  co_await task;
  is_complete = true;
}

}  // namespace

struct LinuxRuntime::State {
  explicit State(Runtime& runtime)
      : loop{runtime, io_context, std::make_shared<CallbackQueue>(io_context)} {}

  asio::io_context io_context{/*concurrency_hint=*/1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{io_context.get_executor()};
  asio::steady_timer timer{io_context};
  asio::steady_timer buffer_release_timer{io_context};
  TimePoint timer_expiry = kNoDeadline;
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
  ScheduleBufferRelease(state_->buffer_release_timer);
}

LinuxRuntime::~LinuxRuntime() {
  state_->loop.callback_queue->Close();
  state_->offload_pool.JoinThreads();
}

void LinuxRuntime::Run() {
  while (!state_->is_stop_requested) state_->io_context.run_one();
  state_->is_stop_requested = false;
}

void LinuxRuntime::Stop() {
  state_->loop.callback_queue->Post([this] { state_->is_stop_requested = true; });
}

void LinuxRuntime::RunTask(Task<> task) {
  RACKFS_CHECK(!IsShutDown());
  bool is_complete = false;
  Spawn(RunAndSetFlag(std::move(task), is_complete));
  // NOLINTNEXTLINE(bugprone-infinite-loop): the spawned task sets the flag.
  while (!is_complete) state_->io_context.run_one();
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

void LinuxRuntime::RequestWakeup(TimePoint time) {
  if (time == TimePoint::min()) {
    asio::post(state_->io_context, [this] { RunPending(); });
    return;
  }
  // An earlier expiry is harmless, and keeping it saves a system call.
  if (time >= state_->timer_expiry) return;
  state_->timer_expiry = time;
  state_->timer.expires_at(time);
  state_->timer.async_wait([this](boost::system::error_code error) {
    if (error) return;
    state_->timer_expiry = kNoDeadline;
    RunPending();
  });
}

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
