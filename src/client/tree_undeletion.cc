#include "client/tree_undeletion.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "client/trash_selection.h"
#include "client/tree_recovery.h"
#include "common/feature_level.h"
#include "common/path.h"
#include "common/status.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

// The newest selected trash entry of one path. An entry with files outranks empty directories.
struct Candidate {
  uint64_t trash_id = 0;
  // The newest empty directory of the path, which is restored if this entry is superseded.
  std::optional<uint64_t> empty_directory_trash_id;
  uint64_t sequence = 0;
  bool is_directory = false;
  // True for a file, and for a directory that was deleted with files below it.
  bool has_files = false;
  // An entry below the path was deleted later, so the path was created again after this deletion.
  bool is_superseded = false;
  bool is_restored = false;
};

// Restores whole trash entries. It serves `selects_oldest` only below feature level 5.
class TreeUndeletion {
 public:
  TreeUndeletion(ClientCore& core, std::string path, UndeleteTreeOptions options)
      : core_(core), path_(std::move(path)), options_(std::move(options)) {}

  Task<absl::StatusOr<UndeleteTreeResult>> RestoreTree(std::vector<proto::TrashEntry> entries) {
    CO_ASSIGN_OR_RETURN(const PathComponents root, SplitPath(path_));
    root_depth_ = root.size();
    CO_ASSIGN_OR_RETURN(destination_root_,
                        SplitPath(options_.destination.empty() ? path_ : options_.destination));
    for (const proto::TrashEntry& entry : entries) CO_RETURN_IF_ERROR(AddCandidate(entry));
    if (candidates_by_depth_.empty()) co_return MakeNoTrashEntryError(path_, options_);
    if (!options_.selects_oldest) MarkSupersededCandidates();
    // A directory precedes its entries, whose undeletion would create it without its attributes.
    TaskGroup tasks(core_.GetRuntime());
    for (auto& [depth, candidates] : candidates_by_depth_) {
      for (auto& [path, candidate] : candidates) {
        co_await tasks.WaitForCapacity(kMaxConcurrentUndeletions);
        if (failure_.ok()) tasks.Spawn(RestoreCandidate(path, &candidate));
      }
      co_await tasks.Join();
    }
    if (options_.selects_oldest) RecordUnrestoredEntries(entries);
    co_return FinishUndeletion(std::move(result_), failure_);
  }

 private:
  // Call in the order of the deletions.
  absl::Status AddCandidate(const proto::TrashEntry& entry) {
    if (!entry.renamed_path().empty()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const PathComponents components, SplitPath(entry.path()));
    Candidate& candidate = candidates_by_depth_[components.size()][entry.path()];
    const bool has_files = !entry.file().is_directory() || entry.file().file_count() > 0;
    const bool is_preferred = !options_.selects_oldest || candidate.trash_id == 0;
    if (has_files == candidate.has_files ? is_preferred : has_files) {
      candidate = {.trash_id = entry.trash_id(),
                   .sequence = entry.sequence(),
                   .is_directory = entry.file().is_directory(),
                   .has_files = has_files};
    } else if (!has_files) {
      candidate.empty_directory_trash_id = entry.trash_id();
    }
    return absl::OkStatus();
  }

  // Returns the candidates whose paths are ancestors of `path`, which must be valid.
  std::vector<Candidate*> ListAncestors(const std::string& path, bool requires_files = true) {
    const PathComponents components = *SplitPath(path);
    std::vector<Candidate*> ancestors;
    for (auto& [depth, candidates] : candidates_by_depth_) {
      if (depth >= components.size()) break;
      const auto entry = candidates.find(JoinPath(std::span(components).first(depth)));
      if (entry != candidates.end() && (entry->second.has_files || !requires_files)) {
        ancestors.push_back(&entry->second);
      }
    }
    return ancestors;
  }

  bool HasRestoredAncestor(const std::string& path) {
    return std::ranges::any_of(ListAncestors(path, /*requires_files=*/false),
                               &Candidate::is_restored);
  }

  void MarkSupersededCandidates() {
    for (const auto& [depth, candidates] : candidates_by_depth_) {
      for (const auto& [path, candidate] : candidates) {
        for (Candidate* ancestor : ListAncestors(path)) {
          ancestor->is_superseded |= ancestor->sequence < candidate.sequence;
        }
      }
    }
  }

  std::string GetDestination(const std::string& path) const {
    const PathComponents source = *SplitPath(path);
    PathComponents destination = destination_root_;
    destination.insert(destination.end(), source.begin() + root_depth_, source.end());
    return JoinPath(destination);
  }

