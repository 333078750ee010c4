#pragma once

#include <cstdint>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "master/control/leader_term.h"

namespace rackfs {

// New parity, and the holds of replaced stripes, may each take this part of the writable space.
inline constexpr uint64_t kWritableSpaceDivisor = 8;

// Decides which encoding jobs may transfer. All yield to repair. Under client load only the oldest
// continue, but at their full rate, because slow streams would need many more seeks.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: `term` must outlive it.
class EncodingThrottle {
 public:
  using JobId = uint64_t;

  explicit EncodingThrottle(LeaderTerm& term) : term_(term) {}

  // `parity_bytes` is in the unit of WritableSpace, and counts until RemoveJob(). The job reads
  // `input_count` members at a time.
  JobId AddJob(uint64_t parity_bytes, size_t input_count);
  void RemoveJob(JobId job_id);

  // True if `byte_count` and the parity of the running jobs fit into their share of the space.
  bool HasSpace(uint64_t byte_count) const;

  // Has the encoder or verifier of each running job.
  absl::btree_multiset<ServerIndex>& GetComputingServers() { return computing_servers_; }

  // The stripes that the running jobs have started.
  absl::btree_set<StripeId>& GetOwnedStripeIds() { return owned_stripe_ids_; }

  // The number of streams that the running jobs read from or write to each disk.
  absl::btree_map<DiskIndex, size_t>& GetStreamCounts() { return stream_counts_; }

  // The part of its narrowest resource that one request may reserve. A request needs a rate on each
  // of its sources, so many slow ones leave less of the budget unused than a few fast ones.
  double GetRequestShare() const;

  // True if another job could transfer now. A quarter of the slots is only for the jobs that give
  // new chunks their first parity, so that those do not wait for long jobs to end.
  bool HasFreeSlot(bool is_for_new_chunks = false);

  // Returns the fraction of the background capacity that the job may use now.
  double GetRateFraction(JobId job_id);

 private:
  struct Job {
    uint64_t parity_bytes = 0;
    size_t input_count = 0;
  };

  double GetPolicyFraction() const;
  // Updates `job_limit_` unless it is recent.
  void RefreshLimit();

  LeaderTerm& term_;
  absl::btree_map<JobId, Job> jobs_;
  // The sums over `jobs_`.
  uint64_t pending_parity_bytes_ = 0;
  size_t input_count_ = 0;
  absl::btree_multiset<ServerIndex> computing_servers_;
  absl::btree_set<StripeId> owned_stripe_ids_;
  absl::btree_map<DiskIndex, size_t> stream_counts_;
  JobId next_job_id_ = 0;
  // The moving average of the share of the cluster's bandwidth that clients use.
  double client_utilization_ = 0;
  size_t server_count_ = 1;
  size_t job_limit_ = 1;
  TimePoint limit_expiry_ = TimePoint::min();
};

}  // namespace rackfs
