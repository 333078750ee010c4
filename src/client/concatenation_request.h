#pragma once

#include "client/client_context.h"
#include "rackfs/types.h"

namespace rackfs {

// Applies a concatenation, also if its paths exceed the size limit of a mutation. See
// MasterCallOptions for `rollback_count`.
Task<absl::StatusOr<FileInfo>> ApplyConcatenation(ClientContext& context,
                                                  proto::MutationRequest request,
                                                  uint64_t rollback_count);

}  // namespace rackfs
