#include "chunkserver/replica/replica_index.h"

#include <algorithm>

#include "common/check.h"
#include "protocol/block_checksums.h"

namespace rackfs {

void ReplicaIndex::AddRecord(const Record& record, std::span<const uint32_t> checksums) {
  RACKFS_CHECK(record.length > 0 && checksums.size() == record.GetBlockCount());
  RACKFS_CHECK(record.chunk_offset >= GetChunkEnd() && record.file_offset >= GetFileEnd());
  records_.push_back(record);
  first_blocks_.push_back(static_cast<uint32_t>(checksums_.size()));
  checksums_.insert(checksums_.end(), checksums.begin(), checksums.end());
}

Record ReplicaIndex::GetNextRecord(uint64_t length) const {
  return {.file_offset = static_cast<uint32_t>(GetFileEnd()),
          .chunk_offset = static_cast<uint32_t>(GetChunkEnd()),
          .length = static_cast<uint32_t>(length)};
}

void ReplicaIndex::Truncate(uint64_t chunk_length) {
  while (!records_.empty() && records_.back().chunk_offset >= chunk_length) {
    checksums_.resize(first_blocks_.back());
    first_blocks_.pop_back();
    records_.pop_back();
  }
}

std::span<const uint32_t> ReplicaIndex::GetChecksums(size_t record_index) const {
  return std::span(checksums_)
      .subspan(first_blocks_[record_index], records_[record_index].GetBlockCount());
}

size_t ReplicaIndex::FindRecord(uint64_t chunk_offset) const {
  return std::ranges::upper_bound(records_, chunk_offset, {}, &Record::GetChunkEnd) -
         records_.begin();
}

std::optional<Block> ReplicaIndex::FindBlock(uint64_t chunk_offset) const {
  const size_t record_index = FindRecord(chunk_offset);
  if (record_index == records_.size()) return std::nullopt;
  const Record& record = records_[record_index];
  const uint64_t start =
      std::max<uint64_t>(record.chunk_offset, chunk_offset - chunk_offset % kBlockBytes);
  return Block{.file_offset = record.GetDataFileOffset() + (start - record.chunk_offset),
               .chunk_offset = start,
               .length = static_cast<uint32_t>(GetBlockLength(start, record.GetChunkEnd() - start)),
               .crc32c = GetChecksums(
                   record_index)[start / kBlockBytes - record.chunk_offset / kBlockBytes]};
}

uint64_t ReplicaIndex::FindNextBlockBoundary(uint64_t chunk_offset) const {
  const std::optional<Block> block = FindBlock(chunk_offset);
  if (!block) return kMaxChunkBytes;
  return block->chunk_offset > chunk_offset ? block->chunk_offset : block->GetChunkEnd();
}

uint64_t ReplicaIndex::GetMemoryBytes() const {
  return records_.capacity() * sizeof(Record) +
         (first_blocks_.capacity() + checksums_.capacity()) * sizeof(uint32_t);
}

}  // namespace rackfs
