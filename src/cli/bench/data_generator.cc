#include "cli/bench/data_generator.h"

#include <algorithm>
#include <random>

#include "common/constants.h"
#include "common/replica_digest.h"

namespace rackfs {
namespace {

constexpr size_t kSegmentBytes = 64 * kKiB;
constexpr size_t kWindowRangeBytes = 128 * kKiB;

// Each segment is the sum of two windows of the random pool, at offsets drawn for that segment.
struct Segment {
  char GetByte(size_t index) const {
    return static_cast<char>(first[index] + (second[index] ^ mask));
  }

  const char* first;
  const char* second;
  char mask;
  size_t length;
};

// Returns the rest of the segment that contains `offset`, cut at `max_length`.
Segment LocateSegment(const std::vector<char>& pool, uint64_t stream_key, uint64_t offset,
                      size_t max_length) {
  const uint64_t hash = HashReplica(stream_key, offset / kSegmentBytes);
  const size_t start = offset % kSegmentBytes;
  return {.first = pool.data() + hash % kWindowRangeBytes + start,
          .second = pool.data() + (hash >> 24) % kWindowRangeBytes + start,
          .mask = static_cast<char>(hash >> 56),
          .length = std::min(max_length, kSegmentBytes - start)};
}

template <typename Loop>
[[gnu::target("avx512bw"), gnu::flatten]] auto RunWithAvx512(Loop loop) {
  return loop();
}

// With SSE2 alone, `loop` limits the stream that one thread produces or consumes. The attribute
// target_clones would crash under ThreadSanitizer.
template <typename Loop>
auto RunVectorized(Loop loop) {
  return __builtin_cpu_supports("avx512bw") ? RunWithAvx512(loop) : loop();
}

[[gnu::always_inline]] inline void FillSegment(Segment segment, char* output) {
  for (size_t index = 0; index < segment.length; ++index) output[index] = segment.GetByte(index);
}

[[gnu::always_inline]] inline bool MatchesSegment(Segment segment, const char* bytes) {
  char difference = 0;
  for (size_t index = 0; index < segment.length; ++index) {
    difference = static_cast<char>(difference | (bytes[index] ^ segment.GetByte(index)));
  }
  return difference == 0;
}

}  // namespace

DataGenerator::DataGenerator(uint64_t seed) : pool_(kWindowRangeBytes + kSegmentBytes) {
  std::ranges::generate(pool_, std::mt19937_64(seed));
}

Buffer DataGenerator::GenerateBytes(uint64_t stream_key, uint64_t offset, size_t length) const {
  Buffer buffer = Buffer::Allocate(length);
  for (size_t index = 0; index < length;) {
    const Segment segment = LocateSegment(pool_, stream_key, offset + index, length - index);
    RunVectorized([&] { FillSegment(segment, buffer.data() + index); });
    index += segment.length;
  }
  return buffer;
}

bool DataGenerator::VerifyBytes(uint64_t stream_key, uint64_t offset,
                                std::string_view bytes) const {
  for (size_t index = 0; index < bytes.size();) {
    const Segment segment = LocateSegment(pool_, stream_key, offset + index, bytes.size() - index);
    if (!RunVectorized([&] { return MatchesSegment(segment, bytes.data() + index); })) return false;
    index += segment.length;
  }
  return true;
}

}  // namespace rackfs
