#pragma once

#include <list>
#include <random>
#include <vector>

#include "master/control/encoding_limits.h"
#include "master/control/model/write_model.h"
#include "master/control/placement/stripe_planner.h"

namespace rackfs {

// Models the progress of encoding jobs within the leader's EncodingLimits, beside replacements,
// repairs and failovers. The jobs share what repair leaves of the uplinks.
//
// Lifetime: `options` must outlive it.
class EncodingModel {
 public:
  // What is left of a full stripe when its replacement is due.
  static constexpr size_t kReplacedMemberCount = kMaxStripeDataCount - kMaxStripeDataCount / 16;

  EncodingModel(const WriteModelOptions& options, const DiskCatalog& catalog);

  bool HasFreeSlot() const { return worker_count_ < limits_.job_count; }
  // A `plan` without members stands for a replacement.
  void StartJob(StripePlan plan);
  // Starts those that are due, in the slots that are not reserved for new chunks.
  void StartReplacements();

  // Returns the plans that have been committed until `end_time`.
  std::vector<StripePlan> AdvanceTime(TimePoint end_time);

 private:
  struct Job {
    StripePlan plan;
    // These three are seconds of one worker at the full rate.
    double read_seconds = 0;
    double remaining_encoding_seconds = 0;
    double remaining_verification_seconds = 0;
    size_t worker_count = 1;
    // Until then, repair needs one of the disks of the parity.
    TimePoint pause_end_time;
  };

  // Returns the bytes per second that repair takes during this step.
  double AdvanceRepairs();
  void AdvanceJob(Job& job, double seconds);
  void FailOver();

  const WriteModelOptions& options_;
  const ClusterCapacity capacity_;
  const double disk_count_;
  // The background shares, in bytes per second.
  const double link_rate_;
  const double disk_rate_;
  const double uplink_rate_;
  const EncodingLimits limits_;
  // The distribution of the parity of one stripe, at the full rate.
  const double copy_seconds_;
  // The mean time for which the repair of a server needs each of its sources.
  const double source_seconds_;
  std::mt19937_64 random_;
  TimePoint now_;
  // No job advances before this time.
  TimePoint pause_end_time_;
  std::list<Job> jobs_;
  size_t worker_count_ = 0;
  double due_replacement_count_ = 0;
  double remaining_repair_bytes_ = 0;
};

}  // namespace rackfs
