#pragma once

#include <span>
#include <string_view>

#include "master/command_log.h"
#include "master/control/cluster_controller.h"
#include "master/delegation/delegation_service.h"
#include "master/expiry_manager.h"
#include "master/service/audit_log.h"
#include "master/service/cache_locator.h"
#include "master/service/chunk_locator.h"
#include "master/service/commit_verifier.h"
#include "master/service/credit_allocator.h"
#include "master/service/mutation_batch.h"
#include "master/service/mutation_gate.h"
#include "master/service/reply_gate.h"
#include "master/service/team_load_tracker.h"
#include "proto/master.pb.h"
#include "rpc/fair_queue.h"
#include "rpc/rpc_server.h"
#include "rpc/turn_scheduler.h"

namespace rackfs {

// Serves the mutations, queries and keep-alives of clients.
//
// Thread ownership: belongs to the runtime of `rpc_server`.
// Lifetime: it and the constructor's arguments must outlive Runtime::Shutdown().
class ClientService {
 public:
  ClientService(Runtime& runtime, RpcServer& rpc_server, RpcClient& chunkserver_client,
                const ClusterKeys& keys, CommandLog& log, ClusterController& controller,
                ChunkLocator& locator, ExpiryManager& expiry_manager, TeamLoadTracker& team_load,
                const metadata::MemoryLimits& memory_limits);

 private:
  Task<absl::StatusOr<Message<proto::MutationResponse>>> HandleMutation(
      RequestContext context, Message<proto::MutationRequest> request);
  Task<absl::StatusOr<Message<proto::QueryResponse>>> HandleQuery(
      RequestContext context, Message<proto::QueryRequest> request);
  Task<absl::StatusOr<Message<proto::BatchResponse>>> HandleMutationBatch(
      RequestContext context, Message<proto::BatchRequest> request);
  Task<absl::StatusOr<Message<proto::BatchResponse>>> HandleQueryBatch(
      RequestContext context, Message<proto::BatchRequest> request);
  Task<absl::StatusOr<Message<proto::KeepAliveResponse>>> HandleKeepAlive(
      RequestContext context, Message<proto::KeepAliveRequest> request);

  // Checks that this master may propose mutations of the caller, and renews the session.
  Task<absl::Status> AdmitMutation(RequestContext context, SessionId session_id);

  // Refuses single mutations of `batch`, stores it in `command`, and passes that through the gate.
  // The arguments must outlive the call.
  Task<absl::StatusOr<MutationGate::Reservation>> AdmitBatch(MutationBatch& batch,
                                                             proto::ClientCommand& command,
                                                             TimePoint deadline);

  // Requires a read index.
  proto::BatchResponse AnswerQueries(const Principal& principal,
                                     std::span<const std::string_view> queries);
  // Requires a read index. Adds the bytes that the caller is about to read to `read_bytes`.
  absl::Status AnswerQuery(const Principal& principal, const proto::QueryRequest& request,
                           proto::QueryResponse& response, uint64_t& read_bytes);
  absl::Status ChoosePlacements(proto::AllocateChunks& request);
  // Returns true if the quota would refuse or shorten an allocation of two chunks.
  bool HasChunkShortage(const Principal& principal) const;
  absl::Status CompleteQueryResponse(const proto::QueryRequest& request,
                                     proto::QueryResponse& response);
  void AddSecret(proto::AccessKey& key) const;

  const ClusterKeys& keys_;
  CommandLog& log_;
  ClusterController& controller_;
  ChunkLocator& locator_;
  ExpiryManager& expiry_manager_;
  TeamLoadTracker& team_load_;
  CommitVerifier commit_verifier_;
  RefusalAuditor refusal_auditor_;
  DelegationService delegations_;
  CacheLocator cache_locator_;
  // Separate, so that a slow log does not delay queries.
  CreditAllocator mutation_credits_;
  CreditAllocator query_credits_;
  FairQueue mutation_queue_;
  FairQueue query_queue_;
  MutationGate mutation_gate_;
  ReplyGate reply_gate_{log_, controller_};
  TurnScheduler query_scheduler_;
};

}  // namespace rackfs
