#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/exit_status.h"
#include "cli/output.h"
#include "common/path.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr size_t kDiscardBatchSize = 1000;

// The staging files that have one target, such as the parts of a multipart upload.
struct UploadGroup {
  std::vector<uint64_t> file_ids;
  uint64_t size = 0;
  int64_t modification_time_unix_ns = 0;
};

// By target path.
using UploadGroups = std::map<std::string, UploadGroup>;

absl::StatusOr<UploadGroups> FindUploads(Client& client, const std::string& path, bool is_recursive,
                                         bool includes_held_copies) {
  ASSIGN_OR_RETURN(const PathComponents components, SplitPath(path));
  const std::string target = JoinPath(components);
  // The target of a copy that is held for a mirror is relative.
  const std::string root_prefix = includes_held_copies ? "" : "/";
  const std::string prefix = components.empty() ? root_prefix : target + "/";
  UploadGroups groups;
  for (std::optional<uint64_t> start_after = 0; start_after;) {
    ASSIGN_OR_RETURN(const UploadPage page, client.ListUploads(*start_after).Get());
    for (const UploadEntry& entry : page.entries) {
      if (entry.target_path != target && !(is_recursive && entry.target_path.starts_with(prefix))) {
        continue;
      }
      UploadGroup& group = groups[entry.target_path];
      group.file_ids.push_back(entry.file.file_id);
      group.size += entry.file.size;
      group.modification_time_unix_ns =
          std::max(group.modification_time_unix_ns, entry.file.modification_time_unix_ns);
    }
    start_after = page.next_start_after;
  }
  return groups;
}

absl::Status ListUploads(Client& client, const std::string& path, bool is_json) {
  ASSIGN_OR_RETURN(const UploadGroups groups,
                   FindUploads(client, path, /*is_recursive=*/true, /*includes_held_copies=*/true));
  JsonArrayPrinter json_printer;
  if (!is_json) PrintLine(absl::StrFormat("%-20s %15s  TARGET", "LAST WRITE", "SIZE"));
  for (const auto& [target, group] : groups) {
    const std::string time = FormatUnixTime(group.modification_time_unix_ns / 1'000'000);
    if (is_json) {
      json_printer.PrintElement(
          {{"path", target}, {"size", group.size}, {"modification_time", time}});
    } else {
      PrintLine(absl::StrFormat("%s %15d  %s", time, group.size, target));
    }
  }
  if (is_json) json_printer.FinishArray();
  return absl::OkStatus();
}

absl::Status AbortUploads(Client& client, const std::string& path, bool is_recursive) {
  ASSIGN_OR_RETURN(const UploadGroups groups,
                   FindUploads(client, path, is_recursive, /*includes_held_copies=*/false));
  if (groups.empty() && !is_recursive) {
    return absl::NotFoundError(
        absl::StrFormat("no unfinished upload has the target %s; see `rackfs uploads list`", path));
  }
  std::vector<uint64_t> file_ids;
  for (const auto& [target, group] : groups) {
    file_ids.insert(file_ids.end(), group.file_ids.begin(), group.file_ids.end());
  }
  for (size_t start = 0; start < file_ids.size(); start += kDiscardBatchSize) {
    const size_t end = std::min(start + kDiscardBatchSize, file_ids.size());
    const absl::Status status =
        client.DiscardStagingFiles({file_ids.begin() + start, file_ids.begin() + end}).Get();
    RETURN_IF_ERROR(start == 0 ? status
                               : MarkPartiallyApplied(status, "some uploads were aborted"));
  }
  PrintLine("Aborted " + FormatCount(groups.size(), "upload"));
  return absl::OkStatus();
}

void AddListCommand(Command& uploads) {
  Command& command = uploads.AddCommand("list", "List the unfinished uploads at or below a path");
  const auto& path = command.AddArgument("PATH", "Path (default /)", "/");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) { return ListUploads(client, path, is_json); });
}

void AddAbortCommand(Command& uploads) {
  Command& command =
      uploads.AddCommand("abort", "Discard the interrupted and running uploads to a path");
  const auto& path = command.AddArgument("PATH", "Target of the uploads");
  const auto& is_recursive = command.AddFlag("-r,--recursive", "Include all targets below PATH");
  SetClientAction(command,
                  [&](Client& client) { return AbortUploads(client, path, is_recursive); });
}

}  // namespace

void AddUploadCommands(Command& root) {
  Command& uploads = root.AddCommand("uploads", "List or abort unfinished uploads");
  AddListCommand(uploads);
  AddAbortCommand(uploads);
}

}  // namespace rackfs
