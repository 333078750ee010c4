#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/node/data_directories.h"
#include "cli/node/node_runner.h"
#include "cli/node/node_setup.h"
#include "cli/output.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr const char* kConfigDescription = "Configuration file of the node; required";

void AddNodeCommand(Command& root, NodeRole role) {
  Command& command =
      root.AddCommand(GetRoleName(role), "Run a " + GetRoleName(role) + " in the foreground");
  const auto& config_path = command.AddConfigOption(kConfigDescription);
  const auto& should_format =
      command.AddFlag("--format", "Format empty data directories, even if a mount is missing");
  command.SetAction([&, role] { return RunNode(role, config_path, should_format); });
}

void AddFormatCommand(Command& root) {
  Command& command = root.AddCommand("format", "Format the new data directories of a stopped node");
  const auto& config_path = command.AddConfigOption(kConfigDescription);
  const auto& allow_root =
      command.AddFlag("--allow-root-file-system", "Accept a chunkserver disk without a mount");
  command.SetAction([&]() -> absl::Status {
    ASSIGN_OR_RETURN(const NodeSetup node, LoadNodeSetup(std::nullopt, config_path));
    return FormatDataDirectories(node.config, allow_root);
  });
}

void PrintSettings(bool is_json) {
  NodeSettings defaults;
  SettingsRegistry registry;
  defaults.Register(registry);
  Json report = Json::array();
  std::vector<std::vector<std::string>> rows = {{"KEY", "DEFAULT", "DESCRIPTION"}};
  for (const auto& [key, setting] : registry.GetSettings()) {
    rows.push_back({key, setting.format_value(), setting.description});
    report.push_back(
        {{"key", key}, {"default", setting.format_value()}, {"description", setting.description}});
  }
  is_json ? PrintJson(report) : PrintTable(rows);
}

}  // namespace

void AddServerCommands(Command& root) {
  AddNodeCommand(root, NodeRole::kMaster);
  AddNodeCommand(root, NodeRole::kChunkserver);
  AddFormatCommand(root);

  Command& settings = root.AddCommand("settings", "List the server settings and their defaults");
  const auto& is_json = settings.AddJsonFlag();
  settings.SetAction([&] {
    PrintSettings(is_json);
    return absl::OkStatus();
  });
}

}  // namespace rackfs
