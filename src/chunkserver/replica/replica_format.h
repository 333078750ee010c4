#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "chunkserver/replica/replica_index.h"
#include "common/identifiers.h"
#include "rackfs/buffer.h"

// A replica file is a sequence of records. A sealed one ends with an index, which repeats what the
// record headers say. Headers and the index are sequences of little-endian 32-bit words:
//
//   CRC32C of the other words, magic, version, body word count, chunk id (2), file offset, body
//
// The body of a header is the chunk offset, the length and the block checksums. The body of the
// index is the length and the block checksums of each record. All padding is zero, except that the
// last word of a sealed file is the padded size of its index.

namespace rackfs {

// Exceeds the stored index of every replica.
inline constexpr uint64_t kMaxIndexBytes = 1 * kMiB;

// A seal on a full disk replaces the index with a hole of this size, which needs no space and
// distinguishes the file from a truncated one.
inline constexpr uint64_t kOmittedIndexBytes = 1;

// A writer fills the sectors ahead of small appends with this byte, so that they differ from a
// zeroed record. Releases before 0.3.0 write zeros.
inline constexpr char kFillByte = '\xff';

// No release fills ahead of a record that starts before this offset of a run of small appends.
inline constexpr uint64_t kMinSmallRunBytes = 32 * kKiB;

struct RecordHeader {
  Record record;
  std::vector<uint32_t> checksums;
};

// Returns the bytes of the record that precede its data.
std::string EncodeRecordHeader(ChunkId chunk_id, const Record& record,
                               std::span<const uint32_t> checksums);

// Returns the whole record as parts for direct I/O. Copies less than one sector of `data`.
std::vector<Buffer> EncodeRecord(ChunkId chunk_id, const Record& record,
                                 std::span<const uint32_t> checksums, const Buffer& data);

// Returns nullopt unless `sector` starts with an intact header for this chunk and file offset.
std::optional<RecordHeader> DecodeRecordHeader(ChunkId chunk_id, uint64_t file_offset,
                                               std::string_view sector);

// Returns true if `sector` starts an index, or a record of this chunk at `file_offset`.
bool StartsRecordOrIndex(ChunkId chunk_id, uint64_t file_offset, std::string_view sector);

// Returns the sectors to store at index.GetFileEnd(). `index` must have no gap.
Buffer EncodeIndex(ChunkId chunk_id, const ReplicaIndex& index);

// Returns the size of the index according to the last word of `file_tail`, or zero if invalid.
uint64_t DecodeIndexSize(std::string_view file_tail);

// Returns nullopt unless `sectors` are exactly an intact index for this chunk and file offset.
std::optional<ReplicaIndex> DecodeIndex(ChunkId chunk_id, uint64_t file_offset,
                                        std::string_view sectors);

}  // namespace rackfs
