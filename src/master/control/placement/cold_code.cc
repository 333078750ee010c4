#include "master/control/placement/cold_code.h"

#include <algorithm>
#include <array>
#include <tuple>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

namespace rackfs {
namespace {

struct CodeFamily {
  size_t min_rack_count;
  size_t data_count;
  size_t parity_count;
};

// In order of preference. journal/cold-class.md has the reasons.
constexpr std::array<CodeFamily, 8> kCodeFamilies = {
    {{60, 20, 8}, {0, 12, 6}, {0, 16, 8}, {0, 10, 6}, {0, 8, 6}, {0, 10, 8}, {0, 6, 6}, {0, 8, 8}}};
// Only zones, of which there are few, justify eight parity members in a smaller cluster.
constexpr size_t kPlainParityCount = 6;

constexpr size_t kDiskChoiceCount = 3;
constexpr size_t kMaxSampleCount = 64;

absl::Status DescribeShortage(const ColdTopology& topology) {
  const std::string found =
      absl::StrFormat("the cluster has %d servers%s in %d racks", topology.GetServerCount(),
                      topology.HasSharedHost() ? " (the chunkservers of a host count as one)" : "",
                      topology.GetRackCount());
  if (topology.HasZones()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "no safe code fits the cold class: %s and %d zones, and needs 12 servers besides those of "
        "any one rack, counting at most 4 in a rack or zone, or 16, counting at most 6",
        found, topology.GetZoneCount()));
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "no safe code fits the cold class: %s, and needs 12 servers outside its largest rack, "
      "counting at most 4 in each rack, but has %d",
      found, topology.CountPositions(kPlainParityCount - kColdSpareCount, 0)));
}

}  // namespace

ColdTopology::ColdTopology(const DiskCatalog& catalog,
                           absl::FunctionRef<bool(DiskIndex)> is_excluded, bool merges_hosts) {
  absl::flat_hash_set<ServerIndex> servers;
  for (DiskIndex index = 0; index < catalog.GetDiskCount(); ++index) {
    const DiskView& disk = catalog.GetDisk(index);
    if (disk.condition == DiskCondition::kExpired || disk.is_draining || is_excluded(index) ||
        !servers.insert(merges_hosts ? disk.GetHost() : disk.server).second) {
      continue;
    }
    has_shared_host_ |= disk.host_server_count > 1;
    const auto [zone, is_new_zone] = zones_.try_emplace(disk.GetDomain().GetZoneKey());
    if (is_new_zone && disk.zone) ++named_zone_count_;
    if (zone->second[disk.rack]++ == 0) ++rack_count_;
  }
  server_count_ = servers.size();
}

bool ColdTopology::HasZones() const {
  return RedundancyPolicy::CanTolerateZoneOutage(named_zone_count_) ||
         (named_zone_count_ > 1 && named_zone_count_ == zones_.size());
}

size_t ColdTopology::CountPositions(size_t rack_limit, size_t zone_limit, bool spares_rack) const {
  if (zone_limit == 0) zone_limit = SIZE_MAX;
  size_t position_count = 0;
  size_t max_loss = 0;
  for (const auto& [zone, racks] : zones_) {
    size_t zone_count = 0;
    size_t largest_count = 0;
    for (const auto& [rack, server_count] : racks) {
      zone_count += std::min(server_count, rack_limit);
      largest_count = std::max(largest_count, std::min(server_count, rack_limit));
    }
    position_count += std::min(zone_count, zone_limit);
    max_loss = std::max(max_loss, std::min(zone_count, zone_limit) -
                                      std::min(zone_count - largest_count, zone_limit));
  }
  return position_count - (spares_rack ? max_loss : 0);
}

bool ColdTopology::FitsStripe(const Stripe& stripe) const {
  const auto [entry, is_new] =
      position_counts_.try_emplace({stripe.max_members_per_rack, stripe.max_members_per_zone});
  if (is_new)
    entry->second = CountPositions(entry->first.first, entry->first.second, /*spares_rack=*/false);
  return entry->second >= stripe.chunk_ids.size();
}

