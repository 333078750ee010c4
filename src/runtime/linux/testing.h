#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <absl/strings/str_format.h>

#include "common/check.h"
#include "runtime/linux/system_call.h"
#include "runtime/network.h"

// Loopback sockets for tests and benchmarks.

namespace rackfs {

struct LoopbackSocket {
  FileDescriptor descriptor;
  Address address;
};

// Returns a TCP socket that is bound to a free port and does not listen. It refuses connections and
// keeps other processes off the port, while a Listener can still bind to its address.
inline LoopbackSocket ReserveLoopbackPort() {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in endpoint{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_endpoint = reinterpret_cast<sockaddr*>(&endpoint);
  socklen_t endpoint_bytes = sizeof(endpoint);
  const int is_enabled = 1;
  RACKFS_CHECK(bind(descriptor.GetValue(), generic_endpoint, endpoint_bytes) == 0 &&
               getsockname(descriptor.GetValue(), generic_endpoint, &endpoint_bytes) == 0 &&
               setsockopt(descriptor.GetValue(), SOL_SOCKET, SO_REUSEADDR, &is_enabled,
                          sizeof(is_enabled)) == 0);
  return {std::move(descriptor), absl::StrFormat("127.0.0.1:%d", ntohs(endpoint.sin_port))};
}

}  // namespace rackfs
