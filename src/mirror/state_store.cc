#include "mirror/state_store.h"

#include <absl/strings/str_format.h>

#include "common/status.h"
#include "mirror/staging_area.h"

namespace rackfs::mirror {
namespace {

// The masters refuse a conditional update also for a change of another attribute, and for one that
// they cannot rule out.
constexpr int kMaxUpdateAttemptCount = 8;
constexpr std::chrono::seconds kCheckInterval{1};

}  // namespace

absl::Status StateStore::StartRun(MirrorState state) {
  RETURN_IF_ERROR(ReplaceState(state, /*is_new_run=*/true));
  TreeRoot root = destination_;
  root.run_id = state_->run_id;
  ASSIGN_OR_RETURN(run_client_, root.CopyClient());
  run_root_.emplace(TreeRoot{*run_client_, root.path, root.directory, root.history_id,
                             root.epoch_start_version, root.run_id});
  return absl::OkStatus();
}

absl::Status StateStore::SetPublishingVersion(uint64_t version) {
  MirrorState state = *state_;
  state.publishing_version = version;
  return ReplaceState(state, /*is_new_run=*/false);
}

absl::Status StateStore::FinishRun(MirrorState state) {
  // A later run gives new ids to the files that it takes over.
  const StagingArea staging_area(destination_);
  ASSIGN_OR_RETURN(const std::vector<uint64_t> file_ids, staging_area.ListFileIds());
  state.run_id = state.publishing_version = 0;
  RETURN_IF_ERROR(ReplaceState(state, /*is_new_run=*/false));
  return staging_area.DiscardFiles(file_ids);
}

absl::Status StateStore::CheckCurrent() const {
  ASSIGN_OR_RETURN(const FileInfo directory,
                   destination_.client.GetFileInfo(destination_.GetReference()).Get());
  const std::optional<MirrorState> state = MirrorState::FindInDirectory(directory);
  if (state == state_) return absl::OkStatus();
  const absl::Status status = absl::AbortedError(
      absl::StrFormat("another synchronization of %s has superseded this one", destination_.path));
  const bool has_other_run = run_root_ && state && state->run_id > state_->run_id;
  return has_other_run ? status : WithReason(status, ErrorReason::kFileChanged);
}

absl::Status StateStore::CheckRecentlyCurrent() {
  const MutexLock lock(mutex_);
  if (check_status_.ok() && std::chrono::steady_clock::now() >= next_check_time_) {
    check_status_ = CheckCurrent();
    next_check_time_ = std::chrono::steady_clock::now() + kCheckInterval;
  }
  return check_status_;
}

absl::Status StateStore::ReplaceState(MirrorState state, bool is_new_run) {
  absl::Status status;
  for (int attempt_count = 0; attempt_count < kMaxUpdateAttemptCount; ++attempt_count) {
    ASSIGN_OR_RETURN(const uint64_t version, destination_.GetCurrentVersion());
    RETURN_IF_ERROR(CheckCurrent());
    if (is_new_run) state.run_id = version;
    const FileUpdate update = {.set_attributes = state.EncodeAttribute(),
                               .unchanged_since_version = version};
    status = destination_.client.UpdateFile(destination_.GetReference(), update).Get().status();
    if (GetReason(status) != ErrorReason::kFileChanged) break;
  }
  if (status.ok()) state_ = state;
  return status;
}

}  // namespace rackfs::mirror
