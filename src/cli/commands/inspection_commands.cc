#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/replica_report.h"
#include "common/status.h"

namespace rackfs {
namespace {

Json ConvertExtentToJson(const ExtentInfo& extent) {
  Json replicas = Json::array();
  for (const ReplicaInfo& replica : extent.replicas) {
    replicas.push_back(ConvertReplicaToJson(replica));
  }
  return {{"offset", extent.file_offset},
          {"length", extent.length},
          {"chunk_id", extent.chunk_id == 0 ? Json() : Json(FormatIdentifier(extent.chunk_id))},
          {"chunk_offset", extent.chunk_offset},
          {"replicas", replicas}};
}

void PrintExtent(const ExtentInfo& extent) {
  const std::string range = FormatByteRange(extent.file_offset, extent.length);
  PrintLine(extent.chunk_id == 0 ? range + ": hole"
                                 : absl::StrFormat("%s: chunk %016x at offset %d", range,
                                                   extent.chunk_id, extent.chunk_offset));
  for (const ReplicaInfo& replica : extent.replicas) {
    PrintLine(absl::StrFormat("  %-8s %s", replica.state, FormatReplicaLocation(replica)));
  }
}

void AddLocateCommand(Command& root) {
  Command& command = root.AddCommand("locate", "Show the chunks of a file and their replicas");
  const auto& path = command.AddArgument("PATH", "File");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    ASSIGN_OR_RETURN(const FileLayout layout, client.LocateFile(path).Get());
    JsonArrayPrinter json_printer;
    for (const ExtentInfo& extent : layout.extents) {
      is_json ? json_printer.PrintElement(ConvertExtentToJson(extent)) : PrintExtent(extent);
    }
    if (is_json) json_printer.FinishArray();
    return absl::OkStatus();
  });
}

}  // namespace

void AddInspectionCommands(Command& root) {
  AddDiffCommand(root);
  AddSyncCommand(root);
  AddChecksumCommand(root);
  AddLocateCommand(root);
}

}  // namespace rackfs
