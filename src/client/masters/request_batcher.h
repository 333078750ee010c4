#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "client/masters/credit_window.h"
#include "client/masters/master_call_options.h"
#include "common/identifiers.h"
#include "common/status.h"
#include "protocol/request_batch.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Combines the concurrent requests of one client into batches, each of which is sent and retried as
// one call. Requests that start in the same pass of the loop share a batch. While several batches
// are pending, the next one also waits briefly for one of them, so batches grow with the backlog.
// A batch that waits for a credit keeps accepting requests.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class RequestBatcher {
 public:
  using Sender = std::function<Task<absl::StatusOr<proto::BatchResponse>>(
      proto::BatchRequest, MasterCallOptions, CreditWindow::Permit)>;

  // With `combines_backlog`, the requests that start while no batch is being answered share a few
  // batches. A batch can then time out before the deadline of a request, which must be repeatable.
  RequestBatcher(Runtime& runtime, CreditWindow& credits, bool combines_backlog, Sender sender)
      : runtime_(runtime),
        credits_(credits),
        combines_backlog_(combines_backlog),
        sender_(std::move(sender)),
        change_(runtime) {}

  // Returns the error of the batch, or else the response to `request`, which is nullopt if the
  // master omitted it. Requires `options.deadline`. `request` must outlive the call.
  template <typename Response>
  Task<absl::StatusOr<std::optional<Response>>> SendRequest(
      const google::protobuf::MessageLite& request, SessionId session_id,
      MasterCallOptions options) {
    const std::shared_ptr<Batch> batch = SelectBatch(session_id, options);
    const size_t index = batch->request_count++;
    AppendToBatch(request, *batch->request.mutable_requests());
    co_await batch->completion.Wait();
    CO_RETURN_IF_ERROR(batch->responses.status());
    if (index >= batch->responses->size()) co_return std::nullopt;
    const std::string_view bytes = (*batch->responses)[index];
    Response response;
    if (!response.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      co_return std::nullopt;
    }
    co_return std::move(response);
  }

 private:
  struct Batch {
    explicit Batch(Runtime& runtime) : completion(runtime) {}

    proto::BatchRequest request;
    size_t request_count = 0;
    MasterCallOptions options;
    absl::StatusOr<proto::BatchResponse> response;
    // Views into `response`.
    absl::StatusOr<std::vector<std::string_view>> responses;
    ConditionVariable completion;
  };

  std::shared_ptr<Batch> SelectBatch(SessionId session_id, const MasterCallOptions& options);
  Task<> SendBatch(std::shared_ptr<Batch> batch);

  Runtime& runtime_;
  CreditWindow& credits_;
  const bool combines_backlog_;
  const Sender sender_;
  // The only batch that accepts requests, or null.
  std::shared_ptr<Batch> open_batch_;
  size_t pending_batch_count_ = 0;
  // The latest completion, or start of a batch while none was pending.
  TimePoint progress_time_;
  // Of the batch that completed last. Zero without `combines_backlog_`.
  Duration round_trip_time_{};
  // Notified when a batch completes, or when the open one is replaced.
  ConditionVariable change_;
};

}  // namespace rackfs
