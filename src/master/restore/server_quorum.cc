#include "master/restore/server_quorum.h"

#include <vector>

namespace rackfs {
namespace {

// The weight of one rack. Shares of it are rounded down, which keeps quorums intersecting.
constexpr uint64_t kRackWeight = uint64_t{1} << 32;

struct RackCounts {
  uint64_t voter_count = 0;
  uint64_t member_count = 0;
};

}  // namespace

bool IsServerQuorum(const ServerTable& servers, absl::FunctionRef<bool(ServerIndex)> is_member) {
  std::vector<RackCounts> racks(servers.GetRackCount());
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (!IsQuorumVoter(server)) continue;
    ++racks[server.rack_index].voter_count;
    if (is_member(index)) ++racks[server.rack_index].member_count;
  }
  uint64_t total_weight = 0;
  uint64_t member_weight = 0;
  for (const RackCounts& rack : racks) {
    if (rack.voter_count == 0) continue;
    total_weight += kRackWeight;
    member_weight += kRackWeight * rack.member_count / rack.voter_count;
  }
  return 2 * member_weight > total_weight;
}

}  // namespace rackfs
