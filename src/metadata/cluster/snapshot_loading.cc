// Rebuilds ClusterState from snapshot records, and validates every index in them.
#include <algorithm>

#include "common/status.h"
#include "metadata/cluster/cluster_state.h"
#include "proto/cluster_snapshot.pb.h"

namespace rackfs {
namespace {

using Record = proto::ClusterSnapshotRecord;

constexpr int kWordsPerChunk = 8;

absl::Status MakeMalformedError(const char* element) {
  return absl::DataLossError(absl::StrFormat("snapshot has a malformed %s", element));
}

Replica DecodeReplica(uint32_t word) {
  return {.disk_index = word & 0xffffff, .state = static_cast<ReplicaState>(word >> 24)};
}

bool AreReplicasValid(std::span<const Replica> replicas, size_t disk_count) {
  for (size_t index = 0; index < replicas.size(); ++index) {
    const Replica replica = replicas[index];
    const auto is_same_disk = [&](Replica other) { return other.disk_index == replica.disk_index; };
    if (replica.disk_index >= disk_count || replica.state > ReplicaState::kMissing ||
        std::ranges::any_of(replicas.first(index), is_same_disk)) {
      return false;
    }
  }
  return true;
}

bool IsChunkValid(const ChunkRecord& chunk, size_t disk_count) {
  std::span<const Replica> replicas = chunk.first_replicas;
  while (replicas.size() > 1 && replicas.back().disk_index == kUnusedDiskIndex) {
    replicas = replicas.first(replicas.size() - 1);
  }
  return chunk.tag != 0 && AreReplicasValid(replicas, disk_count);
}

absl::Status LoadServersAndDisks(const Record& record, ServerTable& servers) {
  for (const Record::Server& server : record.servers()) {
    servers.PutServer(servers.GetServerCount(),
                      {.name = server.name(),
                       .rack = server.rack(),
                       .host = server.host(),
                       .address = server.address(),
                       .boot_id = server.boot_id(),
                       .registration_log_index = server.registration_log_index(),
                       .maintenance_until_unix_ms = server.maintenance_until_unix_ms(),
                       .is_dead = server.is_dead(),
                       .is_removed = server.is_removed(),
                       .zone = server.zone()});
  }
  for (const Record::Disk& disk : record.disks()) {
    if (disk.server_index() >= servers.GetServerCount() || servers.FindDisk(disk.disk_id())) {
      return MakeMalformedError("disk");
    }
    servers.PutDisk(servers.GetDiskCount(),
                    {.disk_id = disk.disk_id(),
                     .server_index = disk.server_index(),
                     .path = disk.path(),
                     .is_failed = disk.is_failed(),
                     .is_reconciled = disk.is_reconciled(),
                     .is_draining = disk.is_draining(),
                     .has_changed_rack = disk.has_changed_rack(),
                     .scrub = {disk.scrub_cursor_chunk_id(), disk.scrub_pass_start_unix_ms(),
                               disk.previous_scrub_pass_start_unix_ms(), disk.scrub_history(),
                               disk.bad_replica_unix_ms()}});
  }
  return absl::OkStatus();
}

absl::Status LoadChunks(const Record& record, size_t disk_count, ChunkTable& chunks) {
  if (record.chunk_words_size() % kWordsPerChunk != 0) return MakeMalformedError("chunk array");
  for (int index = 0; index < record.chunk_words_size(); index += kWordsPerChunk) {
    const uint32_t* words = record.chunk_words().data() + index;
    const ChunkRecord chunk = {.referenced_bytes = uint64_t{words[1] & 0x7fffffff} << 32 | words[0],
                               .is_single_copy = words[1] >> 31 != 0,
                               .tag = words[2],
                               .crc32c = words[3],
                               .length = words[4] & 0x7fffffff,
                               .is_sealed = words[4] >> 31 != 0,
                               .first_replicas = {DecodeReplica(words[5]), DecodeReplica(words[6]),
                                                  DecodeReplica(words[7])}};
    if (!chunk.IsFree() && !IsChunkValid(chunk, disk_count)) return MakeMalformedError("chunk");
    chunks.LoadRecord(chunk.IsFree() ? ChunkRecord{.tag = chunk.tag} : chunk);
  }
  for (const TeamId owner : record.chunk_owners()) {
    if (chunks.GetOwnerCount() == chunks.GetRecords().GetSize())
      return MakeMalformedError("list of chunk owners");
    chunks.LoadOwner(owner);
  }
  for (const Record::ExtraReplicas& extra : record.extra_replicas()) {
    if (!chunks.IsSlotUsed(extra.slot())) return MakeMalformedError("replica list");
    const ChunkId chunk_id = chunks.GetChunkId(extra.slot());
    ReplicaList replicas = chunks.GetReplicas(chunk_id);
    if (replicas.size() < kReplicaCount) return MakeMalformedError("replica list");
    for (const uint32_t word : extra.replicas()) replicas.push_back(DecodeReplica(word));
    if (!AreReplicasValid(replicas, disk_count)) return MakeMalformedError("replica list");
    chunks.SetExtraReplicas(extra.slot(), std::span(replicas).subspan(kReplicaCount));
  }
  return absl::OkStatus();
}

bool AreMembersValid(const Stripe& stripe, const ChunkTable& chunks, const StripeTable& stripes) {
  for (const ChunkId chunk_id : stripe.chunk_ids) chunks.PrefetchRecord(GetChunkSlot(chunk_id));
  std::vector<ChunkId> sorted_ids = stripe.chunk_ids;
  std::ranges::sort(sorted_ids);
  if (std::ranges::adjacent_find(sorted_ids) != sorted_ids.end()) return false;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const Stripe* other_stripe = stripe.IsPending()
                                     ? stripes.FindPendingStripe(chunk_id)
                                     : stripes.FindCommittedStripe(chunk_id, stripe.storage_class);
    if (chunks.FindChunk(chunk_id) == nullptr || other_stripe != nullptr) return false;
  }
  uint32_t max_length = 0;
  for (const ChunkId chunk_id : stripe.GetDataChunkIds()) {
    const ChunkRecord& chunk = *chunks.FindChunk(chunk_id);
    if (!chunk.is_sealed) return false;
    max_length = std::max<uint32_t>(max_length, chunk.length);
  }
  return std::ranges::all_of(stripe.GetParityChunkIds(), [&](ChunkId chunk_id) {
    const ChunkRecord& chunk = *chunks.FindChunk(chunk_id);
    return chunks.GetOwner(chunk_id) == kStripeOwner && chunk.is_sealed != stripe.IsPending() &&
           chunk.length == (stripe.IsPending() ? 0 : max_length);
  });
}

absl::StatusOr<Stripe> DecodeStripe(const proto::StripeRecord& record) {
  absl::StatusOr<Stripe> stripe =
      MakeStripe(record.stripe_id(), record.code(), record.data_chunk_ids_size(),
                 record.parity_chunk_ids_size());
  if (!stripe.ok()) return MakeMalformedError("stripe code");
  stripe->chunk_ids.assign(record.data_chunk_ids().begin(), record.data_chunk_ids().end());
  stripe->chunk_ids.insert(stripe->chunk_ids.end(), record.parity_chunk_ids().begin(),
                           record.parity_chunk_ids().end());
  stripe->commit_log_index = record.commit_log_index();
  if (record.has_vacancy_unix_ms()) stripe->vacancy_unix_ms = record.vacancy_unix_ms();
  stripe->staging_disk_ids.assign(record.staging_disk_ids().begin(),
                                  record.staging_disk_ids().end());
  if (record.stripe_id() == 0 ||
      stripe->staging_disk_ids.size() != (stripe->IsPending() ? stripe->parity_count : 0)) {
    return MakeMalformedError("stripe");
  }
  return stripe;
}

bool AreCopyCountsValid(const ChunkTable& chunks, const StripeTable& stripes) {
  for (ChunkSlot slot = 0; slot < chunks.GetRecords().GetSize(); ++slot) {
    const ChunkRecord& chunk = chunks.GetRecords()[slot];
    // Pending parity, and the held members of a removed stripe, have no references.
    if (chunk.is_single_copy && chunk.referenced_bytes > 0 &&
        stripes.FindCommittedStripe(chunks.GetChunkId(slot), proto::STORAGE_CLASS_COLD) ==
            nullptr) {
      return false;
    }
  }
  return true;
}

}  // namespace

