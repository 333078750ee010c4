#include "master/control/repair/chunk_assessment.h"

#include <algorithm>
#include <iterator>
#include <vector>

namespace rackfs {
namespace {

// Covers all choices among eight replicas.
constexpr size_t kMaxTrimChoiceCount = 64;

class Assessor {
 public:
  Assessor(const ChunkCopies& copies, std::span<const DiskView> disks, const RepairHistory& history,
           std::optional<ReplicaMove> move, const DiskList& unlisted_disks)
      : replicas_(copies.replicas),
        policy_(copies.policy),
        choose_kept_disks_(copies.choose_kept_disks),
        disks_(disks),
        history_(history),
        move_(move),
        unlisted_disks_(unlisted_disks) {}

  ChunkAssessment Assess() const {
    ChunkAssessment assessment = {.request = PlanNextStep()};
    const CopySpread healthy_spread = GetSpread(SelectGoodDisks(DiskCondition::kHealthy));
    const int tolerated_count = RedundancyPolicy::CountToleratedFailures(healthy_spread);
    if (policy_.IsSatisfied(healthy_spread)) {
      const bool is_trimmed =
          assessment.request && assessment.request->priority == RepairPriority::kTrim;
      assessment.redundancy = is_trimmed ? Redundancy::kSurplus : Redundancy::kFull;
    } else if (tolerated_count >= 0 && IsRestoringCopies()) {
      assessment.redundancy = Redundancy::kFull;
    } else if (tolerated_count >= 0) {
      assessment.redundancy =
          policy_.IsEndangered(healthy_spread) ? Redundancy::kOneRack : Redundancy::kTwoRacks;
    } else if (std::ranges::any_of(SelectGoodDisks(DiskCondition::kSuspect),
                                   [&](DiskIndex disk) { return disks_[disk].is_reconciling; })) {
      assessment.redundancy = Redundancy::kReconciling;
    } else {
      assessment.redundancy = IsLost() ? Redundancy::kLost : Redundancy::kNoLiveRack;
    }
    return assessment;
  }

  // Keeps the oldest replicas, which restores the original copyset when a server returns,
  // unless that server is flapping.
  std::optional<RepairRequest> PlanVerification() const {
    DiskList candidates = SelectGoodDisks(DiskCondition::kHealthy, /*excludes_draining=*/true);
    const auto move_to_end = [&](DiskIndex disk) {
      auto* candidate = std::ranges::find(candidates, disk);
      if (candidate != candidates.end()) std::rotate(candidate, candidate + 1, candidates.end());
    };
    for (const Replica& replica : replicas_) {
      if (disks_[replica.disk_index].is_flapping) move_to_end(replica.disk_index);
    }
    // Last, because a move that keeps its source is repeated.
    if (move_) move_to_end(move_->source);
    RepairRequest request = {.priority = RepairPriority::kTrim,
                             .sources = SelectIndependentDisks(candidates),
                             .needs_all_sources = true,
                             .expiry_count = history_.expiry_count};
    if (!HasAllCopies(request.sources)) return std::nullopt;
    request.sources.resize(policy_.GetCopyCount());
    if (choose_kept_disks_ && policy_.HasSurplus(candidates.size())) {
      request.sources = choose_kept_disks_(ListEquivalentChoices(request.sources, candidates));
    }
    std::ranges::sort(request.sources);
    return request;
  }

 private:
  // Returns the disks, in list order, for which `predicate(state, view)` holds.
  template <typename Predicate>
  DiskList SelectDisks(Predicate predicate) const {
    DiskList selection;
    for (const Replica& replica : replicas_) {
      if (predicate(ReplicaState{replica.state}, disks_[replica.disk_index])) {
        selection.push_back(DiskIndex{replica.disk_index});
      }
    }
    return selection;
  }

  DiskList SelectGoodDisks(DiskCondition worst_condition, bool excludes_draining = false) const {
    return SelectDisks([&](ReplicaState state, const DiskView& view) {
      return state == ReplicaState::kGood && view.condition <= worst_condition &&
             !(excludes_draining && view.is_draining);
    });
  }

