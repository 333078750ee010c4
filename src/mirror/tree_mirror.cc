#include "rackfs/tree_mirror.h"

#include <algorithm>

#include <absl/strings/str_join.h>
#include <absl/time/clock.h>

#include "client/administration.h"
#include "client/tree/tree_path.h"
#include "common/crc32c.h"
#include "common/path.h"
#include "common/status.h"
#include "mirror/mirror_executor.h"

namespace rackfs {
namespace mirror {
namespace {

// A pass is repeated if a concurrent change has invalidated a part of its plan.
constexpr int kMaxPassCount = 8;

absl::Status CheckMirrorRoot(const std::string& path, const FileInfo& directory) {
  if (!directory.is_directory) {
    return WithReason(absl::FailedPreconditionError(path + " is not a directory"),
                      ErrorReason::kNotDirectory);
  }
  if (!directory.name.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError("/ cannot be mirrored; mirror the directory of each team");
}

// Fails if `ancestor` is `root` or above it.
absl::Status CheckNotAncestor(const TreeRoot& ancestor, const TreeRoot& root) {
  if (ancestor.history_id != root.history_id) return absl::OkStatus();
  ASSIGN_OR_RETURN(const ListPage path, root.client.ListPathEntries(root.directory.file_id).Get());
  if (std::ranges::count(path.entries, ancestor.directory.file_id, &FileInfo::file_id) == 0) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "%s and %s are in one cluster, and one contains the other", ancestor.path, root.path));
}

uint32_t ComputeExclusionCrc32c(std::vector<std::string> patterns) {
  std::ranges::sort(patterns);
  return ExtendCrc32c(0, absl::StrJoin(patterns, std::string(1, '\0')));
}

// One comparison of the two trees, and the execution of its plan.
class MirrorPass {
 public:
  MirrorPass(TreeRoot source, TreeRoot destination, const MirrorOptions& options,
             const ExclusionFilter& filter, MirrorResult& result)
      : source_(std::move(source)),
        destination_(std::move(destination)),
        options_(options),
        filter_(filter),
        result_(result) {}

  absl::Status RunPass() {
    RETURN_IF_ERROR(OpenRoots());
    ASSIGN_OR_RETURN(MirrorState state, LoadState());
    const uint64_t rollback_count = GetRollbackCount(destination_.client);
    TrackedTree source(source_, state.source_version, filter_, options_.stop_token);
    TrackedTree destination(destination_, state.destination_version, filter_, options_.stop_token);
    HeldTree held_source(source_);
    RETURN_IF_ERROR(ReadTrees(source, held_source, destination));
    const FileMatcher matcher = MakeMatcher(state);
    const auto build_plan = [&] {
      return PlanMirror(source.GetTree(), destination.GetTree(), matcher, filter_,
                        options_.delete_extraneous);
    };
    const MirrorPlan plan = build_plan();
    if (options_.is_dry_run) ReportPlan(plan, destination.GetTree());
    RETURN_IF_ERROR(CheckPlan(plan));
    if (options_.is_dry_run) return absl::OkStatus();

    result_.has_started = true;
    // A restore of the source must be noticed even if this pass does not finish.
    if (!has_current_epoch_) RETURN_IF_ERROR(StoreState(state));
    ReportPlan(plan, destination.GetTree());
    FileCopier copier(held_source, source_.history_id, destination_);
    const absl::Status status = MirrorExecutor(held_source, source.GetTree(), destination_,
                                               destination.GetTree(), copier, options_)
                                    .ExecutePlan(plan);
    result_.copied_bytes += copier.GetCopiedBytes();
    RETURN_IF_ERROR(status);

    state.source_version = source.GetVersion();
    state.source_max_change_time_unix_ns = source.GetMaxChangeTimeUnixNs();
    state.destination_version = destination.GetVersion();
    if (!plan.IsEmpty()) {
      // The changes of this pass are verified now, so that the next one need not compare them.
      RETURN_IF_ERROR(destination.ReadChanges());
      if (!build_plan().IsEmpty()) return MakeInterferenceError();
      if (source.HasPathsOf(destination.GetTree())) {
        state.destination_version = destination.GetVersion();
      }
    }
    if (GetRollbackCount(destination_.client) != rollback_count) return MakeInterferenceError();
    RETURN_IF_ERROR(StoreState(state));
    return copier.DiscardPartialCopies();
  }

 private:
  absl::Status OpenRoots() {
    // The threads bound the pending operations, and a refusal would end the run halfway.
    RETURN_IF_ERROR(DisableEarlyRefusals(source_.client));
    RETURN_IF_ERROR(DisableEarlyRefusals(destination_.client));
    ASSIGN_OR_RETURN(source_.directory, source_.client.GetFileInfo(source_.path).Get());
    RETURN_IF_ERROR(CheckMirrorRoot(source_.path, source_.directory));
    RETURN_IF_ERROR(TrackedTree::StartTracking(source_));
    const absl::Status status = OpenDestination();
    return status.ok() ? status : AddContext(status, "destination");
  }

