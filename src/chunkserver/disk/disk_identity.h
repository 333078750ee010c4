#pragma once

#include <string>

#include <absl/status/statusor.h>

#include "proto/chunkserver_storage.pb.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

// `runtime` and `disk` must outlive these calls.

namespace rackfs {

// Returns NotFound if the disk is not formatted, and Unimplemented for an unknown format version.
Task<absl::StatusOr<proto::DiskIdentity>> ReadDiskIdentity(Disk& disk);

// Restores an identity file for which ReadDiskIdentity() has returned DataLoss. Returns DataLoss if
// more than one bit is wrong. Succeeds on a read-only disk, whose file stays damaged.
Task<absl::StatusOr<proto::DiskIdentity>> RecoverDiskIdentity(Disk& disk);

Task<absl::Status> WriteDiskIdentity(Disk& disk, const proto::DiskIdentity& identity);

// Returns an identity with a new disk id.
proto::DiskIdentity MakeDiskIdentity(Runtime& runtime, std::string cluster_id);

// Creates the layout of a chunkserver disk with a new disk id. Keeps any replicas that it holds.
Task<absl::StatusOr<proto::DiskIdentity>> FormatDisk(Runtime& runtime, Disk& disk,
                                                     std::string cluster_id);

}  // namespace rackfs
