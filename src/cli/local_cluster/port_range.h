#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

namespace rackfs {

// Returns the first of `port_count` consecutive loopback ports that are free for TCP and UDP. They
// lie outside the ephemeral range if possible, so that no outgoing connection takes one while its
// node is stopped.
absl::StatusOr<uint32_t> FindFreePortRange(uint32_t port_count);

}  // namespace rackfs
