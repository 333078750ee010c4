#include "client/tree_undeletion.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "common/path.h"
#include "common/status.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

constexpr size_t kMaxConcurrentUndeletions = 64;

// The newest selected trash entry of one path. An entry with files outranks empty directories.
struct Candidate {
  uint64_t trash_id = 0;
  // The newest empty directory of the path, which is restored if this entry is superseded.
  std::optional<uint64_t> empty_directory_trash_id;
  int64_t deletion_time_unix_ms = 0;
  // True for a file, and for a directory that was deleted with files below it.
  bool has_files = false;
  // An entry below the path was deleted later, so the path was created again after this deletion.
  bool is_superseded = false;
  bool is_restored = false;
};

bool IsBlocked(const absl::Status& status) {
  return absl::IsAlreadyExists(status) || GetReason(status) == ErrorReason::kNotDirectory;
}

class TreeUndeletion {
 public:
  TreeUndeletion(ClientCore& core, std::string path, UndeleteTreeOptions options)
      : core_(core), path_(std::move(path)), options_(std::move(options)) {}

  Task<absl::StatusOr<UndeleteTreeResult>> RestoreTree() {
    CO_ASSIGN_OR_RETURN(const PathComponents root, SplitPath(path_));
    root_depth_ = root.size();
    CO_ASSIGN_OR_RETURN(destination_root_,
                        SplitPath(options_.destination.empty() ? path_ : options_.destination));
    CO_RETURN_IF_ERROR(co_await ListCandidates());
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
    if (!failure_.ok()) co_return DescribeFailure();
    std::ranges::sort(result_.conflicts, {}, &UndeleteConflict::path);
    co_return std::move(result_);
  }

 private:
  Task<absl::Status> ListCandidates() {
    for (std::optional<std::string> page_token = ""; page_token;) {
      CO_ASSIGN_OR_RETURN(const TrashPage page, co_await core_.ListTrash(path_, *page_token));
      for (const TrashEntry& entry : page.entries) CO_RETURN_IF_ERROR(AddCandidate(entry));
      page_token = page.next_page_token;
    }
    if (!candidates_by_depth_.empty()) co_return absl::OkStatus();
    co_return absl::NotFoundError(
        absl::StrFormat("the trash has no entry that was deleted at or below %s%s", path_,
                        options_.deleted_after_unix_ms == 0 ? "" : " since the given time"));
  }

  absl::Status AddCandidate(const TrashEntry& entry) {
    if (entry.deletion_time_unix_ms < options_.deleted_after_unix_ms) return absl::OkStatus();
    ASSIGN_OR_RETURN(const PathComponents components, SplitPath(entry.path));
    Candidate& candidate = candidates_by_depth_[components.size()][entry.path];
    const bool has_files = !entry.file.is_directory || entry.file.file_count > 0;
    // The entries of one path and team are listed in the order of their deletion.
    const bool is_newer = entry.deletion_time_unix_ms >= candidate.deletion_time_unix_ms;
    const bool is_preferred = options_.selects_oldest ? candidate.trash_id == 0 : is_newer;
    if (has_files == candidate.has_files ? is_preferred : has_files) {
      candidate = {.trash_id = entry.trash_id,
                   .deletion_time_unix_ms = entry.deletion_time_unix_ms,
                   .has_files = has_files};
    } else if (!has_files && is_newer) {
      candidate.empty_directory_trash_id = entry.trash_id;
    }
    return absl::OkStatus();
  }

  // Returns the candidates with files whose paths are ancestors of `path`, which must be valid.
  std::vector<Candidate*> ListAncestors(const std::string& path) {
    const PathComponents components = *SplitPath(path);
    std::vector<Candidate*> ancestors;
    for (auto& [depth, candidates] : candidates_by_depth_) {
      if (depth >= components.size()) break;
      const auto entry = candidates.find(JoinPath(std::span(components).first(depth)));
      if (entry != candidates.end() && entry->second.has_files) ancestors.push_back(&entry->second);
    }
    return ancestors;
  }

