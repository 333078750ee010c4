#include "master/control/placement/disk_catalog.h"

#include <algorithm>
#include <tuple>

namespace rackfs {
namespace {

void SetSortedMembership(std::vector<uint32_t>& values, uint32_t value, bool is_member) {
  const auto position = std::ranges::lower_bound(values, value);
  const bool was_member = position != values.end() && *position == value;
  if (is_member && !was_member) values.insert(position, value);
  if (!is_member && was_member) values.erase(position);
}

std::optional<uint64_t> GetUplinkReport(const DiskView& view) {
  if (!view.IsReadable() || !view.reported_bandwidths) return std::nullopt;
  return view.reported_bandwidths->rack_bandwidth;
}

}  // namespace

CopySpread ComputeSpread(std::span<const DiskIndex> disks, std::span<const DiskView> views) {
  CopySpread spread;
  for (const DiskIndex disk : disks) spread.AddCopy(views[disk].GetDomain());
  return spread;
}

void DiskCatalog::PutDisk(DiskIndex index, const DiskView& view) {
  if (index >= disks_.size()) {
    disks_.resize(index + 1, {.condition = DiskCondition::kDead, .is_reachable = false});
  }
  if (view.rack >= racks_.size()) racks_.resize(view.rack + 1);
  DiskView& stored_view = disks_[index];
  total_capacity_bytes_ += view.capacity_bytes - stored_view.capacity_bytes;
  max_capacity_bytes_ = std::max(max_capacity_bytes_, view.capacity_bytes);
  UpdateUplinkBandwidths(stored_view, view);

  const bool has_changed = !stored_view.HasSameState(view) || stored_view.is_full != view.is_full ||
                           stored_view.is_slow != view.is_slow;
  const auto get_membership = [](const DiskView& disk) {
    return std::tuple(disk.IsMember(), disk.is_draining, disk.condition == DiskCondition::kExpired,
                      disk.is_full, disk.GetHost(), disk.rack, disk.zone);
  };
  if (get_membership(stored_view) != get_membership(view)) ++member_version_;
  const bool has_new_zone = stored_view.zone != view.zone;
  const size_t writable_zone_count = writable_zones_.size();
  if (has_changed) IndexDisk(index, -1);
  stored_view = view;
  if (has_changed) IndexDisk(index, 1);
  if (has_new_zone || writable_zones_.size() != writable_zone_count) ++zone_version_;
}

bool DiskCatalog::HasDestination(std::span<const DiskIndex> kept_disks) const {
  const CopySpread spread = GetSpread(kept_disks);
  return !std::ranges::all_of(writable_racks_,
                              [&](RackIndex rack) { return spread.HasRack(rack); });
}

bool DiskCatalog::HasUnusedZone(const CopySpread& spread) const {
  return !std::ranges::all_of(writable_zones_,
                              [&](const auto& zone) { return spread.HasZone(zone.first); });
}

bool DiskCatalog::KeepsZones(std::span<const DiskIndex> kept_disks, DiskIndex source,
                             DiskIndex destination) const {
  const CopySpread spread = GetSpread(kept_disks);
  return RedundancyPolicy::AllowsCopy(
      spread, disks_[destination].GetDomain(),
      /*requires_new_zone=*/!spread.HasZone(disks_[source].GetDomain().GetZoneKey()));
}

bool DiskCatalog::AcceptsNewChunks() const {
  return kStandardRedundancy.HasEnoughRacks(writable_racks_.size()) &&
         RedundancyPolicy::HasEnoughZones(GetWritableZoneCount(), GetZoneCount());
}

BandwidthSettings DiskCatalog::GetBandwidths(DiskIndex index) const {
  const DiskView& view = disks_[index];
  BandwidthSettings bandwidths = view.reported_bandwidths.value_or(default_bandwidths_);
  bandwidths.host_bandwidth /= view.host_server_count;
  const auto& uplink_bandwidths = racks_[view.rack].uplink_bandwidths;
  if (!uplink_bandwidths.empty()) bandwidths.rack_bandwidth = *uplink_bandwidths.begin();
  return bandwidths;
}

void DiskCatalog::UpdateUplinkBandwidths(const DiskView& old_view, const DiskView& new_view) {
  if (old_view.rack == new_view.rack && GetUplinkReport(old_view) == GetUplinkReport(new_view)) {
    return;
  }
  if (const std::optional<uint64_t> bandwidth = GetUplinkReport(new_view)) {
    racks_[new_view.rack].uplink_bandwidths.insert(*bandwidth);
  }
  if (const std::optional<uint64_t> bandwidth = GetUplinkReport(old_view)) {
    racks_[old_view.rack].uplink_bandwidths.extract(*bandwidth);
  }
}

uint64_t DiskCatalog::GetReferenceCapacity() const {
  return std::min(max_capacity_bytes_, total_capacity_bytes_ / disks_.size() * 4);
}

void DiskCatalog::IndexDisk(DiskIndex index, int sign) {
  ++version_;
  const DiskView& view = disks_[index];
  Rack& rack = racks_[view.rack];
  const auto count_disk = [sign](size_t& disk_count, size_t& rack_count) {
    rack_count -= disk_count > 0 ? 1 : 0;
    disk_count += sign;
    rack_count += disk_count > 0 ? 1 : 0;
  };
  if (view.IsInService()) count_disk(rack.disk_in_service_count, rack_in_service_count_);
  if (view.IsMember() && !view.is_full) {
    count_disk(rack.disk_with_space_count, rack_with_space_count_);
  }

  const auto count_in_zone = [&](ZoneDiskCounts& counts) {
    const uint64_t zone_key = view.GetDomain().GetZoneKey();
    counts[zone_key] += sign;
    if (counts[zone_key] == 0) counts.erase(zone_key);
  };
  if (view.zone && !view.is_draining && view.condition != DiskCondition::kExpired) {
    count_in_zone(named_zones_);
  }
  if (view.IsInService()) count_in_zone(zones_in_service_);
  if (view.IsMember() && !view.is_full) count_in_zone(zones_with_space_);

  if (!view.IsWritable()) return;
  count_in_zone(writable_zones_);
  SetSortedMembership(writable_disks_, index, sign > 0);
  SetSortedMembership(rack.writable_disks, index, sign > 0);
  SetSortedMembership(writable_racks_, view.rack, !rack.writable_disks.empty());
}

}  // namespace rackfs
