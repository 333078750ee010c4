#pragma once

#include <string>
#include <vector>

#include <absl/status/status.h>

#include "cli/command.h"
#include "rackfs/tree_transfer.h"

// The options and the output of `put -r` and `get -r`.

namespace rackfs {

const std::vector<std::string>& AddExcludeOption(Command& command);

// The options that put and get share.
struct CopyFlags {
  explicit CopyFlags(Command& command);

  TreeTransferOptions MakeTreeOptions() const;
  // Refuses the options that apply only to trees, for a copy of the file `path`.
  absl::Status CheckSingleFileOptions(const std::string& path) const;
  // Refuses an update of a tree whose `destination` depends on whether an earlier copy of `source`
  // has created the directory `argument`.
  absl::Status CheckRepeatable(const std::string& source, const std::string& argument,
                               const std::string& destination) const;
  // Returns `name` and the options on the command line.
  std::string FormatCommand(const std::string& name) const;

  const Command& parent_command;
  const bool& is_recursive;
  const bool& overwrite;
  const bool& update;
  const bool& delete_extraneous;
  const std::vector<std::string>& excluded_patterns;
  const bool& is_dry_run;
  const std::optional<uint64_t>& job_count;
};

// Calls UploadTree() or DownloadTree(), and prints its progress, warnings and errors. `command`
// appears in the advice after an incomplete copy.
absl::Status RunTreeCopy(Client& client, decltype(UploadTree) copy_tree, const std::string& source,
                         const std::string& destination, TreeTransferOptions options,
                         const std::string& command);

void WarnAboutDroppedProperties(const DroppedProperties& dropped);

}  // namespace rackfs
