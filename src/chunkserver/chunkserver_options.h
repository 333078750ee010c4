#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/constants.h"
#include "common/settings.h"
#include "runtime/network.h"

namespace rackfs {

// The least value of chunkserver.memory_limit other than zero.
inline constexpr uint64_t kMinChunkserverMemoryBytes = 64 * kMiB;

// Register() describes each field.
struct ChunkserverSettings {
  Duration heartbeat_interval = 250ms;
  Duration stall_timeout = 5s;
  Duration seek_time = 8ms;
  uint64_t memory_limit_bytes = 0;
  uint64_t cache_bytes = 64 * kMiB;
  uint64_t disk_reserve_bytes = 256 * kMiB;
  // Disabling this removes the bound on repair traffic; do so only as the control of a test.
  bool enable_pacing = true;
  // Not a setting. The simulator sets it, so that its few clients reach the cache servers.
  bool treats_all_reads_as_popular = false;
  // Likewise, so that its slow servers and short transfers use the threads for checksums.
  bool offloads_whole_blocks = false;

  void Register(SettingsRegistry& registry);
};

struct ChunkserverOptions {
  std::string name;
  std::string rack;
  // May be empty.
  std::string zone;
  std::string host;
  // The address that the masters give to clients and to other chunkservers.
  Address address;
  // Defaults to `address`.
  Address listen_address;
  std::string cluster_id;
  std::vector<Address> master_addresses;
  // One existing directory for each disk.
  std::vector<std::string> disk_directories;
  bool use_encryption = true;
  // Formats a directory that has no identity file. Otherwise such a disk counts as failed, because
  // its mount may be missing.
  bool format_empty_disks = false;
  // The number of descriptors that the process may have open.
  uint64_t descriptor_limit = UINT64_MAX;
  // The memory of the machine or control group.
  uint64_t machine_memory_bytes = UINT64_MAX;
  BandwidthSettings bandwidth;
  // Replaces `bandwidth.disk_bandwidth` for these members of `disk_directories`.
  std::map<std::string, uint64_t> disk_bandwidths;
  ChunkserverSettings settings;
  // If set, returns the addresses that the configuration has now. It runs on another thread while
  // no master answers, because masters that were restored on new hosts may not know this server.
  std::function<std::vector<Address>()> load_master_addresses;

  uint64_t GetDiskBandwidth(const std::string& directory) const {
    const auto entry = disk_bandwidths.find(directory);
    return entry == disk_bandwidths.end() ? bandwidth.disk_bandwidth : entry->second;
  }

  // Returns the lower of the link's rate and the sum of the disks' rates.
  uint64_t GetServerBandwidth() const;
};

}  // namespace rackfs
