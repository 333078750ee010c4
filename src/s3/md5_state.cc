#include "s3/md5_state.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace rackfs::s3 {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kBlockWordCount = 16;
constexpr size_t kMd5BlockBytes = kBlockWordCount * sizeof(uint32_t);

// Element i is the integer part of 2^32 * |sin(i + 1)|.
constexpr std::array<uint32_t, 64> kStepConstants = {
    0xd76aa478, 0xe8c7b756, 0x242070db, 0xc1bdceee, 0xf57c0faf, 0x4787c62a, 0xa8304613, 0xfd469501,
    0x698098d8, 0x8b44f7af, 0xffff5bb1, 0x895cd7be, 0x6b901122, 0xfd987193, 0xa679438e, 0x49b40821,
    0xf61e2562, 0xc040b340, 0x265e5a51, 0xe9b6c7aa, 0xd62f105d, 0x02441453, 0xd8a1e681, 0xe7d3fbc8,
    0x21e1cde6, 0xc33707d6, 0xf4d50d87, 0x455a14ed, 0xa9e3e905, 0xfcefa3f8, 0x676f02d9, 0x8d2a4c8a,
    0xfffa3942, 0x8771f681, 0x6d9d6122, 0xfde5380c, 0xa4beea44, 0x4bdecfa9, 0xf6bb4b60, 0xbebfbc70,
    0x289b7ec6, 0xeaa127fa, 0xd4ef3085, 0x04881d05, 0xd9d4d039, 0xe6db99e5, 0x1fa27cf8, 0xc4ac5665,
    0xf4292244, 0x432aff97, 0xab9423a7, 0xfc93a039, 0x655b59c3, 0x8f0ccc92, 0xffeff47d, 0x85845dd1,
    0x6fa87e4f, 0xfe2ce6e0, 0xa3014314, 0x4e0811a1, 0xf7537e82, 0xbd3af235, 0x2ad7d2bb, 0xeb86d391};
// For each round, and each step modulo 4.
constexpr std::array<std::array<int, 4>, 4> kRotations = {
    {{7, 12, 17, 22}, {5, 9, 14, 20}, {4, 11, 16, 23}, {6, 10, 15, 21}}};

using LaneVector [[gnu::vector_size(Md5State::kMaxLaneCount * sizeof(uint32_t))]] = uint32_t;

// `Word` is uint32_t or LaneVector.
template <typename Word>
[[gnu::always_inline]] inline void CompressBlock(std::array<Word, 4>& state,
                                                 const std::array<Word, kBlockWordCount>& block) {
  Word a = state[0], b = state[1], c = state[2], d = state[3];
#pragma clang loop unroll(full)
  for (size_t step = 0; step < kStepConstants.size(); ++step) {
    const size_t round = step / kBlockWordCount;
    const size_t index = std::array{step, 5 * step + 1, 3 * step + 5, 7 * step}[round];
    Word sum = a + block[index % kBlockWordCount] + kStepConstants[step];
    if (round == 1) sum += c & ~d;
    // Only `b` is the result of the previous step. The compiler must not add other terms after it.
    if constexpr (std::is_integral_v<Word>) __asm__("" : "+r"(sum));
    if (round == 0) sum += d ^ (b & (c ^ d));
    if (round == 1) sum += b & d;
    if (round == 2) sum += b ^ (c ^ d);
    if (round == 3) sum += c ^ (b | ~d);
    const int rotation = kRotations[round][step % 4];
    a = d;
    d = c;
    c = b;
    b += sum << rotation | sum >> (32 - rotation);
  }
  state = {state[0] + a, state[1] + b, state[2] + c, state[3] + d};
}

