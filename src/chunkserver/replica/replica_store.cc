#include "chunkserver/replica/replica_store.h"

#include <algorithm>
#include <optional>
#include <utility>

#include <spdlog/spdlog.h>

#include "chunkserver/replica/replica_sealer.h"
#include "common/replica_digest.h"

namespace rackfs {
namespace {

constexpr Duration kRemovalRetryInterval = 5s;

// After this time a read returns the blocks that it has, which its deadline would discard.
constexpr Duration kMaxReadDuration = 500ms;

// Further obsolete files stay until the next start-up.
constexpr size_t kMaxDeferredRemovalCount = 1024;

// An absent file counts as empty, and an open one whose length an I/O error hides as longer.
// `device` must outlive the call.
Task<absl::StatusOr<bool>> ExceedsLength(Device& device, ReplicaName name, uint64_t max_length) {
  if (name.is_sealed || max_length == UINT64_MAX) co_return name.length > max_length;
  const auto file = co_await LoadReplica(device, name);
  if (absl::IsNotFound(file.status())) co_return false;
  if (absl::IsDataLoss(file.status())) co_return true;
  CO_RETURN_IF_ERROR(file.status());
  // The scan skips the records whose headers it cannot read.
  co_return (*file)->length > max_length || (*file)->had_scan_error;
}

}  // namespace

ReplicaStore::ReplicaStore(Device& device, DiskId disk_id, FindingQueue& findings,
                           CorruptionScore& corruption_score, ReplicaCacheLimits cache_limits)
    : device_(device),
      runtime_(device.GetRuntime()),
      disk_id_(disk_id),
      findings_(findings),
      corruption_score_(corruption_score),
      duplicates_(device),
      writable_replicas_(cache_limits),
      readable_replicas_(cache_limits),
      chunk_unlocked_(runtime_) {}

Task<absl::Status> ReplicaStore::LoadInventory() {
  // The previous process may have left renames that are visible but not durable. If they cannot be
  // synced, the disk still serves reads.
  const absl::Status sync_status = co_await device_.SyncReplicaDirectory();
  CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries,
                      co_await device_.Run(device_.GetDisk().ListDirectory(kReplicaDirectory)));
  const ReplicaListing listing = ParseReplicaDirectory(entries);
  for (const ReplicaName& name : listing.replicas) {
    inventory_[name.chunk_id] = {.name = name, .generation = ++last_generation_};
  }
  for (const ReplicaName& name : listing.duplicates) duplicates_.AddFile(name);
  for (const std::string& path : listing.temporary_paths) {
    if (sync_status.ok()) {
      co_await RemoveObsoleteFile(path);
    } else {
      DeferRemoval(path);
    }
  }
  co_return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<ReplicaWriter>> ReplicaStore::GetWriter(ChunkId chunk_id,
                                                                       uint64_t offset,
                                                                       LogIndex open_log_index) {
  if (auto writer = writable_replicas_.Find(chunk_id).writer) return writer;
  if (inventory_.contains(chunk_id)) {
    return MakeNotWritableError(chunk_id, "sealed, or opened before a restart");
  }
  if (locked_chunks_.contains(chunk_id) ||
      tombstones_.FindTombstone(chunk_id, runtime_.GetTime()) ||
      open_log_index < tombstones_.GetExpiredDeletionIndex(runtime_.GetTime())) {
    return MakeNotWritableError(chunk_id, "sealed or deleted");
  }
  if (offset != 0) {
    return absl::OutOfRangeError(absl::StrFormat(
        "write beyond the end of an absent replica: chunk_id=%016x offset=%d", chunk_id, offset));
  }
  const auto replica = std::make_shared<ReplicaFile>(device_, chunk_id);
  replica->generation = ++last_generation_;
  inventory_[chunk_id] = {.name = {.chunk_id = chunk_id}, .generation = replica->generation};
  auto writer = std::make_shared<ReplicaWriter>(replica);
  writable_replicas_.Insert({replica, writer});
  return writer;
}

Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> ReplicaStore::GetReplica(ChunkId chunk_id) {
  if (auto replica = FindCachedReplica(chunk_id)) co_return replica;
  const ChunkLock lock = co_await LockChunk(chunk_id);
  co_return co_await GetLockedReplica(chunk_id);
}

Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> ReplicaStore::ReloadReplica(ChunkId chunk_id) {
  const ChunkLock lock = co_await LockChunk(chunk_id);
  if (auto replica = writable_replicas_.Find(chunk_id).replica) {
    if (!replica->file) co_return replica;
    const auto file = co_await device_.OpenStoredFile(inventory_.at(chunk_id).name.FormatPath());
    RecordOpenResult(chunk_id, file.status());
    CO_RETURN_IF_ERROR(file.status());
    co_return replica;
  }
  readable_replicas_.Erase(chunk_id);
  co_return co_await LoadLockedReplica(chunk_id);
}

Task<absl::StatusOr<BlockRange>> ReplicaStore::ReadRange(std::shared_ptr<ReplicaFile> replica,
                                                         uint64_t offset, uint64_t length,
                                                         IoContext context) {
  // Bytes beyond the end are not damage: they can be in flight, or discarded by a seal.
  const uint64_t expected_end = std::min(offset + length, replica->length);
  CO_ASSIGN_OR_RETURN(BlockRange range, co_await ReadBlocks(*replica, offset, length, context,
                                                            runtime_.GetTime() + kMaxReadDuration));
  if (!range.is_interrupted &&
      offset + range.data.size() < std::min(expected_end, replica->length)) {
    ReportDamage(*replica);
  }
  if (!range.data.empty()) co_return range;
  co_return absl::DataLossError(absl::StrFormat(
      "replica is damaged or short: chunk_id=%016x disk_id=%016x offset=%d replica_length=%d",
      replica->chunk_id, disk_id_, offset, replica->length));
}

Task<absl::StatusOr<Inspection>> ReplicaStore::InspectRange(const ReplicaFile& replica,
                                                            uint64_t offset, uint64_t length,
                                                            InspectionOptions options) {
  const uint64_t initial_length = replica.length;
  absl::StatusOr<Inspection> inspection = co_await InspectReplica(replica, offset, length, options);
  if (!inspection.ok()) {
    if (!replica.bad_sectors->empty()) ReportDamage(replica);
    co_return inspection;
  }
  const std::vector<DamagedRange>& ranges = inspection->damaged_ranges;
  if (inspection->has_damaged_metadata ||
      (!ranges.empty() && ranges.front().offset < std::min(initial_length, replica.length))) {
    ReportDamage(replica);
  } else if (length == replica.length && IsCurrent(replica) &&
             inventory_.at(replica.chunk_id).is_scored) {
    corruption_score_.RecordIntactCopy();
  }
  co_return inspection;
}

void ReplicaStore::ReportDamage(const ReplicaFile& replica) {
  if (IsCurrent(replica)) RecordDamagedFile(replica);
}

void ReplicaStore::RecordDamagedFile(const ReplicaFile& replica) {
  RecordDamage(replica.chunk_id);
  if (!replica.bad_sectors->empty())
    bad_sectors_.try_emplace(replica.chunk_id, replica.bad_sectors);
  // The index may have a gap from a read error that has passed.
  readable_replicas_.Erase(replica.chunk_id);
}

bool ReplicaStore::IsCurrent(const ReplicaFile& replica) const {
  const auto entry = inventory_.find(replica.chunk_id);
  return entry != inventory_.end() && entry->second.generation == replica.generation;
}

Task<absl::Status> ReplicaStore::SealReplica(proto::ChunkSummary committed) {
  const ChunkId chunk_id = committed.chunk_id();
  const ChunkLock lock = co_await LockChunk(chunk_id);
  co_await StopWriter(chunk_id, "sealed");
  if (!inventory_.contains(chunk_id)) tombstones_.AddTombstone(chunk_id, 0, runtime_.GetTime());
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<ReplicaFile> replica,
                      co_await GetLockedReplica(chunk_id));
  // A slow bad sector delays the outcome beyond the deadline, and must not delay each repetition.
  const auto report_bad_sectors = [&](absl::Status result) {
    if (!result.ok() && !replica->bad_sectors->empty()) ReportDamage(*replica);
    return result;
  };
  const ReplicaName name = inventory_.at(chunk_id).name;
  if (name.is_sealed) {
    if (name.length == committed.length() ||
        (name.length > committed.length() && committed.keeps_later_bytes())) {
      co_return report_bad_sectors(co_await CheckStoredChecksums(*replica, committed));
    }
    co_return absl::DataLossError(absl::StrFormat(
        "replica is sealed at another length: chunk_id=%016x expected_length=%d actual_length=%d",
        chunk_id, committed.length(), name.length));
  }
  CO_ASSIGN_OR_RETURN(committed, co_await AddLaterBytes(*replica, committed, IoPriority::kClient));
  const bool has_excess_bytes = replica->length > committed.length();
  // The read error may be transient, and can have hidden the header of the last record.
  const bool has_unread_later_bytes =
      committed.keeps_later_bytes() && (has_excess_bytes || replica->had_scan_error);
  if (has_unread_later_bytes) {
    const absl::Status status = report_bad_sectors(co_await CheckReplicaFile(*replica, committed));
    if (!status.ok() || replica->had_scan_error) readable_replicas_.Erase(chunk_id);
    co_return status;
  }
  const ReplicaName sealed_name{
      .chunk_id = chunk_id, .length = static_cast<uint32_t>(committed.length()), .is_sealed = true};
  absl::Status status = report_bad_sectors(co_await SealReplicaFile(*replica, committed));
  if (status.ok()) {
    status = co_await device_.Run(
        device_.GetDisk().RenameFile(name.FormatPath(), sealed_name.FormatPath()));
  }
  if (status.ok()) {
    inventory_.at(chunk_id).name = sealed_name;
  } else {
    // The next attempt starts from what the device holds.
    readable_replicas_.Erase(chunk_id);
  }
  // Only steps after the comparison need space. The replica accepts no write under its open name
  // either, and each later reconciliation of the disk repeats the seal.
  if (GetReason(status) == ErrorReason::kNoSpace) co_return absl::OkStatus();
  co_return status;
}

