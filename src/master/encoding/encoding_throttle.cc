#include "master/encoding/encoding_throttle.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace rackfs {
namespace {

constexpr Duration kLimitLifetime = 1s;
constexpr double kUtilizationWeight = 0.3;

// A job takes up to the background share of one server's link. The number of jobs for each server
// falls linearly between these two utilizations.
constexpr double kIdleUtilization = 0.15;
constexpr double kBusyUtilization = 0.35;
constexpr double kIdleJobsPerServer = 1.5;
constexpr double kBusyJobsPerServer = 1.0 / 16;
// With more, the jobs divide the rate of this many among themselves.
constexpr double kFullRateJobsPerServer = 0.8;
// Each job sends about one request a second through the leader.
constexpr size_t kMaxJobCount = 1024;
// The streams of a disk share its read-ahead memory. With more, it would mostly seek.
constexpr size_t kMaxInputsPerDisk = 32;
constexpr size_t kReservedSlotDivisor = 4;

struct ClusterCapacity {
  size_t server_count = 0;
  // The bytes per second that the disks, links and uplinks together allow.
  uint64_t bandwidth = 0;
};

ClusterCapacity ComputeCapacity(const LeaderContext& context) {
  const DiskCatalog& catalog = context.GetCatalog();
  std::vector<uint64_t> server_rates(context.GetServers().GetServerCount());
  std::vector<uint64_t> rack_rates(context.GetServers().GetRackCount());
  ClusterCapacity capacity;
  for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
    const DiskView& view = catalog.GetDisk(disk);
    if (!view.IsInService()) continue;
    const BandwidthSettings bandwidths = catalog.GetBandwidths(disk);
    uint64_t& server_rate = server_rates[view.server];
    uint64_t& rack_rate = rack_rates[view.rack];
    if (server_rate == 0) ++capacity.server_count;
    const uint64_t disk_rate =
        std::min(bandwidths.disk_bandwidth,
                 bandwidths.host_bandwidth - std::min(bandwidths.host_bandwidth, server_rate));
    server_rate += disk_rate;
    capacity.bandwidth += std::min(
        disk_rate, bandwidths.rack_bandwidth - std::min(bandwidths.rack_bandwidth, rack_rate));
    rack_rate += disk_rate;
  }
  return capacity;
}

}  // namespace

EncodingThrottle::JobId EncodingThrottle::AddJob(uint64_t parity_bytes, size_t input_count) {
  jobs_[next_job_id_] = {parity_bytes, input_count};
  input_count_ += input_count;
  pending_parity_bytes_ += parity_bytes;
  return next_job_id_++;
}

void EncodingThrottle::RemoveJob(JobId job_id) {
  const Job job = jobs_.extract(job_id).mapped();
  pending_parity_bytes_ -= job.parity_bytes;
  input_count_ -= job.input_count;
}

bool EncodingThrottle::HasSpace(uint64_t byte_count) const {
  return pending_parity_bytes_ + byte_count <=
         term_.GetWritableSpace().byte_count / kWritableSpaceDivisor;
}

bool EncodingThrottle::HasFreeSlot(bool is_for_new_chunks) {
  RefreshLimit();
  const auto is_below = [&](size_t count, size_t limit) {
    return count < limit - (is_for_new_chunks ? 0 : limit / kReservedSlotDivisor);
  };
  return is_below(jobs_.size(), job_limit_) &&
         is_below(input_count_,
                  kMaxInputsPerDisk * term_.GetContext().GetCatalog().GetDiskCount()) &&
         GetPolicyFraction() > 0;
}

double EncodingThrottle::GetRequestShare() const {
  const size_t job_count = std::clamp<size_t>(jobs_.size(), 1, job_limit_);
  return std::min(1.0, kFullRateJobsPerServer * static_cast<double>(server_count_) /
                           static_cast<double>(job_count));
}

double EncodingThrottle::GetRateFraction(JobId job_id) {
  RefreshLimit();
  const bool is_active =
      jobs_.size() <= job_limit_ ||
      std::cmp_less(std::distance(jobs_.begin(), jobs_.find(job_id)), job_limit_);
  return is_active ? GetPolicyFraction() : 0;
}

double EncodingThrottle::GetPolicyFraction() const {
  const LeaderContext& context = term_.GetContext();
  if (!context.AllowsChanges() || term_.GetMonitor().IsRepairHeld() ||
      term_.GetMonitor().IsRepairExpected() || term_.GetDispatcher().HasConcurrentCopies() ||
      term_.HasWaitingUrgentRepairs() || term_.GetDispatcher().IsRebuildWaiting()) {
    return 0;
  }
  const proto::BackgroundPolicy& policy = context.GetState().GetBackgroundPolicy();
  return rackfs::GetRateFraction(policy.has_rebalance_rate(), policy.rebalance_rate());
}

void EncodingThrottle::RefreshLimit() {
  const LeaderContext& context = term_.GetContext();
  if (context.GetTime() < limit_expiry_) return;
  // An average from before a pause says nothing about the present load.
  const double weight = context.GetTime() - kLimitLifetime < limit_expiry_ ? kUtilizationWeight : 1;
  limit_expiry_ = context.GetTime() + kLimitLifetime;
  const ClusterCapacity capacity = ComputeCapacity(context);
  server_count_ = std::max<size_t>(capacity.server_count, 1);
  const proto::ClusterStatus::Traffic& traffic = term_.GetMonitor().GetTraffic();
  const double utilization = static_cast<double>(traffic.client_read() + traffic.client_write()) /
                             static_cast<double>(capacity.bandwidth + 1);
  client_utilization_ = std::lerp(client_utilization_, std::min(utilization, 1.0), weight);
  const double load = std::clamp(
      (client_utilization_ - kIdleUtilization) / (kBusyUtilization - kIdleUtilization), 0.0, 1.0);
  const double job_count = std::lerp(kIdleJobsPerServer, kBusyJobsPerServer, load) *
                           static_cast<double>(capacity.server_count);
  job_limit_ = std::clamp<size_t>(static_cast<size_t>(job_count), 1, kMaxJobCount);
}

}  // namespace rackfs
