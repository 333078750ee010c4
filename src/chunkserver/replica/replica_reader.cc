#include "chunkserver/replica/replica_reader.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <iterator>
#include <optional>
#include <utility>

#include "common/crc32c.h"

namespace rackfs {
namespace {

constexpr uint64_t kMinBulkReadBytes = 512 * kKiB;

// Returns the consecutive blocks from `offset` towards `end` that one disk read should cover. The
// bound on that read matters for tiny records, whose padding far exceeds their data.
std::vector<Block> PlanRead(const ReplicaIndex& index, uint64_t offset, uint64_t end) {
  const uint64_t max_file_bytes =
      std::max((end - offset) * 9 / 8 + 4 * kBlockBytes, kMaxFrameBytes);
  std::vector<Block> blocks;
  while (offset < end) {
    const std::optional<Block> block = index.FindBlock(offset);
    if (!block || block->chunk_offset > offset) break;
    if (!blocks.empty() && block->GetFileEnd() - blocks.front().file_offset > max_file_bytes) break;
    blocks.push_back(*block);
    offset = block->GetChunkEnd();
  }
  return blocks;
}

// Returns the offset of the header of the record that `block` begins, or else that of `block`.
uint64_t FindOffsetWithHeader(const ReplicaIndex& index, const Block& block) {
  const Record& record = index.GetRecords()[index.FindRecord(block.chunk_offset)];
  return record.chunk_offset == block.chunk_offset ? record.file_offset : block.file_offset;
}

// Verifies `blocks` up to the first damaged one, and returns their bytes within [offset, end).
// Moves data within `sectors` only to close the gap between records.
BlockRange ExtractBlocks(const std::vector<Block>& blocks, const Buffer& sectors,
                         uint64_t sectors_offset, uint64_t offset, uint64_t end) {
  BlockRange range;
  const uint64_t data_start =
      blocks.front().file_offset - sectors_offset + (offset - blocks.front().chunk_offset);
  uint64_t data_end = data_start;
  for (const Block& block : blocks) {
    if (block.GetFileEnd() - sectors_offset > sectors.size()) break;
    const std::string_view stored =
        sectors.GetView().substr(block.file_offset - sectors_offset, block.length);
    const uint64_t start = std::max(offset, block.chunk_offset);
    const std::string_view used = stored.substr(start - block.chunk_offset, end - start);
    // Computed before the verification, so that no corruption in between goes undetected.
    const uint32_t used_crc32c = used.size() == stored.size() ? block.crc32c : ComputeCrc32c(used);
    if (ComputeCrc32c(stored) != block.crc32c) break;
    char* destination = sectors.data() + data_end;
    if (destination != used.data()) std::memmove(destination, used.data(), used.size());
    data_end += used.size();
    range.block_lengths.push_back(static_cast<uint32_t>(used.size()));
    range.block_crc32cs.push_back(used_crc32c);
  }
  if (data_end > data_start) range.data = sectors.Slice(data_start, data_end - data_start);
  return range;
}

}  // namespace

Task<absl::StatusOr<BlockRange>> ReadBlocks(const ReplicaFile& replica, uint64_t offset,
                                            uint64_t length, IoContext context,
                                            TimePoint interruption_time) {
  const uint64_t end = std::min(offset + length, replica.length);
  BlockRange range;
  std::vector<Buffer> parts;
  // With the headers between them, the reads of consecutive ranges are contiguous, and share one
  // seek in whichever order they reach the device.
  bool includes_header = length >= kMinBulkReadBytes && context.priority == IoPriority::kClient &&
                         replica.device.GetQueue().GetScheduler().IsSpinning();
  while (offset < end) {
    const std::vector<Block> blocks = PlanRead(replica.index, offset, end);
    if (blocks.empty()) break;
    const uint64_t file_offset =
        RoundDownToSector(includes_header ? FindOffsetWithHeader(replica.index, blocks.front())
                                          : blocks.front().file_offset);
    const uint64_t file_end = RoundUpToSector(blocks.back().GetFileEnd());
    CO_ASSIGN_OR_RETURN(
        const Buffer sectors,
        co_await replica.device.ReadSectors(*replica.file, file_offset, file_end - file_offset,
                                            context, replica.bad_sectors.get()));
    // The read ends at an unreadable header, although the blocks may be intact.
    if (std::exchange(includes_header, false) &&
        file_offset + sectors.size() <= blocks.front().file_offset) {
      continue;
    }
    const BlockRange part = co_await replica.device.GetChecksumExecutor().RunWork(
        sectors.size(), std::bind_front(ExtractBlocks, blocks, sectors, file_offset, offset, end));
    std::ranges::copy(part.block_lengths, std::back_inserter(range.block_lengths));
    std::ranges::copy(part.block_crc32cs, std::back_inserter(range.block_crc32cs));
    parts.push_back(part.data);
    offset += parts.back().size();
    // Releases the padding, for which no memory is reserved.
    if (sectors.size() > parts.back().size() * 9 / 8 + 4 * kBlockBytes) {
      parts.back() = Buffer::CopyFrom(parts.back().GetView());
    }
    if (offset < blocks.back().GetChunkEnd() || offset == end) break;
    range.is_interrupted = replica.device.GetRuntime().GetTime() >= interruption_time;
    if (range.is_interrupted) break;
  }
  range.data = Buffer::Concatenate(parts);
  co_return range;
}

Task<absl::StatusOr<uint32_t>> CombineStoredChecksums(const ReplicaFile& replica, uint64_t offset,
                                                      uint64_t length) {
  const uint64_t end = offset + length;
  uint32_t crc32c = 0;
  while (offset < end && end <= replica.length) {
    const std::optional<Block> block = replica.index.FindBlock(offset);
    if (!block || block->chunk_offset > offset) break;
    const uint64_t used_length = std::min(end, block->GetChunkEnd()) - offset;
    uint32_t used_crc32c = block->crc32c;
    if (used_length < block->length) {
      CO_ASSIGN_OR_RETURN(const BlockRange range,
                          co_await ReadBlocks(replica, offset, used_length, IoPriority::kClient));
      if (range.data.size() < used_length) break;
      used_crc32c = range.block_crc32cs.front();
    }
    crc32c = CombineCrc32c(crc32c, used_crc32c, used_length);
    offset += used_length;
  }
  if (offset == end) co_return crc32c;
  co_return absl::DataLossError(
      absl::StrFormat("replica is short or damaged: chunk_id=%016x offset=%d end=%d length=%d",
                      replica.chunk_id, offset, end, replica.length));
}

}  // namespace rackfs
