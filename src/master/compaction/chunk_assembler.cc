#include "master/compaction/chunk_assembler.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <span>

#include "common/crc32c.h"
#include "common/error_proto.h"
#include "common/replica_digest.h"
#include "master/compaction/compaction_planner.h"
#include "master/control/supervised_transfer.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

// A request is one synced write at the destination.
constexpr uint64_t kMaxRequestBytes = kMaxFrameBytes;
constexpr int kMaxRequestPieceCount = 128;
// A request carries the bytes of one second divided by this, within the size limits.
constexpr uint64_t kRequestsPerSecond = 4;
// A source reads a whole sector for each tiny append, which the leader cannot see. A request that
// its sources do not complete is therefore repeated with its length divided by this.
constexpr uint64_t kRetryLengthDivisor = 16;
constexpr uint64_t kMinRetryBytes = 16;
// A job outlasts a shorter pause. Even repairs without a destination count as waiting while the
// scheduler examines them, which it does in each second.
constexpr Duration kMaxPause = 1s;

std::optional<DiskIndex> SelectDisk(const DiskCatalog& catalog, DiskList disks, ChunkId chunk_id,
                                    uint64_t salt) {
  if (disks.empty()) return std::nullopt;
  std::ranges::rotate(disks, disks.begin() + HashReplica(chunk_id, salt) % disks.size());
  return std::ranges::min(disks, {}, [&](DiskIndex disk) { return catalog.GetDisk(disk).is_slow; });
}

}  // namespace

DiskList ListSourceDisks(const LeaderContext& context, ChunkId chunk_id) {
  if (context.GetChunks().FindChunk(chunk_id) == nullptr) return {};
  const DiskCatalog& catalog = context.GetCatalog();
  const ReplicaState state =
      LacksGoodReplica(context.GetState(), chunk_id) ? ReplicaState::kDamaged : ReplicaState::kGood;
  DiskList disks;
  for (const Replica& replica : context.GetChunks().GetReplicas(chunk_id)) {
    if (replica.state == state && replica.disk_index < catalog.GetDiskCount() &&
        catalog.GetDisk(replica.disk_index).condition == DiskCondition::kHealthy) {
      disks.push_back(DiskIndex{replica.disk_index});
    }
  }
  return disks;
}

std::optional<DiskIndex> FindSourceDisk(const LeaderContext& context, ChunkId chunk_id,
                                        uint64_t salt) {
  return SelectDisk(context.GetCatalog(), ListSourceDisks(context, chunk_id), chunk_id, salt);
}

double GetCompactionRateFraction(LeaderTerm& term) {
  const LeaderContext& context = term.GetContext();
  if (!context.IsActive() || !context.AllowsChanges() || term.HasWaitingUrgentRepairs()) return 0;
  const proto::BackgroundPolicy& policy = context.GetState().GetBackgroundPolicy();
  return GetRateFraction(policy.has_rebalance_rate(), policy.rebalance_rate());
}

ChunkAssembler::ChunkAssembler(LeaderTerm& term, ChunkId chunk_id, DiskIndex destination,
                               std::vector<Source> sources, TimePoint job_start_time)
    : term_(term),
      context_(term.GetContext()),
      chunk_id_(chunk_id),
      destination_(destination),
      job_start_time_(job_start_time),
      sources_(std::move(sources)),
      crc32cs_(sources_.size()),
      request_limit_bytes_(kMaxRequestBytes) {}

Task<absl::StatusOr<std::vector<uint32_t>>> ChunkAssembler::WriteReplica() {
  while (source_index_ < sources_.size()) CO_RETURN_IF_ERROR(co_await SendNextRequest());
  co_return crc32cs_;
}

