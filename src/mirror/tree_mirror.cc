#include "rackfs/tree_mirror.h"

#include <algorithm>

#include <absl/strings/str_join.h>
#include <absl/time/clock.h>

#include "client/administration.h"
#include "client/tree/mass_deletion.h"
#include "client/tree/tree_path.h"
#include "common/crc32c.h"
#include "common/path.h"
#include "common/status.h"
#include "mirror/publication_journal.h"
#include "protocol/mirror_attribute_keys.h"

namespace rackfs {
namespace mirror {
namespace {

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

  absl::Status RunPass(bool is_last_pass) {
    RETURN_IF_ERROR(OpenRoots());
    StateStore state_store(destination_);
    absl::Status status = MirrorTrees(state_store, is_last_pass);
    if (status.ok() || options_.is_dry_run || IsRetryable(status) ||
        options_.stop_token.stop_requested()) {
      return status;
    }
    // The changes of another run can look like conflicts and failures.
    const absl::Status state_status = state_store.CheckCurrent();
    return absl::IsAborted(state_status) ? state_status : status;
  }

 private:
  absl::Status MirrorTrees(StateStore& state_store, bool is_last_pass) {
    const std::optional<MirrorState> stored = state_store.GetState();
    RETURN_IF_ERROR(LoadState(stored));
    const uint64_t rollback_count = GetRollbackCount(destination_.client);
    TrackedTree source(source_, state_.source_version, filter_, options_.stop_token);
    TrackedTree destination(destination_, state_.destination_version, filter_, options_.stop_token);
    HeldTree held_source(source_);
    RETURN_IF_ERROR(ReadTrees(source, held_source, destination));
    const MirrorPlan plan = BuildPlan(source, destination);
    if (options_.is_dry_run) ReportPlan(plan, destination.GetTree());
    RETURN_IF_ERROR(CheckPlan(plan));
    if (options_.is_dry_run) return absl::OkStatus();

    state_.earlier_file_count = CountEarlierFiles(plan);
    // A moved copy that stays is seen by one pass only, so no later one may settle it.
    const bool may_settle =
        options_.delete_extraneous ||
        (!plan.leaves_foreign_copy && state_.destination_version <= state_.settled_version);
    // A restore of the source must be noticed even if this pass does not finish.
    const MirrorState start_state = has_current_epoch_ ? *stored : state_;
    state_.source_version = source.GetVersion();
    state_.source_max_change_time_unix_ns = source.GetMaxChangeTimeUnixNs();
    state_.destination_version = destination.GetVersion();
    result_.has_started = true;
    if (!plan.IsEmpty()) RETURN_IF_ERROR(state_store.StartRun(start_state));
    ReportPlan(plan, destination.GetTree());
    if (!plan.IsEmpty()) {
      FileCopier copier(&held_source, state_, state_store.GetRunRoot());
      const absl::Status status =
          ApplyPlan(plan, source, destination, copier, state_store, is_last_pass);
      result_.copied_bytes += copier.GetCopiedBytes();
      RETURN_IF_ERROR(status);
    }

    const uint64_t previous_settled_version = state_.settled_version;
    RETURN_IF_ERROR(
        VerifyDestination(source, destination, /*has_changes=*/!plan.IsEmpty(), may_settle));
    RETURN_IF_ERROR(destination_.CheckPathIsUnchanged());
    if (GetRollbackCount(destination_.client) != rollback_count) return MakeInterferenceError();
    RETURN_IF_ERROR(state_store.FinishRun(state_));
    if (state_.settled_version != previous_settled_version) RemoveRenameRecords(plan);
    return absl::OkStatus();
  }

