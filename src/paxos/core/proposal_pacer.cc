#include "paxos/core/proposal_pacer.h"

#include <algorithm>

namespace rackfs::paxos {

Task<> ProposalPacer::WaitForGroup(bool is_concurrent) {
  const TimePoint now = runtime_.GetTime();
  if (now >= release_time_) {
    budget_time_ = std::clamp(budget_time_, now - kBurstGroupCount * interval_, now) + interval_;
    release_time_ = is_concurrent || group_size_ > 1 ? std::max(budget_time_, now) : now;
    group_size_ = 0;
  }
  ++group_size_;
  if (release_time_ == now && waiting_count_ == 0) co_return;
  ++waiting_count_;
  co_await runtime_.SleepUntil(release_time_);
  --waiting_count_;
}

}  // namespace rackfs::paxos
