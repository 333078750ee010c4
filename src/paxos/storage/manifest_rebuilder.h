#pragma once

#include "paxos/storage/storage_layout.h"
#include "runtime/runtime.h"

namespace rackfs::paxos {

// Replaces the files of `manifest` with the newest valid snapshot in the directory and all segments
// that begin with a valid record, in the order of their history. Some of these may be obsolete or
// follow a gap. Returns FailedPrecondition for a snapshot of another cluster. Writes nothing.
// `runtime` and `disk` must outlive the call.
Task<absl::StatusOr<Manifest>> RebuildManifest(Runtime& runtime, Disk& disk, Manifest manifest);

}  // namespace rackfs::paxos
