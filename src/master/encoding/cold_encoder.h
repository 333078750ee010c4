#pragma once

#include <optional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "master/control/placement/cold_planner.h"
#include "master/encoding/class_surveyor.h"
#include "master/encoding/encoding_throttle.h"
#include "metadata/queries/storage_scan.h"

namespace rackfs {

// Surveys the storage classes periodically, and creates and replaces cold stripes; see
// docs/design/cold-class.md. It does nothing until a directory has had a storage class.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: the arguments of its constructor
// must outlive it, and it must outlive its call.
class ColdEncoder {
 public:
  ColdEncoder(LeaderTerm& term, const MetadataState& state, const MasterSettings& settings,
              EncodingThrottle& throttle)
      : term_(term),
        context_(term.GetContext()),
        classes_(term.GetChunkClasses()),
        state_(state),
        settings_(settings),
        throttle_(throttle),
        jobs_(context_.runtime) {}

  // Returns after the end of the term.
  Task<> RunPasses();

 private:
  struct TeamPlans {
    ColdPlanner planner;
    // More chunks are expected, so narrow stripes would soon be replaced.
    bool is_growing = false;
    // A chunk that has waited long enough cannot be encoded just now.
    bool is_blocked = false;
  };
  using Teams = absl::btree_map<TeamId, TeamPlans>;

  // Runs beside the passes, because those wait for encoding jobs.
  Task<> RunSurveys();
  // Returns the code of new stripes, and records it or the reason for its absence for the status.
  std::optional<ColdCode> RefreshCode();
  Task<> RunPass(ClassSurvey survey, ColdCode code);
  // Returns nullopt if the stripe is gone or cannot be replaced now.
  std::optional<ColdPlan> ListOccupants(StripeId stripe_id) const;
  // Continues the scan for a limited time, so that sparse stripes get their turn during a long
  // conversion. Returns true if it has seen all files.
  Task<bool> PlanChunks(Teams& teams, ColdCode code);
  Task<> PlanRemainders(Teams& teams, ColdCode code, bool has_seen_all_files);
  // Returns the parity of `plans` in the unit of WritableSpace, or nullopt if they have to wait for
  // space.
  std::optional<uint64_t> AdmitParity(std::span<const ColdPlan> plans, const ColdCode& code);
  // Has the members of the dissolved stripes restored to three copies, if there is space for them.
  void PrepareRegrouping(const ColdPlanner::Regrouping& regrouping);
  // One job encodes all `plans`, and commits them together.
  Task<> StartJob(std::vector<ColdPlan> plans, ColdCode code);
  Task<> RunJob(std::vector<ColdPlan> plans, ColdCode code, EncodingThrottle::JobId job_id);
  // Encodes `plans`, which must outlive the call, and then commits them together with `commits`.
  Task<absl::Status> EncodePlans(std::span<const ColdPlan> plans, ColdCode code,
                                 EncodingThrottle::JobId job_id, TimePoint start_time,
                                 std::vector<proto::CommitStripe> commits);
  absl::StatusOr<std::vector<DiskList>> PlaceParity(const ColdPlan& plan, const ColdCode& code);

  LeaderTerm& term_;
  LeaderContext& context_;
  ChunkClasses& classes_;
  const MetadataState& state_;
  const MasterSettings& settings_;
  EncodingThrottle& throttle_;
  TaskGroup jobs_;
  // The latest survey, until a pass takes it.
  std::optional<ClassSurvey> survey_;
  // Present between two passes if the first has not reached the end of the files.
  std::optional<metadata::StorageScanner> scanner_;
  // The members of running jobs, and those in the planners of the current pass.
  absl::btree_set<ChunkId> running_chunk_ids_;
  absl::btree_set<ChunkId> planned_chunk_ids_;
};

}  // namespace rackfs
