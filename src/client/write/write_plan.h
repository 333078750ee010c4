#pragma once

#include <cstddef>
#include <cstdint>

namespace rackfs {

struct ClientContext;

// The share of one write stream in the chains and the memory of its client. It follows the rate of
// all writes of the client. See journal/wide-transfers.md.
struct WritePlan {
  size_t chain_count = 1;
  // The bytes that go to one chunk in a row, and thus the length of an extent.
  uint64_t stripe_bytes = 0;
  // The limits for the uncommitted bytes, with and without MemoryBudget::wide_transfer_bytes.
  uint64_t window_bytes = 0;
  uint64_t narrow_window_bytes = 0;
};

// Returns the plan for a stream that has accepted `written_bytes`. If `may_stripe` is false, the
// stream keeps to one chain.
WritePlan ComputeWritePlan(ClientContext& context, uint64_t written_bytes, bool may_stripe);

// Returns the number of chains for `stream_count` of the client's write streams together.
size_t ComputeChainShare(ClientContext& context, size_t stream_count);

}  // namespace rackfs