  // The destination keeps its instant until all content has arrived, unless it has never had one.
  absl::Status ApplyPlan(const MirrorPlan& plan, TrackedTree& source, TrackedTree& destination,
                         FileCopier& copier, StateStore& state_store, bool is_last_pass) {
    const TreeRoot& run_root = state_store.GetRunRoot();
    const StagingArea staging_area(run_root);
    const MirrorState start_state = *state_store.GetState();
    const bool is_incomplete = start_state.publishing_version != 0;
    std::optional<FileInfo> earlier_journal;
    if (is_incomplete) {
      ASSIGN_OR_RETURN(earlier_journal, staging_area.FindFile(PublicationJournal::GetStagingName(
                                            start_state.publishing_version)));
    }
    // An interrupted publication can be finished until this one begins.
    if (earlier_journal) {
      copier.KeepStagedContent();
    } else {
      RETURN_IF_ERROR(DiscardUnusedContent(staging_area, plan, source.GetTree(), copier));
    }

    MirrorExecutor executor(source.GetTree(), run_root, destination.GetTree(), copier, state_store,
                            options_);
    const bool is_first_copy = start_state.source_version == 0 && !earlier_journal &&
                               (is_incomplete || destination_.directory.file_count == 0);
    if (!is_first_copy) {
      RETURN_IF_ERROR(executor.StageFiles(plan, /*earlier_contents=*/nullptr));
      absl::Status entry_error = executor.GetEntryError();
      if (GetReason(entry_error) == ErrorReason::kFileChanged && !is_last_pass) return entry_error;
      // The publication would supersede the earlier journal, whose content may have taken the
      // quota.
      if (!entry_error.ok() && earlier_journal && !is_last_pass) {
        RETURN_IF_ERROR(DiscardUnusedContent(staging_area, plan, source.GetTree(), copier));
        return WithReason(absl::AbortedError(entry_error.message()), ErrorReason::kFileChanged);
      }
      if (entry_error.ok()) {
        const PublicationJournal journal = {
            state_, destination.GetMaxChangeTimeUnixNs(), options_.excluded_patterns,
            PublicationJournal::SelectChangedEntries(source.GetTree(), plan),
            executor.GetPreparedContents()};
        RETURN_IF_ERROR(journal.StoreIfSpaceAllows(run_root));
        copier.KeepStagedContent();
      }
      RETURN_IF_ERROR(destination_.CheckPathIsUnchanged());
    }
    RETURN_IF_ERROR(state_store.SetPublishingVersion(state_.source_version));
    return executor.ExecutePlan(plan);
  }

  // Obsolete partial copies could fill the quota, so that no run succeeds.
  static absl::Status DiscardUnusedContent(const StagingArea& staging_area, const MirrorPlan& plan,
                                           const PartialTree& source, const FileCopier& copier) {
    std::optional<absl::flat_hash_set<std::string>> used_names;
    const auto is_unused = [&](const std::string& name) {
      if (!used_names) {
        used_names.emplace();
        for (const PlannedFile& planned : plan.files) {
          const FileInfo file = *source.FindFile(planned.path);
          used_names->insert(copier.GetStagingName(file, planned.prefix.length));
          if (!planned.prefix.is_certain || planned.stages_base)
            used_names->insert(copier.GetStagingName(file, 0));
        }
      }
      return !used_names->contains(name);
    };
    ASSIGN_OR_RETURN(const std::vector<uint64_t> file_ids, staging_area.ListFileIds(is_unused));
    return staging_area.DiscardFiles(file_ids);
  }

  // Fails if the destination differs from the source. Advances the versions of the state beyond the
  // changes of this pass if possible, so that the next one need not compare them.
  absl::Status VerifyDestination(TrackedTree& source, TrackedTree& destination, bool has_changes,
                                 bool may_settle) {
    RETURN_IF_ERROR(destination.ReadChanges());
    has_changes |= destination.GetVersion() != state_.destination_version;
    const TrackedTree::MissingPaths paths = source.FindMissingPaths(destination.GetTree());
    // A change also lists the parent of its path.
    const bool has_other_changes = std::ranges::any_of(paths, [&](const auto& missing_path) {
      const auto& [path, needs_subtree] = missing_path;
      const auto ancestor = ancestors_.find(path);
      return needs_subtree || ancestor == ancestors_.end() ||
             !HasEqualProperties(ancestor->second, *destination.GetTree().FindFile(path));
    });
    // They may be excluded, or extraneous entries that stay.
    if (has_other_changes) RETURN_IF_ERROR(source.ReadPathsOf(destination.GetTree()));
    if (has_changes && !BuildPlan(source, destination).IsEmpty()) return MakeInterferenceError();
    if (has_other_changes) return absl::OkStatus();
    if (may_settle) state_.settled_version = destination.GetVersion();
    // An ancestor may have been changed before its lookup, which no later pass would notice.
    if (paths.empty()) state_.destination_version = destination.GetVersion();
    return absl::OkStatus();
  }

