#include "master/encoding/retired_stripe_spreader.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <vector>

#include "master/encoding/class_surveyor.h"

namespace rackfs {
namespace {

constexpr int kPassesPerInterval = 10;
// A pass moves one member of a stripe, so the next one follows soon.
constexpr Duration kBusyPassInterval = 1s;
constexpr size_t kStripesPerStep = 8;
constexpr size_t kMaxMoveCount = 256;

// False while a member is repaired or moved, because two moves could choose the same position.
bool NeedsMove(LeaderTerm& term, const Stripe& stripe) {
  const LeaderContext& context = term.GetContext();
  if (!term.GetStripeSpreads().IsRetiredStripeNeeded(stripe)) return false;
  ColdLayout layout(context.GetCatalog(), stripe);
  std::vector<ServerSet> server_sets;
  bool is_crowded = false;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    if (context.GetChunks().FindChunk(chunk_id) == nullptr) continue;
    if (!term.GetTracker().IsChunkMovable(chunk_id)) return false;
    const DiskList disks = ListGoodDisks(context, chunk_id);
    if (stripe.IsCold()) {
      is_crowded |= !layout.AddMember(disks);
    } else {
      server_sets.push_back(GetServerSet(context.GetCatalog(), disks));
    }
  }
  return is_crowded || MeasureStripeSpread(server_sets) == StripeSpread::kNone;
}

// Returns true if the member exceeds the limits of `stripe`, and a move within them is requested.
bool RequestMemberMove(LeaderTerm& term, const Stripe& stripe, ChunkId chunk_id) {
  const LeaderContext& context = term.GetContext();
  const DiskCatalog& catalog = context.GetCatalog();
  StripeSpreadTracker& spreads = term.GetStripeSpreads();
  if (context.GetChunks().FindChunk(chunk_id) == nullptr ||
      !term.GetTracker().IsChunkMovable(chunk_id)) {
    return false;
  }
  const DiskList disks = ListGoodDisks(context, chunk_id);
  if (spreads.RateMember(stripe, chunk_id, disks) != StripeSpread::kNone) return false;
  for (const DiskIndex source : disks) {
    DiskList kept_disks = disks;
    kept_disks.erase(std::ranges::find(kept_disks, source));
    for (const DiskIndex destination : spreads.SampleWritableDisks()) {
      DiskList new_disks = kept_disks;
      new_disks.push_back(destination);
      if (catalog.GetDisk(destination).is_slow ||
          catalog.GetSpread(kept_disks).HasRack(catalog.GetDisk(destination).rack) ||
          !catalog.KeepsZones(kept_disks, source, destination) ||
          spreads.RateMember(stripe, chunk_id, new_disks) == StripeSpread::kNone ||
          !spreads.KeepsSpread(chunk_id, kept_disks, destination)) {
        continue;
      }
      term.GetTracker().RequestMove(chunk_id, {source, destination});
      spreads.RecordCopy(chunk_id, destination);
      return true;
    }
  }
  return false;
}

// Returns true if it has requested a move.
Task<bool> RunPass(LeaderTerm& term) {
  LeaderContext& context = term.GetContext();
  ScanPacer pacer(context);
  bool has_moves = false;
  size_t stripe_count = 0;
  for (StripeId cursor = 0;
       context.IsActive() && term.GetTracker().GetMoves().size() < kMaxMoveCount;) {
    const RetiredStripes::StripeMap& stripes = context.GetState().GetRetiredStripes().GetStripes();
    const auto entry = stripes.upper_bound(cursor);
    if (entry == stripes.end()) break;
    cursor = entry->first;
    const std::shared_ptr<const Stripe> stripe = entry->second;
    // The parity goes first, because no other stripe restricts it.
    if (NeedsMove(term, *stripe)) {
      for (const ChunkId chunk_id : std::views::reverse(stripe->chunk_ids)) {
        if (!co_await pacer.EndStep()) co_return false;
        if (!RequestMemberMove(term, *stripe, chunk_id)) continue;
        has_moves = true;
        break;
      }
    }
    if (++stripe_count % kStripesPerStep == 0) co_await pacer.EndStep();
  }
  co_return has_moves;
}

}  // namespace

Task<> SpreadRetiredStripes(LeaderTerm& term, const MasterSettings& settings) {
  LeaderContext& context = term.GetContext();
  for (TimePoint pass_time = context.GetTime(); co_await context.Sleep(kBusyPassInterval);) {
    const TimePoint start_time = context.GetTime();
    if (start_time < pass_time || !context.AllowsChanges()) continue;
    const bool has_moves = co_await RunPass(term);
    const Duration interval = has_moves ? 0s : settings.parity_interval / kPassesPerInterval;
    pass_time = context.GetTime() + std::max(interval, context.GetTime() - start_time);
  }
}

}  // namespace rackfs
