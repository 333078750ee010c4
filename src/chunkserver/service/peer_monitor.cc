#include "chunkserver/service/peer_monitor.h"

namespace rackfs {
namespace {

// Keeps a heartbeat within one packet.
constexpr size_t kMaxDiskCount = 32;
constexpr Duration kPingInterval = 2s;
// A server that has been removed never answers.
constexpr Duration kMaxReportDuration = 10min;
// Outlasts the loss of several heartbeats.
constexpr Duration kSlowDiskReportDuration = 2s;

}  // namespace

void PeerMonitor::RecordFailure(const proto::ReplicaLocation& replica) {
  if (disk_ids_.size() < kMaxDiskCount && disk_ids_.insert(replica.disk_id()).second) {
    runtime_.Spawn(PingUntilReachable(replica));
  }
}

void PeerMonitor::RecordSlowDisk(DiskId disk_id) {
  if (slow_disk_expiries_.size() < kMaxDiskCount || slow_disk_expiries_.contains(disk_id))
    slow_disk_expiries_[disk_id] = runtime_.GetTime() + kSlowDiskReportDuration;
}

void PeerMonitor::FillReport(proto::Heartbeat& heartbeat) {
  heartbeat.mutable_unreachable_disk_ids()->Add(disk_ids_.begin(), disk_ids_.end());
  absl::erase_if(slow_disk_expiries_,
                 [this](const auto& entry) { return entry.second <= runtime_.GetTime(); });
  for (const auto& [disk_id, expiry] : slow_disk_expiries_) heartbeat.add_slow_disk_ids(disk_id);
}

Task<> PeerMonitor::PingUntilReachable(proto::ReplicaLocation replica) {
  const TimePoint end_time = runtime_.GetTime() + kMaxReportDuration;
  while (runtime_.GetTime() < end_time) {
    const TimePoint deadline = runtime_.GetTime() + kPingInterval;
    const auto reply = co_await rpc_.Call(kPingMethod, replica.address(), {}, {deadline});
    if (absl::IsUnimplemented(reply.status())) break;
    co_await runtime_.SleepUntil(deadline);
  }
  disk_ids_.erase(replica.disk_id());
}

}  // namespace rackfs
