#include "master/control/placement/writable_space.h"

#include <vector>

#include "master/control/placement/file_capacity.h"

namespace rackfs {
namespace {

constexpr uint64_t kNearlyFullDivisor = 10;
constexpr Duration kCacheLifetime = 1s;

// Counts the disks that are not draining and at least in `worst_condition`.
uint64_t ComputeFreeBytes(const LeaderContext& context, DiskCondition worst_condition) {
  const ServerTable& servers = context.GetServers();
  std::vector<uint64_t> rack_bytes(servers.GetRackCount());
  for (DiskIndex disk = 0; disk < context.GetCatalog().GetDiskCount(); ++disk) {
    const DiskView& view = context.GetCatalog().GetDisk(disk);
    if (view.condition > worst_condition || view.is_draining || view.is_full) continue;
    const auto heartbeat = context.liveness.GetHeartbeat(view.server);
    if (heartbeat == nullptr) continue;
    for (const proto::DiskHealth& health : heartbeat->disks()) {
      if (health.disk_id() != context.GetDiskId(disk) || !health.accepts_writes()) continue;
      rack_bytes[view.rack] += health.available_bytes() - health.min_available_bytes();
    }
  }
  return ComputeFileCapacity(servers, rack_bytes);
}

}  // namespace

uint64_t ComputeWritableBytes(const LeaderContext& context) {
  return ComputeFreeBytes(context, DiskCondition::kHealthy);
}

WritableSpace WritableSpaceCache::GetSpace() {
  if (context_.GetTime() < expiry_) return space_;
  expiry_ = context_.GetTime() + kCacheLifetime;
  std::vector<uint64_t> rack_bytes(context_.GetServers().GetRackCount());
  for (const DiskView& view : context_.GetCatalog().GetDisks()) {
    if (view.IsMember()) rack_bytes[view.rack] += view.capacity_bytes;
  }
  space_.byte_count = ComputeWritableBytes(context_);
  space_.is_nearly_full =
      ComputeFreeBytes(context_, DiskCondition::kOverdue) <
      ComputeFileCapacity(context_.GetServers(), rack_bytes) / kNearlyFullDivisor;
  return space_;
}

}  // namespace rackfs
