#include "master/control/placement/stripe_spread_tracker.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include <absl/strings/str_format.h>

#include "common/replica_digest.h"

namespace rackfs {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr size_t kStripesPerStep = 8;
constexpr size_t kStripesPerSlice = 8 * kStripesPerStep;
constexpr size_t kWeakStripesPerRound = 256;
// The single copies of one disk go to about this many others, so that they share repair groups.
constexpr size_t kDestinationsPerSource = 32;
constexpr size_t kMaxSpacedDiskCount = 256;

// True if a standard stripe can decode a member on `servers` after their loss. `other_members` has
// only the healthy servers, because the spread counts on silent ones.
bool SurvivesLoss(std::span<const ServerSet> other_members, const ServerSet& servers) {
  return std::ranges::count_if(other_members, [&](const ServerSet& member) {
           return std::ranges::includes(servers, member);
         }) < static_cast<ptrdiff_t>(kStripeParityCount);
}

// Returns those of `candidates` that leave a member on `kept_disks` without a position in `layout`,
// unless all do.
DiskList FindColdConflicts(const ColdLayout& layout, const DiskList& kept_disks,
                           const DiskList& candidates) {
  if (layout.AllowsMember(kept_disks)) return {};
  DiskList conflicts;
  std::ranges::copy_if(candidates, std::back_inserter(conflicts),
                       [&](DiskIndex disk) { return !layout.AllowsMember({&disk, 1}); });
  return conflicts.size() < candidates.size() ? conflicts : DiskList();
}

}  // namespace

Task<> StripeSpreadTracker::Run() {
  const size_t shard_count = context_.GetState().GetStripes().GetShards().GetPageCount();
  for (size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    ScheduleShard(shard_index);
    if (!co_await MeasureChangedStripes()) co_return;
  }
  has_measured_all_ = true;
  // No change of a chunk reports that a disk has moved to another server, or that a stripe is gone.
  for (size_t round = context_.runtime.GetRandomBelow(shard_count);
       co_await context_.Sleep(kRoundInterval); ++round) {
    ScheduleShard(round % shard_count);
    ScheduleWeakStripes();
    co_await MeasureChangedStripes();
  }
}

void StripeSpreadTracker::RecordChunkChange(ChunkId chunk_id, bool has_running_task) {
  trims_.erase(chunk_id);
  if (const auto copy = copy_destinations_.find(chunk_id);
      copy != copy_destinations_.end() &&
      (!has_running_task ||
       context_.GetChunks().FindReplica(chunk_id, copy->second) == ReplicaState::kGood)) {
    copy_destinations_.erase(copy);
  }
  const Stripe* stripe = context_.GetState().GetStripes().FindCommittedStripe(chunk_id);
  if (stripe == nullptr) return;
  // The commit of a stripe changes its last member, and the status must not overrate it meanwhile.
  if (chunk_id == stripe->chunk_ids.back()) {
    MeasureStripe(stripe->stripe_id);
  } else {
    changed_stripe_ids_.insert(stripe->stripe_id);
  }
}

DiskList StripeSpreadTracker::FindConflicts(ChunkId chunk_id, const DiskList& kept_disks,
                                            const DiskList& candidates) const {
  if (IsColdCopy(chunk_id, kept_disks) && !candidates.empty()) {
    const ColdOccupancy occupancy = GetColdOccupancy(chunk_id);
    const auto get_excess = [&](DiskIndex disk) { return occupancy.ComputeExcess(disk); };
    const ColdExcess min_excess = get_excess(std::ranges::min(candidates, {}, get_excess));
    DiskList conflicts;
    std::ranges::copy_if(candidates, std::back_inserter(conflicts),
                         [&](DiskIndex disk) { return get_excess(disk) > min_excess; });
    return conflicts;
  }
  if (candidates.size() < 2) return {};
  StripeList stripes = ListRetiredStripes(chunk_id);
  for (const auto storage_class : {proto::STORAGE_CLASS_STANDARD, proto::STORAGE_CLASS_COLD}) {
    const Stripe* stripe =
        context_.GetState().GetStripes().FindCommittedStripe(chunk_id, storage_class);
    if (stripe != nullptr) stripes.insert(stripes.begin(), stripe);
  }
  // Each stripe chooses among the disks that the earlier ones have left.
  DiskList conflicts;
  DiskList other_disks = candidates;
  for (const Stripe* stripe : stripes) {
    const DiskList stripe_conflicts =
        stripe->IsCold()
            ? FindColdConflicts(BuildColdLayout(*stripe, {chunk_id}), kept_disks, other_disks)
            : FindSpreadConflicts(context_.GetCatalog(), GetOccupancy(*stripe, chunk_id),
                                  GetCapacity().GetTargetSpread(stripe->chunk_ids.size()),
                                  kept_disks, other_disks);
    for (const DiskIndex disk : stripe_conflicts) {
      conflicts.push_back(disk);
      other_disks.erase(std::ranges::find(other_disks, disk));
    }
  }
  return conflicts;
}

