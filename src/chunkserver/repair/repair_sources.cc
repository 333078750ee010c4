#include "chunkserver/repair/repair_sources.h"

#include <algorithm>
#include <span>
#include <utility>

#include "chunkserver/replica/content_match.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

// These differ from the lanes of forwarded writes. A connection passes one piece at a time between
// threads, which on a busy server carries the repair of only a few disks.
constexpr uint32_t kFirstFetchLane = 110;
constexpr uint32_t kFetchLaneCount = 4;
// A silence timeout must not end the connection of the fetches that have none.
constexpr uint32_t kProbedFetchLane = 102;

uint32_t ChooseFetchLane(const ServerContext& server, const ServedDisk& disk) {
  const auto position = std::ranges::find(server.disks, &disk, &std::unique_ptr<ServedDisk>::get);
  return kFirstFetchLane + (position - server.disks.begin()) % kFetchLaneCount;
}

bool IsTransient(const absl::Status& status) {
  return !status.ok() && !absl::IsNotFound(status) && !absl::IsDataLoss(status);
}

}  // namespace

RepairSources::RepairSources(ServerContext& server, ServedDisk& disk, ChunkId chunk_id,
                             std::vector<RemoteSource>& remote_sources,
                             RateLimiter& request_limiter, TimePoint deadline)
    : server_(server),
      disk_(disk),
      chunk_id_(chunk_id),
      request_limiter_(request_limiter),
      deadline_(deadline) {
  for (RemoteSource& remote : remote_sources) sources_.push_back({.remote = &remote});
}

Task<> RepairSources::AddLocalReplica(proto::ChunkSummary committed) {
  committed_ = std::move(committed);
  const auto duplicates = co_await disk_.store.OpenDuplicates(chunk_id_);
  has_skipped_source_ |= !duplicates.ok();
  for (std::shared_ptr<ReplicaFile>& file : duplicates.value_or(DuplicateSet::Files())) {
    sources_.insert(sources_.begin(), {.local_file = std::move(file)});
  }
  const auto replica = co_await disk_.store.GetReplica(chunk_id_);
  has_skipped_source_ |= IsTransient(replica.status());
  if (!replica.ok()) co_return;
  local_replica_ = *replica;
  sources_.insert(sources_.begin(), {.local_file = local_replica_});
}

