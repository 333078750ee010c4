#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/constants.h"
#include "common/settings.h"
#include "master/control/control_settings.h"
#include "metadata/teams/memory_budget.h"
#include "paxos/paxos_settings.h"
#include "paxos/replicated_log.h"
#include "paxos/storage/recovered_state.h"
#include "runtime/network.h"

namespace rackfs {

// Register() describes each field, and registers the nested settings too.
struct MasterSettings {
  uint64_t chunk_bytes = 256 * kMiB;
  Duration chunk_idle_timeout = 1min;
  uint64_t overhead_allowance_bytes = 256 * kGiB;
  // Zero means half of MasterOptions::memory_bytes.
  uint64_t metadata_budget_bytes = 0;
  double metadata_team_share = 0.5;
  Duration session_timeout = 1min;
  Duration token_lifetime = 15min;
  Duration trash_lifetime = 3 * 24h;
  Duration staging_lifetime = 7 * 24h;
  Duration compaction_interval = 1min;
  bool enable_parity = true;
  Duration parity_interval = 5min;
  ControlSettings control;
  PaxosSettings paxos;

  void Register(SettingsRegistry& registry);
};

struct MasterOptions {
  metadata::MemoryLimits GetMemoryLimits() const;

  std::string name;
  std::string rack;
  // Serves RPCs over TCP and heartbeats over UDP.
  Address listen_address;
  std::string cluster_id;
  // See PaxosOptions::initial_members.
  std::vector<Member> initial_members;
  // See PaxosOptions.
  bool may_lack_members = false;
  // Must exist.
  std::string data_directory;
  bool use_encryption = true;
  // The resources of the process, from which its connection limits and metadata budget follow.
  uint64_t descriptor_limit = 65536;
  uint64_t memory_bytes = 64 * kGiB;
  BandwidthSettings bandwidth;
  MasterSettings settings;
  // See PaxosOptions. If it is null, a fetched snapshot is always loaded beside the current state.
  paxos::RestartCallback request_restart;
  // The argument of the `request_restart` call that has caused this start.
  std::optional<paxos::RecoveredState> recovered_state;
};

}  // namespace rackfs
