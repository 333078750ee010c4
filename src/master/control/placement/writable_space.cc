#include "master/control/placement/writable_space.h"

#include <vector>

#include "master/control/placement/file_capacity.h"

namespace rackfs {
namespace {

constexpr uint64_t kNearlyFullDivisor = 10;
constexpr Duration kCacheLifetime = 1s;

}  // namespace

uint64_t ComputeWritableBytes(const LeaderContext& context) {
  const ServerTable& servers = context.GetServers();
  std::vector<uint64_t> rack_bytes(servers.GetRackCount());
  for (const DiskIndex disk : context.GetCatalog().GetWritableDisks()) {
    const auto heartbeat = context.liveness.GetHeartbeat(servers.GetDisk(disk).server_index);
    if (heartbeat == nullptr) continue;
    for (const proto::DiskHealth& health : heartbeat->disks()) {
      if (health.disk_id() != context.GetDiskId(disk) || !health.accepts_writes()) continue;
      rack_bytes[servers.GetServerOfDisk(disk).rack_index] +=
          health.available_bytes() - health.min_available_bytes();
    }
  }
  return ComputeFileCapacity(std::move(rack_bytes));
}

WritableSpace WritableSpaceCache::GetSpace() {
  if (context_.GetTime() < expiry_) return space_;
  expiry_ = context_.GetTime() + kCacheLifetime;
  std::vector<uint64_t> rack_bytes(context_.GetServers().GetRackCount());
  for (const DiskView& view : context_.GetCatalog().GetDisks()) {
    if (view.IsInService()) rack_bytes[view.rack] += view.capacity_bytes;
  }
  space_.byte_count = ComputeWritableBytes(context_);
  space_.is_nearly_full =
      space_.byte_count < ComputeFileCapacity(std::move(rack_bytes)) / kNearlyFullDivisor;
  return space_;
}

}  // namespace rackfs
