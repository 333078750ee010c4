#pragma once

#include <unistd.h>

#include <absl/strings/str_format.h>

#include "common/check.h"
#include "runtime/linux/port_reservation.h"
#include "runtime/network.h"

// Loopback sockets for tests and benchmarks.

namespace rackfs {

struct LoopbackSocket {
  FileDescriptor descriptor;
  Address address;
};

// Returns the result of TryReservePort() for a free port. It is below the ephemeral range, from
// which any UDP socket could take it before the server binds, and below those of local clusters.
inline LoopbackSocket ReserveLoopbackPort() {
  constexpr int kFirstPort = 5'000;
  constexpr int kPortCount = 5'000;
  for (int attempt = 0;; ++attempt) {
    RACKFS_CHECK(attempt < kPortCount);
    const int port = kFirstPort + (getpid() + attempt) % kPortCount;
    if (FileDescriptor descriptor = TryReservePort(port); descriptor.IsValid()) {
      return {std::move(descriptor), absl::StrFormat("127.0.0.1:%d", port)};
    }
  }
}

}  // namespace rackfs
