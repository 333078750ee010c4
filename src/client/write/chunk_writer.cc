#include "client/write/chunk_writer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "client/client_context.h"
#include "client/write/frame_delivery.h"
#include "common/crc32c.h"
#include "common/units.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

// The unacknowledged bytes on one chain. The window grows with each acknowledgement.
constexpr uint64_t kInitialWindowBytes = 4 * kMiB;
constexpr uint64_t kMaxWindowBytes = 16 * kMiB;

constexpr uint64_t kMaxUnpacedBytes = 2 * kBlockBytes;
constexpr uint64_t kMaxFanOutBytes = kBlockBytes;

// Far above the stall timeout, so that a late reply still corrects the latency estimate.
constexpr Duration kWriteCallTimeout = 30s;

// The stall timeout follows the other chains of the client, and so changes during a wait.
constexpr Duration kProgressCheckInterval = 150ms;

// A chain that refuses frames is alive, and is left only if it accepts none for much longer.
constexpr int kOverloadStallFactor = 5;

// A pause takes at most this fraction of the time for which an operation may make no progress.
constexpr int kPauseTimeoutDivisor = 4;
constexpr Duration kPauseCallTimeout = 1s;

}  // namespace

ChunkWriter::ChunkWriter(ClientContext& context, proto::AllocatedChunk chunk,
                         TimePoint allocation_time)
    : context_(context),
      chunk_(std::move(chunk)),
      session_id_(context.session.GetSessionId()),
      allocation_time_(allocation_time),
      sender_wakeup_(context.runtime),
      window_bytes_(kInitialWindowBytes),
      progress_time_(context.runtime.GetTime()) {}

std::shared_ptr<const ChunkFrame> ChunkWriter::AppendFrame(Buffer data, bool is_continuation) {
  if (frames_.empty()) progress_time_ = context_.runtime.GetTime();
  is_continuation_ = is_continuation;
  frames_.push_back(
      std::make_shared<ChunkFrame>(ChunkFrame{.data = std::move(data), .offset = length_}));
  length_ = frames_.back()->GetEnd();
  if (!std::exchange(is_sender_running_, true)) {
    context_.runtime.Spawn(RunSender(shared_from_this()));
  }
  sender_wakeup_.NotifyOne();
  return frames_.back();
}

bool ChunkWriter::CanAppend(uint64_t byte_count) const {
  return status_.ok() && length_ + byte_count <= chunk_.capacity() &&
         session_id_ == context_.session.GetSessionId() &&
         !context_.write_health.HasFailedSince(chunk_.replicas(), allocation_time_ + 1ns);
}

void ChunkWriter::Abandon(const absl::Status& cause) {
  if (!status_.ok()) return;
  if (!frames_.empty()) {
    spdlog::debug("abandoning chunk: chunk_id={:016x} cause={}", chunk_.chunk_id(),
                  cause.ToString());
  }
  status_ = cause;
  frames_.clear();
  context_.send_window.ReleaseBytes(std::exchange(send_window_bytes_, 0));
  sender_wakeup_.NotifyOne();
  if (observer_ != nullptr) observer_->NotifyAll();
}

Task<> ChunkWriter::RunSender([[maybe_unused]] std::shared_ptr<ChunkWriter> self) {
  while (!frames_.empty()) {
    if (!refusal_.ok() && !is_frame_waiting_ && pending_call_count_ == 0) ScheduleResend();
    if (pause_end_ && context_.runtime.GetTime() >= *pause_end_) EndPause();
    TimePoint wakeup_time = CheckProgress();
    if (frames_.empty()) break;
    if (pause_end_) {
      wakeup_time = std::min(wakeup_time, *pause_end_);
    } else if (context_.runtime.GetTime() < resend_time_) {
      wakeup_time = std::min(wakeup_time, resend_time_);
    } else if (refusal_.ok()) {
      SendNextFrame();
    }
    co_await sender_wakeup_.Wait(wakeup_time);
  }
  is_sender_running_ = false;
}

// Only one frame waits for the send window of the client, so that chunks take turns.
void ChunkWriter::SendNextFrame() {
  // A frame on the chain could overtake one that is being fanned out.
  if (is_frame_waiting_ || (is_last_frame_fanned_out_ && pending_call_count_ > 0)) return;
  for (const std::shared_ptr<ChunkFrame>& frame : frames_) {
    if (frame->offset < sent_length_) continue;
    if (frame->offset - durable_length_ >= window_bytes_) break;
    if (frame->block_crc32cs.empty()) ComputeChecksums(*frame);
    proto::WriteChunkRequest request;
    request.set_write_token(chunk_.write_token());
    request.set_offset(frame->offset);
    request.mutable_block_crc32cs()->Add(frame->block_crc32cs.begin(), frame->block_crc32cs.end());
    is_last_frame_fanned_out_ = ShouldFanOut(*frame);
    request.set_is_fan_out(is_last_frame_fanned_out_);
    request.set_is_stream(length_ - frame->GetEnd() >= kWriteBurstBytes);
    // The frames that can follow without an acknowledgement form one disk write.
    if (frame->offset >= burst_end_) {
      burst_end_ =
          std::min({length_, frame->offset + kWriteBurstBytes, durable_length_ + window_bytes_});
    }
    request.set_has_more_frames(frame->GetEnd() < burst_end_);
    sent_length_ = frame->GetEnd();
    is_frame_waiting_ = true;
    context_.runtime.Spawn(SendFrame(shared_from_this(), std::move(request), frame->data));
    break;
  }
}

