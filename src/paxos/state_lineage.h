#pragma once

#include <cstdint>
#include <vector>

#include "common/identifiers.h"

namespace rackfs {

// The last log entry of the state from which a restore began a new group.
struct RestorePoint {
  uint64_t ballot_round = 0;
  LogIndex log_index = 0;
};

// What a state machine records of the states that it descends from.
struct StateLineage {
  // Masters that start from empty directories choose a new one.
  uint64_t history_id = 0;
  // Increases when a rollback is accepted. A frozen state has one pending.
  uint32_t epoch = 0;
  bool is_frozen = false;
  // The start of the latest backup, which in a backup file identifies that backup.
  int64_t backup_start_unix_ms = 0;
  // The start of the last finished backup, and from feature level 3 on the last command in its
  // file.
  int64_t finished_backup_start_unix_ms = 0;
  LogIndex finished_backup_log_index = 0;
  // Lacks the restores of states below feature level 3.
  std::vector<RestorePoint> restore_points;
};

}  // namespace rackfs
