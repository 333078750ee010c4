#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace rackfs {

struct DamagedRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const DamagedRange&) const = default;
};

struct ReplicaAudit {
  ChunkId chunk_id = 0;
  // Relative to the root of the disk.
  std::string path;
  bool is_sealed = false;
  // The sealed length, or the end of the last record of an unsealed replica, which can exceed the
  // committed length.
  uint64_t length = 0;
  // The CRC32C of the bytes before the first damaged range, or of all `length` bytes.
  uint32_t crc32c = 0;
  std::vector<DamagedRange> damaged_ranges;
  // True if a record header or the index of a sealed replica is damaged, or if data without a
  // header follows the last record of an unsealed one. The committed data can be intact.
  bool has_damaged_metadata = false;
};

struct DiskAudit {
  DiskId disk_id = 0;
  // In chunk id order.
  std::vector<ReplicaAudit> replicas;
};

// These functions read replica data from the device and modify nothing, so they may run beside a
// chunkserver. `runtime` and `disk` must outlive the calls.

// Audits every replica of a chunkserver's disk. Omits a replica that is deleted during the audit.
Task<absl::StatusOr<DiskAudit>> AuditDisk(Runtime& runtime, Disk& disk);

// Audits the first `length` bytes of one replica, sealed or not. Bytes that it lacks are reported
// as damaged. Returns NotFound if the disk has no replica of `chunk_id`.
Task<absl::StatusOr<ReplicaAudit>> AuditReplica(Runtime& runtime, Disk& disk, ChunkId chunk_id,
                                                uint64_t length);

}  // namespace rackfs
