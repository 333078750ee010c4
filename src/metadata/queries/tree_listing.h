#pragma once

#include <string>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "metadata/tables.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// Receives the sort key of an entry, relative to the listed directory. Returns false to stop.
using TreeVisitor = absl::FunctionRef<bool(const std::string& key, InodeSlot slot)>;

// Calls `visitor` for the entries below `directory` that proto::ListDirectory::Tree describes.
// Returns Unavailable if it reaches an incomplete directory.
absl::Status VisitTree(const Tables& tables, InodeSlot directory,
                       const proto::ListDirectory& request, TreeVisitor visitor);

}  // namespace rackfs::metadata
