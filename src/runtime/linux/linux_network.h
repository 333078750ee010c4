#pragma once

#include "runtime/linux/resolver.h"
#include "runtime/linux/tcp_stream.h"
#include "runtime/network.h"

namespace rackfs {

// TCP streams that TLS authenticates, and UDP datagrams.
//
// Thread ownership: belongs to its loop. Lifetime: must outlive the objects that it returns.
class LinuxNetwork : public Network {
 public:
  explicit LinuxNetwork(const EventLoop& loop) : loop_(loop), resolver_(loop), workers_(loop) {}

  // Returns InvalidArgument if `address` is malformed.
  Task<absl::StatusOr<std::shared_ptr<Stream>>> Connect(Address address, PresharedKey key,
                                                        bool require_encryption,
                                                        TimePoint deadline) override;
  Task<absl::Status> ProbeListener(Address address, TimePoint deadline) override;
  uint64_t GetDescriptorLimit() const override;

  // These two block while they resolve a host name.
  absl::StatusOr<std::unique_ptr<Listener>> Listen(const Address& address, KeyResolver resolve_key,
                                                   bool use_encryption) override;
  absl::StatusOr<std::unique_ptr<DatagramSocket>> OpenDatagramSocket(
      const Address& address) override;

 private:
  struct ConnectionRace;

  Task<absl::StatusOr<std::shared_ptr<Socket>>> ConnectToAnyEndpoint(Address address,
                                                                     TimePoint deadline,
                                                                     bool is_hedged);
  Task<> RunConnectionAttempt(std::weak_ptr<ConnectionRace> weak_race, Endpoint endpoint,
                              TimePoint deadline, bool is_hedged);
  Task<absl::StatusOr<std::shared_ptr<Socket>>> ConnectSocket(Endpoint endpoint, TimePoint deadline,
                                                              bool is_hedged);
  // Tries further sockets, one at a time, until `winner` is set. If one of them connects first, it
  // becomes the `winner`, and `first_socket` is closed.
  Task<> HedgeConnection(std::weak_ptr<Socket> first_socket, Endpoint endpoint,
                         Promise<std::shared_ptr<Socket>> winner);
  absl::StatusOr<std::shared_ptr<Socket>> OpenSocket(const Endpoint& endpoint, int type);
  absl::StatusOr<std::shared_ptr<Socket>> BindSocket(const Endpoint& endpoint, int type);

  EventLoop loop_;
  Resolver resolver_;
  StreamWorkers workers_;
};

}  // namespace rackfs
