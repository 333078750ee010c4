#include "client/write/write_pipeline.h"

#include <algorithm>
#include <bit>

#include "client/write/write_admission.h"
#include "client/write/write_plan.h"
#include "common/coverage_probe.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

// Smaller buffers are copied into a shared frame.
constexpr uint64_t kMinUncopiedBytes = 256 * kKiB;

// A replica forwards only whole frames, so an atomic write needs several to overlap its hops.
constexpr uint64_t kMinFrameCount = 16;
// A frame that crosses a link this quickly adds no noticeable delay, and shorter ones cost CPU
// time.
constexpr Duration kNegligibleFrameTime = 1ms;

// Failures without progress in between that are retried without a delay.
constexpr int kImmediateRetryCount = 3;

// A commit that waits longer for its frames asks the masters to keep the chunks open.
constexpr Duration kSlowWriteTime = 2s;

uint64_t GetTotalSize(const std::vector<Buffer>& parts) {
  uint64_t byte_count = 0;
  for (const Buffer& part : parts) byte_count += part.size();
  return byte_count;
}

}  // namespace

void WritePipeline::AddData(const Buffer& data) {
  if (!status_.ok() || data.empty()) return;
  idle_permit_ = nullptr;
  uncommitted_bytes_ += data.size();
  if (data.size() >= kMinUncopiedBytes) {
    FinishPartialFrame();
    for (uint64_t offset = 0; offset < data.size(); offset += kFrameBytes) {
      AddFrame(data.Slice(offset, std::min(kFrameBytes, data.size() - offset)));
    }
    return;
  }
  if (partial_frame_bytes_ + data.size() > kFrameBytes) FinishPartialFrame();
  partial_frame_.push_back(data);
  partial_frame_bytes_ += data.size();
  if (partial_frame_bytes_ == kFrameBytes) FinishPartialFrame();
}

void WritePipeline::AddFrame(Buffer data) {
  partial_burst_bytes_ += data.size();
  partial_burst_.push_back(std::move(data));
  if (partial_burst_bytes_ >= context_.write_tuning.burst_bytes) FinishPartialBurst();
}

void WritePipeline::FinishPartialBurst() {
  if (partial_burst_.empty()) return;
  for (Buffer& data : partial_burst_) {
    frames_.push_back({.sequence = ++last_sequence_, .data = std::move(data)});
  }
  partial_burst_.clear();
  partial_burst_bytes_ = 0;
  StartDispatcher();
}

void WritePipeline::FinishPartialFrame() {
  if (partial_frame_.empty()) return;
  AddFrame(Buffer::Concatenate(partial_frame_));
  partial_frame_.clear();
  partial_frame_bytes_ = 0;
}

void WritePipeline::SendCollectedBytes() {
  if (!status_.ok()) return;
  FinishPartialFrame();
  FinishPartialBurst();
}

void WritePipeline::MarkIdle() {
  idle_permit_ = context_.chunk_pool.TryReserveIdleLeases(leases_.size());
  if (!idle_permit_) leases_.clear();
}

void WritePipeline::Fail(const absl::Status& error) {
  status_.Update(error);
  idle_permit_ = nullptr;
  partial_frame_.clear();
  partial_burst_.clear();
  leases_.clear();
  frames_.clear();
  progress_.NotifyAll();
}

void WritePipeline::StartDispatcher() {
  if (!std::exchange(is_dispatcher_running_, true)) {
    context_.runtime.Spawn(RunDispatcher(shared_from_this()));
  }
  progress_.NotifyAll();
}

Task<> WritePipeline::RunDispatcher([[maybe_unused]] std::shared_ptr<WritePipeline> self) {
  // The frames stay until CommitPrefix() sees the error, because a commit may be in flight.
  status_.Update(co_await DispatchFrames());
  is_dispatcher_running_ = false;
  progress_.NotifyAll();
}

