#include "runtime/linux/tcp_listener.h"

#include <sys/socket.h>

#include <cerrno>
#include <deque>
#include <map>

#include <spdlog/spdlog.h>

#include "runtime/linux/process_limits.h"
#include "runtime/linux/resolver.h"

namespace rackfs {
namespace {

// Connections in their handshake leave this part of the descriptors to files and outgoing streams.
constexpr uint64_t kDescriptorReserveDivisor = 64;
constexpr size_t kMaxAcceptsPerTurn = 128;
constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kMinWarningInterval = 1s;

// The state that the listener shares with its coroutines.
class Acceptor {
 public:
  Acceptor(EventLoop loop, StreamWorkers& workers, std::shared_ptr<Socket> socket,
           KeyResolver resolve_key, bool use_encryption)
      : loop_(std::move(loop)),
        workers_(workers),
        socket_(std::move(socket)),
        resolve_key_(std::move(resolve_key)),
        use_encryption_(use_encryption),
        state_change_(loop_.runtime) {}

  // `self` keeps the acceptor alive.
  Task<> AcceptConnections(std::shared_ptr<Acceptor> self) {
    for (size_t count = 1; socket_->CheckOpen().ok(); ++count) {
      if (count % kMaxAcceptsPerTurn == 0) {
        co_await loop_.runtime.Yield();
        continue;
      }
      if (streams_.size() >= kMaxAcceptsPerTurn) {
        co_await state_change_.Wait();
        continue;
      }
      Endpoint peer;
      auto peer_bytes = static_cast<socklen_t>(peer.capacity());
      FileDescriptor descriptor(
          accept4(socket_->GetHandle(), peer.data(), &peer_bytes, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (descriptor.IsValid()) {
        StartHandshake(self, std::move(descriptor), peer);
      } else if (errno == EAGAIN) {
        (co_await socket_->WaitUntilReady(IoDirection::kRead)).IgnoreError();
      } else if (errno != ECONNABORTED) {
        // After EMFILE, for example, the socket stays readable.
        LogWarning(std::string(MakeSocketError("accept on").message()));
        co_await loop_.runtime.Sleep(kAcceptRetryDelay);
      }
    }
  }

  Task<std::shared_ptr<Stream>> TakeStream([[maybe_unused]] std::shared_ptr<Acceptor> self) {
    while (streams_.empty()) co_await state_change_.Wait();
    std::shared_ptr<Stream> stream = std::move(streams_.front());
    streams_.pop_front();
    state_change_.NotifyAll();
    co_return stream;
  }

  void Close() {
    socket_->Close();
    streams_.clear();
    state_change_.NotifyAll();
  }

 private:
  // The backlog of the kernel has no priorities, so the listener keeps it empty. When descriptors
  // run short, it abandons the oldest handshake.
  void StartHandshake(std::shared_ptr<Acceptor> self, FileDescriptor descriptor,
                      const Endpoint& peer) {
    // A new descriptor has the lowest free number, so all lower ones are in use.
    const auto used_count = static_cast<uint64_t>(descriptor.GetValue());
    const bool is_short =
        used_count >= descriptor_limit_ - descriptor_limit_ / kDescriptorReserveDivisor ||
        handshakes_.size() >= descriptor_limit_ / 2;
    if (is_short && !handshakes_.empty())
      handshakes_.extract(handshakes_.begin()).mapped()->Close();
    const absl::StatusOr<std::shared_ptr<Socket>> socket =
        Socket::Adopt(loop_, std::move(descriptor));
    if (!socket.ok()) return;
    handshakes_[++last_handshake_id_] = *socket;
    loop_.runtime.Spawn(AuthenticateConnection(std::move(self), last_handshake_id_, peer));
  }

  Task<> AuthenticateConnection([[maybe_unused]] std::shared_ptr<Acceptor> self,
                                uint64_t handshake_id, Endpoint peer) {
    if (!handshakes_.contains(handshake_id)) co_return;
    const absl::StatusOr<std::shared_ptr<Stream>> stream =
        co_await EstablishStream(workers_, handshakes_[handshake_id], {.resolve_key = resolve_key_},
                                 use_encryption_, loop_.runtime.GetTime() + kHandshakeTimeout);
    if (stream.ok() && socket_->CheckOpen().ok()) streams_.push_back(*stream);
    // Other failures are mostly port probes and clients that gave up.
    if (absl::IsUnauthenticated(stream.status())) {
      LogWarning(fmt::format("refused connection: peer={} cause={}", FormatEndpoint(peer),
                             stream.status().ToString()));
    }
    handshakes_.erase(handshake_id);
    state_change_.NotifyAll();
  }

  // Unauthenticated peers must not be able to fill the log.
  void LogWarning(const std::string& message) {
    const TimePoint now = loop_.runtime.GetTime();
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kMinWarningInterval;
    spdlog::warn("{}", message);
  }

  EventLoop loop_;
  StreamWorkers& workers_;
  std::shared_ptr<Socket> socket_;
  KeyResolver resolve_key_;
  bool use_encryption_;
  const uint64_t descriptor_limit_ = GetDescriptorLimit();
  uint64_t last_handshake_id_ = 0;
  std::map<uint64_t, std::shared_ptr<Socket>> handshakes_;
  std::deque<std::shared_ptr<Stream>> streams_;
  ConditionVariable state_change_;
  TimePoint next_warning_time_;
};

class TcpListener : public Listener {
 public:
  explicit TcpListener(std::shared_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {}
  ~TcpListener() override { acceptor_->Close(); }

  Task<std::shared_ptr<Stream>> Accept() override { return acceptor_->TakeStream(acceptor_); }

 private:
  std::shared_ptr<Acceptor> acceptor_;
};

}  // namespace

std::unique_ptr<Listener> StartTcpListener(const EventLoop& loop, StreamWorkers& workers,
                                           std::shared_ptr<Socket> socket, KeyResolver resolve_key,
                                           bool use_encryption) {
  const auto acceptor = std::make_shared<Acceptor>(loop, workers, std::move(socket),
                                                   std::move(resolve_key), use_encryption);
  loop.runtime.Spawn(acceptor->AcceptConnections(acceptor));
  return std::make_unique<TcpListener>(acceptor);
}

}  // namespace rackfs
