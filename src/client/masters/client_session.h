#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include <absl/container/btree_set.h>

#include "client/masters/master_client.h"
#include "common/feature_level.h"
#include "common/identifiers.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Sees each mutation before it is sent, and its result before the caller does.
class MutationObserver {
 public:
  virtual ~MutationObserver() = default;
  virtual void OnMutationStart(const proto::MutationRequest& request) = 0;
  virtual void OnMutationEnd(const proto::MutationRequest& request,
                             const absl::StatusOr<proto::MutationResponse>& response) = 0;
};

// Applies mutations exactly once. The session is opened by the first mutation, kept alive, and
// replaced when it has expired.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class ClientSession {
 public:
  ClientSession(Runtime& runtime, MasterClient& masters, Duration timeout)
      : runtime_(runtime), masters_(masters), timeout_(timeout), state_change_(runtime) {}

  // Returns the logged result of the operation in `request`. With `options.has_effect`, every error
  // except ErrorReason::kOutcomeUnknown means that the operation was not and will not be applied.
  // Without it, the operation may be applied more than once.
  Task<absl::StatusOr<proto::MutationResponse>> ApplyMutation(proto::MutationRequest request,
                                                              MasterCallOptions options = {
                                                                  .has_effect = true});

  // For a staging file without a key. Retries until the session ends, which also discards the file.
  Task<> DiscardStagingFile(FileId file_id);

  // Later mutations fail with Cancelled.
  Task<absl::Status> Close(TimePoint deadline);

  // Opens the session, and returns the level that the cluster had then.
  Task<absl::StatusOr<FeatureLevel>> GetFeatureLevel();

  // Zero while no session is open.
  SessionId GetSessionId() const { return session_id_; }

  // While the sum of the `count` arguments is positive, the masters seal no chunk of the session
  // for being idle.
  void AddSlowWrites(int count) { slow_write_count_ += count; }

  // From feature level 5 on, makes the later changes of files conditional on `run`.
  void SetMirrorRun(proto::MirrorRun run) { mirror_run_ = std::move(run); }

  // `observer` must outlive Runtime::Shutdown().
  void SetObserver(MutationObserver* observer) { observer_ = observer; }

 private:
  Task<absl::StatusOr<proto::MutationResponse>> ApplyWithRetries(proto::MutationRequest request,
                                                                 MasterCallOptions options);
  Task<absl::Status> EnsureOpen(MasterCallOptions options);
  // Sets the session and sequence fields of `request`, which must outlive the call.
  Task<absl::StatusOr<proto::MutationResponse>> SendInSession(proto::MutationRequest& request,
                                                              MasterCallOptions options);
  Task<> KeepAlive(SessionId session_id);
  void HandleExpiry(SessionId session_id, const absl::Status& status);

  Runtime& runtime_;
  MasterClient& masters_;
  Duration timeout_;
  ConditionVariable state_change_;
  SessionId session_id_ = 0;
  FeatureLevel feature_level_ = 0;
  bool is_opening_ = false;
  bool is_closed_ = false;
  absl::Status open_status_;
  int slow_write_count_ = 0;
  uint64_t next_sequence_ = 1;
  absl::btree_set<uint64_t> pending_sequences_;
  MutationObserver* observer_ = nullptr;
  std::optional<proto::MirrorRun> mirror_run_;
};

}  // namespace rackfs
