#include "master/control/model/encoding_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rackfs {
namespace {

constexpr Duration kStep = 5s;
constexpr double kYearSeconds = 365 * 24 * 3600;
// The part of the uplinks' background share that the leader's jobs fill; see docs/scale.md.
constexpr double kUplinkEfficiency = 0.88;
// The scatter width of data with parity.
constexpr double kSourcesPerLostDisk = 1000;
// Encoding pauses before a server is declared dead.
constexpr Duration kOutagePause = 10s;
// The longest election, and the delay with which the new leader resumes the jobs.
constexpr Duration kFailoverPause = 45s;
constexpr size_t kParityDiskCount = kStripeParityCount * kReplicaCount;

}  // namespace

EncodingModel::EncodingModel(const WriteModelOptions& options, const DiskCatalog& catalog)
    : options_(options),
      capacity_(ComputeClusterCapacity(catalog)),
      disk_count_(static_cast<double>(catalog.GetDiskCount())),
      link_rate_(BandwidthBudget::kLinkFraction *
                 static_cast<double>(options.cluster.bandwidths.host_bandwidth)),
      disk_rate_(BandwidthBudget::kDiskFraction *
                 static_cast<double>(options.cluster.bandwidths.disk_bandwidth)),
      uplink_rate_(BandwidthBudget::kLinkFraction *
                   static_cast<double>(capacity_.uplink_bandwidth)),
      limits_(ComputeEncodingLimits(
          capacity_, options.read_bytes_per_second + kReplicaCount * options.write_bytes_per_second,
          link_rate_)),
      copy_seconds_((kParityDiskCount - 1) * static_cast<double>(options.chunk_bytes) /
                    std::min(link_rate_, disk_rate_)),
      source_seconds_(
          options.server_bytes / std::min(link_rate_, disk_rate_) /
          std::min(disk_count_,
                   kSourcesPerLostDisk * static_cast<double>(options.cluster.disks_per_server))),
      random_(options.cluster.seed) {}

// One server reads the members and copies the parity to its disks. Others then read them again.
void EncodingModel::StartJob(StripePlan plan) {
  const auto chunk_bytes = static_cast<double>(options_.chunk_bytes);
  const size_t member_count = plan.members.empty() ? kReplacedMemberCount : plan.members.size();
  const double read_seconds = std::max(static_cast<double>(member_count) * chunk_bytes / link_rate_,
                                       kStripeParityCount * chunk_bytes / disk_rate_);
  jobs_.push_back({.plan = std::move(plan),
                   .read_seconds = read_seconds,
                   .remaining_encoding_seconds = read_seconds + copy_seconds_,
                   .remaining_verification_seconds = read_seconds});
  ++worker_count_;
}

void EncodingModel::StartReplacements() {
  for (; due_replacement_count_ >= 1 && worker_count_ < limits_.CountUnreservedSlots();
       --due_replacement_count_) {
    StartJob({});
  }
}

std::vector<StripePlan> EncodingModel::AdvanceTime(TimePoint end_time) {
  std::vector<StripePlan> plans;
  for (; now_ < end_time; now_ += kStep) {
    due_replacement_count_ += options_.replaced_stripes_per_second * ToSeconds(kStep);
    const Duration interval = options_.failover_interval;
    if (interval > 0s && (now_.time_since_epoch() + interval / 2) % interval < kStep) FailOver();
    const double rate = kUplinkEfficiency * (uplink_rate_ - AdvanceRepairs());
    if (now_ < pause_end_time_) continue;
    const double full_rate_count = std::min(
        {rate / link_rate_, limits_.full_rate_job_count, static_cast<double>(limits_.job_count)});
    const double share = std::min(1.0, full_rate_count / static_cast<double>(worker_count_ + 1));
    for (auto job = jobs_.begin(); job != jobs_.end();) {
      if (now_ >= job->pause_end_time) AdvanceJob(*job, share * ToSeconds(kStep));
      if (job->remaining_verification_seconds > 0) {
        ++job;
        continue;
      }
      worker_count_ -= job->worker_count;
      plans.push_back(std::move(job->plan));
      job = jobs_.erase(job);
    }
  }
  return plans;
}

// The backlogs of the sources are exponentially distributed, and so the rate of a repair decays.
double EncodingModel::AdvanceRepairs() {
  const double outage_probability = options_.outage_rate * ToSeconds(kStep) / kYearSeconds *
                                    static_cast<double>(capacity_.server_count);
  if (std::uniform_real_distribution<double>()(random_) < outage_probability) {
    remaining_repair_bytes_ += options_.server_bytes;
    pause_end_time_ = std::max(pause_end_time_, now_ + kOutagePause);
  }
  if (remaining_repair_bytes_ == 0) return 0;
  const double rate =
      std::min(uplink_rate_, remaining_repair_bytes_ / std::max(source_seconds_, ToSeconds(kStep)));
  remaining_repair_bytes_ = std::max(0.0, remaining_repair_bytes_ - rate * ToSeconds(kStep));
  return rate;
}

void EncodingModel::AdvanceJob(Job& job, double seconds) {
  if (job.remaining_encoding_seconds <= 0) {
    job.remaining_verification_seconds -= seconds * static_cast<double>(job.worker_count);
    return;
  }
  job.remaining_encoding_seconds -= seconds;
  if (job.remaining_encoding_seconds > 0) return;
  // The members have other replicas, but each disk of the parity must be free of repairs.
  for (size_t index = 0; index < kParityDiskCount && remaining_repair_bytes_ > 0; ++index) {
    const double source_count =
        remaining_repair_bytes_ / source_seconds_ / std::min(link_rate_, disk_rate_);
    if (std::uniform_real_distribution<double>(0, disk_count_)(random_) >= source_count) continue;
    const double pause_seconds = std::exponential_distribution(1 / source_seconds_)(random_);
    job.pause_end_time = std::max(job.pause_end_time, now_ + FromSeconds(pause_seconds));
  }
  const double spare_limit =
      std::min(limits_.full_rate_job_count, static_cast<double>(limits_.CountUnreservedSlots()));
  while (job.worker_count <
             std::min<uint64_t>(kParityDiskCount - 1, options_.chunk_bytes / kMinSegmentBytes) &&
         static_cast<double>(worker_count_) < spare_limit) {
    ++job.worker_count;
    ++worker_count_;
  }
}

void EncodingModel::FailOver() {
  pause_end_time_ = std::max(pause_end_time_, now_ + kFailoverPause);
  for (Job& job : jobs_) {
    if (job.remaining_encoding_seconds > 0) continue;
    // The copies of the parity and the verification start again.
    job.remaining_encoding_seconds = copy_seconds_;
    job.remaining_verification_seconds = job.read_seconds;
    worker_count_ -= std::exchange(job.worker_count, 1) - 1;
  }
}

}  // namespace rackfs
