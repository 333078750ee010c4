#include "master/service/outdated_client_finder.h"

#include <functional>
#include <set>
#include <string>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

namespace rackfs {
namespace {

constexpr Method<google::protobuf::Empty, proto::OutdatedClients> kListOutdatedClientsMethod{
    221, "ListOutdatedClients", MethodAccess::kServer};

constexpr Duration kRequestTimeout = 1s;
constexpr size_t kMaxNamedClients = 50;

}  // namespace

OutdatedClientFinder::OutdatedClientFinder(Runtime& runtime, RpcServer& rpc_server,
                                           RpcClient& master_client, const CommandLog& log)
    : runtime_(runtime), rpc_server_(rpc_server), master_client_(master_client), log_(log) {
  rpc_server.RegisterHandler(kListOutdatedClientsMethod,
                             std::bind_front(&OutdatedClientFinder::HandleRequest, this));
}

Task<absl::Status> OutdatedClientFinder::CheckNoneIsConnected() {
  std::set<std::string> descriptions;
  for (const MemberStatus& status : log_.GetLog().GetMemberStatuses()) {
    const auto reply =
        co_await master_client_.Call(kListOutdatedClientsMethod, status.member.address, {},
                                     {.deadline = runtime_.GetTime() + kRequestTimeout});
    if (!reply.ok()) {
      co_return absl::FailedPreconditionError(absl::StrFormat(
          "cannot list the clients of %s: %s", status.member.name, reply.status().message()));
    }
    descriptions.insert(reply->header.descriptions().begin(), reply->header.descriptions().end());
  }
  if (descriptions.empty()) co_return absl::OkStatus();
  const bool is_truncated = descriptions.size() > kMaxNamedClients;
  if (is_truncated) {
    descriptions.erase(std::next(descriptions.begin(), kMaxNamedClients), descriptions.end());
  }
  co_return absl::FailedPreconditionError(absl::StrFormat(
      "feature level 4 would lock out clients of releases before 0.4.0; upgrade them, or pass "
      "--lock-out-clients: %s%s",
      absl::StrJoin(descriptions, ", "), is_truncated ? " and more" : ""));
}

Task<absl::StatusOr<Message<proto::OutdatedClients>>> OutdatedClientFinder::HandleRequest(
    RequestContext /*context*/, Message<google::protobuf::Empty> /*request*/) {
  std::set<std::string> descriptions;
  for (const RpcServer::Peer& peer : rpc_server_.ListPeersWithoutFeatureLevel()) {
    descriptions.insert(absl::StrFormat("%s (team %s)", peer.host,
                                        log_.GetState().GetTeamName(peer.principal.team_id)));
    if (descriptions.size() > kMaxNamedClients) break;
  }
  Message<proto::OutdatedClients> reply;
  reply.header.mutable_descriptions()->Add(descriptions.begin(), descriptions.end());
  co_return reply;
}

}  // namespace rackfs
