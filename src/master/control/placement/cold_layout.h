#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "master/control/placement/disk_catalog.h"
#include "metadata/cluster/stripe_table.h"

namespace rackfs {

// Assigns one disk to each member of a cold stripe, on distinct hosts and within the limits for a
// rack and a zone. Performs no I/O.
//
// Lifetime: `catalog` must outlive it.
class ColdLayout {
 public:
  // A `max_members_per_zone` of zero means no limit.
  ColdLayout(const DiskCatalog& catalog, size_t max_members_per_rack, size_t max_members_per_zone)
      : catalog_(&catalog),
        max_members_per_rack_(max_members_per_rack),
        max_members_per_zone_(max_members_per_zone) {}
  ColdLayout(const DiskCatalog& catalog, const Stripe& stripe)
      : ColdLayout(catalog, stripe.max_members_per_rack, stripe.max_members_per_zone) {}

  // Lets members share a host, but not a chunkserver. Call it before the first member is added.
  void AllowSharedHosts() { allows_shared_hosts_ = true; }

  // Adds a member that can use any of `candidates`, of which it prefers the earlier ones. Earlier
  // members may change to other candidates of theirs. Returns false, and changes nothing, if no
  // assignment includes all members.
  bool AddMember(std::span<const DiskIndex> candidates);

  // Counts a member without a position toward the limits of the rack and zone of `disk`, for later
  // calls of AllowsDisk().
  void AddExcessMember(DiskIndex disk) { members_.push_back({.candidates = {disk}, .disk = disk}); }

  size_t GetMemberCount() const { return members_.size(); }
  // `member_index` counts the successful calls of AddMember().
  DiskIndex GetDisk(size_t member_index) const { return *members_[member_index].disk; }

  // True if another member can use `disk` while all others keep theirs.
  bool AllowsDisk(DiskIndex disk) const { return ListBlockingMembers(disk).empty(); }
  // True if AddMember() would succeed.
  bool AllowsMember(std::span<const DiskIndex> candidates) const;

 private:
  struct Member {
    DiskList candidates;
    std::optional<DiskIndex> disk;
  };
  using MemberIndexes = absl::InlinedVector<size_t, 16>;

  // Returns the members in the smallest failure domain of `disk` that is full.
  MemberIndexes ListBlockingMembers(DiskIndex disk) const;
  // Searches for an augmenting path. Changes no assignment if it returns false.
  bool AssignDisk(size_t member_index, std::vector<bool>& is_visited);

  const DiskCatalog* catalog_;
  size_t max_members_per_rack_;
  size_t max_members_per_zone_;
  bool allows_shared_hosts_ = false;
  std::vector<Member> members_;
};

}  // namespace rackfs
