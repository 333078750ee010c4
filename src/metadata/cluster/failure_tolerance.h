#pragma once

#include <compare>
#include <cstdint>
#include <span>

#include <absl/container/inlined_vector.h>

#include "metadata/cluster/redundancy_policy.h"

// The part of the redundancy policy that states how many failures stored data survives. Data
// survives if a replica remains or its stripe can rebuild it. Performs no I/O.

namespace rackfs {

// The distinct servers, racks or zones that hold the present replicas of one chunk, sorted.
using DomainSet = absl::InlinedVector<uint64_t, kReplicaCount + 1>;

// Adds `domain` unless `domains` contains it.
void AddDomain(uint64_t domain, DomainSet& domains);

// Returns a number of domains whose failure leaves at most `parity_count` of `members` without a
// replica, or -1 if more lack one already. It is the highest such number if no member has several
// domains, and otherwise a lower bound.
int CountToleratedStripeFailures(std::span<const DomainSet> members, size_t parity_count);

// Each count holds without the others.
struct FailureTolerance {
  auto operator<=>(const FailureTolerance&) const = default;

  // Lowers each count to that of `other`.
  void LimitTo(const FailureTolerance& other);

  uint8_t server_count = UINT8_MAX;
  uint8_t rack_count = UINT8_MAX;
  uint8_t zone_count = UINT8_MAX;
};

}  // namespace rackfs
