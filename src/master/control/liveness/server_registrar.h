#pragma once

#include <string>

#include <absl/container/btree_map.h>

#include "master/control/liveness/rollback_detector.h"
#include "master/control/work_queue.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// Returns true if `report`, a heartbeat or a registration, describes the boot and the disks that
// the server table has for `server_index`, and the server is not dead.
template <typename Report>
bool MatchesRegistration(const ServerTable& servers, ServerIndex server_index,
                         const Report& report) {
  const ServerRecord& server = servers.GetServer(server_index);
  int working_disk_count = 0;
  for (const DiskIndex disk_index : server.disks) {
    const DiskRecord& disk = servers.GetDisk(disk_index);
    const bool is_listed = std::ranges::any_of(
        report.disks(), [&](const auto& entry) { return entry.disk_id() == disk.disk_id; });
    if (is_listed == disk.is_failed) return false;
    working_disk_count += is_listed ? 1 : 0;
  }
  return !server.is_dead && server.boot_id == report.boot_id() &&
         working_disk_count == report.disks_size();
}

// Pulls the registration of chunkservers and records it in the log.
class ServerRegistrar {
 public:
  ServerRegistrar(LeaderContext& context, RollbackDetector& rollback_detector);

  // Fetches the registration of the sender, and records it if it differs from the server table.
  void RequestRegistration(const proto::Heartbeat& heartbeat);

  // True if the sender uses the name of another process, which has just proved to be running.
  bool IsClone(const proto::Heartbeat& heartbeat) const;

 private:
  struct Refusal {
    uint64_t boot_id = 0;
    bool is_clone = false;
    TimePoint time;
    // When a heartbeat first caused the boot to be examined again.
    std::optional<TimePoint> recheck_time;
  };

  Task<absl::Status> RegisterServer(std::string name);
  Task<bool> IsRegisteredBootRunning(ServerIndex server_index);
  void RecordRefusal(const proto::GetRegistrationResponse& registration, bool is_clone,
                     const std::string& cause);

  LeaderContext& context_;
  RollbackDetector& rollback_detector_;
  // The address from the latest heartbeat of each queued name.
  absl::btree_map<std::string, Address> addresses_;
  absl::btree_map<std::string, Refusal> refusals_;
  WorkQueue<std::string> queue_;
};

}  // namespace rackfs
