#include "master/encoding/stripe_reclaimer.h"

#include <algorithm>
#include <climits>
#include <functional>
#include <ranges>
#include <utility>
#include <vector>

#include "common/metrics.h"
#include "master/encoding/encoding_job.h"
#include "master/encoding/encoding_throttle.h"
#include "master/encoding/stripe_release.h"

namespace rackfs {
namespace {

// The rest is for gc.deletion_delay, and for the repair that a removal may have to wait for.
constexpr Duration kRemovalAge = kMaxVacancyAge - 2 * 24h;

constexpr Duration kScanInterval = 250ms;
constexpr size_t kStripesPerSlice = 32;
constexpr size_t kMaxRemovalCount = 32;

// The heartbeats show freed space well within this time.
constexpr Duration kMinShortageDuration = 3s;
// A cluster without space frees this many chunks at a time, or one replica for each disk if that is
// more. The encoder then has the space for a replacement.
constexpr uint64_t kMinFreedChunkCount = 2 * kWritableSpaceDivisor * kStripeParityCount;
constexpr size_t kSampledDeletionCount = 64;

// True if full disks keep the cluster from accepting chunks, even if all silent servers return.
bool IsOutOfSpace(const DiskCatalog& catalog) {
  const auto accepts_chunks = [&](size_t rack_count, size_t zone_count) {
    return kStandardRedundancy.HasEnoughRacks(rack_count) &&
           RedundancyPolicy::HasEnoughZones(zone_count, catalog.GetZoneCount());
  };
  return accepts_chunks(catalog.GetRackInServiceCount(), catalog.GetZoneInServiceCount()) &&
         !accepts_chunks(catalog.GetRackWithSpaceCount(), catalog.GetZoneWithSpaceCount());
}

size_t CountVacantMembers(const LeaderContext& context, const Stripe& stripe) {
  return std::ranges::count(stripe.GetDataChunkIds(), kStripeOwner, [&](ChunkId chunk_id) {
    return context.GetChunks().GetOwner(chunk_id);
  });
}

// Includes the parity.
uint64_t CountVacantBytes(const LeaderContext& context, const Stripe& stripe) {
  uint64_t byte_count = 0;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    if (context.GetChunks().GetOwner(chunk_id) == kStripeOwner)
      byte_count += context.GetChunks().FindChunk(chunk_id)->length;
  }
  return byte_count;
}

class StripeReclaimer {
 public:
  StripeReclaimer(LeaderTerm& term, const absl::btree_set<StripeId>& owned_stripe_ids,
                  const MasterSettings& settings)
      : term_(term),
        context_(term.GetContext()),
        outages_(term.GetTracker().GetStripeOutages()),
        owned_stripe_ids_(owned_stripe_ids),
        settings_(settings),
        removals_(context_.runtime) {}

  Task<> ReclaimContinuously() {
    while (co_await context_.Sleep(kScanInterval)) {
      if (!context_.AllowsChanges()) continue;
      co_await AbortUnownedStripes();
      co_await RemoveOverdueStripes();
      co_await FreeSpace();
      co_await RemoveUndecodableStripes();
      co_await removals_.Join();
    }
  }

 private:
  const StripeTable& GetStripes() const { return context_.GetState().GetStripes(); }

  // The log can choose a StartStripe after its proposal has timed out and its job has ended.
  Task<> AbortUnownedStripes() {
    // A job learns the id of its stripe shortly after the command has been applied.
    const LogIndex settled_index =
        std::exchange(scan_log_index_, context_.master.GetLog().GetAppliedIndex());
    std::vector<StripeId> stripe_ids;
    for (const StripeId stripe_id : GetStripes().GetPendingStripeIds()) {
      if (stripe_id <= settled_index && !owned_stripe_ids_.contains(stripe_id))
        stripe_ids.push_back(stripe_id);
    }
    for (const StripeId stripe_id : stripe_ids) {
      removals_.Spawn(RemovePendingStripe(context_, stripe_id));
      co_await EndStripe();
    }
  }

  // Calls `visit_stripe` for the stripes with a vacancy, oldest first, until it returns false.
  Task<> VisitVacantStripes(std::function<bool(const Stripe&)> visit_stripe) {
    for (std::pair<int64_t, StripeId> cursor = {INT64_MIN, 0}; context_.IsActive();) {
      const auto entry = GetStripes().GetVacancies().upper_bound(cursor);
      if (entry == GetStripes().GetVacancies().end()) break;
      cursor = *entry;
      if (!visit_stripe(*GetStripes().FindStripe(cursor.second))) break;
      co_await EndStripe();
    }
  }

  Task<> RemoveOverdueStripes() {
    return VisitVacantStripes([this](const Stripe& stripe) {
      const bool is_overdue = GetVacancyAge(context_, stripe) >= kRemovalAge;
      if (!is_overdue && settings_.enable_parity) return false;
      if (is_overdue || HasExcessVacancy(context_, stripe)) StartRemoval(stripe);
      return true;
    });
  }

