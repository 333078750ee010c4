#pragma once

#include <memory>

#include "runtime/linux/tcp_stream.h"

namespace rackfs {

// Accepts and authenticates the connections of the listening `socket` until the result is
// destroyed. `workers` must outlive Runtime::Shutdown().
std::unique_ptr<Listener> StartTcpListener(const EventLoop& loop, StreamWorkers& workers,
                                           std::shared_ptr<Socket> socket, KeyResolver resolve_key,
                                           bool use_encryption);

}  // namespace rackfs
