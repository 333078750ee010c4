#include "metadata/cluster/cold_spread.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_format.h>

namespace rackfs {

absl::Status ValidateColdSpread(const ServerTable& servers, const Stripe& stripe,
                                std::span<const DiskIndex> disks) {
  absl::flat_hash_map<uint32_t, size_t> server_counts;
  absl::flat_hash_map<uint32_t, size_t> rack_counts;
  absl::flat_hash_map<uint32_t, size_t> zone_counts;
  for (const DiskIndex index : disks) {
    const DiskRecord& disk = servers.GetDisk(index);
    const ServerRecord& server = servers.GetServer(disk.server_index);
    const char* problem = nullptr;
    if (!servers.IsDiskAvailable(index) || !disk.is_reconciled) {
      problem = "is not on an available, reconciled disk";
    } else if (++server_counts[disk.server_index] > 1) {
      problem = "shares its server with another";
    } else if (++rack_counts[server.rack_index] > stripe.max_members_per_rack) {
      problem = "exceeds the limit of its rack";
    } else if (stripe.max_members_per_zone != 0 &&
               ++zone_counts[server.zone_index] > stripe.max_members_per_zone) {
      problem = "exceeds the limit of its zone";
    }
    if (problem != nullptr) {
      return absl::FailedPreconditionError(
          absl::StrFormat("a member of a cold stripe %s: stripe_id=%d disk_id=%016x", problem,
                          stripe.stripe_id, disk.disk_id));
    }
  }
  return absl::OkStatus();
}

}  // namespace rackfs
