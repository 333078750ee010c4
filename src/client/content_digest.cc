#include "client/content_digest.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <openssl/evp.h>

#include "common/check.h"
#include "common/status.h"
#include "rackfs/client.h"

namespace rackfs {
namespace {

const EVP_MD* GetHashFunction(DigestAlgorithm algorithm) {
  switch (algorithm) {
    case DigestAlgorithm::kMd5:
      return EVP_md5();
    case DigestAlgorithm::kSha1:
      return EVP_sha1();
    case DigestAlgorithm::kSha256:
      return EVP_sha256();
    case DigestAlgorithm::kSha512:
      return EVP_sha512();
  }
}

// The value is "SIZE DIGEST".
std::string GetAttributeKey(DigestAlgorithm algorithm) {
  return "digest." + GetDigestName(algorithm);
}

}  // namespace

std::string GetDigestName(DigestAlgorithm algorithm) {
  return absl::AsciiStrToLower(EVP_MD_get0_name(GetHashFunction(algorithm)));
}

size_t GetDigestDigitCount(DigestAlgorithm algorithm) {
  return size_t{2} * EVP_MD_get_size(GetHashFunction(algorithm));
}

absl::StatusOr<DigestAlgorithm> ParseDigestName(const std::string& name) {
  const std::string normalized_name = absl::StrReplaceAll(absl::AsciiStrToLower(name), {{"-", ""}});
  for (const DigestAlgorithm algorithm : kDigestAlgorithms) {
    if (GetDigestName(algorithm) == normalized_name) return algorithm;
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "unknown digest algorithm \"%s\"; expected md5, sha1, sha256 or sha512", name));
}

DigestBuilder::DigestBuilder(DigestAlgorithm algorithm)
    : algorithm_(algorithm), context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  RACKFS_CHECK(EVP_DigestInit(context_.get(), GetHashFunction(algorithm)) == 1);
}

void DigestBuilder::AddBytes(std::string_view bytes) {
  RACKFS_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  size_ += bytes.size();
}

std::string DigestBuilder::FinishDigest() {
  std::string digest(GetDigestDigitCount(algorithm_) / 2, '\0');
  RACKFS_CHECK(EVP_DigestFinal(context_.get(), reinterpret_cast<unsigned char*>(digest.data()),
                               nullptr) == 1);
  return absl::BytesToHexString(digest);
}

Attributes DigestBuilder::FinishAttribute() {
  return {{GetAttributeKey(algorithm_), absl::StrCat(size_, " ", FinishDigest())}};
}

// A publication clears `rewrite_version`. Each later write either sets it or extends the file.
std::optional<std::string> FindContentDigest(const FileInfo& file, DigestAlgorithm algorithm) {
  const auto attribute = file.attributes.find(GetAttributeKey(algorithm));
  if (attribute == file.attributes.end() || file.rewrite_version != 0) return std::nullopt;
  const std::string prefix = absl::StrCat(file.size, " ");
  if (!attribute->second.starts_with(prefix)) return std::nullopt;
  std::string digest = attribute->second.substr(prefix.size());
  if (digest.size() != GetDigestDigitCount(algorithm) ||
      digest.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return std::nullopt;
  }
  return digest;
}

absl::StatusOr<std::string> ComputeContentDigest(Client& client, const FileReference& file,
                                                 DigestAlgorithm algorithm) {
  ASSIGN_OR_RETURN(const ReadStream stream, client.OpenReadStream(file).Get());
  DigestBuilder builder(algorithm);
  while (true) {
    ASSIGN_OR_RETURN(const Buffer data, stream.ReadNext().Get());
    if (data.empty()) return builder.FinishDigest();
    builder.AddBytes(data.GetView());
  }
}

}  // namespace rackfs
