#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/status/statusor.h>

#include "chunkserver/disk/corruption_score.h"
#include "chunkserver/finding_queue.h"
#include "chunkserver/replica/duplicate_set.h"
#include "chunkserver/replica/replica_cache.h"
#include "chunkserver/replica/replica_inspector.h"
#include "chunkserver/replica/replica_reader.h"
#include "chunkserver/replica/tombstone_set.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// The replicas of one disk. Operations that open, rename or remove the file of a chunk exclude each
// other; reads and appends use an open replica without a lock.
//
// DataLoss means that a replica is damaged and NotFound that it is absent. Other errors say nothing
// about it. Seals, deletions and installations are durable after Device::SyncReplicaDirectory().
//
// Thread ownership: belongs to the device's runtime. Lifetime: must outlive Runtime::Shutdown().
class ReplicaStore {
 public:
  // What is known about the file that InstallReplica() installs.
  enum class CopyKind {
    // Its checksums were computed in memory. It does not replace an existing file.
    kUnread,
    // It was read from the device and has the committed CRC. It replaces all files of the chunk.
    kVerified,
    // It has gaps that are no fault of the disk. An existing replica becomes a duplicate.
    kPartial,
  };

  struct Installation {
    std::string temporary_path;
    ReplicaName name;
    CopyKind kind = CopyKind::kUnread;
    // For kPartial, the result of FindGeneration() when the copy started.
    std::optional<uint64_t> expected_generation;
    // For kVerified: longer files of the chunk stay as duplicates.
    bool keeps_later_bytes = false;
  };

  // `cache_limits` applies separately to writable and to other replicas.
  ReplicaStore(Device& device, DiskId disk_id, FindingQueue& findings,
               CorruptionScore& corruption_score, ReplicaCacheLimits cache_limits);

  void SetDiskId(DiskId disk_id) { disk_id_ = disk_id; }

  // Builds the inventory from the directory. Replicas found unsealed are readable but not writable.
  Task<absl::Status> LoadInventory();

  // Returns the writer for an append at `offset`. Offset zero creates the replica, unless a
  // deletion after `open_log_index`, at which the chunk was open, may have removed it.
  absl::StatusOr<std::shared_ptr<ReplicaWriter>> GetWriter(ChunkId chunk_id, uint64_t offset,
                                                           LogIndex open_log_index = UINT64_MAX);

  Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> GetReplica(ChunkId chunk_id);

  // Like GetReplica(), but opens the file again, and reloads the index unless it is being written.
  Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> ReloadReplica(ChunkId chunk_id);

  // Like DuplicateSet::OpenFiles().
  Task<absl::StatusOr<DuplicateSet::Files>> OpenDuplicates(ChunkId chunk_id);

  // Removes the duplicates of `replica`, which was read from the device and has the committed CRC.
  // Those that are longer than `max_length` stay. `replica` must outlive the call.
  Task<> RemoveDuplicates(const ReplicaFile& replica, uint64_t max_length);

  // Reads each replica that has a duplicate at `bytes_per_second`, so that damage becomes a
  // finding.
  Task<> InspectDuplicatedReplicas(uint64_t bytes_per_second);

  // Returns nullopt if the disk has no replica of the chunk.
  std::optional<uint64_t> FindGeneration(ChunkId chunk_id) const;

  // Returns the highest log index of the recent deletions of the chunk.
  std::optional<LogIndex> FindDeletionIndex(ChunkId chunk_id) {
    return tombstones_.FindTombstone(chunk_id, runtime_.GetTime());
  }

  // Returns a non-empty intact prefix of the range, and records damage as a finding.
  Task<absl::StatusOr<BlockRange>> ReadRange(std::shared_ptr<ReplicaFile> replica, uint64_t offset,
                                             uint64_t length, IoContext context);

  // Like InspectReplica(), and records damage as a finding, which reaches the leader even if a slow
  // bad sector has delayed the call beyond its deadline. `replica` must outlive the call.
  Task<absl::StatusOr<Inspection>> InspectRange(const ReplicaFile& replica, uint64_t offset,
                                                uint64_t length, InspectionOptions options);

