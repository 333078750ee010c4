#include "metadata/cluster/backup_holds.h"

#include <algorithm>

namespace rackfs {
namespace {

// The end of a backup is ignored if more backups than this have started since its snapshot.
constexpr int kMaxUnfinishedStartCount = 64;

}  // namespace

void BackupHolds::StartBackup(LogIndex log_index, int64_t time_unix_ms,
                              FeatureLevel feature_level) {
  if (feature_level >= kFeatureLevel2) progress_.set_previous_start_unix_ms(GetLastBackupUnixMs());
  if (feature_level >= kFeatureLevel3 &&
      progress_.start_log_index() != progress_.finished_log_index()) {
    auto& starts = *progress_.mutable_unfinished_starts();
    if (starts.size() >= kMaxUnfinishedStartCount) starts.erase(starts.begin());
    proto::BackupProgress::Start& start = *starts.Add();
    start.set_log_index(progress_.start_log_index());
    start.set_unix_ms(progress_.start_unix_ms());
  }
  progress_.set_start_log_index(log_index);
  progress_.set_start_unix_ms(time_unix_ms);
}

void BackupHolds::FinishBackup(LogIndex log_index) {
  auto& starts = *progress_.mutable_unfinished_starts();
  if (log_index >= progress_.start_log_index()) {
    progress_.set_finished_log_index(progress_.start_log_index());
    starts.Clear();
  }
  // If another backup has started since `log_index`, the holds of both must stay.
  while (!starts.empty() && starts[0].log_index() <= log_index) {
    progress_.set_finished_log_index(starts[0].log_index());
    progress_.set_previous_start_unix_ms(starts[0].unix_ms());
    starts.erase(starts.begin());
  }
}

void BackupHolds::RecordStoredIndex(LogIndex log_index) {
  progress_.set_stored_log_index(std::max(progress_.stored_log_index(), log_index));
}

int64_t BackupHolds::GetLastBackupUnixMs() const {
  const bool is_finished = progress_.finished_log_index() == progress_.start_log_index();
  return is_finished ? progress_.start_unix_ms() : progress_.previous_start_unix_ms();
}

void BackupHolds::HoldChunk(ChunkId chunk_id, int64_t epoch_start_unix_ms) {
  if (progress_.start_log_index() != 0) {
    SetHold(chunk_id, {progress_.start_log_index(), progress_.start_unix_ms()});
  } else if (epoch_start_unix_ms != 0) {
    SetHold(chunk_id, {0, epoch_start_unix_ms});
  }
}

void BackupHolds::ReleaseChunk(ChunkId chunk_id) {
  const auto hold = holds_.find(chunk_id);
  if (hold == holds_.end()) return;
  release_order_.erase({hold->second.log_index, chunk_id});
  holds_.erase(hold);
}

std::optional<ChunkId> BackupHolds::FindEndedHold(int64_t time_unix_ms, uint64_t lifetime_ms,
                                                  LogIndex end_log_index) const {
  if (release_order_.empty()) return std::nullopt;
  const ChunkId chunk_id = release_order_.begin()->second;
  const Hold& hold = holds_.at(chunk_id);
  const bool is_expired =
      hold.backup_unix_ms <= time_unix_ms &&
      static_cast<uint64_t>(time_unix_ms) - static_cast<uint64_t>(hold.backup_unix_ms) >=
          lifetime_ms;
  if (is_expired || hold.log_index < end_log_index) return chunk_id;
  return std::nullopt;
}

void BackupHolds::SetHold(ChunkId chunk_id, Hold hold) {
  ReleaseChunk(chunk_id);
  holds_[chunk_id] = hold;
  release_order_.emplace(hold.log_index, chunk_id);
}

}  // namespace rackfs
