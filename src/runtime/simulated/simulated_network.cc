#include "runtime/simulated/simulated_network.h"

#include <deque>

#include <absl/strings/str_format.h>

#include "common/status.h"
#include "runtime/simulated/simulated_runtime.h"
#include "runtime/simulated/simulated_stream.h"

namespace rackfs {
namespace {

constexpr Duration kConnectRetryInterval = 200ms;
constexpr size_t kMaxQueuedDatagrams = 4096;

std::string GetHost(const Address& address) { return address.substr(0, address.rfind(':')); }
std::string GetPort(const Address& address) { return address.substr(address.rfind(':') + 1); }

absl::Status MakeAddressInUseError(const Address& address) {
  return absl::FailedPreconditionError(absl::StrFormat("address in use: address=%s", address));
}

// A socket that occupies a port in `ports` and queues incoming items for its runtime.
template <typename Socket, typename Item>
class BoundSocket {
 public:
  SimulatedRuntime& GetRuntime() const { return runtime_; }

  static Socket* FindSocket(const std::map<std::string, Socket*>& ports, const std::string& port) {
    const auto entry = ports.find(port);
    return entry == ports.end() ? nullptr : entry->second;
  }

 protected:
  size_t GetQueueLength() const { return items_.size(); }

  void PushItem(Item item) {
    items_.push_back(std::move(item));
    item_arrival_.NotifyAll();
  }

  Task<Item> TakeItem() {
    while (items_.empty()) co_await item_arrival_.Wait();
    Item item = std::move(items_.front());
    items_.pop_front();
    co_return item;
  }

 private:
  friend Socket;

  BoundSocket(SimulatedRuntime& runtime, std::map<std::string, Socket*>& ports, std::string port)
      : runtime_(runtime), ports_(ports), port_(std::move(port)), item_arrival_(runtime) {}

  // The port of a stopped runtime is already unbound, and may belong to another socket.
  ~BoundSocket() {
    if (runtime_.IsRunning()) ports_.erase(port_);
  }

