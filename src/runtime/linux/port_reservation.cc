#include "runtime/linux/port_reservation.h"

#include <netinet/in.h>
#include <sys/socket.h>

namespace rackfs {
namespace {

// Returns an invalid descriptor if `port` is in use.
FileDescriptor BindPort(int socket_type, uint16_t port) {
  FileDescriptor descriptor(socket(AF_INET, socket_type | SOCK_CLOEXEC, 0));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool is_bound = bind(descriptor.GetValue(), reinterpret_cast<const sockaddr*>(&address),
                             sizeof(address)) == 0;
  return is_bound ? std::move(descriptor) : FileDescriptor(-1);
}

}  // namespace

FileDescriptor TryReservePort(uint16_t port) {
  FileDescriptor reservation = BindPort(SOCK_STREAM, port);
  if (!reservation.IsValid() || !BindPort(SOCK_DGRAM, port).IsValid()) return FileDescriptor(-1);
  // Set after bind(), this admits only sockets that set the option first, as servers do.
  const int is_enabled = 1;
  setsockopt(reservation.GetValue(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  return reservation;
}

}  // namespace rackfs
