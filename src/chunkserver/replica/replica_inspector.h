#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "chunkserver/replica/disk_audit.h"
#include "chunkserver/replica/replica.h"
#include "runtime/rate_limiter.h"

namespace rackfs {

struct Inspection {
  uint64_t CountDamagedBytes() const {
    uint64_t byte_count = 0;
    for (const DamagedRange& range : damaged_ranges) byte_count += range.length;
    return byte_count;
  }

  // The CRC32C of the bytes before the first damaged range.
  uint32_t crc32c = 0;
  // Includes bytes that the replica lacks.
  std::vector<DamagedRange> damaged_ranges;
  // True if a header or padding of an inspected record, or the stored index, is damaged.
  bool has_damaged_metadata = false;
};

struct InspectionOptions {
  IoContext priority = IoPriority::kBackground;
  // If set, paces the reads. Must outlive the call.
  RateLimiter* rate_limiter = nullptr;
  // If set, bounds the bytes of the reads in flight. Must outlive the call.
  Semaphore* buffer_budget = nullptr;
  TimePoint deadline = kNoDeadline;
  // The size of a disk read, which covers whole records.
  uint64_t transfer_bytes = kMaxFrameBytes;
  // A record with a damaged header counts as damaged. Without a stored index, its checksums exist
  // only in memory, so the next process cannot read it.
  bool requires_headers = false;
};

// Reads every record that overlaps [offset, offset + length) from the device and verifies it. An
// error is transient. `replica` must outlive the call.
Task<absl::StatusOr<Inspection>> InspectReplica(const ReplicaFile& replica, uint64_t offset,
                                                uint64_t length, InspectionOptions options);

}  // namespace rackfs
