#include "cli/bench/data_generator.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <random>

#include "common/constants.h"
#include "common/replica_digest.h"

namespace rackfs {
namespace {

constexpr size_t kSegmentBytes = 64 * kKiB;
constexpr size_t kWindowRangeBytes = 128 * kKiB;

}  // namespace

DataGenerator::DataGenerator(uint64_t seed) : pool_(kWindowRangeBytes + kSegmentBytes) {
  std::ranges::generate(pool_, std::mt19937_64(seed));
}

Buffer DataGenerator::GenerateBytes(uint64_t stream_key, uint64_t offset, size_t length) const {
  Buffer buffer = Buffer::Allocate(length);
  FillBytes(stream_key, offset, {buffer.data(), length});
  return buffer;
}

bool DataGenerator::VerifyBytes(uint64_t stream_key, uint64_t offset,
                                std::string_view bytes) const {
  std::array<char, 16 * kKiB> expected;
  for (size_t index = 0; index < bytes.size(); index += expected.size()) {
    const size_t length = std::min(expected.size(), bytes.size() - index);
    FillBytes(stream_key, offset + index, {expected.data(), length});
    if (std::memcmp(expected.data(), bytes.data() + index, length) != 0) return false;
  }
  return true;
}

// Each segment is the sum of two windows of the random pool, at offsets drawn for that segment.
void DataGenerator::FillBytes(uint64_t stream_key, uint64_t offset, std::span<char> output) const {
  while (!output.empty()) {
    const uint64_t hash = HashReplica(stream_key, offset / kSegmentBytes);
    const size_t start = offset % kSegmentBytes;
    const size_t length = std::min(output.size(), kSegmentBytes - start);
    const char* first = pool_.data() + hash % kWindowRangeBytes + start;
    const char* second = pool_.data() + (hash >> 24) % kWindowRangeBytes + start;
    const auto mask = static_cast<char>(hash >> 56);
    std::transform(first, first + length, second, output.data(), [mask](char left, char right) {
      return static_cast<char>(left + (right ^ mask));
    });
    offset += length;
    output = output.subspan(length);
  }
}

}  // namespace rackfs