Task<absl::Status> ReplicaStore::DeleteReplica(ChunkId chunk_id, LogIndex deletion_index,
                                               uint64_t max_length) {
  const ChunkLock lock = co_await LockChunk(chunk_id);
  tombstones_.AddTombstone(chunk_id, deletion_index, runtime_.GetTime());
  const auto entry = inventory_.find(chunk_id);
  if (entry == inventory_.end() || entry->second.name.placement_index >= deletion_index) {
    co_return absl::OkStatus();
  }
  const ReplicaName replica_name = entry->second.name;
  co_await StopWriter(chunk_id, "deleted");
  CO_ASSIGN_OR_RETURN(const bool is_longer,
                      co_await ExceedsLength(device_, replica_name, max_length));
  if (is_longer) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(co_await RemoveShortDuplicates(chunk_id, max_length));
  CO_RETURN_IF_ERROR(co_await device_.RemoveFile(replica_name.FormatPath()));
  ForgetReplica(chunk_id);
  if (const std::vector<ReplicaName> names = duplicates_.ListFiles(chunk_id); !names.empty()) {
    const ReplicaName name = std::ranges::max(names, {}, &ReplicaName::length);
    duplicates_.EraseFile(name);
    inventory_[chunk_id] = {.name = name, .generation = ++last_generation_};
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ReplicaStore::InstallReplica(Installation installation,
                                                std::function<absl::Status()> check_active) {
  ReplicaName& name = installation.name;
  const ChunkId chunk_id = name.chunk_id;
  const ChunkLock lock = co_await LockChunk(chunk_id);
  CO_RETURN_IF_ERROR(check_active());
  std::optional<ReplicaName> old_name;
  if (const auto entry = inventory_.find(chunk_id); entry != inventory_.end()) {
    old_name = entry->second.name;
    name.placement_index = std::max(name.placement_index, old_name->placement_index);
  }
  CO_RETURN_IF_ERROR(CheckInstallation(installation));
  co_await StopWriter(chunk_id, "replaced by a repair");
  CO_RETURN_IF_ERROR(co_await device_.Run(
      device_.GetDisk().RenameFile(std::move(installation.temporary_path), name.FormatPath())));
  ForgetReplica(chunk_id);
  inventory_[chunk_id] = {.name = name,
                          .generation = ++last_generation_,
                          .is_scored = installation.kind != CopyKind::kPartial};
  if (old_name) duplicates_.AddFile(*old_name);
  duplicates_.EraseFile(name);
  if (installation.kind == CopyKind::kVerified) {
    co_return co_await RemoveLockedDuplicates(
        chunk_id, installation.keeps_later_bytes ? name.length : UINT64_MAX);
  }
  co_return co_await device_.SyncReplicaDirectory();
}

absl::Status ReplicaStore::CheckInstallation(const Installation& installation) {
  const ReplicaName& name = installation.name;
  if (tombstones_.FindTombstone(name.chunk_id, runtime_.GetTime()) > name.placement_index) {
    return absl::AbortedError(
        absl::StrFormat("replica was deleted during its repair: chunk_id=%016x placement_index=%d",
                        name.chunk_id, name.placement_index));
  }
  const auto entry = inventory_.find(name.chunk_id);
  if (entry == inventory_.end() || installation.kind == CopyKind::kVerified)
    return absl::OkStatus();
  const InventoryEntry& existing = entry->second;
  // The higher placement index makes the next process choose the partial copy too.
  if (installation.kind == CopyKind::kPartial &&
      existing.generation == installation.expected_generation &&
      (!existing.name.is_sealed || existing.name.placement_index < name.placement_index)) {
    return absl::OkStatus();
  }
  return absl::AlreadyExistsError(absl::StrFormat(
      "the copy must not supersede the existing replica: path=%s", existing.name.FormatPath()));
}

Task<absl::StatusOr<DuplicateSet::Files>> ReplicaStore::OpenDuplicates(ChunkId chunk_id) {
  if (duplicates_.ListFiles(chunk_id).empty()) co_return DuplicateSet::Files();
  const ChunkLock lock = co_await LockChunk(chunk_id);
  co_return co_await duplicates_.OpenFiles(chunk_id);
}

Task<> ReplicaStore::RemoveDuplicates(const ReplicaFile& replica, uint64_t max_length) {
  if (duplicates_.ListFiles(replica.chunk_id).empty()) co_return;
  const ChunkLock lock = co_await LockChunk(replica.chunk_id);
  // The next verification repeats a failed attempt.
  if (!IsCurrent(replica)) co_return;
  (co_await RemoveLockedDuplicates(replica.chunk_id, max_length)).IgnoreError();
}

Task<absl::Status> ReplicaStore::RemoveLockedDuplicates(ChunkId chunk_id, uint64_t max_length) {
  CO_RETURN_IF_ERROR(co_await device_.SyncReplicaDirectory());
  (co_await RemoveShortDuplicates(chunk_id, max_length)).IgnoreError();
  co_return absl::OkStatus();
}

Task<absl::Status> ReplicaStore::RemoveShortDuplicates(ChunkId chunk_id, uint64_t max_length) {
  absl::Status first_error;
  const std::vector<ReplicaName> names = duplicates_.ListFiles(chunk_id);
  for (const ReplicaName& name : names) {
    const absl::StatusOr<bool> is_longer = co_await ExceedsLength(device_, name, max_length);
    first_error.Update(is_longer.status());
    if (is_longer.value_or(true)) continue;
    const absl::Status status = co_await device_.RemoveFile(name.FormatPath());
    if (status.ok()) duplicates_.EraseFile(name);
    first_error.Update(status);
  }
  co_return first_error;
}

Task<> ReplicaStore::InspectDuplicatedReplicas(uint64_t bytes_per_second) {
  RateLimiter limiter(runtime_, {.bytes_per_second = bytes_per_second});
  const InspectionOptions options{.priority = IoPriority::kScrub,
                                  .rate_limiter = &limiter,
                                  .transfer_bytes = device_.GetTransferBytes()};
  for (ChunkId cursor = 0;
       const std::optional<ChunkId> chunk_id = duplicates_.FindNextChunk(cursor);) {
    cursor = *chunk_id;
    // Scrubbing repeats an inspection that fails.
    const auto replica = co_await GetReplica(cursor);
    if (!replica.ok()) continue;
    (co_await InspectRange(**replica, 0, (*replica)->length, options)).IgnoreError();
  }
}

std::optional<uint64_t> ReplicaStore::FindGeneration(ChunkId chunk_id) const {
  const auto entry = inventory_.find(chunk_id);
  return entry == inventory_.end() ? std::nullopt : std::optional(entry->second.generation);
}

Task<> ReplicaStore::RemoveObsoleteFile(std::string path) {
  if (const absl::Status status = co_await device_.RemoveFile(path); !status.ok()) {
    spdlog::warn("cannot remove the obsolete file {}: {}", path, status.ToString());
    DeferRemoval(std::move(path));
  }
}

Task<> ReplicaStore::RetryRemovals() {
  while (!device_.IsReplaced()) {
    co_await runtime_.Sleep(kRemovalRetryInterval);
    // The sync makes durable the renames that superseded the files, so it must follow them.
    const size_t path_count = deferred_removals_.size();
    if (path_count == 0 || !(co_await device_.SyncReplicaDirectory()).ok()) continue;
    for (size_t index = 0; index < path_count; ++index) {
      std::string path = std::move(deferred_removals_.front());
      deferred_removals_.pop_front();
      co_await RemoveObsoleteFile(std::move(path));
    }
  }
}

void ReplicaStore::DeferRemoval(std::string path) {
  if (deferred_removals_.size() < kMaxDeferredRemovalCount)
    deferred_removals_.push_back(std::move(path));
}

Task<> ReplicaStore::WaitForPendingChanges() {
  const std::vector<ChunkId> chunk_ids(locked_chunks_.begin(), locked_chunks_.end());
  for (const ChunkId chunk_id : chunk_ids) co_await LockChunk(chunk_id);
}

void ReplicaStore::FillRegistration(proto::DiskRegistration& registration) const {
  uint64_t digest = 0;
  for (const auto& [chunk_id, entry] : inventory_) {
    if (entry.is_missing) continue;
    if (entry.name.is_sealed) {
      digest ^= HashReplica(chunk_id, entry.name.length);
    } else {
      registration.add_unsealed_chunk_ids(chunk_id);
    }
  }
  registration.set_digest(digest);
}

proto::ListReplicasResponse ReplicaStore::ListReplicas(ChunkId start_after_chunk_id,
                                                       size_t limit) const {
  proto::ListReplicasResponse response;
  auto entry = inventory_.upper_bound(start_after_chunk_id);
  for (; entry != inventory_.end() && std::cmp_less(response.chunk_ids_size(), limit); ++entry) {
    if (entry->second.is_missing) continue;
    response.add_chunk_ids(entry->first);
    response.add_lengths(entry->second.name.length);
  }
  response.set_has_more(entry != inventory_.end());
  return response;
}

void ReplicaStore::ChunkUnlocker::operator()(ReplicaStore* store) const {
  store->locked_chunks_.erase(chunk_id);
  store->chunk_unlocked_.NotifyAll();
}

Task<ReplicaStore::ChunkLock> ReplicaStore::LockChunk(ChunkId chunk_id) {
  while (!locked_chunks_.insert(chunk_id).second) co_await chunk_unlocked_.Wait();
  co_return ChunkLock(this, ChunkUnlocker{chunk_id});
}

std::shared_ptr<ReplicaFile> ReplicaStore::FindCachedReplica(ChunkId chunk_id) {
  if (auto replica = readable_replicas_.Find(chunk_id).replica) return replica;
  return writable_replicas_.Find(chunk_id).replica;
}

void ReplicaStore::RecordDamage(ChunkId chunk_id) {
  findings_.AddFinding(disk_id_, chunk_id, proto::REPLICA_OUTCOME_DAMAGED);
  if (std::exchange(inventory_.at(chunk_id).is_scored, false))
    corruption_score_.RecordDamagedCopy();
}

void ReplicaStore::RecordOpenResult(ChunkId chunk_id, const absl::Status& status) {
  if (status.ok()) {
    inventory_.at(chunk_id).is_missing = false;
  } else if (absl::IsNotFound(status)) {
    inventory_.at(chunk_id).is_missing = true;
    findings_.AddFinding(disk_id_, chunk_id, proto::REPLICA_OUTCOME_MISSING);
  } else if (absl::IsDataLoss(status)) {
    RecordDamage(chunk_id);
  }
}

void ReplicaStore::ForgetReplica(ChunkId chunk_id) {
  bad_sectors_.erase(chunk_id);
  inventory_.erase(chunk_id);
  readable_replicas_.Erase(chunk_id);
  findings_.RemoveFinding(disk_id_, chunk_id);
}

Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> ReplicaStore::GetLockedReplica(
    ChunkId chunk_id) {
  if (auto replica = FindCachedReplica(chunk_id)) co_return replica;
  CO_ASSIGN_OR_RETURN(std::shared_ptr<ReplicaFile> replica, co_await LoadLockedReplica(chunk_id));
  if (replica->has_damaged_index) ReportDamage(*replica);
  readable_replicas_.Insert({replica});
  co_return replica;
}

Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> ReplicaStore::LoadLockedReplica(
    ChunkId chunk_id) {
  if (!inventory_.contains(chunk_id)) {
    co_return absl::NotFoundError(
        absl::StrFormat("no such replica: chunk_id=%016x disk_id=%016x", chunk_id, disk_id_));
  }
  const auto bad_sectors = bad_sectors_.contains(chunk_id) ? bad_sectors_.at(chunk_id) : nullptr;
  const DamageCallback on_damage = std::bind_front(&ReplicaStore::RecordDamagedFile, this);
  auto replica =
      co_await LoadReplica(device_, inventory_.at(chunk_id).name, bad_sectors, on_damage);
  RecordOpenResult(chunk_id, replica.status());
  if (replica.ok()) (*replica)->generation = inventory_.at(chunk_id).generation;
  co_return replica;
}

Task<> ReplicaStore::StopWriter(ChunkId chunk_id, const char* cause) {
  const OpenReplica open_replica = writable_replicas_.Find(chunk_id);
  if (!open_replica.writer) co_return;
  open_replica.writer->Stop(MakeNotWritableError(chunk_id, cause));
  co_await open_replica.writer->WaitUntilIdle();
  writable_replicas_.Erase(chunk_id);
  if (open_replica.replica->file) readable_replicas_.Insert({open_replica.replica});
}

}  // namespace rackfs
