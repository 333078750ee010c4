#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include <openssl/types.h>

#include "rackfs/digest.h"

namespace rackfs {

inline constexpr std::array kDigestAlgorithms = {DigestAlgorithm::kMd5, DigestAlgorithm::kSha1,
                                                 DigestAlgorithm::kSha256,
                                                 DigestAlgorithm::kSha512};

// Returns a name such as "sha256".
std::string GetDigestName(DigestAlgorithm algorithm);
size_t GetDigestDigitCount(DigestAlgorithm algorithm);
// Ignores case and hyphens.
absl::StatusOr<DigestAlgorithm> ParseDigestName(const std::string& name);

// Computes the digest of a file's content. Call one of the Finish methods once.
//
// Thread ownership: not thread-safe.
class DigestBuilder {
 public:
  explicit DigestBuilder(DigestAlgorithm algorithm);

  void AddBytes(std::string_view bytes);
  std::string FinishDigest();
  // Returns the attribute for FindContentDigest(). It must be set by the publication of the file.
  Attributes FinishAttribute();

 private:
  DigestAlgorithm algorithm_;
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
  uint64_t size_ = 0;
};

}  // namespace rackfs