Task<absl::Status> ChunkAssembler::VerifyReplica(proto::ChunkSummary chunk) {
  // The read is too long to reserve its rate without delaying a repair, so only the disk limits it.
  const Resource disk = term_.GetBudget().ListResources({destination_}, std::nullopt).front();
  proto::VerifyReplicasRequest request;
  request.set_disk_id(context_.GetDiskId(destination_));
  request.set_bytes_per_second(disk.capacity);
  request.set_uses_repair_share(true);
  *request.add_chunks() = chunk;
  const Transfer transfer = {
      .disk = destination_,
      .job_start_time = job_start_time_,
      .nominal_duration =
          FromSeconds(static_cast<double>(chunk.length()) / static_cast<double>(disk.capacity)),
      .timeout = GetTransferTimeout(chunk.length(), /*chunk_count=*/1, disk.capacity)};
  CO_ASSIGN_OR_RETURN(const proto::ReplicaOutcomes reply,
                      co_await CallForTransfer(term_, kVerifyReplicasMethod, transfer, request));
  const proto::ReplicaOutcome outcome = MatchOutcomes(request.chunks(), reply)[chunk_id_];
  if (outcome == proto::REPLICA_OUTCOME_OK) co_return absl::OkStatus();
  co_return absl::UnavailableError(absl::StrFormat(
      "a new replica failed its verification: chunk_id=%016x disk_id=%016x outcome=%s", chunk_id_,
      request.disk_id(), proto::ReplicaOutcome_Name(outcome)));
}

Task<absl::StatusOr<uint64_t>> ChunkAssembler::ReserveRate(const ResourceList& resources) {
  return term_.GetRateQueue().ReserveRate(
      resources, [this, pause_start_time = context_.GetTime()]() mutable -> absl::StatusOr<double> {
        const double fraction = GetCompactionRateFraction(term_);
        if (fraction > 0) pause_start_time = context_.GetTime();
        if (context_.GetTime() - pause_start_time < kMaxPause) return fraction;
        return absl::AbortedError("compaction is paused or yields to repair");
      });
}

std::pair<proto::AssembleReplicaRequest, DiskList> ChunkAssembler::BuildRequest(
    uint64_t max_bytes) const {
  proto::AssembleReplicaRequest request;
  request.set_disk_id(context_.GetDiskId(destination_));
  request.set_chunk_id(chunk_id_);
  request.set_offset(chunk_offset_);
  DiskList disks;
  for (size_t index = source_index_;
       index < sources_.size() && max_bytes > 0 && request.pieces_size() < kMaxRequestPieceCount;
       ++index) {
    const auto& [extent, disk, required_chunk, is_disk_replaceable] = sources_[index];
    const uint64_t copied_bytes = index == source_index_ ? source_offset_ : 0;
    proto::AssembleReplicaRequest::Piece& piece = *request.add_pieces();
    piece.set_chunk_id(extent.chunk_id());
    piece.set_offset(extent.chunk_offset() + copied_bytes);
    piece.set_length(std::min(extent.length() - copied_bytes, max_bytes));
    piece.mutable_source()->set_disk_id(context_.GetDiskId(disk));
    piece.mutable_source()->set_address(context_.GetServers().GetServerOfDisk(disk).address);
    if (required_chunk) *piece.mutable_required_chunk() = *required_chunk;
    piece.set_trusts_legacy_replicas(context_.settings.trust_legacy_replicas);
    max_bytes -= piece.length();
    if (std::ranges::find(disks, disk) == disks.end()) disks.push_back(disk);
  }
  return {std::move(request), std::move(disks)};
}

