#include "client/masters/request_batcher.h"

#include <algorithm>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr size_t kMaxBatchBytes = 32 * kKiB;

// A request can fail this long before its own deadline, because its batch has the earliest one.
constexpr Duration kMaxDeadlineDifference = 50ms;

// The wait of a batch doubles with each pending batch beyond kMaxUndelayedPendingCount.
constexpr size_t kMaxUndelayedPendingCount = 1;
constexpr Duration kMinDelay = 125us;
constexpr size_t kMaxDoublingCount = 9;
constexpr Duration kMaxDelay = kMinDelay * (1 << kMaxDoublingCount);

// Such a batch of a combined backlog also waits for this part of the latest round trip. A master
// with a long queue would otherwise spend its CPU time on many partly filled batches.
constexpr int kDelaysPerRoundTrip = 4;

// After this time without progress, a batch of a combined backlog waits for a multiple of that
// time.
constexpr Duration kMinStallDuration = 50ms;
constexpr int kDelayPerStallDuration = 4;
constexpr Duration kMaxStallDelay = 2s;

Duration ComputeDelay(size_t pending_count, Duration round_trip_time) {
  if (pending_count <= kMaxUndelayedPendingCount) return 0s;
  const size_t doubling_count =
      std::min(pending_count - kMaxUndelayedPendingCount - 1, kMaxDoublingCount);
  return std::clamp<Duration>(round_trip_time / kDelaysPerRoundTrip,
                              kMinDelay * (1 << doubling_count), kMaxDelay);
}

}  // namespace

std::shared_ptr<RequestBatcher::Batch> RequestBatcher::SelectBatch(
    SessionId session_id, const MasterCallOptions& options) {
  if (const Batch* batch = open_batch_.get();
      batch != nullptr && batch->request_count < kMaxRequestsPerBatch &&
      batch->request.requests().size() < kMaxBatchBytes &&
      batch->request.session_id() == session_id &&
      batch->options.has_effect == options.has_effect &&
      batch->options.is_continuation == options.is_continuation &&
      *options.deadline >= *batch->options.deadline &&
      (combines_backlog_ ||
       *options.deadline - *batch->options.deadline <= kMaxDeadlineDifference)) {
    return open_batch_;
  }
  open_batch_ = std::make_shared<Batch>(runtime_);
  open_batch_->request.set_session_id(session_id);
  open_batch_->options = options;
  change_.NotifyAll();
  runtime_.Spawn(SendBatch(open_batch_));
  return open_batch_;
}

Task<> RequestBatcher::SendBatch(std::shared_ptr<Batch> batch) {
  const TimePoint start_time = runtime_.GetTime();
  while (batch == open_batch_) {
    Duration delay = ComputeDelay(pending_batch_count_, round_trip_time_);
    if (const Duration stall = start_time - progress_time_;
        combines_backlog_ && pending_batch_count_ > 0 && stall >= kMinStallDuration) {
      delay = std::min({kDelayPerStallDuration * stall, kMaxStallDelay,
                        (*batch->options.deadline - start_time) / 2});
    }
    const TimePoint send_time = std::min(start_time + delay, *batch->options.deadline);
    if (runtime_.GetTime() >= send_time) break;
    co_await change_.Wait(send_time);
  }
  co_await credits_.WaitForCredit(*batch->options.deadline);
  if (batch == open_batch_) open_batch_.reset();
  const TimePoint call_time = runtime_.GetTime();
  if (pending_batch_count_++ == 0) progress_time_ = call_time;
  batch->response = co_await sender_(std::move(batch->request), batch->options,
                                     credits_.TakeCredits(batch->request_count));
  --pending_batch_count_;
  progress_time_ = runtime_.GetTime();
  if (combines_backlog_) round_trip_time_ = progress_time_ - call_time;
  if (batch->response.ok()) {
    batch->responses =
        SplitBatch(batch->response->responses()).value_or(std::vector<std::string_view>());
  } else {
    batch->responses = batch->response.status();
  }
  // In this order, the next requests of the callers still join the open batch.
  batch->completion.NotifyAll();
  change_.NotifyAll();
}

}  // namespace rackfs
