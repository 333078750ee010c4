#pragma once

#include <cstdint>
#include <limits>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "master/control/encoding_limits.h"
#include "master/control/leader_term.h"
#include "master/encoding/resource_loads.h"

namespace rackfs {

// New parity, and the holds of replaced stripes, may each take this part of the writable space.
inline constexpr uint64_t kWritableSpaceDivisor = 8;

// Decides which encoding jobs may transfer. Under client load only the first continue, but at
// their full rate, because slow streams would need many more seeks. Those that give new chunks
// their first parity precede all others, and otherwise the older one is first.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: `term` must outlive it.
class EncodingThrottle {
 public:
  using JobId = uint64_t;

  explicit EncodingThrottle(LeaderTerm& term) : term_(term) {}

  // `parity_bytes` is in the unit of WritableSpace, and counts until RemoveJob(). The job reads
  // `input_count` members at a time.
  JobId AddJob(uint64_t parity_bytes, size_t input_count, bool is_for_new_chunks = false);
  void RemoveJob(JobId job_id);

  // True if `byte_count` and the parity of the running jobs fit into their share of the space.
  bool HasSpace(uint64_t byte_count) const;

  // The encoders and verifiers of the running jobs, on their incoming links.
  ResourceLoads& GetComputationLoads() { return computation_loads_; }

  // The members that the running jobs read or write.
  ResourceLoads& GetMemberLoads() { return member_loads_; }

  // The stripes that the running jobs have started or resumed.
  absl::btree_set<StripeId>& GetOwnedStripeIds() { return owned_stripe_ids_; }

  // `bytes_per_second` is what the narrowest resource of a request allows.
  void RecordFullRate(double bytes_per_second);

  // The part of its narrowest resource that one request may reserve. A request needs a rate on each
  // of its sources, so many slow ones leave less of the budget unused than a few fast ones.
  double GetRequestShare() const;

  // The time that one request may take at the full rate.
  Duration GetRequestDuration() const;

  // True if another job could transfer now. One for new chunks pauses a job of another kind if need
  // be, and a quarter of the slots is only for those.
  bool HasFreeSlot(bool is_for_new_chunks = false);

  // True if another job would not slow down the running ones.
  bool HasSpareRate();

  // False while preceding jobs take all slots.
  bool HasSlot(JobId job_id);

  // Returns the fraction of the background capacity that the job may use now.
  double GetRateFraction(JobId job_id);

 private:
  static constexpr JobId kNoJobId = std::numeric_limits<JobId>::max();
  // The jobs for new chunks have the lower ids.
  static constexpr JobId kFirstDeferrableJobId = kNoJobId / 2;

  struct Job {
    uint64_t parity_bytes = 0;
    size_t input_count = 0;
  };

  double CountActiveJobs() const;
  double GetPolicyFraction() const;
  // Updates `limits_` unless they are recent.
  void RefreshLimits();
  void AssignSlots();

  LeaderTerm& term_;
  absl::btree_map<JobId, Job> jobs_;
  // The sums over `jobs_`.
  uint64_t pending_parity_bytes_ = 0;
  size_t input_count_ = 0;
  // Of the jobs for new chunks.
  size_t urgent_job_count_ = 0;
  size_t urgent_input_count_ = 0;
  ResourceLoads computation_loads_;
  ResourceLoads member_loads_;
  absl::btree_set<StripeId> owned_stripe_ids_;
  JobId next_job_id_ = 0;
  // This and all later jobs have no slot.
  JobId first_paused_job_id_ = kNoJobId;
  // Moving averages of the arguments of ComputeEncodingLimits().
  double client_rate_ = 0;
  double job_rate_ = 0;
  EncodingLimits limits_;
  TimePoint limits_expiry_ = TimePoint::min();
};

}  // namespace rackfs
