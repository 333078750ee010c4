#pragma once

#include <cstdint>

#include "runtime/linux/system_call.h"

namespace rackfs {

// Returns a TCP socket that is bound to `port` of 127.0.0.1 and does not listen, or an invalid
// descriptor if `port` is in use for TCP or UDP. The socket refuses connections and makes other
// reservations fail, while a Listener can still bind to its address.
FileDescriptor TryReservePort(uint16_t port);

}  // namespace rackfs
