#include "master/control/placement/active_copysets.h"

#include <algorithm>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "master/control/placement/stripe_spread.h"

namespace rackfs {
namespace {

// journal/stripe-placement.md measures these.
constexpr size_t kMinBaseCount = 2 * (kMaxStripeDataCount + kStripeParityCount);
constexpr size_t kMaxBaseCount = 256;
// A server in more sets would receive more chunks than full stripes can take from it.
constexpr size_t kMaxBaseSetsPerServer = 2;
constexpr size_t kMaxEntryCount = 16'384;
// More bytes lower the risk, but leave the repair of a disk with fewer sources.
constexpr int64_t kBytesPerDisk = 16 * kGiB;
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
}

absl::StatusOr<ActiveCopysets::Placement> ActiveCopysets::ChoosePlacement(
    TimePoint now, uint64_t chunk_bytes, std::span<const DiskIndex> avoided_disks,
    std::optional<RackIndex> writer_rack) {
  chunk_rate_.AddAmount(now, 1);
  const size_t attempt_count = base_count_ > 0 && catalog_.AcceptsNewChunks() ? kMaxEntryCount : 0;
  for (size_t attempt = 0; attempt < attempt_count; ++attempt) {
    if (attempt >= base_count_) attempt = FindAvailableEntry(attempt, now);
    if (attempt == kMaxEntryCount) break;
    const size_t index = attempt < base_count_ ? next_base_index_++ % base_count_ : attempt;
    if (index == entries_.size()) AppendEntry();
    if (std::optional<Placement> placement =
            TryEntry(entries_[index], now, chunk_bytes, avoided_disks)) {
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
    Entry& entry, TimePoint now, uint64_t chunk_bytes, std::span<const DiskIndex> avoided_disks) {
  if (now < entry.next_use_time) return std::nullopt;
  std::optional<Placement> placement;
  if (entry.remaining_bytes > 0) placement = ChooseDisks(entry);
  const bool is_new = !placement;
  if (is_new) {
    entry.remaining_bytes = 0;
    const absl::StatusOr<Placement> new_placement = ChooseNewSet(now, avoided_disks);
    if (!new_placement.ok()) return std::nullopt;
    placement = entry.disks = *new_placement;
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
  if (is_new) entry.remaining_bytes = kBytesPerDisk * static_cast<int64_t>(min_disk_count);
  entry.remaining_bytes -= static_cast<int64_t>(chunk_bytes);
  entry.next_use_time = now + FromSeconds(static_cast<double>(chunk_bytes) / kWriteRateFraction /
                                          static_cast<double>(min_bandwidth));
  return placement;
}

absl::StatusOr<ActiveCopysets::Placement> ActiveCopysets::ChooseNewSet(
    TimePoint now, std::span<const DiskIndex> avoided_disks) {
  absl::flat_hash_map<ServerIndex, size_t> set_counts;
  for (const Entry& entry : std::span(entries_).first(base_count_)) {
    if (entry.remaining_bytes <= 0) continue;
    for (const DiskIndex disk : entry.disks) ++set_counts[catalog_.GetDisk(disk).GetHost()];
  }
  const auto has_spare_servers = [&](const DiskList& disks) {
    return std::ranges::all_of(disks, [&](DiskIndex disk) {
      return set_counts[catalog_.GetDisk(disk).GetHost()] < kMaxBaseSetsPerServer;
    });
  };
  return policy_.ChooseAcceptedPlacement(avoided_disks, std::nullopt, has_spare_servers,
                                         chunk_rate_.GetValue(now));
}

std::optional<ActiveCopysets::Placement> ActiveCopysets::ChooseDisks(const Entry& entry) const {
  Placement placement = {};
  for (size_t index = 0; index < placement.size(); ++index) {
    const DiskList disks = ListWritableDisksOfServer(entry.disks[index]);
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
