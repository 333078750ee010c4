#pragma once

#include <memory>

#include "runtime/linux/resolver.h"
#include "runtime/linux/socket.h"

namespace rackfs {

// Lifetime: `resolver` must outlive the socket.
class UdpSocket : public DatagramSocket {
 public:
  // `family` is that of `socket`.
  UdpSocket(const EventLoop& loop, Resolver& resolver, std::shared_ptr<Socket> socket, int family);

  // Sends to every address of a host name, because any of them may discard packets silently.
  // Drops the datagram while the first lookup of a host name is pending.
  void Send(const Address& destination, std::string bytes) override;
  Task<Datagram> Receive() override;
  uint32_t GetDroppedCount() const override;

 private:
  Task<> WaitForInput();

  Runtime& runtime_;
  Reactor& reactor_;
  Resolver& resolver_;
  std::shared_ptr<Socket> socket_;
  int family_;
  Buffer receive_buffer_;
  uint64_t receive_count_ = 0;
  // The measurement of the arrival rate.
  TimePoint window_start_;
  uint64_t window_datagram_count_ = 0;
  bool is_batching_ = false;
};

}  // namespace rackfs
