#include "master/control/encoding_limits.h"

#include <algorithm>
#include <cmath>

#include <absl/container/flat_hash_map.h>

#include "master/control/repair/bandwidth_budget.h"

namespace rackfs {
namespace {

// Encoding makes the disks of the clients seek. The number of jobs for each server therefore falls
// linearly between these two utilizations of the servers.
constexpr double kIdleUtilization = 0.15;
constexpr double kBusyUtilization = 0.35;
constexpr double kIdleJobsPerServer = 1.5;
constexpr double kBusyJobsPerServer = 1.0 / 16;
constexpr double kFullRateJobsPerServer = 0.8;

// On the uplinks, encoding takes only what the clients leave of this utilization. Idle uplinks get
// more jobs than they can carry, because a job also waits for its disks and its moves.
constexpr double kMaxUplinkUtilization = 0.8;

// Adds to `rate` what `limit` allows of `added_rate`, and returns that.
uint64_t AddWithinLimit(uint64_t& rate, uint64_t added_rate, uint64_t limit) {
  added_rate = std::min(added_rate, limit - std::min(limit, rate));
  rate += added_rate;
  return added_rate;
}

}  // namespace

ClusterCapacity ComputeClusterCapacity(const DiskCatalog& catalog) {
  absl::flat_hash_map<ServerIndex, uint64_t> server_rates;
  absl::flat_hash_map<RackIndex, uint64_t> rack_rates;
  ClusterCapacity capacity;
  for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
    const DiskView& view = catalog.GetDisk(disk);
    if (!view.IsInService()) continue;
    const BandwidthSettings bandwidths = catalog.GetBandwidths(disk);
    const auto [server, is_new] = server_rates.try_emplace(view.server);
    capacity.server_bandwidth +=
        AddWithinLimit(server->second, bandwidths.disk_bandwidth, bandwidths.host_bandwidth);
    if (!is_new) continue;
    capacity.uplink_bandwidth +=
        AddWithinLimit(rack_rates[view.rack], bandwidths.host_bandwidth, bandwidths.rack_bandwidth);
  }
  capacity.server_count = server_rates.size();
  return capacity;
}

EncodingLimits ComputeEncodingLimits(const ClusterCapacity& capacity, double client_rate,
                                     double job_rate) {
  const auto server_count = static_cast<double>(std::max<size_t>(capacity.server_count, 1));
  const double server_utilization =
      client_rate / static_cast<double>(capacity.server_bandwidth + 1);
  const double server_load = std::clamp(
      (server_utilization - kIdleUtilization) / (kBusyUtilization - kIdleUtilization), 0.0, 1.0);
  const double server_job_count =
      std::lerp(kIdleJobsPerServer, kBusyJobsPerServer, server_load) * server_count;

  const auto uplink_bandwidth = static_cast<double>(capacity.uplink_bandwidth + 1);
  if (job_rate == 0) {
    job_rate = BandwidthBudget::kLinkFraction * static_cast<double>(capacity.server_bandwidth + 1) /
               server_count;
  }
  const double uplink_full_rate_count =
      BandwidthBudget::kLinkFraction * uplink_bandwidth / job_rate;
  const double spare_utilization = kMaxUplinkUtilization - client_rate / uplink_bandwidth;
  const double uplink_job_count =
      std::max(uplink_full_rate_count * spare_utilization / BandwidthBudget::kLinkFraction,
               kBusyJobsPerServer * server_count);
  return {
      .job_count = static_cast<size_t>(std::max(std::min(server_job_count, uplink_job_count), 1.0)),
      .full_rate_job_count =
          std::min(kFullRateJobsPerServer * server_count, uplink_full_rate_count)};
}

}  // namespace rackfs
