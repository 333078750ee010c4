#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/settings.h"
#include "metadata/cluster/chunk_table.h"
#include "metadata/cluster/redundancy_policy.h"
#include "metadata/cluster/server_table.h"

namespace rackfs {

// Ordered from best to worst.
enum class DiskCondition : uint8_t {
  kHealthy,
  // Silent, failing requests or not reconciled. Its replicas are presumed to exist.
  kSuspect,
  // Silent for so long that a chunk with only one other replica is repaired.
  kOverdue,
  // The disk has failed or its server is dead.
  kDead,
  // Dead for longer than ControlSettings::dead_replica_retention.
  kExpired,
};

// What the leader currently believes about one disk.
struct DiskView {
  RackIndex rack = 0;
  std::optional<ZoneIndex> zone;
  ServerIndex server = 0;
  // Equal for the servers of one host in one rack. If absent, each server has its own host.
  std::optional<uint32_t> host;
  // The servers that split the bandwidth of this server's host.
  uint32_t host_server_count = 1;
  DiskCondition condition = DiskCondition::kHealthy;
  // A request to the disk may succeed. Implied by kHealthy.
  bool is_reachable = true;
  // The disk has failed, but its server still answers fetches from it.
  bool is_source_only = false;
  // The disk works, and is suspect only because its inventory has not been compared yet.
  bool is_reconciling = false;
  bool is_draining = false;
  // It is draining because it has kept failing, so its replicas are replaced as urgently as lost
  // ones.
  bool is_evacuated = false;
  // The server is silent so often that its replicas are trimmed in favor of their replacements.
  bool is_flapping = false;
  // As of the latest heartbeat.
  bool is_full = false;
  bool is_unhealthy = false;
  // The disk or the link of its server. Such a disk is used only if there is no other.
  bool is_slow = false;
  // Zero if unknown.
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  // The sealed replicas in the chunk table. The file system may hold other data as well.
  uint64_t stored_bytes = 0;
  uint32_t open_chunk_count = 0;
  // The placements of the last few seconds, including those that are not committed yet.
  double recent_chunk_count = 0;
  // Of client requests.
  Duration mean_wait{};
  // Absent before the first heartbeat, and for release 0.1.0.
  std::optional<BandwidthSettings> reported_bandwidths;
  // The rate of background transfers, seeks included. Zero if it has not been reported.
  uint64_t transfer_bandwidth = 0;

  FailureDomain GetDomain() const { return {rack, zone}; }
  // Stripes count the chunkservers of one host as one server, because they fail together.
  uint32_t GetHost() const { return host.value_or(server); }
  bool IsReadable() const { return is_reachable || is_source_only; }
  // A fetch is possible, but will probably time out.
  bool IsFailingSource() const {
    return is_reachable && condition != DiskCondition::kHealthy && !is_reconciling &&
           !is_source_only;
  }
  bool IsMember() const { return condition < DiskCondition::kDead && !is_draining; }
  bool IsInService() const { return condition == DiskCondition::kHealthy && !is_draining; }
  bool IsWritable() const { return IsInService() && !is_full; }

  double GetUsedFraction() const {
    return capacity_bytes == 0 ? 1 : 1 - static_cast<double>(available_bytes) / capacity_bytes;
  }

  // True if the replicas of a disk count the same under both views.
  bool HasSameState(const DiskView& other) const {
    return condition == other.condition && is_reachable == other.is_reachable &&
           is_source_only == other.is_source_only && is_draining == other.is_draining &&
           is_evacuated == other.is_evacuated && is_reconciling == other.is_reconciling &&
           rack == other.rack && zone == other.zone;
  }
};

// `views` is indexed by DiskIndex.
CopySpread ComputeSpread(std::span<const DiskIndex> disks, std::span<const DiskView> views);

// The views of all disks, with the indexes that placement needs. Performs no I/O.
class DiskCatalog {
 public:
  // `default_bandwidths` apply to the disks that report none.
  explicit DiskCatalog(const BandwidthSettings& default_bandwidths = {})
      : default_bandwidths_(default_bandwidths) {}

  // Grows the catalog if necessary. Disks that were never stored are dead.
  void PutDisk(DiskIndex index, const DiskView& view);

  // Counts one new open chunk until the next PutDisk().
  void AddLoad(DiskIndex index) {
    DiskView& disk = disks_[index];
    disk.mean_wait += disk.mean_wait / ++disk.open_chunk_count;
    ++disk.recent_chunk_count;
  }

