#include "master/control/placement/placement_policy.h"

#include <algorithm>

#include "common/replica_digest.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr int kMaxAttemptCount = 32;

// A disk is in three times as many copysets as it anchors, with two peers in each.
constexpr uint64_t kPeersPerAnchoredCopyset = 6;

// The risk from simultaneous failures follows the total number of copysets, so the default width
// shrinks as the cluster grows. Below the minimum, placement no longer keeps the disks balanced.
constexpr uint64_t kTargetCopysetCount = 120'000;
constexpr uint64_t kMinDefaultScatterWidth = 60;
constexpr uint64_t kMaxDefaultScatterWidth = 200;
// The risk of chunks with parity hardly depends on the width.
constexpr uint64_t kWideScatterWidth = 1000;

// A cluster this small uses nearly every copyset anyway, so any disk may be a substitute.
constexpr size_t kMaxUnrestrictedDiskCount = 32;

// With fewer writable disks than this part, as during a mass restart, few copysets are usable.
constexpr size_t kScarceWritableDivisor = 3;

// One open chunk costs as much as this fraction of a disk's capacity.
constexpr double kOpenChunkCost = 0.005;

// A chain that starts in the writer's rack crosses two uplinks instead of three. Loads are squared.
constexpr double kLocalLoadFactor = 4.0 / 9;

uint64_t CombineKeys(uint64_t first_key, uint64_t second_key) {
  return HashReplica(first_key, second_key);
}

// Lamping and Veach's jump consistent hash: raising `bucket_count` moves keys only to new buckets.
uint32_t GetConsistentBucket(uint64_t key, size_t bucket_count) {
  double bucket = 0;
  for (double next_bucket = 0; next_bucket < static_cast<double>(bucket_count);) {
    bucket = static_cast<uint32_t>(next_bucket);
    key = key * 2862933555777941757ULL + 1;
    next_bucket = (bucket + 1) * 0x1p31 / static_cast<double>((key >> 33) + 1);
  }
  return static_cast<uint32_t>(bucket);
}

bool ContainsDisk(std::span<const DiskIndex> disks, DiskIndex disk) {
  return std::ranges::find(disks, disk) != disks.end();
}

}  // namespace

uint64_t PlacementPolicy::GetScatterWidth() const {
  if (options_.scatter_width != 0)
    return std::max(options_.scatter_width, kPeersPerAnchoredCopyset);
  return is_wide_ ? kWideScatterWidth : GetNarrowScatterWidth();
}

void PlacementPolicy::SetUnprotectedChunkCount(std::optional<uint64_t> chunk_count) {
  is_wide_ = chunk_count && *chunk_count * kPeersPerAnchoredCopyset <
                                GetNarrowScatterWidth() * catalog_.GetDiskCount();
}

uint64_t PlacementPolicy::GetNarrowScatterWidth() const {
  // The count includes dead disks, so that an outage does not add copysets.
  return std::clamp(
      kTargetCopysetCount * kPeersPerAnchoredCopyset / std::max<size_t>(catalog_.GetDiskCount(), 1),
      kMinDefaultScatterWidth, kMaxDefaultScatterWidth);
}

absl::StatusOr<PlacementPolicy::Placement> PlacementPolicy::ChooseAcceptedPlacement(
    std::span<const DiskIndex> avoided_disks, std::optional<RackIndex> writer_rack,
    CopysetPredicate is_accepted, double chunks_per_second) {
  RETURN_IF_ERROR(CheckWritableRacks());
  if (!catalog_.AcceptsNewChunks()) return MakeZoneError();
  const auto is_idle = [&](DiskIndex disk) {
    const DiskView& view = catalog_.GetDisk(disk);
    return view.mean_wait <= options_.acceptable_wait && view.open_chunk_count == 0;
  };
  const bool has_local_disks =
      writer_rack && std::ranges::count(catalog_.GetWritableRacks(), *writer_rack) > 0;
  const auto get_load = [&](const DiskList& copyset) {
    return GetLoad(copyset) *
           (writer_rack && HasLocalSpace(copyset, *writer_rack) ? kLocalLoadFactor : 1);
  };
  DiskList disks;
  for (size_t round = 0; round < options_.max_round_count; ++round) {
    const bool exceeds_round_rate =
        static_cast<double>(round + 1) * chunks_per_second > options_.max_rounds_per_second;
    if (!disks.empty() && (exceeds_round_rate || std::ranges::all_of(disks, is_idle))) break;
    ++round_count_;
    DiskList copyset;
    if (has_local_disks && round % 2 == 0) {
      copyset =
          ChooseCopyset(catalog_.GetWritableDisksInRack(*writer_rack), avoided_disks, is_accepted);
      if (!HasLocalSpace(copyset, *writer_rack)) copyset.clear();
    }
    if (copyset.empty())
      copyset = ChooseCopyset(catalog_.GetWritableDisks(), avoided_disks, is_accepted);
    if (disks.empty() || (!copyset.empty() && get_load(copyset) < get_load(disks)))
      disks = std::move(copyset);
    // Further rounds would mostly fail too, and stall the leader while all writers allocate anew.
    if (catalog_.GetWritableDisks().size() * kScarceWritableDivisor < catalog_.GetDiskCount())
      break;
  }
  if (disks.empty()) disks = ChooseArbitraryDisks(avoided_disks, is_accepted);
  CompletePlacement(avoided_disks, disks);
  CompletePlacement({}, disks);
  // While its zone is being changed, one rack can supply two of the writable zones.
  if (!kStandardRedundancy.HasEnoughRacks(disks.size())) return MakeZoneError();

  Placement placement = {disks[0], disks[1], disks[2]};
  OrderChain(placement, writer_rack);
  return placement;
}

