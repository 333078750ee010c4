#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/control/leader_term.h"
#include "master/control/placement/cold_code.h"
#include "master/master_options.h"
#include "metadata/metadata_state.h"

namespace rackfs {

// A committed cold stripe with free positions.
struct SparseStripe {
  StripeId stripe_id = 0;
  // The fraction of its space that a full stripe would not take.
  double wasted_fraction = 0;
  uint64_t wasted_bytes = 0;
  // It has members that no longer need it.
  bool has_vacancy = false;
};

// What one survey has found.
struct ClassSurvey {
  // By team, the stripes that are to be replaced.
  absl::btree_map<TeamId, std::vector<SparseStripe>> sparse_stripes;
  bool has_chunks_to_encode = false;
};

// Separates the steps of a scan, so that it takes about a tenth of the event loop.
class ScanPacer {
 public:
  explicit ScanPacer(LeaderContext& context) : context_(context) {}

  // Returns LeaderContext::IsActive().
  Task<bool> EndStep();

 private:
  LeaderContext& context_;
  size_t step_count_ = 0;
};

// True if the chunk is to get a cold stripe once its team has enough such chunks.
bool IsColdCandidate(LeaderTerm& term, ChunkId chunk_id);

// True if the existing chunk is to stay in its cold stripe.
bool OccupiesColdStripe(LeaderTerm& term, ChunkId chunk_id);

// False for a chunk that is deleted, stays in or awaits a cold stripe, or still has the copy count
// one.
bool NeedsStandardStripe(LeaderTerm& term, ChunkId chunk_id);

// Compares the storage rules with the stored state; see docs/design/cold-class.md. It fills the
// ChunkClasses of the term, removes the stripes that no chunk needs, and moves the replicas that
// keep a cold stripe from its spread.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: the arguments of its constructor
// must outlive it, and it must outlive its call.
class ClassSurveyor {
 public:
  ClassSurveyor(LeaderTerm& term, const MetadataState& state, const MasterSettings& settings)
      : term_(term),
        context_(term.GetContext()),
        classes_(term.GetChunkClasses()),
        state_(state),
        settings_(settings),
        pacer_(context_),
        topology_(
            context_.GetCatalog(), [](DiskIndex) { return false; }, /*merges_hosts=*/false),
        host_topology_(context_.GetCatalog()),
        removals_(context_.runtime) {}

  // Call it once. `code` is absent while no stripes are created. The result is incomplete if the
  // term has ended.
  Task<ClassSurvey> RunSurvey(std::optional<ColdCode> code);

 private:
  struct TeamSpace {
    uint64_t needed_bytes = 0;
    uint64_t wasted_bytes = 0;
    // A heap of the sparsest.
    std::vector<SparseStripe> stripes;
    // A regrouping of some of its stripes is under way.
    bool is_regrouping = false;
  };

  Task<> ScanFiles();
  Task<> CountChunks();
  Task<> ExamineStripes();
  bool PredatesZones(const Stripe& stripe) const {
    return stripe.IsCold() && stripe.max_members_per_zone == 0 && topology_.HasZones();
  }
  bool FitsCluster(const Stripe& stripe) const;
  void ExamineStandardStripe(const Stripe& stripe);
  void ExamineColdStripe(const Stripe& stripe);
  // Records the members that are left, and returns true, if too few are for decoding.
  bool RecordEndangeredMembers(const Stripe& stripe);
  // Counts the members of the cold `stripe` that are not `occupant_ids`, and cannot leave it yet.
  void RecordLeavingMembers(const Stripe& stripe, const absl::btree_set<ChunkId>& occupant_ids);
  void MeasureSpace(const Stripe& stripe, size_t occupied_count, TeamId team_id);
  void RequestMoves(const Stripe& stripe);
  void SelectSparseStripes();
  Task<> RemoveStripe(StripeId stripe_id, bool allows_no_parity);

  LeaderTerm& term_;
  LeaderContext& context_;
  ChunkClasses& classes_;
  const MetadataState& state_;
  const MasterSettings& settings_;
  ScanPacer pacer_;
  // These count chunkservers and hosts.
  const ColdTopology topology_;
  const ColdTopology host_topology_;
  TaskGroup removals_;
  std::optional<ColdCode> code_;
  ClassSurvey survey_;
  proto::ColdStatus status_;
  absl::btree_map<TeamId, TeamSpace> team_spaces_;
  absl::btree_set<StripeId> vacated_stripe_ids_;
  absl::btree_set<ChunkId> endangered_chunk_ids_;
  absl::btree_set<ChunkId> restored_chunk_ids_;
  // A chunk that returns to the standard class still lacks copies.
  bool is_restoring_copies_ = false;
};

}  // namespace rackfs
