#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "rackfs/types.h"

// Cryptographic digests of the content of a file, as lowercase hexadecimal digits.

namespace rackfs {

class Client;

enum class DigestAlgorithm : uint8_t { kMd5, kSha1, kSha256, kSha512 };

// Returns the digest that TransferOptions::digest_algorithm has stored with `file`, unless the
// content has changed since.
std::optional<std::string> FindContentDigest(const FileInfo& file, DigestAlgorithm algorithm);

// Reads one version of `file`, and blocks until its digest is known.
absl::StatusOr<std::string> ComputeContentDigest(Client& client, const FileReference& file,
                                                 DigestAlgorithm algorithm);

}  // namespace rackfs
