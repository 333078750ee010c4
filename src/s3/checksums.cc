#include "s3/checksums.h"

#include <immintrin.h>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <boost/crc.hpp>
#include <isa-l/crc.h>

#include "common/check.h"
#include "common/crc32c.h"
#include "s3/errors.h"

namespace rackfs::s3 {
namespace {

// Arithmetic modulo a CRC polynomial. Values are reflected: the highest bit is the term x^0.
struct CrcField {
  constexpr uint64_t GetOne() const { return uint64_t{1} << (8 * byte_count - 1); }

  constexpr uint64_t MultiplyPolynomials(uint64_t left, uint64_t right) const {
    uint64_t product = 0;
    for (uint64_t term = GetOne(); term != 0; term >>= 1) {
      if ((left & term) != 0) product ^= right;
      right = (right >> 1) ^ ((right & 1) != 0 ? polynomial : 0);
    }
    return product;
  }

  // Returns x^`exponent`.
  constexpr uint64_t ComputePower(uint64_t exponent) const {
    uint64_t power = GetOne();
    for (uint64_t base = GetOne() >> 1; exponent != 0; exponent >>= 1) {
      if ((exponent & 1) != 0) power = MultiplyPolynomials(power, base);
      base = MultiplyPolynomials(base, base);
    }
    return power;
  }

  uint64_t polynomial;
  size_t byte_count;
};

constexpr CrcField GetCrcField(Algorithm algorithm) {
  if (algorithm == Algorithm::kCrc64Nvme) return {0x9a6c9329ac4bc9b5, 8};
  return {algorithm == Algorithm::kCrc32 ? 0xedb88320 : 0x82f63b78, 4};
}

uint64_t ExtendCrc64WithTable(uint64_t crc, std::string_view bytes) {
  boost::crc_optimal<64, 0xad93d23594c93659, 0, ~uint64_t{0}, true, true> calculator(
      __builtin_bitreverse64(~crc));
  calculator.process_bytes(bytes.data(), bytes.size());
  return calculator.checksum();
}

// ISA-L 2.30 lacks this polynomial, and the table is slower than MD5. This folds all 16-byte blocks
// into one that has the same remainder. `bytes` has at least one block.
__attribute__((target("pclmul"))) uint64_t ExtendCrc64WithFolding(uint64_t crc,
                                                                  std::string_view bytes) {
  // A reflected carry-less product has an extra factor x, so the exponents are one lower.
  constexpr uint64_t kLowFactor = GetCrcField(Algorithm::kCrc64Nvme).ComputePower(191);
  constexpr uint64_t kHighFactor = GetCrcField(Algorithm::kCrc64Nvme).ComputePower(127);
  const __m128i factors = _mm_set_epi64x(kHighFactor, kLowFactor);
  const auto take_block = [&bytes] {
    const __m128i block = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes.data()));
    bytes.remove_prefix(sizeof(block));
    return block;
  };
  __m128i state = take_block() ^ _mm_set_epi64x(0, ~crc);
  while (bytes.size() >= sizeof(state)) {
    state = _mm_clmulepi64_si128(state, factors, 0x00) ^
            _mm_clmulepi64_si128(state, factors, 0x11) ^ take_block();
  }
  const std::string_view state_bytes(reinterpret_cast<const char*>(&state), sizeof(state));
  return ExtendCrc64WithTable(ExtendCrc64WithTable(~uint64_t{0}, state_bytes), bytes);
}

std::string EncodeCrc(Algorithm algorithm, uint64_t crc) {
  std::string digest(GetCrcField(algorithm).byte_count, '\0');
  for (auto byte = digest.rbegin(); byte != digest.rend(); ++byte, crc >>= 8) *byte = crc;
  return digest;
}

uint64_t DecodeCrc(std::string_view digest) {
  uint64_t crc = 0;
  for (const char byte : digest) crc = crc << 8 | static_cast<uint8_t>(byte);
  return crc;
}

// Fetching an implementation takes a global lock, so it is done once.
const EVP_MD* GetMessageDigest(Algorithm algorithm) {
  static const std::array kDigests = {EVP_MD_fetch(nullptr, "MD5", nullptr),
                                      EVP_MD_fetch(nullptr, "SHA1", nullptr),
                                      EVP_MD_fetch(nullptr, "SHA256", nullptr)};
  return kDigests.at(static_cast<size_t>(algorithm));
}

}  // namespace

std::string GetAlgorithmName(Algorithm algorithm) {
  constexpr std::array kNames = {"MD5", "SHA1", "SHA256", "CRC32", "CRC32C", "CRC64NVME"};
  return kNames.at(static_cast<size_t>(algorithm));
}

std::string GetChecksumHeaderName(Algorithm algorithm) {
  return "x-amz-checksum-" + absl::AsciiStrToLower(GetAlgorithmName(algorithm));
}

absl::StatusOr<Algorithm> ParseAlgorithm(const std::string& name) {
  for (const Algorithm algorithm : kChecksumAlgorithms) {
    if (absl::EqualsIgnoreCase(name, GetAlgorithmName(algorithm))) return algorithm;
  }
  return MakeNotImplementedError("the checksum algorithm " + name);
}

bool IsCrc(Algorithm algorithm) { return algorithm >= Algorithm::kCrc32; }

Hasher::Hasher(Algorithm algorithm) : algorithm_(algorithm) {
  if (IsCrc(algorithm)) return;
  context_.reset(EVP_MD_CTX_new());
  RACKFS_CHECK(EVP_DigestInit_ex(context_.get(), GetMessageDigest(algorithm), nullptr) == 1);
}

void Hasher::AddBytes(std::string_view bytes) {
  if (bytes.empty()) return;
  if (context_) {
    RACKFS_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  } else if (algorithm_ == Algorithm::kCrc32) {
    crc_ = crc32_gzip_refl(crc_, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  } else if (algorithm_ == Algorithm::kCrc32c) {
    crc_ = ExtendCrc32c(crc_, bytes);
  } else if (bytes.size() >= sizeof(__m128i) && __builtin_cpu_supports("pclmul")) {
    crc_ = ExtendCrc64WithFolding(crc_, bytes);
  } else {
    crc_ = ExtendCrc64WithTable(crc_, bytes);
  }
}

std::string Hasher::FinishDigest() {
  if (!context_) return EncodeCrc(algorithm_, crc_);
  std::string digest(EVP_MD_CTX_get_size(context_.get()), '\0');
  RACKFS_CHECK(
      EVP_DigestFinal_ex(context_.get(), reinterpret_cast<uint8_t*>(digest.data()), nullptr) == 1);
  return digest;
}

std::string ComputeDigest(Algorithm algorithm, std::string_view bytes) {
  Hasher hasher(algorithm);
  hasher.AddBytes(bytes);
  return hasher.FinishDigest();
}

std::string ComputeHexDigest(Algorithm algorithm, std::string_view bytes) {
  return absl::BytesToHexString(ComputeDigest(algorithm, bytes));
}

std::string CombineCrcDigests(Algorithm algorithm, std::string_view first, std::string_view second,
                              uint64_t second_length) {
  const CrcField field = GetCrcField(algorithm);
  const uint64_t shifted_crc =
      field.MultiplyPolynomials(DecodeCrc(first), field.ComputePower(8 * second_length));
  return EncodeCrc(algorithm, shifted_crc ^ DecodeCrc(second));
}

}  // namespace rackfs::s3
