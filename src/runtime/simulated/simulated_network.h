#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/simulated/network_fabric.h"

namespace rackfs {

class SimulatedRuntime;

// The sockets of one SimulatedRuntime. Only the port of a bound address is significant.
class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(SimulatedRuntime& runtime, NetworkFabric& fabric, NetworkInterface& interface)
      : runtime_(runtime), fabric_(fabric), interface_(interface) {}

  Task<absl::StatusOr<std::shared_ptr<Stream>>> Connect(Address address, PresharedKey key,
                                                        bool require_encryption,
                                                        TimePoint deadline) override;
  Task<absl::Status> ProbeListener(Address address, TimePoint deadline) override;
  absl::StatusOr<std::unique_ptr<Listener>> Listen(const Address& address, KeyResolver resolve_key,
                                                   bool use_encryption) override;
  absl::StatusOr<std::unique_ptr<DatagramSocket>> OpenDatagramSocket(
      const Address& address) override;

  // Closes the streams and unbinds the ports of this runtime, as the exit of its process does.
  void CloseSockets();

 private:
  // Waits for a round trip to a listener that is not paused.
  Task<absl::StatusOr<SimulatedListener*>> ReachListener(Address address, TimePoint deadline);

  SimulatedRuntime& runtime_;
  NetworkFabric& fabric_;
  NetworkInterface& interface_;
};

}  // namespace rackfs
