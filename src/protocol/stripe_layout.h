#pragma once

#include <algorithm>
#include <cstdint>

#include "common/constants.h"
#include "proto/parity.pb.h"

namespace rackfs {

// The limit of LookupExtents.decoded_chunk_ids.
inline constexpr size_t kMaxDecodedChunkCount = 16;

inline size_t CountDataMembers(const proto::StripeLayout& layout) {
  const size_t member_count = layout.members_size();
  return member_count - std::min<size_t>(member_count, layout.parity_count());
}

// Returns the length of the part of a range of a stripe that is within `member`.
inline uint64_t ClipToMember(const proto::ChunkSummary& member, uint64_t offset, uint64_t length) {
  return std::min(length, member.length() - std::min(member.length(), offset));
}

// Returns the limit of ComputeStripeRequest.length. `layout` must have parity.
inline uint64_t GetMaxRangeBytes(const proto::StripeLayout& layout) {
  return 4 * kMaxFrameBytes / std::max(layout.parity_count(), 8U);
}

}  // namespace rackfs
