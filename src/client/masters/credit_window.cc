#include "client/masters/credit_window.h"

#include <algorithm>

namespace rackfs {

void CreditWindow::Releaser::operator()(CreditWindow* window) const {
  window->used_count_ -= count;
  window->completion_rate_.AddAmount(window->runtime_.GetTime(), static_cast<double>(count));
  window->change_.NotifyOne();
}

Task<> CreditWindow::WaitForCredit(TimePoint deadline) {
  const Semaphore::Permit lock = co_await queue_mutex_.Acquire(1, deadline);
  while (lock && used_count_ >= std::max(min_pending_count_, GetCreditCount(runtime_.GetTime()))) {
    shortage_time_ = runtime_.GetTime();
    if (!co_await change_.Wait(std::min(deadline, probe_time_))) break;
  }
}

CreditWindow::Permit CreditWindow::TakeCredits(uint64_t count) {
  used_count_ += count;
  probe_time_ = runtime_.GetTime() + options_.grant_lifetime;
  return Permit(this, {count});
}

void CreditWindow::RecordGrant(size_t master_index, uint64_t count) {
  const TimePoint now = runtime_.GetTime();
  if (count == 0) {
    fallback_count_ =
        options_.default_count +
        static_cast<uint64_t>(completion_rate_.GetValue(now) * ToSeconds(options_.default_delay));
    return;
  }
  if (master_index >= grants_.size()) grants_.resize(master_index + 1);
  grants_[master_index] = {count, now + options_.grant_lifetime};
  fallback_count_ = std::min(count, options_.default_count);
  change_.NotifyOne();
}

uint64_t CreditWindow::GetCreditCount(TimePoint now) const {
  uint64_t count = 0;
  for (const Grant& grant : grants_) {
    if (now < grant.expiry) count += grant.count;
  }
  return count > 0 ? count : fallback_count_;
}

}  // namespace rackfs
