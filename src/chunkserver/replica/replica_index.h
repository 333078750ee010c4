#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/constants.h"
#include "rackfs/buffer.h"

namespace rackfs {

inline constexpr uint64_t kSectorBytes = Buffer::kAlignment;

// Bounds the index and the padding of a replica that receives many tiny appends.
inline constexpr size_t kMaxRecordCount = 32768;

// Bounds every replica file, so that file offsets fit in 32 bits.
inline constexpr uint64_t kMaxReplicaFileBytes = 2 * kMaxChunkBytes;

constexpr uint64_t RoundDownToSector(uint64_t bytes) { return bytes - bytes % kSectorBytes; }
constexpr uint64_t RoundUpToSector(uint64_t bytes) {
  return RoundDownToSector(bytes + kSectorBytes - 1);
}

// The position of one append in a replica file: a header and `length` bytes of the chunk, padded to
// whole sectors. Data that fits shares the header's sector; other data starts at the next sector.
struct Record {
  static constexpr uint64_t kInlineHeaderBytes = 64;

  uint32_t file_offset = 0;
  uint32_t chunk_offset = 0;
  uint32_t length = 0;

  uint64_t GetHeaderBytes() const {
    return length <= kSectorBytes - kInlineHeaderBytes ? kInlineHeaderBytes : kSectorBytes;
  }
  uint64_t GetDataFileOffset() const { return file_offset + GetHeaderBytes(); }
  uint64_t GetFileEnd() const { return RoundUpToSector(GetDataFileOffset() + length); }
  uint64_t GetChunkEnd() const { return uint64_t{chunk_offset} + length; }
  uint64_t GetBlockCount() const {
    return (GetChunkEnd() - 1) / kBlockBytes - chunk_offset / kBlockBytes + 1;
  }

  bool operator==(const Record&) const = default;
};

// The part of a record that one checksum covers.
struct Block {
  uint64_t file_offset = 0;
  uint64_t chunk_offset = 0;
  uint32_t length = 0;
  uint32_t crc32c = 0;

  uint64_t GetFileEnd() const { return file_offset + length; }
  uint64_t GetChunkEnd() const { return chunk_offset + length; }
};

// The records of a replica in chunk offset order, with their block checksums. The index has a gap
// where a record header is damaged.
class ReplicaIndex {
 public:
  // `record` must not be empty and must lie beyond all other records.
  void AddRecord(const Record& record, std::span<const uint32_t> checksums);

  // Returns the position of an append of `length` bytes.
  Record GetNextRecord(uint64_t length) const;

  // Removes the records that start at or beyond `chunk_length`.
  void Truncate(uint64_t chunk_length);

  const std::vector<Record>& GetRecords() const { return records_; }
  std::span<const uint32_t> GetChecksums(size_t record_index) const;

  // Returns the index of the first record that ends beyond `chunk_offset`, or the record count.
  size_t FindRecord(uint64_t chunk_offset) const;

  // Returns the first block that ends beyond `chunk_offset`. After a gap it starts beyond it too.
  std::optional<Block> FindBlock(uint64_t chunk_offset) const;

  // False within a gap and beyond the last record.
  bool ContainsOffset(uint64_t chunk_offset) const {
    const std::optional<Block> block = FindBlock(chunk_offset);
    return block && block->chunk_offset <= chunk_offset;
  }

  // Returns the end of the block or gap that contains `chunk_offset`. The gap after the last record
  // ends at kMaxChunkBytes.
  uint64_t FindNextBlockBoundary(uint64_t chunk_offset) const;

  uint64_t GetChunkEnd() const { return records_.empty() ? 0 : records_.back().GetChunkEnd(); }
  uint64_t GetFileEnd() const { return records_.empty() ? 0 : records_.back().GetFileEnd(); }
  uint64_t GetMemoryBytes() const;

 private:
  std::vector<Record> records_;
  // For each record, the index in `checksums_` of its first block.
  std::vector<uint32_t> first_blocks_;
  std::vector<uint32_t> checksums_;
};

}  // namespace rackfs
