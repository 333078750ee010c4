#include "client/write/write_health.h"

#include <algorithm>

namespace rackfs {
namespace {

constexpr Duration kDiskAvoidanceTime = 30s;
constexpr Duration kChainAvoidanceTime = 3s;
constexpr Duration kRackAvoidanceTime = 5s;
constexpr size_t kMaxAvoidedDiskCount = 256;

// A write is slow if it exceeds the minimum and this multiple of the rest of its chain.
constexpr uint64_t kMinSlowWriteUs = 20'000;
constexpr uint64_t kSlowWriteFactor = 8;
constexpr int kSlowWriteLimit = 3;

constexpr Duration kInitialStallTimeout = 3s;
// Longer than the detection of a silent server, which names the server.
constexpr Duration kMinStallTimeout = 1s;
constexpr int kMaxStallTimeoutDoublings = 4;

}  // namespace

void WriteHealth::RecordChain(const ReplicaLocations& replicas) {
  for (const proto::ReplicaLocation& replica : replicas) {
    disks_[replica.disk_id()].rack = replica.rack();
  }
}

void WriteHealth::RecordDiskFailure(DiskId disk_id) {
  ExtendAvoidance(disks_[disk_id].avoidance, kDiskAvoidanceTime);
}

void WriteHealth::RecordChainFailure(const ReplicaLocations& replicas) {
  for (const proto::ReplicaLocation& replica : replicas) {
    ExtendAvoidance(disks_[replica.disk_id()].avoidance, kChainAvoidanceTime);
  }
}

void WriteHealth::RecordServerFailure(const proto::ReplicaLocation& replica) {
  RecordDiskFailure(replica.disk_id());
  ExtendAvoidance(racks_[replica.rack()], kRackAvoidanceTime);
}

void WriteHealth::RecordWrite(const ReplicaLocations& replicas, TimePoint send_time,
                              const google::protobuf::RepeatedField<uint32_t>& disk_latencies_us) {
  latency_.RecordLatency(runtime_.GetTime() - send_time);
  newest_completed_send_time_ = std::max(newest_completed_send_time_, send_time);
  if (disk_latencies_us.size() != replicas.size()) return;
  for (int index = 0; index < replicas.size(); ++index) {
    uint64_t threshold_us = kMinSlowWriteUs;
    for (int other = 0; other < replicas.size(); ++other) {
      if (other == index) continue;
      threshold_us = std::max(threshold_us, kSlowWriteFactor * disk_latencies_us[other]);
    }
    RecordDiskLatency(replicas[index].disk_id(), disk_latencies_us[index] > threshold_us,
                      send_time);
  }
}

void WriteHealth::RecordDiskLatency(DiskId disk_id, bool is_slow, TimePoint send_time) {
  Disk& disk = disks_[disk_id];
  // Frames that were in flight together have seen the same delay, which counts once.
  if (send_time < disk.slow_write_time) return;
  if (!is_slow) {
    disk.slow_write_count = 0;
    return;
  }
  disk.slow_write_time = runtime_.GetTime();
  // A disk that is in use while it is avoided has no alternative.
  if (++disk.slow_write_count >= kSlowWriteLimit && disk.avoidance.end <= disk.slow_write_time) {
    RecordDiskFailure(disk_id);
  }
}

bool WriteHealth::HasFailedSince(const ReplicaLocations& replicas, TimePoint time) const {
  if (last_avoidance_end_ <= runtime_.GetTime()) return false;
  return std::ranges::any_of(replicas, [&](const proto::ReplicaLocation& replica) {
    const auto disk = disks_.find(replica.disk_id());
    return disk != disks_.end() && HasDiskFailedSince(disk->second, time);
  });
}

std::vector<DiskId> WriteHealth::GetAvoidedDisks() const {
  std::vector<DiskId> disk_ids;
  if (last_avoidance_end_ <= runtime_.GetTime()) return disk_ids;
  for (const auto& [disk_id, disk] : disks_) {
    if (disk_ids.size() == kMaxAvoidedDiskCount) break;
    if (HasDiskFailedSince(disk, TimePoint::min())) disk_ids.push_back(disk_id);
  }
  return disk_ids;
}

Duration WriteHealth::GetStallTimeout(TimePoint progress_time) const {
  const Duration timeout = latency_.HasSample()
                               ? std::max(kMinStallTimeout, 2 * latency_.GetUpperBound())
                               : kInitialStallTimeout;
  if (HasCompletedSince(progress_time)) return timeout;
  return timeout * (1 << std::min(abandoned_chain_count_, kMaxStallTimeoutDoublings));
}

void WriteHealth::ExtendAvoidance(Avoidance& avoidance, Duration duration) {
  avoidance.start = runtime_.GetTime();
  avoidance.end = std::max(avoidance.end, avoidance.start + duration);
  last_avoidance_end_ = std::max(last_avoidance_end_, avoidance.end);
}

bool WriteHealth::HasDiskFailedSince(const Disk& disk, TimePoint time) const {
  const auto is_relevant = [&](const Avoidance& avoidance) {
    return avoidance.start >= time && avoidance.end > runtime_.GetTime();
  };
  const auto rack = racks_.find(disk.rack);
  return is_relevant(disk.avoidance) || (rack != racks_.end() && is_relevant(rack->second));
}

}  // namespace rackfs
