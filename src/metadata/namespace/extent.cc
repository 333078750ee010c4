#include "metadata/namespace/extent.h"

#include "common/constants.h"
#include "common/crc32c.h"

namespace rackfs::metadata {

Extent::Extent(const proto::Extent& extent)
    : chunk_id_low_(static_cast<uint32_t>(extent.chunk_id())),
      chunk_id_high_(static_cast<uint32_t>(extent.chunk_id() >> 32)),
      offset_and_flag_(static_cast<uint32_t>(extent.chunk_offset()) |
                       (extent.has_crc32c() ? kHasCrcFlag : 0)),
      length_(static_cast<uint32_t>(extent.length())),
      crc32c_(extent.crc32c()) {}

Extent Extent::MakeHole(uint64_t length) {
  Extent hole;
  hole.length_ = static_cast<uint32_t>(length);
  hole.crc32c_ = static_cast<uint32_t>(length >> 32);
  return hole;
}

std::optional<uint32_t> Extent::GetCrc32c() const {
  if ((offset_and_flag_ & kHasCrcFlag) == 0) return std::nullopt;
  return crc32c_;
}

bool Extent::IsValid() const {
  if (GetLength() == 0) return false;
  if (IsHole()) return offset_and_flag_ == 0 && GetLength() <= kMaxFileBytes;
  return GetChunkOffset() + length_ <= kMaxChunkBytes;
}

Extent Extent::GetSlice(uint64_t offset, uint64_t length) const {
  if (length == GetLength()) return *this;
  if (IsHole()) return MakeHole(length);
  Extent slice = *this;
  slice.offset_and_flag_ = static_cast<uint32_t>(GetChunkOffset() + offset);
  slice.length_ = static_cast<uint32_t>(length);
  slice.crc32c_ = 0;
  return slice;
}

bool Extent::TryMerge(const Extent& next) {
  if (GetChunkId() != next.GetChunkId()) return false;
  if (IsHole()) {
    *this = MakeHole(GetLength() + next.GetLength());
    return true;
  }
  if (GetChunkOffset() + length_ != next.GetChunkOffset()) return false;
  if (GetCrc32c() && next.GetCrc32c()) {
    crc32c_ = CombineCrc32c(crc32c_, next.crc32c_, next.length_);
  } else {
    offset_and_flag_ &= ~kHasCrcFlag;
    crc32c_ = 0;
  }
  length_ += next.length_;
  return true;
}

void Extent::Encode(proto::Extent& output) const {
  output.set_chunk_id(GetChunkId());
  output.set_chunk_offset(GetChunkOffset());
  output.set_length(GetLength());
  if (GetCrc32c()) output.set_crc32c(crc32c_);
}

}  // namespace rackfs::metadata
