#include "master/compaction_order.h"

#include <algorithm>
#include <iterator>

namespace rackfs {
namespace {

constexpr size_t kMaxExtentCount = 65536;

}  // namespace

void CompactionOrder::AddRange(const CompactionRange& range) {
  uint64_t file_offset = range.file_offset;
  for (const proto::Extent& extent : range.extents) {
    if (const ChunkRecord* chunk = chunks_.FindChunk(extent.chunk_id())) {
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
}

std::vector<CompactionRange> CompactionOrder::TakeRanges() {
  std::vector<CompactionRange> ordered_ranges;
  for (auto& [key, ranges] : std::exchange(ranges_, {})) {
    uint64_t byte_count = 0;
    for (const CompactionRange& range : ranges) byte_count += range.length;
    if (byte_count >= key.first) std::ranges::move(ranges, std::back_inserter(ordered_ranges));
  }
  extent_count_ = 0;
  return ordered_ranges;
}

}  // namespace rackfs