void StripeSpreadTracker::RecordCopy(ChunkId chunk_id, DiskIndex destination) {
  copy_destinations_[chunk_id] = destination;
}

std::optional<DiskIndex> StripeSpreadTracker::ReserveDestination(
    ChunkId chunk_id, DiskIndex source, std::optional<DiskIndex> avoided_disk) {
  const DiskCatalog& catalog = context_.GetCatalog();
  const std::vector<DiskIndex>& disks = catalog.GetWritableDisks();
  const ColdOccupancy occupancy = GetColdOccupancy(chunk_id);
  const uint64_t first_key = HashReplica(chunk_id, 0);
  std::optional<DiskIndex> best_disk;
  std::tuple<ColdExcess, bool> best_cost;
  // These follow in case that few disks are allowed.
  const DiskList samples = SampleWritableDisks();
  for (size_t count = 0; !disks.empty() && count < kDestinationsPerSource + samples.size();
       ++count) {
    const DiskIndex disk =
        count < kDestinationsPerSource
            ? disks[HashReplica(source, (first_key + count) % kDestinationsPerSource) %
                    disks.size()]
            : samples[count % samples.size()];
    const std::tuple cost(occupancy.ComputeExcess(disk),
                          disk == avoided_disk || catalog.GetDisk(disk).is_slow);
    if (best_disk && cost >= best_cost) continue;
    best_disk = disk;
    best_cost = cost;
    if (cost == decltype(best_cost)()) break;
  }
  if (best_disk) RecordCopy(chunk_id, *best_disk);
  return best_disk;
}

bool StripeSpreadTracker::WeakensSpread(ChunkId chunk_id, DiskIndex source,
                                        DiskIndex destination) const {
  return std::ranges::any_of(ListColdStripes(chunk_id), [&](const Stripe* stripe) {
    ColdExcess excess = ComputeColdExcess(*stripe, chunk_id, destination);
    // The last member of a drained host must be able to follow the others.
    if (excess.host_count > 0 && context_.GetCatalog().GetDisk(source).is_draining &&
        HasMembersOnOneHost(*stripe, chunk_id)) {
      excess.host_count = 0;
    }
    return excess != ColdExcess() && excess > ComputeColdExcess(*stripe, chunk_id, source);
  });
}

bool StripeSpreadTracker::HasMembersOnOneHost(const Stripe& stripe, ChunkId omitted_id) const {
  absl::btree_map<uint32_t, ServerIndex> servers_by_host;
  return std::ranges::any_of(stripe.chunk_ids, [&](ChunkId chunk_id) {
    if (chunk_id == omitted_id || context_.GetChunks().FindChunk(chunk_id) == nullptr) return false;
    const DiskList disks = ListGoodDisks(context_, chunk_id);
    if (disks.size() != 1) return false;
    const DiskView& view = context_.GetCatalog().GetDisk(disks.front());
    return servers_by_host.try_emplace(view.GetHost(), view.server).first->second != view.server;
  });
}

ColdExcess StripeSpreadTracker::ComputeColdExcess(const Stripe& stripe, ChunkId chunk_id,
                                                  DiskIndex disk) const {
  // The occupancy fixes each member on one replica, although another may leave room.
  // The layout omits the members that share a host, but those count toward their racks.
  if (BuildColdLayout(stripe, {chunk_id}).AllowsMember({&disk, 1}) &&
      !HasMembersOnOneHost(stripe, chunk_id)) {
    return {};
  }
  return BuildColdOccupancy(stripe, {chunk_id}).ComputeExcess(disk);
}

