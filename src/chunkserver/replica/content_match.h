#pragma once

#include <absl/status/statusor.h>

#include "chunkserver/replica/replica.h"
#include "proto/common.pb.h"

// Compares the block checksums that a replica stores with what the masters have committed. A file
// of another cluster, or one that a late write has created, agrees with its own checksums.
//
// The arguments must outlive these calls. An error is transient.

namespace rackfs {

enum class ContentMatch {
  kEqual,
  kDifferent,
  // The replica has lost checksums that the comparison needs.
  kUnknown,
};

// Takes constant time for a prefix that has matched before.
Task<absl::StatusOr<ContentMatch>> MatchCommittedChunk(ReplicaFile& replica,
                                                       const proto::ChunkSummary& committed);

// Compares the range of a read token. Returns kUnknown if `grant` names no committed CRC.
Task<absl::StatusOr<ContentMatch>> MatchGrantedRange(ReplicaFile& replica,
                                                     const proto::ChunkGrant& grant);

}  // namespace rackfs
