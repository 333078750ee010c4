#include "chunkserver/disk/io_scheduler.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "common/constants.h"

namespace rackfs {
namespace {

// A longer transfer is bulk. It starts only while fewer than kMaxBulkBytes of bulk are in flight.
constexpr uint64_t kMaxSmallBytes = 256 * kKiB;
constexpr uint64_t kMaxBulkBytes = 8 * kMiB;

// A run overtakes older waiters only up to this length. Record headers cause the gaps.
constexpr uint64_t kMaxRunBytes = 16 * kMiB;
constexpr uint64_t kMaxGapBytes = 16 * kKiB;

}  // namespace

Task<IoScheduler::Slot> IoScheduler::AcquireSlot(const File& file, uint64_t offset,
                                                 const uint64_t& length) {
  Request request(runtime_, file, offset, length);
  waiters_.push_back(request);
  ++waiter_count_;
  const absl::Cleanup decrement_count = [this] { --waiter_count_; };
  GrantSlots();
  if (!request.slot) co_await request.grant.Wait();
  co_return std::move(request.slot);
}

void IoScheduler::ReleaseSlot(uint64_t bulk_bytes) {
  --slot_count_;
  bulk_bytes_ -= bulk_bytes;
  GrantSlots();
}

void IoScheduler::GrantSlots() {
  while (!waiters_.empty() && slot_count_ < get_slot_limit_()) {
    Request* const request = ChooseWaiter();
    if (request == nullptr) return;
    request->unlink();
    const uint64_t bulk_bytes = request->length > kMaxSmallBytes ? request->length : 0;
    if (bulk_bytes > 0) {
      if (!ContinuesRun(*request)) run_start_ = request->offset;
      run_file_ = request->file;
      run_end_ = request->offset + bulk_bytes;
    }
    ++slot_count_;
    bulk_bytes_ += bulk_bytes;
    request->slot = Slot(this, Releaser{bulk_bytes});
    request->grant.NotifyOne();
  }
}

IoScheduler::Request* IoScheduler::ChooseWaiter() {
  const auto may_start = [this](const Request& request) {
    return request.length <= kMaxSmallBytes || bulk_bytes_ < kMaxBulkBytes;
  };
  const auto oldest = std::ranges::find_if(waiters_, may_start);
  if (oldest == waiters_.end()) return nullptr;
  if (oldest->length <= kMaxSmallBytes) return &*oldest;
  const auto adjacent = std::find_if(oldest, waiters_.end(), [this](const Request& request) {
    return request.length > kMaxSmallBytes && ContinuesRun(request);
  });
  return adjacent == waiters_.end() ? &*oldest : &*adjacent;
}

bool IoScheduler::ContinuesRun(const Request& request) const {
  return request.file == run_file_ && request.offset >= run_end_ &&
         request.offset - run_end_ <= kMaxGapBytes && run_end_ - run_start_ < kMaxRunBytes;
}

}  // namespace rackfs