std::optional<std::pair<ChunkId, ReplicaMove>> StripeSpreadTracker::PlanDisplacement(
    ChunkId chunk_id) {
  const Stripe* stripe =
      context_.GetState().GetStripes().FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
  if (stripe == nullptr || ListColdStripes(chunk_id).size() < 2) return std::nullopt;
  const DiskList disks = SampleWritableDisks();
  const ColdOccupancy occupancy = GetColdOccupancy(chunk_id);
  // Unlike the chunk, the parity of its current stripe is in no other.
  for (const ChunkId parity_id : stripe->GetParityChunkIds()) {
    const DiskList sources = ListGoodDisks(context_, parity_id);
    if (sources.size() != 1 || copy_destinations_.contains(parity_id)) continue;
    const ColdOccupancy others = BuildColdOccupancy(*stripe, {chunk_id, parity_id});
    const auto position = std::ranges::find_if(disks, [&](DiskIndex disk) {
      const ColdExcess excess = occupancy.ComputeExcess(disk);
      return excess != ColdExcess() && excess.retired_count == 0 && others.AllowsDisk(disk);
    });
    if (position == disks.end()) continue;
    // The parity must keep the limits both before and after the chunk has moved.
    const ColdOccupancy before = BuildColdOccupancy(*stripe, {parity_id});
    ColdOccupancy after = others;
    after.AddDisk(*position);
    for (const DiskIndex disk : disks) {
      if (!before.AllowsDisk(disk) || !after.AllowsDisk(disk)) continue;
      RecordCopy(parity_id, disk);
      return std::pair(parity_id, ReplicaMove{sources.front(), disk});
    }
  }
  return std::nullopt;
}

DiskList StripeSpreadTracker::SampleWritableDisks() const {
  const std::vector<DiskIndex>& disks = context_.GetCatalog().GetWritableDisks();
  DiskList samples(std::min(disks.size(), kMaxSpacedDiskCount));
  const uint64_t first_index = context_.runtime.GetRandomBelow(disks.size() + 1);
  for (size_t index = 0; index < samples.size(); ++index)
    samples[index] = disks[(first_index + index * disks.size() / samples.size()) % disks.size()];
  return samples;
}

void StripeSpreadTracker::SortReplicas(ChunkId chunk_id, ReplicaList& replicas) const {
  const auto is_keepable = [&](Replica replica) {
    return replica.state == ReplicaState::kGood &&
           context_.GetCatalog().GetDisk(replica.disk_index).IsInService();
  };
  if (std::ranges::count_if(replicas, is_keepable) < 2) return;
  const StripeList stripes = ListColdStripes(chunk_id);
  // Among equals the newest stays, because it may be the result of a move.
  std::ranges::reverse(replicas);
  auto* best = std::ranges::min_element(replicas, {}, [&](Replica replica) {
    std::vector<ColdExcess> excesses;
    for (const Stripe* stripe : stripes)
      excesses.push_back(ComputeColdExcess(*stripe, chunk_id, replica.disk_index));
    return std::pair(!is_keepable(replica), std::move(excesses));
  });
  std::rotate(replicas.begin(), best, best + 1);
}

