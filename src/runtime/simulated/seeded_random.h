#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <span>
#include <string>

#include "common/clock.h"

namespace rackfs {

// The SplitMix64 generator, with distributions that are identical on every standard library.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}

  uint64_t GetBits();

  // Returns a uniform value in [0, bound). `bound` must be positive.
  uint64_t GetBelow(uint64_t bound) { return GetBits() % bound; }

  // Return a uniform value in [minimum, maximum].
  uint64_t GetInRange(uint64_t minimum, uint64_t maximum) {
    return minimum + GetBelow(maximum - minimum + 1);
  }
  Duration GetDuration(Duration minimum, Duration maximum) {
    return Duration(GetInRange(minimum.count(), maximum.count()));
  }

  // Returns a value in [1, maximum] whose bit width is uniform, so that every magnitude occurs.
  uint64_t GetLogUniform(uint64_t maximum);

  // Returns a uniform value in [0, 1).
  double GetFraction() { return static_cast<double>(GetBits() >> 11) * 0x1p-53; }

  bool DrawBernoulli(double probability) { return probability > 0 && GetFraction() < probability; }

  // `elements` must not be empty.
  template <typename Range>
  auto& ChooseElement(Range& elements) {
    return *std::next(std::begin(elements), GetBelow(std::size(elements)));
  }
  template <typename T>
  T ChooseValue(std::initializer_list<T> values) {
    return ChooseElement(values);
  }

  void FillBytes(std::span<char> bytes);
  std::string GetBytes(size_t length);

  // Inverts one bit of `bytes`, which must not be empty.
  void FlipBit(std::span<char> bytes);

 private:
  uint64_t state_;
};

}  // namespace rackfs
