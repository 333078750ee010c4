#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>

namespace rackfs {

// The stripes whose parity the checks of several files have read, so that each is read once.
//
// Thread ownership: belongs to the client's event loop while such a check is running.
struct StripeChecks {
  enum class State : uint8_t { kRunning, kIntact, kDegraded };

  absl::flat_hash_map<uint64_t, State> states_by_stripe_id;
  // The key is not the administrator's, or the masters run a release before 0.5.0.
  bool has_unverified_stripe = false;
};

}  // namespace rackfs
