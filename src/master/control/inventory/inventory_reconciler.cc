#include "master/control/inventory/inventory_reconciler.h"

#include <algorithm>
#include <iterator>

#include "common/chunk_generation.h"
#include "common/replica_digest.h"
#include "master/control/repair/chunk_assessment.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/inventory_ranges.h"

namespace rackfs {
namespace {

constexpr uint32_t kPageSize = 4096;
// Leaves room for replicas that the chunk table does not list.
constexpr uint32_t kRangePageSize = kReplicasPerRange + kReplicasPerRange / 8;
// Each range costs a request. If more of them differ, the whole listing is cheaper.
constexpr size_t kMaxRangesPerPage = 4;
constexpr int kReplicasPerStep = 256;
constexpr size_t kMaxBatchSize = 256;
// A disk that differs needs about ten round trips, so a large cluster compares more at a time.
constexpr size_t kDisksPerConcurrentComparison = 256;
constexpr Duration kMaxAuditInterval = 6h;
constexpr Duration kMinAuditInterval = 10s;

// Beyond this many, correcting the digest would hold the loop for too long.
constexpr size_t kMaxDigestCorrections = 65536;

const proto::DiskRegistration* FindReport(const proto::GetRegistrationResponse& registration,
                                          DiskId disk_id) {
  const auto report =
      std::ranges::find(registration.disks(), disk_id, &proto::DiskRegistration::disk_id);
  return report == registration.disks().end() ? nullptr : &*report;
}

}  // namespace

InventoryReconciler::InventoryReconciler(LeaderContext& context,
                                         RollbackDetector& rollback_detector,
                                         ReplicaChecker& checker)
    : context_(context),
      rollback_detector_(rollback_detector),
      checker_(checker),
      page_mutex_(context.runtime, 1),
      server_queue_(context, context.settings.max_reconciliation_count,
                    [this](ServerIndex server) { return ReconcileServer(server); }),
      disk_queue_(context, context.settings.max_reconciliation_count,
                  [this](DiskIndex disk) { return ReconcileDisk(disk); }) {}

void InventoryReconciler::ExamineDisk(DiskIndex disk) {
  const auto draw_audit_time = [&] {
    return context_.GetTime() +
           context_.runtime.AddJitter(
               std::clamp(context_.settings.scrub_period, kMinAuditInterval, kMaxAuditInterval));
  };
  const DiskRecord& record = context_.GetServers().GetDisk(disk);
  while (audits_.size() <= record.server_index) audits_.push_back({draw_audit_time()});
  Audit& audit = audits_[record.server_index];
  const bool is_audit_due = context_.GetTime() >= audit.next_time;
  if (!is_audit_due && (record.is_reconciled || disk_queue_.Contains(disk))) return;
  if (!context_.GetCatalog().GetDisk(disk).is_reachable || !context_.AllowsChanges()) return;
  if (is_audit_due) audit = {draw_audit_time(), /*is_due=*/true};
  server_queue_.Schedule(record.server_index);
}

bool InventoryReconciler::IsWaiting(DiskIndex disk) const {
  return disk_queue_.Contains(disk)
             ? disk_queue_.IsWaiting(disk)
             : server_queue_.IsWaiting(context_.GetServers().GetDisk(disk).server_index);
}

Task<absl::Status> InventoryReconciler::ReconcileServer(ServerIndex server) {
  const auto is_due = [&](DiskIndex disk) {
    return (audits_[server].is_due || !context_.GetServers().GetDisk(disk).is_reconciled) &&
           !disk_queue_.Contains(disk) && context_.CheckCallable(disk).ok();
  };
  if (std::ranges::none_of(context_.GetServers().GetServer(server).disks, is_due)) {
    co_return absl::OkStatus();
  }
  const Baseline baseline = GetBaseline(server);
  CO_ASSIGN_OR_RETURN(const proto::GetRegistrationResponse registration,
                      co_await FetchDigests(server));
  std::vector<DiskIndex> disks;
  std::ranges::copy_if(context_.GetServers().GetServer(server).disks, std::back_inserter(disks),
                       is_due);
  audits_[server].is_due = false;
  disk_queue_.SetMaxRunningCount(
      std::max(context_.settings.max_reconciliation_count,
               context_.GetServers().GetDiskCount() / kDisksPerConcurrentComparison));
  TaskGroup tasks(context_.runtime);
  for (const DiskIndex disk : disks) {
    const proto::DiskRegistration* report = FindReport(registration, context_.GetDiskId(disk));
    if (report != nullptr && MatchesDigest(disk, *report)) {
      tasks.Spawn(ReconcileMatchingDisk(disk, baseline, *report));
    } else {
      disk_queue_.Schedule(disk);
    }
    if (!co_await context_.EndStep()) break;
  }
  co_await tasks.Join();
  co_return absl::OkStatus();
}

Task<> InventoryReconciler::ReconcileMatchingDisk(DiskIndex disk, Baseline baseline,
                                                  proto::DiskRegistration report) {
  if (!context_.IsActive()) co_return;
  absl::Status status = co_await CompareUnsealedReplicas(disk, std::move(report));
  if (status.ok()) status = co_await MarkReconciled(disk, baseline);
  if (!status.ok()) disk_queue_.Schedule(disk);
}

Task<absl::Status> InventoryReconciler::ReconcileDisk(DiskIndex disk) {
  if (!context_.CheckCallable(disk).ok()) co_return absl::OkStatus();
  const Baseline baseline = GetBaseline(context_.GetServers().GetDisk(disk).server_index);
  CO_ASSIGN_OR_RETURN(bool is_equal, co_await CompareDigest(disk));
  if (!is_equal) {
    // The ranges are only a hint: the digest decides whether they have covered all differences.
    CO_ASSIGN_OR_RETURN(auto surplus_files, co_await CompareDifferingRanges(disk));
    if (surplus_files) {
      CO_ASSIGN_OR_RETURN(is_equal, co_await CompareDigest(disk, std::move(surplus_files)));
    }
  }
  if (!is_equal) CO_RETURN_IF_ERROR(co_await CompareListing(disk, SlotRange(), kPageSize));
  co_return co_await MarkReconciled(disk, baseline);
}

Task<absl::StatusOr<bool>> InventoryReconciler::CompareDigest(
    DiskIndex disk, std::optional<SurplusFiles> surplus_files) {
  CO_ASSIGN_OR_RETURN(const proto::GetRegistrationResponse registration,
                      co_await FetchDigests(context_.GetServers().GetDisk(disk).server_index));
  const proto::DiskRegistration* report = FindReport(registration, context_.GetDiskId(disk));
  if (report == nullptr) co_return absl::AbortedError("the server no longer reports the disk");
  if (!MatchesDigest(disk, *report, std::move(surplus_files))) co_return false;
  CO_RETURN_IF_ERROR(co_await CompareUnsealedReplicas(disk, *report));
  co_return true;
}

Task<absl::StatusOr<std::optional<InventoryReconciler::SurplusFiles>>>
InventoryReconciler::CompareDifferingRanges(DiskIndex disk) {
  const size_t page_count = context_.GetChunks().GetInventory(disk).slots.size() / kPageSize;
  if (page_count == 0 || !context_.GetState().HasFeatureLevel(kFeatureLevel4))
    co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const std::vector<SlotRange> ranges,
                      co_await FindDifferingRanges(context_, disk));
  if (ranges.size() > kMaxRangesPerPage * page_count) co_return std::nullopt;
  SurplusFiles surplus_files;
  for (const SlotRange& range : ranges) {
    CO_RETURN_IF_ERROR(co_await CompareListing(disk, range, kRangePageSize, &surplus_files));
  }
  co_return surplus_files;
}

