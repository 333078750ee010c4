#pragma once

#include <absl/status/statusor.h>

#include "s3/context.h"

namespace rackfs::s3 {

using Operation = absl::Status (*)(Context&);

// Returns NotImplemented for an unknown operation, query parameter or x-amz-* header.
absl::StatusOr<Operation> FindOperation(const Request& request);

}  // namespace rackfs::s3
