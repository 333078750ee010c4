#include "chunkserver/service/peer_monitor.h"

namespace rackfs {
namespace {

// Keeps a heartbeat within one packet.
constexpr size_t kMaxDiskCount = 32;
constexpr Duration kPingInterval = 2s;
// A server that has been removed never answers.
constexpr Duration kMaxReportDuration = 10min;

}  // namespace

void PeerMonitor::RecordFailure(const proto::ReplicaLocation& replica) {
  if (disk_ids_.size() < kMaxDiskCount && disk_ids_.insert(replica.disk_id()).second) {
    runtime_.Spawn(PingUntilReachable(replica));
  }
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
