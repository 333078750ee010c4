#include "protocol/cluster_status.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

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

proto::ClusterStatus::FailureTolerance GetFailureTolerance(const proto::ClusterStatus& status) {
  proto::ClusterStatus::FailureTolerance tolerance;
  if (!status.freeze_reason().empty() || status.is_awaiting_server_quorum()) return tolerance;
  if (status.failure_tolerance().is_checked()) return status.failure_tolerance();
  // The counts of chunks are bounds at all times, but say nothing about zones and cold stripes.
  uint32_t count = std::max(CountAssuredRacks(status.chunks()), 1U) - 1;
  if (const proto::ColdStatus& cold = status.cold(); cold.stripes() > 0) {
    if (status.has_failure_tolerance() || !cold.has_scan_age_ms()) return tolerance;
    // Release 0.4.0 reports only whether the stripes are complete and spread.
    count = std::min(count, cold.has_min_margin() || cold.crowded_stripes() > 0 ? 0U : 1U);
  }
  tolerance.set_is_checked(true);
  tolerance.set_servers(count);
  tolerance.set_racks(count);
  return tolerance;
}

bool AcceptsWritesWithout(const proto::ClusterStatus& status,
                          absl::FunctionRef<bool(const proto::ClusterStatus::Rack&)> is_stopped) {
  size_t rack_count = 0;
  std::set<std::string_view> named_zones;
  // A rack without a zone counts as one.
  std::set<std::pair<std::string_view, std::string_view>> writable_zones;
  for (const proto::ClusterStatus::Rack& rack : status.racks()) {
    if (!rack.zone().empty() && !rack.is_draining()) named_zones.insert(rack.zone());
    if (!rack.is_writable() || is_stopped(rack)) continue;
    ++rack_count;
    writable_zones.emplace(rack.zone(), rack.zone().empty() ? rack.name() : rack.zone());
  }
  return kStandardRedundancy.HasEnoughRacks(rack_count) &&
         RedundancyPolicy::HasEnoughZones(writable_zones.size(), named_zones.size());
}

bool IsVoting(const proto::ClusterStatus::Master& master) {
  return master.is_reachable() && master.is_recovered();
}

int CountToleratedMasterFailures(const proto::ClusterStatus& status) {
  const int majority = status.masters_size() / 2 + 1;
  return std::max<int>(0, std::ranges::count_if(status.masters(), IsVoting) - majority);
}

const proto::ClusterStatus::Master* FindMasterInEssentialRack(const proto::ClusterStatus& status) {
  for (const proto::ClusterStatus::Master& master : status.masters()) {
    // A master with an empty rack shares it with no other.
    const auto is_stopped = [&](const proto::ClusterStatus::Master& other) {
      return IsVoting(other) &&
             (&other == &master || (!master.rack().empty() && other.rack() == master.rack()));
    };
    if (std::ranges::count_if(status.masters(), is_stopped) >
        CountToleratedMasterFailures(status)) {
      return &master;
    }
  }
  return nullptr;
}

}  // namespace rackfs
