// FinishMirror().

#include <absl/strings/str_format.h>

#include "client/administration.h"
#include "client/tree/tree_path.h"
#include "common/status.h"
#include "mirror/publication_journal.h"
#include "rackfs/tree_mirror.h"

namespace rackfs {
namespace mirror {
namespace {

// Returns true if the destination already has all changes of `journal`, and otherwise applies them.
absl::StatusOr<bool> ApplyJournal(const PublicationJournal& journal, const TreeRoot& root,
                                  StateStore& state_store, const MirrorOptions& options,
                                  MirrorResult& result) {
  const MirrorState& state = journal.final_state;
  ASSIGN_OR_RETURN(const ExclusionFilter filter,
                   ExclusionFilter::ParsePatterns(journal.excluded_patterns, /*roots=*/{}));
  TrackedTree destination(root, UINT64_MAX, filter, options.stop_token);
  // This learns only the time of the cluster.
  RETURN_IF_ERROR(destination.ReadChanges());
  RETURN_IF_ERROR(destination.ReadPathsOf(journal.source_tree));
  RETURN_IF_ERROR(destination.ReadAncestors().status());
  // The run has decided that these files may be changed.
  const ReplaceableInstant examined_instant = {0, state.destination_version,
                                               journal.max_change_time_unix_ns};
  const FileMatcher matcher = {state.source_history_id,
                               state.source_epoch_start_version,
                               root.history_id,
                               destination.GetMaxChangeTimeUnixNs(),
                               {state.source_history_id, state.settled_version, examined_instant}};
  const MirrorPlan plan = PlanMirror(journal.source_tree, destination.GetTree(), matcher, filter,
                                     state.deletes_extraneous != 0);
  if (plan.IsEmpty()) return true;
  if (!plan.conflicting_paths.empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "someone else has written %s since the interruption: conflict_count=%d. Move such files "
        "away, and repeat the command",
        AppendPathComponent(root.path, plan.conflicting_paths.front()),
        plan.conflicting_paths.size()));
  }
  result.has_started = true;
  plan.VisitChanges(destination.GetTree(),
                    [&](const MirrorChange& change) { ++result.change_counts[change.action]; });
  FileCopier copier(/*source=*/nullptr, state, state_store.GetRunRoot());
  copier.KeepStagedContent();
  MirrorExecutor executor(journal.source_tree, state_store.GetRunRoot(), destination.GetTree(),
                          copier, state_store, options);
  RETURN_IF_ERROR(executor.StageFiles(plan, &journal.contents));
  RETURN_IF_ERROR(executor.ExecutePlan(plan));
  return false;
}

// Returns true once the destination is complete.
absl::StatusOr<bool> RunCompletionPass(TreeRoot root, const MirrorOptions& options,
                                       MirrorResult& result) {
  ASSIGN_OR_RETURN(root.directory, root.client.GetFileInfo(root.path).Get());
  StateStore state_store(root);
  const std::optional<MirrorState> state = state_store.GetState();
  if (!state || (state->source_version == 0 && state->publishing_version == 0)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("no synchronization into %s has succeeded", root.path));
  }
  result.source_time_unix_ns = static_cast<int64_t>(state->source_max_change_time_unix_ns);
  if (state->publishing_version == 0) return true;

  RETURN_IF_ERROR(DisableEarlyRefusals(root.client));
  RETURN_IF_ERROR(TrackedTree::StartTracking(root));
  ASSIGN_OR_RETURN(const std::optional<PublicationJournal> journal,
                   PublicationJournal::LoadJournal(root, state->publishing_version));
  if (!journal) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s is not one instant of its source, or not known to be, and only the source can complete "
        "it: the last synchronization was the first one, failed for some files, used release 0.4.0 "
        "or the key of another team, or is older than staging.lifetime. What it has replaced or "
        "deleted is in the trash",
        root.path));
  }
  // The interrupted run must not change the tree during its comparison.
  RETURN_IF_ERROR(state_store.StartRun(*state));
  ASSIGN_OR_RETURN(const bool is_applied,
                   ApplyJournal(*journal, root, state_store, options, result));
  if (!is_applied) return false;
  RETURN_IF_ERROR(state_store.FinishRun(journal->final_state));
  result.source_time_unix_ns =
      static_cast<int64_t>(journal->final_state.source_max_change_time_unix_ns);
  return true;
}

}  // namespace
}  // namespace mirror

MirrorResult FinishMirror(Client& destination, const std::string& destination_directory,
                          const MirrorOptions& options) {
  MirrorResult result;
  for (int pass_count = 0; pass_count < mirror::kMaxPassCount; ++pass_count) {
    const absl::StatusOr<bool> is_complete =
        mirror::RunCompletionPass({destination, destination_directory}, options, result);
    result.status = is_complete.status();
    if (is_complete.ok() ? *is_complete : GetReason(result.status) != ErrorReason::kFileChanged) {
      return result;
    }
  }
  result.status.Update(absl::AbortedError(destination_directory + " keeps being changed"));
  return result;
}

}  // namespace rackfs
