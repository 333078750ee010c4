#pragma once

#include <cstddef>
#include <string>

#include <absl/status/statusor.h>

#include "rpc/credentials.h"

// The key file holds the secrets that all servers share: secrets = ["...", ...]
// During a rotation it also has next_secret, which verifies but does not sign.

namespace rackfs {

inline constexpr const char* kKeyFileName = "cluster.key";

// Returns `byte_count` cryptographically random bytes in hexadecimal.
std::string GenerateRandomHex(size_t byte_count);

// Writes a key file with one new secret and mode 0600.
absl::StatusOr<ClusterKeys> CreateKeyFile(const std::string& path);

// Returns PermissionDenied if users outside the owning group can access the file.
absl::StatusOr<ClusterKeys> LoadKeyFile(const std::string& path);

// The steps of a rotation, in order. Every server must load the result of one before the next.
enum class RotationStep { kAdd, kActivate, kRetire };

// Returns the name of the subcommand of `rackfs cluster-key`.
std::string GetStepName(RotationStep step);

// Returns FailedPrecondition unless `step` is the next one for the file `path`.
absl::Status RotateKeyFile(const std::string& path, RotationStep step);

}  // namespace rackfs
