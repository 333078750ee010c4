#include "chunkserver/service/source_load.h"

namespace rackfs {
namespace {

// Half of the share that limits background transfers on a disk.
constexpr double kMinBusyUtilization = kBackgroundBandwidthFraction / 2;

// An operation is on time within this multiple of the modelled duration of those that run.
constexpr int kMaxDurationFactor = 2;

bool IsLinkBusy(const ServerContext& server, bool waits_for_busy_source) {
  const LinkLoadMonitor& link = server.link_load_monitor;
  return server.bandwidth_estimator.GetEstimate().IsUplinkBusy() ||
         ((link.IsBusy() || waits_for_busy_source) && !link.IsSendingSlowly());
}

}  // namespace

bool IsSourceBusy(const ServerContext& server, DiskId disk_id) {
  if (disk_id == 0) return IsLinkBusy(server, server.source_monitor.HasBusySource());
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
  return IsLinkBusy(server, /*waits_for_busy_source=*/false) || (is_at_rate && has_queue);
}

}  // namespace rackfs
