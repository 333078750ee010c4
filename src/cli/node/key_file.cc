#include "cli/node/key_file.h"

#include <unistd.h>

#include <filesystem>

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include "cli/local_file.h"
#include "common/check.h"
#include "common/config_file.h"
#include "common/status.h"

namespace rackfs {

std::string GenerateRandomHex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  RACKFS_CHECK(getentropy(bytes.data(), bytes.size()) == 0);
  return absl::BytesToHexString(bytes);
}

absl::StatusOr<ClusterKeys> CreateKeyFile(const std::string& path) {
  constexpr size_t kSecretBytes = 32;
  const std::vector<std::string> secrets = {GenerateRandomHex(kSecretBytes)};
  RETURN_IF_ERROR(ReplaceLocalFile(path, absl::StrCat("secrets = ", FormatTomlArray(secrets), "\n"),
                                   kPrivateFileMode));
  return ClusterKeys::Create(secrets);
}

absl::StatusOr<ClusterKeys> LoadKeyFile(const std::string& path) {
  namespace fs = std::filesystem;
  ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::Load(path));
  if ((fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    return absl::PermissionDeniedError(
        absl::StrCat("key file ", path, " is accessible to all users; run `chmod 600` on it"));
  }
  const std::vector<std::string> secrets = file.GetStrings("secrets");
  RETURN_IF_ERROR(file.Validate());
  absl::StatusOr<ClusterKeys> keys = ClusterKeys::Create(secrets);
  RETURN_IF_ERROR(AddContext(keys.status(), path));
  return keys;
}

}  // namespace rackfs