Task<absl::Status> WritePipeline::DispatchFrames() {
  TimePoint deadline = context_.GetDeadline();
  uint64_t acknowledged_bytes = GetAcknowledgedBytes();
  absl::Status cause = absl::UnavailableError("the chunkservers do not acknowledge writes");
  int failure_count = 0;
  Backoff backoff;
  while (status_.ok() && !std::ranges::all_of(frames_, &Frame::IsDurable)) {
    if (std::exchange(acknowledged_bytes, GetAcknowledgedBytes()) < acknowledged_bytes) {
      deadline = context_.GetDeadline();
      failure_count = 0;
      backoff = {};
    }
    // Bytes that are sent again and again are no progress.
    if (failure_count <= kImmediateRetryCount) {
      for (const Frame& frame : frames_) {
        if (!frame.lease) continue;
        deadline =
            std::max(deadline, frame.lease->writer->GetDeliveryTime() + context_.config.timeout);
      }
    }
    if (context_.runtime.GetTime() >= deadline) {
      co_return MakeTimeoutError(context_.config.timeout, cause);
    }
    if (const absl::Status failure = ReclaimFailedFrames(); !failure.ok()) {
      // A chunk fails with an overload refusal only after it has given up on retries.
      if (IsOverloaded(failure) && acknowledged_bytes == 0) co_return failure;
      admission_.reset();
      cause = failure;
      if (++failure_count > kImmediateRetryCount) {
        co_await backoff.WaitForRetry(context_.runtime, failure, deadline);
      }
    } else if (const Frame* frame = PlaceFrames()) {
      CO_ASSIGN_OR_RETURN(std::shared_ptr<OpenChunk> lease,
                          co_await context_.chunk_pool.AcquireChunk(frame->data.size(), deadline));
      if (!status_.ok()) break;
      lease->writer->SetObserver(&progress_);
      leases_.push_back(std::move(lease));
    } else {
      co_await progress_.Wait(deadline);
    }
  }
  co_return absl::OkStatus();
}

absl::Status WritePipeline::ReclaimFailedFrames() {
  absl::Status cause;
  for (Frame& frame : frames_) {
    if (!frame.lease || frame.lease->writer->GetStatus().ok() || frame.IsDurable()) continue;
    cause = frame.lease->writer->GetStatus();
    if (frame.IsAcknowledged()) frame.may_defer_sync = false;
    frame.lease.reset();
    frame.placement.reset();
  }
  return cause;
}

const WritePipeline::Frame* WritePipeline::PlaceFrames() {
  for (Frame& frame : frames_) {
    if (frame.lease) continue;
    std::optional<std::shared_ptr<OpenChunk>> lease = ChooseChunk(frame);
    if (!lease) break;
    frame.lease = *std::move(lease);
    if (!frame.lease) return &frame;
    if (frame.lease->last_sequence + 1 != frame.sequence) stripe_bytes_ = 0;
    stripe_bytes_ += frame.data.size();
    placed_bytes_ += frame.data.size();
    frame.lease->last_sequence = frame.sequence;
    const bool is_continuation = committed_bytes_ > 0 || frames_.front().IsDurable();
    frame.placement =
        frame.lease->writer->AppendFrame(frame.data, is_continuation, frame.may_defer_sync);
  }
  return nullptr;
}

