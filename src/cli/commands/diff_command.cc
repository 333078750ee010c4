#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/tree_copy.h"
#include "cli/output.h"
#include "common/status.h"
#include "mirror/tree_difference.h"

namespace rackfs {
namespace {

using mirror::ChangeKind;
using mirror::TreeChange;

const char* GetKindName(ChangeKind kind) {
  switch (kind) {
    case ChangeKind::kRemoved:
      return "removed";
    case ChangeKind::kAdded:
      return "added";
    case ChangeKind::kRenamed:
      return "renamed";
    case ChangeKind::kModified:
      return "modified";
  }
}

const char* GetTypeName(TreeEntryType type) {
  if (type == TreeEntryType::kDirectory) return "directory";
  return type == TreeEntryType::kSymlink ? "symlink" : "file";
}

std::vector<std::string> ListPropertyNames(const mirror::ChangedProperties& properties) {
  std::vector<std::string> names;
  if (properties.content) names.emplace_back("content");
  if (properties.mode) names.emplace_back("mode");
  if (properties.modification_time) names.emplace_back("time");
  if (properties.attributes) names.emplace_back("attributes");
  return names;
}

std::string GetPrintedPath(const TreeChange& change) {
  return change.path.empty() ? "." : change.path;
}

Json ConvertChangeToJson(const TreeChange& change) {
  return {{"change", GetKindName(change.kind)},
          {"type", GetTypeName(change.type)},
          {"path", GetPrintedPath(change)},
          {"old_path", change.kind == ChangeKind::kRenamed ? Json(change.old_path) : Json()},
          {"properties", ListPropertyNames(change.properties)}};
}

std::string FormatChange(const TreeChange& change) {
  std::string line = absl::StrFormat("%-8s ", GetKindName(change.kind));
  if (change.kind == ChangeKind::kRenamed) absl::StrAppend(&line, change.old_path, " -> ");
  absl::StrAppend(&line, GetPrintedPath(change),
                  change.type == TreeEntryType::kDirectory ? "/" : "");
  if (const std::vector<std::string> names = ListPropertyNames(change.properties); !names.empty()) {
    absl::StrAppend(&line, " (", absl::StrJoin(names, ", "), ")");
  }
  return EscapeControlCharacters(line);
}

}  // namespace

void AddDiffCommand(Command& root) {
  Command& command = root.AddCommand("diff", "List what differs between two trees or snapshots");
  const auto& old_path = command.AddArgument("OLD", "Directory or file");
  const auto& new_path = command.AddArgument("NEW", "Directory or file");
  const auto& excluded_patterns = AddExcludeOption(command);
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<TreeChange> changes,
                     mirror::ListTreeChanges(client, old_path, new_path, excluded_patterns));
    JsonArrayPrinter json_printer;
    for (const TreeChange& change : changes) {
      is_json ? json_printer.PrintElement(ConvertChangeToJson(change))
              : PrintLine(FormatChange(change));
    }
    if (is_json) json_printer.FinishArray();
    return absl::OkStatus();
  });
}

}  // namespace rackfs
