#include "runtime/simulated/seeded_random.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace rackfs {

uint64_t SeededRandom::GetBits() {
  uint64_t bits = state_ += 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

uint64_t SeededRandom::GetLogUniform(uint64_t maximum) {
  const uint64_t minimum = uint64_t{1} << GetBelow(std::bit_width(maximum));
  return GetInRange(minimum, std::min(maximum, minimum * 2 - 1));
}

void SeededRandom::FillBytes(std::span<char> bytes) {
  // A local generator stays in a register, which `state_` cannot because `bytes` may alias it.
  SeededRandom generator(GetBits());
  for (; bytes.size() >= sizeof(uint64_t); bytes = bytes.subspan(sizeof(uint64_t))) {
    const uint64_t bits = generator.GetBits();
    std::memcpy(bytes.data(), &bits, sizeof(bits));
  }
  for (char& byte : bytes) byte = static_cast<char>(generator.GetBits());
}

std::string SeededRandom::GetBytes(size_t length) {
  std::string bytes(length, '\0');
  FillBytes(bytes);
  return bytes;
}

void SeededRandom::FlipBit(std::span<char> bytes) {
  char& byte = ChooseElement(bytes);
  byte = static_cast<char>(byte ^ (1 << GetBelow(8)));
}

}  // namespace rackfs
