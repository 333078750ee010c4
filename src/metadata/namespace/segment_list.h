#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace rackfs::metadata {

using SegmentSlot = uint32_t;

struct SegmentReference {
  // The file offset after the last byte of the segment. Always positive.
  uint64_t end_offset = 0;
  SegmentSlot slot = 0;
};

// The segments of one file. A single segment needs no allocation, and the copies of a longer list
// share their memory until one of them changes.
//
// Thread ownership: other threads may read and destroy copies.
class SegmentList {
 public:
  std::span<const SegmentReference> GetReferences() const {
    if (references_) return *references_;
    return {&only_reference_, only_reference_.end_offset > 0 ? 1U : 0U};
  }
  size_t GetCount() const { return GetReferences().size(); }
  const SegmentReference& operator[](size_t index) const { return GetReferences()[index]; }

  // The list must not be empty.
  const SegmentReference& GetLast() const { return GetReferences().back(); }
  SegmentReference& GetMutableLast();

  void AppendReference(const SegmentReference& reference) {
    ReplaceRange(GetCount(), GetCount(), {&reference, 1});
  }
  // Replaces the references in [first_index, end_index).
  void ReplaceRange(size_t first_index, size_t end_index,
                    std::span<const SegmentReference> references);

 private:
  std::vector<SegmentReference>& UnshareReferences();

  SegmentReference only_reference_;
  std::shared_ptr<std::vector<SegmentReference>> references_;
};

}  // namespace rackfs::metadata