absl::Status ClusterState::LoadSnapshotRecord(std::string_view bytes) {
  Record record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeMalformedError("cluster record");
  }
  if (record.has_header()) {
    history_id_ = record.header().history_id();
    epoch_ = record.header().epoch();
    restore_epoch_ = record.header().restore_epoch();
    epoch_start_unix_ms_ = record.header().epoch_start_unix_ms();
    // An acceptance below level 3 stores no index, and finishes the last backup that has started.
    epoch_start_log_index_ = epoch_start_unix_ms_ != 0
                                 ? record.header().epoch_start_log_index()
                                 : record.header().backup_progress().finished_log_index();
    freeze_reason_ = record.header().freeze_reason();
    freeze_log_index_ = record.header().freeze_log_index();
    if (record.header().has_backup_before_freeze_unix_ms()) {
      backup_before_freeze_unix_ms_ = record.header().backup_before_freeze_unix_ms();
    }
    if (record.header().has_backup_before_freeze_log_index()) {
      backup_before_freeze_log_index_ = record.header().backup_before_freeze_log_index();
    }
    proposers_.DecodeProposers(record.header());
    background_policy_ = record.header().background_policy();
    logged_settings_ = record.header().settings();
    backup_holds_.SetProgress(record.header().backup_progress());
    feature_level_ = std::max(kFeatureLevel1, record.header().feature_level());
    restores_.assign(record.header().restores().begin(), record.header().restores().end());
    if (epoch_ > kMaxEpoch) return MakeMalformedError("epoch");
    if (feature_level_ > kMaxFeatureLevel) return MakeMalformedError("feature_level");
  }
  RETURN_IF_ERROR(LoadServersAndDisks(record, servers_));
  while (pending_deletions_.GetPageCount() < servers_.GetDiskCount()) pending_deletions_.AddPage();
  RETURN_IF_ERROR(LoadChunks(record, servers_.GetDiskCount(), chunks_));

  for (const Record::OpenChunk& open_chunk : record.open_chunks()) {
    const ChunkRecord* chunk = chunks_.FindChunk(open_chunk.chunk_id());
    if (chunk == nullptr || chunk->is_sealed ||
        !open_chunks_.emplace(open_chunk.chunk_id(), open_chunk.session_id()).second) {
      return MakeMalformedError("open chunk");
    }
    session_chunks_[open_chunk.session_id()].insert(open_chunk.chunk_id());
  }
  for (const ChunkId chunk_id : record.unconfirmed_chunk_ids()) {
    if (chunks_.FindChunk(chunk_id) == nullptr) return MakeMalformedError("unconfirmed chunk");
    unconfirmed_chunks_.insert(chunk_id);
  }
  for (const Record::RepairTask& task : record.repair_tasks()) {
    const std::optional<DiskIndex> destination = servers_.FindDisk(task.task().disk_id());
    if (!destination) return MakeMalformedError("repair task");
    for (const ChunkId id : task.task().chunk_ids()) repair_targets_.emplace(id, *destination);
    repair_tasks_[task.task_id()] = task.task();
  }
  for (const Record::PendingDeletion& deletion : record.pending_deletions()) {
    if (deletion.disk_index() >= servers_.GetDiskCount()) return MakeMalformedError("deletion");
    PutPendingDeletion(deletion.chunk_id(), deletion.disk_index(),
                       {deletion.log_index(), deletion.length(), deletion.owner()});
  }
  for (const Record::BackupHold& hold : record.backup_holds()) {
    backup_holds_.SetHold(hold.chunk_id(), {hold.log_index(), hold.backup_unix_ms()});
  }
  for (const Record::BackupHold& hold : record.member_holds()) {
    member_holds_.SetHold(hold.chunk_id(), {hold.log_index(), hold.backup_unix_ms()});
  }
  for (const proto::StripeRecord& stripe_record : record.stripes()) {
    ASSIGN_OR_RETURN(Stripe stripe, DecodeStripe(stripe_record));
    if (stripes_.FindStripe(stripe.stripe_id) != nullptr ||
        !AreMembersValid(stripe, chunks_, stripes_)) {
      return MakeMalformedError("stripe");
    }
    AddStripe(std::move(stripe));
  }
  for (const proto::StripeRecord& stripe_record : record.retired_stripes()) {
    ASSIGN_OR_RETURN(Stripe stripe, DecodeStripe(stripe_record));
    retired_stripes_.AddStripe(std::move(stripe), /*is_persistent=*/true);
  }
  return absl::OkStatus();
}

