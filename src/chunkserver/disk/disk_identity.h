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

// Creates the layout of a chunkserver disk with a new disk id. Keeps any replicas that it holds.
Task<absl::StatusOr<proto::DiskIdentity>> FormatDisk(Runtime& runtime, Disk& disk,
                                                     std::string cluster_id);

}  // namespace rackfs
