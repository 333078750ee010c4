#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "paxos/paxos_settings.h"
#include "paxos/replicated_log.h"
#include "paxos/storage/recovered_state.h"

namespace rackfs {

struct PaxosOptions {
  uint64_t GetSnapshotTransferRate() const {
    return settings.snapshot_transfer_rate > 0 ? settings.snapshot_transfer_rate
                                               : std::max<uint64_t>(host_bandwidth / 2, 1);
  }

  std::string name;
  // Messages and directories of another cluster are refused.
  std::string cluster_id;
  // The members with which the cluster was created; used only while the disk is empty. A master
  // whose `name` is absent is a learner until ReplaceMember() adds it.
  std::vector<Member> initial_members;
  PaxosSettings settings;
  // Of this master's link, in bytes per second.
  uint64_t host_bandwidth = BandwidthSettings().host_bandwidth;
  // The memory that the log may take while a peer fetches and loads a snapshot. The size of that
  // snapshot is allowed in any case.
  uint64_t max_retained_log_bytes = 0;
  // If not empty, ReplaceMember() adds this master only with this rack.
  std::string rack;
  // If this returns false, a fetched snapshot is only stored, and `request_restart` is called. The
  // owner must then destroy the node and the state machine, and start them again.
  std::function<bool()> can_hold_second_state = [] { return true; };
  paxos::RestartCallback request_restart;
  // The epoch of a later restore whose acceptance is proved, or zero. A master that such a group
  // addresses as its member calls `request_restart` to join it.
  std::function<uint64_t()> get_superseding_epoch = [] { return 0; };
  // The epoch of this master's own restore once its acceptance is proved, or zero.
  // It has the same effect on the members that this master addresses.
  std::function<uint64_t()> get_accepted_epoch = [] { return 0; };
  // While this returns true, neither the size of the log nor time causes a snapshot.
  std::function<bool()> must_keep_log = [] { return false; };
  // The argument of the `request_restart` call that has caused this start.
  std::optional<paxos::RecoveredState> recovered_state;
  // `initial_members` come from a file, which can be from before a growth of the group. An empty
  // master then lets the other members reach it before it proposes a new group.
  bool may_lack_members = false;
};

}  // namespace rackfs