void ClusterState::ChargeLoadedDeletions() {
  absl::btree_map<ChunkId, size_t> deletion_counts;
  for (DiskIndex index = 0; index < servers_.GetDiskCount(); ++index) {
    for (const auto& [chunk_id, deletion] : GetPendingDeletions(index)) {
      if (deletion.owner != kAdministratorTeamId) ++deletion_counts[chunk_id];
    }
  }
  for (DiskIndex index = 0; index < servers_.GetDiskCount(); ++index) {
    for (const auto& [chunk_id, deletion] : GetPendingDeletions(index)) {
      // With fewer deletions, one has ended, and with it the charge.
      if (deletion.owner != kAdministratorTeamId && deletion_counts[chunk_id] >= kReplicaCount) {
        ChargeDeletion(chunk_id, index, deletion.length, deletion.owner);
      }
    }
  }
}

absl::Status ClusterState::FinishLoading() {
  if (chunks_.GetOwnerCount() != chunks_.GetRecords().GetSize())
    return MakeMalformedError("list of chunk owners");
  if (!AreCopyCountsValid(chunks_, stripes_)) return MakeMalformedError("copy count");
  chunks_.BuildInventories(servers_.GetDiskCount());
  ChargeLoadedDeletions();
  size_t open_replica_count = 0;
  for (DiskIndex index = 0; index < servers_.GetDiskCount(); ++index) {
    open_replica_count += chunks_.GetInventory(index).open_slots.size();
  }
  size_t expected_count = open_chunks_.size() * kReplicaCount;
  for (const StripeId stripe_id : stripes_.GetPendingStripeIds()) {
    const Stripe& stripe = *stripes_.FindStripe(stripe_id);
    expected_count += stripe.parity_count * stripe.GetParityCopyCount();
  }
  if (open_replica_count == expected_count) return absl::OkStatus();
  return MakeMalformedError("list of open chunks");
}

}  // namespace rackfs
