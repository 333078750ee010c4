#pragma once

#include <cmath>

#include "common/clock.h"

namespace rackfs {

// A sum that decays with a time constant of one second, and so approximates a rate per second.
class DecayingSum {
 public:
  void AddAmount(TimePoint now, double amount) {
    value_ = GetValue(now) + amount;
    update_time_ = now;
  }

  double GetValue(TimePoint now) const { return value_ * std::exp(-ToSeconds(now - update_time_)); }

 private:
  double value_ = 0;
  TimePoint update_time_;
};

}  // namespace rackfs
