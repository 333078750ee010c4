#pragma once

#include <optional>
#include <string>
#include <utility>

#include <absl/container/btree_map.h>

#include "master/control/liveness/rollback_detector.h"
#include "master/control/work_queue.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// Returns the entry of `disk_id` in a heartbeat or a registration, or null. The disks usually have
// the order of their registration, so the search starts at `expected_index`.
template <typename Report>
auto FindReportedDisk(const Report& report, DiskId disk_id, int expected_index)
    -> decltype(&report.disks(0)) {
  for (int offset = 0; offset < report.disks_size(); ++offset) {
    const auto& entry = report.disks((expected_index + offset) % report.disks_size());
    if (entry.disk_id() == disk_id) return &entry;
  }
  return nullptr;
}

// Returns true if `report`, a heartbeat or a registration, describes the boot and the disks that
// the server table has for `server_index`, and the server is not dead.
template <typename Report>
bool MatchesRegistration(const ServerTable& servers, ServerIndex server_index,
                         const Report& report) {
  const ServerRecord& server = servers.GetServer(server_index);
  int working_disk_count = 0;
  for (const DiskIndex disk_index : server.disks) {
    const DiskRecord& disk = servers.GetDisk(disk_index);
    const bool is_listed = FindReportedDisk(report, disk.disk_id, working_disk_count) != nullptr;
    if (is_listed == disk.is_failed) return false;
    working_disk_count += is_listed ? 1 : 0;
  }
  return !server.is_dead && server.boot_id == report.boot_id() &&
         working_disk_count == report.disks_size();
}

// Pulls the registration of chunkservers and records it in the log. A disk that the log would
// refuse is omitted, and added once its previous server has given it up or it has a new id.
class ServerRegistrar {
 public:
  ServerRegistrar(LeaderContext& context, RollbackDetector& rollback_detector);

  // Fetches the registration of the sender, and records it if it differs from the server table.
  void RequestRegistration(const proto::Heartbeat& heartbeat);

  // True if the sender uses the name of another process, which has just proved to be running, or
  // was reachable and is being asked.
  bool IsClone(const proto::Heartbeat& heartbeat) const;

  // True if the registration of `name` is due, but has to wait for those of other servers.
  bool IsWaiting(const std::string& name) const { return queue_.IsWaiting(name); }

 private:
  // A server name and a boot id.
  using Boot = std::pair<std::string, uint64_t>;

  struct Sender {
    Address address;
    uint64_t boot_id = 0;
  };

  // What is known about a boot that is not registered, or not with all its disks.
  struct Examination {
    bool is_clone = false;
    bool is_deferral_logged = false;
    std::optional<TimePoint> refusal_time;
    // When a heartbeat first asked for the next examination.
    std::optional<TimePoint> request_time;
    TimePoint heartbeat_time;
  };

  Task<absl::Status> RegisterServer(std::string name);

  // The result counts toward the RequestFailures of `server_index`, if that is set.
  Task<absl::StatusOr<proto::GetRegistrationResponse>> FetchRegistration(
      Address address, std::optional<ServerIndex> server_index);
  Task<absl::Status> LogRegistration(proto::GetRegistrationResponse registration);

  // Returns the error of a removed disk, if there is one.
  absl::Status RemoveRefusedDisks(proto::RegisterServer& command) const;

  // Gives a new id to each disk of `registration` whose original another server still serves.
  Task<> RenewClonedDisks(proto::GetRegistrationResponse registration);
  bool IsOtherBootReachable(const proto::Heartbeat& heartbeat) const;
  void RecordRefusal(const Boot& boot, bool is_clone, const std::string& cause);

  LeaderContext& context_;
  RollbackDetector& rollback_detector_;
  // From the latest heartbeat of each queued name.
  absl::btree_map<std::string, Sender> senders_;
  absl::btree_map<Boot, Examination> examinations_;
  WorkQueue<std::string> queue_;
};

}  // namespace rackfs
