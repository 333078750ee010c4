#include "http/event_loops.h"

#include <algorithm>

namespace rackfs::http {
namespace {

// Few loops stay busy, and a busy loop needs no wakeup. journal/s3-gateway.md has the measurements.
constexpr size_t kMaxLoopCount = 8;
constexpr size_t kCoreCountPerLoop = 4;

}  // namespace

EventLoops::Loop::Loop()
    : thread([this] {
        while (!is_stopping) {
          reactor.WaitForEvents(kNoDeadline);
          for (const auto coroutine : ready_coroutines) coroutine.resume();
          ready_coroutines.clear();
          callbacks->RunCallbacks();
        }
        callbacks->Close();
      }) {}

EventLoops::Loop::~Loop() {
  callbacks->Post([this] { is_stopping = true; });
}

EventLoops::Loop& EventLoops::ChooseLoop() {
  static const size_t loop_count =
      std::clamp<size_t>(GetAvailableCoreCount() / kCoreCountPerLoop, 1, kMaxLoopCount);
  const MutexLock lock(mutex_);
  if (loops_.size() < loop_count) loops_.emplace_back();
  return loops_[choice_count_++ % loop_count];
}

}  // namespace rackfs::http
