#include "master/control/placement/cold_layout.h"

#include <algorithm>
#include <utility>

namespace rackfs {

bool ColdLayout::AddMember(std::span<const DiskIndex> candidates) {
  members_.push_back({.candidates = DiskList(candidates.begin(), candidates.end())});
  std::vector<bool> is_visited(members_.size());
  if (AssignDisk(members_.size() - 1, is_visited)) return true;
  members_.pop_back();
  return false;
}

bool ColdLayout::AllowsMember(std::span<const DiskIndex> candidates) const {
  return std::ranges::any_of(candidates, [&](DiskIndex disk) { return AllowsDisk(disk); }) ||
         ColdLayout(*this).AddMember(candidates);
}

ColdLayout::MemberIndexes ColdLayout::ListBlockingMembers(DiskIndex disk) const {
  const DiskView& view = catalog_->GetDisk(disk);
  MemberIndexes rack_members;
  MemberIndexes zone_members;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (!members_[index].disk) continue;
    const DiskView& other = catalog_->GetDisk(*members_[index].disk);
    if (allows_shared_hosts_ ? other.server == view.server : other.GetHost() == view.GetHost())
      return {index};
    if (other.rack == view.rack) rack_members.push_back(index);
    if (other.GetDomain().GetZoneKey() == view.GetDomain().GetZoneKey()) {
      zone_members.push_back(index);
    }
  }
  if (rack_members.size() >= max_members_per_rack_) return rack_members;
  if (max_members_per_zone_ != 0 && zone_members.size() >= max_members_per_zone_) {
    return zone_members;
  }
  return {};
}

bool ColdLayout::AssignDisk(size_t member_index, std::vector<bool>& is_visited) {
  is_visited[member_index] = true;
  Member& member = members_[member_index];
  for (const DiskIndex disk : member.candidates) {
    if (!AllowsDisk(disk)) continue;
    member.disk = disk;
    return true;
  }
  for (const DiskIndex disk : member.candidates) {
    for (const size_t other_index : ListBlockingMembers(disk)) {
      if (is_visited[other_index]) continue;
      const std::optional<DiskIndex> other_disk = std::exchange(members_[other_index].disk, {});
      member.disk = disk;
      if (AssignDisk(other_index, is_visited)) return true;
      member.disk.reset();
      members_[other_index].disk = other_disk;
    }
  }
  return false;
}

}  // namespace rackfs
