#pragma once

#include <bit>
#include <cstdint>
#include <optional>

#include "common/identifiers.h"
#include "proto/common.pb.h"

namespace rackfs::metadata {

// A range of a chunk, or a hole, in 20 bytes. State snapshots store this layout as it is.
class Extent {
 public:
  Extent() = default;

  // `extent` must lie within the first kMaxChunkBytes of a chunk.
  explicit Extent(const proto::Extent& extent);

  static Extent MakeHole(uint64_t length);

  ChunkId GetChunkId() const { return ChunkId{chunk_id_high_} << 32 | chunk_id_low_; }
  bool IsHole() const { return GetChunkId() == 0; }
  uint64_t GetChunkOffset() const { return offset_and_flag_ & ~kHasCrcFlag; }
  uint64_t GetLength() const { return IsHole() ? uint64_t{crc32c_} << 32 | length_ : length_; }

  // Returns nullopt for a hole and for an extent that has been split.
  std::optional<uint32_t> GetCrc32c() const;

  // True if the extent is not empty and lies within the size limit of a chunk or file.
  bool IsValid() const;

  // Returns `length` bytes from `offset`, which is relative to the start of the extent.
  Extent GetSlice(uint64_t offset, uint64_t length) const;

  // Extends the extent by `next` and returns true if they are contiguous or both holes.
  bool TryMerge(const Extent& next);

  void Encode(proto::Extent& output) const;

 private:
  static constexpr uint32_t kHasCrcFlag = uint32_t{1} << 31;

  uint32_t chunk_id_low_ = 0;
  uint32_t chunk_id_high_ = 0;
  uint32_t offset_and_flag_ = 0;
  uint32_t length_ = 0;
  // For a hole, the high half of the length.
  uint32_t crc32c_ = 0;
};

static_assert(sizeof(Extent) == 20 && std::endian::native == std::endian::little);

}  // namespace rackfs::metadata
