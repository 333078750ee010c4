#include "client/tree/transfer_plan.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "client/posix_attributes.h"
#include "client/tree/mass_deletion.h"
#include "client/tree/tree_comparison.h"
#include "common/status.h"

namespace rackfs {
namespace {

OriginalEntry MakeOriginalEntry(const TreeEntry& entry) {
  return {entry.file.file_id, entry.file.version, entry.local_version};
}

class TransferPlanner final : public TreePairVisitor {
 public:
  TransferPlanner(const TreeTransferOptions& options, mode_t file_mode_mask)
      : options_(options), file_mode_mask_(file_mode_mask) {}

  absl::StatusOr<bool> VisitPair(const EntryPair& pair) override {
    if (pair.destination != nullptr && !IsDirectory(pair.destination)) ++destination_file_count_;
    if (pair.source == nullptr) {
      return options_.delete_extraneous &&
             VisitDeletedEntry(pair, ancestors_.back().is_deleted_early);
    }
    has_source_entries_ |= !pair.path.empty();
    if (!IsDirectory(pair.source)) {
      ++source_file_count_;
      if (pair.destination != nullptr && !IsDirectory(pair.destination)) ++common_file_count_;
    }
    if (pair.destination == nullptr || IsDirectory(pair.source) == IsDirectory(pair.destination)) {
      return VisitCopiedEntry(pair);
    }
    if (!options_.delete_extraneous || pair.source->type == TreeEntryType::kUnsupported) {
      AddCopy(pair, TreeAction::kRefuse);
      return false;
    }
    VisitDeletedEntry(pair, /*is_early=*/true);
    VisitCopiedEntry({pair.path, pair.source});
    return true;
  }

  void VisitExcludedPair(const EntryPair& /*pair*/) override {
    for (Ancestor& ancestor : ancestors_) ancestor.has_excluded_entries = true;
  }

  void LeaveDirectory(const EntryPair& pair) override {
    const Ancestor directory = ancestors_.back();
    ancestors_.pop_back();
    if (!IsDirectory(pair.source)) {
      LeaveDeletedDirectory(pair, directory);
    } else if (directory.step_count == CountSteps() && !plan_.copies.back().action &&
               HaveEqualTimes(pair)) {
      plan_.copies.pop_back();
    } else {
      plan_.directories.push_back({pair.path, *pair.source});
    }
  }

  bool HasSourceEntries() const { return has_source_entries_; }
  uint64_t GetSourceFileCount() const { return source_file_count_; }
  uint64_t GetCommonFileCount() const { return common_file_count_; }
  uint64_t GetDestinationFileCount() const { return destination_file_count_; }
  TransferPlan TakePlan() { return std::move(plan_); }

 private:
  struct Ancestor {
    // CountSteps() and the number of early deletions before the entries of the directory.
    size_t step_count = 0;
    size_t early_deletion_count = 0;
    bool is_deleted_early = false;
    bool has_excluded_entries = false;
  };

  static bool HaveEqualTimes(const EntryPair& pair) {
    return pair.source->file.modification_time_unix_ns ==
           pair.destination->file.modification_time_unix_ns;
  }

  // A source without a mode leaves that of the destination as it is.
  bool HaveEqualFileModes(const EntryPair& pair) const {
    const std::optional<mode_t> mode = FindModeAttribute(pair.source->file);
    if (!mode || pair.source->type == TreeEntryType::kSymlink) return true;
    const mode_t destination_mode =
        FindModeAttribute(pair.destination->file).value_or(kDefaultFileMode);
    return (*mode & file_mode_mask_) == (destination_mode & file_mode_mask_);
  }

  size_t CountSteps() const {
    return plan_.early_deletions.size() + plan_.copies.size() + plan_.late_deletions.size();
  }

  // This and the next return true for a directory, which they add to `ancestors_`.
  bool VisitCopiedEntry(const EntryPair& pair) {
    if (IsDirectory(pair.source)) {
      AddCopy(pair, SelectDirectoryAction(pair));
      ancestors_.push_back({.step_count = CountSteps()});
      return true;
    }
    if (const std::optional<TreeAction> action = SelectFileAction(pair);
        action == TreeAction::kKeepNewer) {
      plan_.kept_files.push_back({pair.path, pair.source->file.size, pair.destination->file.size});
    } else if (action) {
      AddCopy(pair, action);
    }
    return false;
  }

  bool VisitDeletedEntry(const EntryPair& pair, bool is_early) {
    if (!IsDirectory(pair.destination)) {
      AddDeletion(pair, is_early);
      return false;
    }
    ancestors_.push_back(
        {.early_deletion_count = plan_.early_deletions.size(), .is_deleted_early = is_early});
    return true;
  }

  void LeaveDeletedDirectory(const EntryPair& pair, const Ancestor& directory) {
    if (!directory.has_excluded_entries) {
      AddDeletion(pair, directory.is_deleted_early);
    } else if (pair.source != nullptr) {
      // The directory stays, so the file of the source cannot replace it.
      plan_.early_deletions.resize(directory.early_deletion_count);
      plan_.copies.pop_back();
      AddCopy(pair, TreeAction::kRefuse);
    }
  }

  static std::optional<TreeAction> SelectDirectoryAction(const EntryPair& pair) {
    if (pair.destination == nullptr) return TreeAction::kCreate;
    // Even the default mode is stored, because S3 deletes prune a directory without attributes.
    const std::optional<mode_t> mode = FindModeAttribute(pair.source->file);
    if (mode && mode != FindModeAttribute(pair.destination->file)) return TreeAction::kSetMode;
    return std::nullopt;
  }

