#pragma once

#include <cstdint>

#include "common/clock.h"
#include "common/constants.h"
#include "common/settings.h"

namespace rackfs {

struct PaxosSettings {
  // Heartbeat interval, RPC timeouts and the disk stall timeout derive from this value.
  Duration election_timeout = 800ms;
  // A snapshot starts when the log since the last one exceeds this and an eighth of its size.
  uint64_t snapshot_log_bytes = 64 * kMiB;
  // Bounds the bytes per second of one snapshot transfer.
  uint64_t snapshot_transfer_rate = 60'000'000;
  // Bounds the bytes of commands that are proposed and not yet applied.
  uint64_t max_pending_bytes = 32 * kMiB;

  void Register(SettingsRegistry& registry);
};

}  // namespace rackfs
