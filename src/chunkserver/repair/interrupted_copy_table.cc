#include "chunkserver/repair/interrupted_copy_table.h"

#include <algorithm>
#include <utility>

namespace rackfs {
namespace {

// Bounds the space and the descriptors.
constexpr size_t kMaxCopyCount = 16;

// Covers the attempts on the other destinations. The deletion that follows a failed attempt usually
// removes the file earlier.
constexpr Duration kRetention = 1h;

constexpr Duration kSpaceCheckInterval = 1s;

}  // namespace

Task<> InterruptedCopyTable::KeepOrRemoveCopy(proto::ChunkSummary content, TemporaryCopy copy) {
  const ChunkId chunk_id = content.chunk_id();
  if (copy.records.empty() || entries_.size() == kMaxCopyCount || entries_.contains(chunk_id)) {
    co_await store_.RemoveObsoleteFile(copy.path);
    co_return;
  }
  entries_[chunk_id] = {std::move(content), std::move(copy), runtime_.GetTime() + kRetention};
  if (!std::exchange(is_expiry_running_, true)) runtime_.Spawn(RemoveExpiredCopies());
}

std::optional<TemporaryCopy> InterruptedCopyTable::TakeCopy(const proto::ChunkSummary& content) {
  const auto entry = entries_.find(content.chunk_id());
  if (entry == entries_.end() || entry->second.content.length() != content.length() ||
      entry->second.content.crc32c() != content.crc32c()) {
    return std::nullopt;
  }
  return std::move(entries_.extract(entry).mapped().copy);
}

Task<> InterruptedCopyTable::RemoveCopy(ChunkId chunk_id) {
  auto entry = entries_.extract(chunk_id);
  if (!entry) co_return;
  // An open file keeps its space.
  entry.mapped().copy.file.reset();
  co_await store_.RemoveObsoleteFile(entry.mapped().copy.path);
}

Task<bool> InterruptedCopyTable::RemoveAllCopies() {
  if (entries_.empty()) co_return false;
  while (!entries_.empty()) co_await RemoveCopy(entries_.begin()->first);
  co_await monitor_.RefreshSpace();
  co_return true;
}

std::vector<ChunkId> InterruptedCopyTable::ListChunkIds() const {
  std::vector<ChunkId> chunk_ids;
  chunk_ids.reserve(entries_.size());
  for (const auto& [chunk_id, entry] : entries_) chunk_ids.push_back(chunk_id);
  return chunk_ids;
}

Task<> InterruptedCopyTable::RemoveExpiredCopies() {
  while (!entries_.empty()) {
    const auto oldest = std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.expiry_time; });
    const Duration remaining_time = oldest->second.expiry_time - runtime_.GetTime();
    if (!monitor_.HasSpaceForNewChunks()) {
      // The leader would not choose this disk for the next attempt.
      co_await RemoveAllCopies();
    } else if (remaining_time > Duration::zero()) {
      co_await runtime_.Sleep(std::min(remaining_time, kSpaceCheckInterval));
    } else {
      co_await RemoveCopy(oldest->first);
    }
  }
  is_expiry_running_ = false;
}

}  // namespace rackfs
