#pragma once

#include <string>

#include "cli/output.h"
#include "rackfs/types.h"

namespace rackfs {

Json ConvertReplicaToJson(const ReplicaInfo& replica);

// Returns "RACK SERVER:DISK_PATH".
std::string FormatReplicaLocation(const ReplicaInfo& replica);

// Returns "bytes FIRST-LAST" for a non-empty range.
std::string FormatByteRange(uint64_t offset, uint64_t length);

}  // namespace rackfs
