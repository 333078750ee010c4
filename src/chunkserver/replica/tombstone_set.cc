#include "chunkserver/replica/tombstone_set.h"

#include <algorithm>

namespace rackfs {
namespace {

constexpr size_t kMaxTombstoneCount = 16384;

// Tombstones expire because a restore of the masters makes log indexes start again from lower
// values.
constexpr Duration kTombstoneLifetime = 10min;

}  // namespace

void TombstoneSet::AddTombstone(ChunkId chunk_id, LogIndex deletion_index, TimePoint now) {
  RemoveExpired(now);
  const auto [entry, is_new] = deletion_indexes_.try_emplace(chunk_id, deletion_index);
  entry->second = std::max(entry->second, deletion_index);
  if (is_new) expiries_.push_back({now + kTombstoneLifetime, chunk_id});
}

std::optional<LogIndex> TombstoneSet::FindTombstone(ChunkId chunk_id, TimePoint now) {
  RemoveExpired(now);
  const auto entry = deletion_indexes_.find(chunk_id);
  if (entry == deletion_indexes_.end()) return std::nullopt;
  return entry->second;
}

LogIndex TombstoneSet::GetExpiredDeletionIndex(TimePoint now) {
  RemoveExpired(now);
  return expired_deletion_index_;
}

void TombstoneSet::RemoveExpired(TimePoint now) {
  while (!expiries_.empty() &&
         (expiries_.front().time <= now || expiries_.size() > kMaxTombstoneCount)) {
    expired_deletion_index_ = std::max(
        expired_deletion_index_, deletion_indexes_.extract(expiries_.front().chunk_id).mapped());
    expiries_.pop_front();
  }
}

}  // namespace rackfs
