#pragma once

#include "cli/output.h"
#include "rackfs/types.h"

namespace rackfs {

// Adds `standard_bytes`, `cold_bytes` and `disk_bytes` to the object `report`.
void AddStoredBytes(const StorageInfo& info, Json& report);

const char* GetStorageClassName(StorageClass storage_class);

}  // namespace rackfs
