#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>

#include <absl/container/btree_map.h>

#include "master/control/work_queue.h"
#include "proto/link_check.pb.h"

namespace rackfs {

// Finds the chunkservers that send heartbeats, but whose links are far below their rate, drop large
// packets or refuse the connections of peers. A late transfer only causes a check, in which two
// other servers (the witnesses) measure their links to the suspected one and to each other. Neither
// the reporter nor one faulty witness can therefore make a healthy server slow.
// See journal/link-checks.md.
//
// Thread ownership: belongs to the runtime of `context`.
class LinkChecker {
 public:
  // `on_change` is called when IsSlow() has changed for a server.
  LinkChecker(LeaderContext& context, std::function<void(ServerIndex)> on_change);

  // Checks the servers of a late transfer soon, unless their traffic explains the delay, or the
  // silence of another one.
  void RequestChecks(std::span<const DiskIndex> disks);
  bool HasRequestedChecks() const { return !request_expiry_times_.empty(); }
  // Checks the servers of the disks that `heartbeat` reports, and its sender.
  void RecordReports(ServerIndex sender_index, const proto::Heartbeat& heartbeat);
  proto::CheckLinksResponse CheckLinks(const proto::CheckLinksRequest& request);

  bool IsSlow(ServerIndex server_index) const;

 private:
  enum class Verdict { kFast, kSlow, kUnknown };
  using Witnesses = std::array<ServerIndex, 2>;

  void RequestCheck(ServerIndex server_index);
  Task<absl::Status> CheckServer(ServerIndex server_index);
  // Unless `is_complete`, it measures only one link of each witness, which cannot exclude a fault
  // of that witness.
  Task<Verdict> MeasureServer(ServerIndex server_index, bool is_complete);
  // The bytes per second, or nullopt if `source` does not report them.
  Task<std::optional<uint64_t>> MeasureLink(ServerIndex source, ServerIndex destination,
                                            uint64_t target_rate, Duration duration);
  std::optional<Witnesses> ChooseWitnesses(ServerIndex server_index) const;
  // Returns null unless the registered boot of the server has sent a heartbeat a moment ago.
  const proto::Heartbeat* FindRecentHeartbeat(ServerIndex server_index) const;
  bool IsHostBusy(ServerIndex server_index) const;
  void SetSlow(ServerIndex server_index, bool is_slow);

  LeaderContext& context_;
  const std::function<void(ServerIndex)> on_change_;
  WorkQueue<ServerIndex> queue_;
  // The boot that was measured. A restart ends the verdict.
  absl::btree_map<ServerIndex, uint64_t> slow_boot_ids_;
  // Has the servers whose check waits or runs, apart from the periodic checks of slow servers.
  absl::btree_map<ServerIndex, TimePoint> request_expiry_times_;
  // The earliest start of a server's next check.
  absl::btree_map<ServerIndex, TimePoint> check_times_;
  absl::btree_map<ServerIndex, TimePoint> witness_times_;
};

}  // namespace rackfs