std::optional<std::shared_ptr<OpenChunk>> WritePipeline::ChooseChunk(const Frame& frame) {
  const WritePlan plan =
      may_stripe_ ? ComputeWritePlan(context_, placed_bytes_, /*may_stripe=*/true) : WritePlan();
  // The chain of a full chunk counts until it has room, because the next one may share its disks.
  std::erase_if(leases_, [&](const std::shared_ptr<OpenChunk>& lease) {
    const ChunkWriter& writer = *lease->writer;
    return !writer.CanAppend(frame.data.size()) &&
           !(plan.chain_count > 1 && writer.CanAppend(0) && writer.IsWindowFull());
  });
  std::shared_ptr<OpenChunk> most_recent;
  std::shared_ptr<OpenChunk> least_loaded;
  const auto get_load = [](const OpenChunk& lease) {
    return std::pair(lease.writer->IsWindowFull(), lease.writer->GetPendingBytes());
  };
  for (const std::shared_ptr<OpenChunk>& lease : leases_) {
    if (lease->last_sequence >= frame.sequence || !lease->writer->CanAppend(frame.data.size())) {
      continue;
    }
    if (!most_recent || lease->last_sequence > most_recent->last_sequence) most_recent = lease;
    if (!least_loaded || get_load(*lease) < get_load(*least_loaded)) least_loaded = lease;
  }
  const auto has_backlog = [this](const OpenChunk& lease) {
    return lease.writer->GetPendingBytes() >= context_.write_tuning.min_stripe_backlog_bytes;
  };
  if (!most_recent || !has_backlog(*most_recent)) return most_recent;
  // A stripe also ends with its chunk.
  if (most_recent->last_sequence + 1 == frame.sequence && stripe_bytes_ < plan.stripe_bytes) {
    return most_recent;
  }
  if (has_backlog(*least_loaded) && leases_.size() < plan.chain_count) {
    if (TryResumeLease(frame)) return ChooseChunk(frame);
    // On a busy cluster, another chain would only take the share of other streams.
    const std::optional<bool> is_congested = most_recent->writer->GetCongestion();
    if (!is_congested) return std::nullopt;
    if (!*is_congested) {
      RACKFS_COVERAGE_PROBE("write.striped");
      return nullptr;
    }
  }
  // Commits are in file order, so a stripe that waited for a slow chain would delay all later ones.
  if (plan.chain_count > 1 && least_loaded->writer->IsWindowFull()) return std::nullopt;
  // Narrows by one chain for each stripe.
  if (leases_.size() > plan.chain_count && least_loaded != most_recent) {
    std::erase(leases_, most_recent);
  }
  return least_loaded;
}

// Such a chunk still occupies its disks, so a new one beside it would exceed the planned chains.
bool WritePipeline::TryResumeLease(const Frame& frame) {
  const auto earlier_frame = std::ranges::find_if(frames_, [&](const Frame& candidate) {
    return candidate.lease && std::ranges::count(leases_, candidate.lease) == 0 &&
           candidate.lease->last_sequence < frame.sequence &&
           candidate.lease->writer->CanAppend(frame.data.size());
  });
  if (earlier_frame == frames_.end()) return false;
  leases_.push_back(earlier_frame->lease);
  return true;
}

// Includes the committed bytes, so that it does not decrease at a commit.
uint64_t WritePipeline::GetAcknowledgedBytes() const {
  uint64_t byte_count = committed_bytes_;
  for (const Frame& frame : frames_) {
    if (frame.IsAcknowledged()) byte_count += frame.data.size();
  }
  return byte_count;
}

Task<bool> WritePipeline::WaitUntilDurable(uint64_t byte_count, TimePoint deadline) {
  if (byte_count > uncommitted_bytes_ - partial_frame_bytes_) FinishPartialFrame();
  if (byte_count > uncommitted_bytes_ - partial_frame_bytes_ - partial_burst_bytes_)
    FinishPartialBurst();
  co_return co_await progress_.WaitUntil(
      [&] { return !status_.ok() || MeasureDurablePrefix().second >= byte_count; }, deadline);
}

Task<> WritePipeline::HoldAdmission([[maybe_unused]] std::shared_ptr<WritePipeline> self,
                                    RequestAdmitter::Ticket admission, uint64_t byte_count) {
  admission_ = std::move(admission);
  co_await WaitUntilDurable(byte_count, kNoDeadline);
  admission_.reset();
}

