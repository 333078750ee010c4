#pragma once

#include <absl/status/status.h>

#include "chunkserver/replica/replica.h"
#include "proto/common.pb.h"

// `replica` and `committed` must outlive these calls.

namespace rackfs {

// Returns DataLoss unless `actual_crc32c` is the committed CRC.
absl::Status CheckCommittedCrc(const proto::ChunkSummary& committed, uint32_t actual_crc32c);

// Returns DataLoss unless the stored checksums of `replica` add up to the committed CRC.
Task<absl::Status> CheckStoredChecksums(const ReplicaFile& replica,
                                        const proto::ChunkSummary& committed);

// Returns `committed`, extended by the intact bytes that follow it in `replica` if it has
// `keeps_later_bytes`. Reads only those. An error is transient.
Task<absl::StatusOr<proto::ChunkSummary>> AddLaterBytes(const ReplicaFile& replica,
                                                        proto::ChunkSummary committed,
                                                        IoPriority priority);

// Checks an unsealed replica, which must have no write in flight, against its committed prefix.
Task<absl::Status> CheckReplicaFile(const ReplicaFile& replica,
                                    const proto::ChunkSummary& committed);

// Like CheckReplicaFile(), but then discards the records beyond that prefix, appends the index and
// syncs the file. Returns DataLoss, and changes nothing, if the replica does not hold the prefix.
// May be repeated.
Task<absl::Status> SealReplicaFile(ReplicaFile& replica, const proto::ChunkSummary& committed);

}  // namespace rackfs
