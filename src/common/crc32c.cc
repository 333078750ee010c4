#include "common/crc32c.h"

#include <algorithm>
#include <array>
#include <bit>

#include <isa-l/crc.h>

namespace rackfs {
namespace {

constexpr uint32_t kReflectedPolynomial = 0x82f63b78;

// Multiplies two polynomials over GF(2), in reflected bit order, modulo the CRC polynomial.
constexpr uint32_t MultiplyPolynomials(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (int bit = 31; bit >= 0; --bit) {
    product ^= right & (0 - ((left >> bit) & 1));
    right = (right >> 1) ^ (kReflectedPolynomial & (0 - (right & 1)));
  }
  return product;
}

// kShiftFactors[n] is x^(8 * 2^n), the factor that appends 2^n zero bytes to a CRC register.
constexpr std::array<uint32_t, 64> kShiftFactors = [] {
  std::array<uint32_t, 64> factors = {uint32_t{1} << (31 - 8)};
  for (size_t index = 1; index < factors.size(); ++index) {
    factors[index] = MultiplyPolynomials(factors[index - 1], factors[index - 1]);
  }
  return factors;
}();

uint32_t ShiftRegister(uint32_t crc, uint64_t byte_count) {
  for (; byte_count != 0 && crc != 0; byte_count &= byte_count - 1) {
    crc = MultiplyPolynomials(kShiftFactors[std::countr_zero(byte_count)], crc);
  }
  return crc;
}

}  // namespace

uint32_t ExtendCrc32c(uint32_t crc, std::string_view bytes) {
  // ISA-L takes an int length and a mutable pointer, and applies no inversion.
  constexpr size_t kMaxCallBytes = size_t{1} << 30;
  crc = ~crc;
  while (!bytes.empty()) {
    const size_t length = std::min(bytes.size(), kMaxCallBytes);
    crc = crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
                      static_cast<int>(length), crc);
    bytes.remove_prefix(length);
  }
  return ~crc;
}

uint32_t CombineCrc32c(uint32_t first_crc, uint32_t second_crc, uint64_t second_length) {
  return ShiftRegister(first_crc, second_length) ^ second_crc;
}

uint32_t ComputeZerosCrc32c(uint64_t length) { return ~ShiftRegister(~uint32_t{0}, length); }

}  // namespace rackfs
