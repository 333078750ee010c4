#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "client/tree/tree_reader.h"
#include "rackfs/tree_transfer.h"

namespace rackfs {

// An entry that the destination had when the transfer was planned. No other one may be replaced or
// deleted.
struct OriginalEntry {
  // Both are zero for a local entry.
  uint64_t file_id = 0;
  uint64_t version = 0;
  LocalFileVersion local_version;
};

// An entry of the source.
struct PlannedCopy {
  bool IsDirectory() const { return type == TreeEntryType::kDirectory; }

  std::string path;
  TreeEntryType type = TreeEntryType::kFile;
  // Unset for a directory that exists with the right mode.
  std::optional<TreeAction> action;
  std::optional<mode_t> mode;
  // Zero unless the content is needed.
  uint64_t transferred_bytes = 0;
  std::optional<OriginalEntry> original;
};

struct PlannedDirectory {
  std::string path;
  TreeEntry source;
};

struct PlannedDeletion {
  std::string path;
  bool is_directory = false;
  OriginalEntry original;
};

// Everything that a tree transfer will do. Its size follows the changes: it omits the files that
// TreeTransferOptions::update skips, and the directories in and below which nothing changes.
struct TransferPlan {
  // Deletions that make room for an entry of another type. A directory follows its entries.
  std::deque<PlannedDeletion> early_deletions;
  // Depth first, beginning with the root. A directory precedes its entries.
  std::deque<PlannedCopy> copies;
  // A directory follows its entries.
  std::deque<PlannedDeletion> late_deletions;
  // The directories of `copies`, each after its subdirectories. An existing root keeps its mode,
  // so its source has none.
  std::deque<PlannedDirectory> directories;
  std::vector<KeptFile> kept_files;
  uint64_t total_bytes = 0;
};

// Compares the two trees by their listings. The destination stores only the bits `file_mode_mask`
// of the mode of a file.
absl::StatusOr<TransferPlan> PlanTransfer(const TreeReader& source, const TreeReader& destination,
                                          const TreeTransferOptions& options,
                                          mode_t file_mode_mask);

bool LacksRequiredDigest(const FileInfo& stored_file, const TreeTransferOptions& options);

// Passes the actions to `options.report_action` in the order of their execution.
void ReportPlan(const TransferPlan& plan, const TreeTransferOptions& options);

}  // namespace rackfs