  absl::Status OpenDestination() {
    Client& client = destination_.client;
    absl::StatusOr<FileInfo> directory =
        client.GetFileInfo(destination_.path, {.requires_write_access = !options_.is_dry_run})
            .Get();
    if (absl::IsNotFound(directory.status())) {
      RETURN_IF_ERROR(CheckDestinationParent());
      if (options_.is_dry_run) return absl::OkStatus();
      const CreateDirectoryOptions options = {
          .create_parents = true, .attributes = SelectMirroredAttributes(source_.directory)};
      directory = client.CreateDirectory(destination_.path, options).Get();
    }
    ASSIGN_OR_RETURN(destination_.directory, std::move(directory));
    RETURN_IF_ERROR(CheckMirrorRoot(destination_.path, destination_.directory));
    RETURN_IF_ERROR(TrackedTree::StartTracking(destination_));
    RETURN_IF_ERROR(CheckNotAncestor(source_, destination_));
    return CheckNotAncestor(destination_, source_);
  }

  // Checks the deepest existing ancestor of an absent destination.
  absl::Status CheckDestinationParent() const {
    for (std::string path = GetParentPath(destination_.path);
         path.find_first_not_of('/') != std::string::npos; path = GetParentPath(path)) {
      const absl::StatusOr<FileInfo> directory = destination_.client.GetFileInfo(path).Get();
      if (absl::IsNotFound(directory.status())) continue;
      RETURN_IF_ERROR(directory.status());
      TreeRoot parent = {destination_.client, destination_.path, *directory};
      RETURN_IF_ERROR(TrackedTree::StartTracking(parent));
      return CheckNotAncestor(source_, parent);
    }
    return absl::OkStatus();
  }

  // Returns the state of this pass, with the stored versions if they apply to it.
  absl::StatusOr<MirrorState> LoadState() {
    MirrorState state = {.source_history_id = source_.history_id,
                         .source_epoch_start_version = source_.epoch_start_version,
                         .source_directory_id = source_.directory.file_id,
                         .destination_directory_id = destination_.directory.file_id,
                         .exclusion_crc32c = ComputeExclusionCrc32c(options_.excluded_patterns),
                         .deletes_extraneous = options_.delete_extraneous};
    const std::optional<MirrorState> stored = MirrorState::FindInDirectory(destination_.directory);
    const std::optional<MirrorState> reverse_state = FindReverseState(state);
    has_known_source_ = reverse_state.has_value();
    is_recovered_ = reverse_state && reverse_state->destination_version >=
                                         std::max<uint64_t>(source_.epoch_start_version, 1);
    if (!stored || stored->source_history_id != source_.history_id) return state;
    has_known_source_ |= stored->source_directory_id == state.source_directory_id;
    has_current_epoch_ = stored->source_epoch_start_version == source_.epoch_start_version;
    RETURN_IF_ERROR(CheckRestoreIsAccepted());
    if (has_current_epoch_ && stored->source_directory_id == state.source_directory_id &&
        stored->destination_directory_id == state.destination_directory_id &&
        stored->exclusion_crc32c == state.exclusion_crc32c &&
        stored->deletes_extraneous >= state.deletes_extraneous) {
      state.source_version = stored->source_version;
      state.destination_version = stored->destination_version;
    }
    return state;
  }

  absl::Status CheckRestoreIsAccepted() const {
    if (has_current_epoch_ || is_recovered_ || options_.accept_restore || options_.is_dry_run) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(absl::StrFormat(
        "the cluster of %s was restored since the last synchronization, so %s may have the only "
        "copy of later changes; nothing was changed. Synchronize in the opposite direction to "
        "recover them, or compare with --dry-run and discard them with --accept-restore",
        source_.path, destination_.path));
  }

  std::optional<MirrorState> FindReverseState(const MirrorState& state) const {
    const std::optional<MirrorState> reverse = MirrorState::FindInDirectory(source_.directory);
    const bool is_reverse = reverse && reverse->source_history_id == destination_.history_id &&
                            reverse->source_directory_id == state.destination_directory_id &&
                            reverse->destination_directory_id == state.source_directory_id &&
                            reverse->exclusion_crc32c == state.exclusion_crc32c;
    return is_reverse ? reverse : std::nullopt;
  }

  FileMatcher MakeMatcher(const MirrorState& state) const {
    return {source_.history_id, source_.epoch_start_version, destination_.history_id,
            FindReverseState(state)};
  }

