#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/node/node_runner.h"
#include "cli/output.h"

namespace rackfs {
namespace {

void SetNodeAction(Command& command, NodeRole role, const bool* format_empty_disks) {
  const auto& config_path = command.AddConfigOption("Configuration file of the node; required");
  command.SetAction([&config_path, role, format_empty_disks] {
    return RunNode(role, config_path, format_empty_disks != nullptr && *format_empty_disks);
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
  SetNodeAction(root.AddCommand("master", "Run a master in the foreground"), NodeRole::kMaster,
                nullptr);

  Command& chunkserver = root.AddCommand("chunkserver", "Run a chunkserver in the foreground");
  SetNodeAction(chunkserver, NodeRole::kChunkserver,
                &chunkserver.AddFlag("--format", "Format disks that are empty, then run"));

  Command& settings = root.AddCommand("settings", "List the server settings and their defaults");
  const auto& is_json = settings.AddJsonFlag();
  settings.SetAction([&] {
    PrintSettings(is_json);
    return absl::OkStatus();
  });
}

}  // namespace rackfs
