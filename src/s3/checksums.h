#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>
#include <openssl/evp.h>

// The hash functions of S3. Digests are raw bytes; those of CRCs are big-endian.

namespace rackfs::s3 {

enum class Algorithm { kMd5, kSha1, kSha256, kCrc32, kCrc32c, kCrc64Nvme };

// The algorithms that have an x-amz-checksum-* header.
inline constexpr std::array kChecksumAlgorithms = {Algorithm::kSha1, Algorithm::kSha256,
                                                   Algorithm::kCrc32, Algorithm::kCrc32c,
                                                   Algorithm::kCrc64Nvme};

// Returns a name such as "CRC32C".
std::string GetAlgorithmName(Algorithm algorithm);
// Returns a name such as "x-amz-checksum-crc32c".
std::string GetChecksumHeaderName(Algorithm algorithm);
// Accepts the names of kChecksumAlgorithms in any case.
absl::StatusOr<Algorithm> ParseAlgorithm(const std::string& name);
bool IsCrc(Algorithm algorithm);

inline const char* GetChecksumTypeName(bool is_composite) {
  return is_composite ? "COMPOSITE" : "FULL_OBJECT";
}

// A checksum as S3 reports it: in base64, followed by "-N" if it is composed from N parts.
struct Checksum {
  bool operator==(const Checksum&) const = default;
  bool IsComposite() const { return value.find('-') != std::string::npos; }
  Checksum RemovePartCount() const { return {algorithm, value.substr(0, value.find('-'))}; }

  Algorithm algorithm;
  std::string value;
};

class Hasher {
 public:
  explicit Hasher(Algorithm algorithm);

  void AddBytes(std::string_view bytes);
  // Call at most once.
  std::string FinishDigest();

 private:
  Algorithm algorithm_;
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{nullptr, EVP_MD_CTX_free};
  uint64_t crc_ = 0;
};

std::string ComputeDigest(Algorithm algorithm, std::string_view bytes);
std::string ComputeHexDigest(Algorithm algorithm, std::string_view bytes);

// Returns the CRC of the concatenation of two byte ranges from their digests.
std::string CombineCrcDigests(Algorithm algorithm, std::string_view first, std::string_view second,
                              uint64_t second_length);

}  // namespace rackfs::s3