  // Records a finding, unless `replica` has been replaced or deleted.
  void ReportDamage(const ReplicaFile& replica);

  // Returns false if `replica` has been replaced or deleted.
  bool IsCurrent(const ReplicaFile& replica) const;

  // Stops writes and seals the replica at the committed length. A damaged replica is not modified.
  Task<absl::Status> SealReplica(proto::ChunkSummary committed);

  // Removes the replica and its duplicates, unless its placement index is at least
  // `deletion_index` or its length exceeds `max_length`. A duplicate that exceeds
  // `max_length` becomes the replica.
  Task<absl::Status> DeleteReplica(ChunkId chunk_id, LogIndex deletion_index,
                                   uint64_t max_length = UINT64_MAX);

  // Makes a synced and sealed temporary file the replica of its chunk, durably. The placement index
  // never decreases. Returns Aborted if a later deletion covers this placement, and AlreadyExists
  // if a file of its kind must not supersede the existing one. `check_active` can refuse the
  // installation at the moment that it starts.
  Task<absl::Status> InstallReplica(Installation installation,
                                    std::function<absl::Status()> check_active);

  // Waits for the seals, deletions and installations that have started.
  Task<> WaitForPendingChanges();

  // Sets the digest and the unsealed chunks.
  void FillRegistration(proto::DiskRegistration& registration) const;
  proto::ListReplicasResponse ListReplicas(ChunkId start_after_chunk_id, size_t limit) const;

  // Removes a temporary or superseded file. If that fails, RetryRemovals() does it later.
  Task<> RemoveObsoleteFile(std::string path);

  // Runs until the disk is replaced.
  Task<> RetryRemovals();

 private:
  struct InventoryEntry {
    ReplicaName name;
    uint64_t generation = 0;
    // The file was absent at the last attempt to open it. The entry stays, since that may pass.
    bool is_missing = false;
    // This process installed it as a complete copy, and has found no damage in it yet.
    bool is_scored = false;
  };

  struct ChunkUnlocker {
    void operator()(ReplicaStore* store) const;
    ChunkId chunk_id;
  };
  using ChunkLock = std::unique_ptr<ReplicaStore, ChunkUnlocker>;

  Task<ChunkLock> LockChunk(ChunkId chunk_id);
  std::shared_ptr<ReplicaFile> FindCachedReplica(ChunkId chunk_id);
  void RecordDamage(ChunkId chunk_id);
  void RecordDamagedFile(const ReplicaFile& replica);
  void RecordOpenResult(ChunkId chunk_id, const absl::Status& status);
  void ForgetReplica(ChunkId chunk_id);
  void DeferRemoval(std::string path);

  // These require the lock of the chunk.
  Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> GetLockedReplica(ChunkId chunk_id);
  Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> LoadLockedReplica(ChunkId chunk_id);
  Task<> StopWriter(ChunkId chunk_id, const char* cause);
  absl::Status CheckInstallation(const Installation& installation);
  // The replica must be verified. Makes its name durable first.
  Task<absl::Status> RemoveLockedDuplicates(ChunkId chunk_id, uint64_t max_length);
  // Tries all duplicates of at most `max_length` bytes, and returns the first error.
  Task<absl::Status> RemoveShortDuplicates(ChunkId chunk_id, uint64_t max_length);

  Device& device_;
  Runtime& runtime_;
  DiskId disk_id_;
  FindingQueue& findings_;
  CorruptionScore& corruption_score_;
  absl::btree_map<ChunkId, InventoryEntry> inventory_;
  uint64_t last_generation_ = 0;
  // Outlives the cache entries of the damaged replicas.
  absl::btree_map<ChunkId, std::shared_ptr<BadSectorMap>> bad_sectors_;
  DuplicateSet duplicates_;
  std::deque<std::string> deferred_removals_;
  // Separate caches, so that reads of many replicas cannot end a write stream.
  ReplicaCache writable_replicas_;
  ReplicaCache readable_replicas_;
  TombstoneSet tombstones_;
  absl::btree_set<ChunkId> locked_chunks_;
  ConditionVariable chunk_unlocked_;
};

}  // namespace rackfs