  // `candidate` must outlive the task.
  Task<> RestoreCandidate(std::string path, Candidate* candidate) {
    // The entry is an older version of a part of an ancestor that stays in the trash.
    if (std::ranges::any_of(ListAncestors(path), [&](const Candidate* ancestor) {
          return ancestor->is_directory && !ancestor->is_restored &&
                 ancestor->sequence >= candidate->sequence;
        })) {
      co_return;
    }
    // The entry was created after the deletion of an ancestor.
    if (options_.selects_oldest &&
        std::ranges::any_of(ListAncestors(path), [&](const Candidate* ancestor) {
          return ancestor->sequence < candidate->sequence;
        })) {
      co_return;
    }
    if (candidate->is_superseded) {
      RecordConflict(path, *candidate, /*has_other_type=*/false);
      if (!candidate->empty_directory_trash_id) co_return;
      Candidate directory = {.trash_id = *candidate->empty_directory_trash_id,
                             .sequence = candidate->sequence,
                             .is_directory = true};
      co_return co_await RestoreCandidate(path, &directory);
    }
    // With a path, each call would list the trash again to check the id.
    const UndeleteOptions options = {candidate->trash_id, GetDestination(path)};
    absl::Status status = (co_await core_.Undelete(/*path=*/"", options)).status();
    if (options_.selects_oldest && IsBlockedByEntry(status) && HasRestoredAncestor(path)) {
      status = co_await RemoveLaterEntries(options.destination, candidate->has_files);
      if (status.ok()) status = (co_await core_.Undelete(/*path=*/"", options)).status();
    }
    if (status.ok()) {
      candidate->is_restored = true;
      handled_ids_.insert(candidate->trash_id);
      ++result_.restored_count;
    } else if (IsBlockedByEntry(status)) {
      RecordConflict(path, *candidate, GetReason(status) == ErrorReason::kNotDirectory);
    } else if (failure_.ok() || GetReason(status) == ErrorReason::kOutcomeUnknown) {
      failure_ = AddContext(status, "cannot restore " + path);
    }
  }

  // Moves to the trash what a restored ancestor has brought back at `destination`, or as a file in
  // place of one of its parents. An empty directory displaces no other directory.
  Task<absl::Status> RemoveLaterEntries(std::string destination, bool has_files) {
    CO_ASSIGN_OR_RETURN(const PathComponents components, SplitPath(destination));
    for (size_t depth = std::max<size_t>(destination_root_.size(), 1); depth <= components.size();
         ++depth) {
      const bool removes_any = has_files && depth == components.size();
      const std::string path = JoinPath(std::span(components).first(depth));
      const absl::StatusOr<FileInfo> entry = co_await core_.GetFileInfo(path);
      if (absl::IsNotFound(entry.status())) break;
      CO_RETURN_IF_ERROR(entry.status());
      if (entry->is_directory && !removes_any) continue;
      const RemoveOptions options = {.recursive = true, .expected_file_id = entry->file_id};
      const absl::Status status = co_await core_.Remove(path, options);
      if (status.ok()) RecordUnrestoredEntry(entry->file_id, path, entry->file_count);
      if (!absl::IsNotFound(status)) CO_RETURN_IF_ERROR(status);
    }
    co_return absl::OkStatus();
  }

  // An entry that a restored ancestor has brought back with the same type is an older version.
  void RecordConflict(const std::string& path, const Candidate& candidate, bool has_other_type) {
    if (candidate.has_files &&
        (options_.selects_oldest || has_other_type ||
         std::ranges::none_of(ListAncestors(path), &Candidate::is_restored))) {
      result_.conflicts.push_back({candidate.trash_id, path});
    }
  }

  void RecordUnrestoredEntries(const std::vector<proto::TrashEntry>& entries) {
    for (const UndeleteConflict& conflict : result_.conflicts)
      handled_ids_.insert(conflict.trash_id);
    for (const proto::TrashEntry& entry : entries) {
      const proto::FileInfo& file = entry.file();
      if (!handled_ids_.contains(entry.trash_id()) &&
          (!file.is_directory() || file.file_count() > 0)) {
        RecordUnrestoredEntry(entry.trash_id(), entry.path(), file.file_count());
      }
    }
  }

  // A directory may have the only version of a file.
  void RecordUnrestoredEntry(uint64_t trash_id, const std::string& path, uint64_t file_count) {
    (file_count > 0 ? result_.conflicts : result_.superseded_files).push_back({trash_id, path});
  }

  ClientCore& core_;
  const std::string path_;
  const UndeleteTreeOptions options_;
  size_t root_depth_ = 0;
  // Points into `path_` or `options_`.
  PathComponents destination_root_;
  std::map<size_t, std::map<std::string, Candidate>> candidates_by_depth_;
  // The entries that are restored or reported.
  std::set<uint64_t> handled_ids_;
  UndeleteTreeResult result_;
  absl::Status failure_;
};

}  // namespace

Task<absl::StatusOr<UndeleteTreeResult>> UndeleteTree(ClientCore& core, std::string path,
                                                      UndeleteTreeOptions options) {
  CO_ASSIGN_OR_RETURN(TrashSelection selection,
                      co_await SelectTrashEntries(core, path, options.deleted_after_unix_ms));
  if (options.selects_oldest && selection.feature_level >= kFeatureLevel5) {
    co_return co_await RecoverTree(core, std::move(path), std::move(options),
                                   std::move(selection.entries));
  }
  TreeUndeletion undeletion(core, std::move(path), std::move(options));
  co_return co_await undeletion.RestoreTree(std::move(selection.entries));
}

}  // namespace rackfs
