#pragma once

#include <memory>

#include "runtime/linux/socket.h"
#include "runtime/linux/stream_workers.h"
#include "runtime/linux/tls_context.h"
#include "runtime/network.h"

namespace rackfs {

// Runs the handshake on the connected `socket`. For a server, `use_encryption` selects encryption;
// for a client, it requires it. Returns the errors of Network::Connect().
Task<absl::StatusOr<std::shared_ptr<Stream>>> EstablishStream(StreamWorkers& workers,
                                                              std::shared_ptr<Socket> socket,
                                                              TlsCredentials credentials,
                                                              bool use_encryption,
                                                              TimePoint deadline);

}  // namespace rackfs