// Fan-out saves two hops in each direction, but triples what the client sends, so it is for a small
// frame of an otherwise idle client. After a failure the chain is used, because the client may be
// unable to reach a server that other servers can. See journal/replication-topology.md.
bool ChunkWriter::ShouldFanOut(const ChunkFrame& frame) const {
  return frame.data.size() <= kMaxFanOutBytes && frames_.size() == 1 && frame.offset > 0 &&
         context_.pending_frame_count == 0 &&
         !context_.write_health.HasFailedSince(chunk_.replicas(), TimePoint::min());
}

// Runs just before the first transmission, which then finds the data in the CPU cache.
void ChunkWriter::ComputeChecksums(ChunkFrame& frame) {
  frame.block_crc32cs = ComputeBlockChecksums(frame.offset, frame.data.GetView());
  uint64_t offset = frame.offset;
  for (const uint32_t block_crc32c : frame.block_crc32cs) {
    const uint64_t block_length = GetBlockLength(offset, frame.GetEnd() - offset);
    frame.crc32c = CombineCrc32c(frame.crc32c, block_crc32c, block_length);
    offset += block_length;
  }
  frame.chunk_crc32c = crc32c_ = CombineCrc32c(crc32c_, frame.crc32c, frame.data.size());
}

Task<> ChunkWriter::SendFrame([[maybe_unused]] std::shared_ptr<ChunkWriter> self,
                              proto::WriteChunkRequest request, Buffer data) {
  const uint64_t byte_count = data.size();
  const uint64_t end_offset = request.offset() + byte_count;
  // A small frame does not queue behind the bulk data of other chunks.
  const uint64_t window_bytes =
      byte_count <= kMaxUnpacedBytes && request.offset() == durable_length_ ? 0 : byte_count;
  if (!co_await WaitForSendWindow(window_bytes)) co_return;
  const TimePoint send_time = context_.runtime.GetTime();
  const auto lane = static_cast<uint32_t>(kFirstWriteLane + chunk_.chunk_id() % kWriteLaneCount);
  ++context_.pending_frame_count;
  const auto reply =
      co_await DeliverFrame(context_.runtime, context_.rpc, chunk_.replicas(), std::move(request),
                            {.deadline = send_time + kWriteCallTimeout,
                             .lane = lane,
                             .payload = std::move(data),
                             .silence_timeout = kDefaultSilenceTimeout});
  --context_.pending_frame_count;
  if (--pending_call_count_ == 0 && is_abandoned_for_stall_) {
    context_.write_health.AddAbandonedChains(-1);
  }
  if (reply.ok()) {
    context_.retry_budget.RecordSuccess();
    context_.send_window.RecordDelivery(byte_count);
    // If later frames have overtaken a stalled chain, its latency says nothing about the others.
    if (!is_abandoned_for_stall_ || !context_.write_health.HasCompletedSince(send_time)) {
      context_.write_health.RecordWrite(chunk_.replicas(), send_time, reply->disk_latencies_us());
    }
  }
  if (!status_.ok()) co_return;
  send_window_bytes_ -= window_bytes;
  context_.send_window.ReleaseBytes(window_bytes);
  if (reply.ok()) {
    HandleAcknowledgement(end_offset);
    SchedulePause(reply->pause_us() * 1us);
  } else if (end_offset > durable_length_) {
    HandleError(reply.status());
  }
  sender_wakeup_.NotifyOne();
}

Task<bool> ChunkWriter::WaitForSendWindow(uint64_t byte_count) {
  const TimePoint start_time = context_.runtime.GetTime();
  if (byte_count > 0) co_await context_.send_window.AcquireBytes(byte_count);
  is_frame_waiting_ = false;
  sender_wakeup_.NotifyOne();
  if (!status_.ok() || !refusal_.ok()) {
    context_.send_window.ReleaseBytes(byte_count);
    co_return false;
  }
  send_window_bytes_ += byte_count;
  // The wait is not a stall of this chain.
  if (pending_call_count_++ == 0) {
    progress_time_ += context_.runtime.GetTime() - std::max(start_time, progress_time_);
  }
  co_return true;
}