DiskList StripeSpreadTracker::ChooseKeptDisks(ChunkId chunk_id, bool ends_move,
                                              std::span<const DiskList> choices) const {
  const Stripe* stripe = context_.GetState().GetStripes().FindCommittedStripe(chunk_id);
  const StripeOccupancy occupancy = stripe ? GetOccupancy(*stripe, chunk_id) : StripeOccupancy();
  const StripeSpread target =
      stripe ? GetCapacity().GetTargetSpread(stripe->chunk_ids.size()) : StripeSpread::kNone;
  const ColdLayout cold_layout = GetColdLayout(chunk_id);
  const std::vector<ServerSet> healthy_members =
      stripe ? ListHealthyServerSets(*stripe, chunk_id) : std::vector<ServerSet>();
  const StripeList retired_stripes = ListRetiredStripes(chunk_id);
  return *std::ranges::max_element(choices, {}, [&](const DiskList& disks) {
    const ServerSet servers = GetServerSet(context_.GetCatalog(), disks);
    const StripeSpread spread = std::min(occupancy.RateMember(servers), target);
    const bool is_decodable = SurvivesLoss(healthy_members, servers);
    // The single copies of a cold stripe depend on the position of each member.
    const bool has_cold_position = cold_layout.AllowsMember(disks);
    std::vector<StripeSpread> retired_spreads;
    for (const Stripe* retired_stripe : retired_stripes)
      retired_spreads.push_back(RateMember(*retired_stripe, chunk_id, disks));
    if (ends_move || spread == target)
      return std::tuple(has_cold_position, is_decodable, spread, retired_spreads, LogIndex{0});
    // Other members with a surplus count on all their servers, which can make every choice appear
    // weak. The stripe had its spread before the latest return of a server.
    LogIndex latest_index = 0;
    for (const DiskIndex disk : disks) {
      latest_index = std::max(latest_index,
                              context_.GetServers().GetServerOfDisk(disk).registration_log_index);
    }
    return std::tuple(has_cold_position, is_decodable, spread, retired_spreads, ~latest_index);
  });
}

void StripeSpreadTracker::RecordTrim(ChunkId chunk_id, const DiskList& kept_disks) {
  trims_[chunk_id] = kept_disks;
}

ReplicaList StripeSpreadTracker::ListKeptReplicas(ChunkId chunk_id) const {
  // A retired stripe does not pin its members.
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return {};
  ReplicaList replicas = context_.GetChunks().GetReplicas(chunk_id);
  if (const auto trim = trims_.find(chunk_id); trim != trims_.end()) {
    const auto is_trimmed = [&](Replica replica) {
      return std::ranges::count(trim->second, DiskIndex{replica.disk_index}) == 0;
    };
    replicas.erase(std::ranges::remove_if(replicas, is_trimmed).begin(), replicas.end());
  }
  return replicas;
}

std::vector<ServerSet> StripeSpreadTracker::ListHealthyServerSets(const Stripe& stripe,
                                                                  ChunkId chunk_id) const {
  std::vector<ServerSet> members;
  for (const ChunkId member_id : stripe.chunk_ids) {
    if (member_id == chunk_id) continue;
    const auto trim = trims_.find(member_id);
    members.push_back(
        GetServerSet(context_.GetCatalog(),
                     trim != trims_.end() ? trim->second : ListGoodDisks(context_, member_id)));
  }
  return members;
}

bool StripeSpreadTracker::IsColdCopy(ChunkId chunk_id, const DiskList& kept_disks) const {
  const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
  return record != nullptr && (record->is_single_copy || kept_disks.empty()) &&
         (record->is_single_copy ||
          context_.GetState().GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD));
}

bool StripeSpreadTracker::IsRetiredStripeNeeded(const Stripe& stripe) const {
  const ClusterState& state = context_.GetState();
  return state.GetBackupHolds().MayContainCommand(stripe.commit_log_index) ||
         stripe.commit_log_index <= state.GetEpochStartLogIndex() ||
         state.GetMemberHolds().IsHeld(stripe.chunk_ids.back());
}

StripeList StripeSpreadTracker::ListRetiredStripes(ChunkId chunk_id) const {
  StripeList stripes;
  for (const Stripe* stripe :
       context_.GetState().GetRetiredStripes().ListStripesOfChunk(chunk_id)) {
    if (IsRetiredStripeNeeded(*stripe)) stripes.push_back(stripe);
  }
  return stripes;
}

StripeList StripeSpreadTracker::ListColdStripes(ChunkId chunk_id) const {
  StripeList stripes;
  const Stripe* stripe =
      context_.GetState().GetStripes().FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
  if (stripe != nullptr) stripes.push_back(stripe);
  std::ranges::copy_if(ListRetiredStripes(chunk_id), std::back_inserter(stripes), &Stripe::IsCold);
  return stripes;
}

