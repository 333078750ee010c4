#pragma once

#include "paxos/backup/backup.h"

namespace rackfs {

// Decides what a recovery from `disk`, the directory of the stopped master `options.name`, does
// with the entries after its commit index. They may be acknowledged, or a later leader may have
// replaced them and deleted their bytes, so this reads the stamps of the listed chunkservers:
//
// - if one has a later ballot of the survivor's group, the entries in that leader's log are kept,
//   unless its stamp does not reach back to them;
// - if a server quorum has no later ballot, all are kept;
// - otherwise FailedPrecondition.
//
// Returns the index of the last kept entry. `rpc_client` must hold the cluster key. Reference
// parameters must outlive the call.
Task<absl::StatusOr<LogIndex>> FindLastKeptIndex(Runtime& runtime, RpcClient& rpc_client,
                                                 Disk& disk, PaxosOptions options);

}  // namespace rackfs
