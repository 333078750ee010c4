#include "chunkserver/service/source_load.h"

#include <algorithm>

namespace rackfs {
namespace {

// Half of the share that limits background transfers on a disk.
constexpr double kMinBusyUtilization = kBackgroundBandwidthFraction / 2;

// An operation is on time within this multiple of the modelled duration of those that run.
constexpr int kMaxDurationFactor = 2;

// The bytes per second that a healthy link would give to this server now.
uint64_t GetExpectedLinkRate(const ServerContext& server) {
  const BandwidthEstimate& estimate = server.bandwidth_estimator.GetEstimate();
  return estimate.IsUplinkBusy()
             ? estimate.available_rate
             : std::min(estimate.host_share, server.options.bandwidth.rack_bandwidth);
}

}  // namespace

bool IsSourceBusy(const ServerContext& server, DiskId disk_id) {
  // No other load excuses a link on which replies wait while it sends almost nothing.
  if (server.link_load_monitor.IsSendingSlowly(GetExpectedLinkRate(server))) return false;
  const bool is_link_busy =
      server.link_load_monitor.IsBusy() || server.bandwidth_estimator.GetEstimate().IsUplinkBusy();
  if (disk_id == 0) return is_link_busy || server.source_monitor.HasBusySource();
  const absl::StatusOr<ServedDisk*> disk = server.FindDisk(disk_id);
  if (!disk.ok()) return false;
  Device& device = (*disk)->device;
  const DiskScheduler& scheduler = device.GetQueue().GetScheduler();
  const Duration running_duration = scheduler.GetRunningDuration();
  const bool is_at_rate = device.GetQueue().GetUtilization() >= kMinBusyUtilization ||
                          device.GetLongestDelay() <= kMaxDurationFactor * running_duration;
  // The traffic of the other disks must not hide a slow one.
  if (!is_at_rate && device.GetLongestDelay() > SourceMonitor::kLateLatency) return false;
  const bool has_queue =
      scheduler.GetWaitingCount() > 0 || running_duration > SourceMonitor::kLateLatency;
  return is_link_busy || (is_at_rate && has_queue);
}

}  // namespace rackfs
