#include "runtime/linux/linux_network.h"

#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "common/status.h"
#include "runtime/linux/tcp_listener.h"
#include "runtime/linux/udp_socket.h"

namespace rackfs {
namespace {

// The kernel repeats a lost SYN only after a second. Until then, a connection attempt is hedged at
// the least timeout after which the kernel repeats any other segment.
constexpr Duration kHedgeInterval = 200ms;
constexpr int kMaxHedgeCount = 4;

// Starts the connection attempt of `socket`, or continues it after DeadlineExceeded.
Task<absl::Status> WaitUntilConnected(std::shared_ptr<Socket> socket, Endpoint endpoint,
                                      TimePoint deadline) {
  CO_RETURN_IF_ERROR(socket->CheckOpen());
  const Address address = FormatEndpoint(endpoint);
  // Repeating connect() reports the outcome of the attempt, and tolerates spurious readiness.
  while (connect(socket->GetHandle(), endpoint.data(), endpoint.size()) < 0 && errno != EISCONN) {
    if (errno != EINPROGRESS && errno != EALREADY) co_return MakeSocketError("connect to", address);
    CO_RETURN_IF_ERROR(co_await socket->WaitUntilReady(IoDirection::kWrite, deadline));
  }
  co_return absl::OkStatus();
}

}  // namespace

// The attempts to connect to the endpoints of one host.
struct LinuxNetwork::ConnectionRace {
  explicit ConnectionRace(Runtime& runtime) : completion(runtime) {}

  bool IsUndecided() const { return !result.ok() && pending_count > 0; }

  // The first connected socket, or else the latest error.
  absl::StatusOr<std::shared_ptr<Socket>> result;
  int pending_count = 0;
  ConditionVariable completion;
};

uint64_t LinuxNetwork::GetDescriptorLimit() const {
  rlimit limit = {};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_cur : UINT64_MAX;
}

Task<absl::StatusOr<std::shared_ptr<Stream>>> LinuxNetwork::Connect(Address address,
                                                                    PresharedKey key,
                                                                    bool require_encryption,
                                                                    TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(
      std::shared_ptr<Socket> socket,
      co_await ConnectToAnyEndpoint(std::move(address), deadline, /*is_hedged=*/true));
  co_return co_await EstablishStream(workers_, std::move(socket), {.key = std::move(key)},
                                     require_encryption, deadline);
}

Task<absl::Status> LinuxNetwork::ProbeListener(Address address, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Socket> socket,
                      co_await ConnectToAnyEndpoint(address, deadline, /*is_hedged=*/false));
  // A listener closes a connection that ends before its handshake, without a key exchange.
  shutdown(socket->GetHandle(), SHUT_WR);
  for (char byte = 0; recv(socket->GetHandle(), &byte, 1, 0) < 0;) {
    if (errno != EAGAIN) co_return MakeSocketError("probe", address);
    CO_RETURN_IF_ERROR(co_await socket->WaitUntilReady(IoDirection::kRead, deadline));
  }
  co_return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<Listener>> LinuxNetwork::Listen(const Address& address,
                                                               KeyResolver resolve_key,
                                                               bool use_encryption) {
  ASSIGN_OR_RETURN(const Endpoint endpoint, ResolveListenAddress(address));
  ASSIGN_OR_RETURN(std::shared_ptr<Socket> socket, BindSocket(endpoint, SOCK_STREAM));
  if (listen(socket->GetHandle(), SOMAXCONN) < 0) return MakeSocketError("listen on", address);
  return StartTcpListener(loop_, workers_, std::move(socket), std::move(resolve_key),
                          use_encryption);
}

absl::StatusOr<std::unique_ptr<DatagramSocket>> LinuxNetwork::OpenDatagramSocket(
    const Address& address) {
  // An IPv6 wildcard socket reaches both families. IPv4 remains for kernels without IPv6.
  std::vector<Endpoint> endpoints = {Endpoint(boost::asio::ip::tcp::v6(), 0), Endpoint()};
  if (!address.empty()) {
    ASSIGN_OR_RETURN(const Endpoint endpoint, ResolveListenAddress(address));
    endpoints = {endpoint};
  }
  absl::Status error;
  for (const Endpoint& endpoint : endpoints) {
    absl::StatusOr<std::shared_ptr<Socket>> socket = BindSocket(endpoint, SOCK_DGRAM);
    if (socket.ok()) {
      return std::make_unique<UdpSocket>(loop_, resolver_, *std::move(socket),
                                         endpoint.protocol().family());
    }
    error = socket.status();
  }
  return error;
}

Task<absl::StatusOr<std::shared_ptr<Socket>>> LinuxNetwork::ConnectToAnyEndpoint(Address address,
                                                                                 TimePoint deadline,
                                                                                 bool is_hedged) {
  CO_ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints,
                      co_await resolver_.ResolveAddress(std::move(address), deadline));
  if (endpoints.size() == 1)
    co_return co_await ConnectSocket(endpoints.front(), deadline, is_hedged);

