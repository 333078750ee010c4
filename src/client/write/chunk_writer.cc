#include "client/write/chunk_writer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "client/client_context.h"
#include "client/write/frame_delivery.h"
#include "client/write/link_check.h"
#include "common/coverage_probe.h"
#include "common/crc32c.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr uint64_t kMaxUnpacedBytes = 2 * kBlockBytes;
constexpr uint64_t kMaxFanOutBytes = kBlockBytes;

// For a frame without a credit, whose servers may be too old to report a stalled disk.
constexpr Duration kWriteCallTimeout = 30s;

// A new write fails with a refusal that it cannot retry within this fraction of its timeout.
constexpr int kRefusalTimeDivisor = 4;

// A chain that takes longer for a burst would hold a prefetched credit for too long.
constexpr double kMaxPrefetchSeconds = 0.25;

// A frame without an acknowledgement for this long causes a link check.
constexpr Duration kLateFrameTime = 2s;
// The leader's check costs this client's link nothing, and so starts sooner.
constexpr Duration kLinkReportDelay = 1s;
constexpr Duration kLinkMonitorInterval = 500ms;

Task<> CheckClientLinks(ClientContext& context, ReplicaLocations replicas) {
  context.write_health.FinishLinkCheck(co_await FindSlowLink(context, std::move(replicas)));
}

}  // namespace

ChunkWriter::ChunkWriter(ClientContext& context, proto::AllocatedChunk chunk,
                         TimePoint allocation_time)
    : context_(context),
      chunk_(std::move(chunk)),
      session_id_(context.session.GetSessionId()),
      allocation_time_(allocation_time),
      accepts_slow_link_(context.write_health.HasSlowLink(chunk_.replicas())),
      sender_wakeup_(context.runtime),
      window_bytes_(GetMaxWindowBytes()),
      progress_time_(context.runtime.GetTime()) {}

std::shared_ptr<const ChunkFrame> ChunkWriter::AppendFrame(Buffer data, bool is_continuation,
                                                           bool may_defer_sync) {
  if (frames_.empty()) progress_time_ = context_.runtime.GetTime();
  is_continuation_ = is_continuation || has_credit_;
  frames_.push_back(std::make_shared<ChunkFrame>(
      ChunkFrame{.data = std::move(data), .offset = length_, .may_defer_sync = may_defer_sync}));
  length_ = frames_.back()->GetEnd();
  needs_credit_ = needs_credit_ || ShouldRequestCredit();
  if (!std::exchange(is_sender_running_, true)) {
    context_.runtime.Spawn(RunSender(shared_from_this()));
  }
  sender_wakeup_.NotifyOne();
  return frames_.back();
}

// A refusal comes too late to keep a frame off the link, so a credit is skipped only on evidence.
bool ChunkWriter::ShouldRequestCredit() const {
  const uint64_t pending_bytes = GetPendingBytes();
  const SendWindow& send_window = context_.send_window;
  if (pending_bytes >= context_.write_tuning.burst_bytes) return true;
  if (pending_bytes >= kFrameBytes && !send_window.IsKnownUncongested()) return true;
  // A refusal stops a flood of short writes sooner than a queue. A client that retries refusals
  // announces no requests, so its concurrent writes are limited like a stream. Their latency alone
  // is no evidence, because frames without a credit overtake the others.
  return pending_bytes > kMaxUnpacedBytes && !context_.retry_budget.MayRefuse() &&
         !(send_window.IsKnownUncongested() && send_window.HasRecentUncongestedCredit()) &&
         context_.memory.writes.GetAcquiredBytes() > pending_bytes + kMaxUnpacedBytes;
}

bool ChunkWriter::CanAppend(uint64_t byte_count) const {
  return status_.ok() && length_ + byte_count <= chunk_.capacity() &&
         session_id_ == context_.session.GetSessionId() &&
         !context_.write_health.HasFailedSince(chunk_.replicas(), allocation_time_ + 1ns);
}

TimePoint ChunkWriter::GetDeliveryTime() const {
  if (credit_queue_deadline_) return std::min(context_.runtime.GetTime(), *credit_queue_deadline_);
  return is_waiting_for_send_window_
             ? std::max(delivery_time_, context_.send_window.GetProgressTime())
             : delivery_time_;
}

void ChunkWriter::Abandon(const absl::Status& cause) {
  if (!status_.ok()) return;
  if (!frames_.empty()) {
    spdlog::debug("abandoning chunk: chunk_id={:016x} cause={}", chunk_.chunk_id(),
                  cause.ToString());
  }
  status_ = cause;
  frames_.clear();
  ReleaseSendWindow(send_window_bytes_);
  sender_wakeup_.NotifyOne();
  if (observer_ != nullptr) observer_->NotifyAll();
}

