#pragma once

#include <cstdint>

#include "common/clock.h"
#include "common/constants.h"
#include "common/settings.h"

namespace rackfs {

struct PaxosSettings {
  // Heartbeat interval, RPC timeouts and the disk stall timeout derive from this value.
  Duration election_timeout = 800ms;
  // Each log write wears the disk by at least 8 KiB, however few commands it holds.
  Duration group_commit_interval = 1ms;

  // The least size of the log files between two snapshots.
  uint64_t snapshot_log_bytes = 64 * kMiB;
  // The time between two verifications of the stored snapshot and log.
  Duration verification_interval = 10min;
  // Bounds the bytes per second of one snapshot transfer. Zero means half of the host's bandwidth.
  uint64_t snapshot_transfer_rate = 0;
  // Bounds the bytes of commands that are proposed and not yet applied.
  uint64_t max_pending_bytes = 32 * kMiB;

  void Register(SettingsRegistry& registry);
};

}  // namespace rackfs