  SimulatedRuntime& runtime_;
  std::map<std::string, Socket*>& ports_;
  std::string port_;
  std::deque<Item> items_;
  ConditionVariable item_arrival_;
};

}  // namespace

class SimulatedListener final : public Listener,
                                public BoundSocket<SimulatedListener, std::shared_ptr<Stream>> {
 public:
  SimulatedListener(SimulatedRuntime& runtime, NetworkFabric& fabric, NetworkInterface& interface,
                    const std::string& port, KeyResolver resolve_key, bool use_encryption)
      : BoundSocket(runtime, interface.listeners_by_port, port),
        fabric_(fabric),
        interface_(interface),
        resolve_key_(std::move(resolve_key)),
        use_encryption_(use_encryption) {
    interface.listeners_by_port[port] = this;
  }

  Task<std::shared_ptr<Stream>> Accept() override { return TakeItem(); }

  // Queues the server's end of a new connection and returns the client's end.
  absl::StatusOr<std::shared_ptr<Stream>> PerformHandshake(Runtime& client_runtime,
                                                           NetworkInterface& client_interface,
                                                           const PresharedKey& key,
                                                           bool require_encryption) {
    if (require_encryption && !use_encryption_) {
      return absl::FailedPreconditionError("the listener does not encrypt its connections");
    }
    if (resolve_key_(key.identity) != key.secret) {
      return absl::UnauthenticatedError(absl::StrFormat("key refused: identity=%s", key.identity));
    }
    const auto client = std::make_shared<StreamEndpoint>(client_runtime, fabric_, client_interface,
                                                         use_encryption_);
    const auto server =
        std::make_shared<StreamEndpoint>(GetRuntime(), fabric_, interface_, use_encryption_);
    StreamEndpoint::ConnectEndpoints(client, server);
    PushItem(StreamEndpoint::CreateStream(server, key.identity));
    return StreamEndpoint::CreateStream(client, key.identity);
  }

 private:
  NetworkFabric& fabric_;
  NetworkInterface& interface_;
  KeyResolver resolve_key_;
  bool use_encryption_;
};

class SimulatedDatagramSocket final : public DatagramSocket,
                                      public BoundSocket<SimulatedDatagramSocket, Datagram> {
 public:
  SimulatedDatagramSocket(SimulatedRuntime& runtime, NetworkFabric& fabric,
                          NetworkInterface& interface, const std::string& port)
      : BoundSocket(runtime, interface.sockets_by_port, port),
        fabric_(fabric),
        interface_(interface),
        address_(interface.host_name + ":" + port) {
    interface.sockets_by_port[port] = this;
  }

  void Send(const Address& destination, std::string bytes) override {
    NetworkInterface* target = fabric_.FindInterface(GetHost(destination));
    SeededRandom& random = fabric_.GetEvents().GetRandom();
    const NetworkConditions& conditions = fabric_.GetConditions();
    if (target == nullptr || bytes.size() > kMaxDatagramBytes ||
        !fabric_.IsReachable(interface_, *target) ||
        random.DrawBernoulli(conditions.datagram_loss_probability)) {
      return;
    }
    if (random.DrawBernoulli(conditions.datagram_duplication_probability)) {
      TransmitDatagram(*target, GetPort(destination), bytes);
    }
    if (!bytes.empty() && random.DrawBernoulli(conditions.datagram_corruption_probability)) {
      random.FlipBit(bytes);
    }
    TransmitDatagram(*target, GetPort(destination), std::move(bytes));
  }

  Task<Datagram> Receive() override { return TakeItem(); }
  uint32_t GetDroppedCount() const override { return dropped_count_; }

 private:
  void TransmitDatagram(NetworkInterface& target, std::string port, std::string bytes) {
    const TimePoint arrival_time = fabric_.Transmit(interface_, target, bytes.size()).arrival_time;
    fabric_.GetEvents().ScheduleAt(
        arrival_time, [&target, port = std::move(port),
                       datagram = Datagram{address_, std::move(bytes)}]() mutable {
          SimulatedDatagramSocket* socket = FindSocket(target.sockets_by_port, port);
          if (socket == nullptr) return;
          if (socket->GetQueueLength() < kMaxQueuedDatagrams) {
            socket->PushItem(std::move(datagram));
          } else {
            ++socket->dropped_count_;
          }
        });
  }

  NetworkFabric& fabric_;
  NetworkInterface& interface_;
  Address address_;
  uint32_t dropped_count_ = 0;
};

Task<absl::StatusOr<std::shared_ptr<Stream>>> SimulatedNetwork::Connect(Address address,
                                                                        PresharedKey key,
                                                                        bool require_encryption,
                                                                        TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(SimulatedListener* const listener,
                      co_await ReachListener(std::move(address), deadline));
  co_return listener->PerformHandshake(runtime_, interface_, key, require_encryption);
}

Task<absl::Status> SimulatedNetwork::ProbeListener(Address address, TimePoint deadline) {
  co_return (co_await ReachListener(std::move(address), deadline)).status();
}

Task<absl::StatusOr<SimulatedListener*>> SimulatedNetwork::ReachListener(Address address,
                                                                         TimePoint deadline) {
  NetworkInterface* target = fabric_.FindInterface(GetHost(address));
  if (target == nullptr) {
    co_await runtime_.Yield();
    co_return absl::UnavailableError(absl::StrFormat("unknown host: address=%s", address));
  }
  Duration delay = fabric_.DrawLatency(interface_, *target);
  delay += fabric_.DrawLatency(*target, interface_);
  for (;; delay = kConnectRetryInterval) {
    co_await runtime_.SleepUntil(std::min(deadline, runtime_.GetTime() + delay));
    if (runtime_.GetTime() >= deadline) {
      co_return absl::DeadlineExceededError(
          absl::StrFormat("connect timed out: address=%s", address));
    }
    if (!fabric_.IsReachable(interface_, *target) || !fabric_.IsReachable(*target, interface_) ||
        (target->has_blocked_ports && target != &interface_)) {
      continue;
    }
    SimulatedListener* listener =
        SimulatedListener::FindSocket(target->listeners_by_port, GetPort(address));
    if (listener == nullptr) {
      co_return absl::UnavailableError(absl::StrFormat("connection refused: address=%s", address));
    }
    if (!listener->GetRuntime().IsPaused()) co_return listener;
  }
}

absl::StatusOr<std::unique_ptr<Listener>> SimulatedNetwork::Listen(const Address& address,
                                                                   KeyResolver resolve_key,
                                                                   bool use_encryption) {
  const std::string port = GetPort(address);
  if (interface_.listeners_by_port.contains(port)) return MakeAddressInUseError(address);
  return std::make_unique<SimulatedListener>(runtime_, fabric_, interface_, port,
                                             std::move(resolve_key), use_encryption);
}

absl::StatusOr<std::unique_ptr<DatagramSocket>> SimulatedNetwork::OpenDatagramSocket(
    const Address& address) {
  const std::string port =
      address.empty() ? std::to_string(interface_.next_ephemeral_port++) : GetPort(address);
  if (interface_.sockets_by_port.contains(port)) return MakeAddressInUseError(address);
  return std::make_unique<SimulatedDatagramSocket>(runtime_, fabric_, interface_, port);
}

void SimulatedNetwork::CloseSockets() {
  const auto is_owned = [this](const auto& entry) {
    return &entry.second->GetRuntime() == &runtime_;
  };
  std::erase_if(interface_.listeners_by_port, is_owned);
  std::erase_if(interface_.sockets_by_port, is_owned);
  for (const std::weak_ptr<StreamEndpoint>& reference : interface_.stream_endpoints) {
    const std::shared_ptr<StreamEndpoint> endpoint = reference.lock();
    if (endpoint && endpoint->IsOwnedBy(runtime_)) endpoint->Close();
  }
}

}  // namespace rackfs
