#pragma once

#include <string>

#include <absl/status/status.h>

#include "metadata/tables.h"
#include "proto/master.pb.h"

// What the masters tell and check for the destination of a mirror.
namespace rackfs::metadata {

// For queries only. Sets `link_sequence` and `is_read_only_snapshot`.
void AddMirrorFields(const Tables& tables, InodeSlot slot, proto::FileInfo& info);

// Gives the same error for a directory that `caller` or `key_path` cannot see.
absl::Status CheckMirrorRun(const Tables& tables, TeamId caller, const std::string& key_path,
                            const proto::MirrorRun& run);

}  // namespace rackfs::metadata
