#include "master/service/client_service.h"

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "common/error_proto.h"
#include "master/service/audit_log.h"
#include "master/service/feature_check.h"
#include "metadata/mutations/client_commands.h"
#include "metadata/mutations/request_checks.h"
#include "protocol/master_methods.h"
#include "protocol/mutation_size.h"
#include "protocol/request_batch.h"
#include "rpc/field_count.h"

namespace rackfs {
namespace {

constexpr uint32_t kMaxAllocationCount = 256;

// The cost is the number of operations. The window is shorter than that of the credits, so a team
// that uses its credits has requests waiting here, and gets its share.
constexpr FairQueue::Limits kQueueLimits = {.base_cost = 256, .target_delay = 50ms};

// A mutation with many extents, sources or ids costs one more operation for this many bytes.
constexpr size_t kMutationBytesPerCost = 256;

// A mutation that may create parents costs one more operation for this many levels of its path.
constexpr size_t kPathLevelsPerCost = 8;

constexpr Duration kQueryTimePerTurn = 1ms;

uint64_t EstimateQueryReplyBytes(const proto::QueryRequest& request) {
  if (request.has_get_file_info()) return kKiB;
  return request.has_lookup_extents() ? 8 * kKiB : 128 * kKiB;
}

// A master answers no further query of a batch once the reply has this size.
constexpr size_t kMaxBatchReplyBytes = 256 * kKiB;

uint64_t EstimateBatchReplyBytes(const proto::BatchRequest& request) {
  const auto requests = SplitBatch(request.requests());
  return std::min<uint64_t>(requests.ok() ? requests->size() * kKiB : 0, kMaxBatchReplyBytes);
}

absl::Status CheckMutationSize(size_t size) {
  if (size <= kMaxMutationBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("mutation is too large: size=%d limit=%d", size, kMaxMutationBytes));
}

size_t GetParentCreationCost(const proto::MutationRequest& mutation) {
  size_t level_count = 0;
  const auto add_path = [&](const auto& options) {
    if (options.create_parents()) level_count += std::ranges::count(options.path(), '/');
  };
  add_path(mutation.create_directory());
  add_path(mutation.commit().create());
  add_path(mutation.publish_staging_file().target());
  add_path(mutation.concatenate().target());
  return std::min(level_count, kMaxPathDepth) / kPathLevelsPerCost;
}

proto::ClientCommand CreateClientCommand(const Principal& principal) {
  proto::ClientCommand command;
  command.set_team_id(principal.team_id);
  command.set_is_server(principal.is_server);
  command.set_key_id(principal.key_id);
  return command;
}

}  // namespace

ClientService::ClientService(Runtime& runtime, RpcServer& rpc_server, RpcClient& chunkserver_client,
                             const ClusterKeys& keys, CommandLog& log,
                             ClusterController& controller, ChunkLocator& locator,
                             ExpiryManager& expiry_manager, TeamLoadTracker& team_load,
                             const metadata::MemoryLimits& memory_limits)
    : keys_(keys),
      log_(log),
      controller_(controller),
      locator_(locator),
      expiry_manager_(expiry_manager),
      team_load_(team_load),
      commit_verifier_(runtime, chunkserver_client, keys, log, locator),
      refusal_auditor_(runtime),
      delegations_(runtime, rpc_server, log),
      cache_locator_(rpc_server, keys, log, locator),
      mutation_credits_(runtime, {}),
      query_credits_(runtime, {}),
      mutation_queue_(runtime, kQueueLimits, QueueWaitMetric("mutation_fairness")),
      query_queue_(runtime, kQueueLimits, QueueWaitMetric("query_fairness")),
      mutation_gate_(runtime, log.GetState(), memory_limits),
      query_scheduler_(runtime, kQueryTimePerTurn) {
  runtime.Spawn(mutation_gate_.PublishMetrics());
  rpc_server.RegisterHandler(kMutateMethod, std::bind_front(&ClientService::HandleMutation, this));
  rpc_server.RegisterHandler(kQueryMethod, std::bind_front(&ClientService::HandleQuery, this),
                             EstimateQueryReplyBytes);
  rpc_server.RegisterHandler(kMutateBatchMethod,
                             std::bind_front(&ClientService::HandleMutationBatch, this));
  rpc_server.RegisterHandler(kQueryBatchMethod,
                             std::bind_front(&ClientService::HandleQueryBatch, this),
                             EstimateBatchReplyBytes);
  rpc_server.RegisterHandler(kKeepAliveMethod,
                             std::bind_front(&ClientService::HandleKeepAlive, this));
}

Task<absl::StatusOr<Message<proto::MutationResponse>>> ClientService::HandleMutation(
    RequestContext context, Message<proto::MutationRequest> request) {
  const Principal& principal = context.principal;
  proto::ClientCommand command = CreateClientCommand(principal);
  proto::MutationRequest& mutation = *command.mutable_request() = std::move(request.header);
  const size_t cost =
      1 + mutation.ByteSizeLong() / kMutationBytesPerCost + GetParentCreationCost(mutation);
  CreditAllocator::Request credit_request(mutation_credits_, context.team_id, context.connection_id,
                                          cost);
  CO_ASSIGN_OR_RETURN(FairQueue::Permit permit,
                      co_await mutation_queue_.Acquire(context.team_id, cost, context.deadline));
  CO_RETURN_IF_ERROR(co_await AdmitMutation(context, mutation.session_id()));
  const TeamId caller = metadata::GetCaller(command);
  const bool is_allocation = mutation.has_allocate_chunks();
  if (is_allocation) {
    CO_RETURN_IF_ERROR(ChoosePlacements(*mutation.mutable_allocate_chunks()));
    CO_RETURN_IF_ERROR(log_.GetState().LimitAllocation(caller, mutation));
  }
  CO_RETURN_IF_ERROR(CheckMutationSize(mutation.ByteSizeLong()));
  CO_RETURN_IF_ERROR(
      co_await commit_verifier_.VerifyCommits(caller, {&mutation, 1}, permit, context.deadline));
  CO_RETURN_IF_ERROR(metadata::CheckLoggable(mutation));
  CO_RETURN_IF_ERROR(CheckFeatureLevel(mutation, log_.GetClusterState().GetFeatureLevel()));
  if (mutation.set_storage_class().rule().storage_class() == proto::STORAGE_CLASS_COLD) {
    CO_RETURN_IF_ERROR(controller_.CheckColdCodeFits());
  }
  CO_ASSIGN_OR_RETURN(auto reservation,
                      co_await mutation_gate_.AdmitCommand(command, 1, context.deadline));
  const bool changes_readability = delegations_.ChangesReadability(caller, mutation);
  auto purged_scopes = delegations_.ListPurgedScopes(caller, mutation);
  CO_ASSIGN_OR_RETURN(auto change,
                      co_await delegations_.RevokeReadRights(principal, mutation, permit));

  // No audited operation of such a key can take effect.
  const bool is_read_only = IsReadOnlyKey(principal.key_id);
  std::unique_ptr<google::protobuf::Message> audited_operation;
  if (const google::protobuf::Message* operation = FindAuditedOperation(mutation)) {
    audited_operation.reset(operation->New());
    audited_operation->CopyFrom(*operation);
    if (!is_read_only) WriteAuditRecord(log_.GetState(), principal, *operation);
  }
  const SessionId session_id = mutation.session_id();
  const bool opens_session = mutation.has_open_session();
  const bool revokes_key = mutation.has_revoke_access_key() || mutation.has_remove_team();
  std::optional<proto::SetLock> lock_request;
  if (mutation.has_set_lock()) lock_request = mutation.set_lock();
  const uint64_t commit_bytes = metadata::CountCommittedBytes(mutation);
  // `reservation` and `change` must last for as long as the command can be chosen.
  absl::StatusOr<proto::MutationResponse> response =
      co_await log_.ProposeClientCommand(std::move(command), kNoDeadline);
  reservation.reset();
  change.reset();

  const absl::Status result = response.ok() ? DecodeError(response->error()) : response.status();
  team_load_.RecordRequests(principal.team_id, 1, result.ok() ? commit_bytes : 0, 0);
  if (audited_operation && is_read_only) {
    refusal_auditor_.RecordRefusal(log_.GetState(), principal, *audited_operation, result);
  } else if (audited_operation && !result.ok()) {
    WriteAuditRecord(log_.GetState(), principal, *audited_operation, result);
  }
  CO_RETURN_IF_ERROR(response.status());
  if (opens_session && result.ok()) reply_gate_.RecordNewSession(response->session_id());
  if (lock_request && response->has_conflicting_lock()) {
    *response->mutable_lock_blocker() =
        log_.GetState().FindLockBlocker(caller, session_id, *lock_request);
  }
  co_await delegations_.RecallDelegations(session_id, *response, permit);
  if (changes_readability && result.ok()) {
    co_await delegations_.RecallUnreadableFiles(std::move(purged_scopes), permit);
  }
  if (revokes_key && result.ok()) {
    CO_RETURN_IF_ERROR(co_await reply_gate_.WaitForRevocationStamp(permit));
  }
  // A recovery ends all sessions, and with them the effect of an allocation.
  if (!result.ok() && !is_allocation && reply_gate_.DelaysRefusals(session_id)) {
    CO_RETURN_IF_ERROR(co_await reply_gate_.WaitForLeaderStamp(permit));
  }
  if (is_allocation) metadata::MarkAllocationRefusalTransient(*response);
  for (proto::AllocatedChunk& chunk : *response->mutable_chunks())
    locator_.CompleteAllocation(chunk);
  if (response->has_access_key()) AddSecret(*response->mutable_access_key());
  if (opens_session) response->set_feature_level(log_.GetClusterState().GetFeatureLevel());
  response->set_credit_count(credit_request.GrantCredits());
  response->set_history_version(log_.GetHistoryVersion());
  co_return Message<proto::MutationResponse>{*std::move(response)};
}

Task<absl::StatusOr<Message<proto::QueryResponse>>> ClientService::HandleQuery(
    RequestContext context, Message<proto::QueryRequest> request) {
  CreditAllocator::Request credit_request(query_credits_, context.team_id, context.connection_id,
                                          1);
  CO_ASSIGN_OR_RETURN(const FairQueue::Permit permit,
                      co_await query_queue_.Acquire(context.team_id, 1, context.deadline));
  CO_RETURN_IF_ERROR(co_await log_.WaitForReadIndex(context.deadline));
  CO_RETURN_IF_ERROR(log_.AdmitQuery(context));
  Message<proto::QueryResponse> reply;
  uint64_t read_bytes = 0;
  absl::Status status;
  const auto answer_query = [&] {
    status = AnswerQuery(context.principal, request.header, reply.header, read_bytes);
  };
  co_await query_scheduler_.RunWork(context.team_id, answer_query);
  CO_RETURN_IF_ERROR(status);
  team_load_.RecordRequests(context.principal.team_id, 1, 0, read_bytes);
  reply.header.set_credit_count(credit_request.GrantCredits());
  reply.header.set_history_version(log_.GetHistoryVersion());
  co_return reply;
}

Task<absl::StatusOr<Message<proto::BatchResponse>>> ClientService::HandleMutationBatch(
    RequestContext context, Message<proto::BatchRequest> request) {
  CO_RETURN_IF_ERROR(CheckMutationSize(request.header.requests().size()));
  CO_ASSIGN_OR_RETURN(const auto messages, SplitBatch(request.header.requests()));
  CO_RETURN_IF_ERROR(CheckFieldCount(*proto::MutationRequest::descriptor(), messages));
  proto::ClientCommand command = CreateClientCommand(context.principal);
  MutationBatch batch(messages);
  const size_t mutation_count = messages.size();
  size_t cost = std::max(mutation_count, request.header.requests().size() / kMutationBytesPerCost);
  for (const auto& mutation : batch.GetMutations()) cost += GetParentCreationCost(mutation);
  CreditAllocator::Request credit_request(mutation_credits_, context.team_id, context.connection_id,
                                          cost);
  CO_ASSIGN_OR_RETURN(FairQueue::Permit permit,
                      co_await mutation_queue_.Acquire(context.team_id, cost, context.deadline));
  CO_RETURN_IF_ERROR(co_await AdmitMutation(context, request.header.session_id()));
  CO_RETURN_IF_ERROR(co_await commit_verifier_.VerifyCommits(
      metadata::GetCaller(command), batch.GetMutations(), permit, context.deadline));
  CO_ASSIGN_OR_RETURN(auto reservation, co_await AdmitBatch(batch, command, context.deadline));
  CO_ASSIGN_OR_RETURN(const auto mutations, SplitBatch(command.batch()));
  CO_ASSIGN_OR_RETURN(auto change,
                      co_await delegations_.RevokeReadRights(context.principal, mutations, permit));
  CO_ASSIGN_OR_RETURN(proto::BatchResponse response,
                      co_await log_.ProposeClientBatch(std::move(command), kNoDeadline));
  reservation.reset();
  change.reset();
  batch.InsertRefusals(response);
  team_load_.RecordRequests(context.principal.team_id, mutation_count, response.committed_bytes(),
                            0);
  co_await delegations_.RecallDelegations(request.header.session_id(), response, permit);
  if (reply_gate_.DelaysRefusals(request.header.session_id()) && ReplyGate::HasRefusal(response)) {
    CO_RETURN_IF_ERROR(co_await reply_gate_.WaitForLeaderStamp(permit));
  }
  response.set_credit_count(credit_request.GrantCredits());
  response.set_history_version(log_.GetHistoryVersion());
  co_return Message<proto::BatchResponse>{std::move(response)};
}

Task<absl::StatusOr<Message<proto::BatchResponse>>> ClientService::HandleQueryBatch(
    RequestContext context, Message<proto::BatchRequest> request) {
  CO_ASSIGN_OR_RETURN(const auto queries, SplitBatch(request.header.requests()));
  CO_RETURN_IF_ERROR(CheckFieldCount(*proto::QueryRequest::descriptor(), queries));
  CreditAllocator::Request credit_request(query_credits_, context.team_id, context.connection_id,
                                          queries.size());
  CO_ASSIGN_OR_RETURN(
      const FairQueue::Permit permit,
      co_await query_queue_.Acquire(context.team_id, queries.size(), context.deadline));
  CO_RETURN_IF_ERROR(co_await log_.WaitForReadIndex(context.deadline));
  CO_RETURN_IF_ERROR(log_.AdmitQuery(context));
  Message<proto::BatchResponse> reply;
  const auto answer_queries = [&] { reply.header = AnswerQueries(context.principal, queries); };
  co_await query_scheduler_.RunWork(context.team_id, answer_queries);
  reply.header.set_credit_count(credit_request.GrantCredits());
  reply.header.set_history_version(log_.GetHistoryVersion());
  co_return reply;
}

Task<absl::StatusOr<Message<proto::KeepAliveResponse>>> ClientService::HandleKeepAlive(
    RequestContext context, Message<proto::KeepAliveRequest> request) {
  CO_RETURN_IF_ERROR(log_.AdmitLeaderRequest(context));
  const SessionId session_id = request.header.session_id();
  const auto is_valid = [&] {
    return log_.GetState().IsSessionOwner(context.principal, session_id) &&
           log_.GetState().Authenticate(context.principal).ok();
  };
  if (!is_valid()) {
    // A deposed leader may not know the session or the key yet.
    CO_RETURN_IF_ERROR(co_await log_.WaitForReadIndex(context.deadline));
    CO_RETURN_IF_ERROR(log_.GetState().Authenticate(context.principal));
  }
  if (!is_valid()) {
    co_return WithReason(absl::FailedPreconditionError(
                             absl::StrFormat("session expired: session_id=%d", session_id)),
                         ErrorReason::kSessionExpired);
  }
  expiry_manager_.RenewSession(session_id);
  if (request.header.has_slow_write()) expiry_manager_.RenewChunks(session_id);

  proto::KeepAliveResponse response;
  response.set_session_timeout_ms(ToMilliseconds(expiry_manager_.GetSessionTimeout()));
  response.set_history_version(log_.GetHistoryVersion());
  for (const MemberStatus& status : log_.GetLog().GetMemberStatuses()) {
    response.add_master_addresses(status.member.address);
  }
  co_return Message<proto::KeepAliveResponse>{std::move(response)};
}

Task<absl::Status> ClientService::AdmitMutation(RequestContext context, SessionId session_id) {
  if (const absl::Status refusal = log_.AdmitLeaderRequest(context); !refusal.ok()) {
    // A client reports its last error, which can be the redirection of a follower.
    const absl::Status history_status = CheckAdmitsCommands(log_.GetRestoreState());
    if (history_status.ok() || !log_.GetLog().GetLeader()) co_return refusal;
    co_return AddContext(refusal, std::string(history_status.message()));
  }
  CO_RETURN_IF_ERROR(CheckAdmitsCommands(log_.GetRestoreState()));
  // A frozen cluster passes the check above at any level.
  if (log_.NeedsMigration()) co_return CheckAdmitsCommands(RestoreState::kMigrating);
  // The state machine authenticates too; this keeps revoked keys from filling the log.
  if (!log_.GetState().Authenticate(context.principal).ok()) {
    CO_RETURN_IF_ERROR(co_await log_.WaitForReadIndex(context.deadline));
    CO_RETURN_IF_ERROR(log_.GetState().Authenticate(context.principal));
  }
  if (log_.GetState().IsSessionOwner(context.principal, session_id)) {
    expiry_manager_.RenewSession(session_id);
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<MutationGate::Reservation>> ClientService::AdmitBatch(
    MutationBatch& batch, proto::ClientCommand& command, TimePoint deadline) {
  const TeamId caller = metadata::GetCaller(command);
  batch.RefuseMutations([&](const proto::MutationRequest& mutation) {
    RETURN_IF_ERROR(metadata::CheckLoggable(mutation));
    return CheckFeatureLevel(mutation, log_.GetClusterState().GetFeatureLevel());
  });
  while (true) {
    command.set_batch(batch.EncodeRequests());
    auto reservation =
        co_await mutation_gate_.AdmitCommand(command, batch.GetMutations().size(), deadline);
    // The budget of another team concerns only the mutations in its directory.
    if (GetReason(reservation.status()) != ErrorReason::kQuotaExceeded ||
        !batch.RefuseMutations(
            std::bind_front(&MutationGate::CheckOwner, &mutation_gate_, caller))) {
      co_return reservation;
    }
  }
}

proto::BatchResponse ClientService::AnswerQueries(const Principal& principal,
                                                  std::span<const std::string_view> queries) {
  using google::protobuf::Arena;
  Arena request_arena;
  // A malformed request becomes an empty one, which is not batchable.
  auto& requests = *Arena::CreateMessage<google::protobuf::RepeatedPtrField<proto::QueryRequest>>(
      &request_arena);
  std::vector<const proto::FileReference*> files;
  for (const std::string_view bytes : queries) {
    proto::QueryRequest& request = *requests.Add();
    if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) request.Clear();
    files.push_back(request.has_lookup_extents() ? &request.lookup_extents().file()
                                                 : &request.get_file_info().file());
  }
  log_.GetState().PrefetchFiles(files);

  proto::BatchResponse batch;
  uint64_t read_bytes = 0;
  for (const proto::QueryRequest& request : requests) {
    if (batch.responses().size() >= kMaxBatchReplyBytes) break;
    // Holds the messages of a typical response, which then need no heap allocation.
    alignas(std::max_align_t) std::array<char, 4096> arena_block;
    Arena arena(arena_block.data(), arena_block.size());
    auto& response = *Arena::CreateMessage<proto::QueryResponse>(&arena);
    const absl::Status status =
        IsBatchable(request)
            ? AnswerQuery(principal, request, response, read_bytes)
            : absl::InvalidArgumentError(
                  "the query is malformed, or its operation is not allowed in a batch");
    if (!status.ok()) {
      response.Clear();
      *response.mutable_error() = EncodeError(status);
    }
    AppendToBatch(response, *batch.mutable_responses());
  }
  team_load_.RecordRequests(principal.team_id, queries.size(), 0, read_bytes);
  return batch;
}

absl::Status ClientService::AnswerQuery(const Principal& principal,
                                        const proto::QueryRequest& request,
                                        proto::QueryResponse& response, uint64_t& read_bytes) {
  // The lost history may have deleted the replicas of any extent.
  if (request.lookup_extents().skips_available_extents() &&
      log_.GetRestoreState() == RestoreState::kFrozen) {
    proto::QueryRequest full_request = request;
    full_request.mutable_lookup_extents()->clear_skips_available_extents();
    RETURN_IF_ERROR(log_.GetState().AnswerQuery(principal, full_request, response));
  } else {
    RETURN_IF_ERROR(log_.GetState().AnswerQuery(principal, request, response));
  }
  if (request.include_master_addresses()) {
    for (const MemberStatus& master : log_.GetLog().GetMemberStatuses()) {
      response.add_master_addresses(master.member.address);
    }
  }
  if (request.has_get_capacity()) response.set_has_chunk_shortage(HasChunkShortage(principal));
  RETURN_IF_ERROR(CompleteQueryResponse(request, response));
  // A lookup with details is for a report, and no read follows it.
  if (!request.lookup_extents().include_replica_details()) {
    for (const auto& extent : response.extents()) read_bytes += extent.extent().length();
  }
  return absl::OkStatus();
}

absl::Status ClientService::ChoosePlacements(proto::AllocateChunks& request) {
  request.clear_placements();
  for (uint32_t index = 0; index < std::clamp(request.count(), 1U, kMaxAllocationCount); ++index) {
    auto disk_ids = controller_.ChoosePlacement(
        std::span(request.avoided_disk_ids().data(),
                  std::min<size_t>(request.avoided_disk_ids_size(), kMaxAllocationCount)),
        request.rack());
    if (!disk_ids.ok() && index == 0) return disk_ids.status();
    if (!disk_ids.ok()) break;
    request.add_placements()->mutable_disk_ids()->Add(disk_ids->begin(), disk_ids->end());
  }
  request.clear_avoided_disk_ids();
  request.clear_rack();
  locator_.AddLimits(request);
  return absl::OkStatus();
}

bool ClientService::HasChunkShortage(const Principal& principal) const {
  proto::MutationRequest request;
  proto::AllocateChunks& allocation = *request.mutable_allocate_chunks();
  locator_.AddLimits(allocation);
  allocation.add_placements();
  allocation.add_placements();
  const TeamId caller = principal.is_server ? kAdministratorTeamId : principal.team_id;
  return !log_.GetState().LimitAllocation(caller, request).ok() || allocation.placements_size() < 2;
}

absl::Status ClientService::CompleteQueryResponse(const proto::QueryRequest& request,
                                                  proto::QueryResponse& response) {
  if (!response.extents().empty() || request.has_locate_stripe()) {
    RETURN_IF_ERROR(locator_.CheckCanSignTokens());
  }
  locator_.LocateExtents(request.lookup_extents(), response);
  if (request.has_locate_stripe()) locator_.LocateStripe(request.locate_stripe(), response);
  if (request.get_file_info().include_verification_time() && !response.file().is_directory()) {
    response.set_verified_since_unix_ms(locator_.GetVerificationTimeMs(response.file().file_id()));
  }
  if (request.list_directory().checks_replicas()) locator_.MarkIntactFiles(response);
  if (request.has_get_capacity()) locator_.AddCapacity(response);
  if (!request.has_get_access_key()) return absl::OkStatus();

  const std::string& access_key = request.get_access_key().access_key();
  const std::optional<Principal> owner = ParseIdentity(access_key);
  const std::optional<std::string> secret = keys_.FindSecret(access_key);
  if (!owner || !secret || owner->is_server || !log_.GetState().Authenticate(*owner).ok()) {
    return absl::NotFoundError("access key does not exist or is revoked");
  }
  proto::AccessKey& key = *response.mutable_access_key();
  key.set_team_id(owner->team_id);
  key.set_key_id(owner->key_id);
  key.set_access_key(access_key);
  key.set_secret_key(*secret);
  return absl::OkStatus();
}

void ClientService::AddSecret(proto::AccessKey& key) const {
  PresharedKey derived_key = keys_.DeriveAccessKey(key.team_id(), key.key_id());
  key.set_access_key(std::move(derived_key.identity));
  key.set_secret_key(std::move(derived_key.secret));
}

}  // namespace rackfs
