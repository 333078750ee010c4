#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "paxos/core/acceptor.h"
#include "paxos/storage/log_format.h"
#include "paxos/storage/snapshot_format.h"
#include "paxos/storage/storage_layout.h"
#include "runtime/runtime.h"

namespace rackfs::paxos {

struct StoredState {
  // Names only what is valid. Every segment has a length.
  Manifest manifest;
  AcceptorState acceptor;
  std::optional<SnapshotInfo> snapshot;
  // Holds the state of `snapshot`, ready for Install(), if a state machine was given.
  std::shared_ptr<SnapshotLoader> snapshot_loader;
  LogSize log_size;
};

// Reads the directory of master `name`. An absent one is empty. If a file is damaged, the result
// is the valid prefix of the history with INTEGRITY_DAMAGED, and the file stays as it is. Returns
// FailedPrecondition for the directory of another cluster or master. `state_machine` may be null.
// Returns Unavailable if the log cannot be synced, or a record restored, for a minute.
// Reference and pointer parameters must outlive the call.
Task<absl::StatusOr<StoredState>> LoadStoredState(Runtime& runtime, Disk& disk,
                                                  std::string cluster_id, std::string name,
                                                  StateMachine* state_machine);

// Like LoadStoredState(), but a damaged state is extended with the files that the manifest does not
// name. For the operator's recovery, which has no peer to fetch from.
Task<absl::StatusOr<StoredState>> SalvageStoredState(Runtime& runtime, Disk& disk,
                                                     std::string cluster_id, std::string name,
                                                     StateMachine* state_machine = nullptr);

}  // namespace rackfs::paxos
