#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>

namespace rackfs::metadata {

// A string of 30 bytes without alignment, which fills the padding of an Inode. A text of up to
// kInlineBytes needs no allocation, and a longer one has an allocation of its exact size.
class InodeName {
 public:
  static constexpr size_t kInlineBytes = 29;

  InodeName() = default;
  explicit InodeName(std::string_view text);
  InodeName(const InodeName& other) : InodeName(other.GetView()) {}
  InodeName(InodeName&& other) noexcept
      : inline_size_(std::exchange(other.inline_size_, 0)), bytes_(other.bytes_) {}
  InodeName& operator=(InodeName other) noexcept {
    std::swap(inline_size_, other.inline_size_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~InodeName() {
    if (!IsInline()) delete[] GetAllocation().data;
  }

  std::string_view GetView() const {
    if (IsInline()) return {bytes_.data(), inline_size_};
    const Allocation allocation = GetAllocation();
    return {allocation.data, allocation.size};
  }

  size_t GetAllocatedBytes() const { return IsInline() ? 0 : GetAllocation().size; }

 private:
  struct Allocation {
    char* data;
    size_t size;
  };
  // The end of `bytes_` is aligned within an Inode, as LeakSanitizer requires of a pointer.
  static constexpr size_t kAllocationOffset = kInlineBytes - sizeof(Allocation);

  bool IsInline() const { return inline_size_ <= kInlineBytes; }

  Allocation GetAllocation() const {
    Allocation allocation{};
    std::memcpy(&allocation, &bytes_[kAllocationOffset], sizeof(allocation));
    return allocation;
  }

  uint8_t inline_size_ = 0;
  std::array<char, kInlineBytes> bytes_ = {};
};

inline InodeName::InodeName(std::string_view text) {
  if (text.size() <= kInlineBytes) {
    inline_size_ = static_cast<uint8_t>(text.copy(bytes_.data(), text.size()));
    return;
  }
  inline_size_ = UINT8_MAX;
  const Allocation allocation = {new char[text.size()], text.size()};
  text.copy(allocation.data, text.size());
  std::memcpy(&bytes_[kAllocationOffset], &allocation, sizeof(allocation));
}

}  // namespace rackfs::metadata