Task<> ChunkWriter::RunSender([[maybe_unused]] std::shared_ptr<ChunkWriter> self) {
  while (!frames_.empty()) {
    // A frame on the chain could overtake one that is being fanned out, and a frame with a credit
    // one without.
    const bool is_draining = (!refusal_.ok() || is_last_frame_fanned_out_ ||
                              (needs_credit_ && !is_congested_.has_value())) &&
                             pending_call_count_ > 0;
    if (durable_length_ >= send_limit_) {
      Abandon(absl::UnavailableError("a disk of the chain is far below its rate"));
    } else if (!is_draining && !refusal_.ok()) {
      co_await PrepareResend();
    } else if (!is_draining &&
               sent_length_ < std::min(GetSendEnd(), acknowledged_length_ + window_bytes_)) {
      co_await SendBurst();
    } else {
      co_await sender_wakeup_.Wait();
    }
  }
  is_sender_running_ = false;
}

uint64_t ChunkWriter::GetBurstBytes(uint64_t offset) const {
  // The send window opens at the first acknowledgement, which a short burst gets sooner.
  if (offset == 0 && context_.send_window.GetRate().GetDeliveredBytes() == 0 &&
      GetSendEnd() >= kWriteBurstBytes) {
    return kFrameBytes;
  }
  return std::min({GetSendEnd() - offset, context_.write_tuning.burst_bytes, window_bytes_,
                   context_.send_window.GetLimitBytes()});
}

uint64_t ChunkWriter::GetMaxWindowBytes() const {
  return context_.write_tuning.chain_window_bytes +
         context_.send_window.GetPath().GetRoundTripBytes();
}

// The frames of a burst form one disk write.
Task<> ChunkWriter::SendBurst() {
  uint64_t byte_count = GetBurstBytes(sent_length_);
  if (needs_credit_) byte_count = co_await AcquireCredit();
  const uint64_t burst_end = sent_length_ + byte_count;
  if (has_credit_ && status_.ok()) PrefetchCredit(burst_end);
  // A reply can lower `send_limit_` during each suspension.
  const auto has_more_frames = [&] { return sent_length_ < std::min(burst_end, send_limit_); };
  while (status_.ok() && refusal_.ok() && has_more_frames()) {
    const std::shared_ptr<ChunkFrame> frame =
        *std::ranges::lower_bound(frames_, sent_length_, {}, &ChunkFrame::offset);
    uint64_t bytes_in_flight = 0;
    // A small frame does not queue behind the bulk data of other chunks.
    if (frame->data.size() > kMaxUnpacedBytes || frame->offset > durable_length_) {
      const TimePoint wait_start_time = context_.runtime.GetTime();
      is_waiting_for_send_window_ = true;
      bytes_in_flight = co_await context_.send_window.AcquireBytes(frame->data.size());
      if (context_.runtime.GetTime() > wait_start_time) delivery_time_ = GetDeliveryTime();
      is_waiting_for_send_window_ = false;
      if (!status_.ok() || !refusal_.ok()) {
        context_.send_window.ReleaseBytes(frame->data.size());
        break;
      }
      send_window_bytes_ += frame->data.size();
    }
    sent_length_ = frame->GetEnd();
    frame->send_time = context_.runtime.GetTime();
    is_last_frame_fanned_out_ = ShouldFanOut(*frame);
    proto::WriteChunkRequest request;
    request.set_is_fan_out(is_last_frame_fanned_out_);
    request.set_has_credit(has_credit_);
    request.set_has_more_frames(has_more_frames());
    if (!request.has_more_frames()) ++unsynced_burst_count_;
    request.set_defers_sync(frame->may_defer_sync && sent_length_ < GetSendEnd() &&
                            unsynced_burst_count_ < bursts_per_sync_);
    if (!request.defers_sync()) unsynced_burst_count_ = 0;
    ++pending_call_count_;
    ++context_.pending_frame_count;
    context_.runtime.Spawn(
        SendFrame(shared_from_this(), frame, std::move(request), bytes_in_flight));
    if (!std::exchange(is_link_monitor_running_, true)) {
      context_.runtime.Spawn(RunLinkMonitor(shared_from_this()));
    }
  }
}

