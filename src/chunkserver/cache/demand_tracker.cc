#include "chunkserver/cache/demand_tracker.h"

#include <algorithm>
#include <span>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr Duration kGenerationDuration = 1s;
constexpr size_t kMaxGenerationSize = 8192;

}  // namespace

bool DemandTracker::Demand::AddReader(uint64_t connection_id) {
  if (std::ranges::count(std::span(connection_ids).first(connection_count), connection_id) > 0) {
    return false;
  }
  const bool is_popular = connection_count == connection_ids.size();
  // A client that alone keeps reading the block is thus soon a known reader.
  connection_ids = {connection_id, connection_ids[0]};
  connection_count = std::min(connection_count + 1, connection_ids.size());
  return is_popular;
}

DemandTracker::Popularity DemandTracker::RecordRead(TimePoint now, ChunkId chunk_id,
                                                    uint64_t offset, uint64_t connection_id) {
  const bool is_block_popular = GetDemand(now, chunk_id, offset).AddReader(connection_id);
  if (is_block_popular) popular_chunks_[chunk_id] = now + kGenerationDuration;
  return {is_block_popular, IsChunkPopular(now, chunk_id)};
}

bool DemandTracker::IsChunkPopular(TimePoint now, ChunkId chunk_id) const {
  const auto chunk = popular_chunks_.find(chunk_id);
  return chunk != popular_chunks_.end() && now < chunk->second;
}

DemandTracker::Demand& DemandTracker::GetDemand(TimePoint now, ChunkId chunk_id, uint64_t offset) {
  if (now >= generation_end_time_ || current_.size() >= kMaxGenerationSize) {
    if (now - kGenerationDuration >= generation_end_time_) current_.clear();
    previous_ = std::exchange(current_, {});
    absl::erase_if(popular_chunks_, [now](const auto& chunk) { return chunk.second <= now; });
    generation_end_time_ = now + kGenerationDuration;
  }
  const auto [entry, is_new] = current_.try_emplace({chunk_id, offset / kBlockBytes});
  if (is_new && previous_.contains(entry->first)) entry->second = previous_.at(entry->first);
  return entry->second;
}

}  // namespace rackfs
