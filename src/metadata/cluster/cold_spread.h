#pragma once

#include <span>

#include <absl/status/status.h>

#include "metadata/cluster/server_table.h"
#include "metadata/cluster/stripe_table.h"

namespace rackfs {

// Returns FailedPrecondition unless `disks`, one for each of some members of the cold `stripe`, are
// available, reconciled, on distinct servers, and within the stripe's limits for a rack and a zone.
absl::Status ValidateColdSpread(const ServerTable& servers, const Stripe& stripe,
                                std::span<const DiskIndex> disks);

}  // namespace rackfs
