#include "master/encoding/stripe_reclaimer.h"

#include <algorithm>
#include <climits>
#include <utility>
#include <vector>

#include "common/metrics.h"
#include "master/encoding/encoding_job.h"
#include "master/encoding/stripe_placement.h"

namespace rackfs {
namespace {

// The rest is for gc.deletion_delay, and for the repair that a removal may have to wait for.
constexpr Duration kRemovalAge = kMaxVacancyAge - 2 * 24h;

constexpr Duration kScanInterval = 250ms;
constexpr size_t kStripesPerSlice = 32;
constexpr size_t kMaxRemovalCount = 32;

// True if the disks have confirmed that they lack every replica, as after a restore of the masters.
bool IsDeletedEverywhere(const LeaderContext& context, ChunkId chunk_id) {
  return std::ranges::all_of(context.GetChunks().GetReplicas(chunk_id), [](const Replica& replica) {
    return replica.state == ReplicaState::kMissing;
  });
}

size_t CountVacantMembers(const LeaderContext& context, const Stripe& stripe) {
  return std::ranges::count(stripe.GetDataChunkIds(), kStripeOwner, [&](ChunkId chunk_id) {
    return context.GetChunks().GetOwner(chunk_id);
  });
}

class StripeReclaimer {
 public:
  StripeReclaimer(LeaderTerm& term, const absl::btree_set<StripeId>& owned_stripe_ids,
                  bool is_encoding_enabled)
      : term_(term),
        context_(term.GetContext()),
        outages_(term.GetTracker().GetStripeOutages()),
        owned_stripe_ids_(owned_stripe_ids),
        is_encoding_enabled_(is_encoding_enabled),
        removals_(context_.runtime) {}

  Task<> ReclaimContinuously() {
    while (co_await context_.Sleep(kScanInterval)) {
      if (!context_.AllowsChanges()) continue;
      co_await AbortUnownedStripes();
      co_await RemoveVacantStripes();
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

  Task<> RemoveVacantStripes() {
    if (GetStripes().GetVacancies().empty()) co_return;
    const bool is_nearly_full = term_.GetWritableSpace().is_nearly_full;
    const bool has_enough_servers =
        term_.GetStripeSpreads().GetCapacity().ChooseShape().has_value();
    for (std::pair<int64_t, StripeId> cursor = {INT64_MIN, 0}; context_.IsActive();) {
      const auto entry = GetStripes().GetVacancies().upper_bound(cursor);
      if (entry == GetStripes().GetVacancies().end()) break;
      cursor = *entry;
      const Stripe& stripe = *GetStripes().FindStripe(cursor.second);
      const bool is_urgent = is_nearly_full || GetVacancyAge(context_, stripe) >= kRemovalAge;
      if (!is_urgent && is_encoding_enabled_ && has_enough_servers) break;
      // Files depend on it, so it can only be replaced.
      if (stripe.IsCold()) {
        co_await EndStripe();
        continue;
      }
      // Servers may return, so a cluster that has lost too many keeps most of its parity.
      const bool is_wasteful = is_encoding_enabled_ ? 2 * CountVacantMembers(context_, stripe) >=
                                                          stripe.GetDataChunkIds().size()
                                                    : HasExcessVacancy(context_, stripe);
      if ((is_urgent || is_wasteful) && !IsNeededForDecoding(stripe)) {
        removals_.Spawn(RemoveStripe(stripe.stripe_id));
      }
      co_await EndStripe();
    }
  }

  Task<> RemoveUndecodableStripes() {
    for (std::pair<int, StripeId> cursor = {INT_MIN, 0}; context_.IsActive();) {
      const auto entry = outages_.GetMargins().upper_bound(cursor);
      if (entry == outages_.GetMargins().end() || entry->first >= 0) break;
      cursor = *entry;
      const Stripe* stripe = GetStripes().FindStripe(cursor.second);
      if (stripe != nullptr && !stripe->IsCold() && IsUseless(*stripe))
        removals_.Spawn(RemoveStripe(stripe->stripe_id));
      co_await EndStripe();
    }
  }

  // True if the stripe can never decode again, or could only after the return of dead servers and
  // no file waits for that.
  bool IsUseless(const Stripe& stripe) const {
    const auto exceeds_parity = [&](const auto& predicate) {
      return std::ranges::count_if(stripe.chunk_ids, predicate) > stripe.parity_count;
    };
    if (!exceeds_parity(
            [&](ChunkId id) { return term_.GetTracker().GetLostChunkIds().contains(id); }))
      return false;
    return !IsNeededForDecoding(stripe) ||
           exceeds_parity([&](ChunkId id) { return IsDeletedEverywhere(context_, id); });
  }

  // True if a file depends on the stripe, or would after one more failure.
  bool IsNeededForDecoding(const Stripe& stripe) const {
    return !stripe.IsPending() && std::ranges::any_of(stripe.GetDataChunkIds(), [&](ChunkId id) {
      return context_.GetChunks().FindChunk(id)->referenced_bytes > 0 &&
             RedundancyPolicy::CountToleratedFailures(
                 context_.GetCatalog().GetSpread(ListGoodDisks(context_, id))) <= 0;
    });
  }

  Task<> EndStripe() {
    co_await removals_.WaitForCapacity(kMaxRemovalCount);
    if (++examined_count_ % kStripesPerSlice == 0) co_await context_.EndSlice();
  }

  Task<> RemoveStripe(StripeId stripe_id) {
    static auto& removals = GetCounter("rackfs_master_removed_stripes_total",
                                       "Stripes that were removed without a replacement");
    proto::ClusterCommand command;
    command.mutable_remove_stripe()->set_stripe_id(stripe_id);
    if ((co_await context_.Propose(std::move(command))).ok()) removals.Increment();
  }

  LeaderTerm& term_;
  LeaderContext& context_;
  const StripeOutages& outages_;
  const absl::btree_set<StripeId>& owned_stripe_ids_;
  const bool is_encoding_enabled_;
  TaskGroup removals_;
  size_t examined_count_ = 0;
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
                      bool is_encoding_enabled) {
  StripeReclaimer reclaimer(term, owned_stripe_ids, is_encoding_enabled);
  co_await reclaimer.ReclaimContinuously();
}

}  // namespace rackfs
