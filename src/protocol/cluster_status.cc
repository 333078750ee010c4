#include "protocol/cluster_status.h"

#include <algorithm>

#include "metadata/cluster/redundancy_policy.h"

namespace rackfs {

uint32_t CountKnownMissingRacks(const proto::ClusterStatus::Chunks& chunks) {
  if (chunks.unavailable() > 0 || chunks.lost() > 0 || chunks.recoverable() > 0)
    return kStandardRedundancy.GetCopyCount();
  if (chunks.single_replica() > 0) return kStandardRedundancy.GetCopyCount() - 1;
  return chunks.under_replicated() > 0 ? 1 : 0;
}

uint32_t CountAssuredRacks(const proto::ClusterStatus::Chunks& chunks) {
  return kStandardRedundancy.GetCopyCount() -
         std::max(CountKnownMissingRacks(chunks), chunks.max_missing_racks());
}

bool IsVoting(const proto::ClusterStatus::Master& master) {
  return master.is_reachable() && master.is_recovered();
}

int CountToleratedMasterFailures(const proto::ClusterStatus& status) {
  const int majority = status.masters_size() / 2 + 1;
  return std::max<int>(0, std::ranges::count_if(status.masters(), IsVoting) - majority);
}

}  // namespace rackfs
