#include "master/service/request_relay.h"

#include <algorithm>
#include <array>
#include <functional>

#include "common/error_proto.h"
#include "common/status.h"
#include "protocol/link_check_methods.h"
#include "protocol/master_methods.h"

namespace rackfs {
namespace {

// Keeps the requests of clients from delaying those of the masters.
constexpr uint32_t kRelayLane = 1;

constexpr std::array kLeaderMethodIds = {
    kMutateMethod.id, kMutateBatchMethod.id, kKeepAliveMethod.id,        kDelegateMethod.id,
    kDrainMethod.id,  kAdministerMethod.id,  kGetClusterStatusMethod.id, kCheckLinksMethod.id};

// Returns the context of `caller`, given that of the follower which has relayed its request.
RequestContext CreateCallerContext(RequestContext context,
                                   const proto::RelayRequest::Caller& caller) {
  context.principal = {caller.is_server(), caller.team_id(), caller.key_id()};
  // Connection ids count up from one, so this differs from every direct one.
  context.connection_id = context.connection_id << 32 ^ caller.connection_id();
  context.is_relayed = true;
  return context;
}

}  // namespace

RequestRelay::RequestRelay(RpcServer& rpc_server, RpcClient& master_client, CommandLog& log)
    : rpc_server_(rpc_server), master_client_(master_client), log_(log) {
  rpc_server.RegisterHandler(kRelayMethod, std::bind_front(&RequestRelay::HandleRequest, this));
}

Task<RequestRelay::Reply> RequestRelay::HandleRequest(RequestContext context,
                                                      Message<proto::RelayRequest> request) {
  const uint32_t method_id = request.header.method_id();
  if (std::ranges::count(kLeaderMethodIds, method_id) == 0) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("method cannot be relayed: method_id=%d", method_id));
  }
  CO_RETURN_IF_ERROR(CommandLog::CheckClientRelease(context));
  if (context.principal.is_server && request.header.has_caller()) {
    // Retryable, because the caller may be a current client, which then tries another master.
    if (!request.header.caller().is_release_checked()) {
      co_return WithReason(absl::UnavailableError("upgrade the master that relays this request"),
                           ErrorReason::kNotSent);
    }
    context = CreateCallerContext(context, request.header.caller());
  } else if (GetLeaderHint(log_.CheckLeadership()) == request.header.leader_address()) {
    co_return co_await SendToLeader(context, std::move(request.header));
  }
  absl::StatusOr<std::string> response = co_await rpc_server_.InvokeHandler(
      method_id, context, std::move(*request.header.mutable_request()));
  Message<proto::RelayResponse> reply;
  if (response.ok()) {
    reply.header.set_response(*std::move(response));
  } else {
    *reply.header.mutable_error() = EncodeError(response.status());
  }
  co_return reply;
}

Task<RequestRelay::Reply> RequestRelay::SendToLeader(RequestContext context,
                                                     proto::RelayRequest request) {
  // Counts toward a handover. The refusal applies if the leader cannot have run the request.
  const absl::Status refusal = log_.AdmitLeaderRequest(context);
  proto::RelayRequest::Caller& caller = *request.mutable_caller();
  caller.set_is_server(context.principal.is_server);
  caller.set_team_id(context.principal.team_id);
  caller.set_key_id(context.principal.key_id);
  caller.set_connection_id(context.connection_id);
  caller.set_is_release_checked(true);
  const Address leader_address = request.leader_address();
  Reply reply = co_await master_client_.Call(
      kRelayMethod, leader_address, std::move(request),
      {.deadline = context.deadline, .lane = kRelayLane, .team_id = context.team_id});
  if (GetReason(reply.status()) == ErrorReason::kNotSent || absl::IsUnimplemented(reply.status())) {
    co_return refusal;
  }
  co_return reply;
}

}  // namespace rackfs
