#pragma once

#include <variant>

#include <absl/status/statusor.h>

#include "s3/context.h"

namespace rackfs::s3 {

using BlockingOperation = absl::Status (*)(Context&);
using AsyncOperation = Task<absl::Status> (*)(Context&);
using Operation = std::variant<BlockingOperation, AsyncOperation>;

// Returns NotImplemented for an unknown operation, query parameter or x-amz-* header.
absl::StatusOr<Operation> FindOperation(const Request& request);

}  // namespace rackfs::s3