void ChunkWriter::HandleAcknowledgement(uint64_t end_offset) {
  if (end_offset <= durable_length_) return;
  window_bytes_ = std::min(kMaxWindowBytes, window_bytes_ + (end_offset - durable_length_) / 2);
  durable_length_ = end_offset;
  while (!frames_.empty() && frames_.front()->offset < durable_length_) frames_.pop_front();
  progress_time_ = context_.runtime.GetTime();
  is_continuation_ = true;
  backoff_ = {};
  has_requested_pause_ = false;
  if (frames_.empty()) refusal_ = absl::OkStatus();
  if (observer_ != nullptr) observer_->NotifyAll();
}

void ChunkWriter::HandleError(const absl::Status& error) {
  // The frames behind a refused one are OutOfRange, and their replies can arrive first.
  if (IsOverloaded(error) || absl::IsOutOfRange(error)) {
    if (!IsOverloaded(refusal_)) refusal_ = error;
    if (IsOverloaded(error) && !pause_end_ && GetPendingBytes() > kWriteBurstBytes &&
        !std::exchange(has_requested_pause_, true)) {
      for (int index = 0; index < chunk_.replicas_size(); ++index) {
        context_.runtime.Spawn(RequestPause(shared_from_this(), index));
      }
    }
    return;
  }
  const ErrorReason reason = GetReason(error);
  if (reason != ErrorReason::kChunkSealed && reason != ErrorReason::kTokenExpired) {
    const DiskId disk_id =
        GetDetail(error, ErrorDetail::kDiskId).value_or(chunk_.replicas(0).disk_id());
    for (const proto::ReplicaLocation& replica : chunk_.replicas()) {
      if (replica.disk_id() != disk_id) continue;
      if (IsRetryable(error)) {
        context_.write_health.RecordServerFailure(replica);
        // The server that could not reach this one may be at fault instead.
        if (&replica != &chunk_.replicas(0)) {
          context_.write_health.RecordChainFailure(chunk_.replicas());
        }
      } else {
        context_.write_health.RecordDiskFailure(disk_id);
      }
    }
  }
  Abandon(error);
}

void ChunkWriter::ScheduleResend() {
  const absl::Status refusal = std::exchange(refusal_, absl::OkStatus());
  if (!IsOverloaded(refusal) || (!is_continuation_ && !context_.retry_budget.TryConsumeToken())) {
    Abandon(refusal);
    return;
  }
  sent_length_ = durable_length_;
  window_bytes_ = std::max(kFrameBytes, window_bytes_ / 4);
  resend_time_ = context_.runtime.GetTime() + backoff_.GetNextDelay(context_.runtime, refusal);
}

Task<> ChunkWriter::RequestPause([[maybe_unused]] std::shared_ptr<ChunkWriter> self,
                                 int replica_index) {
  proto::ScheduleBurstRequest request;
  request.set_write_token(chunk_.write_token());
  request.set_replica_index(replica_index);
  const auto reply = co_await context_.rpc.Call(
      kScheduleBurstMethod, chunk_.replicas(replica_index).address(), std::move(request),
      {.deadline = context_.runtime.GetTime() + kPauseCallTimeout, .lane = kControlLane});
  if (reply.ok()) SchedulePause(reply->header.pause_us() * 1us);
}

void ChunkWriter::SchedulePause(Duration pause) {
  if (pause == Duration::zero()) return;
  const TimePoint end_time =
      context_.runtime.GetTime() + std::min(pause, context_.config.timeout / kPauseTimeoutDivisor);
  pause_end_ = std::max(end_time, pause_end_.value_or(end_time));
}

void ChunkWriter::EndPause() {
  const TimePoint now = context_.runtime.GetTime();
  pause_end_.reset();
  window_bytes_ = kWriteBurstBytes;
  burst_end_ = std::min(length_, durable_length_ + kWriteBurstBytes);
  // The pause is not a stall of this chain, nor a sign of a slow link.
  if (pending_call_count_ == 0) progress_time_ = now;
  context_.send_window.RecordDelivery(kWriteBurstBytes);
}

TimePoint ChunkWriter::CheckProgress() {
  WriteHealth& health = context_.write_health;
  const TimePoint now = context_.runtime.GetTime();
  if (pending_call_count_ == 0 && (is_frame_waiting_ || pause_end_))
    return now + kProgressCheckInterval;
  const bool is_refusing = resend_time_ > progress_time_;
  const TimePoint stall_time = progress_time_ + health.GetStallTimeout(progress_time_) *
                                                    (is_refusing ? kOverloadStallFactor : 1);
  if (status_.ok() && now >= stall_time && now >= resend_time_) {
    health.RecordChainFailure(chunk_.replicas());
    is_abandoned_for_stall_ = pending_call_count_ > 0;
    if (is_abandoned_for_stall_) health.AddAbandonedChains(1);
    Abandon(absl::DeadlineExceededError(absl::StrFormat(
        "the replica chain is overloaded or stalled: chunk_id=%016x address=%s stall_time=%s",
        chunk_.chunk_id(), chunk_.replicas(0).address(), FormatDuration(now - progress_time_))));
  }
  return std::min(std::max(stall_time, resend_time_), now + kProgressCheckInterval);
}

}  // namespace rackfs
