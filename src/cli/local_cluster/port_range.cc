#include "cli/local_cluster/port_range.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include <absl/strings/str_format.h>

#include "runtime/linux/port_reservation.h"

namespace rackfs {
namespace {

constexpr uint32_t kFirstPort = 10'000;
constexpr uint32_t kDefaultEphemeralPort = 32'768;
constexpr uint32_t kMinPortCount = 2'000;
constexpr uint32_t kMinRangeSize = 16;

uint32_t GetPortLimit() {
  uint32_t first_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port;
  return first_ephemeral_port < kFirstPort + kMinPortCount ? kDefaultEphemeralPort
                                                           : first_ephemeral_port;
}

// The reservations of a free range stay open until the process exits.
bool TryReserveRange(uint32_t first_port, uint32_t port_count) {
  std::vector<FileDescriptor> reservations;
  for (uint32_t port = first_port; port < first_port + port_count; ++port) {
    if (!reservations.emplace_back(TryReservePort(port)).IsValid()) return false;
  }
  for (FileDescriptor& reservation : reservations) reservation.ReleaseValue();
  return true;
}

}  // namespace

absl::StatusOr<uint32_t> ReservePortRange(uint32_t port_count) {
  const uint32_t range_size = std::max(port_count, kMinRangeSize);
  const uint32_t range_count = (GetPortLimit() - kFirstPort) / range_size;
  for (uint32_t attempt = 0; attempt < range_count; ++attempt) {
    // A varying start makes it unlikely that the range of a stopped cluster is taken.
    const uint32_t first_port = kFirstPort + (getpid() + attempt) % range_count * range_size;
    if (TryReserveRange(first_port, port_count)) return first_port;
  }
  return absl::ResourceExhaustedError(absl::StrFormat(
      "found no %d consecutive free loopback ports; stop another local cluster", port_count));
}

}  // namespace rackfs