  size_t GetDiskCount() const { return disks_.size(); }
  const DiskView& GetDisk(DiskIndex index) const { return disks_[index]; }
  const std::vector<DiskView>& GetDisks() const { return disks_; }

  CopySpread GetSpread(std::span<const DiskIndex> disks) const {
    return ComputeSpread(disks, disks_);
  }
  // True if a writable disk can receive another copy of a chunk that is on `kept_disks`.
  bool HasDestination(std::span<const DiskIndex> kept_disks) const;
  // True if a zone outside `spread` has a writable disk.
  bool HasUnusedZone(const CopySpread& spread) const;
  // True if a chunk on `kept_disks` and `source` is in as many zones once `destination` has
  // replaced `source`. Otherwise the trim after that move would remove the new replica.
  bool KeepsZones(std::span<const DiskIndex> kept_disks, DiskIndex source,
                  DiskIndex destination) const;
  // True if enough racks and zones are writable for a new chunk.
  bool AcceptsNewChunks() const;

  // Returns the bandwidth of the disk, its server's share of the host link, and the lowest
  // bandwidth that a server reports for the uplink of its rack.
  BandwidthSettings GetBandwidths(DiskIndex index) const;

  // These three are sorted.
  const std::vector<DiskIndex>& GetWritableDisks() const { return writable_disks_; }
  const std::vector<RackIndex>& GetWritableRacks() const { return writable_racks_; }
  const std::vector<DiskIndex>& GetWritableDisksInRack(RackIndex rack) const {
    return racks_[rack].writable_disks;
  }

  // The racks that would be writable if no disk were full.
  size_t GetRackInServiceCount() const { return rack_in_service_count_; }

  // The racks that would be writable if every suspect or overdue disk were healthy.
  size_t GetRackWithSpaceCount() const { return rack_with_space_count_; }

  // The named zones with a disk that is neither draining nor expired.
  size_t GetZoneCount() const { return named_zones_.size(); }
  // These three correspond to the counts of racks. A rack without a zone counts as one.
  size_t GetWritableZoneCount() const { return writable_zones_.size(); }
  size_t GetZoneInServiceCount() const { return zones_in_service_.size(); }
  size_t GetZoneWithSpaceCount() const { return zones_with_space_.size(); }

  // Changes whenever the writable zones or the zone of a disk change.
  uint64_t GetZoneVersion() const { return zone_version_; }

  // The largest capacity, but at most four times the mean.
  uint64_t GetReferenceCapacity() const;

  // Changes whenever the state, the writability or `is_slow` of a disk changes.
  uint64_t GetVersion() const { return version_; }

  // Changes whenever a disk starts or ceases to be dead, expired, draining or full, or moves.
  uint64_t GetMemberVersion() const { return member_version_; }

 private:
  // Maps FailureDomain::GetZoneKey() to a number of disks, which is not zero.
  using ZoneDiskCounts = absl::btree_map<uint64_t, size_t>;

  struct Rack {
    std::vector<DiskIndex> writable_disks;
    size_t disk_in_service_count = 0;
    size_t disk_with_space_count = 0;
    // One for each readable disk that reports it.
    absl::btree_multiset<uint64_t> uplink_bandwidths;
  };

  // `sign` is 1 to add the stored view of the disk to the indexes, and -1 to remove it.
  void IndexDisk(DiskIndex index, int sign);
  void UpdateUplinkBandwidths(const DiskView& old_view, const DiskView& new_view);

  BandwidthSettings default_bandwidths_;
  std::vector<DiskView> disks_;
  std::vector<Rack> racks_;
  std::vector<DiskIndex> writable_disks_;
  std::vector<RackIndex> writable_racks_;
  ZoneDiskCounts named_zones_;
  ZoneDiskCounts writable_zones_;
  ZoneDiskCounts zones_in_service_;
  ZoneDiskCounts zones_with_space_;
  size_t rack_in_service_count_ = 0;
  size_t rack_with_space_count_ = 0;
  uint64_t total_capacity_bytes_ = 0;
  uint64_t max_capacity_bytes_ = 0;
  uint64_t version_ = 1;
  uint64_t zone_version_ = 1;
  uint64_t member_version_ = 1;
};

}  // namespace rackfs
