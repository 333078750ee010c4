#include <algorithm>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/topology/deployment_directory.h"
#include "cli/topology/layout_validation.h"
#include "cli/topology/topology.h"
#include "common/status.h"

namespace rackfs {
namespace {

void PrintNodeNames(const std::string& change, const std::vector<std::string>& names,
                    const std::string& next_step) {
  constexpr ptrdiff_t kMaxNameCount = 10;
  if (names.empty()) return;
  const auto end = names.begin() + std::min(std::ssize(names), kMaxNameCount);
  PrintLine(absl::StrCat(change, " ", FormatCount(names.size(), "node"), ": ",
                         absl::StrJoin(names.begin(), end, ", "),
                         end == names.end() ? "" : ", ..."));
  PrintLine("  " + next_step);
}

void PrintChanges(const DeploymentChanges& changes, const std::filesystem::path& directory,
                  bool are_masters_lost) {
  const std::string copy_step =
      absl::StrCat("Copy ", (directory / "hosts/HOST/*").string(), " to /etc/rackfs on each host");
  if (are_masters_lost) {
    PrintNodeNames("Added", changes.added_nodes,
                   copy_step +
                       ". Run `rackfs master-state restore` or `recover` for one master and "
                       "`rackfs format` for the other nodes, and start them.");
    PrintNodeNames("Changed", changes.changed_nodes,
                   copy_step + ", and leave the chunkservers running.");
    PrintNodeNames("Removed", changes.removed_nodes,
                   "Keep the removed masters from starting again.");
  } else {
    PrintNodeNames("Added", changes.added_nodes,
                   copy_step + ", run `rackfs format` for each node, and start it.");
    PrintNodeNames("Changed", changes.changed_nodes,
                   copy_step + ", and restart the nodes one rack at a time.");
    PrintNodeNames(
        "Removed", changes.removed_nodes,
        "Keep each running until `rackfs drain` or `rackfs replace-master` has succeeded.");
  }
  PrintLine("To administer the cluster: export RACKFS_CONFIG=" +
            QuoteShellWord(std::filesystem::absolute(directory / "client.toml")));
}

absl::Status InitializeDeployment(const std::string& topology_path, const std::string& directory,
                                  bool are_masters_lost, bool is_json) {
  ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::Load(topology_path));
  ASSIGN_OR_RETURN(const std::vector<NodeConfig> nodes, ReadTopology(file));
  ASSIGN_OR_RETURN(const std::vector<NodeConfig> previous_nodes, LoadDeployment(directory));
  const auto warnings = ValidateLayout(nodes, previous_nodes, are_masters_lost);
  RETURN_IF_ERROR(AddContext(warnings.status(), topology_path));
  for (const std::string& warning : *warnings) PrintError("warning: " + warning);
  ASSIGN_OR_RETURN(const DeploymentChanges changes,
                   WriteDeployment(directory, nodes, previous_nodes));
  if (is_json) {
    PrintJson({{"added", changes.added_nodes},
               {"changed", changes.changed_nodes},
               {"removed", changes.removed_nodes}});
  } else {
    PrintChanges(changes, directory, are_masters_lost);
  }
  return absl::OkStatus();
}

}  // namespace

void AddInitCommand(Command& root) {
  Command& command =
      root.AddCommand("init", "Generate or update keys and node configurations from a topology");
  const auto& topology_path =
      command.AddArgument("TOPOLOGY", "TOML file of racks, hosts and disks");
  const auto& directory = command.AddArgument("DIR", "Output directory; its keys are kept");
  const auto& are_masters_lost = command.AddFlag(
      "--masters-lost", "Allow replacing all masters, to restore a backup on the new ones");
  const auto& is_json = command.AddJsonFlag();
  command.SetAction(
      [&] { return InitializeDeployment(topology_path, directory, are_masters_lost, is_json); });
}

}  // namespace rackfs
