#include "master/encoding/cold_stripe_scan.h"

#include "master/encoding/class_surveyor.h"

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr size_t kStripesPerStep = 32;

}  // namespace

Task<bool> WaitForSurvey(LeaderTerm& term, std::optional<TimePoint>& survey_time) {
  while (co_await term.GetContext().Sleep(kPollInterval)) {
    if (!term.GetContext().AllowsChanges() || term.GetChunkClasses().survey_time == survey_time)
      continue;
    survey_time = term.GetChunkClasses().survey_time;
    co_return true;
  }
  co_return false;
}

Task<> ScanColdStripes(LeaderContext& context, std::function<Task<>(StripeId)> visit_stripe) {
  const size_t shard_count = context.GetState().GetStripes().GetShards().GetPageCount();
  ScanPacer pacer(context);
  size_t stripe_count = 0;
  for (size_t index = 0; index < shard_count; ++index) {
    for (StripeId cursor = 0; context.IsActive();) {
      const auto& shard = context.GetState().GetStripes().GetShards().GetPage(index);
      const auto entry = shard.upper_bound(cursor);
      if (entry == shard.end()) break;
      cursor = entry->first;
      if (entry->second.IsCold() && !entry->second.IsPending()) co_await visit_stripe(cursor);
      if (++stripe_count % kStripesPerStep == 0) co_await pacer.EndStep();
    }
  }
}

}  // namespace rackfs
