#pragma once

#include <absl/status/status.h>

#include "metadata/tables.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// Answers proto::GetStorageClass. A page examines a bounded number of entries and extents.
absl::Status GetStorageClass(const Tables& tables, TeamId caller,
                             const proto::GetStorageClass& request, proto::QueryResponse& response);

// The value of FileInfo.is_cold.
bool IsColdFile(const Tables& tables, InodeSlot slot);

}  // namespace rackfs::metadata
