#pragma once

#include "common/clock.h"

// Constants of the delegation protocol. Its safety requires that all masters and clients agree on
// the first two, so they are not settings.
namespace rackfs {

// A master honors a delegation for this long after it has received the last renewal.
inline constexpr Duration kDelegationLifetime = 1800ms;

// A holder relies on a delegation for this long after it has sent the last successful renewal. The
// clock of a master may thus run 50% faster than that of the holder.
inline constexpr Duration kDelegationValidity = 1200ms;

// The delay of the response to a poll without recalls. Two polls must fit into the validity.
inline constexpr Duration kDelegationPollDelay = 300ms;

// The length of each list in a DelegationRequest, and the number of recalls in a response.
inline constexpr int kMaxDelegationItems = 1024;

}  // namespace rackfs
