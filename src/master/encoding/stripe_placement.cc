#include "master/encoding/stripe_placement.h"

#include <algorithm>
#include <array>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

namespace rackfs {
namespace {

constexpr int kMaxPlacementAttemptCount = 64;

// Members get distinct servers if a full stripe then needs at most this part of the servers.
constexpr size_t kDistinctServerDivisor = 2;

// Parity costs at most 10% in a stripe of 20 data members. Its 22 members need distinct copysets,
// which random placement supplies if the cluster has twice as many.
constexpr double kMinCopysetCount = 44;

// Returns the number of ways to choose three servers in three racks.
double CountCopysets(const absl::flat_hash_map<RackIndex, size_t>& server_counts) {
  std::array<double, kReplicaCount + 1> choice_counts = {1};
  for (const auto& [rack, server_count] : server_counts) {
    for (size_t size = kReplicaCount; size > 0; --size) {
      choice_counts[size] += choice_counts[size - 1] * static_cast<double>(server_count);
    }
  }
  return choice_counts.back();
}

}  // namespace

ServerSet GetServerSet(const DiskCatalog& catalog, const DiskList& disks) {
  ServerSet servers = {};
  std::ranges::transform(disks, servers.begin(),
                         [&](DiskIndex disk) { return catalog.GetDisk(disk).server; });
  std::ranges::sort(servers);
  return servers;
}

DiskList ListGoodDisks(const LeaderContext& context, ChunkId chunk_id) {
  DiskList disks;
  for (const Replica& replica : context.GetChunks().GetReplicas(chunk_id)) {
    if (replica.state == ReplicaState::kGood &&
        context.GetCatalog().GetDisk(replica.disk_index).condition == DiskCondition::kHealthy) {
      disks.push_back(DiskIndex{replica.disk_index});
    }
  }
  return disks;
}

absl::StatusOr<StripePlanner::Options> ChooseStripeOptions(const LeaderContext& context) {
  const DiskCatalog& catalog = context.GetCatalog();
  absl::flat_hash_set<ServerIndex> servers;
  absl::flat_hash_map<RackIndex, size_t> server_counts;
  for (const DiskIndex disk : catalog.GetWritableDisks()) {
    const DiskView& view = catalog.GetDisk(disk);
    if (servers.insert(view.server).second) ++server_counts[view.rack];
  }
  if (CountCopysets(server_counts) < kMinCopysetCount) {
    return absl::FailedPreconditionError(
        absl::StrFormat("%d writable servers in %d racks are too few for parity of at most 10%%",
                        servers.size(), server_counts.size()));
  }
  StripePlanner::Options options;
  options.requires_distinct_servers =
      (options.data_position_count + options.parity_count) * kReplicaCount <=
      servers.size() / kDistinctServerDivisor;
  return options;
}

absl::StatusOr<DiskList> PlaceParityMember(LeaderTerm& term, const StripePlanner::Options& options,
                                           const std::vector<ServerSet>& member_servers) {
  const LeaderContext& context = term.GetContext();
  for (int attempt = 0; attempt < kMaxPlacementAttemptCount; ++attempt) {
    ASSIGN_OR_RETURN(const auto disk_ids, term.ChoosePlacement({}));
    DiskList disks;
    for (const DiskId disk_id : disk_ids)
      disks.push_back(context.GetServers().FindDisk(disk_id).value());
    if (CanPlaceParity(options, member_servers, GetServerSet(context.GetCatalog(), disks)))
      return disks;
  }
  return absl::UnavailableError(
      absl::StrFormat("no placement of parity is independent of the other members: member_count=%d",
                      member_servers.size()));
}

}  // namespace rackfs
