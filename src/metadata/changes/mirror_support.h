#pragma once

#include "metadata/tables.h"
#include "proto/master.pb.h"

// What the masters tell and check for the destination of a mirror.
namespace rackfs::metadata {

// For queries only. Sets `link_sequence` and `is_read_only_snapshot`.
void AddMirrorFields(const Tables& tables, InodeSlot slot, proto::FileInfo& info);

}  // namespace rackfs::metadata