  CopySpread GetSpread(const DiskList& selection) const { return ComputeSpread(selection, disks_); }

  bool HasAllCopies(const DiskList& selection) const {
    return policy_.IsSatisfied(GetSpread(selection));
  }

  bool HasGoodReplica(DiskCondition worst_condition) const {
    return !SelectGoodDisks(worst_condition).empty();
  }

  // Returns the first candidate of each zone, followed by the first of each further rack.
  DiskList SelectIndependentDisks(const DiskList& candidates) const {
    DiskList selection;
    CopySpread spread;
    for (const bool requires_new_zone : {true, false}) {
      for (const DiskIndex disk : candidates) {
        const FailureDomain domain = disks_[disk].GetDomain();
        if (!RedundancyPolicy::AllowsCopy(spread, domain, requires_new_zone)) continue;
        spread.AddCopy(domain);
        selection.push_back(disk);
      }
    }
    return selection;
  }

  // Returns `selection`, followed by subsets of `candidates` in as many racks and zones.
  std::vector<DiskList> ListEquivalentChoices(const DiskList& selection,
                                              const DiskList& candidates) const {
    std::vector<DiskList> choices = {selection};
    std::vector<uint8_t> is_chosen(candidates.size());
    std::fill_n(is_chosen.begin(), selection.size(), 1);
    do {
      DiskList choice;
      for (size_t index = 0; index < candidates.size(); ++index) {
        if (is_chosen[index] != 0) choice.push_back(candidates[index]);
      }
      if (HasAllCopies(choice) &&
          GetSpread(choice).GetZoneCount() >= GetSpread(selection).GetZoneCount()) {
        choices.push_back(std::move(choice));
      }
    } while (choices.size() < kMaxTrimChoiceCount &&
             std::ranges::prev_permutation(is_chosen).found);
    return choices;
  }

  DiskList SelectReliableDisks(DiskCondition worst_condition) const {
    return SelectDisks([&](ReplicaState state, const DiskView& view) {
      return state == ReplicaState::kGood && view.condition <= worst_condition &&
             !view.is_evacuated;
    });
  }

  // Any other chunk lists its lost replicas until they have been replaced.
  bool IsRestoringCopies() const {
    return replicas_.size() < policy_.GetCopyCount() && policy_.HasSafeMargin() &&
           SelectReliableDisks(DiskCondition::kSuspect).size() == replicas_.size();
  }

  bool IsLost() const {
    if (HasGoodReplica(DiskCondition::kOverdue)) return false;
    const DiskList damaged_disks = SelectDisks([](ReplicaState state, const DiskView& view) {
      return state == ReplicaState::kDamaged && view.condition < DiskCondition::kDead;
    });
    const bool has_tried_all = std::ranges::all_of(
        damaged_disks, [&](DiskIndex disk) { return disks_[disk].is_reachable; });
    return damaged_disks.empty() || (has_tried_all && history_.has_unreadable_block);
  }

  std::optional<RepairRequest> PlanNextStep() const {
    const DiskList kept_disks =
        SelectGoodDisks(DiskCondition::kOverdue, /*excludes_draining=*/true);
    if (IsRestoringCopies()) return PlanCopy(RepairPriority::kRebalance, kept_disks);
    if (policy_.IsEndangered(GetSpread(SelectReliableDisks(DiskCondition::kSuspect)))) {
      return PlanCopy(RepairPriority::kLastReplica, kept_disks);
    }
    if (!HasAllCopies(SelectReliableDisks(DiskCondition::kOverdue))) {
      return PlanCopy(RepairPriority::kRepair, kept_disks);
    }
    if (!HasAllCopies(kept_disks)) {
      return PlanCopy(RepairPriority::kDrain, kept_disks);
    }
    if (policy_.HasSurplus(replicas_.size())) {
      // The spread of a stripe cannot wait until the dead replica of a repaired member expires.
      std::optional<RepairRequest> trim = PlanTrim();
      if (trim || policy_.HasSurplus(kept_disks.size())) return trim;
    }
    return move_ ? PlanMove(kept_disks) : std::nullopt;
  }