  // The S3 gateway keeps an empty directory that has attributes. Otherwise a record is harmless.
  void RemoveRenameRecords(const MirrorPlan& plan) const {
    for (const PlannedRename& rename : plan.directory_renames) {
      destination_.client
          .UpdateFile(destination_.GetRequestPath(rename.path),
                      {.removed_attribute_keys = {kMirrorOriginAttribute}})
          .Get()
          .IgnoreError();
    }
  }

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
      RETURN_IF_ERROR(CreateMissingTeam());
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

  // The directory of a team cannot be given to it later, and a failover needs its keys.
  absl::Status CreateMissingTeam() const {
    const absl::StatusOr<PathComponents> source_path = SplitPath(source_.path);
    const absl::StatusOr<PathComponents> path = SplitPath(destination_.path);
    if (!source_path.ok() || !path.ok() || source_path->empty() || path->empty() ||
        source_path->front() != path->front()) {
      return absl::OkStatus();
    }
    const std::string name(path->front());
    if (!absl::IsNotFound(destination_.client.GetFileInfo("/" + name).Get().status())) {
      return absl::OkStatus();
    }
    const absl::Status team_status = source_.client.ListTeams(name).Get().status();
    if (!team_status.ok()) return IsRetryable(team_status) ? team_status : absl::OkStatus();
    ASSIGN_OR_RETURN(const AccessKey key, destination_.client.CreateTeam(name).Get());
    return destination_.client.RevokeAccessKey(name, key.key_id).Get();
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

  // Sets the state of this pass, with the stored versions if they apply to it.
  absl::Status LoadState(const std::optional<MirrorState>& stored) {
    state_ = {.source_history_id = source_.history_id,
              .source_epoch_start_version = source_.epoch_start_version,
              .source_directory_id = source_.directory.file_id,
              .destination_directory_id = destination_.directory.file_id,
              .exclusion_crc32c = ComputeExclusionCrc32c(options_.excluded_patterns),
              .deletes_extraneous = options_.delete_extraneous};
    const std::optional<MirrorState> reverse_state = FindReverseState();
    if (reverse_state) {
      has_known_source_ = reverse_state->earlier_file_count == 0;
      is_recovered_ =
          reverse_state->destination_version >= std::max<uint64_t>(source_.epoch_start_version, 1);
      reverse_instant_ = MakeReverseInstant(*reverse_state, stored);
    }
    if (!stored) return absl::OkStatus();
    const bool is_same_destination =
        stored->destination_directory_id == state_.destination_directory_id;
    state_.publishing_version = stored->publishing_version;
    if (is_same_destination) state_.settled_version = stored->settled_version;
    if (stored->source_history_id != source_.history_id) return absl::OkStatus();
    const bool is_same_source = stored->source_directory_id == state_.source_directory_id;
    if (!has_known_source_) state_.earlier_file_count = stored->earlier_file_count;
    has_known_source_ |= is_same_source;
    has_current_epoch_ = stored->source_epoch_start_version == source_.epoch_start_version;
    RETURN_IF_ERROR(CheckRestoreIsAccepted());
    if (has_current_epoch_ && is_same_source && is_same_destination &&
        stored->exclusion_crc32c == state_.exclusion_crc32c &&
        stored->deletes_extraneous >= state_.deletes_extraneous) {
      state_.source_version = stored->source_version;
      state_.destination_version = stored->destination_version;
    }
    return absl::OkStatus();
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

  // Returns the state of a mirror in the opposite direction that has excluded nothing else.
  std::optional<MirrorState> FindReverseState() const {
    const std::optional<MirrorState> reverse = MirrorState::FindInDirectory(source_.directory);
    const bool is_reverse = reverse && reverse->source_history_id == destination_.history_id &&
                            reverse->source_directory_id == state_.destination_directory_id &&
                            reverse->destination_directory_id == state_.source_directory_id &&
                            (reverse->exclusion_crc32c == state_.exclusion_crc32c ||
                             reverse->exclusion_crc32c == ComputeExclusionCrc32c({}));
    return is_reverse ? reverse : std::nullopt;
  }

  ReplaceableInstant MakeReverseInstant(const MirrorState& reverse,
                                        const std::optional<MirrorState>& stored) const {
    const uint64_t epoch_start_version = reverse.source_epoch_start_version;
    // Only a destination that descends from that epoch can have one of its versions.
    const bool has_same_history = epoch_start_version == destination_.epoch_start_version ||
                                  (stored && stored->destination_version >= epoch_start_version &&
                                   stored->destination_version <= reverse.source_version);
    return {has_same_history ? 0 : epoch_start_version, reverse.source_version,
            static_cast<int64_t>(reverse.source_max_change_time_unix_ns),
            epoch_start_version == destination_.epoch_start_version ? destination_.history_id : 0};
  }

  MirrorPlan BuildPlan(TrackedTree& source, TrackedTree& destination) const {
    const FileMatcher matcher = {
        source_.history_id,
        source_.epoch_start_version,
        destination_.history_id,
        destination.GetMaxChangeTimeUnixNs(),
        {source_.history_id, state_.settled_version, reverse_instant_},
        /*adopts_equal_files=*/options_.overwrite && reverse_instant_.has_value()};
    return PlanMirror(source.GetTree(), destination.GetTree(), matcher, filter_,
                      options_.delete_extraneous);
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
    RETURN_IF_ERROR(source_.CheckPathIsUnchanged());
    result_.compared_entry_count += source.GetTree().GetEntries().size();
    if (!has_destination) return absl::OkStatus();
    RETURN_IF_ERROR(destination.ReadPathsOf(source.GetTree()));
    ASSIGN_OR_RETURN(ancestors_, destination.ReadAncestors());
    return absl::OkStatus();
  }

  absl::Status CheckPlan(const MirrorPlan& plan) const {
    // A directory above or below an earlier mirror has its files, but not its state.
    if (plan.changes_copy_of_earlier_epoch) RETURN_IF_ERROR(CheckRestoreIsAccepted());
    if (!plan.unremovable_paths.empty()) {
      return absl::FailedPreconditionError(
          absl::StrFormat("the source has a file where directory %s has excluded entries or locked "
                          "ones; nothing was changed",
                          AppendPathComponent(destination_.path, plan.unremovable_paths.front())));
    }
    if (options_.overwrite || options_.is_dry_run) return absl::OkStatus();
    if (plan.conflicting_paths.empty()) {
      if (state_.earlier_file_count != 0) {
        // The copies of a mistyped source must not count as files that stay.
        RETURN_IF_ERROR(CheckDisplacement(plan.deleted_file_count, state_.earlier_file_count,
                                          SourceRecord::kOtherSource));
      }
      return CheckDisplacement(plan.trashed_file_count, destination_.directory.file_count,
                               GetSourceRecord());
    }
    return absl::FailedPreconditionError(absl::StrFormat(
        "someone else has written %s, which the synchronization would change or delete: "
        "conflict_count=%d. --dry-run lists the conflicts, and --overwrite moves such files to the "
        "trash",
        AppendPathComponent(destination_.path, plan.conflicting_paths.front()),
        plan.conflicting_paths.size()));
  }

  // A later snapshot of the previous source keeps most files, and a mistyped path does not.
  absl::Status CheckDisplacement(uint64_t displaced_count, uint64_t file_count,
                                 SourceRecord record) const {
    return CheckMassDeletion({source_.path, destination_.path, record, source_.directory.file_count,
                              file_count, displaced_count});
  }

  SourceRecord GetSourceRecord() const {
    return has_known_source_ ? SourceRecord::kSameSource : SourceRecord::kOtherSource;
  }

  // Without deletions, a mistyped source succeeds and leaves the files of the right one.
  uint64_t CountEarlierFiles(const MirrorPlan& plan) const {
    if (options_.delete_extraneous || options_.overwrite) return 0;
    if (state_.earlier_file_count != 0) return state_.earlier_file_count;
    const uint64_t file_count = destination_.directory.file_count;
    const absl::Status status = CheckDisplacement(
        plan.trashed_file_count + plan.extraneous_file_count, file_count, GetSourceRecord());
    return status.ok() ? 0 : std::min<uint64_t>(file_count, UINT32_MAX);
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
  MirrorState state_;
  // What a mirror in the opposite direction has copied last.
  std::optional<ReplaceableInstant> reverse_instant_;
  // The directories of the destination that are known only as ancestors, before any change.
  std::map<std::string, FileInfo> ancestors_;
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
            .RunPass(/*is_last_pass=*/pass_count + 1 == mirror::kMaxPassCount);
    if (GetReason(result.status) != ErrorReason::kFileChanged) break;
  }
  return result;
}

}  // namespace rackfs
