#include "runtime/linux/tcp_stream.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

#include "common/constants.h"
#include "common/status.h"
#include "runtime/linux/tls_handshake.h"

namespace rackfs {
namespace {

// The transport can already hold this much of the missing bytes, in an incomplete record.
constexpr size_t kTlsRecordBytes = SSL3_RT_MAX_PACKET_SIZE;
constexpr size_t kMaxWakeupThresholdBytes = 256 * kKiB;

// A write that finds new loss adds this score and any other subtracts one, so the limit needs loss
// in more than one of nine writes. A single overflow of a queue does not reach it.
constexpr int kLossScore = 8;
constexpr int kMaxLossScore = 3 * kLossScore;
constexpr size_t kMinBulkWriteBytes = 4 * kKiB;
// TCP_RTO_MIN_US of Linux 6.15, which the headers of Debian 12 lack. The default is 200 ms.
constexpr int kTcpRtoMinUs = 45;
constexpr Duration kLossyMinTimeout = 20ms;

class TcpStream : public Stream, public std::enable_shared_from_this<TcpStream> {
 public:
  TcpStream(StreamWorkers& workers, std::shared_ptr<Socket> socket,
            std::shared_ptr<Transport> transport, std::string identity, bool is_accepted)
      : workers_(workers),
        stream_id_(workers.AllocateStreamId()),
        socket_(std::move(socket)),
        transport_(std::move(transport)),
        identity_(std::move(identity)),
        is_accepted_(is_accepted) {}

  Task<absl::StatusOr<size_t>> Read(Buffer destination, size_t minimum_bytes) override {
    const std::shared_ptr<TcpStream> self = shared_from_this();
    size_t total_bytes = 0;
    while (total_bytes < minimum_bytes) {
      if (is_input_drained_) {
        SetWakeupThreshold(minimum_bytes - total_bytes);
        CO_RETURN_IF_ERROR(co_await socket_->WaitUntilReady(IoDirection::kRead));
      }
      CO_RETURN_IF_ERROR(socket_->CheckOpen());
      auto receive = [transport = transport_, rest = destination.Slice(total_bytes)] {
        return transport->ReceiveBytes({rest.data(), rest.size()});
      };
      CO_ASSIGN_OR_RETURN(
          const size_t received_bytes,
          co_await workers_.RunTransfer(stream_id_, IsClientStream(), minimum_bytes - total_bytes,
                                        std::move(receive)));
      total_bytes += received_bytes;
      is_input_drained_ = total_bytes < destination.size();
    }
    co_return total_bytes;
  }

  Task<absl::Status> Write(std::vector<Buffer> parts) override {
    const std::shared_ptr<TcpStream> self = shared_from_this();
    const auto cursor = std::make_shared<BufferCursor>(std::move(parts));
    if (is_accepted_ && is_assured_ && cursor->GetRemainingBytes() >= kMinBulkWriteBytes) {
      AdaptToLoss();
    }
    while (true) {
      CO_RETURN_IF_ERROR(socket_->CheckOpen());
      auto send = [transport = transport_, cursor] { return transport->SendBytes(*cursor); };
      CO_ASSIGN_OR_RETURN(const bool is_sent, co_await workers_.RunTransfer(
                                                  stream_id_, IsClientStream(),
                                                  cursor->GetRemainingBytes(), std::move(send)));
      if (is_sent) co_return absl::OkStatus();
      CO_RETURN_IF_ERROR(co_await socket_->WaitUntilReady(IoDirection::kWrite));
    }
  }

  void Close() override {
    socket_->Close();
    transport_.reset();
  }

  void MarkAsAssured() override {
    if (socket_->CheckOpen().ok() && !std::exchange(is_assured_, true)) {
      socket_->SetTrafficClass(TrafficClass::kAssured);
    }
  }

  TransportState GetTransportState() const override {
    tcp_info info{};
    socklen_t length = sizeof(info);
    if (!socket_->CheckOpen().ok() ||
        getsockopt(socket_->GetHandle(), IPPROTO_TCP, TCP_INFO, &info, &length) != 0) {
      return {};
    }
    // The timeouts of a peer that has stopped answering are not evidence of congestion.
    const uint32_t excluded_count = info.tcpi_dsack_dups + info.tcpi_retransmits;
    return {.segment_bytes = info.tcpi_snd_mss,
            .unsent_bytes = info.tcpi_notsent_bytes,
            .unacknowledged_segment_count = info.tcpi_unacked,
            .retransmitted_bytes = info.tcpi_bytes_retrans,
            .lost_segment_count =
                info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, excluded_count),
            .acknowledged_bytes = info.tcpi_bytes_acked,
            .received_bytes = info.tcpi_bytes_received,
            .round_trip_time = info.tcpi_rtt * 1us,
            .min_round_trip_time = std::min(info.tcpi_min_rtt, info.tcpi_rtt) * 1us};
  }

