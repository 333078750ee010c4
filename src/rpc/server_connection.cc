#include "rpc/server_connection.h"

#include <spdlog/spdlog.h>

#include "common/error_proto.h"
#include "common/queue_wait_metric.h"
#include "rpc/field_count.h"

namespace rackfs {
namespace {

constexpr Duration kIdleTimeout = 5min;
// The transfer of a frame, or of a batch of replies, must end or advance by these bytes in this
// time.
constexpr Duration kStallTimeout = 30s;
constexpr uint64_t kMinProgressBytes = 256 * kKiB;
// The time for the client to read the closing frame, which a TCP reset could otherwise discard.
constexpr Duration kClosingTimeout = 1s;

// Bounds the replies that admission control does not count: refusals and kServer replies.
constexpr size_t kMaxQueuedReplyCount = 4096;

// Bounds a request of a kClientExempt method, and a header that is parsed to select its pool.
constexpr size_t kMaxExemptBytes = 4096;

// Restarts the `deadline` of a transfer whose `byte_count` has advanced since `checked_byte_count`.
void ExtendDeadline(TimePoint now, uint64_t byte_count, uint64_t& checked_byte_count,
                    TimePoint& deadline) {
  if (deadline == kNoDeadline || byte_count < checked_byte_count + kMinProgressBytes) return;
  checked_byte_count = byte_count;
  deadline = now + kStallTimeout;
}

}  // namespace

struct ServerConnection::Call {
  uint64_t call_id = 0;
  RequestContext context;
  const MethodHandler* method = nullptr;
  std::unique_ptr<Invocation> invocation;
  AdmissionController* controller = nullptr;
  AdmissionController::Ticket ticket;
  // The payload of the request, and later that of the reply.
  Buffer payload;
  std::optional<proto::Error> error;
  // When the request, and later the reply, entered its queue.
  TimePoint enqueue_time;
};

ServerConnection::ServerConnection(Runtime& runtime, const MethodTable& methods,
                                   AdmissionPools& admission, InputLimiter& input_limiter,
                                   std::shared_ptr<Stream> stream, Principal principal,
                                   uint64_t connection_id)
    : runtime_(runtime),
      methods_(methods),
      admission_(admission),
      input_limiter_(input_limiter),
      stream_(std::move(stream)),
      principal_(principal),
      connection_id_(connection_id),
      reader_(runtime, stream_),
      writer_wakeup_(runtime),
      reader_wakeup_(runtime),
      idle_start_(runtime.GetTime()) {}

ServerConnection::~ServerConnection() = default;

Task<> ServerConnection::ServeRequests() {
  runtime_.Spawn(RunWriter(shared_from_this()));
  while (!is_closed_) {
    if (replies_.size() >= kMaxQueuedReplyCount) {
      co_await reader_wakeup_.Wait();
    } else if (const absl::Status status = co_await ReceiveRequest(); !status.ok()) {
      Close(status);
    }
    read_deadline_ = kNoDeadline;
  }
}

void ServerConnection::EnforceTimeouts() {
  const TimePoint now = runtime_.GetTime();
  if (std::min(read_deadline_, write_deadline_) != kNoDeadline) {
    const TransportState state = stream_->GetTransportState();
    ExtendDeadline(now, state.received_bytes, checked_received_bytes_, read_deadline_);
    ExtendDeadline(now, state.acknowledged_bytes, checked_acknowledged_bytes_, write_deadline_);
  }
  if (now >= closing_deadline_) {
    Close(absl::OkStatus());
  } else if (now >= read_deadline_) {
    Close(absl::DeadlineExceededError("the peer stalled in the middle of a frame"));
  } else if (now >= write_deadline_) {
    Close(absl::DeadlineExceededError("the peer does not read its replies"));
  } else if (now - GetIdleStart().value_or(now) >= kIdleTimeout) {
    StartClosing();
  }
}

std::optional<TimePoint> ServerConnection::GetIdleStart() const {
  if (is_closed_ || closing_deadline_ != kNoDeadline || active_call_count_ > 0) return std::nullopt;
  return idle_start_;
}

void ServerConnection::StartClosing() {
  closing_deadline_ = runtime_.GetTime() + kClosingTimeout;
  writer_wakeup_.NotifyOne();
}

Task<absl::Status> ServerConnection::ReceiveRequest() {
  CO_ASSIGN_OR_RETURN(const FramePrefix prefix, co_await reader_.ReadPrefix());
  if (prefix.kind != FrameKind::kRequest) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("expected a request frame: kind=%d", static_cast<int>(prefix.kind)));
  }
  while (!principal_.is_server &&
         !input_limiter_.TryChargeRequest(principal_.team_id, prefix.header_bytes)) {
    co_await input_limiter_.WaitForTurn(principal_.team_id);
  }
  if (is_closed_) co_return absl::OkStatus();
  const size_t body_bytes = prefix.header_bytes + prefix.payload_bytes;
  if (closing_deadline_ != kNoDeadline) co_return co_await reader_.SkipBytes(body_bytes);

  const TimePoint now = runtime_.GetTime();
  read_deadline_ = now + kStallTimeout;
  last_call_id_ = prefix.call_id;
  ++active_call_count_;
  auto call = std::make_unique<Call>();
  call->call_id = prefix.call_id;
  call->context = {.principal = principal_,
                   .team_id = principal_.is_server ? prefix.team_id : principal_.team_id,
                   .deadline = now + std::chrono::milliseconds(prefix.timeout_ms),
                   .connection_id = connection_id_,
                   .retransmission_meter = &retransmission_meter_,
                   .lacks_feature_level = !principal_.is_server && prefix.team_id == 0};
  if (const absl::Status refusal = AdmitCall(prefix, *call); !refusal.ok()) {
    QueueReply(std::move(call), refusal);
    co_return co_await reader_.SkipBytes(body_bytes);
  }

  CO_ASSIGN_OR_RETURN(const std::string_view header, co_await reader_.ReadHeader(prefix));
  call->invocation = call->method->CreateInvocation();
  if (const absl::Status refusal =
          ParseRequest(principal_, *call->method, header, *call->invocation);
      !refusal.ok()) {
    QueueReply(std::move(call), refusal);
    co_return co_await reader_.SkipBytes(prefix.payload_bytes);
  }
  if (call->method->HasPoolSelector() && call->controller == nullptr) {
    if (const absl::Status refusal = ReserveMemory(prefix, *call); !refusal.ok()) {
      QueueReply(std::move(call), refusal);
      co_return co_await reader_.SkipBytes(prefix.payload_bytes);
    }
  }
  if (prefix.payload_bytes > 0) {
    CO_ASSIGN_OR_RETURN(call->payload, co_await reader_.ReadPayload(prefix.payload_bytes));
    // A payload that has crossed a slow link must not be discarded for the time that this took.
    call->context.deadline += runtime_.GetTime() - now;
  }
  ScheduleCall(std::move(call));
  co_return absl::OkStatus();
}

