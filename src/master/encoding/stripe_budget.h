#pragma once

#include <cstdint>

#include "master/control/repair/bandwidth_budget.h"
#include "proto/parity.pb.h"

namespace rackfs {

// Returns the resources that the server of `destination` uses to read the sources of `layout` from
// `offset` on, and to write `output_count` members. The rate is that of `input_count` members.
ResourceList ListStripeResources(const ServerTable& servers, const BandwidthBudget& budget,
                                 const proto::StripeLayout& layout, DiskIndex destination,
                                 uint64_t offset, uint32_t input_count, uint32_t output_count);

}  // namespace rackfs