void PlacementPolicy::OrderChain(Placement& placement, std::optional<RackIndex> writer_rack) {
  std::ranges::shuffle(placement, random_);
  std::ranges::partition(
      placement, [&](DiskIndex disk) { return catalog_.GetDisk(disk).rack == writer_rack; });
}

DiskList PlacementPolicy::FindSubstitutes(const DiskList& kept_disks, size_t max_count,
                                          bool ignores_zones) const {
  const CopySpread spread = catalog_.GetSpread(kept_disks);
  // If every writable zone has a replica, one whose replica is overdue counts as unused.
  CopySpread zone_spread;
  const bool has_unused_zone = catalog_.HasUnusedZone(spread);
  for (const DiskIndex disk : kept_disks) {
    const DiskView& view = catalog_.GetDisk(disk);
    if (has_unused_zone || view.condition < DiskCondition::kOverdue) {
      zone_spread.AddCopy(view.GetDomain());
    }
  }
  const bool requires_new_zone = !ignores_zones && catalog_.HasUnusedZone(zone_spread);
  const auto is_allowed = [&](FailureDomain domain) {
    return !spread.HasRack(domain.rack) &&
           RedundancyPolicy::AllowsCopy(zone_spread, domain, requires_new_zone);
  };
  DiskList substitutes;
  if (catalog_.GetDiskCount() <= kMaxUnrestrictedDiskCount) {
    for (const DiskIndex disk : catalog_.GetWritableDisks()) {
      if (is_allowed(catalog_.GetDisk(disk).GetDomain())) substitutes.push_back(disk);
    }
    return substitutes;
  }

  uint64_t key = 0;
  for (const DiskIndex disk : kept_disks) key += CombineKeys(disk, 1);
  for (size_t index = 0; index < max_count; ++index) {
    const std::optional<DiskIndex> peer =
        FindPeer(CombineKeys(key, index), spread, requires_new_zone);
    if (peer && catalog_.GetDisk(*peer).IsWritable() && !ContainsDisk(substitutes, *peer)) {
      substitutes.push_back(*peer);
    }
  }
  if (!substitutes.empty()) return substitutes;

  DiskList disks = kept_disks;
  AddDisksFromOtherRacks(key, {}, kept_disks.size() + max_count, is_allowed, disks);
  return {disks.begin() + kept_disks.size(), disks.end()};
}

size_t PlacementPolicy::GetSubstituteLimit(DiskIndex source, uint64_t byte_count) const {
  if (catalog_.GetDiskCount() <= kMaxUnrestrictedDiskCount) return kMaxUnrestrictedDiskCount;
  const uint64_t mean_copyset_bytes =
      catalog_.GetDisk(source).stored_bytes / (GetScatterWidth() / 2);
  const uint64_t part_bytes = mean_copyset_bytes / options_.substitute_count + 1;
  return std::min<size_t>(1 + byte_count / part_bytes, options_.substitute_count);
}

DiskList PlacementPolicy::ChooseCopyset(std::span<const DiskIndex> anchors,
                                        std::span<const DiskIndex> avoided_disks,
                                        CopysetPredicate is_accepted) {
  const auto is_usable = [&](DiskIndex disk) {
    return catalog_.GetDisk(disk).IsWritable() && !ContainsDisk(avoided_disks, disk);
  };
  DiskList disks;
  size_t choice_count = 0;
  for (int attempt = 0; attempt < kMaxAttemptCount && choice_count < options_.choice_count;
       ++attempt) {
    const std::optional<DiskList> copyset = SampleCopyset(anchors);
    if (!copyset || !std::ranges::all_of(*copyset, is_usable) || !is_accepted(*copyset)) continue;
    if (choice_count++ == 0 || GetCost(*copyset) < GetCost(disks)) disks = *copyset;
  }
  return disks;
}

