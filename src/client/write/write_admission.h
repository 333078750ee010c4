#pragma once

#include <cstdint>

#include "client/client_context.h"

namespace rackfs {

// Finds a chunk whose chain admits a new write of `byte_count` bytes, and leaves it at the front of
// the pool, where the write takes it. Fails with ErrorReason::kOverloaded if two chains refuse.
Task<absl::StatusOr<RequestAdmitter::Ticket>> AdmitWrite(ClientContext& context,
                                                         uint64_t byte_count);

}  // namespace rackfs
