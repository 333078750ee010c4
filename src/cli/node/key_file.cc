#include "cli/node/key_file.h"

#include <unistd.h>

#include <filesystem>
#include <utility>

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include "client/transfer/local_file.h"
#include "common/check.h"
#include "common/config_file.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr size_t kSecretBytes = 32;

struct KeyFileContent {
  std::vector<std::string> secrets;
  std::string next_secret;
};

absl::StatusOr<KeyFileContent> ReadKeyFile(const std::string& path) {
  namespace fs = std::filesystem;
  ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::Load(path));
  if ((fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    return absl::PermissionDeniedError(
        absl::StrCat("key file ", path, " is accessible to all users; run `chmod 600` on it"));
  }
  KeyFileContent content = {file.GetStrings("secrets"), file.GetString("next_secret", "")};
  RETURN_IF_ERROR(file.Validate());
  return content;
}

absl::Status WriteKeyFile(const std::string& path, const KeyFileContent& content) {
  std::string text = absl::StrCat("secrets = ", FormatTomlArray(content.secrets), "\n");
  if (!content.next_secret.empty()) {
    absl::StrAppend(&text, "next_secret = ", QuoteTomlString(content.next_secret), "\n");
  }
  return ReplaceLocalFile(path, text, kPrivateFileMode);
}

RotationStep GetNextStep(const KeyFileContent& content) {
  if (!content.next_secret.empty()) return RotationStep::kActivate;
  return content.secrets.size() > 1 ? RotationStep::kRetire : RotationStep::kAdd;
}

}  // namespace

std::string GetStepName(RotationStep step) {
  if (step == RotationStep::kAdd) return "add";
  return step == RotationStep::kActivate ? "activate" : "retire";
}

std::string GenerateRandomHex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  RACKFS_CHECK(getentropy(bytes.data(), bytes.size()) == 0);
  return absl::BytesToHexString(bytes);
}

absl::StatusOr<ClusterKeys> CreateKeyFile(const std::string& path) {
  const KeyFileContent content = {.secrets = {GenerateRandomHex(kSecretBytes)}};
  RETURN_IF_ERROR(WriteKeyFile(path, content));
  return ClusterKeys::Create(content.secrets);
}

absl::StatusOr<ClusterKeys> LoadKeyFile(const std::string& path) {
  ASSIGN_OR_RETURN(KeyFileContent content, ReadKeyFile(path));
  if (!content.next_secret.empty()) content.secrets.push_back(content.next_secret);
  absl::StatusOr<ClusterKeys> keys = ClusterKeys::Create(content.secrets);
  RETURN_IF_ERROR(AddContext(keys.status(), path));
  return keys;
}

absl::Status RotateKeyFile(const std::string& path, RotationStep step) {
  ASSIGN_OR_RETURN(KeyFileContent content, ReadKeyFile(path));
  if (const RotationStep next_step = GetNextStep(content); step != next_step) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the next step for %s is `rackfs cluster-key %s`", path, GetStepName(next_step)));
  }
  switch (step) {
    case RotationStep::kAdd:
      content.next_secret = GenerateRandomHex(kSecretBytes);
      break;
    case RotationStep::kActivate:
      content.secrets.insert(content.secrets.begin(), std::exchange(content.next_secret, ""));
      break;
    case RotationStep::kRetire:
      content.secrets.resize(1);
      break;
  }
  return WriteKeyFile(path, content);
}

}  // namespace rackfs
