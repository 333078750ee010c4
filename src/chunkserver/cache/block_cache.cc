#include "chunkserver/cache/block_cache.h"

#include <algorithm>
#include <vector>

#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs {
namespace {

uint64_t GetChargedBytes(const BlockRange& range) {
  // The entry, and the alignment of its buffer.
  constexpr uint64_t kOverheadBytes = 2 * Buffer::kAlignment;
  return range.data.size() + 2 * sizeof(uint32_t) * range.block_lengths.size() + kOverheadBytes;
}

// Adds the lengths and checksums of the bytes [start, end) of `source` to `output`.
absl::Status AppendBlocks(const BlockRange& source, uint64_t start, uint64_t end,
                          BlockRange& output) {
  uint64_t block_start = 0;
  for (size_t index = 0; block_start < end; block_start += source.block_lengths[index++]) {
    const std::string_view block =
        source.data.GetView().substr(block_start, source.block_lengths[index]);
    if (block_start + block.size() <= start) continue;
    const uint64_t used_start = std::max(start, block_start);
    const std::string_view used = block.substr(used_start - block_start, end - used_start);
    uint32_t crc32c = source.block_crc32cs[index];
    if (used.size() < block.size()) {
      crc32c = ComputeCrc32c(used);
      // The new checksum must not cover for damage in memory.
      if (ComputeCrc32c(block) != source.block_crc32cs[index]) {
        return absl::UnavailableError("a cached block is damaged");
      }
    }
    output.block_lengths.push_back(static_cast<uint32_t>(used.size()));
    output.block_crc32cs.push_back(crc32c);
  }
  return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<BlockCache::Result>> BlockCache::ReadRange(Read read) {
  Result result;
  std::vector<Buffer> parts;
  const uint64_t end = read.offset + read.length;
  for (uint64_t offset = read.offset; offset < end; offset += parts.back().size()) {
    const auto entry = co_await AcquireEntry(read, offset, result.is_hit);
    if (!entry.ok() && parts.empty()) co_return entry.status();
    if (!entry.ok()) break;
    const uint64_t start = offset - (*entry)->key.second;
    const uint64_t length = std::min(end, (*entry)->end_offset) - offset;
    CO_RETURN_IF_ERROR(AppendBlocks((*entry)->range, start, start + length, result.range));
    parts.push_back((*entry)->range.data.Slice(start, length));
  }
  result.range.data = Buffer::Concatenate(parts);
  co_return result;
}

Task<absl::StatusOr<std::shared_ptr<const BlockCache::Entry>>> BlockCache::AcquireEntry(
    const Read& read, uint64_t offset, bool& is_hit) {
  const Key key(read.chunk_id, offset);
  auto next = entries_.upper_bound(key);
  while (next != entries_.begin()) {
    const std::shared_ptr<Entry> entry = std::prev(next)->second;
    if (entry->key.first != read.chunk_id || entry->end_offset <= offset) break;
    if (entry->range.data.empty() && !co_await entry->load_end.Wait(read.deadline)) {
      co_return absl::DeadlineExceededError("the deadline passed during the load of another read");
    }
    if (!entry->range.data.empty() && entry->end_offset > offset) co_return entry;
    next = entries_.upper_bound(key);
  }

  uint64_t end = read.offset + read.length;
  if (next != entries_.end() && next->first.first == read.chunk_id) {
    end = std::min(end, next->first.second);
  }
  const auto entry = std::make_shared<Entry>(runtime_, key, end);
  entries_.emplace(key, entry);
  is_hit = false;
  absl::StatusOr<BlockRange> range = co_await read.load_range(offset, end - offset);
  entry->load_end.NotifyAll();
  if (!range.ok()) {
    entries_.erase(key);
    co_return range.status();
  }
  entry->range = *std::move(range);
  // The loaded bytes can be a slice of a larger buffer.
  entry->range.data = Buffer::CopyFrom(entry->range.data.GetView());
  entry->end_offset = offset + entry->range.data.size();
  entry->expiry = runtime_.GetTime() + kLifetime;
  used_bytes_ += GetChargedBytes(entry->range);
  load_order_.push_back(entry);
  EvictEntries();
  co_return entry;
}

void BlockCache::EvictEntries() {
  for (; !load_order_.empty(); load_order_.pop_front()) {
    const Entry& entry = *load_order_.front();
    if (used_bytes_ <= capacity_bytes_ && runtime_.GetTime() < entry.expiry) return;
    used_bytes_ -= GetChargedBytes(entry.range);
    entries_.erase(entry.key);
  }
}

}  // namespace rackfs