Task<absl::Status> RepairSources::RemoveUnverifiedLocalFiles(bool is_replica_listed) {
  for (Source& source : sources_) {
    if (!source.local_file) continue;
    CO_ASSIGN_OR_RETURN(const ContentMatch match,
                        co_await MatchCommittedChunk(*source.local_file, committed_));
    const bool is_replica = source.local_file == local_replica_;
    if (match == ContentMatch::kEqual ||
        (match == ContentMatch::kUnknown && is_replica && is_replica_listed)) {
      continue;
    }
    source.is_absent = true;
    if (is_replica) local_replica_.reset();
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<Buffer>> RepairSources::ReadRange(uint64_t offset, uint64_t length) {
  // Acquired once, since the prefixes that the sources return do not overlap.
  RateLimiter::Permit ingress_permit;
  Semaphore::Permit continuation_slot;
  std::vector<Buffer> parts;
  for (const uint64_t end = offset + length; offset < end; offset += parts.back().size()) {
    // The holder of a slot must not wait for an ingress permit, which a waiting range may hold.
    if (ingress_permit && !continuation_slot && continuation_slots_ != nullptr) {
      continuation_slot = co_await continuation_slots_->Acquire(1, deadline_);
    }
    uint64_t unreadable_end = end;
    absl::StatusOr<Buffer> part =
        co_await ReadPrefix(offset, end - offset, ingress_permit, unreadable_end,
                            /*retries_failing_sources=*/!decoder_);
    const bool has_slow_source = IsSlowSourceError(part.status());
    if ((absl::IsDataLoss(part.status()) || has_slow_source) && decoder_) {
      // The fetches of the decoder need ingress permits of their own.
      ingress_permit.reset();
      continuation_slot.reset();
      part = co_await DecodePrefix(offset, unreadable_end - offset);
      if (!part.ok() && (has_skipped_source_ || has_slow_source)) {
        part = co_await ReadPrefix(offset, end - offset, ingress_permit, unreadable_end);
      }
    }
    CO_RETURN_IF_ERROR(part.status());
    parts.push_back(*std::move(part));
  }
  co_return Buffer::Concatenate(parts);
}

Task<std::vector<ChunkFragment>> RepairSources::ReadIntactFragments(uint64_t offset,
                                                                    uint64_t length) {
  RateLimiter::Permit ingress_permit;
  std::vector<ChunkFragment> fragments;
  for (const uint64_t end = offset + length; offset < end;) {
    uint64_t unreadable_end = kMaxChunkBytes;
    absl::StatusOr<Buffer> data =
        co_await ReadPrefix(offset, end - offset, ingress_permit, unreadable_end);
    if (!data.ok() && decoder_) {
      ingress_permit.reset();
      unreadable_end = std::min(unreadable_end, offset + GetBlockLength(offset, end - offset));
      data = co_await DecodePrefix(offset, unreadable_end - offset);
    }
    if (data.ok()) {
      offset = fragments.emplace_back(offset, *std::move(data)).GetEnd();
    } else {
      unreadable_offset_ = std::exchange(offset, unreadable_end);
      unreadable_end_ = unreadable_end;
    }
  }
  co_return fragments;
}

void RepairSources::RotateSources() {
  std::ranges::rotate(sources_, sources_.begin() + 1);
  if (++rotation_count_ < sources_.size() || !decoder_) return;
  for (Source& source : sources_) source.is_absent = true;
}

absl::Status RepairSources::ClassifyError(const absl::Status& status) const {
  if (status.ok() || !has_skipped_source_ || IsSlowSourceError(status)) return status;
  return absl::UnavailableError(status.message());
}

Task<absl::StatusOr<Buffer>> RepairSources::ReadPrefix(uint64_t offset, uint64_t length,
                                                       RateLimiter::Permit& ingress_permit,
                                                       uint64_t& unreadable_end,
                                                       bool retries_failing_sources) {
  absl::Status last_error = absl::NotFoundError("every source lacks the replica");
  // A source that is failing, or fails now, is appended to this list for one late attempt.
  std::vector<Source*> attempts;
  attempts.reserve(2 * sources_.size());
  for (const bool is_slow : {false, true}) {
    for (Source& source : sources_) {
      if (IsSlow(source) == is_slow) attempts.push_back(&source);
    }
  }
  const auto is_fast = [this](Source* source) {
    return !source->is_absent && !IsSlow(*source) &&
           (source->remote == nullptr || !source->remote->is_failing);
  };
  for (size_t index = 0; index < attempts.size(); ++index) {
    Source& source = *attempts[index];
    const bool is_late_attempt = index >= sources_.size();
    if (source.is_absent) continue;
    if (!retries_failing_sources && IsSlow(source)) {
      co_return MakeSlowSourceError(FetchSource::FromReplica(source.remote->location));
    }
    if (source.remote == nullptr || !source.remote->is_failing || is_late_attempt) {
      const bool has_fast_source =
          !is_late_attempt &&
          std::ranges::any_of(std::span(attempts).first(sources_.size()).subspan(index + 1),
                              is_fast);
      const Alternative alternative = has_fast_source || !retries_failing_sources
                                          ? Alternative::UseOtherSourceIf(rotation_count_ == 0)
                                          : alternative_;
      Task<absl::StatusOr<Buffer>> read =
          source.remote == nullptr ? ReadLocal(source.local_file, offset, length, unreadable_end)
                                   : ReadRemote(*source.remote, offset, length, ingress_permit,
                                                unreadable_end, alternative);
      absl::StatusOr<Buffer> data = co_await read;
      if (data.ok() || exceeding_file_bytes_ > 0) co_return data;
      if (IsSlowSourceError(data.status())) {
        if (!has_fast_source) co_return data;
        attempts.push_back(&source);
        continue;
      }
      last_error = data.status();
      source.is_absent = absl::IsNotFound(last_error);
      if (!IsTransient(last_error)) continue;
    }
    has_skipped_source_ = true;
    if (!is_late_attempt && retries_failing_sources) attempts.push_back(&source);
  }
  co_return absl::DataLossError(
      absl::StrFormat("no source supplies the block: chunk_id=%016x offset=%d last_error=%s",
                      chunk_id_, offset, last_error.ToString()));
}

Task<absl::StatusOr<Buffer>> RepairSources::ReadLocal(std::shared_ptr<ReplicaFile> file,
                                                      uint64_t offset, uint64_t length,
                                                      uint64_t& unreadable_end) {
  if (const uint64_t file_bytes = file->index.GetFileEnd();
      file_bytes > max_file_bytes_.value_or(file_bytes)) {
    co_return RefuseFile(file_bytes);
  }
  BlockRange range = co_await server_.read_ahead_cache.ReadPrefix(
      disk_, file, offset, length, deadline_, max_file_bytes_.has_value());
  if (range.data.empty() && offset < file->length && file->index.ContainsOffset(offset)) {
    // One block suffices to classify the error.
    length = GetBlockLength(offset, length);
    CO_ASSIGN_OR_RETURN(
        range, co_await ReadBlocks(*file, offset, length, {IoPriority::kRepair, deadline_}));
  }
  if (!range.data.empty()) co_return std::move(range.data);
  unreadable_end = std::min(unreadable_end, file->index.FindNextBlockBoundary(offset));
  co_return absl::DataLossError("local replica is damaged or short");
}

Task<absl::StatusOr<Buffer>> RepairSources::ReadRemote(RemoteSource& source, uint64_t offset,
                                                       uint64_t length,
                                                       RateLimiter::Permit& ingress_permit,
                                                       uint64_t& unreadable_end,
                                                       Alternative alternative) {
  if (!ingress_permit) {
    CO_ASSIGN_OR_RETURN(ingress_permit,
                        co_await server_.ingress_cap.Acquire(EstimateWireBytes(length), deadline_));
  }
  proto::FetchReplicaRequest request;
  request.set_chunk_id(chunk_id_);
  request.set_disk_id(source.location.disk_id());
  request.set_offset(offset);
  request.set_length(length);
  request.set_reports_unreadable_end(true);
  if (max_file_bytes_) request.set_max_file_bytes(*max_file_bytes_);
  if (requires_committed_checksums_ && source.location.is_suspect()) {
    *request.mutable_required_chunk() = committed_;
    request.set_trusts_legacy_replicas(trusts_legacy_replicas_);
  } else if (committed_.length() > 0) {
    *request.mutable_committed_chunk() = committed_;
  }
  absl::StatusOr<Message<proto::ReadChunkResponse>> reply;
  // A fetch that expires while the source serves others has only waited in a queue.
  for (bool is_queued = true; is_queued;) {
    const uint64_t initial_reply_count = source.reply_count;
    const TimePoint deadline = server_.runtime.GetTime() + server_.options.settings.stall_timeout;
    auto call = server_.rpc_client.Call(
        kFetchReplicaMethod, source.location.address(), request,
        {.deadline = std::min(deadline, deadline_),
         .lane = silence_timeout_ > 0s ? kProbedFetchLane : ChooseFetchLane(server_, disk_),
         .silence_timeout = silence_timeout_});
    reply = co_await server_.source_monitor.FetchUnlessSlow(
        FetchSource::FromReplica(source.location), length, std::move(call), alternative);
    is_queued = absl::IsDeadlineExceeded(reply.status()) &&
                source.reply_count > initial_reply_count && deadline < deadline_;
  }
  if (IsSlowSourceError(reply.status())) {
    // The reply can still arrive, in addition to that of the next source.
    request_limiter_.ChargeBytes(EstimateWireBytes(length));
    server_.ingress_cap.ChargeBytes(EstimateWireBytes(length));
    co_return reply.status();
  }
  if (reply.ok()) ++source.reply_count;
  source.is_failing = IsTransient(reply.status());
  if (absl::IsDataLoss(reply.status())) {
    unreadable_end = std::min(unreadable_end, offset + GetBlockLength(offset, length));
  }
  CO_RETURN_IF_ERROR(reply.status());
  if (reply->header.file_bytes() > 0) co_return RefuseFile(reply->header.file_bytes());
  // The rate of the request is what the leader has reserved on each link of the path.
  const uint64_t extra_bytes = EstimateRetransmissionBytes(reply->header.retransmitted_bytes());
  request_limiter_.ChargeBytes(extra_bytes);
  server_.ingress_cap.ChargeBytes(extra_bytes);
  server_.client_traffic_limiter.RecordIncomingLoss(reply->header.retransmitted_bytes());
  if (reply->header.unreadable_end() > offset) {
    unreadable_end = std::min(unreadable_end, reply->header.unreadable_end());
    co_return absl::DataLossError(
        absl::StrFormat("replica is damaged or short: disk_id=%016x", source.location.disk_id()));
  }
  VerifiedRange range = VerifyReadReply(reply->header, reply->payload, chunk_id_, offset, length);
  // The source has verified what it sent, so its replica is not at fault.
  if (range.data.empty()) co_return absl::UnavailableError("fetched block was damaged in transit");
  co_return std::move(range.data);
}

Task<absl::StatusOr<Buffer>> RepairSources::DecodePrefix(uint64_t offset, uint64_t length) {
  absl::StatusOr<Buffer> data = co_await decoder_(offset, GetBlockLength(offset, length));
  has_skipped_source_ |= IsTransient(data.status());
  co_return data;
}

bool RepairSources::IsSlow(const Source& source) const {
  // After a rotation, the order serves to find the source with the right content.
  return rotation_count_ == 0 && source.remote != nullptr &&
         server_.source_monitor.IsSlow(source.remote->location);
}

absl::Status RepairSources::RefuseFile(uint64_t file_bytes) {
  has_skipped_source_ = true;
  exceeding_file_bytes_ = std::max(exceeding_file_bytes_, file_bytes);
  return absl::UnavailableError(absl::StrFormat(
      "the copy needs a larger task: chunk_id=%016x file_bytes=%d max_file_bytes=%d", chunk_id_,
      file_bytes, max_file_bytes_.value_or(0)));
}

}  // namespace rackfs
