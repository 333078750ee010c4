#include "cli/commands/tree_copy.h"

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "cli/commands/remote_path.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "client/tree/tree_path.h"

namespace rackfs {
namespace {

const char* GetActionName(TreeAction action) {
  switch (action) {
    case TreeAction::kCreate:
      return "create";
    case TreeAction::kReplace:
      return "replace";
    case TreeAction::kCompare:
      return "compare";
    case TreeAction::kSetMode:
      return "chmod";
    case TreeAction::kDelete:
      return "delete";
    case TreeAction::kKeepNewer:
      return "keep";
    case TreeAction::kRefuse:
      return "refuse";
  }
}

void PrintAction(TreeAction action, const std::string& path) {
  PrintLine(absl::StrFormat("%-7s %s", GetActionName(action), EscapeControlCharacters(path)));
}

// Fails if a file differs in size, as the remainder of another program's interrupted copy does.
absl::Status ReportKeptFiles(const std::vector<KeptFile>& files, const std::string& destination) {
  if (files.empty()) return absl::OkStatus();
  size_t different_count = 0;
  for (const KeptFile& file : files) {
    different_count += file.source_size != file.destination_size;
    PrintError(absl::StrFormat("kept: source_size=%d destination_size=%d path=%s", file.source_size,
                               file.destination_size, AppendPathComponent(destination, file.path)));
  }
  const std::string summary = absl::StrFormat("kept %s with a later time at the destination",
                                              FormatCount(files.size(), "file"));
  const std::string hint = "; --update --overwrite replaces such files";
  if (different_count > 0) {
    return absl::FailedPreconditionError(
        absl::StrFormat("%s, %d with another size%s", summary, different_count, hint));
  }
  PrintError("warning: " + summary + hint);
  return absl::OkStatus();
}

}  // namespace

const std::vector<std::string>& AddExcludeOption(Command& command) {
  return command.AddRepeatedOption(
      "--exclude", "PATTERN",
      "Ignore the entries of both trees that match, such as '*.tmp' or /cache");
}

CopyFlags::CopyFlags(Command& command)
    : parent_command(command),
      is_recursive(command.AddFlag("-r,--recursive", "Copy a directory tree")),
      overwrite(command.AddFlag("--overwrite", "Replace existing files")),
      update(command.AddFlag("-u,--update",
                             "With -r, skip files of equal size and time, and replace older ones")),
      delete_extraneous(
          command.AddFlag("--delete", "With -r, delete what only the destination has")),
      excluded_patterns(AddExcludeOption(command)),
      is_dry_run(command.AddFlag("-n,--dry-run", "With -r, print the actions and change nothing")),
      job_count(command.AddCountOption("-j,--jobs", "Large files to copy at once (default 8)")) {}

TreeTransferOptions CopyFlags::MakeTreeOptions() const {
  TreeTransferOptions options = {.overwrite = overwrite,
                                 .update = update,
                                 .delete_extraneous = delete_extraneous,
                                 .excluded_patterns = excluded_patterns,
                                 .is_dry_run = is_dry_run};
  options.job_count = job_count.value_or(options.job_count);
  return options;
}

absl::Status CopyFlags::CheckSingleFileOptions(const std::string& path) const {
  if (!update && !delete_extraneous && excluded_patterns.empty() && !is_dry_run)
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      path +
      " is not a directory; --update, --delete, --exclude and --dry-run apply only to trees");
}

absl::Status CopyFlags::CheckRepeatable(const std::string& source, const std::string& argument,
                                        const std::string& destination) const {
  const std::string name = GetBaseName(source);
  if (!(update || delete_extraneous) || name.empty() || argument.ends_with('/')) {
    return absl::OkStatus();
  }
  // The first copy creates `argument`, and later ones would descend into it.
  if (destination != argument && GetBaseName(argument) != name) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "--update and --delete need an unambiguous destination, because a repeated copy would go to "
      "%s; name the source %s to update %s itself, or the destination %s",
      AppendPathComponent(argument, name), QuoteShellWord(AppendPathComponent(source, ".")),
      argument, QuoteShellWord(argument + "/")));
}

std::string CopyFlags::FormatCommand(const std::string& name) const {
  return name + parent_command.FormatGivenOptions();
}

absl::Status RunTreeCopy(Client& client, decltype(UploadTree) copy_tree, const std::string& source,
                         const std::string& destination, TreeTransferOptions options,
                         const std::string& command) {
  std::unique_ptr<ProgressBar> progress_bar;
  options.stop_token = InterceptTerminationSignals();
  options.report_action = PrintAction;
  options.report_total_bytes = [&](uint64_t total_bytes) {
    progress_bar = std::make_unique<ProgressBar>(total_bytes);
  };
  options.make_file_options = [&] { return progress_bar->MakeTransferOptions(); };
  options.report_error = [&](const absl::Status& error) {
    const bool is_restorable = copy_tree == UploadTree && absl::IsDataLoss(error);
    PrintStatusMessage(is_restorable ? AddHint(error, "`rackfs put --overwrite` restores it")
                                     : SuggestOverwrite(error));
  };
  const TreeTransferResult result = copy_tree(client, source, destination, options);
  progress_bar.reset();

  WarnAboutDroppedProperties(result.dropped);
  if (options.is_dry_run) return result.status;
  absl::Status kept_status = ReportKeptFiles(result.kept_files, destination);
  if (result.status.ok()) return kept_status;
  if (!result.has_started) return result.status;
  return MarkPartiallyApplied(
      result.status, absl::StrFormat("the copy is incomplete; continue it with `rackfs %s %s %s`",
                                     command, QuoteShellWord(AppendPathComponent(source, ".")),
                                     QuoteShellWord(destination)));
}

void WarnAboutDroppedProperties(const DroppedProperties& dropped) {
  std::vector<std::string> clauses;
  const auto add_clause = [&](const char* property, uint64_t count) {
    if (count > 0)
      clauses.push_back(absl::StrFormat("the %s of %s", property, FormatCount(count, "path")));
  };
  add_clause("hard links", dropped.hard_link_count);
  add_clause("extended attributes", dropped.extended_attribute_count);
  add_clause("ACLs", dropped.acl_count);
  if (clauses.empty()) return;
  PrintError(
      absl::StrFormat("warning: not stored: %s; an archive from `tar --xattrs --acls` keeps them",
                      absl::StrJoin(clauses, ", ")));
}

}  // namespace rackfs
