#pragma once

#include <memory>

#include "runtime/linux/resolver.h"
#include "runtime/linux/socket.h"

namespace rackfs {

// Lifetime: `resolver` must outlive the socket.
class UdpSocket : public DatagramSocket {
 public:
  // `family` is that of `socket`.
  UdpSocket(Runtime& runtime, Resolver& resolver, std::shared_ptr<Socket> socket, int family);

  // Drops the datagram while the first lookup of a host name is pending.
  void Send(const Address& destination, std::string bytes) override;
  Task<Datagram> Receive() override;
  uint32_t GetDroppedCount() const override;

 private:
  Runtime& runtime_;
  Resolver& resolver_;
  std::shared_ptr<Socket> socket_;
  int family_;
  Buffer receive_buffer_;
  uint64_t receive_count_ = 0;
};

}  // namespace rackfs
