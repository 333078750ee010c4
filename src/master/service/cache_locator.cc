#include "master/service/cache_locator.h"

#include <algorithm>
#include <functional>
#include <map>
#include <random>

#include "protocol/signed_message.h"

namespace rackfs {
namespace {

// A reader has a connection to each.
constexpr size_t kMaxServerCount = 64;
// Fewer servers would add too little to the links of the replicas.
constexpr size_t kMinServerCount = 3 * kReplicaCount;

}  // namespace

CacheLocator::CacheLocator(RpcServer& rpc_server, const ClusterKeys& keys, const CommandLog& log,
                           const ChunkLocator& chunk_locator)
    : keys_(keys), log_(log), chunk_locator_(chunk_locator) {
  rpc_server.RegisterHandler(kLocateCacheServersMethod,
                             std::bind_front(&CacheLocator::LocateCacheServers, this));
}

Task<absl::StatusOr<Message<proto::LocateCacheServersResponse>>> CacheLocator::LocateCacheServers(
    RequestContext /*context*/, Message<proto::LocateCacheServersRequest> request) {
  auto grant = ParseSignedMessage<proto::ChunkGrant>(keys_, SignaturePurpose::kChunkToken,
                                                     request.header.read_token());
  if (!grant || grant->operation() != proto::ChunkGrant::OPERATION_READ) {
    co_return absl::PermissionDeniedError("the token is not a valid read token");
  }
  // The state may be stale, which can only make a read fall back to the replicas.
  if (log_.GetState().GetClusterState().GetChunks().FindChunk(grant->chunk_id()) == nullptr) {
    co_return absl::NotFoundError(
        absl::StrFormat("no such chunk: chunk_id=%016x", grant->chunk_id()));
  }
  proto::LocatedExtent extent;
  extent.mutable_extent()->set_chunk_id(grant->chunk_id());
  chunk_locator_.LocateExtent(extent, /*include_details=*/false);
  grant->clear_replicas();
  for (const proto::ReplicaLocation& replica : extent.replicas()) {
    if (!replica.is_suspect()) *grant->add_replicas() = replica;
  }
  if (grant->replicas().empty()) co_return absl::NotFoundError("the chunk has no good replica");
  Message<proto::LocateCacheServersResponse> reply;
  reply.header.set_cache_token(
      keys_.Sign(SignaturePurpose::kChunkToken, grant->SerializeAsString()));
  AddServers(request.header.file_id(), reply.header);
  co_return reply;
}

void CacheLocator::AddServers(FileId file_id, proto::LocateCacheServersResponse& response) const {
  const ServerTable& servers = log_.GetState().GetClusterState().GetServers();
  const size_t server_count = servers.GetServerCount();
  const size_t candidate_count = std::min(server_count, kMaxServerCount);
  const size_t first_index = std::mt19937_64(file_id)() % server_count;
  // Round N has the Nth candidate of each rack, so that consecutive segments use different uplinks.
  std::map<RackIndex, size_t> counts_by_rack;
  std::multimap<size_t, const ServerRecord*> candidates_by_round;
  for (size_t step = 0; step < candidate_count; ++step) {
    // Neighbors in the table often share a rack, so the candidates span all of it.
    const auto index = static_cast<ServerIndex>(
        (first_index + step * server_count / candidate_count) % server_count);
    const ServerRecord& server = servers.GetServer(index);
    if (!server.is_dead && !server.is_removed && !chunk_locator_.IsServerSilent(index)) {
      candidates_by_round.emplace(counts_by_rack[server.rack_index]++, &server);
    }
  }
  if (candidates_by_round.size() < kMinServerCount) return;
  for (const auto& [round, server] : candidates_by_round) {
    response.add_addresses(server->address);
    response.add_rack_indexes(server->rack_index);
  }
}

}  // namespace rackfs
