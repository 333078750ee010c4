#pragma once

#include <span>

#include <absl/status/status.h>

#include "master/command_log.h"
#include "master/service/chunk_locator.h"
#include "proto/chunkserver.pb.h"
#include "proto/master.pb.h"
#include "rpc/fair_queue.h"
#include "rpc/rpc_client.h"

namespace rackfs {

// Lets a client commit only a length and CRC that a replica holds. A wrong one would make every
// replica count as damaged, and the chunk unrepairable for all files that share it.
//
// The proof is the receipt that a chunkserver signs in its reply to a write. For a commit without
// one, as from release 0.2.0, the leader asks the replicas. If none confirms, it seals the chunk at
// its last committed length, so that the log refuses the commit with ErrorReason::kChunkSealed.
//
// Thread ownership: belongs to `runtime`. Lifetime: it and the constructor's arguments must outlive
// Runtime::Shutdown().
class CommitVerifier {
 public:
  CommitVerifier(Runtime& runtime, RpcClient& rpc, const ClusterKeys& keys, CommandLog& log,
                 const ChunkLocator& locator)
      : runtime_(runtime), rpc_(rpc), keys_(keys), log_(log), locator_(locator) {}

  // Precedes the proposal of `mutations`, and removes their receipts. Returns a retryable error if
  // the replicas do not answer. Releases `permit` before it waits for them. The arguments must
  // outlive the task.
  Task<absl::Status> VerifyCommits(TeamId caller, std::span<proto::MutationRequest> mutations,
                                   FairQueue::Permit& permit, TimePoint deadline);

 private:
  // False if the state machine will refuse `chunk`, or has already accepted it.
  bool ExtendsOpenChunk(TeamId caller, SessionId session_id,
                        const proto::ChunkSummary& chunk) const;
  Task<absl::Status> ConfirmOrSeal(proto::ChunkSummary chunk, TimePoint deadline);

  Runtime& runtime_;
  RpcClient& rpc_;
  const ClusterKeys& keys_;
  CommandLog& log_;
  const ChunkLocator& locator_;
};

}  // namespace rackfs