StripeSpread StripeSpreadTracker::RateMember(const Stripe& stripe, ChunkId chunk_id,
                                             const DiskList& disks) const {
  if (stripe.IsCold()) {
    return BuildColdLayout(stripe, {chunk_id}).AllowsMember(disks) ? StripeSpread::kDistinctServers
                                                                   : StripeSpread::kNone;
  }
  return std::min(
      GetOccupancy(stripe, chunk_id).RateMember(GetServerSet(context_.GetCatalog(), disks)),
      GetCapacity().GetTargetSpread(stripe.chunk_ids.size()));
}

ColdOccupancy StripeSpreadTracker::GetColdOccupancy(ChunkId chunk_id) const {
  const Stripe* stripe =
      context_.GetState().GetStripes().FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
  ColdOccupancy occupancy = stripe != nullptr ? BuildColdOccupancy(*stripe, {chunk_id})
                                              : ColdOccupancy(context_.GetCatalog(), 0, 0);
  for (const Stripe* retired_stripe : ListRetiredStripes(chunk_id)) {
    if (retired_stripe->IsCold())
      occupancy.AddRetiredStripe(BuildColdOccupancy(*retired_stripe, {chunk_id}));
  }
  return occupancy;
}

ColdOccupancy StripeSpreadTracker::BuildColdOccupancy(
    const Stripe& stripe, std::initializer_list<ChunkId> omitted_ids) const {
  DiskList disks;
  const ColdLayout layout = BuildColdLayout(stripe, omitted_ids, &disks);
  for (size_t index = 0; index < layout.GetMemberCount(); ++index)
    disks.push_back(layout.GetDisk(index));
  ColdOccupancy occupancy(context_.GetCatalog(), stripe.max_members_per_rack,
                          stripe.max_members_per_zone);
  for (const DiskIndex disk : disks) occupancy.AddDisk(disk);
  return occupancy;
}

ColdLayout StripeSpreadTracker::GetColdLayout(ChunkId chunk_id) const {
  const Stripe* stripe =
      context_.GetState().GetStripes().FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
  if (stripe == nullptr) return {context_.GetCatalog(), SIZE_MAX, 0};
  return BuildColdLayout(*stripe, {chunk_id});
}

ColdLayout StripeSpreadTracker::BuildColdLayout(const Stripe& stripe,
                                                std::initializer_list<ChunkId> omitted_ids,
                                                DiskList* excess_disks) const {
  const DiskCatalog& catalog = context_.GetCatalog();
  std::vector<DiskList> members;
  for (const ChunkId member_id : stripe.chunk_ids) {
    if (std::ranges::count(omitted_ids, member_id) != 0) continue;
    DiskList disks;
    for (const Replica& replica : ListKeptReplicas(member_id)) {
      // A bad replica is repaired in place.
      if (catalog.GetDisk(replica.disk_index).IsMember()) {
        disks.push_back(DiskIndex{replica.disk_index});
      }
    }
    std::ranges::reverse(disks);
    if (const auto copy = copy_destinations_.find(member_id);
        copy != copy_destinations_.end() && IsColdCopy(member_id, disks)) {
      members.push_back({copy->second});
    }
    if (!disks.empty()) members.push_back(std::move(disks));
  }
  // A member with several replicas counts with one, which leaves room for the others.
  std::ranges::sort(members, {},
                    [](const DiskList& disks) { return std::pair(disks.size(), disks.front()); });
  ColdLayout layout(catalog, stripe);
  for (const DiskList& disks : members) {
    if (!layout.AddMember(disks) && excess_disks != nullptr) excess_disks->push_back(disks.front());
  }
  return layout;
}

const SpreadCapacity& StripeSpreadTracker::GetCapacity() const {
  const DiskCatalog& catalog = context_.GetCatalog();
  if (std::exchange(capacity_version_, catalog.GetMemberVersion()) != catalog.GetMemberVersion()) {
    capacity_.emplace(catalog);
  }
  return capacity_.value();
}