  std::optional<RepairRequest> PlanCopy(RepairPriority priority, DiskList kept_disks) const {
    RepairRequest request = {
        .priority = priority,
        .sources = SelectGoodDisks(DiskCondition::kHealthy),
        .expects_slow_sources = history_.expects_slow_sources,
        .expiry_count = history_.expiry_count,
        .kept_disks = std::move(kept_disks),
        .avoided_destination = history_.failed_destination,
        .failure_count = history_.failed_destination ? history_.failure_count : 0};
    request.failed_source = history_.failed_source;
    if (request.sources.empty() || history_.has_unreadable_block || history_.failure_count >= 2) {
      // Includes replicas marked missing: a transient fault may have hidden them.
      request.needs_all_sources = true;
      request.sources = SelectDisks(
          [](ReplicaState /*state*/, const DiskView& view) { return view.IsReadable(); });
      std::ranges::copy_if(
          unlisted_disks_, std::back_inserter(request.sources), [&](DiskIndex disk) {
            return disks_[disk].IsReadable() && std::ranges::count(request.sources, disk) == 0;
          });
      if (history_.failure_count % 2 == 1) RemoveFailingSources(request.sources);
    } else if (const auto* source = std::ranges::find(request.sources, history_.failed_source);
               source != request.sources.end() && request.sources.size() > 1) {
      request.sources.erase(source);
    }
    if (request.sources.empty()) return std::nullopt;
    if (history_.allows_partial_copy) PlanPartialCopy(request);
    const bool is_exhausted =
        request.allows_partial_copy ? history_.has_failed_partial_copy : history_.has_failed_merge;
    if (is_exhausted && !HasGoodReplica(DiskCondition::kHealthy)) {
      request.priority = RepairPriority::kLostChunk;
    }

    // Repair in place preserves the copyset and reuses intact blocks. Every third attempt tries
    // another disk, unless the sources are at fault.
    // Damaged replicas come first: after a restore, they can hold bytes of a later backup.
    DiskList bad_disks;
    for (const ReplicaState bad_state : {ReplicaState::kDamaged, ReplicaState::kMissing}) {
      std::ranges::copy(SelectDisks([&](ReplicaState state, const DiskView& view) {
                          return state == bad_state && view.IsInService();
                        }),
                        std::back_inserter(bad_disks));
    }
    const auto is_rack_taken = [&](DiskIndex disk) {
      return GetSpread(request.kept_disks).HasRack(disks_[disk].rack);
    };
    bad_disks.erase(std::ranges::remove_if(bad_disks, is_rack_taken).begin(), bad_disks.end());
    if (!bad_disks.empty()) {
      request.in_place_destination = bad_disks[history_.failure_count % bad_disks.size()];
      request.has_in_place_file = std::ranges::any_of(replicas_, [&](const Replica& replica) {
        return replica.disk_index == *request.in_place_destination &&
               replica.state == ReplicaState::kDamaged;
      });
    }
    if (history_.failure_count % 3 != 2 || !history_.failed_destination) {
      request.preferred_destination = request.in_place_destination;
    }
    std::ranges::sort(request.sources);
    std::ranges::sort(request.kept_disks);
    return request;
  }

  // A source that does not answer may have the blocks that the others lack, so an attempt that
  // includes it stores no partial copy.
  void RemoveFailingSources(DiskList& sources) const {
    const auto is_failing = [&](DiskIndex disk) {
      return disks_[disk].is_evacuated && disks_[disk].condition != DiskCondition::kHealthy;
    };
    if (std::ranges::all_of(sources, is_failing)) return;
    sources.erase(std::ranges::remove_if(sources, is_failing).begin(), sources.end());
  }