std::string ColdCode::Describe() const {
  return absl::StrFormat(
      "RS(%d,%d), at most %d in a rack%s", data_count, parity_count, max_members_per_rack,
      max_members_per_zone == 0 ? "" : absl::StrFormat(" and %d in a zone", max_members_per_zone));
}

proto::StripeCode ColdCode::Encode() const {
  proto::StripeCode code;
  code.set_storage_class(proto::STORAGE_CLASS_COLD);
  code.set_data_position_count(data_count);
  code.set_max_members_per_rack(max_members_per_rack);
  code.set_max_members_per_zone(max_members_per_zone);
  return code;
}

absl::StatusOr<ColdCode> ChooseColdCode(const DiskCatalog& catalog) {
  const ColdTopology topology(catalog);
  for (const auto& [min_rack_count, data_count, parity_count] : kCodeFamilies) {
    if (topology.GetRackCount() < min_rack_count ||
        (min_rack_count == 0 && parity_count > kPlainParityCount && !topology.HasZones())) {
      continue;
    }
    const size_t max_limit = parity_count - kColdSpareCount;
    const size_t zone_limit = topology.HasZones() ? max_limit : 0;
    for (size_t rack_limit = 1; rack_limit <= max_limit; ++rack_limit) {
      if (topology.CountPositions(rack_limit, zone_limit) >= data_count + parity_count) {
        return ColdCode{data_count, parity_count, rack_limit, zone_limit};
      }
    }
  }
  return DescribeShortage(topology);
}

std::optional<DiskIndex> ChooseColdDisk(const DiskCatalog& catalog, const ColdLayout& layout,
                                        absl::FunctionRef<bool(DiskIndex)> is_accepted,
                                        absl::FunctionRef<uint64_t(uint64_t)> get_random_below) {
  const std::vector<DiskIndex>& writable_disks = catalog.GetWritableDisks();
  if (writable_disks.empty()) return std::nullopt;
  DiskList candidates;
  // The samples are followed by all disks, in case that few are allowed.
  for (size_t count = 0; count < kMaxSampleCount + writable_disks.size() &&
                         candidates.size() < (count < kMaxSampleCount ? kDiskChoiceCount : 1);
       ++count) {
    const DiskIndex disk =
        writable_disks[count < kMaxSampleCount ? get_random_below(writable_disks.size())
                                               : count - kMaxSampleCount];
    if (layout.AllowsDisk(disk) && is_accepted(disk)) candidates.push_back(disk);
  }
  if (candidates.empty()) return std::nullopt;
  return std::ranges::min(candidates, {}, [&](DiskIndex disk) {
    const DiskView& view = catalog.GetDisk(disk);
    return std::tuple(view.is_slow || view.is_unhealthy, view.open_chunk_count,
                      view.GetUsedFraction());
  });
}

absl::StatusOr<DiskList> PlaceColdParity(const DiskCatalog& catalog, ColdLayout layout,
                                         size_t parity_count,
                                         absl::FunctionRef<uint64_t(uint64_t)> get_random_below) {
  DiskList disks;
  while (disks.size() < parity_count) {
    std::optional<DiskIndex> disk = ChooseColdDisk(
        catalog, layout, [&](DiskIndex index) { return !catalog.GetDisk(index).is_slow; },
        get_random_below);
    if (!disk)
      disk = ChooseColdDisk(catalog, layout, [](DiskIndex) { return true; }, get_random_below);
    if (!disk) {
      return absl::UnavailableError(absl::StrFormat(
          "too few servers are writable for cold parity: placed_count=%d parity_count=%d",
          disks.size(), parity_count));
    }
    layout.AddMember({&*disk, 1});
    disks.push_back(*disk);
  }
  return disks;
}

}  // namespace rackfs
