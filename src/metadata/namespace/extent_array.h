#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>

#include "metadata/namespace/extent.h"

namespace rackfs::metadata {

// The extents of one segment. A single extent needs no allocation, and several have one of their
// exact size: spare capacity would leave about a quarter of the memory of all extents unused.
class alignas(Extent*) ExtentArray {
 public:
  ExtentArray() = default;
  explicit ExtentArray(std::span<const Extent> extents) : ExtentArray(extents, extents.size()) {}
  ExtentArray(const ExtentArray& other) : ExtentArray(other.GetView()) {}
  ExtentArray(ExtentArray&& other) noexcept { Swap(other); }
  ExtentArray& operator=(ExtentArray other) noexcept {
    Swap(other);
    return *this;
  }
  ~ExtentArray() {
    if (count_ > 1) delete[] GetData();
  }

  std::span<const Extent> GetView() const { return {GetData(), count_}; }
  size_t GetCount() const { return count_; }
  bool HasHole() const { return has_hole_; }

  // Merges `extent` into the last one, which must exist, if Extent::TryMerge() allows that.
  bool TryMerge(const Extent& extent) { return GetData()[count_ - 1].TryMerge(extent); }

  void AppendExtent(const Extent& extent) {
    ExtentArray result(GetView(), count_ + 1);
    result.GetData()[count_] = extent;
    result.has_hole_ |= extent.IsHole();
    Swap(result);
  }

 private:
  // The extents after `prefix` are empty.
  ExtentArray(std::span<const Extent> prefix, size_t count)
      : count_(static_cast<uint16_t>(count)),
        has_hole_(std::ranges::any_of(prefix, &Extent::IsHole)) {
    if (count > 1) {
      const Extent* const data = new Extent[count];
      std::memcpy(static_cast<void*>(&storage_), static_cast<const void*>(&data), sizeof(void*));
    }
    std::ranges::copy(prefix, GetData());
  }

  Extent* GetData() const {
    auto* data = const_cast<Extent*>(&storage_);
    if (count_ > 1) std::memcpy(static_cast<void*>(&data), &storage_, sizeof(void*));
    return data;
  }

  void Swap(ExtentArray& other) {
    std::swap(storage_, other.storage_);
    std::swap(count_, other.count_);
    std::swap(has_hole_, other.has_hole_);
  }

  // The only extent, or the address of all in its first bytes.
  Extent storage_;
  uint16_t count_ = 0;
  bool has_hole_ = false;
};

static_assert(sizeof(ExtentArray) == 24);

}  // namespace rackfs::metadata