DiskList PlacementPolicy::ChooseArbitraryDisks(std::span<const DiskIndex> avoided_disks,
                                               CopysetPredicate is_accepted) {
  DiskList best_disks;
  std::pair<bool, double> min_cost;
  size_t choice_count = 0;
  for (int attempt = 0; attempt < kMaxAttemptCount && choice_count < options_.choice_count;
       ++attempt) {
    DiskList disks;
    CompletePlacement(avoided_disks, disks);
    if (!kStandardRedundancy.HasEnoughRacks(disks.size())) break;
    const std::pair cost(!is_accepted(disks), GetLoad(disks));
    choice_count += cost.first ? 0 : 1;
    if (!best_disks.empty() && cost >= min_cost) continue;
    min_cost = cost;
    best_disks = std::move(disks);
  }
  return best_disks;
}

std::optional<DiskList> PlacementPolicy::SampleCopyset(std::span<const DiskIndex> anchors) {
  const DiskIndex anchor = anchors[random_() % anchors.size()];
  if (!PassesCapacityFilter(anchor, random_())) return std::nullopt;

  const uint64_t key =
      CombineKeys(anchor, random_() % (GetScatterWidth() / kPeersPerAnchoredCopyset));
  DiskList disks = {anchor};
  while (disks.size() < kStandardRedundancy.GetCopyCount()) {
    const CopySpread spread = catalog_.GetSpread(disks);
    const std::optional<DiskIndex> peer =
        FindPeer(CombineKeys(key, disks.size()), spread, catalog_.HasUnusedZone(spread));
    if (!peer || !catalog_.GetDisk(*peer).IsWritable()) return std::nullopt;
    disks.push_back(*peer);
  }
  return disks;
}

std::optional<DiskIndex> PlacementPolicy::FindPeer(uint64_t key, const CopySpread& spread,
                                                   bool requires_new_zone) const {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    key = CombineKeys(key, attempt);
    const DiskIndex peer = GetConsistentBucket(key, catalog_.GetDiskCount());
    const DiskView& view = catalog_.GetDisk(peer);
    if (view.IsMember() &&
        RedundancyPolicy::AllowsCopy(spread, view.GetDomain(), requires_new_zone) &&
        PassesCapacityFilter(peer, CombineKeys(key, peer))) {
      return peer;
    }
  }
  return std::nullopt;
}

void PlacementPolicy::AddDisksFromOtherRacks(uint64_t key, std::span<const DiskIndex> avoided_disks,
                                             size_t count,
                                             absl::FunctionRef<bool(FailureDomain)> is_allowed,
                                             DiskList& disks) const {
  const std::vector<RackIndex>& racks = catalog_.GetWritableRacks();
  CopySpread spread = catalog_.GetSpread(disks);
  for (size_t rack_offset = 0; rack_offset < racks.size() && disks.size() < count; ++rack_offset) {
    const RackIndex rack = racks[(key % racks.size() + rack_offset) % racks.size()];
    if (spread.HasRack(rack)) continue;
    const std::vector<DiskIndex>& candidates = catalog_.GetWritableDisksInRack(rack);
    const size_t first_index = CombineKeys(key, rack) % candidates.size();
    for (size_t offset = 0; offset < candidates.size(); ++offset) {
      const DiskIndex candidate = candidates[(first_index + offset) % candidates.size()];
      if (!is_allowed(catalog_.GetDisk(candidate).GetDomain())) break;
      if (ContainsDisk(avoided_disks, candidate)) continue;
      disks.push_back(candidate);
      spread.AddCopy(catalog_.GetDisk(candidate).GetDomain());
      break;
    }
  }
}

void PlacementPolicy::CompletePlacement(std::span<const DiskIndex> avoided_disks, DiskList& disks) {
  const auto is_in_new_zone = [&](FailureDomain domain) {
    return RedundancyPolicy::AllowsCopy(catalog_.GetSpread(disks), domain,
                                        /*requires_new_zone=*/true);
  };
  const auto leaves_enough_zones = [&](FailureDomain domain) {
    CopySpread spread = catalog_.GetSpread(disks);
    spread.AddCopy(domain);
    return !kStandardRedundancy.IsSatisfied(spread) ||
           RedundancyPolicy::HasEnoughZones(spread.GetZoneCount(), catalog_.GetZoneCount());
  };
  const uint64_t key = random_();
  const size_t count = kStandardRedundancy.GetCopyCount();
  AddDisksFromOtherRacks(key, avoided_disks, count, is_in_new_zone, disks);
  AddDisksFromOtherRacks(key, avoided_disks, count, leaves_enough_zones, disks);
}

