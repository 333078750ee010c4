#pragma once

#include <span>

#include "metadata/tables.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// Loads into the cache what resolving `files` and accessing their last extents will read. It
// advances all files by one step at a time, so that their cache misses overlap. The references may
// be invalid, and nothing depends on the result.
void PrefetchFiles(const Tables& tables, std::span<const proto::FileReference* const> files);

}  // namespace rackfs::metadata
