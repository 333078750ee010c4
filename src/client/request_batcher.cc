#include "client/request_batcher.h"

#include <algorithm>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr size_t kMaxBatchBytes = 32 * kKiB;

// A request can fail this long before its own deadline, because its batch has the earliest one.
constexpr Duration kMaxDeadlineDifference = 50ms;

// Each pending batch beyond this count adds kDelayPerPendingBatch to the wait of the next one.
constexpr size_t kMaxUndelayedPendingCount = 1;
constexpr Duration kDelayPerPendingBatch = 250us;
constexpr Duration kMaxDelay = 20ms;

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
  if (batch == open_batch_ && pending_batch_count_ > kMaxUndelayedPendingCount) {
    const auto excess_count = static_cast<int>(pending_batch_count_ - kMaxUndelayedPendingCount);
    co_await change_.Wait(runtime_.GetTime() +
                          std::min(excess_count * kDelayPerPendingBatch, kMaxDelay));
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