  // While no replica is whole, damaged ones are kept until they are in three racks.
  void PlanPartialCopy(RepairRequest& request) const {
    if (HasGoodReplica(DiskCondition::kHealthy)) return;
    DiskList holders = SelectDisks([](ReplicaState state, const DiskView& view) {
      return state != ReplicaState::kMissing && view.IsMember();
    });
    DiskList updatable_holders;
    std::ranges::copy_if(holders, std::back_inserter(updatable_holders), [&](DiskIndex disk) {
      return std::ranges::count(history_.full_holders, disk) == 0;
    });
    request.allows_partial_update = HasAllCopies(updatable_holders);
    if (request.allows_partial_update) return;
    request.allows_partial_copy = true;
    request.kept_disks = std::move(holders);
  }

  std::optional<RepairRequest> PlanTrim() const {
    std::optional<RepairRequest> verification = PlanVerification();
    if (!verification) return std::nullopt;
    RepairRequest request = *std::move(verification);
    const DiskList removable_disks = SelectDisks([](ReplicaState /*state*/, const DiskView& view) {
      return view.condition == DiskCondition::kHealthy ||
             view.condition == DiskCondition::kExpired || view.is_draining;
    });
    for (const DiskIndex disk : removable_disks) {
      if (!std::ranges::binary_search(request.sources, disk)) request.trimmed_disks.push_back(disk);
    }
    if (request.trimmed_disks.empty()) return std::nullopt;
    return request;
  }

  std::optional<RepairRequest> PlanMove(DiskList kept_disks) const {
    // The copy has replaced a replica that has died meanwhile, so the source must stay.
    if (std::ranges::count(kept_disks, move_->destination) > 0) return std::nullopt;
    const auto* source = std::ranges::find(kept_disks, move_->source);
    if (source == kept_disks.end() || !HasAllCopies(SelectGoodDisks(DiskCondition::kHealthy))) {
      return std::nullopt;
    }
    kept_disks.erase(source);
    std::optional<RepairRequest> request = PlanCopy(RepairPriority::kRebalance, kept_disks);
    request->preferred_destination = move_->destination;
    return request;
  }

  const ReplicaList& replicas_;
  const RedundancyPolicy policy_;
  const decltype(ChunkCopies::choose_kept_disks)& choose_kept_disks_;
  const std::span<const DiskView> disks_;
  const RepairHistory& history_;
  const std::optional<ReplicaMove> move_;
  const DiskList& unlisted_disks_;
};

}  // namespace

ChunkCopies GetChunkCopies(const ChunkTable& chunks, ChunkId chunk_id, int cold_margin) {
  return {chunks.GetReplicas(chunk_id),
          RedundancyPolicy(chunks.FindChunk(chunk_id)->GetCopyCount(), cold_margin)};
}

bool IsFullyReplicated(const ChunkCopies& copies, std::span<const DiskView> disks) {
  CopySpread spread;
  for (const Replica& replica : copies.replicas) {
    const DiskView& view = disks[replica.disk_index];
    if (replica.state != ReplicaState::kGood || !view.IsInService()) return false;
    spread.AddCopy(view.GetDomain());
  }
  return copies.policy.IsSatisfied(spread) && !copies.policy.HasSurplus(copies.replicas.size());
}

ChunkAssessment AssessChunk(const ChunkCopies& copies, std::span<const DiskView> disks,
                            const RepairHistory& history, std::optional<ReplicaMove> move,
                            const DiskList& unlisted_disks) {
  if (!move && IsFullyReplicated(copies, disks)) return {};
  return Assessor(copies, disks, history, move, unlisted_disks).Assess();
}

std::optional<RepairRequest> PlanVerification(const ChunkCopies& copies,
                                              std::span<const DiskView> disks,
                                              const RepairHistory& history) {
  return Assessor(copies, disks, history, std::nullopt, {}).PlanVerification();
}

}  // namespace rackfs