StripeOccupancy StripeSpreadTracker::GetOccupancy(const Stripe& stripe, ChunkId chunk_id) const {
  std::vector<ServerSet> members;
  members.reserve(stripe.chunk_ids.size());
  for (const ChunkId member_id : stripe.chunk_ids)
    context_.GetChunks().PrefetchRecord(GetChunkSlot(member_id));
  for (const ChunkId member_id : stripe.chunk_ids) {
    if (member_id == chunk_id) continue;
    DiskList disks;
    for (const Replica& replica : ListKeptReplicas(member_id)) {
      disks.push_back(DiskIndex{replica.disk_index});
    }
    const auto dead_disks = std::ranges::partition(disks, [&](DiskIndex disk) {
      return context_.GetCatalog().GetDisk(disk).condition < DiskCondition::kDead;
    });
    if (disks.size() - dead_disks.size() >= kStandardRedundancy.GetCopyCount())
      disks.erase(dead_disks.begin(), dead_disks.end());
    if (const auto copy = copy_destinations_.find(member_id); copy != copy_destinations_.end()) {
      disks.push_back(copy->second);
    }
    members.push_back(GetServerSet(context_.GetCatalog(), disks));
  }
  return StripeOccupancy(std::move(members));
}

bool StripeSpreadTracker::KeepsSpread(ChunkId chunk_id, const DiskList& kept_disks,
                                      DiskIndex destination) const {
  if (IsColdCopy(chunk_id, kept_disks)) return GetColdOccupancy(chunk_id).AllowsDisk(destination);
  DiskList disks = kept_disks;
  disks.push_back(destination);
  if (!GetColdLayout(chunk_id).AllowsMember(disks) ||
      !KeepsRetiredSpread(chunk_id, kept_disks, destination)) {
    return false;
  }
  const DiskCatalog& catalog = context_.GetCatalog();
  const Stripe* stripe = context_.GetState().GetStripes().FindCommittedStripe(chunk_id);
  if (stripe == nullptr) return true;
  if (GetOccupancy(*stripe, chunk_id)
          .RateReplica(GetServerSet(catalog, kept_disks), catalog.GetDisk(destination).GetHost()) <
      GetCapacity().GetTargetSpread(stripe->chunk_ids.size())) {
    return false;
  }
  // Otherwise the trim would keep the source. The target is lower while servers are full.
  const std::vector<ServerSet> members = ListHealthyServerSets(*stripe, chunk_id);
  return SurvivesLoss(members, GetServerSet(catalog, disks)) ||
         !SurvivesLoss(members, GetServerSet(catalog, ListGoodDisks(context_, chunk_id)));
}

bool StripeSpreadTracker::KeepsRetiredSpread(ChunkId chunk_id, const DiskList& kept_disks,
                                             DiskIndex destination) const {
  DiskList disks = kept_disks;
  disks.push_back(destination);
  return std::ranges::all_of(ListRetiredStripes(chunk_id), [&](const Stripe* stripe) {
    return RateMember(*stripe, chunk_id, disks) >=
           RateMember(*stripe, chunk_id, ListGoodDisks(context_, chunk_id));
  });
}

absl::Status StripeSpreadTracker::CheckReplacement(std::span<const ChunkId> data_chunk_ids,
                                                   std::span<const DiskList> parity_disks) const {
  std::vector<ServerSet> members = ListServerSets(data_chunk_ids);
  for (const DiskList& disks : parity_disks)
    members.push_back(GetServerSet(context_.GetCatalog(), disks));
  const StripeSpread spread = MeasureStripeSpread(members);
  if (spread >= GetCapacity().GetRetainedSpread()) return absl::OkStatus();
  absl::btree_set<StripeId> stripe_ids;
  for (const ChunkId chunk_id : data_chunk_ids) {
    const Stripe* stripe = context_.GetState().GetStripes().FindCommittedStripe(chunk_id);
    if (stripe == nullptr || !stripe_ids.insert(stripe->stripe_id).second) continue;
    const std::vector<ServerSet> old_members = ListServerSets(stripe->chunk_ids);
    // Without one of its members, a stripe tolerates less than its spread implies.
    if (MeasureStripeSpread(old_members) > spread &&
        std::ranges::none_of(old_members, &ServerSet::empty)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the replacement has less spread than the stripe: stripe_id=%d", stripe->stripe_id));
    }
  }
  return absl::OkStatus();
}

