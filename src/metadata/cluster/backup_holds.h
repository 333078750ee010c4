#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/feature_level.h"
#include "common/identifiers.h"
#include "proto/cluster_snapshot.pb.h"

namespace rackfs {

// The chunks that compaction has copied from since a backup of the masters was started. The backup
// may reference them for files that no user has changed, so they outlive their last reference.
class BackupHolds {
 public:
  // The start of the latest backup that may reference the chunk.
  struct Hold {
    LogIndex log_index = 0;
    int64_t backup_unix_ms = 0;
  };

  void StartBackup(LogIndex log_index, int64_t time_unix_ms, FeatureLevel feature_level);

  // Ends the holds of the backups before the one that contains the commands up to `log_index`.
  void FinishBackup(LogIndex log_index);

  // Records that a file holds the commands up to `log_index`. Follows FinishBackup().
  void RecordStoredIndex(LogIndex log_index);

  // Returns the start of the last finished backup, or zero. Level 1 forgets it at the next start.
  int64_t GetLastBackupUnixMs() const;

  // False if the latest backup, and any that is being taken, ends before `log_index`.
  bool MayContainCommand(LogIndex log_index) const {
    return progress_.finished_log_index() != progress_.start_log_index() ||
           log_index <= progress_.stored_log_index();
  }

  // A lost history may have taken the first backup, up to `epoch_start_unix_ms`. Does nothing if
  // that is zero and no backup has ever been started.
  void HoldChunk(ChunkId chunk_id, int64_t epoch_start_unix_ms);
  void ReleaseChunk(ChunkId chunk_id);
  bool IsHeld(ChunkId chunk_id) const { return holds_.contains(chunk_id); }

  // Returns a held chunk whose backup has been superseded or is older than `lifetime_ms`.
  std::optional<ChunkId> FindEndedHold(int64_t time_unix_ms, uint64_t lifetime_ms) const {
    return FindEndedHold(time_unix_ms, lifetime_ms, progress_.finished_log_index());
  }
  // Treats the holds before `end_log_index` as superseded.
  std::optional<ChunkId> FindEndedHold(int64_t time_unix_ms, uint64_t lifetime_ms,
                                       LogIndex end_log_index) const;

  // For snapshots.
  const proto::BackupProgress& GetProgress() const { return progress_; }
  void SetProgress(const proto::BackupProgress& progress) { progress_ = progress; }
  const absl::btree_map<ChunkId, Hold>& GetHolds() const { return holds_; }
  void SetHold(ChunkId chunk_id, Hold hold);

 private:
  proto::BackupProgress progress_;
  absl::btree_map<ChunkId, Hold> holds_;
  // Derived from holds_.
  absl::btree_set<std::pair<LogIndex, ChunkId>> release_order_;
};

}  // namespace rackfs
