#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/exit_status.h"
#include "cli/output.h"
#include "common/status.h"

namespace rackfs {
namespace {

void AddRmCommand(Command& root) {
  Command& command = root.AddCommand("rm", "Move a file or directory to the trash");
  const auto& path = command.AddArgument("PATH", "File or directory");
  const auto& is_recursive = command.AddFlag("-r,--recursive", "Remove a non-empty directory");
  const auto& purge = command.AddFlag("--purge", "Remove permanently, bypassing the trash");
  SetClientAction(command,
                  [&](Client& client) { return client.Remove(path, {is_recursive, purge}).Get(); });
}

void AddUndeleteCommand(Command& root) {
  Command& command = root.AddCommand("undelete", "Restore a removed or overwritten path");
  const auto& path = command.AddArgument("PATH", "The path at the time of deletion");
  const auto& trash_id = command.AddCountOption("--id", "Trash entry (default: the newest)");
  const auto& destination = command.AddOption("--to", "PATH", "Restore under another path");
  SetClientAction(command, [&](Client& client) {
    const absl::Status status =
        client.Undelete(path, {trash_id.value_or(0), destination.value_or("")}).Get().status();
    if (absl::IsAlreadyExists(status)) return AddHint(status, "--to PATH restores it elsewhere");
    return absl::IsNotFound(status) ? AddHint(status, "see `rackfs trash list`") : status;
  });
}

absl::Status ListTrash(Client& client, const std::string& path, bool is_json) {
  JsonArrayPrinter json_printer;
  if (!is_json) PrintLine(absl::StrFormat("%10s  %-20s %15s  PATH", "ID", "DELETED", "SIZE"));
  for (std::optional<std::string> page_token = ""; page_token;) {
    ASSIGN_OR_RETURN(const TrashPage page, client.ListTrash(path, *page_token).Get());
    for (const TrashEntry& entry : page.entries) {
      const std::string deletion_time = FormatUnixTime(entry.deletion_time_unix_ms);
      if (is_json) {
        json_printer.PrintElement({{"id", std::to_string(entry.trash_id)},
                                   {"path", entry.path},
                                   {"type", entry.file.is_directory ? "directory" : "file"},
                                   {"size", entry.file.size},
                                   {"deletion_time", deletion_time}});
      } else {
        PrintLine(absl::StrFormat("%10d  %s %15d  %s", entry.trash_id, deletion_time,
                                  entry.file.size, entry.path));
      }
    }
    page_token = page.next_page_token;
  }
  if (is_json) json_printer.FinishArray();
  return absl::OkStatus();
}

void AddListCommand(Command& trash) {
  Command& command = trash.AddCommand("list", "List what was deleted at or below a path");
  const auto& path = command.AddArgument("PATH", "Path (default /)", "/");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) { return ListTrash(client, path, is_json); });
}

void AddPurgeCommand(Command& trash) {
  Command& command =
      trash.AddCommand("purge", "Permanently remove what was deleted at or below a path");
  const auto& path = command.AddArgument("PATH", "Path; / selects the whole trash");
  SetClientAction(command, [&](Client& client) -> absl::Status {
    ASSIGN_OR_RETURN(const uint64_t purged_count, client.PurgeTrash(path).Get());
    PrintLine("Purged " + FormatCount(purged_count, "item"));
    return absl::OkStatus();
  });
}

}  // namespace

void AddTrashCommands(Command& root) {
  AddRmCommand(root);
  AddUndeleteCommand(root);
  Command& trash = root.AddCommand("trash", "List or purge deleted files");
  AddListCommand(trash);
  AddPurgeCommand(trash);
}

}  // namespace rackfs