std::optional<StripeSpread> StripeSpreadTracker::GetWeakestSpread() const {
  const std::optional<StripeShape> shape = GetCapacity().ChooseShape();
  if (!has_measured_all_ || context_.GetState().GetStripes().GetStripeCount() == 0)
    return std::nullopt;
  const StripeSpread new_spread = shape ? shape->spread : StripeSpread::kDistinctServers;
  for (size_t index = 0; index < static_cast<size_t>(new_spread); ++index) {
    if (weak_stripe_counts_[index] > 0) return static_cast<StripeSpread>(index);
  }
  return new_spread;
}

bool StripeSpreadTracker::IsSpreadPending(size_t settled_count) const {
  const std::optional<StripeShape> shape = GetCapacity().ChooseShape();
  if (!shape || context_.GetState().GetStripes().GetStripeCount() == 0) return false;
  const auto get_count = [&](StripeSpread spread) {
    return weak_stripe_counts_[static_cast<size_t>(spread)];
  };
  size_t awaited_count = 0;
  for (const StripeSpread spread :
       {StripeSpread::kDecodableServerSets, StripeSpread::kDistinctServerSets}) {
    if (IsSpreadAwaited(spread)) awaited_count += get_count(spread);
  }
  return !has_measured_all_ || get_count(StripeSpread::kNone) > 0 || awaited_count > settled_count;
}

bool StripeSpreadTracker::IsSpreadAwaited(StripeSpread spread) const {
  const std::optional<StripeShape> shape = GetCapacity().ChooseShape();
  return spread < StripeSpread::kDistinctServerSets || (shape && spread < shape->spread);
}

Task<bool> StripeSpreadTracker::MeasureChangedStripes() {
  // Stripes that keep changing must not prolong this call without end.
  for (size_t count = changed_stripe_ids_.size(); count > 0 && context_.IsActive(); --count) {
    MeasureStripe(changed_stripe_ids_.extract(changed_stripe_ids_.begin()).value());
    if (++measurement_count_ % kStripesPerSlice == 0) {
      co_await context_.EndSlice();
    } else if (measurement_count_ % kStripesPerStep == 0) {
      co_await context_.EndStep();
    }
  }
  co_return context_.IsActive();
}

void StripeSpreadTracker::ScheduleShard(size_t shard_index) {
  for (const auto& [stripe_id, stripe] :
       context_.GetState().GetStripes().GetShards().GetPage(shard_index)) {
    changed_stripe_ids_.insert(stripe_id);
  }
}

void StripeSpreadTracker::ScheduleWeakStripes() {
  auto entry = weak_stripes_.lower_bound(next_weak_stripe_id_);
  for (size_t count = 0; count < kWeakStripesPerRound && entry != weak_stripes_.end(); ++count) {
    changed_stripe_ids_.insert((entry++)->first);
  }
  next_weak_stripe_id_ = entry == weak_stripes_.end() ? 0 : entry->first;
}

std::vector<ServerSet> StripeSpreadTracker::ListServerSets(
    std::span<const ChunkId> chunk_ids) const {
  const DiskCatalog& catalog = context_.GetCatalog();
  std::vector<ServerSet> members;
  for (const ChunkId chunk_id : chunk_ids) {
    DiskList disks;
    for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
      if (replica.state == ReplicaState::kGood &&
          catalog.GetDisk(replica.disk_index).condition < DiskCondition::kDead) {
        disks.push_back(DiskIndex{replica.disk_index});
      }
    }
    members.push_back(GetServerSet(catalog, disks));
  }
  return members;
}

void StripeSpreadTracker::MeasureStripe(StripeId stripe_id) {
  if (const auto entry = weak_stripes_.extract(stripe_id)) {
    --weak_stripe_counts_[static_cast<size_t>(entry.mapped())];
  }
  const Stripe* stripe = context_.GetState().GetStripes().FindStripe(stripe_id);
  if (stripe == nullptr || stripe->IsPending() || stripe->IsCold()) return;
  const StripeSpread spread = MeasureStripeSpread(ListServerSets(stripe->chunk_ids));
  if (spread == StripeSpread::kDistinctServers) return;
  weak_stripes_[stripe_id] = spread;
  ++weak_stripe_counts_[static_cast<size_t>(spread)];
}

}  // namespace rackfs
