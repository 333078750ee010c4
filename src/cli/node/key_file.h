#pragma once

#include <cstddef>
#include <string>

#include <absl/status/statusor.h>

#include "rpc/credentials.h"

// The key file holds the secrets that all servers share: secrets = ["...", ...]

namespace rackfs {

inline constexpr const char* kKeyFileName = "cluster.key";

// Returns `byte_count` cryptographically random bytes in hexadecimal.
std::string GenerateRandomHex(size_t byte_count);

// Writes a key file with one new secret and mode 0600.
absl::StatusOr<ClusterKeys> CreateKeyFile(const std::string& path);

// Returns PermissionDenied if users outside the owning group can access the file.
absl::StatusOr<ClusterKeys> LoadKeyFile(const std::string& path);

}  // namespace rackfs