Task<> ChunkWriter::RunLinkMonitor([[maybe_unused]] std::shared_ptr<ChunkWriter> self) {
  WriteHealth& health = context_.write_health;
  bool is_slow_write = false;
  do {
    co_await context_.runtime.Sleep(kLinkMonitorInterval);
    // The writer of the frame may itself be waiting for a master behind the same link.
    const bool was_slow_write = std::exchange(is_slow_write, HasLateFrame());
    if (is_slow_write != was_slow_write) context_.session.AddSlowWrites(is_slow_write ? 1 : -1);
    if (accepts_slow_link_) continue;
    LeaveSlowConnection();
    if (!health.HasSlowLink(chunk_.replicas())) StartLinkChecks();
    if (!HasLateFrame() || !health.HasSlowLink(chunk_.replicas())) continue;
    // The chunk returns to the pool, from which the frames then take it.
    const auto lease = co_await context_.chunk_pool.AcquireChunk(1, context_.GetDeadline());
    if (!lease.ok()) continue;
    accepts_slow_link_ = health.HasSlowLink((*lease)->writer->GetChunk().replicas());
    if (!accepts_slow_link_ && HasLateFrame()) {
      Abandon(absl::UnavailableError("a link of the chain is far below its rate"));
    }
  } while (status_.ok() && pending_call_count_ > 0);
  if (is_slow_write) context_.session.AddSlowWrites(-1);
  is_link_monitor_running_ = false;
}

TimePoint ChunkWriter::GetOldestSendTime() const {
  const auto frame =
      std::ranges::lower_bound(frames_, acknowledged_length_, {}, &ChunkFrame::offset);
  return frame != frames_.end() && (*frame)->offset < sent_length_ ? (*frame)->send_time
                                                                   : kNoDeadline;
}

bool ChunkWriter::HasLateFrame() const {
  return GetOldestSendTime() <= context_.runtime.GetTime() - kLateFrameTime;
}

void ChunkWriter::StartLinkChecks() {
  if (GetOldestSendTime() > context_.runtime.GetTime() - kLinkReportDelay) return;
  for (const proto::ReplicaLocation& replica : chunk_.replicas())
    context_.link_reporter.ReportSlowDisk(replica.disk_id());
  if (HasLateFrame() && context_.write_health.TryStartLinkCheck())
    context_.runtime.Spawn(CheckClientLinks(context_, chunk_.replicas()));
}

void ChunkWriter::LeaveSlowConnection() {
  SendWindow& send_window = context_.send_window;
  // A frame that waits for a sync or in a server's queue is not late because of its connection.
  const TimePoint now = context_.runtime.GetTime();
  if (!stream_lane_ || delivery_time_ < now - kLinkMonitorInterval ||
      !send_window.GetStragglerDetector().TryLeaveChain(GetOldestSendTime(), now,
                                                        send_window.GetPath().GetRoundTripTime(),
                                                        GetBytesPerSecond())) {
    return;
  }
  context_.chunk_pool.AvoidStreamLane(chunk_, *stream_lane_);
  Abandon(absl::UnavailableError("the connection to the chain is far slower than the others"));
}

ChunkWriter::CreditRequest ChunkWriter::RequestCredit(uint64_t offset) {
  RACKFS_COVERAGE_PROBE("write.credit_requested");
  const uint64_t byte_count = GetBurstBytes(offset);
  proto::AcquireCreditRequest request;
  request.set_write_token(chunk_.write_token());
  request.set_offset(offset);
  request.set_length(byte_count);
  request.set_stall_timeout_ms(ToMilliseconds(context_.write_health.GetStallTimeout()));
  request.set_is_continuation(is_continuation_ || acknowledged_length_ > durable_length_);
  // As a task, the request follows the frames that were sent before it on the connection, so a
  // credit is not held while they wait for the client's link.
  return {
      offset, byte_count,
      StartTask(context_.runtime,
                context_.rpc.Call(kAcquireCreditMethod, chunk_.replicas(0).address(),
                                  std::move(request), MakeCallOptions(/*is_stream=*/true, {})))};
}

void ChunkWriter::PrefetchCredit(uint64_t burst_end) {
  // Slow servers grant less than WriteTuning::burst_bytes.
  const uint64_t burst_bytes = burst_end - sent_length_;
  if (is_congested_ != false ||
      rate_.GetBytesPerSecond() * kMaxPrefetchSeconds < static_cast<double>(burst_bytes)) {
    return;
  }
  const auto frame = std::ranges::lower_bound(frames_, burst_end, {}, &ChunkFrame::offset);
  if (frame == frames_.end() || (*frame)->offset + burst_bytes > GetSendEnd()) return;
  RACKFS_COVERAGE_PROBE("write.credit_prefetched");
  prefetched_credit_ = RequestCredit((*frame)->offset);
}

