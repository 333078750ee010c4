#pragma once

#include "paxos/backup/backup.h"

namespace rackfs {

// Decides what a recovery from `disk`, the directory of the stopped master `options.name`, does
// with the entries after its commit index. They may be acknowledged, or a later leader may have
// replaced them and deleted their bytes, so this reads the stamps of the listed chunkservers:
//
// - kDiscard if one has a later ballot of the survivor's group;
// - kKeep if a server quorum has no later ballot;
// - otherwise FailedPrecondition.
//
// `rpc_client` must hold the cluster key. Reference parameters must outlive the call.
Task<absl::StatusOr<SuffixPolicy>> ChooseSuffixPolicy(Runtime& runtime, RpcClient& rpc_client,
                                                      Disk& disk, PaxosOptions options);

}  // namespace rackfs
