#include "master/restore/server_quorum.h"

#include <vector>

namespace rackfs {
namespace {

struct VoteCount {
  void AddVoter(bool is_member) {
    ++voter_count;
    member_count += is_member ? 1 : 0;
  }
  bool HasMajority() const { return 2 * member_count > voter_count; }

  size_t voter_count = 0;
  size_t member_count = 0;
};

}  // namespace

bool IsServerQuorum(const ServerTable& servers, absl::FunctionRef<bool(ServerIndex)> is_member) {
  std::vector<VoteCount> votes_by_rack(servers.GetRackCount());
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (IsQuorumVoter(server)) votes_by_rack[server.rack_index].AddVoter(is_member(index));
  }
  VoteCount rack_votes;
  for (const VoteCount& votes : votes_by_rack) {
    if (votes.voter_count > 0) rack_votes.AddVoter(votes.HasMajority());
  }
  return rack_votes.HasMajority();
}

}  // namespace rackfs