absl::Status ServerConnection::AdmitCall(const FramePrefix& prefix, Call& call) {
  const auto position = methods_.find(prefix.method_id);
  if (position == methods_.end()) {
    return absl::UnimplementedError(
        absl::StrFormat("unknown method: method_id=%d", prefix.method_id));
  }
  call.method = position->second.get();
  if (call.method->GetAccess() == MethodAccess::kClientExempt) {
    if (prefix.header_bytes + prefix.payload_bytes <= kMaxExemptBytes) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrFormat(
        "request is too large: method=%s max_bytes=%d", call.method->GetName(), kMaxExemptBytes));
  }
  if (call.method->GetAccess() == MethodAccess::kClient) {
    const bool is_deferred =
        call.method->HasPoolSelector() && prefix.header_bytes <= kMaxExemptBytes;
    return is_deferred ? absl::OkStatus() : ReserveMemory(prefix, call);
  }
  if (principal_.is_server) {
    if (call.method->GetAccess() == MethodAccess::kServer) stream_->MarkAsAssured();
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError(
      absl::StrFormat("method requires the cluster key: method=%s team_id=%d",
                      call.method->GetName(), principal_.team_id));
}

absl::Status ParseRequest(const Principal& principal, const MethodHandler& method,
                          std::string_view header, Invocation& invocation) {
  google::protobuf::Message& request = invocation.GetRequest();
  if (!principal.is_server)
    RETURN_IF_ERROR(CheckFieldCount(*request.GetDescriptor(), {&header, 1}));
  if (request.ParseFromArray(header.data(), static_cast<int>(header.size())))
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("malformed request: method=%s", method.GetName()));
}

absl::Status ServerConnection::ReserveMemory(const FramePrefix& prefix, Call& call) {
  const std::optional<AdmissionPool> pool =
      call.invocation ? call.invocation->SelectPool() : std::nullopt;
  call.controller =
      pool ? &admission_.GetController(prefix.method_id, *pool) : &admission_.GetSharedController();
  call.context.has_own_pool = pool.has_value();
  // A pool bounds only the number of small headers, so that they can queue while it is full.
  const uint64_t header_bytes = pool ? 0 : kFramePrefixBytes + prefix.header_bytes;
  return call.controller->Reserve(call.context.team_id, header_bytes + prefix.payload_bytes,
                                  /*is_forwarded=*/principal_.is_server && !pool, call.ticket);
}

