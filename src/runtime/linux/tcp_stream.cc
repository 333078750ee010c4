#include "runtime/linux/tcp_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "common/constants.h"
#include "common/status.h"
#include "runtime/linux/tls_transport.h"

namespace rackfs {
namespace {

constexpr size_t kMaxHandshakeThreadCount = 2;
constexpr size_t kMaxTransferThreadCount = 8;

class TcpStream : public Stream, public std::enable_shared_from_this<TcpStream> {
 public:
  TcpStream(StreamWorkers& workers, std::shared_ptr<Socket> socket,
            std::shared_ptr<Transport> transport, std::string identity)
      : workers_(workers),
        socket_(std::move(socket)),
        transport_(std::move(transport)),
        identity_(std::move(identity)) {}

  Task<absl::StatusOr<size_t>> Read(Buffer destination, size_t minimum_bytes) override {
    const std::shared_ptr<TcpStream> self = shared_from_this();
    size_t total_bytes = 0;
    while (true) {
      const auto receive = [rest = destination.Slice(total_bytes)](Transport& transport) {
        return transport.ReceiveBytes({rest.data(), rest.size()});
      };
      CO_ASSIGN_OR_RETURN(const size_t received_bytes,
                          co_await RunTransfer(minimum_bytes - total_bytes, receive));
      total_bytes += received_bytes;
      if (total_bytes >= minimum_bytes) co_return total_bytes;
      CO_RETURN_IF_ERROR(co_await socket_->WaitUntilReady(IoDirection::kRead));
    }
  }

  Task<absl::Status> Write(std::vector<Buffer> parts) override {
    const std::shared_ptr<TcpStream> self = shared_from_this();
    const auto cursor = std::make_shared<BufferCursor>(std::move(parts));
    const auto send = [cursor](Transport& transport) { return transport.SendBytes(*cursor); };
    while (true) {
      CO_ASSIGN_OR_RETURN(const bool is_sent,
                          co_await RunTransfer(cursor->GetRemainingBytes(), send));
      if (is_sent) co_return absl::OkStatus();
      CO_RETURN_IF_ERROR(co_await socket_->WaitUntilReady(IoDirection::kWrite));
    }
  }

  void Close() override {
    socket_->Close();
    transport_.reset();
  }

  const std::string& GetIdentity() const override { return identity_; }

 private:
  // Runs the non-blocking `transfer` of about `length` bytes, here or on a worker thread.
  template <typename Transfer, typename Result = std::invoke_result_t<Transfer, Transport&>>
  Task<Result> RunTransfer(size_t length, Transfer transfer) {
    CO_RETURN_IF_ERROR(socket_->CheckOpen());
    if (!workers_.ShouldOffloadTransfer(length)) co_return transfer(*transport_);
    co_return co_await workers_.GetTransferPool().Run(
        [transport = transport_, transfer] { return transfer(*transport); });
  }

  StreamWorkers& workers_;
  std::shared_ptr<Socket> socket_;
  std::shared_ptr<Transport> transport_;
  std::string identity_;
};

}  // namespace

StreamWorkers::StreamWorkers(const EventLoop& loop)
    : runtime_(loop.runtime),
      handshake_pool_(loop, "rackfs-tls", kMaxHandshakeThreadCount),
      transfer_pool_(loop, "rackfs-transfer", kMaxTransferThreadCount) {}

// The threads use OpenSSL, which frees its global state when the process exits.
StreamWorkers::~StreamWorkers() {
  handshake_pool_.JoinThreads();
  transfer_pool_.JoinThreads();
}

bool StreamWorkers::ShouldOffloadTransfer(size_t length) {
  (void)runtime_;
  return length >= 256 * kKiB;
}

Task<absl::StatusOr<std::shared_ptr<Stream>>> EstablishStream(StreamWorkers& workers,
                                                              std::shared_ptr<Socket> socket,
                                                              TlsCredentials credentials,
                                                              bool use_encryption,
                                                              TimePoint deadline) {
  socket->SetOption(IPPROTO_TCP, TCP_NODELAY, 1);
  const auto tls = std::make_shared<TlsTransport>(socket->GetDescriptor(), std::move(credentials),
                                                  use_encryption);
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const std::optional<IoDirection> direction,
        co_await workers.GetHandshakePool().Run([tls] { return tls->ContinueHandshake(); }));
    if (!direction) break;
    CO_RETURN_IF_ERROR(co_await socket->WaitUntilReady(*direction, deadline));
  }
  std::shared_ptr<Transport> transport = tls;
  if (!tls->IsEncryptionEnabled()) {
    if (use_encryption) {
      co_return absl::FailedPreconditionError("encryption is required, but the server disables it");
    }
    transport = std::make_shared<PlaintextTransport>(socket->GetDescriptor());
  }
  co_return std::make_shared<TcpStream>(workers, std::move(socket), std::move(transport),
                                        tls->GetIdentity());
}

}  // namespace rackfs
