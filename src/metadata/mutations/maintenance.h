#pragma once

#include <cstdint>

#include "metadata/tables.h"
#include "proto/command.pb.h"

// The work that commands defer so that none of them stalls the log.
namespace rackfs::metadata {

bool NeedsMaintenance(const Tables& tables, int64_t time_unix_ms,
                      const proto::MaintainNamespace& command);

// Performs a bounded amount of each kind of deferred work.
void MaintainNamespace(Tables& tables, int64_t time_unix_ms,
                       const proto::MaintainNamespace& command);

// The number of released subtrees and unreferenced segments that are waiting to be freed.
size_t GetGarbageCount(const Tables& tables);

// Frees released inodes and unreferenced segments, up to `budget` units of each.
void CollectGarbage(Tables& tables, int64_t budget);

}  // namespace rackfs::metadata
