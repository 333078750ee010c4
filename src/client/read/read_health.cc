#include "client/read/read_health.h"

#include <algorithm>
#include <numeric>

#include "common/constants.h"
#include "rackfs/errors.h"

namespace rackfs {
namespace {

constexpr Duration kReadAvoidanceTime = 3s;
// Older samples are ignored, so that a disk that was slow is tried again.
constexpr Duration kReadSampleLifetime = 10s;
constexpr Duration kMinHedgeDelay = 5ms;
constexpr uint64_t kMaxSmallReadBytes = 2 * kBlockBytes;
constexpr double kRemoteRackCostFactor = 2;
constexpr Duration kMinProbedReadLatency = 20ms;
constexpr double kMaxProbedRelativeLatency = 3;
constexpr double kSuspectCost = 1e12;

}  // namespace

std::vector<size_t> ReadHealth::RankReplicas(const ReplicaLocations& replicas,
                                             DiskId preferred_disk_id) {
  std::vector<double> costs;
  for (const proto::ReplicaLocation& replica : replicas) {
    costs.push_back(EstimateCost(replica, preferred_disk_id));
  }
  std::vector<size_t> indexes(replicas.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](size_t index) { return std::pair(costs[index], index); });
  return indexes;
}

std::vector<size_t> ReadHealth::ListProbeCandidates(const ReplicaLocations& replicas,
                                                    uint64_t length) {
  const LatencyEstimator& estimator = GetEstimator(length);
  if (length <= kMaxSmallReadBytes || !estimator.HasSample() ||
      estimator.GetMean() < kMinProbedReadLatency) {
    return {};
  }
  return ListUsableReplicas(replicas);
}

std::vector<size_t> ReadHealth::ListUsableReplicas(const ReplicaLocations& replicas) {
  if (replicas.empty()) return {};
  std::vector<size_t> indexes = RankReplicas(replicas, /*preferred_disk_id=*/0);
  std::erase_if(indexes, [&, best_index = indexes.front()](size_t index) {
    const proto::ReplicaLocation& replica = replicas[static_cast<int>(index)];
    return index != best_index &&
           (IsSuspect(replica) ||
            EstimateRelativeLatency(disks_[replica.disk_id()]) > kMaxProbedRelativeLatency);
  });
  return indexes;
}

bool ReadHealth::IsSuspect(const proto::ReplicaLocation& replica) {
  return replica.is_suspect() || disks_[replica.disk_id()].avoided_until > runtime_.GetTime() ||
         source_monitor_.IsSlow(replica);
}

double ReadHealth::EstimateRelativeLatency(const Disk& disk) const {
  const TimePoint now = runtime_.GetTime();
  const double latency = disk.sample_time > now - kReadSampleLifetime ? disk.relative_latency : 1;
  if (disk.pending_count == 0) return latency;
  return std::max(latency, ToSeconds(now - disk.progress_time) /
                               ToSeconds(large_read_latency_.GetMean() + 1us));
}

double ReadHealth::EstimateCost(const proto::ReplicaLocation& replica, DiskId preferred_disk_id) {
  const bool is_suspect = IsSuspect(replica);
  if (!is_suspect && replica.disk_id() == preferred_disk_id) return 0;

  const Disk& disk = disks_[replica.disk_id()];
  const bool has_sample = disk.sample_time > runtime_.GetTime() - kReadSampleLifetime;
  const double latency = EstimateRelativeLatency(disk);
  const uint32_t load = std::max(disk.pending_count, has_sample ? disk.refusal_count : 0);
  // The noise spreads clients over replicas that look alike.
  const double noise = 1 + static_cast<double>(runtime_.GetRandomBelow(256)) / 1024;
  return (is_suspect ? kSuspectCost : 0) +
         (load + 1) * latency * noise * (replica.rack() == local_rack_ ? 1 : kRemoteRackCostFactor);
}

void ReadHealth::RecordStart(DiskId disk_id) {
  Disk& disk = disks_[disk_id];
  if (disk.pending_count++ == 0) disk.progress_time = runtime_.GetTime();
}

void ReadHealth::RecordSuccess(const proto::ReplicaLocation& replica, uint64_t length,
                               Duration latency, Duration initial_hedge_delay,
                               bool has_lost_to_hedge) {
  LatencyEstimator& estimator = GetEstimator(length);
  // The limit keeps one slow disk from raising the hedge delay to its own latency. With the
  // present delay, it would double at each of the reads that have queued for that disk.
  // Beyond the limit, a read for which another replica was faster describes only its own disk.
  const Duration max_latency = 2 * initial_hedge_delay;
  if (!has_lost_to_hedge || latency <= max_latency)
    estimator.RecordLatency(std::min(latency, max_latency));
  Disk& disk = disks_[replica.disk_id()];
  --disk.pending_count;
  disk.progress_time = disk.sample_time = runtime_.GetTime();
  disk.refusal_count = 0;
  const double relative_latency = ToSeconds(latency) / ToSeconds(estimator.GetMean() + 1us);
  disk.relative_latency += (std::max(relative_latency, 0.5) - disk.relative_latency) / 4;
}

void ReadHealth::RecordFailure(DiskId disk_id, const absl::Status& error) {
  Disk& disk = disks_[disk_id];
  --disk.pending_count;
  if (IsOverloaded(error)) {
    disk.sample_time = runtime_.GetTime();
    ++disk.refusal_count;
  } else if (IsRetryable(error) || absl::IsInternal(error)) {
    disk.avoided_until = runtime_.GetTime() + kReadAvoidanceTime;
  }
}

Duration ReadHealth::GetHedgeDelay(uint64_t length) {
  const LatencyEstimator& estimator = GetEstimator(length);
  return std::max({kMinHedgeDelay, estimator.GetUpperBound(), 2 * estimator.GetMean()});
}

LatencyEstimator& ReadHealth::GetEstimator(uint64_t length) {
  return length <= kMaxSmallReadBytes ? small_read_latency_ : large_read_latency_;
}

}  // namespace rackfs