InventoryReconciler::Baseline InventoryReconciler::GetBaseline(ServerIndex server) const {
  return {context_.GetServers().GetServer(server).registration_log_index,
          context_.GetState().GetEpoch()};
}

Task<absl::StatusOr<proto::GetRegistrationResponse>> InventoryReconciler::FetchDigests(
    ServerIndex server_index) {
  CO_ASSIGN_OR_RETURN(
      proto::GetRegistrationResponse registration,
      co_await context_.CallAddress(
          kGetRegistrationMethod, context_.GetServers().GetServer(server_index).address,
          proto::GetRegistrationRequest(), LeaderContext::kDefaultTimeout, server_index));
  const ServerRecord& server = context_.GetServers().GetServer(server_index);
  if (!rollback_detector_.CheckStamp(registration) || registration.boot_id() != server.boot_id) {
    co_return absl::AbortedError("the registration is out of date: server=" + server.name);
  }
  co_return registration;
}

Task<absl::Status> InventoryReconciler::CompareUnsealedReplicas(DiskIndex disk,
                                                                proto::DiskRegistration report) {
  Differences differences;
  for (const ChunkId id : report.unsealed_chunk_ids()) CompareReplica(disk, id, 0, differences);
  co_return co_await ResolveDifferences(disk, std::move(differences));
}

