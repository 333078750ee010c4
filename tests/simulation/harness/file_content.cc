#include "simulation/harness/file_content.h"

#include <algorithm>

#include "common/crc32c.h"

namespace rackfs {

DataPool::DataPool(SeededRandom& random) : bytes_(Buffer::Allocate(kSize)) {
  random.FillBytes({bytes_.data(), bytes_.size()});
}

ContentRange DataPool::DrawRange(SeededRandom& random, uint64_t length) {
  return {.pool_offset = random.GetInRange(0, kSize - length), .length = length};
}

uint32_t FileContent::ComputeCrc32c(const DataPool& pool) const {
  uint32_t crc = 0;
  for (const ContentRange& range : ranges_) {
    crc = range.is_hole ? CombineCrc32c(crc, ComputeZerosCrc32c(range.length), range.length)
                        : ExtendCrc32c(crc, pool.GetBytes(range).GetView());
  }
  return crc;
}

FileContent FileContent::GetSlice(uint64_t offset, uint64_t length) const {
  FileContent slice;
  for (const ContentRange& range : ranges_) {
    const uint64_t skipped_bytes = std::min(offset, range.length);
    offset -= skipped_bytes;
    slice.AppendRange({.pool_offset = range.is_hole ? 0 : range.pool_offset + skipped_bytes,
                       .length = std::min(range.length - skipped_bytes, length - slice.size_),
                       .is_hole = range.is_hole});
  }
  return slice;
}

void FileContent::AppendContent(const FileContent& content) {
  for (const ContentRange& range : content.ranges_) AppendRange(range);
}

void FileContent::Resize(uint64_t size) {
  *this = GetSlice(0, size);
  AppendRange({.length = size - size_, .is_hole = true});
}

void FileContent::WriteRange(uint64_t offset, const ContentRange& range) {
  const FileContent suffix = GetSlice(offset + range.length, size_);
  Resize(offset);
  AppendRange(range);
  AppendContent(suffix);
}

void FileContent::AppendRange(const ContentRange& range) {
  if (range.length == 0) return;
  ranges_.push_back(range);
  size_ += range.length;
}

}  // namespace rackfs
