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

Duration ComputeDelay(size_t pending_count) {
  if (pending_count <= kMaxUndelayedPendingCount) return 0s;
  return kMinDelay *
         (1 << std::min(pending_count - kMaxUndelayedPendingCount - 1, kMaxDoublingCount));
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
      *options.deadline - *batch->options.deadline <= kMaxDeadlineDifference) {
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
    const TimePoint send_time =
        std::min(start_time + ComputeDelay(pending_batch_count_), *batch->options.deadline);
    if (runtime_.GetTime() >= send_time) break;
    co_await change_.Wait(send_time);
  }
  if (batch == open_batch_) open_batch_.reset();
  ++pending_batch_count_;
  batch->response = co_await sender_(std::move(batch->request), batch->options);
  --pending_batch_count_;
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
