#pragma once

#include <absl/status/status.h>

#include "paxos/storage/storage_layout.h"
#include "runtime/runtime.h"

namespace rackfs::paxos {

// Reads the manifest file, and the snapshot and the segments of `manifest`, from the device and
// verifies their checksums. Skips segments without a length. Returns DataLoss or the I/O error.
// `runtime` and `disk` must outlive the call.
Task<absl::Status> VerifyStoredFiles(Runtime& runtime, Disk& disk, Manifest manifest);

}  // namespace rackfs::paxos