  std::optional<TreeAction> SelectFileAction(const EntryPair& pair) const {
    if (pair.source->type == TreeEntryType::kUnsupported) return TreeAction::kRefuse;
    if (pair.destination == nullptr) return TreeAction::kCreate;
    if (pair.destination->type == TreeEntryType::kUnsupported) return TreeAction::kRefuse;
    const FileInfo& source = pair.source->file;
    const FileInfo& destination = pair.destination->file;
    const bool may_be_equal = source.size == destination.size &&
                              FindSymlinkTarget(source) == FindSymlinkTarget(destination) &&
                              !LacksRequiredDigest(destination, options_);
    if (!options_.update) {
      if (may_be_equal) return TreeAction::kCompare;
      return options_.overwrite ? TreeAction::kReplace : TreeAction::kRefuse;
    }
    if (may_be_equal && HaveEqualTimes(pair)) {
      if (HaveEqualFileModes(pair)) return std::nullopt;
      return TreeAction::kSetMode;
    }
    const bool is_newer = destination.modification_time_unix_ns > source.modification_time_unix_ns;
    return is_newer && !options_.overwrite ? TreeAction::kKeepNewer : TreeAction::kReplace;
  }

  void AddCopy(const EntryPair& pair, std::optional<TreeAction> action) {
    PlannedCopy copy = {pair.path, pair.source->type, action, FindModeAttribute(pair.source->file)};
    if (!copy.IsDirectory() && action != TreeAction::kSetMode)
      copy.transferred_bytes = pair.source->file.size;
    if (pair.destination != nullptr) copy.original = MakeOriginalEntry(*pair.destination);
    plan_.copies.push_back(std::move(copy));
  }

  void AddDeletion(const EntryPair& pair, bool is_early) {
    auto& deletions = is_early ? plan_.early_deletions : plan_.late_deletions;
    deletions.push_back(
        {pair.path, IsDirectory(pair.destination), MakeOriginalEntry(*pair.destination)});
  }

  const TreeTransferOptions& options_;
  const mode_t file_mode_mask_;
  TransferPlan plan_;
  std::vector<Ancestor> ancestors_;
  bool has_source_entries_ = false;
  uint64_t source_file_count_ = 0;
  uint64_t common_file_count_ = 0;
  uint64_t destination_file_count_ = 0;
};

}  // namespace

absl::StatusOr<TransferPlan> PlanTransfer(const TreeReader& source, const TreeReader& destination,
                                          const TreeTransferOptions& options,
                                          mode_t file_mode_mask) {
  ASSIGN_OR_RETURN(
      ExclusionFilter filter,
      ExclusionFilter::ParsePatterns(options.excluded_patterns,
                                     {source.GetFullPath(""), destination.GetFullPath("")}));
  ASSIGN_OR_RETURN(TreeEntry source_root, source.GetRoot());
  if (!IsDirectory(&source_root)) {
    return absl::FailedPreconditionError(source.GetFullPath("") + " is not a directory");
  }
  EntryPair roots = {.source = &source_root};
  const absl::StatusOr<TreeEntry> destination_root = destination.GetRoot();
  if (!absl::IsNotFound(destination_root.status())) {
    RETURN_IF_ERROR(destination_root.status());
    roots.destination = &*destination_root;
    if (!IsDirectory(roots.destination)) {
      return absl::FailedPreconditionError("cannot copy a directory onto the file " +
                                           destination.GetFullPath(""));
    }
    // An existing root keeps its mode. It gets the time, because this may be a continuation.
    source_root.file.attributes.clear();
  }

  TransferPlanner planner(options, file_mode_mask);
  const TreeComparison comparison = {source, destination, std::move(filter), options.stop_token};
  RETURN_IF_ERROR(comparison.VisitTrees(roots, planner));
  TransferPlan plan = planner.TakePlan();
  uint64_t deleted_file_count =
      std::ranges::count(plan.early_deletions, false, &PlannedDeletion::is_directory) +
      std::ranges::count(plan.late_deletions, false, &PlannedDeletion::is_directory);
  // A mount point without its file system must not remove a tree of empty directories either.
  if (!planner.HasSourceEntries()) deleted_file_count = plan.late_deletions.size();
  RETURN_IF_ERROR(CheckMassDeletion({.source_path = source.GetFullPath(""),
                                     .destination_path = destination.GetFullPath(""),
                                     .source_file_count = planner.GetSourceFileCount(),
                                     .destination_file_count = planner.GetDestinationFileCount(),
                                     .displaced_file_count = deleted_file_count,
                                     .common_file_count = planner.GetCommonFileCount()}));
  for (const PlannedCopy& copy : plan.copies) plan.total_bytes += copy.transferred_bytes;
  return plan;
}

bool LacksRequiredDigest(const FileInfo& stored_file, const TreeTransferOptions& options) {
  return options.digest_algorithm && !FindSymlinkTarget(stored_file) &&
         !FindContentDigest(stored_file, *options.digest_algorithm);
}

void ReportPlan(const TransferPlan& plan, const TreeTransferOptions& options) {
  if (!options.report_action) return;
  const auto report_action = [&](TreeAction action, const std::string& path, bool is_directory) {
    options.report_action(action, (path.empty() ? "." : path) + (is_directory ? "/" : ""));
  };
  const auto report_deletions = [&](const std::deque<PlannedDeletion>& deletions) {
    for (const PlannedDeletion& deletion : deletions) {
      report_action(TreeAction::kDelete, deletion.path, deletion.is_directory);
    }
  };
  report_deletions(plan.early_deletions);
  for (const PlannedCopy& copy : plan.copies) {
    if (copy.action) report_action(*copy.action, copy.path, copy.IsDirectory());
  }
  report_deletions(plan.late_deletions);
  for (const KeptFile& file : plan.kept_files)
    options.report_action(TreeAction::kKeepNewer, file.path);
}

}  // namespace rackfs