Task<absl::StatusOr<WritePipeline::CommitResult>> WritePipeline::CommitPrefix(
    proto::Commit target, uint64_t minimum_bytes) {
  std::optional<TimePoint> refusal_deadline;
  while (true) {
    if (!co_await WaitUntilDurable(minimum_bytes, context_.runtime.GetTime() + kSlowWriteTime)) {
      context_.session.AddSlowWrites(1);
      co_await WaitUntilDurable(minimum_bytes, kNoDeadline);
      context_.session.AddSlowWrites(-1);
    }
    // A rollback ends the session, so a commit after it needs a new chunk, whose allocation reveals
    // the rollback.
    status_.Update(CheckCommittedBytes());
    if (!status_.ok()) break;
    const auto [frame_count, byte_count] = MeasureDurablePrefix();
    proto::MutationRequest request;
    *request.mutable_commit() = target;
    DescribeFrames(frame_count, *request.mutable_commit());
    // The owner cannot cancel these leases away while the commit may still be applied.
    const std::vector<Frame> pinned_frames(frames_.begin(), frames_.begin() + frame_count);
    auto response = co_await context_.session.ApplyMutation(
        std::move(request), {.has_effect = true, .is_continuation = byte_count > 0});
    if (response.ok()) {
      context_.memory.writes.RecordProgress();
      if (!rollback_count_) rollback_count_ = context_.masters.GetRollbackCount();
      if (!frames_.empty()) RemoveCommittedFrames(frame_count);
      co_return CommitResult{.response = *std::move(response), .byte_count = byte_count};
    }
    const absl::Status& error = response.status();
    // The frames stay valid for a commit with another condition.
    if (GetReason(error) == ErrorReason::kFileChanged) co_return error;
    if (GetReason(error) == ErrorReason::kOutcomeUnknown) {
      for (const Frame& frame : pinned_frames) frame.lease->writer->Abandon(error);
    }
    if (GetReason(error) != ErrorReason::kChunkSealed) {
      status_ = error;
    } else if (!refusal_deadline) {
      refusal_deadline = context_.GetDeadline();
      RewriteFrames(GetDetail(error, ErrorDetail::kChunkId), error);
    } else if (context_.runtime.GetTime() < *refusal_deadline) {
      // A refusal names only one chunk, but a restart or an expiry seals many.
      RewriteFrames(std::nullopt, error);
    } else {
      status_ = MakeTimeoutError(context_.config.timeout, error);
    }
  }
  Fail(status_);
  co_return status_;
}

absl::Status WritePipeline::CheckCommittedBytes() const {
  if (!rollback_count_ || *rollback_count_ == context_.masters.GetRollbackCount()) {
    return absl::OkStatus();
  }
  return WithReason(absl::AbortedError(absl::StrFormat(
                        "the masters were restored during the write, so earlier bytes may be lost: "
                        "committed_bytes=%d",
                        committed_bytes_)),
                    ErrorReason::kFileChanged);
}

Task<absl::StatusOr<proto::MutationResponse>> WritePipeline::CommitFrameRange(proto::Commit target,
                                                                              FileRange range) {
  CO_RETURN_IF_ERROR(status_);
  const Frame& frame = frames_.front();
  // All commits state the same chunk length, and none seals the chunk, so any order is valid.
  DescribeFrames(1, target);
  target.clear_full_chunk_ids();
  proto::Extent& extent = *target.mutable_extents(0);
  extent.set_chunk_offset(extent.chunk_offset() + range.offset);
  extent.set_length(range.length);
  extent.set_crc32c(ComputeCrc32c(frame.data.GetView().substr(range.offset, range.length)));
  proto::MutationRequest request;
  *request.mutable_commit() = std::move(target);
  auto response = co_await context_.session.ApplyMutation(
      std::move(request), {.has_effect = true, .is_continuation = true});
  if (response.ok()) context_.memory.writes.RecordProgress();
  const ErrorReason reason = GetReason(response.status());
  if (reason == ErrorReason::kOutcomeUnknown || reason == ErrorReason::kChunkSealed) {
    frame.lease->writer->Abandon(response.status());
  }
  co_return response;
}

std::pair<size_t, uint64_t> WritePipeline::MeasureDurablePrefix() const {
  size_t frame_count = 0;
  uint64_t byte_count = 0;
  for (const Frame& frame : frames_) {
    if (!frame.IsDurable() || byte_count + frame.data.size() > kMaxAtomicWriteBytes) break;
    ++frame_count;
    byte_count += frame.data.size();
  }
  return {frame_count, byte_count};
}