  // Leaves both trees with the paths that have changed in either.
  absl::Status ReadTrees(TrackedTree& source, HeldTree& held_source, TrackedTree& destination) {
    const bool has_destination = destination_.directory.file_id != 0;
    if (has_destination) {
      RETURN_IF_ERROR(destination.ReadChanges());
    } else {
      destination.GetTree().SetEntry("", {}, /*is_replaced=*/true);
    }
    RETURN_IF_ERROR(source.ReadChanges());
    RETURN_IF_ERROR(source.ReadPathsOf(destination.GetTree()));
    result_.source_time_unix_ns = absl::GetCurrentTimeNanos();
    RETURN_IF_ERROR(options_.is_dry_run ? source.ReachInstant() : held_source.HoldInstant(source));
    result_.compared_entry_count += source.GetTree().GetEntries().size();
    return has_destination ? destination.ReadPathsOf(source.GetTree()) : absl::OkStatus();
  }

  absl::Status CheckPlan(const MirrorPlan& plan) const {
    // A directory above or below an earlier mirror has its files, but not its state.
    if (plan.changes_copy_of_earlier_epoch) RETURN_IF_ERROR(CheckRestoreIsAccepted());
    if (!plan.unremovable_paths.empty()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the source has a file where directory %s has excluded entries; nothing was changed",
          AppendPathComponent(destination_.path, plan.unremovable_paths.front())));
    }
    if (options_.overwrite || options_.is_dry_run) return absl::OkStatus();
    if (plan.conflicting_paths.empty()) return CheckSourceIsSuccessor(plan);
    return absl::FailedPreconditionError(absl::StrFormat(
        "someone else has written %s, which the synchronization would change or delete: "
        "conflict_count=%d. --dry-run lists the conflicts, and --overwrite moves such files to the "
        "trash",
        AppendPathComponent(destination_.path, plan.conflicting_paths.front()),
        plan.conflicting_paths.size()));
  }

  // A later snapshot of the previous source keeps most files, and a mistyped path does not.
  absl::Status CheckSourceIsSuccessor(const MirrorPlan& plan) const {
    if (has_known_source_ || 2 * plan.trashed_file_count <= destination_.directory.file_count) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s is a mirror of another directory than %s, and %d of its %d files would be replaced or "
        "deleted; nothing was changed. --overwrite moves them to the trash",
        destination_.path, source_.path, plan.trashed_file_count,
        destination_.directory.file_count));
  }

  void ReportPlan(const MirrorPlan& plan, const PartialTree& destination) {
    plan.VisitChanges(destination, [&](const MirrorChange& change) {
      ++result_.change_counts[change.action];
      if (options_.report_change) options_.report_change(change);
    });
    uint64_t total_bytes = 0;
    for (const PlannedFile& file : plan.files) total_bytes += file.copied_bytes;
    if (options_.report_total_bytes) options_.report_total_bytes(total_bytes);
  }

  absl::Status StoreState(const MirrorState& state) const {
    return destination_.client
        .UpdateFile(FileReference::FromId(destination_.directory.file_id),
                    {.set_attributes = state.EncodeAttribute()})
        .Get()
        .status();
  }

  absl::Status MakeInterferenceError() const {
    return WithReason(
        absl::AbortedError(absl::StrFormat("%s was changed or restored during the synchronization",
                                           destination_.path)),
        ErrorReason::kFileChanged);
  }

  TreeRoot source_;
  // Has no id in a dry run if it is absent.
  TreeRoot destination_;
  const MirrorOptions& options_;
  const ExclusionFilter& filter_;
  MirrorResult& result_;
  // The stored state has the present epoch of the source.
  bool has_current_epoch_ = false;
  // The two directories have been mirrored to each other before.
  bool has_known_source_ = false;
  // A mirror in the opposite direction has returned what the last restore of the source had lost.
  bool is_recovered_ = false;
};

}  // namespace
}  // namespace mirror

MirrorResult MirrorTree(Client& source, const std::string& source_directory, Client& destination,
                        const std::string& destination_directory, const MirrorOptions& options) {
  const absl::StatusOr<ExclusionFilter> filter = ExclusionFilter::ParsePatterns(
      options.excluded_patterns, {source_directory, destination_directory});
  MirrorResult result = {.status = filter.status()};
  for (int pass_count = 0; filter.ok() && pass_count < mirror::kMaxPassCount; ++pass_count) {
    result.status =
        mirror::MirrorPass({source, source_directory}, {destination, destination_directory},
                           options, *filter, result)
            .RunPass();
    if (GetReason(result.status) != ErrorReason::kFileChanged) break;
  }
  return result;
}

}  // namespace rackfs
