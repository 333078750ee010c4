#include "chunkserver/chunkserver_options.h"

#include <algorithm>

namespace rackfs {

void ChunkserverSettings::Register(SettingsRegistry& registry) {
  registry.AddDuration("chunkserver.heartbeat_interval", &heartbeat_interval,
                       "Time between the heartbeats that a chunkserver sends to every master.");
  registry.AddDuration("chunkserver.stall_timeout", &stall_timeout,
                       "Time without progress after which a disk or an event loop is reported as "
                       "stalled and receives no new chunks.");
  registry.AddDuration("disk.seek_time", &seek_time,
                       "Time of a random access to one disk. A shorter one is detected.");
  registry.AddSize("chunkserver.memory_limit", &memory_limit_bytes, 0, 1024 * kGiB,
                   "Bound on the buffers and caches of one chunkserver; 0 is 512 MiB, or more for "
                   "many disks on a fast link.");
  registry.AddSize("chunkserver.cache_size", &cache_bytes, 0, 1024 * kGiB,
                   "Memory, beyond chunkserver.memory_limit, for blocks that many clients read at "
                   "once. Zero makes every read reach a disk.");
  registry.AddSize("chunkserver.disk_reserve", &disk_reserve_bytes, 0, 1024 * kGiB,
                   "Free space below which a disk refuses new data, so that seals, deletions and "
                   "restarts still work. At most 2% of the disk is reserved.");
  registry.AddFlag("chunkserver.enable_pacing", &enable_pacing,
                   "Enforces the rates of repair and scrub requests and the 25% cap. Disable it "
                   "only as the control of a test.");
}

uint64_t ChunkserverOptions::GetServerBandwidth() const {
  uint64_t disk_bandwidth = 1;
  for (const std::string& directory : disk_directories) {
    disk_bandwidth += GetDiskBandwidth(directory);
  }
  return std::min(bandwidth.host_bandwidth, disk_bandwidth);
}

}  // namespace rackfs
