#pragma once

#include <cstdint>
#include <memory>

#include <absl/container/node_hash_map.h>
#include <absl/status/statusor.h>

#include "metadata/metadata_state.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Enforces the metadata budgets before a client command is logged. The state does not show pending
// commands, so each of them reserves the most that it can add. A command that does not fit beside
// those of its team, and every copy, is decided only after they have been applied.
//
// Thread ownership: belongs to `runtime`. Lifetime: it and `state` must outlive
// Runtime::Shutdown().
class MutationGate {
  struct Team {
    explicit Team(Runtime& runtime) : mutex(runtime, 1), idleness(runtime) {}

    Semaphore mutex;
    ConditionVariable idleness;
    int64_t reserved_bytes = 0;
  };

  struct Releaser {
    void operator()(Team* team) const;

    int64_t byte_count;
  };

 public:
  using Reservation = std::unique_ptr<Team, Releaser>;

  MutationGate(Runtime& runtime, const MetadataState& state, const metadata::MemoryLimits& limits)
      : runtime_(runtime), state_(state), limits_(limits) {}

  // Returns the errors of MemoryBudget::CheckCommand(), or ErrorReason::kOverloaded at `deadline`.
  // `command` must outlive the call. The caller must propose it before suspending, and keep the
  // reservation until the proposal has a result.
  Task<absl::StatusOr<Reservation>> AdmitCommand(const proto::ClientCommand& command,
                                                 size_t request_count, TimePoint deadline);

  // See MemoryBudget::CheckOwner().
  absl::Status CheckOwner(TeamId caller, const proto::MutationRequest& request) const {
    return state_.GetMemoryBudget(limits_).CheckOwner(caller, request);
  }

  // Exports the use of the cluster budget as metrics, until the runtime shuts down.
  Task<> PublishMetrics();

 private:
  Runtime& runtime_;
  const MetadataState& state_;
  const metadata::MemoryLimits& limits_;
  absl::node_hash_map<TeamId, Team> teams_;
};

}  // namespace rackfs
