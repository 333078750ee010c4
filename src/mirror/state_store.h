#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include <absl/status/status.h>

#include "common/mutex.h"
#include "mirror/mirror_attributes.h"
#include "mirror/tracked_tree.h"

namespace rackfs::mirror {

// Reads and writes the MirrorState of a destination for one pass. A write succeeds only if nobody
// else has written the state since this pass read it, and supersedes every other pass.
//
// Thread ownership: CheckRecentlyCurrent() may be called concurrently. Lifetime: `destination` must
// outlive it.
class StateStore {
 public:
  // Takes the state from `destination.directory`.
  explicit StateStore(const TreeRoot& destination)
      : destination_(destination), state_(MirrorState::FindInDirectory(destination.directory)) {}

  const std::optional<MirrorState>& GetState() const { return state_; }

  // Stores `state` with a new MirrorState::run_id. Returns ErrorReason::kFileChanged if another
  // pass was first.
  absl::Status StartRun(MirrorState state);
  // After StartRun(): the destination with a client whose changes the masters refuse once the run
  // is superseded, from feature level 5 on.
  const TreeRoot& GetRunRoot() const { return *run_root_; }
  // The others fail like CheckCurrent().
  absl::Status SetPublishingVersion(uint64_t version);
  // Stores `state` as that of a complete destination without a run, and discards the
  // StagingArea.
  absl::Status FinishRun(MirrorState state);

  // Returns Aborted if the pass is superseded. The reason is ErrorReason::kFileChanged unless a new
  // pass would in turn supersede the run that has replaced this one.
  absl::Status CheckCurrent() const;
  // Like CheckCurrent(), but sends at most one request a second.
  absl::Status CheckRecentlyCurrent();

 private:
  absl::Status ReplaceState(MirrorState state, bool is_new_run);

  const TreeRoot& destination_;
  std::optional<MirrorState> state_;
  std::unique_ptr<Client> run_client_;
  std::optional<TreeRoot> run_root_;
  Mutex mutex_;
  std::chrono::steady_clock::time_point next_check_time_ ABSL_GUARDED_BY(mutex_);
  absl::Status check_status_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::mirror