Task<absl::Status> InventoryReconciler::MarkReconciled(DiskIndex disk, Baseline baseline) {
  if (context_.GetServers().GetDisk(disk).is_reconciled) co_return absl::OkStatus();
  if (context_.GetState().GetEpoch() != baseline.epoch) {
    co_return absl::AbortedError("the epoch changed");
  }
  // Unlike the digest, a stamped request shows that the server obeys this leader, and it lets the
  // server recognize a later rollback of the masters.
  CO_RETURN_IF_ERROR(co_await context_.SendStamp(disk));
  proto::ClusterCommand command;
  command.mutable_mark_disk_reconciled()->set_disk_id(context_.GetDiskId(disk));
  command.mutable_mark_disk_reconciled()->set_registration_log_index(
      baseline.registration_log_index);
  co_return (co_await context_.Propose(std::move(command))).status();
}

bool InventoryReconciler::MatchesDigest(DiskIndex disk, const proto::DiskRegistration& report,
                                        std::optional<SurplusFiles> surplus_files) const {
  const ChunkTable& chunks = context_.GetChunks();
  const PendingDeletions& deletions = context_.GetState().GetPendingDeletions(disk);
  if (deletions.size() > kMaxDigestCorrections) return false;
  if (!surplus_files) {
    surplus_files.emplace();
    for (const auto& [chunk_id, deletion] : deletions) {
      surplus_files->emplace_hint(surplus_files->end(), chunk_id, deletion.length);
    }
  }
  uint64_t expected_digest = chunks.GetInventory(disk).digest;
  for (const auto& [chunk_id, length] : *surplus_files) {
    if (length != 0) expected_digest ^= HashReplica(chunk_id, length);
  }
  // The disk's digest omits unsealed replicas, so their terms are removed again.
  for (const ChunkId chunk_id : report.unsealed_chunk_ids()) {
    const auto file = surplus_files->find(chunk_id);
    if (file != surplus_files->end() && file->second != 0) {
      expected_digest ^= HashReplica(chunk_id, file->second);
    }
    const std::optional<ReplicaState> state = chunks.FindReplica(chunk_id, disk);
    if (state && state != ReplicaState::kMissing && chunks.FindChunk(chunk_id)->is_sealed) {
      expected_digest ^= HashReplica(chunk_id, chunks.FindChunk(chunk_id)->length);
    }
  }
  return expected_digest == report.digest();
}

Task<absl::Status> InventoryReconciler::CompareListing(DiskIndex disk, SlotRange range,
                                                       uint32_t page_size,
                                                       SurplusFiles* surplus_files) {
  proto::ListReplicasRequest request;
  request.set_disk_id(context_.GetDiskId(disk));
  request.set_start_after_chunk_id(GetListingStart(range.first_slot));
  request.set_limit(page_size);
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::ListReplicasResponse page,
                        co_await context_.CallServerOfDisk(kListReplicasMethod, disk, request));
    if (page.boot_id() != context_.GetServers().GetServerOfDisk(disk).boot_id ||
        page.chunk_ids_size() != page.lengths_size() ||
        (page.has_more() && page.chunk_ids().empty())) {
      co_return absl::AbortedError("the listing is malformed or belongs to another boot");
    }
    for (int index = 0; surplus_files != nullptr && index < page.chunk_ids_size(); ++index) {
      if (context_.GetChunks().FindReplica(page.chunk_ids(index), disk)) continue;
      (*surplus_files)[page.chunk_ids(index)] = page.lengths(index);
    }
    Semaphore::Permit permit;
    if (std::cmp_greater(page.chunk_ids_size(), kRangePageSize)) {
      permit = co_await page_mutex_.Acquire();
      if (!co_await context_.EndSlice()) co_return absl::CancelledError();
    }
    Differences differences;
    int index = 0;
    do {
      const int end_index = std::min(index + kReplicasPerStep, page.chunk_ids_size());
      CompareRange(disk, index > 0 ? page.chunk_ids(index - 1) : request.start_after_chunk_id(),
                   page, index, end_index, differences);
      index = end_index;
    } while (index < page.chunk_ids_size() && co_await context_.EndStep());
    CO_RETURN_IF_ERROR(context_.CheckActive());
    permit.reset();
    CO_RETURN_IF_ERROR(co_await ResolveDifferences(disk, std::move(differences)));
    if (!page.has_more() || GetChunkSlot(*page.chunk_ids().rbegin()) > range.last_slot) {
      co_return absl::OkStatus();
    }
    request.set_start_after_chunk_id(*page.chunk_ids().rbegin());
  }
}

