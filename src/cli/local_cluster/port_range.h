#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

namespace rackfs {

// Returns the first of `port_count` consecutive loopback ports that are free for TCP and UDP, and
// keeps other launchers off them until this process exits. They lie outside the ephemeral range if
// possible, so that no outgoing connection takes one while its node is stopped.
absl::StatusOr<uint32_t> ReservePortRange(uint32_t port_count);

}  // namespace rackfs
