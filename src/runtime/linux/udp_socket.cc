#include "runtime/linux/udp_socket.h"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>

#include "common/constants.h"

namespace rackfs {
namespace {

// Holds a burst of heartbeats. The kernel reduces it to net.core.rmem_max.
constexpr int kSocketBufferBytes = 8 * kMiB;
// A socket that always has data would otherwise never suspend its reader.
constexpr uint64_t kReceivesPerYield = 64;

// From this rate on, datagrams are read at intervals, which saves a wakeup for each.
constexpr double kMinBatchingDatagramsPerSecond = 4000;
constexpr Duration kBatchInterval = 1ms;
constexpr Duration kMeasurementWindow = 10ms;

}  // namespace

UdpSocket::UdpSocket(const EventLoop& loop, Resolver& resolver, std::shared_ptr<Socket> socket,
                     int family)
    : runtime_(loop.runtime),
      reactor_(loop.reactor),
      resolver_(resolver),
      socket_(std::move(socket)),
      family_(family),
      receive_buffer_(Buffer::Allocate(kMaxDatagramBytes)) {
  socket_->SetOption(SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
}

void UdpSocket::Send(const Address& destination, std::string bytes) {
  namespace ip = boost::asio::ip;
  if (bytes.size() > kMaxDatagramBytes) return;
  for (Endpoint endpoint : resolver_.GetCachedEndpoints(destination)) {
    if (family_ == AF_INET6 && endpoint.address().is_v4()) {
      endpoint.address(ip::make_address_v6(ip::v4_mapped, endpoint.address().to_v4()));
    }
    sendto(socket_->GetHandle(), bytes.data(), bytes.size(), 0, endpoint.data(), endpoint.size());
  }
}

uint32_t UdpSocket::GetDroppedCount() const {
  std::array<uint32_t, SK_MEMINFO_VARS> counters = {};
  socklen_t length = sizeof(counters);
  getsockopt(socket_->GetHandle(), SOL_SOCKET, SO_MEMINFO, counters.data(), &length);
  return counters[SK_MEMINFO_DROPS];
}

Task<Datagram> UdpSocket::Receive() {
  while (true) {
    if (++receive_count_ % kReceivesPerYield == 0) co_await runtime_.Yield();
    Endpoint peer;
    auto peer_bytes = static_cast<socklen_t>(peer.capacity());
    const ssize_t length = recvfrom(socket_->GetHandle(), receive_buffer_.data(), kMaxDatagramBytes,
                                    MSG_TRUNC, peer.data(), &peer_bytes);
    if (length < 0) {
      co_await WaitForInput();
    } else if (static_cast<size_t>(length) <= kMaxDatagramBytes) {
      ++window_datagram_count_;
      co_return Datagram{.peer = FormatEndpoint(peer),
                         .bytes = std::string(receive_buffer_.data(), length)};
    }
  }
}

Task<> UdpSocket::WaitForInput() {
  const TimePoint now = runtime_.GetTime();
  // No request waits for a heartbeat, so its latency is not worth a core.
  reactor_.SuspendPolling(now + kMeasurementWindow);
  if (now - window_start_ >= kMeasurementWindow) {
    is_batching_ = static_cast<double>(std::exchange(window_datagram_count_, 0)) >=
                   kMinBatchingDatagramsPerSecond * ToSeconds(now - window_start_);
    window_start_ = now;
  }
  if (is_batching_) {
    co_await socket_->IgnoreInputUntil(now + kBatchInterval);
  } else {
    (co_await socket_->WaitUntilReady(IoDirection::kRead)).IgnoreError();
  }
}

}  // namespace rackfs
