#include "fuse/write_through_mode.h"

namespace rackfs {
namespace {

// Fewer consecutive writes gain too little from a buffer.
constexpr uint64_t kMinWriteCount = 8;
// About this many reads of pages take the time of one commit.
constexpr uint64_t kPageReadsPerCommit = 16;

}  // namespace

bool WriteThroughMode::RecordPageRead() {
  const MutexLock lock(mutex_);
  ++page_read_count_;
  write_count_since_read_ = 0;
  return state_ != State::kEnabled;
}

void WriteThroughMode::EnableMode(absl::FunctionRef<void()> drain_writes) {
  const BlockingLock lock(drain_mutex_);
  if (state_ == State::kEnabled) return;
  state_ = State::kDraining;
  drain_writes();
  state_ = State::kEnabled;
}

bool WriteThroughMode::RecordWrite() {
  if (!IsEnabled()) return false;
  const MutexLock lock(mutex_);
  return ++write_count_since_read_ ==
         kMinWriteCount + (page_read_count_ - dropped_read_count_) / kPageReadsPerCommit;
}

void WriteThroughMode::TryDisableMode(absl::FunctionRef<absl::Status()> drop_pages) {
  MutexLock lock(mutex_);
  // The pages of these reads are already in the cache, so `drop_pages` waits for them.
  const uint64_t initial_read_count = page_read_count_;
  lock.unlock();
  if (!drop_pages().ok()) return;
  lock.lock();
  if (state_ != State::kEnabled || page_read_count_ != initial_read_count) return;
  dropped_read_count_ = page_read_count_;
  state_ = State::kDisabled;
}

}  // namespace rackfs