  void LimitReceiveWindow(uint64_t byte_count) override {
    constexpr uint64_t kMaxWindowBytes = 1 * kGiB;
    if (!socket_->CheckOpen().ok()) return;
    socket_->SetOption(IPPROTO_TCP, TCP_WINDOW_CLAMP,
                       static_cast<int>(byte_count == 0 ? kMaxWindowBytes
                                                        : std::min(byte_count, kMaxWindowBytes)));
  }

  const std::string& GetIdentity() const override { return identity_; }

 private:
  // Whether this is a server's end of a client's stream. Consensus must not queue behind those.
  bool IsClientStream() const { return is_accepted_ && !is_assured_; }

  // CUBIC answers steady loss with a window so small that only timeouts recover it. The replies of
  // an assured stream are paced by their requester, who is charged for each retransmission, so they
  // need not yield. An option that the kernel lacks or denies is omitted.
  void AdaptToLoss() {
    if (loss_score_ > kMaxLossScore || !socket_->CheckOpen().ok()) return;
    const uint64_t lost_count = GetTransportState().lost_segment_count;
    const bool has_new_loss = lost_count > std::exchange(lost_segment_count_, lost_count);
    loss_score_ = has_new_loss ? loss_score_ + kLossScore : std::max(loss_score_ - 1, 0);
    if (loss_score_ <= kMaxLossScore) return;
    constexpr std::string_view kAlgorithm = "bbr";
    setsockopt(socket_->GetHandle(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(),
               kAlgorithm.size());
    socket_->SetOption(IPPROTO_TCP, kTcpRtoMinUs, kLossyMinTimeout / 1us);
    socket_->SetOption(IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  }

  // Keeps each packet of a large read from waking the loop.
  void SetWakeupThreshold(size_t missing_bytes) {
    const size_t threshold_bytes =
        missing_bytes < 2 * kTlsRecordBytes
            ? 1
            : std::min(missing_bytes - kTlsRecordBytes, kMaxWakeupThresholdBytes);
    if (socket_->CheckOpen().ok() &&
        std::exchange(wakeup_threshold_bytes_, threshold_bytes) != threshold_bytes) {
      socket_->SetOption(SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(threshold_bytes));
    }
  }

  StreamWorkers& workers_;
  uint64_t stream_id_;
  std::shared_ptr<Socket> socket_;
  std::shared_ptr<Transport> transport_;
  std::string identity_;
  bool is_accepted_;
  size_t wakeup_threshold_bytes_ = 1;
  // The last transfer emptied the socket, so another would only return EAGAIN.
  bool is_input_drained_ = false;
  bool is_assured_ = false;
  uint64_t lost_segment_count_ = 0;
  int loss_score_ = 0;
};

}  // namespace

Task<absl::StatusOr<std::shared_ptr<Stream>>> EstablishStream(StreamWorkers& workers,
                                                              std::shared_ptr<Socket> socket,
                                                              TlsCredentials credentials,
                                                              bool use_encryption,
                                                              TimePoint deadline) {
  socket->SetOption(IPPROTO_TCP, TCP_NODELAY, 1);
  socket->DisablePacingIfLocal();
  const bool is_accepted = credentials.resolve_key != nullptr;
  const auto tls = std::make_shared<TlsHandshake>(socket->GetDescriptor(), std::move(credentials),
                                                  use_encryption);
  CO_RETURN_IF_ERROR(co_await workers.RunHandshake(socket, tls, deadline));
  socket->SetTrafficClass(TrafficClass::kDefault);
  if (use_encryption && !tls->IsEncryptionEnabled()) {
    co_return absl::FailedPreconditionError("encryption is required, but the server disables it");
  }
  co_return std::make_shared<TcpStream>(workers, std::move(socket), tls->TakeTransport(),
                                        tls->GetIdentity(), is_accepted);
}

}  // namespace rackfs