void InventoryReconciler::CompareRange(DiskIndex disk, ChunkId start_after_chunk_id,
                                       const proto::ListReplicasResponse& page, int start_index,
                                       int end_index, Differences& differences) const {
  const ChunkTable& chunks = context_.GetChunks();
  for (int index = start_index; index < end_index; ++index) {
    chunks.PrefetchRecord(GetChunkSlot(page.chunk_ids(index)));
  }
  for (int index = start_index; index < end_index; ++index) {
    CompareReplica(disk, page.chunk_ids(index), page.lengths(index), differences);
  }
  const bool has_more = page.has_more() || end_index < page.chunk_ids_size();
  const ChunkId last_chunk_id = has_more ? page.chunk_ids(end_index - 1) : UINT64_MAX;
  const absl::btree_set<ChunkSlot>& slots = chunks.GetInventory(disk).slots;
  auto stored_id = page.chunk_ids().begin() + start_index;
  for (auto slot = slots.lower_bound(GetChunkSlot(start_after_chunk_id)); slot != slots.end();
       ++slot) {
    const ChunkId chunk_id = chunks.GetChunkId(*slot);
    if (chunk_id > last_chunk_id) break;
    while (stored_id != page.chunk_ids().end() && *stored_id < chunk_id) ++stored_id;
    const bool is_stored = stored_id != page.chunk_ids().end() && *stored_id == chunk_id;
    if (!is_stored && chunk_id > start_after_chunk_id &&
        chunks.FindReplica(chunk_id, disk) != ReplicaState::kMissing) {
      differences.suspect_chunk_ids.push_back(chunk_id);
    }
  }
}

void InventoryReconciler::CompareReplica(DiskIndex disk, ChunkId chunk_id, uint32_t length,
                                         Differences& differences) const {
  const ClusterState& state = context_.GetState();
  const std::optional<ReplicaState> replica = state.GetChunks().FindReplica(chunk_id, disk);
  const ChunkRecord* record = state.GetChunks().FindChunk(chunk_id);
  const bool has_committed_length = record != nullptr && record->length == length;
  // A trim has left this file for its later bytes, and would leave it again.
  if (!replica && record != nullptr && length > record->length &&
      !state.GetChunks().WasIssued(chunk_id, state.GetEpoch()) &&
      state.GetServers().GetDisk(disk).is_reconciled &&
      IsFullyReplicated(GetChunkCopies(state.GetChunks(), chunk_id),
                        context_.GetCatalog().GetDisks())) {
    return;
  }
  if (replica == ReplicaState::kGood && !has_committed_length) {
    differences.suspect_chunk_ids.push_back(chunk_id);
  } else if (!replica && !state.GetPendingDeletions(disk).contains(chunk_id) &&
             !state.IsRepairRunning(chunk_id, disk) &&
             (record != nullptr || state.GetChunks().WasIssued(chunk_id, state.GetEpoch()) ||
              (GetChunkEpoch(chunk_id) < state.GetEpoch() &&
               context_.master.IsLostHistoryExpired()))) {
    differences.unlisted_chunk_ids.push_back(chunk_id);
  }
}

Task<absl::Status> InventoryReconciler::ResolveDifferences(DiskIndex disk,
                                                           Differences differences) {
  // Comes first, because a read-only disk refuses the seals below.
  CO_RETURN_IF_ERROR(co_await LogUnlistedReplicas(disk, std::move(differences.unlisted_chunk_ids)));
  std::vector<ChunkId>& suspects = differences.suspect_chunk_ids;
  for (size_t index = 0; index < suspects.size();) {
    std::vector<ChunkId> batch(suspects.begin() + index,
                               suspects.begin() + std::min(index + kMaxBatchSize, suspects.size()));
    index += batch.size();
    CO_ASSIGN_OR_RETURN(OutcomesByChunk outcomes,
                        co_await checker_.SealReplicas(disk, std::move(batch)));
    // A replica that cannot be checked must neither count nor block the disk. If it is intact,
    // repair in place adopts it.
    size_t postponed_count = 0;
    for (auto& [chunk_id, outcome] : outcomes) {
      if (outcome == proto::REPLICA_OUTCOME_NOT_ATTEMPTED) {
        suspects.push_back(chunk_id);
        ++postponed_count;
      }
      outcome = outcome == proto::REPLICA_OUTCOME_RETRY ? proto::REPLICA_OUTCOME_DAMAGED
                                                        : proto::REPLICA_OUTCOME_OK;
    }
    if (postponed_count > 0 && postponed_count == outcomes.size()) {
      co_return absl::UnavailableError("the disk has started no seal of the batch");
    }
    CO_RETURN_IF_ERROR(co_await checker_.MarkReplicas(disk, std::move(outcomes)));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> InventoryReconciler::LogUnlistedReplicas(DiskIndex disk,
                                                            std::vector<ChunkId> chunk_ids) {
  if (chunk_ids.empty()) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(context_.CheckCallable(disk));
  proto::ClusterCommand command;
  command.mutable_delete_orphans()->set_disk_id(context_.GetDiskId(disk));
  command.mutable_delete_orphans()->mutable_chunk_ids()->Add(chunk_ids.begin(), chunk_ids.end());
  co_return (co_await context_.Propose(std::move(command))).status();
}

}  // namespace rackfs
