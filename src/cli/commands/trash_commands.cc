#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/date_argument.h"
#include "cli/exit_status.h"
#include "cli/output.h"
#include "common/path.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr const char* kListHint = "see `rackfs trash list`";

void AddRmCommand(Command& root) {
  Command& command = root.AddCommand("rm", "Move a file or directory to the trash");
  const auto& path = command.AddArgument("PATH", "File or directory");
  const auto& is_recursive = command.AddFlag("-r,--recursive", "Remove a non-empty directory");
  const auto& purge = command.AddFlag("--purge", "Remove permanently, bypassing the trash");
  SetClientAction(command,
                  [&](Client& client) { return client.Remove(path, {is_recursive, purge}).Get(); });
}

// Returns true if the trash has an entry that was deleted below `path`, and not at it.
absl::StatusOr<bool> HasTrashBelow(Client& client, const std::string& path) {
  ASSIGN_OR_RETURN(const PathComponents components, SplitPath(path));
  const std::string canonical_path = JoinPath(components);
  for (std::optional<std::string> page_token = ""; page_token;) {
    ASSIGN_OR_RETURN(const TrashPage page, client.ListTrash(path, *page_token).Get());
    for (const TrashEntry& entry : page.entries) {
      if (entry.path != canonical_path) return true;
    }
    page_token = page.next_page_token;
  }
  return false;
}

absl::Status RestoreEntry(Client& client, const std::string& path, const UndeleteOptions& options) {
  const absl::StatusOr<FileInfo> file = client.Undelete(path, options).Get();
  const bool has_conflict = absl::IsAlreadyExists(file.status());
  const bool is_missing = absl::IsNotFound(file.status());
  if (options.trash_id == 0 && (file.ok() ? file->is_directory : has_conflict || is_missing)) {
    const absl::StatusOr<bool> has_entries = HasTrashBelow(client, path);
    // After an undeletion, an error of the listing must not hide the other entries.
    if (has_entries.value_or(file.ok())) {
      const std::string hint = absl::StrFormat(
          "`rackfs undelete -r %s` restores what was deleted separately below that path",
          QuoteShellWord(path));
      if (!file.ok()) return AddHint(file.status(), hint);
      if (file->file_count == 0) {
        return AddHint(absl::AbortedError("the restored directory has no files"), hint);
      }
      PrintError(hint);
    }
  }
  if (has_conflict) return AddHint(file.status(), "--to PATH restores it elsewhere");
  return is_missing ? AddHint(file.status(), kListHint) : file.status();
}

absl::Status RestoreTree(Client& client, const std::string& path, const std::string& destination,
                         const std::optional<std::string>& deleted_after, bool selects_oldest) {
  UndeleteTreeOptions options = {.destination = destination, .selects_oldest = selects_oldest};
  if (deleted_after) {
    ASSIGN_OR_RETURN(const absl::Time time, ParseDate(*deleted_after));
    options.deleted_after_unix_ms = absl::ToUnixMillis(time);
  }
  const absl::StatusOr<UndeleteTreeResult> result = client.UndeleteTree(path, options).Get();
  if (absl::IsNotFound(result.status())) return AddHint(result.status(), kListHint);
  RETURN_IF_ERROR(result.status());
  PrintLine("Restored " + FormatCount(result->restored_count, "item"));
  for (const UndeleteConflict& file : result->superseded_files) {
    PrintError(
        absl::StrFormat("other version in the trash: id=%d path=%s", file.trash_id, file.path));
  }
  for (const UndeleteConflict& conflict : result->conflicts) {
    PrintError(absl::StrFormat("not restored: id=%d path=%s", conflict.trash_id, conflict.path));
  }
  if (result->conflicts.empty()) return absl::OkStatus();
  return AddHint(
      absl::AlreadyExistsError(absl::StrFormat("existing or later entries have the paths of %s",
                                               FormatCount(result->conflicts.size(), "item"))),
      "--to PATH restores them elsewhere");
}

void AddUndeleteCommand(Command& root) {
  Command& command = root.AddCommand("undelete", "Restore a removed or overwritten path");
  const auto& path = command.AddArgument("PATH", "The path at the time of deletion");
  const auto& is_recursive = command.AddFlag(
      "-r,--recursive", "Also restore what was deleted separately below PATH, as by a mount or S3");
  const auto& deleted_after = command.AddOption(
      "--deleted-after", "TIME",
      "With -r, ignore earlier deletions: YYYY-MM-DD in UTC, or an RFC 3339 time");
  const auto& selects_oldest =
      command.AddFlag("--oldest", "With -r, restore the tree as it was before the deletions");
  const auto& trash_id = command.AddCountOption("--id", "Trash entry (default: the newest)");
  const auto& destination = command.AddOption("--to", "PATH", "Restore under another path");
  SetClientAction(command, [&](Client& client) {
    if (is_recursive && trash_id) return absl::InvalidArgumentError("-r excludes --id");
    if (is_recursive)
      return RestoreTree(client, path, destination.value_or(""), deleted_after, selects_oldest);
    if (deleted_after) return absl::InvalidArgumentError("--deleted-after requires -r");
    if (selects_oldest) return absl::InvalidArgumentError("--oldest requires -r");
    return RestoreEntry(client, path, {trash_id.value_or(0), destination.value_or("")});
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
