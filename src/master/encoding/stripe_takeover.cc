#include "master/encoding/stripe_takeover.h"

#include <algorithm>

#include "master/encoding/encoding_job.h"
#include "master/encoding/stripe_release.h"
#include "metadata/cluster/release_checks.h"

namespace rackfs {
namespace {

constexpr size_t kMaxRemovalCount = 64;
// The requests of the earlier leader have no reservation in this term, and end within this part of
// parity.interval. No new job starts earlier either.
constexpr int kDelayDivisor = 10;

// The plan of a cold stripe, and that of one part of a divided stripe, is not in the log.
bool CanResumeStripe(LeaderTerm& term, const Stripe& stripe) {
  const ClusterState& state = term.GetContext().GetState();
  if (stripe.IsCold() || !state.GetChunks().WasIssued(stripe.chunk_ids.back(), state.GetEpoch()))
    return false;
  const absl::btree_set<ChunkId> chunk_ids(stripe.GetDataChunkIds().begin(),
                                           stripe.GetDataChunkIds().end());
  return PrepareRelease(term, ListReplacedStripes(state, stripe.storage_class, chunk_ids),
                        chunk_ids)
      .ok();
}

Task<> RunResumedJob(LeaderTerm& term, const MasterSettings& settings, EncodingThrottle& throttle,
                     EncodingThrottle::JobId job_id, StripeId stripe_id, TimePoint start_time) {
  LeaderContext& context = term.GetContext();
  co_await context.Sleep(start_time - context.GetTime());
  co_await context.EndSlice();
  EncodingJob job(term, throttle, job_id, {.commit_stripe = [&](proto::CommitStripe commit) {
                    return CommitStripes(term, settings, {std::move(commit)});
                  }});
  (co_await job.ResumeStripe(stripe_id)).IgnoreError();
  throttle.RemoveJob(job_id);
}

}  // namespace

Task<> TakeOverPendingStripes(LeaderTerm& term, const MasterSettings& settings,
                              EncodingThrottle& throttle, TaskGroup& tasks) {
  LeaderContext& context = term.GetContext();
  const TimePoint start_time = context.GetTime() + settings.parity_interval / kDelayDivisor;
  const absl::btree_set<StripeId> pending_ids =
      context.GetState().GetStripes().GetPendingStripeIds();
  TaskGroup removals(context.runtime);
  for (const StripeId stripe_id : pending_ids) {
    co_await removals.WaitForCapacity(kMaxRemovalCount);
    if (!co_await context.EndSlice()) break;
    const Stripe* stripe = context.GetState().GetStripes().FindStripe(stripe_id);
    if (stripe == nullptr) continue;
    if (!settings.enable_parity || !CanResumeStripe(term, *stripe)) {
      removals.Spawn(RemovePendingStripe(context, stripe_id));
      continue;
    }
    throttle.GetOwnedStripeIds().insert(stripe_id);
    const bool has_new_chunk = std::ranges::any_of(stripe->GetDataChunkIds(), [&](ChunkId id) {
      return context.GetState().GetStripes().FindCommittedStripe(id) == nullptr;
    });
    const EncodingThrottle::JobId job_id =
        throttle.AddJob(stripe->parity_count * GetParityLength(context.GetChunks(), *stripe),
                        stripe->GetDataChunkIds().size(), has_new_chunk);
    tasks.Spawn(RunResumedJob(term, settings, throttle, job_id, stripe_id, start_time));
  }
  co_await removals.Join();
}

}  // namespace rackfs
