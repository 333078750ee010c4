#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "common/clock.h"
#include "rackfs/client.h"

namespace rackfs {

// Tells whether a request has failed because the masters do not answer. A deferred request that
// started then would wait for a second timeout.
//
// Thread ownership: only the receiver calls it; it does not block. Lifetime: `client` must outlive
// it.
class OutageCheck {
 public:
  OutageCheck(Client& client, uint64_t root_id) : client_(client), root_id_(root_id) {}

  // Returns true if the masters have answered no query since the last failure of a request. Starts
  // that query if necessary.
  bool MayHaveOutage();

 private:
  // Shared with the callback of the query.
  struct QueryState {
    std::atomic<bool> is_pending = false;
    std::atomic<TimePoint> answer_time = TimePoint::min();
  };

  Client& client_;
  const uint64_t root_id_;
  const std::shared_ptr<QueryState> query_ = std::make_shared<QueryState>();
};

}  // namespace rackfs
