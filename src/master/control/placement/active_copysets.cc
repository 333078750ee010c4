#include "master/control/placement/active_copysets.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <ranges>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "common/status.h"
#include "master/control/placement/stripe_spread.h"

namespace rackfs {
namespace {

// journal/stripe-placement.md measures these.
constexpr size_t kMinBaseCount = 2 * (kMaxStripeDataCount + kStripeParityCount);
constexpr size_t kMaxBaseCount = 256;
// A server in more sets would receive more chunks than full stripes can take from it.
constexpr size_t kMaxBaseSetsPerServer = 2;
constexpr size_t kMaxEntryCount = 16'384;
// The replicas of a mean disk come from at least this many sets.
constexpr uint64_t kMinSetsPerDisk = 16;
// Two sources copy this in about a second, so fewer bytes would not shorten a repair.
constexpr uint64_t kMinBytesPerDisk = 64 * kMiB;
// The copysets among which one without a crowded rack is searched.
constexpr int kMaxCandidateCount = 32;
// Of the bandwidth of the slowest server of an entry.
constexpr double kWriteRateFraction = 0.12;
// An entry with a slower disk is replaced.
constexpr Duration kMaxWait = 100ms;

}  // namespace

void ActiveCopysets::SetUnprotectedChunkCount(std::optional<uint64_t> chunk_count) {
  policy_.SetUnprotectedChunkCount(chunk_count);
  const size_t set_count = chunk_count ? SpreadCapacity(catalog_).GetDisjointSetCount() : 0;
  base_count_ = set_count < kMinBaseCount ? 0 : std::min(set_count, kMaxBaseCount);
  while (entries_.size() < base_count_) AppendEntry();
  if (base_count_ > 0) rack_shares_ = RackShares(catalog_);
}

void ActiveCopysets::AdaptToStoredBytes() {
  uint64_t stored_bytes = 0;
  uint64_t disk_count = 0;
  for (const DiskView& view : catalog_.GetDisks()) {
    stored_bytes += view.stored_bytes;
    disk_count += view.IsMember() ? 1 : 0;
  }
  bytes_per_disk_ = std::clamp(stored_bytes / std::max<uint64_t>(disk_count, 1) / kMinSetsPerDisk,
                               kMinBytesPerDisk, kMaxBytesPerDisk);
}

double ActiveCopysets::GetMaxDiskShare(size_t disk_count) {
  return static_cast<double>(kMaxBaseSetsPerServer) /
         static_cast<double>(std::clamp<size_t>(disk_count, 1, kReplicaCount * kMaxBaseCount));
}

absl::StatusOr<ActiveCopysets::Placement> ActiveCopysets::ChoosePlacement(
    TimePoint now, uint64_t chunk_bytes, std::span<const DiskIndex> avoided_disks,
    std::optional<RackIndex> writer_rack) {
  chunk_rate_.AddAmount(now, 1);
  if (growth_detector_.DetectGrowth(catalog_)) {
    for (Entry& entry : entries_) entry = {.next_use_time = entry.next_use_time};
    rack_shares_ = RackShares(catalog_);
  }
  const size_t attempt_count = base_count_ > 0 && catalog_.AcceptsNewChunks() ? kMaxEntryCount : 0;
  for (size_t attempt = 0; attempt < attempt_count; ++attempt) {
    if (attempt >= base_count_) attempt = FindAvailableEntry(attempt, now);
    if (attempt == kMaxEntryCount) break;
    const size_t index = attempt < base_count_ ? next_base_index_++ % base_count_ : attempt;
    if (index == entries_.size()) AppendEntry();
    if (std::optional<Placement> placement = TryEntry(index, now, chunk_bytes, avoided_disks)) {
      policy_.OrderChain(*placement, writer_rack);
      return *placement;
    }
    // The policy has failed.
    if (entries_[index].remaining_bytes <= 0 && entries_[index].next_use_time <= now) break;
  }
  return policy_.ChoosePlacement(avoided_disks, writer_rack, chunk_rate_.GetValue(now));
}

size_t ActiveCopysets::FindAvailableEntry(size_t first_index, TimePoint now) {
  while (!busy_indexes_.empty() && busy_indexes_.begin()->first <= now) {
    candidate_indexes_.insert(busy_indexes_.extract(busy_indexes_.begin()).value().second);
  }
  for (auto index = candidate_indexes_.lower_bound(first_index); index != candidate_indexes_.end();
       index = candidate_indexes_.erase(index)) {
    if (entries_[*index].next_use_time <= now) return *index;
    busy_indexes_.emplace(entries_[*index].next_use_time, *index);
  }
  return entries_.size();
}

void ActiveCopysets::AppendEntry() {
  candidate_indexes_.insert(entries_.size());
  entries_.emplace_back();
}

std::optional<ActiveCopysets::Placement> ActiveCopysets::TryEntry(
    size_t index, TimePoint now, uint64_t chunk_bytes, std::span<const DiskIndex> avoided_disks) {
  Entry& entry = entries_[index];
  if (now < entry.next_use_time) return std::nullopt;
  std::optional<Placement> placement;
  if (entry.disks && entry.remaining_bytes > 0) placement = ChooseDisks(*entry.disks);
  const bool is_new = !placement;
  if (is_new) {
    entry = {};
    const absl::StatusOr<Placement> new_placement = ChooseNewSet(index, now, avoided_disks);
    if (!new_placement.ok()) return std::nullopt;
    entry.disks = placement = *new_placement;
  } else if (std::ranges::find_first_of(*placement, avoided_disks) != placement->end()) {
    return std::nullopt;
  }

  size_t min_disk_count = SIZE_MAX;
  uint64_t min_bandwidth = UINT64_MAX;
  for (const DiskIndex disk : *placement) {
    const size_t disk_count = ListWritableDisksOfServer(disk).size();
    const BandwidthSettings bandwidths = catalog_.GetBandwidths(disk);
    min_disk_count = std::min(min_disk_count, disk_count);
    min_bandwidth = std::min(
        {min_bandwidth, bandwidths.host_bandwidth, disk_count * bandwidths.disk_bandwidth});
  }
  if (is_new) entry.remaining_bytes = static_cast<int64_t>(bytes_per_disk_ * min_disk_count);
  entry.remaining_bytes -= static_cast<int64_t>(chunk_bytes);
  entry.next_use_time = now + FromSeconds(static_cast<double>(chunk_bytes) / kWriteRateFraction /
                                          static_cast<double>(min_bandwidth));
  return placement;
}

absl::StatusOr<ActiveCopysets::Placement> ActiveCopysets::ChooseNewSet(
    size_t index, TimePoint now, std::span<const DiskIndex> avoided_disks) {
  // Entries are used from the first on, so each group of `base_count_` is spread by itself.
  const auto count_sets = [&](size_t first_index, auto get_key) {
    absl::flat_hash_map<uint32_t, uint32_t> set_counts(kReplicaCount * base_count_);
    for (const Entry& entry :
         entries_ | std::views::drop(first_index) | std::views::take(base_count_)) {
      if (!entry.disks) continue;
      for (const DiskIndex disk : *entry.disks) ++set_counts[get_key(catalog_.GetDisk(disk))];
    }
    return set_counts;
  };
  auto host_set_counts = count_sets(0, std::mem_fn(&DiskView::GetHost));
  auto rack_set_counts = count_sets(index - index % base_count_, std::mem_fn(&DiskView::rack));
  const auto has_spare_servers = [&](const DiskList& disks) {
    return std::ranges::all_of(disks, [&](DiskIndex disk) {
      return host_set_counts[catalog_.GetDisk(disk).GetHost()] < kMaxBaseSetsPerServer;
    });
  };
  const auto get_load_factor = [&](DiskIndex disk) {
    const RackIndex rack = catalog_.GetDisk(disk).rack;
    const double set_count = rack_set_counts[rack];
    const double share =
        rack_shares_.GetShare(rack) * static_cast<double>(kReplicaCount * base_count_);
    // The half rounds the limit of a rack to the nearest number of sets, which is at least one.
    return set_count == 0 || share == 0 ? 0 : (set_count + 0.5) / share;
  };

  // Unequal zones can force sets into crowded racks, so the limit is only a preference.
  Placement best_disks = {};
  double min_load_factor = std::numeric_limits<double>::infinity();
  for (int count = 1; count <= kMaxCandidateCount && min_load_factor > RackShares::kMaxLoadFactor;
       ++count) {
    ASSIGN_OR_RETURN(const Placement disks,
                     policy_.ChooseAcceptedPlacement(avoided_disks, std::nullopt, has_spare_servers,
                                                     count * chunk_rate_.GetValue(now)));
    const double load_factor = std::ranges::max(disks | std::views::transform(get_load_factor));
    if (load_factor >= min_load_factor) continue;
    min_load_factor = load_factor;
    best_disks = disks;
  }
  return best_disks;
}

std::optional<ActiveCopysets::Placement> ActiveCopysets::ChooseDisks(
    const Placement& set_disks) const {
  Placement placement = {};
  for (size_t index = 0; index < placement.size(); ++index) {
    const DiskList disks = ListWritableDisksOfServer(set_disks[index]);
    if (disks.empty()) return std::nullopt;
    placement[index] = std::ranges::min(disks, {}, [&](DiskIndex disk) {
      return std::pair(catalog_.GetDisk(disk).mean_wait > kMaxWait, policy_.GetCost({disk}));
    });
    if (catalog_.GetDisk(placement[index]).mean_wait > kMaxWait) return std::nullopt;
  }
  const CopySpread spread = catalog_.GetSpread(placement);
  if (!kStandardRedundancy.IsSatisfied(spread) ||
      (spread.SharesZone() && catalog_.HasUnusedZone(spread))) {
    return std::nullopt;
  }
  return placement;
}

DiskList ActiveCopysets::ListWritableDisksOfServer(DiskIndex disk) const {
  const DiskView& view = catalog_.GetDisk(disk);
  DiskList disks;
  for (const DiskIndex other : catalog_.GetWritableDisksInRack(view.rack)) {
    if (catalog_.GetDisk(other).server == view.server) disks.push_back(other);
  }
  return disks;
}

}  // namespace rackfs