// Adds `byte_count` bytes at each of `inputs`, in whole blocks.
[[gnu::target("avx512f")]] void CompressLanes(
    std::array<LaneVector, 4>& state,
    const std::array<const char*, Md5State::kMaxLaneCount>& inputs, size_t byte_count) {
  for (size_t offset = 0; offset < byte_count; offset += kMd5BlockBytes) {
    std::array<LaneVector, kBlockWordCount> block;
#pragma clang loop unroll(full)
    for (size_t lane = 0; lane < inputs.size(); ++lane) {
      std::memcpy(&block[lane], inputs[lane] + offset, kMd5BlockBytes);
    }
    // Four perfect shuffles transpose the matrix, so that each vector has one word of every lane.
#pragma clang loop unroll(full)
    for (int pass = 0; pass < 4; ++pass) {
      const std::array rows = block;
#pragma clang loop unroll(full)
      for (size_t row = 0; row < 8; ++row) {
        block[2 * row] = __builtin_shufflevector(rows[row], rows[row + 8], 0, 16, 1, 17, 2, 18, 3,
                                                 19, 4, 20, 5, 21, 6, 22, 7, 23);
        block[2 * row + 1] = __builtin_shufflevector(rows[row], rows[row + 8], 8, 24, 9, 25, 10, 26,
                                                     11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
      }
    }
    CompressBlock(state, block);
  }
}

}  // namespace

bool Md5State::HasVectorLanes() { return __builtin_cpu_supports("avx512f"); }

void Md5State::AddLanes(std::span<Lane> lanes) {
  const auto add_prefix = [](Lane& lane, size_t max_bytes) {
    const std::string_view prefix = lane.bytes.substr(0, max_bytes);
    lane.state->AddBytes(prefix);
    lane.bytes.remove_prefix(prefix.size());
  };
  if (lanes.size() == 1 || !HasVectorLanes()) {
    for (Lane& lane : lanes) add_prefix(lane, lane.bytes.size());
    return;
  }
  size_t byte_count = SIZE_MAX;
  for (Lane& lane : lanes) {
    add_prefix(lane, (kMd5BlockBytes - lane.state->partial_block_.size()) % kMd5BlockBytes);
    byte_count = std::min(byte_count, lane.bytes.size() / kMd5BlockBytes * kMd5BlockBytes);
  }
  std::array<LaneVector, 4> vectors = {};
  std::array<const char*, kMaxLaneCount> inputs;
  // The results of unused lanes are discarded.
  inputs.fill(lanes.front().bytes.data());
  for (size_t index = 0; index < lanes.size(); ++index) {
    inputs[index] = lanes[index].bytes.data();
    for (size_t word = 0; word < 4; ++word) vectors[word][index] = lanes[index].state->words_[word];
  }
  CompressLanes(vectors, inputs, byte_count);
  for (size_t index = 0; index < lanes.size(); ++index) {
    Lane& lane = lanes[index];
    for (size_t word = 0; word < 4; ++word) lane.state->words_[word] = vectors[word][index];
    lane.state->byte_count_ += byte_count;
    lane.bytes.remove_prefix(byte_count);
    if (lane.bytes.size() < kMd5BlockBytes) add_prefix(lane, lane.bytes.size());
  }
}

void Md5State::AddBytes(std::string_view bytes) {
  const auto add_blocks = [this](std::string_view& blocks) {
    std::array words = words_;
    for (; blocks.size() >= kMd5BlockBytes; blocks.remove_prefix(kMd5BlockBytes)) {
      std::array<uint32_t, kBlockWordCount> block;
      std::memcpy(block.data(), blocks.data(), kMd5BlockBytes);
      CompressBlock(words, block);
    }
    words_ = words;
  };
  byte_count_ += bytes.size();
  if (!partial_block_.empty()) {
    const std::string_view prefix = bytes.substr(0, kMd5BlockBytes - partial_block_.size());
    bytes.remove_prefix(prefix.size());
    std::string_view block = partial_block_.append(prefix);
    add_blocks(block);
    if (!block.empty()) return;
  }
  add_blocks(bytes);
  partial_block_ = bytes;
}

std::string Md5State::FinishDigest() {
  const uint64_t bit_count = 8 * byte_count_;
  std::string padding = "\x80";
  padding.append(
      (2 * kMd5BlockBytes - sizeof(bit_count) - 1 - partial_block_.size()) % kMd5BlockBytes, '\0');
  AddBytes(padding.append(reinterpret_cast<const char*>(&bit_count), sizeof(bit_count)));
  return {reinterpret_cast<const char*>(words_.data()), sizeof(words_)};
}

}  // namespace rackfs::s3
