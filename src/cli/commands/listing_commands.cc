#include <absl/strings/str_cat.h>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/remote_path.h"
#include "cli/commands/storage_class_command.h"
#include "cli/output.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

const char* GetTypeName(const FileInfo& file) { return file.is_directory ? "directory" : "file"; }

std::string FormatModificationTime(const FileInfo& file) {
  return FormatUnixTime(ToMilliseconds(Duration(file.modification_time_unix_ns)));
}

Json FormatOptionalTime(int64_t unix_ms) {
  return unix_ms == 0 ? Json() : Json(FormatUnixTime(unix_ms));
}

Json ConvertEntryToJson(const std::string& path, const FileInfo& file) {
  return {{"path", path},
          {"name", file.name},
          {"type", GetTypeName(file)},
          {"size", file.size},
          {"modification_time", FormatModificationTime(file)}};
}

void AddLsCommand(Command& root) {
  Command& command = root.AddCommand("ls", "List a directory");
  const auto& path = command.AddArgument("PATH", "Directory or file (default /)", "/");
  const auto& is_long = command.AddFlag("-l,--long", "Also print type, size and modification time");
  const auto& is_recursive = command.AddFlag("-r,-R,--recursive", "Also list subdirectories");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    ASSIGN_OR_RETURN(const FileInfo file, client.GetFileInfo(path).Get());
    JsonArrayPrinter json_printer;
    const auto print_entry = [&](const std::string& name, const FileInfo& entry) {
      if (is_json) {
        json_printer.PrintElement(
            ConvertEntryToJson(file.is_directory ? AppendPathComponent(path, name) : path, entry));
      } else if (is_long) {
        PrintLine(absl::StrFormat("%-9s %15d  %s  %s", GetTypeName(entry), entry.size,
                                  FormatModificationTime(entry), name));
      } else {
        PrintLine(name);
      }
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(file.is_directory ? VisitEntries(client, path, is_recursive, print_entry)
                                      : print_entry(path, file));
    if (is_json) json_printer.FinishArray();
    return absl::OkStatus();
  });
}

// A directory has the class of its rule, and a file the one in which its bytes are stored.
absl::Status AddStorageFields(Client& client, const std::string& path, const FileInfo& file,
                              Json& report) {
  const absl::StatusOr<StorageInfo> info =
      client.GetStorageClass(path, {.include_usage = !file.is_directory}).Get();
  // Masters before 0.4.0 have no classes, a key with a path sees only that its ancestors exist, and
  // the path may have been removed since its lookup.
  if (absl::IsUnimplemented(info.status()) || absl::IsPermissionDenied(info.status()) ||
      absl::IsNotFound(info.status())) {
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(info.status());
  if (file.is_directory) {
    report["storage_class"] = GetStorageClassName(info->rule.storage_class);
    return absl::OkStatus();
  }
  report["storage_class"] =
      info->cold_bytes == 0 ? "standard" : (info->standard_bytes == 0 ? "cold" : "mixed");
  AddStoredBytes(*info, report);
  return absl::OkStatus();
}

void AddStatCommand(Command& root) {
  Command& command = root.AddCommand("stat", "Show the metadata of a file or directory");
  const auto& path = command.AddArgument("PATH", "File or directory");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    ASSIGN_OR_RETURN(const FileInfo file,
                     client.GetFileInfo(path, {.include_verification_time = true}).Get());
    Json report = ConvertEntryToJson(path, file);
    if (is_json)
      report["modification_time_unix_ns"] = std::to_string(file.modification_time_unix_ns);
    report["file_id"] = std::to_string(file.file_id);
    if (file.is_directory) {
      report["file_count"] = file.file_count;
      if (file.retain_until_unix_ms != 0)
        report["read_only_until"] = FormatUnixTime(file.retain_until_unix_ms);
    } else {
      report["version"] = ConvertToExactJson(file.version);
      report["extent_count"] = file.extent_count;
      report["verified_since"] = FormatOptionalTime(file.verified_since_unix_ms);
      report["retain_until"] = FormatOptionalTime(file.retain_until_unix_ms);
    }
    RETURN_IF_ERROR(AddStorageFields(client, path, file, report));
    report["attributes"] = file.attributes;
    is_json ? PrintJson(report) : PrintFields(report);
    return absl::OkStatus();
  });
}

void AddDuCommand(Command& root) {
  Command& command = root.AddCommand("du", "Show the total size of a directory tree");
  const auto& path = command.AddArgument("PATH", "Directory or file (default /)", "/");
  const auto& shows_storage = command.AddFlag(
      "--stored", "Also measure the bytes of each storage class and on disk; visits every file");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    ASSIGN_OR_RETURN(const FileInfo file, client.GetFileInfo(path).Get());
    const uint64_t file_count = file.is_directory ? file.file_count : 1;
    Json report = {{"path", path}, {"size", file.size}, {"file_count", file_count}};
    std::string stored_text;
    if (shows_storage) {
      ASSIGN_OR_RETURN(const StorageInfo info,
                       client.GetStorageClass(path, {.include_usage = true}).Get());
      AddStoredBytes(info, report);
      stored_text =
          absl::StrFormat(": %s standard, %s cold, %s on disk", FormatSize(info.standard_bytes),
                          FormatSize(info.cold_bytes), FormatSize(info.disk_bytes));
    }
    is_json
        ? PrintJson(report)
        : PrintLine(absl::StrFormat("%d bytes (%s) in %s%s  %s", file.size, FormatSize(file.size),
                                    FormatCount(file_count, "file"), stored_text, path));
    return absl::OkStatus();
  });
}

}  // namespace

void AddListingCommands(Command& root) {
  AddLsCommand(root);
  AddStatCommand(root);
  AddDuCommand(root);
}

}  // namespace rackfs
