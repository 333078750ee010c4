#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "rackfs/buffer.h"
#include "runtime/simulated/seeded_random.h"

namespace rackfs {

// A range of a DataPool, or zeros.
struct ContentRange {
  auto operator<=>(const ContentRange&) const = default;

  uint64_t pool_offset = 0;
  uint64_t length = 0;
  bool is_hole = false;
};

// The random bytes from which the workloads take all their data, so that none is copied.
class DataPool {
 public:
  static constexpr uint64_t kSize = 4 << 20;

  explicit DataPool(SeededRandom& random);

  // Returns a range of `length` bytes, at most kSize, at a random offset.
  static ContentRange DrawRange(SeededRandom& random, uint64_t length);

  // `range` must not be a hole.
  Buffer GetBytes(const ContentRange& range) const {
    return bytes_.Slice(range.pool_offset, range.length);
  }

 private:
  Buffer bytes_;
};

// The expected content of a file, as a cheaply copyable list of ranges.
class FileContent {
 public:
  FileContent() = default;
  explicit FileContent(const ContentRange& range) { AppendRange(range); }

  auto operator<=>(const FileContent&) const = default;

  uint64_t GetSize() const { return size_; }
  uint32_t ComputeCrc32c(const DataPool& pool) const;

  // Returns the bytes at `offset`, cut at the end of the content.
  FileContent GetSlice(uint64_t offset, uint64_t length) const;

  void AppendContent(const FileContent& content);

  // Both methods fill a gap after the end with zeros.
  void Resize(uint64_t size);
  void WriteRange(uint64_t offset, const ContentRange& range);

 private:
  void AppendRange(const ContentRange& range);

  std::vector<ContentRange> ranges_;
  uint64_t size_ = 0;
};

}  // namespace rackfs
