#include "cli/commands/commands.h"
#include "cli/node/data_directories.h"
#include "cli/node/node_runner.h"
#include "cli/node/node_setup.h"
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

}  // namespace

void AddServerCommands(Command& root) {
  AddNodeCommand(root, NodeRole::kMaster);
  AddNodeCommand(root, NodeRole::kChunkserver);
  AddFormatCommand(root);
  AddSettingsCommands(root);
}

}  // namespace rackfs
