#include "master/encoding/encoding_throttle.h"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace rackfs {
namespace {

constexpr Duration kLimitsLifetime = 1s;
constexpr double kClientRateWeight = 0.3;
// The streams of a disk share its read-ahead memory. With more, it would mostly seek.
constexpr size_t kMaxInputsPerDisk = 32;
// Repair soon gets the rate of a short request. Many jobs send longer ones, which bounds the work
// of the leader; each resource then has many requests, of which one soon ends.
constexpr Duration kMinRequestDuration = 1s;
constexpr double kMaxRequestsPerSecond = 500;
// Further jobs wait for their turn, because slower streams would need more seeks.
constexpr double kMinRequestShare = 0.53;

}  // namespace

EncodingThrottle::JobId EncodingThrottle::AddJob(uint64_t parity_bytes, size_t input_count,
                                                 bool is_for_new_chunks) {
  const JobId job_id = next_job_id_++ + (is_for_new_chunks ? 0 : kFirstDeferrableJobId);
  jobs_[job_id] = {parity_bytes, input_count};
  input_count_ += input_count;
  pending_parity_bytes_ += parity_bytes;
  if (is_for_new_chunks) {
    ++urgent_job_count_;
    urgent_input_count_ += input_count;
  }
  AssignSlots();
  return job_id;
}

void EncodingThrottle::RemoveJob(JobId job_id) {
  const Job job = jobs_.extract(job_id).mapped();
  pending_parity_bytes_ -= job.parity_bytes;
  input_count_ -= job.input_count;
  if (job_id < kFirstDeferrableJobId) {
    --urgent_job_count_;
    urgent_input_count_ -= job.input_count;
  }
  AssignSlots();
}

bool EncodingThrottle::HasSpace(uint64_t byte_count) const {
  return pending_parity_bytes_ + byte_count <=
         term_.GetWritableSpace().byte_count / kWritableSpaceDivisor;
}

void EncodingThrottle::RecordFullRate(double bytes_per_second) {
  job_rate_ = std::lerp(job_rate_, bytes_per_second, job_rate_ == 0 ? 1 : 1 / CountActiveJobs());
}

double EncodingThrottle::GetRequestShare() const {
  return std::clamp(limits_.full_rate_job_count / CountActiveJobs(), kMinRequestShare, 1.0);
}

Duration EncodingThrottle::GetRequestDuration() const {
  return std::max(kMinRequestDuration,
                  FromSeconds(CountActiveJobs() * GetRequestShare() / kMaxRequestsPerSecond));
}

bool EncodingThrottle::HasFreeSlot(bool is_for_new_chunks) {
  RefreshLimits();
  const auto is_below = [&](size_t count, size_t limit) {
    return count < limit - (is_for_new_chunks ? 0 : limit / kReservedSlotDivisor);
  };
  return is_below(is_for_new_chunks ? urgent_job_count_ : jobs_.size(), limits_.job_count) &&
         is_below(is_for_new_chunks ? urgent_input_count_ : input_count_,
                  kMaxInputsPerDisk * term_.GetContext().GetCatalog().GetDiskCount()) &&
         GetPolicyFraction() > 0;
}

bool EncodingThrottle::HasSpareRate() {
  return HasFreeSlot() && static_cast<double>(jobs_.size() + 1) <= limits_.full_rate_job_count;
}

bool EncodingThrottle::HasSlot(JobId job_id) {
  RefreshLimits();
  return job_id < first_paused_job_id_;
}

double EncodingThrottle::GetRateFraction(JobId job_id) {
  return HasSlot(job_id) ? GetPolicyFraction() : 0;
}

double EncodingThrottle::CountActiveJobs() const {
  return static_cast<double>(std::clamp<size_t>(jobs_.size(), 1, limits_.job_count));
}

// The RateQueue makes each request yield to the waiting copies. The other repairs cannot name their
// resources in advance, or raise their rates later.
double EncodingThrottle::GetPolicyFraction() const {
  const LeaderContext& context = term_.GetContext();
  if (!context.AllowsChanges() || term_.GetMonitor().IsRepairHeld() ||
      term_.GetMonitor().IsRepairExpected() || term_.GetDispatcher().HasConcurrentCopies() ||
      term_.GetDispatcher().IsRebuildWaiting()) {
    return 0;
  }
  const proto::BackgroundPolicy& policy = context.GetState().GetBackgroundPolicy();
  return rackfs::GetRateFraction(policy.has_rebalance_rate(), policy.rebalance_rate());
}

void EncodingThrottle::RefreshLimits() {
  const LeaderContext& context = term_.GetContext();
  if (context.GetTime() < limits_expiry_) return;
  // An average from before a pause says nothing about the present load.
  const double weight =
      context.GetTime() - kLimitsLifetime < limits_expiry_ ? kClientRateWeight : 1;
  limits_expiry_ = context.GetTime() + kLimitsLifetime;
  const proto::ClusterStatus::Traffic& traffic = term_.GetMonitor().GetTraffic();
  client_rate_ = std::lerp(
      client_rate_, static_cast<double>(traffic.client_read() + traffic.client_write()), weight);
  limits_ =
      ComputeEncodingLimits(ComputeClusterCapacity(context.GetCatalog()), client_rate_, job_rate_);
  AssignSlots();
}

void EncodingThrottle::AssignSlots() {
  first_paused_job_id_ =
      jobs_.size() > limits_.job_count
          ? std::next(jobs_.begin(), static_cast<ptrdiff_t>(limits_.job_count))->first
          : kNoJobId;
}

}  // namespace rackfs
