#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "common/copy_on_write.h"
#include "common/identifiers.h"
#include "proto/cluster.pb.h"

namespace rackfs {

// Dense indexes, assigned in order of first registration and never reused. Server and disk indexes
// are replicated; zone, rack and host indexes are local to one ServerTable.
using ServerIndex = uint32_t;
using DiskIndex = uint32_t;
using ZoneIndex = uint32_t;
using RackIndex = uint32_t;
using HostIndex = uint32_t;

struct ServerRecord {
  std::string name;
  std::string rack;
  std::string host;
  std::string address;
  uint64_t boot_id = 0;
  LogIndex registration_log_index = 0;
  int64_t maintenance_until_unix_ms = 0;
  bool is_dead = false;
  // A removed server has no name in the index and holds no replicas.
  bool is_removed = false;
  // Empty if the topology names none, and below feature level 4.
  std::string zone;

  // Derived from the fields above and from the disk records.
  RackIndex rack_index = 0;
  // Each rack without a zone counts as a zone of its own.
  ZoneIndex zone_index = 0;
  HostIndex host_index = 0;
  std::vector<DiskIndex> disks;
};

struct ScrubProgress {
  // The replicas in (old_cursor, new_cursor] were verified between the two times.
  struct Advance {
    ChunkId old_cursor = 0;
    ChunkId new_cursor = 0;
    int64_t start_unix_ms = 0;
    int64_t end_unix_ms = 0;
  };

  // The current pass has covered the chunk ids up to this one.
  ChunkId cursor_chunk_id = 0;
  int64_t pass_start_unix_ms = 0;
  // Every replica of the disk has been written or verified since this time.
  int64_t previous_pass_start_unix_ms = 0;
  // These are empty below feature level 3.
  proto::ScrubHistory history;
  // When a good replica of the disk was last marked damaged or missing.
  int64_t bad_replica_unix_ms = 0;
  // Replaces `history` below feature level 3: the latest advances that this process has applied,
  // oldest first. Snapshots omit it, so no command may depend on it.
  std::vector<Advance> applied_advances;
};

struct DiskRecord {
  DiskId disk_id = 0;
  ServerIndex server_index = 0;
  std::string path;
  // The latest registration of the server omitted the disk.
  bool is_failed = false;
  // Its inventory has been compared with the chunk table since the latest registration.
  bool is_reconciled = false;
  bool is_draining = false;
  // It has moved to another rack or zone with replicas, which may share that with others.
  bool has_changed_rack = false;
  ScrubProgress scrub;
};

// The registered chunkservers and their disks.
class ServerTable {
 public:
  using Servers = CopyOnWriteArray<ServerRecord, 64>;
  using Disks = CopyOnWriteArray<DiskRecord, 64>;

  size_t GetServerCount() const { return servers_.GetSize(); }
  size_t GetDiskCount() const { return disks_.GetSize(); }
  size_t GetZoneCount() const { return zone_indexes_.size(); }
  size_t GetRackCount() const { return rack_indexes_.size(); }
  size_t GetHostCount() const { return host_indexes_.size(); }

  const ServerRecord& GetServer(ServerIndex index) const { return servers_[index]; }
  const DiskRecord& GetDisk(DiskIndex index) const { return disks_[index]; }
  const ServerRecord& GetServerOfDisk(DiskIndex index) const {
    return servers_[disks_[index].server_index];
  }

  std::optional<ServerIndex> FindServer(const std::string& name) const;
  std::optional<DiskIndex> FindDisk(DiskId disk_id) const;
  std::optional<RackIndex> FindRack(const std::string& name) const;

  // True if the disk has not failed and its server is not dead.
  bool IsDiskAvailable(DiskIndex index) const;
  // True if the disk has failed and its server has registered a working disk at the same path.
  bool IsDiskReplaced(DiskIndex index) const;

  // Stores `server` at `index`, which may equal GetServerCount(), and sets its derived fields.
  void PutServer(ServerIndex index, ServerRecord server);

  // Stores `disk` at `index`, which may equal GetDiskCount(). Its server must exist.
  void PutDisk(DiskIndex index, DiskRecord disk);

  Servers::Capture CaptureServers() { return servers_.CaptureElements(); }
  Disks::Capture CaptureDisks() { return disks_.CaptureElements(); }

 private:
  Servers servers_;
  Disks disks_;
  absl::flat_hash_map<std::string, ServerIndex> server_indexes_;
  absl::flat_hash_map<DiskId, DiskIndex> disk_indexes_;
  // The key is the zone and, if that is empty, the rack.
  absl::flat_hash_map<std::pair<std::string, std::string>, ZoneIndex> zone_indexes_;
  absl::flat_hash_map<std::string, RackIndex> rack_indexes_;
  absl::flat_hash_map<std::string, HostIndex> host_indexes_;
};

}  // namespace rackfs