Task<uint64_t> ChunkWriter::AcquireCredit() {
  std::optional<CreditRequest> request = std::exchange(prefetched_credit_, std::nullopt);
  // After a refusal, the prefetched credit is for a later offset, and expires.
  if (!request || request->offset != sent_length_) request = RequestCredit(sent_length_);
  const uint64_t byte_count = request->byte_count;
  // The servers admit a request only into a queue that advances, and report a stalled disk, so the
  // wait counts as progress. For a first credit it does so for one timeout.
  credit_queue_deadline_ = has_credit_ ? kNoDeadline : context_.GetDeadline();
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the wait has no deadline.
  const auto reply = *co_await request->call.TakeValue();
  credit_queue_deadline_.reset();
  has_credit_ = reply.ok();
  if (has_credit_) {
    delivery_time_ = context_.runtime.GetTime();
    is_continuation_ = true;
    context_.send_window.RecordCredit(reply->header.is_congested(), reply->header.has_slow_syncs());
    context_.send_window.GetPath().RecordReply(
        reply->header.bandwidth(), context_.rpc.GetRoundTripTime(chunk_.replicas(0).address()));
    // The cache of a spinning disk can accept a burst much faster than the disk can continue.
    context_.send_window.GetPath().RecordPathRate(
        reply->header.has_slow_syncs() ? 0 : GetBytesPerSecond());
  }
  bursts_per_sync_ =
      reply.ok() && (reply->header.has_slow_syncs() || reply->header.length() < byte_count)
          ? context_.write_tuning.bursts_per_sync
          : 1;
  is_congested_ = reply.ok() && reply->header.is_congested();
  if (observer_ != nullptr) observer_->NotifyAll();
  if (reply.ok()) co_return std::clamp<uint64_t>(reply->header.length(), 1, byte_count);
  if (status_.ok()) HandleError(reply.status());
  co_return 0;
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

CallOptions ChunkWriter::MakeCallOptions(bool is_stream, Buffer payload) {
  // A stream can wait for a full queue at each server of its chain.
  const Duration timeout =
      std::max<Duration>(kWriteCallTimeout, is_stream ? 2 * context_.config.timeout : 0s);
  if (is_stream && !stream_lane_) stream_lane_ = context_.chunk_pool.ChooseStreamLane(chunk_);
  const auto small_lane =
      static_cast<uint32_t>(kFirstWriteLane + chunk_.chunk_id() % kWriteLaneCount);
  return {.deadline = context_.runtime.GetTime() + timeout,
          .lane = is_stream ? stream_lane_.value_or(0) : small_lane,
          .payload = std::move(payload),
          .silence_timeout = kDefaultSilenceTimeout,
          .on_request_progress = [self = shared_from_this()] {
            self->delivery_time_ = self->context_.runtime.GetTime();
            self->context_.send_window.RecordProgress();
          }};
}

Task<> ChunkWriter::SendFrame([[maybe_unused]] std::shared_ptr<ChunkWriter> self,
                              std::shared_ptr<ChunkFrame> frame, proto::WriteChunkRequest request,
                              uint64_t bytes_in_flight) {
  if (frame->block_crc32cs.empty()) ComputeChecksums(*frame);
  request.set_write_token(chunk_.write_token());
  request.set_offset(frame->offset);
  request.mutable_block_crc32cs()->Add(frame->block_crc32cs.begin(), frame->block_crc32cs.end());
  request.set_stall_timeout_ms(ToMilliseconds(context_.write_health.GetStallTimeout()));
  CallOptions options = MakeCallOptions(request.has_credit(), frame->data);
  const bool is_synced = !request.defers_sync();
  const TimePoint send_time = context_.runtime.GetTime();
  const RateEstimator::Request chain_sample = rate_.StartRequest(send_time);
  const RateEstimator::Request client_sample =
      context_.send_window.GetRate().StartRequest(send_time);
  const auto reply = co_await DeliverFrame(context_.runtime, context_.rpc, chunk_.replicas(),
                                           std::move(request), std::move(options));
  --context_.pending_frame_count;
  --pending_call_count_;
  if (reply.ok()) {
    context_.retry_budget.RecordSuccess();
    const TimePoint now = context_.runtime.GetTime();
    rate_.FinishRequest(chain_sample, frame->data.size(), now);
    if (status_.ok() && stream_lane_) {
      context_.send_window.GetStragglerDetector().RecordAcknowledgement(
          send_time, now, frame->data.size(), GetBytesPerSecond());
    }
    context_.send_window.GetRate().FinishRequest(client_sample, frame->data.size(), now);
  }
  if (bytes_in_flight > 0) {
    const Duration latency = context_.runtime.GetTime() - send_time;
    if (reply.ok()) {
      context_.send_window.RecordLatency(bytes_in_flight, latency);
      context_.send_window.RecordProgress();
    } else {
      context_.send_window.RecordFailure(bytes_in_flight, latency);
    }
    ReleaseSendWindow(frame->data.size());
  }
  if (!status_.ok()) co_return;
  if (reply.ok()) {
    if (!reply->receipt().empty()) frame->receipt = reply->receipt();
    context_.send_window.SetLinkBandwidth(reply->link_bandwidth());
    HandleAcknowledgement(frame->GetEnd(), is_synced);
    HandleSlowDisks(*reply);
  } else if (frame->GetEnd() > (is_synced ? durable_length_ : acknowledged_length_)) {
    HandleError(reply.status());
  }
  sender_wakeup_.NotifyOne();
}

void ChunkWriter::ReleaseSendWindow(uint64_t byte_count) {
  byte_count = std::min(byte_count, send_window_bytes_);
  send_window_bytes_ -= byte_count;
  context_.send_window.ReleaseBytes(byte_count);
}

void ChunkWriter::HandleAcknowledgement(uint64_t end_offset, bool is_durable) {
  if (end_offset > acknowledged_length_) {
    window_bytes_ =
        std::min(GetMaxWindowBytes(), window_bytes_ + end_offset - acknowledged_length_);
    acknowledged_length_ = end_offset;
  }
  if (is_durable) durable_length_ = std::max(durable_length_, end_offset);
  while (!frames_.empty() && frames_.front()->offset < durable_length_) frames_.pop_front();
  progress_time_ = context_.runtime.GetTime();
  is_continuation_ = true;
  backoff_ = {};
  if (frames_.empty()) {
    refusal_ = absl::OkStatus();
    needs_credit_ = has_credit_ = false;
    is_congested_.reset();
    prefetched_credit_.reset();
    stream_lane_.reset();
  }
  if (observer_ != nullptr) observer_->NotifyAll();
}

// Several slow disks suggest that the configured bandwidth is too high. A disk that was allocated
// while it was avoided has no alternative.
void ChunkWriter::HandleSlowDisks(const proto::WriteChunkResponse& reply) {
  if (reply.slow_disk_ids_size() != 1) return;
  WriteHealth& health = context_.write_health;
  if (!health.HasFailedSince(chunk_.replicas(), TimePoint::min())) {
    health.RecordDiskFailure(reply.slow_disk_ids(0));
  }
  if (health.HasFailedSince(chunk_.replicas(), allocation_time_ + 1ns)) {
    // One more frame syncs those that were sent, so that none is sent twice.
    send_limit_ = std::min(send_limit_, sent_length_ + 1);
  }
}

void ChunkWriter::HandleError(const absl::Status& error) {
  // The frames behind a refused one are OutOfRange, and their replies can arrive first.
  if (IsOverloaded(error) || absl::IsOutOfRange(error)) {
    if (!IsOverloaded(refusal_)) refusal_ = error;
    return;
  }
  const ErrorReason reason = GetReason(error);
  if (reason != ErrorReason::kChunkSealed && reason != ErrorReason::kTokenExpired) {
    const DiskId disk_id =
        GetDetail(error, ErrorDetail::kDiskId).value_or(chunk_.replicas(0).disk_id());
    for (const proto::ReplicaLocation& replica : chunk_.replicas()) {
      if (replica.disk_id() != disk_id) continue;
      if (absl::IsDeadlineExceeded(error)) {
        context_.write_health.RecordStall(disk_id);
      } else if (IsRetryable(error)) {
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

Task<> ChunkWriter::PrepareResend() {
  const absl::Status refusal = std::exchange(refusal_, absl::OkStatus());
  const TimePoint resend_time =
      context_.runtime.GetTime() + backoff_.GetNextDelay(context_.runtime, refusal);
  const bool is_persistent =
      context_.retry_budget.MayRefuse() &&
      resend_time - progress_time_ >= context_.config.timeout / kRefusalTimeDivisor;
  if (!IsOverloaded(refusal) ||
      (!is_continuation_ && (is_persistent || !context_.retry_budget.TryConsumeToken()))) {
    Abandon(refusal);
    co_return;
  }
  spdlog::debug("resending frames: chunk_id={:016x} bytes={} cause={}", chunk_.chunk_id(),
                sent_length_ - acknowledged_length_, refusal.ToString());
  sent_length_ = acknowledged_length_;
  window_bytes_ = std::max(kFrameBytes, window_bytes_ / 4);
  needs_credit_ |= GetPendingBytes() > kMaxUnpacedBytes;
  co_await context_.runtime.SleepUntil(resend_time);
}

}  // namespace rackfs