  // Without any space, a replacement can only follow the removal of a few stripes.
  Task<> FreeSpace() {
    const uint64_t target_bytes =
        settings_.chunk_bytes * std::max<uint64_t>(kMinFreedChunkCount * kReplicaCount,
                                                   context_.GetCatalog().GetDiskCount());
    uint64_t freed_bytes = target_bytes;
    if (context_.IsActive() && IsOutOfSpace(context_.GetCatalog()))
      freed_bytes = co_await EstimateDelayedBytes(target_bytes);
    if (freed_bytes >= target_bytes) shortage_start_time_ = context_.GetTime();
    if (context_.GetTime() - shortage_start_time_ < kMinShortageDuration) co_return;
    // The stripes with many vacancies free the most for the parity that they take away.
    for (const bool requires_excess : {true, false}) {
      const auto visit_stripe = [&](const Stripe& stripe) {
        if (freed_bytes >= target_bytes || !IsOutOfSpace(context_.GetCatalog())) return false;
        if (HasExcessVacancy(context_, stripe) == requires_excess && StartRemoval(stripe))
          freed_bytes += kReplicaCount * CountVacantBytes(context_, stripe);
        return true;
      };
      co_await VisitVacantStripes(visit_stripe);
    }
  }

  // Returns a lower bound of the bytes that only gc.deletion_delay keeps, up to about `max_bytes`.
  Task<uint64_t> EstimateDelayedBytes(uint64_t max_bytes) {
    uint64_t byte_count = 0;
    for (DiskIndex disk = 0; context_.IsActive() && disk < context_.GetCatalog().GetDiskCount() &&
                             byte_count < max_bytes;
         ++disk) {
      if (!context_.GetCatalog().GetDisk(disk).IsInService()) continue;
      for (const auto& [chunk_id, deletion] : context_.GetState().GetPendingDeletions(disk) |
                                                  std::views::take(kSampledDeletionCount)) {
        if (deletion.log_index > context_.deletion_delay_tracker.GetDueIndex())
          byte_count += deletion.length;
      }
      co_await EndStripe();
    }
    co_return byte_count;
  }

  Task<> RemoveUndecodableStripes() {
    for (std::pair<int, StripeId> cursor = {INT_MIN, 0}; context_.IsActive();) {
      const auto entry = outages_.GetMargins().upper_bound(cursor);
      if (entry == outages_.GetMargins().end() || entry->first >= 0) break;
      cursor = *entry;
      const Stripe* stripe = GetStripes().FindStripe(cursor.second);
      if (stripe != nullptr && IsUndecodable(*stripe)) StartRemoval(*stripe);
      co_await EndStripe();
    }
  }

  // True if the stripe could decode only after the return of dead servers, if at all.
  bool IsUndecodable(const Stripe& stripe) const {
    const auto is_lost = [&](ChunkId id) { return term_.GetTracker().IsChunkAbandoned(id); };
    return std::ranges::count_if(stripe.chunk_ids, is_lost) > stripe.parity_count;
  }

  // Returns false if the stripe has to stay. Files depend on a cold one, so it can only be
  // replaced.
  bool StartRemoval(const Stripe& stripe) {
    const Stripe* const stripes[] = {&stripe};
    if (stripe.IsCold() || stripe.IsPending() ||
        !PrepareRelease(term_, stripes, {}, /*allows_no_parity=*/true).ok()) {
      return false;
    }
    removals_.Spawn(RemoveStripe(stripe.stripe_id));
    return true;
  }

  Task<> EndStripe() {
    co_await removals_.WaitForCapacity(kMaxRemovalCount);
    if (++examined_count_ % kStripesPerSlice == 0) co_await context_.EndSlice();
  }

  Task<> RemoveStripe(StripeId stripe_id) {
    static auto& removals = GetCounter("rackfs_master_removed_stripes_total",
                                       "Stripes that were removed without a replacement");
    if (!co_await RemoveCommittedStripe(term_, settings_, stripe_id, /*allows_no_parity=*/true))
      co_return;
    removals.Increment();
    term_.GetEncodingState().is_pass_requested = true;
  }

  LeaderTerm& term_;
  LeaderContext& context_;
  const StripeOutages& outages_;
  const absl::btree_set<StripeId>& owned_stripe_ids_;
  const MasterSettings& settings_;
  TaskGroup removals_;
  size_t examined_count_ = 0;
  // Since then, the cluster has been out of space, and too little has awaited its deletion.
  TimePoint shortage_start_time_ = context_.GetTime();
  // The applied index at the start of the latest scan.
  LogIndex scan_log_index_ = 0;
};

}  // namespace

Duration GetVacancyAge(const LeaderContext& context, const Stripe& stripe) {
  if (!stripe.vacancy_unix_ms) return 0s;
  return std::chrono::milliseconds(
      std::clamp<int64_t>(context.liveness.GetClusterTimeMs() - *stripe.vacancy_unix_ms, 0,
                          ToMilliseconds(kMaxVacancyAge)));
}

bool HasExcessVacancy(const LeaderContext& context, const Stripe& stripe) {
  if (!stripe.vacancy_unix_ms) return false;
  return IsReplacementDue(stripe.GetDataChunkIds().size(), CountVacantMembers(context, stripe),
                          GetVacancyAge(context, stripe));
}

Task<> ReclaimStripes(LeaderTerm& term, const absl::btree_set<StripeId>& owned_stripe_ids,
                      const MasterSettings& settings) {
  StripeReclaimer reclaimer(term, owned_stripe_ids, settings);
  co_await reclaimer.ReclaimContinuously();
}

}  // namespace rackfs
