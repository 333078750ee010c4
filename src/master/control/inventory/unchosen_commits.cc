#include "master/control/inventory/unchosen_commits.h"

#include <algorithm>
#include <iterator>

namespace rackfs {

UnchosenCommits::UnchosenCommits(const MasterContext& master, const Leadership& leadership)
    : master_(master),
      first_log_index_(leadership.first_log_index),
      initial_applied_index_(master.GetLog().GetAppliedIndex()) {
  const ClusterState& state = master.GetClusterState();
  std::vector<ChunkId> open_chunk_ids;
  open_chunk_ids.reserve(state.GetOpenChunks().size());
  for (const auto& [chunk_id, session_id] : state.GetOpenChunks()) {
    open_chunk_ids.push_back(chunk_id);
  }
  std::ranges::merge(open_chunk_ids, state.GetUnconfirmedChunks(),
                     std::back_inserter(inherited_chunk_ids_));
}

bool UnchosenCommits::MayReferenceReplica(ChunkId chunk_id, const PendingDeletion& deletion) const {
  // A purge of committed bytes must free their space while a master is down.
  return deletion.length == 0 &&
         (deletion.log_index <= initial_applied_index_ || IsInherited(chunk_id)) &&
         HasUnmatchedMember();
}

bool UnchosenCommits::HasUnmatchedMember() const {
  return std::ranges::any_of(master_.GetLog().GetMemberStatuses(), [&](const MemberStatus& member) {
    return member.durable_log_index < first_log_index_;
  });
}

bool UnchosenCommits::IsInherited(ChunkId chunk_id) const {
  return std::ranges::binary_search(inherited_chunk_ids_, chunk_id);
}

}  // namespace rackfs
