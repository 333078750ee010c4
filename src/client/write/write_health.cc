#include "client/write/write_health.h"

#include <algorithm>

namespace rackfs {
namespace {

constexpr Duration kDiskAvoidanceTime = 30s;
constexpr Duration kChainAvoidanceTime = 3s;
constexpr Duration kRackAvoidanceTime = 5s;
constexpr size_t kMaxAvoidedDiskCount = 256;

constexpr Duration kMinStallTimeout = 1s;
constexpr Duration kMaxStallTimeout = 16s;

constexpr Duration kMinLinkCheckInterval = 2s;
constexpr int kLinkCheckTimeDivisor = 10;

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

void WriteHealth::RecordStall(DiskId disk_id) {
  RecordDiskFailure(disk_id);
  // The chunks that have seen the same stall count once.
  if (stall_time_ > runtime_.GetTime() - kMinStallTimeout) return;
  stall_timeout_ = std::min(2 * GetStallTimeout(), kMaxStallTimeout);
  stall_time_ = runtime_.GetTime();
}

Duration WriteHealth::GetStallTimeout() const {
  return stall_time_ > runtime_.GetTime() - kDiskAvoidanceTime ? stall_timeout_ : kMinStallTimeout;
}

bool WriteHealth::TryStartLinkCheck() {
  if (runtime_.GetTime() < next_link_check_time_) return false;
  link_check_time_ = runtime_.GetTime();
  next_link_check_time_ = kNoDeadline;
  return true;
}

void WriteHealth::FinishLinkCheck(std::optional<DiskId> slow_disk_id) {
  const TimePoint now = runtime_.GetTime();
  next_link_check_time_ = now + kMinLinkCheckInterval;
  if (!slow_disk_id) {
    next_link_check_time_ += kLinkCheckTimeDivisor * (now - link_check_time_);
    return;
  }
  RecordSlowLink(*slow_disk_id);
}

void WriteHealth::RecordSlowLink(DiskId disk_id) {
  // A repetition would end the chunks that were allocated without an alternative.
  if (disks_[disk_id].slow_link_end > runtime_.GetTime()) return;
  RecordDiskFailure(disk_id);
  disks_[disk_id].slow_link_end = runtime_.GetTime() + kDiskAvoidanceTime;
}

bool WriteHealth::HasSlowLink(const ReplicaLocations& replicas) const {
  return std::ranges::any_of(replicas, [&](const proto::ReplicaLocation& replica) {
    const auto disk = disks_.find(replica.disk_id());
    return disk != disks_.end() && disk->second.slow_link_end > runtime_.GetTime();
  });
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
