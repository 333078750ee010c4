#include "rpc/client_connection.h"

#include <algorithm>
#include <limits>

#include <spdlog/spdlog.h>

#include "common/error_proto.h"
#include "common/feature_level.h"
#include "common/server_identity.h"

namespace rackfs {
namespace {

constexpr Duration kMinConnectTimeout = 1s;
constexpr Duration kMaxConnectTimeout = 5s;
// Shorter than the idle timeout of servers, so that the side that knows of new calls closes first.
constexpr Duration kIdleTimeout = 60s;

// Applies while a call with a silence timeout is pending.
constexpr Duration kSampleInterval = 100ms;
// A call that expires after the connection has stalled this long retires the connection.
constexpr Duration kMinStallTime = 1s;
// Allows for five TCP retransmission timeouts while the server answers probes.
constexpr Duration kMaxStallTime = 10s;
// A gap of this fraction of a payload's transfer time does not count as an idle connection.
constexpr int kPayloadGapDivisor = 8;

// More than the pings of one sample interval.
constexpr uint64_t kMinRequestProgressBytes = 512;

constexpr uint64_t kMaxUnsentBytes = 256 * kMiB;
// Calls that wait in socket buffers are invisible to admission control. This bounds their delay
// when the server's loop is saturated, with a refusal that costs the server nothing.
constexpr size_t kMaxPendingCallCount = 8192;
constexpr Duration kFullQueueRetryDelay = 20ms;

uint32_t GetTimeoutMs(TimePoint now, TimePoint deadline) {
  if (deadline == kNoDeadline) return std::numeric_limits<uint32_t>::max();
  return std::min<int64_t>(std::chrono::ceil<std::chrono::milliseconds>(deadline - now).count(),
                           std::numeric_limits<uint32_t>::max());
}

}  // namespace

void ClientConnection::Start(Address address, const RpcClientOptions& options, TimePoint deadline) {
  address_ = std::move(address);
  is_in_server_ = options.key.identity.starts_with(kServerIdentityPrefix);
  if (is_in_server_) wait_metric_.emplace("rpc_send");
  const TimePoint now = runtime_.GetTime();
  runtime_.Spawn(
      RunWriter(shared_from_this(), options,
                std::clamp(deadline, now + kMinConnectTimeout, now + kMaxConnectTimeout)));
}

void ClientConnection::SubmitCall(ClientCall& call) {
  if (unsent_bytes_ >= kMaxUnsentBytes || pending_call_count_ >= kMaxPendingCallCount) {
    call.result = MakeOverloadedError(
        absl::StrFormat("connection is overloaded: pending_calls=%d unsent_bytes=%d",
                        pending_call_count_, unsent_bytes_),
        kFullQueueRetryDelay);
    return;
  }
  call.submit_time = runtime_.GetTime();
  call.call_id = ++last_call_id_;
  ++pending_call_count_;
  call.undelivered_bytes = pending_request_bytes_ += call.request_bytes;
  unsent_bytes_ += call.request_bytes;
  unsent_calls_.push_back(call);
  writer_wakeup_.NotifyOne();
}

TimePoint ClientConnection::GetCheckTime(const ClientCall& call) const {
  const TimePoint deadline = call.options.deadline;
  if (call.options.silence_timeout == Duration::zero()) return deadline;
  const TimePoint now = runtime_.GetTime();
  return std::min(now + kSampleInterval, now < deadline ? deadline : kNoDeadline);
}

void ClientConnection::CheckCall(ClientCall& call) {
  const CallOptions& options = call.options;
  if (const absl::Status cause = CheckLiveness(options.silence_timeout); !cause.ok()) {
    CompleteCall(call, cause);
    // A slow handshake continues, for later calls.
    if (stream_) Retire(cause);
    CloseIfDrained();
    return;
  }
  if (options.on_request_progress) TrackRequestProgress(call);
  const TimePoint now = runtime_.GetTime();
  const bool is_delivering = payload_end_time_ > now - options.silence_timeout;
  if (now - (is_delivering ? options.max_extension : 0s) >= options.deadline) ExpireCall(call);
}

void ClientConnection::TrackRequestProgress(ClientCall& call) const {
  const TimePoint now = runtime_.GetTime();
  const uint64_t acknowledged_bytes = sampled_state_.acknowledged_bytes;
  if (!call.checked_acknowledged_bytes) call.progress_time = now;
  const uint64_t byte_count =
      acknowledged_bytes - std::exchange(call.checked_acknowledged_bytes, acknowledged_bytes)
                               .value_or(acknowledged_bytes);
  if (byte_count < kMinRequestProgressBytes || call.undelivered_bytes == 0) return;
  call.undelivered_bytes -= std::min(byte_count, call.undelivered_bytes);
  call.options.deadline += now - std::exchange(call.progress_time, now);
  call.options.on_request_progress();
}

void ClientConnection::SampleProgress() {
  const TimePoint now = runtime_.GetTime();
  if (now < sample_time_ + kSampleInterval) return;
  sample_time_ = now;
  const TransportState previous = sampled_state_;
  if (stream_) sampled_state_ = stream_->GetTransportState();
  if (sampled_state_.acknowledged_bytes != previous.acknowledged_bytes) {
    silence_detector_->SetRoundTripTime(sampled_state_.round_trip_time);
  }
  // The ping may wait behind requests that the server is still receiving. Other acknowledgements
  // prove nothing, because the kernel of a stopped process sends them too.
  const bool is_draining = is_ping_pending_ && previous.unsent_bytes > 0 &&
                           sampled_state_.acknowledged_bytes != previous.acknowledged_bytes;
  // The first sample of a stall also sees the replies that preceded it.
  const bool has_received =
      sampled_state_.received_bytes != previous.received_bytes &&
      (is_ping_pending_ || IsReceivingPayloads() || !HasStalledFor(kSampleInterval / 2));
  if (has_received || is_draining) {
    // Without a pending ping, the bytes can be older than the probes of another connection.
    if (is_ping_pending_) silence_detector_->RecordResponse();
    is_ping_pending_ = !has_received;
    if (stall_start_) stall_start_ = now;
  } else if (stream_ && !std::exchange(is_ping_pending_, true)) {
    stall_start_ = now;
    is_ping_due_ = true;
    writer_wakeup_.NotifyOne();
  } else {
    silence_detector_->ProbeUntil(now + 2 * kSampleInterval);
  }
}

absl::Status ClientConnection::CheckLiveness(Duration silence_timeout) {
  if (silence_timeout == Duration::zero()) return absl::OkStatus();
  SampleProgress();
  if (stream_ && !is_ping_pending_) return absl::OkStatus();
  const Duration round_trip_time =
      std::max(sampled_state_.round_trip_time, silence_detector_->GetRoundTripTime());
  if (silence_detector_->GetSilence() >= silence_timeout + 2 * round_trip_time) {
    return absl::UnavailableError("the server is silent");
  }
  if (HasStalledFor(kMaxStallTime + 2 * round_trip_time)) {
    return absl::UnavailableError("the connection is stalled");
  }
  return absl::OkStatus();
}

bool ClientConnection::HasStalledFor(Duration duration) const {
  return stall_start_ && runtime_.GetTime() - *stall_start_ >= duration;
}

void ClientConnection::ExpireCall(ClientCall& call) {
  const char* phase = "waiting for the reply";
  if (!call.is_sent) phase = stream_ ? "waiting in the send queue" : "connecting";
  CompleteCall(call, absl::DeadlineExceededError(absl::StrFormat("timed out while %s", phase)));
  // Closing the connection instead would make other calls ambiguous if the server is only slow.
  if (HasStalledFor(kMinStallTime)) {
    Retire(absl::UnavailableError("the server does not reply"));
  }
  CloseIfDrained();
}

void ClientConnection::Close(const absl::Status& cause) {
  if (std::exchange(is_closed_, true)) return;
  Retire(cause);
  while (!sent_calls_.empty()) CompleteCall(*sent_calls_.begin(), cause);
  if (stream_) stream_->Close();
  writer_wakeup_.NotifyOne();
}

Task<> ClientConnection::RunWriter(std::shared_ptr<ClientConnection> self, RpcClientOptions options,
                                   TimePoint connect_deadline) {
  absl::StatusOr<std::shared_ptr<Stream>> stream = co_await runtime_.GetNetwork().Connect(
      address_, options.key, options.require_encryption, connect_deadline);
  // A call with a silence timeout is still waiting only if the server answers probes. The handshake
  // then gets as long as an established connection that has lost segments.
  if (absl::IsDeadlineExceeded(stream.status()) &&
      std::ranges::any_of(unsent_calls_, [](const ClientCall& call) {
        return call.options.silence_timeout > Duration::zero() &&
               call.options.silence_timeout < kMaxConnectTimeout;
      })) {
    stream = co_await runtime_.GetNetwork().Connect(address_, std::move(options.key),
                                                    options.require_encryption,
                                                    runtime_.GetTime() + kMaxConnectTimeout);
  }
  if (!stream.ok()) {
    // The deadline of the connection attempt is not that of the waiting calls.
    const absl::Status& error = stream.status();
    Close(absl::IsDeadlineExceeded(error) ? absl::UnavailableError(error.message()) : error);
  }
  if (is_closed_) co_return;
  stream_ = options.wrap_stream(*std::move(stream));
  silence_detector_->RecordResponse();
  // For the connections of other lanes, which may be opened when the server is already silent.
  silence_detector_->SetRoundTripTime(stream_->GetTransportState().round_trip_time);
  runtime_.Spawn(RunReader(self));

  while (!is_closed_) {
    if (std::vector<Buffer> parts = EncodeUnsentCalls(); !parts.empty()) {
      const absl::Status status = co_await stream_->Write(std::move(parts));
      if (!status.ok()) Close(status);
    } else if (!co_await writer_wakeup_.Wait(runtime_.GetTime() + kIdleTimeout) && IsIdle()) {
      Close(absl::UnavailableError("the connection is idle"));
    }
  }
}

std::vector<Buffer> ClientConnection::EncodeUnsentCalls() {
  FrameBatch batch;
  const TimePoint now = runtime_.GetTime();
  while (!unsent_calls_.empty() && !batch.IsFull()) {
    ClientCall& call = *unsent_calls_.begin();
    if (wait_metric_) wait_metric_->RecordWait(now - call.submit_time);
    if (call.options.deadline <= now) {
      ExpireCall(call);
      continue;
    }
    if (call.options.is_assured) stream_->MarkAsAssured();
    batch.AppendFrame(
        {.kind = FrameKind::kRequest,
         .method_id = call.method_id,
         .team_id = is_in_server_ ? call.options.team_id : kMaxFeatureLevel,
         .call_id = call.call_id,
         .timeout_ms = GetTimeoutMs(now - call.options.max_extension, call.options.deadline)},
        &call.request, std::exchange(call.options.payload, {}));
    call.unlink();
    unsent_bytes_ -= call.request_bytes;
    call.is_sent = true;
    sent_calls_.push_back(call);
    if (!stall_start_) stall_start_ = now;
  }
  // Call ids must increase.
  if (unsent_calls_.empty() && std::exchange(is_ping_due_, false)) {
    batch.AppendFrame({.method_id = kPingMethod.id, .call_id = ++last_call_id_}, nullptr, {});
  }
  return batch.TakeParts();
}

Task<> ClientConnection::RunReader([[maybe_unused]] std::shared_ptr<ClientConnection> self) {
  FrameReader reader(runtime_, stream_);
  while (!is_closed_) {
    const absl::Status status = co_await ReceiveReply(reader);
    if (payload_end_time_ == kNoDeadline) {
      const TimePoint now = runtime_.GetTime();
      payload_end_time_ = now + (now - payload_start_time_) / kPayloadGapDivisor;
    }
    if (status.ok()) {
      CloseIfDrained();
      continue;
    }
    if (!absl::IsUnavailable(status)) {
      // In a program that uses the library, the default logger writes to standard output.
      spdlog::log(is_in_server_ ? spdlog::level::warn : spdlog::level::debug,
                  "closing connection: address={} cause={}", address_, status.ToString());
    }
    // A corrupt frame says nothing about stored data, so DataLoss must not reach the callers.
    Close(absl::UnavailableError(status.message()));
  }
}

Task<absl::Status> ClientConnection::ReceiveReply(FrameReader& reader) {
  CO_ASSIGN_OR_RETURN(const FramePrefix prefix, co_await reader.ReadPrefix());
  stall_start_.reset();
  is_ping_pending_ = false;
  silence_detector_->RecordResponse();
  if (prefix.kind == FrameKind::kRequest) {
    co_return absl::InvalidArgumentError("the server sent a request frame");
  }
  if (prefix.kind == FrameKind::kClosing) {
    HandleClosingFrame(prefix.call_id);
    co_return absl::OkStatus();
  }
  CO_ASSIGN_OR_RETURN(const std::string_view header, co_await reader.ReadHeader(prefix));
  if (prefix.payload_bytes > 0) {
    payload_start_time_ = runtime_.GetTime();
    payload_end_time_ = kNoDeadline;
  }
  ClientCall* call = FindSentCall(prefix.call_id);
  if (call == nullptr) co_return co_await reader.SkipBytes(prefix.payload_bytes);

  absl::StatusOr<Buffer> result = Buffer();
  const absl::Status reply_status = DecodeReply(prefix.kind, header, *call);
  if (prefix.payload_bytes > 0) {
    CO_ASSIGN_OR_RETURN(result, co_await reader.ReadPayload(prefix.payload_bytes));
    // The call can expire while its payload arrives.
    call = FindSentCall(prefix.call_id);
    if (call == nullptr) co_return absl::OkStatus();
  }
  if (!reply_status.ok()) result = reply_status;
  call->has_reply = true;
  CompleteCall(*call, std::move(result));
  co_return absl::OkStatus();
}

absl::Status ClientConnection::DecodeReply(FrameKind kind, std::string_view header,
                                           ClientCall& call) {
  const int header_bytes = static_cast<int>(header.size());
  if (kind == FrameKind::kReply) {
    if (call.response.ParseFromArray(header.data(), header_bytes)) return absl::OkStatus();
  } else if (proto::Error error;
             error.ParseFromArray(header.data(), header_bytes) && error.code() != 0) {
    return DecodeError(error);
  }
  return absl::InternalError(
      absl::StrFormat("malformed reply: address=%s method_id=%d", address_, call.method_id));
}

void ClientConnection::HandleClosingFrame(uint64_t last_call_id) {
  const absl::Status cause = absl::UnavailableError("the server closed the connection");
  while (!sent_calls_.empty() && sent_calls_.rbegin()->call_id > last_call_id) {
    ClientCall& call = *sent_calls_.rbegin();
    CompleteCall(call, cause);
    call.is_sent = false;
  }
  Close(cause);
}

ClientCall* ClientConnection::FindSentCall(uint64_t call_id) {
  const auto position = sent_calls_.find(call_id);
  return position == sent_calls_.end() ? nullptr : &*position;
}

void ClientConnection::CompleteCall(ClientCall& call, absl::StatusOr<Buffer> result) {
  if (!call.is_sent) unsent_bytes_ -= call.request_bytes;
  --pending_call_count_;
  pending_request_bytes_ -= call.request_bytes;
  call.unlink();
  call.result = std::move(result);
  call.completion.NotifyOne();
}

void ClientConnection::Retire(const absl::Status& cause) {
  while (!unsent_calls_.empty()) CompleteCall(*unsent_calls_.begin(), cause);
  if (on_retired_) std::exchange(on_retired_, nullptr)();
}

void ClientConnection::CloseIfDrained() {
  if (!on_retired_ && IsIdle()) Close(absl::UnavailableError("the connection is retired"));
}

}  // namespace rackfs