bool PlacementPolicy::PassesCapacityFilter(DiskIndex disk, uint64_t random_bits) const {
  const double threshold = static_cast<double>(random_bits) * 0x1p-64;
  const uint64_t capacity_bytes = catalog_.GetDisk(disk).capacity_bytes;
  // An unknown capacity passes, so that a silent disk does not alter the copysets.
  return capacity_bytes == 0 ||
         static_cast<double>(capacity_bytes) >=
             threshold * static_cast<double>(catalog_.GetReferenceCapacity());
}

bool PlacementPolicy::HasLocalSpace(const DiskList& disks, RackIndex rack) const {
  std::optional<double> local_fraction;
  double remote_fraction = 0;
  for (const DiskIndex disk : disks) {
    const DiskView& view = catalog_.GetDisk(disk);
    if (view.rack == rack) {
      local_fraction = view.GetUsedFraction();
    } else {
      remote_fraction = std::max(remote_fraction, view.GetUsedFraction());
    }
  }
  return local_fraction && *local_fraction <= remote_fraction + options_.max_local_excess;
}

double PlacementPolicy::GetCost(const DiskList& disks) const {
  double cost = 0;
  for (const DiskIndex disk : disks) {
    cost += catalog_.GetDisk(disk).GetUsedFraction() +
            kOpenChunkCost * catalog_.GetDisk(disk).open_chunk_count;
  }
  return cost;
}

// The wait lags behind a burst of allocations, and many open chunks may be idle, so neither
// suffices.
double PlacementPolicy::GetLoad(const DiskList& disks) const {
  double sum = 0;
  for (const DiskIndex disk : disks) {
    const DiskView& view = catalog_.GetDisk(disk);
    // Disks of unequal capacity must fill at equal rates.
    const double chunk_count =
        (view.open_chunk_count + options_.recent_chunk_weight * view.recent_chunk_count) *
        static_cast<double>(catalog_.GetReferenceCapacity() + 1) /
        static_cast<double>(view.capacity_bytes + 1);
    const double queued_bytes = ToSeconds(view.mean_wait) *
                                static_cast<double>(catalog_.GetBandwidths(disk).disk_bandwidth);
    const double load = (1 + chunk_count) * (options_.base_queue_bytes + queued_bytes);
    sum += load * load;
  }
  return sum;
}

absl::Status PlacementPolicy::CheckWritableRacks() const {
  const size_t writable_rack_count = catalog_.GetWritableRacks().size();
  if (kStandardRedundancy.HasEnoughRacks(writable_rack_count)) return absl::OkStatus();
  const std::string counts = absl::StrFormat("required_racks=%d writable_racks=%d live_racks=%d",
                                             kStandardRedundancy.GetCopyCount(),
                                             writable_rack_count, catalog_.GetRackInServiceCount());
  // Clients do not retry this error, so it requires that no returning server could end it.
  if (kStandardRedundancy.HasEnoughRacks(catalog_.GetRackInServiceCount()) &&
      !kStandardRedundancy.HasEnoughRacks(catalog_.GetRackWithSpaceCount())) {
    return WithReason(absl::ResourceExhaustedError("too few racks have free space: " + counts),
                      ErrorReason::kNoSpace);
  }
  return WithReason(absl::UnavailableError("too few racks accept writes: " + counts),
                    ErrorReason::kTooFewRacks);
}

absl::Status PlacementPolicy::MakeZoneError() const {
  const size_t zone_count = catalog_.GetZoneCount();
  const std::string counts =
      absl::StrFormat("zones=%d writable_zones=%d live_zones=%d", zone_count,
                      catalog_.GetWritableZoneCount(), catalog_.GetZoneInServiceCount());
  if (RedundancyPolicy::HasEnoughZones(catalog_.GetZoneInServiceCount(), zone_count) &&
      !RedundancyPolicy::HasEnoughZones(catalog_.GetZoneWithSpaceCount(), zone_count)) {
    return WithReason(absl::ResourceExhaustedError("too few zones have free space: " + counts),
                      ErrorReason::kNoSpace);
  }
  return WithReason(absl::UnavailableError("too few zones accept writes: " + counts),
                    ErrorReason::kTooFewRacks);
}

}  // namespace rackfs
