#pragma once

#include "client/read/extent_cache.h"
#include "protocol/block_checksums.h"

namespace rackfs {

// A read of at most kMaxFrameBytes, which any replica of `extent` can serve.
struct ReplicaRead {
  uint32_t GetLane() const {
    if (chunk_range.length <= kBlockBytes) return kSmallReadLane;
    return bypasses_queue ? kRetryReadLane : kLargeReadLane;
  }

  ExtentPointer extent;
  FileRange chunk_range;
  TimePoint deadline;
  bool uses_fetch_workers = false;
  // An earlier read of the same operation has succeeded.
  bool is_continuation = false;
  // The read must not wait on its connection behind the read-ahead that has followed it.
  bool bypasses_queue = false;
  // Multiplies the timeout of each call.
  int timeout_factor = 1;
  // May be null. True once any replica has answered.
  std::shared_ptr<const bool> is_answered;
  // Selects the cache servers of a popular range.
  FileId file_id = 0;
  bool accepts_redirect = false;
  // A decoder is to read the replicas only if it cannot decode.
  bool avoids_replicas = false;
  // If its replica is slow, the read fails with MakeSlowSourceError(), so that it can be decoded.
  bool can_decode = false;
};

// Returns the replica or the decoder at `replica_index`.
FetchSource GetFetchSource(const proto::LocatedExtent& extent, size_t replica_index);

// Returns a nonempty verified prefix of the range. Follows ReadHealth::RecordStart().
Task<absl::StatusOr<VerifiedRange>> ReadReplica(ClientContext& context, ReplicaRead read,
                                                size_t replica_index);

// Asks one replica of `extent` for the checksum of a range of its chunk.
Task<absl::StatusOr<proto::CheckRangeResponse>> CheckReplicaRange(ClientContext& context,
                                                                  ExtentPointer extent,
                                                                  size_t replica_index,
                                                                  FileRange chunk_range,
                                                                  bool verify_data);

}  // namespace rackfs
