#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/date_argument.h"
#include "cli/commands/remote_path.h"
#include "cli/exit_status.h"
#include "cli/output.h"
#include "common/status.h"

namespace rackfs {
namespace {

absl::StatusOr<int64_t> ComputeRetentionEnd(const std::optional<std::string>& date,
                                            const std::optional<Duration>& duration) {
  if (date.has_value() == duration.has_value()) {
    return absl::InvalidArgumentError("expected either --until DATE or --for DURATION");
  }
  if (duration) return absl::ToUnixMillis(absl::Now() + absl::FromChrono(*duration));
  ASSIGN_OR_RETURN(const absl::Time end_time, ParseDate(*date));
  if (end_time <= absl::Now()) return absl::InvalidArgumentError(*date + " is in the past");
  return absl::ToUnixMillis(end_time);
}

void AddMkdirCommand(Command& root) {
  Command& command = root.AddCommand("mkdir", "Create a directory");
  const auto& path = command.AddArgument("PATH", "New directory");
  const auto& create_parents =
      command.AddFlag("-p,--parents", "Create missing parents and accept an existing directory");
  SetClientAction(command, [&](Client& client) {
    return client.CreateDirectory(path, {create_parents}).Get().status();
  });
}

void AddMvCommand(Command& root) {
  Command& command = root.AddCommand("mv", "Atomically rename a file or directory");
  const auto& source = command.AddArgument("SOURCE", "File or directory");
  const auto& destination =
      command.AddArgument("DESTINATION", "New path, or an existing directory");
  const auto& overwrite = command.AddFlag("--overwrite", "Move an existing file to the trash");
  const auto& is_exact = command.AddFlag("-T,--no-target-directory",
                                         "Treat DESTINATION as the new path in every case");
  SetClientAction(command, [&](Client& client) -> absl::Status {
    ASSIGN_OR_RETURN(const std::string path,
                     is_exact ? destination : ResolveDestination(client, source, destination));
    return SuggestOverwrite(client.Rename(source, path, {overwrite}).Get());
  });
}

void AddSnapshotCommand(Command& root) {
  Command& command =
      root.AddCommand("snapshot", "Copy a file or tree as of one instant, without copying data");
  const auto& source = command.AddArgument("SOURCE", "File or directory");
  const auto& destination = command.AddArgument("DESTINATION", "New path");
  const auto& is_read_only = command.AddFlag(
      "--read-only", "The team cannot change or remove the snapshot until it expires");
  const auto& duration =
      command.AddDurationOption("--expires", "With --read-only, how long that lasts");
  SetClientAction(command, [&](Client& client) {
    if (is_read_only != duration.has_value() || (duration && *duration <= 0s)) {
      return absl::InvalidArgumentError("--read-only and a positive --expires require each other");
    }
    const SnapshotOptions options = {
        std::chrono::ceil<std::chrono::milliseconds>(duration.value_or(0s))};
    return client.CreateSnapshot(source, destination, options).Get().status();
  });
}

void AddAttributesCommand(Command& root) {
  Command& command = root.AddCommand("attributes", "Show or change the attributes of a file");
  const auto& path = command.AddArgument("PATH", "File or directory");
  const auto& assignments = command.AddAssignmentOption("--set", "Set an attribute");
  const auto& removed_keys = command.AddRepeatedOption("--remove", "KEY", "Remove an attribute");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    auto request = assignments.empty() && removed_keys.empty()
                       ? client.GetFileInfo(path)
                       : client.UpdateFile(path, {assignments, removed_keys});
    ASSIGN_OR_RETURN(const FileInfo file, request.Get());
    is_json ? PrintJson(file.attributes) : PrintFields(file.attributes);
    return absl::OkStatus();
  });
}

void AddLockCommand(Command& root) {
  Command& command = root.AddCommand(
      "lock", "Prevent every change to a file, and its deletion, before a date; irreversible");
  const auto& path = command.AddArgument("PATH", "File");
  const auto& date = command.AddOption("--until", "DATE", "YYYY-MM-DD in UTC, or an RFC 3339 time");
  const auto& duration = command.AddDurationOption("--for", "Time from now");
  SetClientAction(command, [&](Client& client) -> absl::Status {
    ASSIGN_OR_RETURN(const int64_t end_unix_ms, ComputeRetentionEnd(date, duration));
    RETURN_IF_ERROR(client.UpdateFile(path, {.retain_until_unix_ms = end_unix_ms}).Get().status());
    PrintLine(absl::StrFormat("%s is locked until %s", path, FormatUnixTime(end_unix_ms)));
    return absl::OkStatus();
  });
}

}  // namespace

void AddNamespaceCommands(Command& root) {
  AddMkdirCommand(root);
  AddMvCommand(root);
  AddSnapshotCommand(root);
  AddAttributesCommand(root);
  AddLockCommand(root);
}

}  // namespace rackfs
