#include <absl/strings/str_cat.h>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/node/node_setup.h"
#include "cli/status_report.h"
#include "client/administration.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

// The bandwidths of an unreachable server or disk are zero.
std::string FormatBandwidth(uint64_t bytes_per_second) {
  return bytes_per_second == 0 ? "-" : FormatRate(bytes_per_second);
}

void PrintServers(const proto::ClusterStatus& status) {
  std::vector<std::vector<std::string>> rows = {{"SERVER", "RACK", "ADDRESS", "STATE", "VERSION",
                                                 "LINK", "UPLINK", "DISK STATE", "REPLICAS", "FREE",
                                                 "DISK RATE", "DISK"}};
  for (const auto& server : status.servers()) {
    for (const auto& disk : server.disks()) {
      rows.push_back({server.name(), server.rack(), server.address(),
                      server.state() + (server.is_in_maintenance() ? ",maintenance" : ""),
                      server.release_version().empty() ? "-" : server.release_version(),
                      FormatBandwidth(server.host_bandwidth()),
                      FormatBandwidth(server.rack_bandwidth()),
                      disk.state() + (disk.is_draining() ? ",draining" : ""),
                      absl::StrCat(disk.replica_count()), FormatSize(disk.available_bytes()),
                      FormatBandwidth(disk.bandwidth()), disk.path()});
    }
  }
  PrintLine("");
  PrintTable(rows);
}

}  // namespace

void AddStatusCommand(Command& root) {
  Command& command = root.AddCommand("status", "Show redundancy, repair, capacity and load");
  const auto& include_servers = command.AddFlag("--servers", "Also list every server and disk");
  const auto& is_json = command.AddJsonFlag();
  const auto print_status = [&](Client& client) -> absl::Status {
    proto::GetClusterStatusRequest request;
    request.set_include_servers(include_servers);
    ASSIGN_OR_RETURN(const proto::ClusterStatus status, GetClusterStatus(client, request).Get());
    if (is_json) {
      PrintJson(ConvertStatusToJson(status));
      return absl::OkStatus();
    }
    for (const std::string& line : FormatStatus(status)) PrintLine(line);
    if (include_servers) PrintServers(status);
    return absl::OkStatus();
  };
  SetClientAction(command, print_status, LoadClientOrMasterConfig);
}

}  // namespace rackfs
