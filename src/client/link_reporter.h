#pragma once

#include <absl/container/btree_set.h>

#include "client/masters/master_client.h"
#include "client/write/write_health.h"

namespace rackfs {

// Tells the leader about late transfers, so that it checks the links of their servers.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class LinkReporter {
 public:
  LinkReporter(Runtime& runtime, MasterClient& masters, WriteHealth& write_health)
      : runtime_(runtime), masters_(masters), write_health_(write_health) {}

  // Adds `disk_id` to the next report, unless that is full. If the leader already knows that its
  // link is slow, the reply records that in `write_health`, so a writer repeats the call.
  void ReportSlowDisk(DiskId disk_id);

 private:
  Task<> SendReports();

  Runtime& runtime_;
  MasterClient& masters_;
  WriteHealth& write_health_;
  absl::btree_set<DiskId> disk_ids_;
  bool is_sending_ = false;
};

}  // namespace rackfs