Task<absl::Status> ChunkAssembler::SendNextRequest() {
  CO_RETURN_IF_ERROR(context_.CheckCallable(destination_));
  DiskList slow_disks;
  std::ranges::copy_if(
      BuildRequest(kMaxRequestBytes).second, std::back_inserter(slow_disks),
      [&](DiskIndex disk) { return term_.GetMonitor().HasBecomeSlow(disk, job_start_time_); });
  if (!slow_disks.empty()) ReplaceSourceDisks(slow_disks);
  // The size of the request follows from the rate, so the largest one determines the resources.
  const ResourceList resources =
      term_.GetBudget().ListResources(BuildRequest(kMaxRequestBytes).second, destination_);
  CO_ASSIGN_OR_RETURN(const uint64_t rate, co_await ReserveRate(resources));
  const uint64_t max_bytes =
      std::clamp(std::bit_floor(rate / kRequestsPerSecond), kBlockBytes, kMaxRequestBytes);
  auto [request, source_disks] = BuildRequest(std::min(max_bytes, request_limit_bytes_));
  request.set_bytes_per_second(rate);

  const Transfer transfer = {
      .disk = destination_,
      .required_disks = source_disks,
      .job_start_time = job_start_time_,
      .nominal_duration = FromSeconds(static_cast<double>(max_bytes) / static_cast<double>(rate)),
      .timeout = GetTransferTimeout(max_bytes, request.pieces_size(), rate)};
  const TimePoint nominal_end_time = context_.GetTime() + transfer.nominal_duration;
  const auto reply = co_await CallForTransfer(term_, kAssembleReplicaMethod, transfer, request);
  // The destination may still be fetching at the reserved rate.
  if (!reply.ok()) co_await context_.Sleep(nominal_end_time - context_.GetTime());
  term_.GetRateQueue().ReleaseRate(resources, rate);
  CO_RETURN_IF_ERROR(reply.status());
  if (const absl::Status error = DecodeError(reply->error()); !error.ok()) {
    const bool is_transient = absl::IsUnavailable(error) || absl::IsDeadlineExceeded(error);
    if (!is_transient || !ReduceRequestLimit(request, source_disks)) co_return error;
    // The error does not identify the source, but each shorter request has fewer candidates.
    ReplaceSourceDisks(source_disks);
    co_return absl::OkStatus();
  }
  request_limit_bytes_ = std::min(request_limit_bytes_ * 5 / 4, kMaxRequestBytes);
  if (reply->crc32cs_size() != request.pieces_size()) {
    co_return absl::InternalError(absl::StrFormat("malformed reply: piece_count=%d crc32c_count=%d",
                                                  request.pieces_size(), reply->crc32cs_size()));
  }
  for (int index = 0; index < request.pieces_size(); ++index) {
    RecordPiece(request.pieces(index).length(), reply->crc32cs(index));
  }
  co_return absl::OkStatus();
}

bool ChunkAssembler::ReduceRequestLimit(const proto::AssembleReplicaRequest& failed_request,
                                        const DiskList& source_disks) {
  uint64_t length = 0;
  for (const auto& piece : failed_request.pieces()) length += piece.length();
  request_limit_bytes_ = length / kRetryLengthDivisor;
  const auto is_callable = [&](DiskIndex disk) { return context_.CheckCallable(disk).ok(); };
  return request_limit_bytes_ >= kMinRetryBytes && std::ranges::all_of(source_disks, is_callable);
}

void ChunkAssembler::ReplaceSourceDisks(const DiskList& suspect_disks) {
  const auto get_server = [&](DiskIndex disk) {
    return context_.GetServers().GetDisk(disk).server_index;
  };
  const auto is_suspect = [&](DiskIndex disk) {
    return std::ranges::count(suspect_disks, get_server(disk), get_server) > 0;
  };
  const uint64_t salt = context_.runtime.GetRandom();
  for (Source& source : std::span(sources_).subspan(source_index_)) {
    if (!source.is_disk_replaceable || !is_suspect(source.disk)) continue;
    const ChunkId chunk_id = source.extent.chunk_id();
    DiskList disks;
    std::ranges::remove_copy_if(ListSourceDisks(context_, chunk_id), std::back_inserter(disks),
                                is_suspect);
    source.disk = SelectDisk(context_.GetCatalog(), disks, chunk_id, salt).value_or(source.disk);
  }
}

void ChunkAssembler::RecordPiece(uint64_t length, uint32_t crc32c) {
  crc32cs_[source_index_] = CombineCrc32c(crc32cs_[source_index_], crc32c, length);
  chunk_offset_ += length;
  source_offset_ += length;
  if (source_offset_ < sources_[source_index_].extent.length()) return;
  ++source_index_;
  source_offset_ = 0;
}

}  // namespace rackfs