void WritePipeline::DescribeFrames(size_t frame_count, proto::Commit& commit) const {
  proto::Extent* extent = nullptr;
  for (size_t index = 0; index < frame_count; ++index) {
    const proto::AllocatedChunk& chunk = frames_[index].lease->writer->GetChunk();
    const ChunkFrame& frame = *frames_[index].placement;
    if (extent == nullptr || extent->chunk_id() != chunk.chunk_id() ||
        extent->chunk_offset() + extent->length() != frame.offset) {
      extent = commit.add_extents();
      extent->set_chunk_id(chunk.chunk_id());
      extent->set_chunk_offset(frame.offset);
    }
    extent->set_length(extent->length() + frame.data.size());
    extent->set_crc32c(CombineCrc32c(extent->crc32c(), frame.crc32c, frame.data.size()));

    auto& summaries = *commit.mutable_chunks();
    const auto position =
        std::ranges::find(summaries, chunk.chunk_id(), &proto::ChunkSummary::chunk_id);
    const auto chunk_index = static_cast<int>(position - summaries.begin());
    if (chunk_index == summaries.size()) {
      summaries.Add();
      commit.add_receipts();
    }
    commit.set_receipts(chunk_index, frame.receipt);
    proto::ChunkSummary& summary = summaries[chunk_index];
    summary.set_chunk_id(chunk.chunk_id());
    summary.set_length(frame.GetEnd());
    summary.set_crc32c(frame.chunk_crc32c);
    if (frame.GetEnd() == chunk.capacity()) commit.add_full_chunk_ids(chunk.chunk_id());
  }
}

void WritePipeline::RemoveCommittedFrames(size_t frame_count) {
  for (; frame_count > 0; --frame_count, frames_.pop_front()) {
    const Frame& frame = frames_.front();
    frame.lease->is_sealed =
        frame.placement->GetEnd() == frame.lease->writer->GetChunk().capacity();
    uncommitted_bytes_ -= frame.data.size();
    committed_bytes_ += frame.data.size();
  }
}

void WritePipeline::RewriteFrames(std::optional<ChunkId> chunk_id, const absl::Status& cause) {
  for (Frame& frame : frames_) {
    if (!frame.lease || (chunk_id && frame.lease->writer->GetChunk().chunk_id() != chunk_id)) {
      continue;
    }
    frame.lease->writer->Abandon(cause);
    frame.lease.reset();
    frame.placement.reset();
  }
  StartDispatcher();
}

Task<absl::StatusOr<proto::MutationResponse>> WriteAtomically(ClientContext& context,
                                                              std::vector<Buffer> parts,
                                                              proto::Commit target) {
  // A refusal must not wait for the memory of earlier writes.
  CO_ASSIGN_OR_RETURN(RequestAdmitter::Ticket admission,
                      co_await AdmitWrite(context, GetTotalSize(parts)));
  CO_ASSIGN_OR_RETURN(
      const Semaphore::Permit permit,
      co_await context.memory.writes.AcquireBytes(GetTotalSize(parts), /*is_continuation=*/false));
  co_return co_await WriteReservedBytes(context, std::move(parts), std::move(target),
                                        std::move(admission));
}

Task<absl::StatusOr<proto::MutationResponse>> WriteReservedBytes(
    ClientContext& context, std::vector<Buffer> parts, proto::Commit target,
    RequestAdmitter::Ticket admission) {
  const uint64_t byte_count = GetTotalSize(parts);
  const auto pipeline = std::make_shared<WritePipeline>(context);
  const uint64_t slice_bytes = std::max(
      std::bit_ceil(std::max(kMinUncopiedBytes, byte_count / kMinFrameCount)),
      std::bit_floor(context.send_window.GetLinkBandwidth() / (1s / kNegligibleFrameTime)));
  for (const Buffer& part : parts) {
    for (uint64_t offset = 0; offset < part.size(); offset += slice_bytes) {
      pipeline->AddData(part.Slice(offset, std::min(slice_bytes, part.size() - offset)));
    }
  }
  if (admission)
    context.runtime.Spawn(pipeline->HoldAdmission(pipeline, std::move(admission), byte_count));
  auto result = co_await pipeline->CommitPrefix(std::move(target), byte_count);
  pipeline->Cancel();
  if (!result.ok()) co_return result.status();
  co_return std::move(result->response);
}

}  // namespace rackfs