void ServerConnection::ScheduleCall(std::unique_ptr<Call> call) {
  if (call->method->GetAccess() != MethodAccess::kClient) {
    runtime_.Spawn(RunHandler(shared_from_this(), std::move(call)));
    return;
  }
  AdmissionController& controller = *call->controller;
  AdmissionController::Ticket& ticket = call->ticket;
  const uint64_t reply_bytes = call->invocation->EstimateReplyBytes();
  call->enqueue_time = runtime_.GetTime();
  controller.Schedule(
      ticket, reply_bytes,
      [self = shared_from_this(), call = std::move(call)](const absl::Status& status) mutable {
        static const QueueWaitMetric wait_metric("rpc_admission");
        wait_metric.RecordWait(self->runtime_.GetTime() - call->enqueue_time);
        if (status.ok()) {
          self->runtime_.Spawn(self->RunHandler(self, std::move(call)));
        } else {
          self->QueueReply(std::move(call), status);
        }
      });
}

Task<> ServerConnection::RunHandler([[maybe_unused]] std::shared_ptr<ServerConnection> self,
                                    std::unique_ptr<Call> call) {
  absl::StatusOr<Buffer> result = Buffer();
  if (runtime_.GetTime() >= call->context.deadline) {
    result = absl::DeadlineExceededError(absl::StrFormat(
        "request expired before its handler started: method=%s", call->method->GetName()));
  } else {
    result = co_await call->invocation->RunHandler(call->context, std::move(call->payload));
  }
  QueueReply(std::move(call), std::move(result));
}

void ServerConnection::QueueReply(std::unique_ptr<Call> call, absl::StatusOr<Buffer> result) {
  if (is_closed_) return;
  absl::Status status = result.status();
  size_t header_bytes = 0;
  if (status.ok()) {
    header_bytes = call->invocation->GetResponse().ByteSizeLong();
    if (const absl::Status size_status = ValidateFrameSizes(header_bytes, result->size());
        !size_status.ok()) {
      status = absl::InternalError(
          absl::StrFormat("reply of %s: %s", call->method->GetName(), size_status.message()));
    }
  }
  call->payload = status.ok() ? *std::move(result) : Buffer();
  if (!status.ok()) {
    // A handler can return the error of its own call, but this request has been received.
    if (GetReason(status) == ErrorReason::kNotSent) status = WithReason(status, ErrorReason::kNone);
    header_bytes = call->error.emplace(EncodeError(status)).ByteSizeLong();
    call->invocation.reset();
  }
  call->ticket.FinishHandler(kFramePrefixBytes + header_bytes + call->payload.size());
  call->enqueue_time = runtime_.GetTime();
  replies_.push_back(std::move(call));
  writer_wakeup_.NotifyOne();
}

Task<> ServerConnection::RunWriter([[maybe_unused]] std::shared_ptr<ServerConnection> self) {
  while (!is_closed_ && closing_deadline_ == kNoDeadline) {
    if (replies_.empty()) {
      co_await writer_wakeup_.Wait();
    } else if (const absl::Status status = co_await WriteReplies(); !status.ok()) {
      Close(status);
    }
  }
  if (is_closed_) co_return;
  FrameBatch batch;
  batch.AppendFrame({.kind = FrameKind::kClosing, .call_id = last_call_id_}, nullptr, {});
  if (const absl::Status status = co_await stream_->Write(batch.TakeParts()); !status.ok()) {
    Close(status);
  }
}

Task<absl::Status> ServerConnection::WriteReplies() {
  static const QueueWaitMetric wait_metric("rpc_reply");
  const TimePoint now = runtime_.GetTime();
  FrameBatch batch;
  // Keeps the replies charged to their teams until the transport has accepted them.
  std::vector<std::unique_ptr<Call>> calls;
  calls.reserve(replies_.size());
  for (; !replies_.empty() && !batch.IsFull(); replies_.pop_front()) {
    const Call& call = *calls.emplace_back(std::move(replies_.front()));
    wait_metric.RecordWait(now - call.enqueue_time);
    if (call.error) {
      batch.AppendFrame({.kind = FrameKind::kError, .call_id = call.call_id}, &*call.error, {});
    } else if (call.payload.empty() || now < call.context.deadline) {
      batch.AppendFrame({.kind = FrameKind::kReply, .call_id = call.call_id},
                        &call.invocation->GetResponse(), call.payload);
    }
  }
  reader_wakeup_.NotifyOne();

  absl::Status status;
  if (std::vector<Buffer> parts = batch.TakeParts(); !parts.empty()) {
    write_deadline_ = now + kStallTimeout;
    status = co_await stream_->Write(std::move(parts));
    write_deadline_ = kNoDeadline;
  }
  active_call_count_ -= calls.size();
  idle_start_ = now;
  co_return status;
}

void ServerConnection::Close(const absl::Status& cause) {
  if (std::exchange(is_closed_, true)) return;
  // A client that exits closes its stream, which is not worth a warning.
  if (!cause.ok() && !absl::IsUnavailable(cause)) {
    spdlog::warn("closing connection: identity={} cause={}", stream_->GetIdentity(),
                 cause.ToString());
  }
  stream_->Close();
  replies_.clear();
  writer_wakeup_.NotifyOne();
  reader_wakeup_.NotifyOne();
}

}  // namespace rackfs
