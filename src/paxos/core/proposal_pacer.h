#pragma once

#include <cstddef>

#include "runtime/runtime.h"

namespace rackfs::paxos {

// Releases concurrent proposals in groups, which then share a log record on every master. This
// bounds the sustained rate of disk writes. It delays no burst, and no sequential client, whose
// commands could not share a record. See journal/master-disk-wear.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class ProposalPacer {
 public:
  static constexpr int kBurstGroupCount = 2048;

  ProposalPacer(Runtime& runtime, Duration interval) : runtime_(runtime), interval_(interval) {}

  // Calls return in order. `is_concurrent` tells whether a released proposal is still pending.
  Task<> WaitForGroup(bool is_concurrent);

 private:
  Runtime& runtime_;
  Duration interval_;
  // Advances by `interval_` with each group, and lags behind the clock by the unused burst.
  TimePoint budget_time_ = TimePoint::min();
  // Of the latest group.
  TimePoint release_time_ = TimePoint::min();
  size_t group_size_ = 0;
  size_t waiting_count_ = 0;
};

}  // namespace rackfs::paxos