  // As in RFC 8305, an attempt starts once the previous one has failed or is late.
  const auto race = std::make_shared<ConnectionRace>(loop_.runtime);
  for (const Endpoint& endpoint : endpoints) {
    ++race->pending_count;
    loop_.runtime.Spawn(RunConnectionAttempt(race, endpoint, deadline, is_hedged));
    if (race->IsUndecided())
      co_await race->completion.Wait(loop_.runtime.GetTime() + kHedgeInterval);
    if (race->result.ok()) break;
  }
  while (race->IsUndecided()) co_await race->completion.Wait(kNoDeadline);
  co_return race->result;
}

Task<> LinuxNetwork::RunConnectionAttempt(std::weak_ptr<ConnectionRace> weak_race,
                                          Endpoint endpoint, TimePoint deadline, bool is_hedged) {
  absl::StatusOr<std::shared_ptr<Socket>> socket =
      co_await ConnectSocket(endpoint, deadline, is_hedged);
  const std::shared_ptr<ConnectionRace> race = weak_race.lock();
  if (!race || race->result.ok()) co_return;
  --race->pending_count;
  race->result = std::move(socket);
  race->completion.NotifyAll();
}

Task<absl::StatusOr<std::shared_ptr<Socket>>> LinuxNetwork::ConnectSocket(Endpoint endpoint,
                                                                          TimePoint deadline,
                                                                          bool is_hedged) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Socket> socket, OpenSocket(endpoint, SOCK_STREAM));
  const TimePoint hedge_time = is_hedged ? loop_.runtime.GetTime() + kHedgeInterval : kNoDeadline;
  absl::Status status =
      co_await WaitUntilConnected(socket, endpoint, std::min(hedge_time, deadline));
  if (absl::IsDeadlineExceeded(status) && hedge_time < deadline) {
    // The first attempt continues, because a round trip may take longer than a hedge waits.
    const Promise<std::shared_ptr<Socket>> winner(loop_.runtime);
    loop_.runtime.Spawn(HedgeConnection(socket, endpoint, winner));
    status = co_await WaitUntilConnected(socket, endpoint, deadline);
    if (winner.IsSet()) co_return (co_await winner.TakeValue()).value_or(socket);
    winner.SetValue(nullptr);
  }
  CO_RETURN_IF_ERROR(status);
  co_return socket;
}

Task<> LinuxNetwork::HedgeConnection(std::weak_ptr<Socket> first_socket, Endpoint endpoint,
                                     Promise<std::shared_ptr<Socket>> winner) {
  for (int count = 0; count < kMaxHedgeCount && !winner.IsSet(); ++count) {
    const absl::StatusOr<std::shared_ptr<Socket>> socket = OpenSocket(endpoint, SOCK_STREAM);
    if (!socket.ok()) break;
    const absl::Status status =
        co_await WaitUntilConnected(*socket, endpoint, loop_.runtime.GetTime() + kHedgeInterval);
    if (absl::IsDeadlineExceeded(status)) continue;
    if (!status.ok() || winner.IsSet()) break;
    winner.SetValue(*socket);
    if (const std::shared_ptr<Socket> loser = first_socket.lock()) loser->Close();
  }
}

absl::StatusOr<std::shared_ptr<Socket>> LinuxNetwork::OpenSocket(const Endpoint& endpoint,
                                                                 int type) {
  const int family = endpoint.protocol().family();
  ASSIGN_OR_RETURN(std::shared_ptr<Socket> socket, Socket::Open(loop_, family, type));
  if (family == AF_INET6) socket->SetOption(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // For heartbeats and handshakes. An accepted socket inherits it, and EstablishStream() resets it.
  socket->SetTrafficClass(TrafficClass::kAssured);
  // On a connecting socket, this lets a restarting server bind a port that the socket occupies.
  if (type == SOCK_STREAM) socket->SetOption(SOL_SOCKET, SO_REUSEADDR, 1);
  return socket;
}

absl::StatusOr<std::shared_ptr<Socket>> LinuxNetwork::BindSocket(const Endpoint& endpoint,
                                                                 int type) {
  ASSIGN_OR_RETURN(std::shared_ptr<Socket> socket, OpenSocket(endpoint, type));
  const Address address = FormatEndpoint(endpoint);
  if (bind(socket->GetHandle(), endpoint.data(), endpoint.size()) < 0) {
    return MakeSocketError("bind to", address);
  }
  return socket;
}

}  // namespace rackfs
