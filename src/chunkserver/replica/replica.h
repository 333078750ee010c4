#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "chunkserver/disk/device.h"
#include "chunkserver/replica/replica_index.h"
#include "chunkserver/replica/replica_name.h"

namespace rackfs {

// What a writer has put after the last record of its file.
enum class Trailer { kNone, kFill, kIndex };

// An open replica file and its index. The bytes below `length` never change, so a holder may keep
// reading while the replica is appended to, sealed, replaced or deleted.
struct ReplicaFile {
  Device& device;
  ChunkId chunk_id = 0;
  // Null until the first append has created the file.
  std::shared_ptr<File> file;
  ReplicaIndex index;
  // The readable prefix of the chunk. The index may extend beyond it.
  uint64_t length = 0;
  // True if this process wrote and synced every byte below `length` through `file`.
  bool is_synced = false;
  // Device::GetFailedFlushCount() before this process first wrote to the file.
  uint64_t initial_failed_flush_count = 0;
  Trailer trailer = Trailer::kNone;
  // The file offset up to which a writer has preallocated space, or zero.
  uint64_t preallocated_end = 0;
  bool has_damaged_index = false;
  // True if the device had an I/O error while the headers of an unsealed file were scanned.
  bool had_scan_error = false;
  // True if the file was opened under a sealed name.
  bool has_sealed_name = false;
  // The longest committed prefix that the stored checksums are known to yield, and its CRC32C.
  uint64_t matched_length = 0;
  uint32_t matched_crc32c = 0;
  // The bytes that were read to load `index`, until a repair has been charged for them.
  uint64_t uncharged_index_bytes = 0;
  // Distinguishes this file from earlier and later replicas of the chunk on the same disk.
  uint64_t generation = 0;
  std::shared_ptr<BadSectorMap> bad_sectors = std::make_shared<BadSectorMap>();
};

using DamageCallback = std::function<void(const ReplicaFile&)>;

// Opens a replica file for reading. Loads the stored index of a sealed replica, and otherwise, or
// if that is damaged, rebuilds the index from the intact record headers. Returns NotFound if the
// file is absent, and DataLoss if it cannot be opened. `bad_sectors`, if set, is that of an earlier
// ReplicaFile of the same file. `device` must outlive the result.
//
// Rebuilding the index can take minutes on a failing disk, so `on_damage`, if set, is called as
// soon as the file is known to be damaged. That can happen several times.
Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> LoadReplica(
    Device& device, ReplicaName name, std::shared_ptr<BadSectorMap> bad_sectors = nullptr,
    DamageCallback on_damage = {});

// Like LoadReplica(), for the file at `path` that is to be renamed to `name`.
Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> LoadReplicaFromPath(
    Device& device, ReplicaName name, std::string path,
    std::shared_ptr<BadSectorMap> bad_sectors = nullptr, DamageCallback on_damage = {});

}  // namespace rackfs
