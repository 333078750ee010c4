#pragma once

#include <absl/status/status.h>

#include "metadata/tables.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// Answers one page of `request`, with bounded work. It omits the files that `caller` cannot read.
absl::Status ListMovedFiles(const Tables& tables, TeamId caller,
                            const proto::ListMovedFiles& request, proto::MovedFiles& page);

}  // namespace rackfs::metadata
