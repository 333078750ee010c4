#include "chunkserver/repair/read_ahead_cache.h"

#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "common/crc32c.h"

namespace rackfs {
namespace {

// New streams may exceed the memory of a disk by this part, until the others have smaller windows.
constexpr uint64_t kExcessDivisor = 3;

// Returns the part of `blocks` within [start, end), which are relative to its data.
BlockRange SliceBlocks(const BlockRange& blocks, uint64_t start, uint64_t end) {
  end = std::min(end, blocks.data.size());
  if (start >= end) return {};
  // A copy, so that a delayed reply does not keep the whole window allocated.
  BlockRange slice{.data = Buffer::CopyFrom(blocks.data.GetView().substr(start, end - start))};
  uint64_t block_start = 0;
  for (size_t index = 0; block_start < end; block_start += blocks.block_lengths[index++]) {
    const uint64_t used_start = std::max(start, block_start);
    const uint64_t used_end = std::min(end, block_start + blocks.block_lengths[index]);
    if (used_end <= used_start) continue;
    const std::string_view used = blocks.data.GetView().substr(used_start, used_end - used_start);
    slice.block_lengths.push_back(static_cast<uint32_t>(used.size()));
    slice.block_crc32cs.push_back(used.size() == blocks.block_lengths[index]
                                      ? blocks.block_crc32cs[index]
                                      : ComputeCrc32c(used));
  }
  return slice;
}

// Returns the end of the prefix of [offset, end) whose sectors are not much more than `size_ratio`
// times that range. The padding of tiny records far exceeds their data.
uint64_t FindTransferEnd(const ReplicaIndex& index, uint64_t offset, uint64_t end,
                         uint64_t size_ratio) {
  const std::optional<Block> block = index.FindBlock(offset);
  if (!block) return end;
  const uint64_t max_file_offset =
      block->file_offset + (end - offset) * size_ratio * 9 / 8 + 4 * kBlockBytes;
  const std::vector<Record>& records = index.GetRecords();
  const auto record = std::ranges::upper_bound(records, max_file_offset, {}, &Record::file_offset);
  return record == records.end() ? end : std::min<uint64_t>(end, record->chunk_offset);
}

}  // namespace

Task<BlockRange> ReadAheadCache::ReadPrefix(ServedDisk& disk, std::shared_ptr<ReplicaFile> replica,
                                            uint64_t offset, uint64_t length, TimePoint deadline,
                                            bool is_paced_by_file_size) {
  const uint64_t size_ratio =
      is_paced_by_file_size
          ? std::max<uint64_t>(replica->index.GetFileEnd() / (replica->length + 1), 1)
          : 1;
  const Read read{disk, std::move(replica), offset, length, deadline, size_ratio};
  while (offset < read.replica->length) {
    std::shared_ptr<Window> window = FindWindow(read, offset);
    if (!window) window = StartStream(read);
    PrefetchWindows(read, *window);
    if (!window->blocks) co_await window->loaded.Wait(deadline);
    if (!window->blocks) break;
    // A later read has released that part meanwhile.
    if (offset < window->offset) continue;
    const absl::StatusOr<BlockRange>& blocks = *window->blocks;
    BlockRange range;
    if (blocks.ok()) {
      range = SliceBlocks(*blocks, offset - window->offset, offset + length - window->offset);
    }
    if (!range.data.empty()) window->consumed_end = offset + range.data.size();
    if (range.data.size() < length || offset + length == window->end) windows_.remove(window);
    // Otherwise a damaged block before `offset` has ended the window, and a new one skips it.
    if (!range.data.empty() || !blocks.ok() || offset == window->offset + blocks->data.size()) {
      co_return range;
    }
  }
  co_return BlockRange{};
}

void ReadAheadCache::EvictIdleWindows() {
  const TimePoint threshold = runtime_.GetTime() - options_.idle_timeout;
  windows_.remove_if([&](const std::shared_ptr<Window>& window) {
    return window->blocks && window->last_use_time < threshold;
  });
}

std::shared_ptr<ReadAheadCache::Window> ReadAheadCache::FindWindow(const Read& read,
                                                                   uint64_t offset) {
  const auto found = std::ranges::find_if(windows_, [&](const std::shared_ptr<Window>& window) {
    return window->offset <= offset && offset < window->end &&
           window->replica.lock() == read.replica;
  });
  if (found == windows_.end()) return nullptr;
  (*found)->last_use_time = runtime_.GetTime();
  return *found;
}

std::shared_ptr<ReadAheadCache::Window> ReadAheadCache::StartStream(const Read& read) {
  // A copy starts at offset 0. Any other read may be isolated, so its window costs about one seek.
  uint64_t bytes = read.disk.device.GetTransferBytes() / read.size_ratio;
  if (read.offset > 0) {
    bytes =
        std::max(std::min(options_.initial_read_count * read.length, bytes / 8), 2 * read.length);
  }
  bytes = ChooseWindowBytes(read, bytes);
  const uint64_t used_bytes = ReclaimBytes(read.disk, bytes);
  if (used_bytes + bytes > options_.bytes_per_disk) {
    // With a seek for each read, the queue of the disk would grow and keep the other windows
    // allocated.
    const uint64_t max_bytes = options_.bytes_per_disk + options_.bytes_per_disk / kExcessDivisor;
    bytes = std::min({bytes, options_.initial_read_count * read.length,
                      max_bytes - std::min(max_bytes, used_bytes)});
  }
  return AddWindow(read, read.offset, read.offset, bytes);
}

void ReadAheadCache::PrefetchWindows(const Read& read, const Window& current) {
  // The distance and the windows grow with the stream, which bounds the waste when it ends early.
  const uint64_t distance =
      std::min({options_.prefetch_read_count * read.length,
                2 * (read.offset - current.stream_offset), 2 * (current.end - current.offset)});
  const uint64_t prefetch_end = std::min(read.offset + distance, read.replica->length);
  for (uint64_t end = current.end; end < prefetch_end;) {
    std::shared_ptr<Window> next = FindWindow(read, end);
    if (!next) {
      const uint64_t bytes = ChooseWindowBytes(read, 2 * (end - current.stream_offset));
      if (ReclaimBytes(read.disk, bytes) + bytes > options_.bytes_per_disk) return;
      next = AddWindow(read, current.stream_offset, end, bytes);
    }
    end = next->end;
  }
}

uint64_t ReadAheadCache::ReclaimBytes(const ServedDisk& disk, uint64_t required_bytes) {
  uint64_t used_bytes = 0;
  for (const std::shared_ptr<Window>& window : windows_) {
    if (window->disk == &disk) used_bytes += std::max(window->end - window->offset, kBlockBytes);
  }
  for (const std::shared_ptr<Window>& window : windows_) {
    if (used_bytes + required_bytes <= options_.bytes_per_disk) break;
    // The rest is copied, so the gain must be a considerable part of it.
    if (window->disk != &disk || window->consumed_end + kBlockBytes > window->end ||
        window->consumed_end < window->offset + (window->end - window->offset) / 4) {
      continue;
    }
    const uint64_t consumed_bytes = window->consumed_end - window->offset;
    window->blocks = SliceBlocks(window->blocks->value(), consumed_bytes, UINT64_MAX);
    window->offset = window->consumed_end;
    used_bytes -= consumed_bytes;
  }
  return used_bytes;
}

uint64_t ReadAheadCache::ChooseWindowBytes(const Read& read, uint64_t max_bytes) const {
  absl::flat_hash_set<const ReplicaFile*> replicas = {read.replica.get()};
  for (const std::shared_ptr<Window>& window : windows_) {
    if (window->disk == &read.disk) replicas.insert(window->replica.lock().get());
  }
  return std::max(kBlockBytes / read.size_ratio,
                  std::min({max_bytes, options_.max_read_count * read.length,
                            read.disk.device.GetTransferBytes() / read.size_ratio,
                            ComputeStreamBufferBytes(options_.bytes_per_disk, replicas.size())}));
}

std::shared_ptr<ReadAheadCache::Window> ReadAheadCache::AddWindow(const Read& read,
                                                                  uint64_t stream_offset,
                                                                  uint64_t offset, uint64_t bytes) {
  const uint64_t end =
      FindTransferEnd(read.replica->index, offset,
                      std::min(offset + std::max<uint64_t>(bytes / read.length, 1) * read.length,
                               read.replica->length),
                      read.size_ratio);
  auto window = std::make_shared<Window>(&read.disk, read.replica, stream_offset, offset, end,
                                         ConditionVariable(runtime_));
  windows_.push_back(window);
  runtime_.Spawn(LoadWindow(read, window));
  return window;
}

Task<> ReadAheadCache::LoadWindow(Read read, std::shared_ptr<Window> window) {
  window->blocks = co_await ReadBlocks(*read.replica, window->offset, window->end - window->offset,
                                       {IoPriority::kRepair, read.deadline});
  window->last_use_time = runtime_.GetTime();
  window->loaded.NotifyAll();
}

}  // namespace rackfs
