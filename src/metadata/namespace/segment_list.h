#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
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
  SegmentList() = default;
  SegmentList(const SegmentList& other) : only_reference_(other.only_reference_) {
    if (SharedReferences* shared = GetShared()) shared->owner_count.fetch_add(1);
  }
  SegmentList(SegmentList&& other) noexcept { Swap(other); }
  SegmentList& operator=(SegmentList other) noexcept {
    Swap(other);
    return *this;
  }
  ~SegmentList() {
    SharedReferences* const shared = GetShared();
    if (shared != nullptr && shared->owner_count.fetch_sub(1) == 1) delete shared;
  }

  std::span<const SegmentReference> GetReferences() const {
    if (const SharedReferences* shared = GetShared()) return shared->references;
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
  struct SharedReferences {
    std::vector<SegmentReference> references;
    std::atomic<uint32_t> owner_count = 1;
  };

  static constexpr SegmentSlot kSharedSlot = UINT32_MAX;

  explicit SegmentList(const SegmentReference& reference) : only_reference_(reference) {}

  SharedReferences* GetShared() const {
    if (only_reference_.slot != kSharedSlot) return nullptr;
    return std::bit_cast<SharedReferences*>(only_reference_.end_offset);
  }

  void Swap(SegmentList& other) {
    std::swap(only_reference_.end_offset, other.only_reference_.end_offset);
    std::swap(only_reference_.slot, other.only_reference_.slot);
  }

  std::vector<SegmentReference>& UnshareReferences();

  // With kSharedSlot, `end_offset` is the address of the SharedReferences.
  [[no_unique_address]] SegmentReference only_reference_;
};

}  // namespace rackfs::metadata
