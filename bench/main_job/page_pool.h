#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <random>
#include <span>
#include <string_view>
#include <vector>

namespace rackfs::main_job {

// Produces and checks streams whose 4 KiB pages are drawn from a random pool by a hash of the
// stream's key and the offset. An emulated disk stores each distinct page once.
//
// Thread ownership: immutable and thread-safe.
class PagePool {
 public:
  // NOLINTNEXTLINE(cert-msc32-c,cert-msc51-cpp): every process needs the same pool.
  PagePool() { std::ranges::generate(words_, std::mt19937_64()); }

  void GenerateBytes(uint64_t key, uint64_t offset, std::span<char> output) const {
    for (size_t index = 0; index < output.size();) {
      index += GetPageSuffix(key, offset + index).copy(&output[index], output.size() - index);
    }
  }

  bool VerifyBytes(uint64_t key, uint64_t offset, std::string_view bytes) const {
    for (size_t index = 0; index < bytes.size();) {
      const auto expected = GetPageSuffix(key, offset + index).substr(0, bytes.size() - index);
      if (!bytes.substr(index).starts_with(expected)) return false;
      index += expected.size();
    }
    return true;
  }

 private:
  static constexpr uint64_t kPageBytes = 4096;
  static constexpr uint64_t kPageCount = 16384;

  std::string_view GetPageSuffix(uint64_t key, uint64_t offset) const {
    const std::array<uint64_t, 2> input = {key, offset / kPageBytes};
    const uint64_t hash =
        std::hash<std::string_view>()({reinterpret_cast<const char*>(input.data()), sizeof(input)});
    const auto* page =
        reinterpret_cast<const char*>(words_.data()) + hash % kPageCount * kPageBytes;
    return std::string_view(page, kPageBytes).substr(offset % kPageBytes);
  }

  std::vector<uint64_t> words_ = std::vector<uint64_t>(kPageCount * kPageBytes / sizeof(uint64_t));
};

}  // namespace rackfs::main_job
