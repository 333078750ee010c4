#include "cli/commands/storage_class_command.h"

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

// The result is empty for "inherit".
absl::StatusOr<std::optional<StorageRule>> ParseRule(const std::string& name,
                                                     std::optional<Duration> min_age) {
  if (name == "cold") {
    return StorageRule{StorageClass::kCold,
                       std::chrono::ceil<std::chrono::seconds>(min_age.value_or(0s))};
  }
  if (min_age) return absl::InvalidArgumentError("--after needs the class cold");
  if (name == "standard") return StorageRule();
  if (name == "inherit") return std::nullopt;
  return absl::InvalidArgumentError(
      absl::StrFormat("CLASS must be standard, cold or inherit, not \"%s\"", name));
}

void PrintRule(const std::string& path, const StorageInfo& info, bool is_json) {
  const char* class_name = GetStorageClassName(info.rule.storage_class);
  if (is_json) {
    return PrintJson({{"path", path},
                      {"class", class_name},
                      {"after_seconds", info.rule.min_age.count()},
                      {"set_on", info.rule_path.empty() ? Json() : Json(info.rule_path)}});
  }
  PrintLine(
      absl::StrFormat("%s%s (%s)", class_name,
                      info.rule.min_age > 0s ? " after " + FormatDuration(info.rule.min_age) : "",
                      info.rule_path.empty() ? "default" : "set on " + info.rule_path));
}

}  // namespace

void AddStoredBytes(const StorageInfo& info, Json& report) {
  report["standard_bytes"] = info.standard_bytes;
  report["cold_bytes"] = info.cold_bytes;
  report["disk_bytes"] = info.disk_bytes;
}

const char* GetStorageClassName(StorageClass storage_class) {
  return storage_class == StorageClass::kCold ? "cold" : "standard";
}

void AddStorageClassCommand(Command& root) {
  Command& command =
      root.AddCommand("storage-class", "Show or set the storage class of a directory");
  const auto& path = command.AddArgument("PATH", "Directory; to show the class, also a file");
  const auto& class_name =
      command.AddArgument("CLASS", "standard, cold, or inherit to follow the parent again", "");
  const auto& min_age = command.AddDurationOption(
      "--after", "A file becomes cold when it has not changed for this long (default 0s)");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    if (!class_name.empty() || min_age) {
      ASSIGN_OR_RETURN(const std::optional<StorageRule> rule, ParseRule(class_name, min_age));
      RETURN_IF_ERROR(client.SetStorageClass(path, rule).Get());
    }
    ASSIGN_OR_RETURN(const StorageInfo info, client.GetStorageClass(path).Get());
    PrintRule(path, info, is_json);
    return absl::OkStatus();
  });
}

}  // namespace rackfs