  void MarkSupersededCandidates() {
    for (const auto& [depth, candidates] : candidates_by_depth_) {
      for (const auto& [path, candidate] : candidates) {
        for (Candidate* ancestor : ListAncestors(path)) {
          ancestor->is_superseded |=
              ancestor->deletion_time_unix_ms < candidate.deletion_time_unix_ms;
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
          return !ancestor->is_restored &&
                 ancestor->deletion_time_unix_ms >= candidate->deletion_time_unix_ms;
        })) {
      co_return;
    }
    // The entry was created after the deletion of an ancestor.
    if (options_.selects_oldest &&
        std::ranges::any_of(ListAncestors(path), [&](const Candidate* ancestor) {
          return ancestor->deletion_time_unix_ms < candidate->deletion_time_unix_ms;
        })) {
      co_return;
    }
    if (candidate->is_superseded) {
      RecordConflict(path, *candidate);
      if (!candidate->empty_directory_trash_id) co_return;
      Candidate directory = {.trash_id = *candidate->empty_directory_trash_id,
                             .deletion_time_unix_ms = candidate->deletion_time_unix_ms};
      co_return co_await RestoreCandidate(path, &directory);
    }
    // With a path, each call would list the trash again to check the id.
    const UndeleteOptions options = {candidate->trash_id, GetDestination(path)};
    absl::Status status = (co_await core_.Undelete(/*path=*/"", options)).status();
    if (options_.selects_oldest && IsBlocked(status) &&
        std::ranges::any_of(ListAncestors(path), &Candidate::is_restored)) {
      status = co_await RemoveLaterEntries(options.destination, candidate->has_files);
      if (status.ok()) status = (co_await core_.Undelete(/*path=*/"", options)).status();
    }
    if (status.ok()) {
      candidate->is_restored = true;
      ++result_.restored_count;
    } else if (IsBlocked(status)) {
      RecordConflict(path, *candidate);
    } else if (failure_.ok() || GetReason(status) == ErrorReason::kOutcomeUnknown) {
      failure_ = AddContext(status, "cannot restore " + path);
    }
  }

  // Moves to the trash what a restored ancestor has brought back at `destination`, or as a file in
  // place of one of its parents. An empty directory displaces no other directory.
  Task<absl::Status> RemoveLaterEntries(std::string destination, bool has_files) {
    CO_ASSIGN_OR_RETURN(const PathComponents components, SplitPath(destination));
    for (size_t depth = destination_root_.size(); depth <= components.size(); ++depth) {
      const bool removes_any = has_files && depth == components.size();
      const RemoveOptions options = {
          .recursive = removes_any,
          .expected_kind = removes_any ? EntryKind::kAny : EntryKind::kFile};
      const absl::Status status =
          co_await core_.Remove(JoinPath(std::span(components).first(depth)), options);
      if (!status.ok() && !absl::IsNotFound(status) &&
          GetReason(status) != ErrorReason::kIsDirectory) {
        co_return status;
      }
    }
    co_return absl::OkStatus();
  }

  // An entry that conflicts with a restored ancestor is an older version of a part of that.
  void RecordConflict(const std::string& path, const Candidate& candidate) {
    if (candidate.has_files &&
        (options_.selects_oldest ||
         std::ranges::none_of(ListAncestors(path), &Candidate::is_restored))) {
      result_.conflicts.push_back({candidate.trash_id, path});
    }
  }

  // A retryable error would mean that the call had no effect.
  absl::Status DescribeFailure() const {
    if (result_.restored_count == 0) return failure_;
    return AddContext(
        IsRetryable(failure_) ? absl::AbortedError(failure_.message()) : failure_,
        absl::StrFormat("the undeletion stopped with restored_count=%d", result_.restored_count));
  }

  ClientCore& core_;
  const std::string path_;
  const UndeleteTreeOptions options_;
  size_t root_depth_ = 0;
  // Points into `path_` or `options_`.
  PathComponents destination_root_;
  std::map<size_t, std::map<std::string, Candidate>> candidates_by_depth_;
  UndeleteTreeResult result_;
  absl::Status failure_;
};

}  // namespace

Task<absl::StatusOr<UndeleteTreeResult>> UndeleteTree(ClientCore& core, std::string path,
                                                      UndeleteTreeOptions options) {
  TreeUndeletion undeletion(core, std::move(path), std::move(options));
  co_return co_await undeletion.RestoreTree();
}

}  // namespace rackfs
