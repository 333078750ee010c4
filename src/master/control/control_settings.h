#pragma once

#include <algorithm>
#include <cstdint>

#include "common/clock.h"
#include "common/feature_level.h"
#include "common/settings.h"
#include "master/control/liveness/handover_policy.h"

namespace rackfs {

// Register() describes each field.
struct ControlSettings {
  Duration suspect_timeout = 3s;
  Duration dead_timeout = 5min;
  Duration dead_replica_retention = 24h;
  double mass_silence_fraction = 0.25;
  Duration mass_silence_hold = 30min;
  Duration zone_timeout = 24h;
  uint64_t scatter_width = 0;
  Duration deletion_delay = 15min;
  Duration scrub_period = 7 * 24h;
  // Finds damage on a partly filled disk sooner, and gives it the scrub load that it will have when
  // it is full. Zero by default, because the deadline does not need those reads; set it to size or
  // burn in a new cluster. See journal/scrub-pacing.md.
  uint64_t scrub_min_rate = 0;
  // Makes the intact blocks of a damaged chunk from before feature level 3 readable. Off by
  // default, because such a file cannot be told from another cluster's; set it for a salvage if no
  // disk holds files of another cluster. See journal/bugs/K8-replica-agrees-only-with-itself.md.
  bool trust_legacy_replicas = false;
  // Disabling this removes the bound on repair traffic; do so only as the control of a test.
  bool enable_pacing = true;
  HandoverOptions handover;
  // Of a new cluster. Not a setting: simulations lower it to model an upgraded cluster.
  FeatureLevel initial_feature_level = kMaxFeatureLevel;

  // The limit of connections to chunkservers. Not a setting: it follows from MasterOptions.
  size_t max_connection_count = SIZE_MAX;
  // The servers that are registered at one time. Each takes about five round trips.
  size_t max_registration_count = 256;
  // The servers whose digests, and the disks whose listings, are compared at one time.
  size_t max_reconciliation_count = 256;

  // See BackgroundQueue.
  Duration background_time_per_turn = 100us;

  void Register(SettingsRegistry& registry);

  Duration GetSuspectTimeout() const { return std::min(suspect_timeout, dead_timeout * 3 / 4); }

  // The silence after which a chunk that has one other replica is repaired.
  Duration GetOverdueTimeout() const { return std::max(GetSuspectTimeout(), dead_timeout / 5); }

  // The time after which the replicas of a disk that is heard but unusable are replaced.
  Duration GetFailureTimeout() const { return std::max<Duration>(2 * dead_timeout, 1min); }

  // The margin keeps a short recovery from ending the drain of a failing disk.
  Duration GetMaxFailingBalance() const { return GetFailureTimeout() * 5 / 4; }
};

}  // namespace rackfs
