#include "master/compaction/compaction_order.h"

#include <algorithm>
#include <iterator>

namespace rackfs {
namespace {

constexpr size_t kMaxExtentCount = 65536;

}  // namespace

bool CompactionOrder::AddRange(const CompactionRange& range) {
  bool has_sparse_chunk = false;
  uint64_t file_offset = range.file_offset;
  for (const proto::Extent& extent : range.extents) {
    const ChunkRecord* chunk = chunks_.FindChunk(extent.chunk_id());
    if (chunk != nullptr && chunk->referenced_bytes <= chunk->length / 2) {
      has_sparse_chunk = true;
      ranges_[{uint64_t{chunk->referenced_bytes}, extent.chunk_id()}].push_back(
          {.file_id = range.file_id,
           .file_offset = file_offset,
           .length = extent.length(),
           .extents = {extent}});
      ++extent_count_;
    }
    file_offset += extent.length();
  }
  while (extent_count_ > kMaxExtentCount && ranges_.size() > 1) {
    extent_count_ -= ranges_.extract(std::prev(ranges_.end())).mapped().size();
  }
  return has_sparse_chunk;
}

std::vector<CompactionRange> CompactionOrder::TakeRanges(uint64_t max_extent_bytes) {
  std::vector<CompactionRange> ordered_ranges;
  for (auto& [key, ranges] : std::exchange(ranges_, {})) {
    uint64_t byte_count = 0;
    for (const CompactionRange& range : ranges) {
      if (range.length <= max_extent_bytes) byte_count += range.length;
    }
    if (byte_count >= key.first) std::ranges::move(ranges, std::back_inserter(ordered_ranges));
  }
  extent_count_ = 0;
  return ordered_ranges;
}

}  // namespace rackfs
