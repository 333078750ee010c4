#include "runtime/simulated/simulated_stream.h"

#include <algorithm>
#include <cstring>

#include "common/check.h"

namespace rackfs {
namespace {

// Streams that share a link alternate at this granularity.
constexpr size_t kMaxSegmentBytes = 128 << 10;
constexpr Duration kRetransmissionInterval = 200ms;
constexpr Duration kRetransmissionTimeout = 2min;

absl::Status MakeClosedError() { return absl::UnavailableError("connection closed or reset"); }

class SimulatedStream final : public Stream {
 public:
  SimulatedStream(std::shared_ptr<StreamEndpoint> endpoint, std::string identity)
      : endpoint_(std::move(endpoint)), identity_(std::move(identity)) {}
  // NOLINTNEXTLINE(bugprone-exception-escape): shared_from_this() has an owner in `endpoint_`.
  ~SimulatedStream() override { endpoint_->Close(); }

  Task<absl::StatusOr<size_t>> Read(Buffer destination, size_t minimum_bytes) override {
    return StreamEndpoint::Read(endpoint_, std::move(destination), minimum_bytes);
  }
  Task<absl::Status> Write(std::vector<Buffer> parts) override {
    return StreamEndpoint::Write(endpoint_, std::move(parts));
  }
  void Close() override { endpoint_->Close(); }
  TransportState GetTransportState() const override { return endpoint_->GetTransportState(); }
  const std::string& GetIdentity() const override { return identity_; }

 private:
  std::shared_ptr<StreamEndpoint> endpoint_;
  std::string identity_;
};

}  // namespace

void BufferQueue::AppendBuffer(Buffer buffer) {
  if (buffer.empty()) return;
  byte_count_ += buffer.size();
  buffers_.push_back(std::move(buffer));
}

Buffer BufferQueue::TakeFront(size_t max_bytes) {
  Buffer buffer = std::move(buffers_.front());
  if (buffer.size() > max_bytes) {
    buffers_.front() = buffer.Slice(max_bytes);
    buffer = buffer.Slice(0, max_bytes);
  } else {
    buffers_.pop_front();
  }
  byte_count_ -= buffer.size();
  return buffer;
}

void BufferQueue::MoveBytes(BufferQueue& destination, size_t max_bytes) {
  while (max_bytes > 0 && byte_count_ > 0) {
    Buffer buffer = TakeFront(max_bytes);
    max_bytes -= buffer.size();
    destination.AppendBuffer(std::move(buffer));
  }
}

StreamEndpoint::StreamEndpoint(Runtime& runtime, NetworkFabric& fabric, NetworkInterface& interface,
                               bool is_encrypted)
    : runtime_(runtime),
      fabric_(fabric),
      interface_(interface),
      is_encrypted_(is_encrypted),
      readable_(runtime),
      writable_(runtime) {}

void StreamEndpoint::ConnectEndpoints(const std::shared_ptr<StreamEndpoint>& first,
                                      const std::shared_ptr<StreamEndpoint>& second) {
  second->is_accepted_ = true;
  for (const auto& [endpoint, peer] : {std::pair(first, second), std::pair(second, first)}) {
    endpoint->peer_ = peer;
    endpoint->peer_interface_ = &peer->interface_;
    auto& endpoints = endpoint->interface_.stream_endpoints;
    std::erase_if(endpoints, [](const auto& other) { return other.expired(); });
    endpoints.push_back(endpoint);
  }
}

std::shared_ptr<Stream> StreamEndpoint::CreateStream(std::shared_ptr<StreamEndpoint> endpoint,
                                                     std::string identity) {
  return std::make_shared<SimulatedStream>(std::move(endpoint), std::move(identity));
}

Task<absl::StatusOr<size_t>> StreamEndpoint::Read(std::shared_ptr<StreamEndpoint> self,
                                                  Buffer destination, size_t minimum_bytes) {
  RACKFS_CHECK(!self->is_reading_ && minimum_bytes >= 1 && minimum_bytes <= destination.size());
  size_t byte_count = 0;
  while (!self->is_closed_) {
    const size_t previous_count = byte_count;
    while (byte_count < destination.size() && self->receive_queue_.GetByteCount() > 0) {
      const Buffer part = self->receive_queue_.TakeFront(destination.size() - byte_count);
      std::memcpy(destination.data() + byte_count, part.data(), part.size());
      byte_count += part.size();
    }
    if (const std::shared_ptr<StreamEndpoint> peer = self->peer_.lock()) {
      peer->unread_bytes_ -= byte_count - previous_count;
      peer->AcceptPendingWrite();
    }
    if (byte_count >= minimum_bytes) co_return byte_count;
    if (self->has_received_end_) break;
    self->is_reading_ = true;
    co_await self->readable_.Wait();
    self->is_reading_ = false;
  }
  co_return MakeClosedError();
}

Task<absl::Status> StreamEndpoint::Write(std::shared_ptr<StreamEndpoint> self,
                                         std::vector<Buffer> parts) {
  RACKFS_CHECK(!self->is_writing_);
  if (self->is_closed_) co_return MakeClosedError();
  for (Buffer& part : parts) self->pending_write_.AppendBuffer(std::move(part));
  self->AcceptPendingWrite();
  if (self->pending_write_.GetByteCount() == 0) co_return absl::OkStatus();
  self->is_writing_ = true;
  co_await self->writable_.Wait();
  self->is_writing_ = false;
  co_return self->is_closed_ ? MakeClosedError() : absl::OkStatus();
}

TransportState StreamEndpoint::GetTransportState() const {
  if (is_closed_) return {};
  const std::shared_ptr<StreamEndpoint> peer = peer_.lock();
  return {.unsent_bytes = untransmitted_bytes_ + pending_write_.GetByteCount(),
          .retransmitted_bytes = retransmitted_bytes_,
          .acknowledged_bytes = delivered_bytes_,
          .received_bytes = received_bytes_,
          .round_trip_time = transit_time_ + (peer ? peer->transit_time_ : Duration::zero())};
}

void StreamEndpoint::Close() {
  if (is_closed_) return;
  is_closed_ = true;
  // Reopens the window, so that a blocked peer sends again and receives a reset.
  const std::shared_ptr<StreamEndpoint> peer = peer_.lock();
  if (peer && receive_queue_.GetByteCount() > 0) {
    peer->unread_bytes_ -= receive_queue_.GetByteCount();
    peer->AcceptPendingWrite();
  }
  pending_write_ = {};
  receive_queue_ = {};
  readable_.NotifyAll();
  writable_.NotifyAll();
  TransmitSegment();
}

void StreamEndpoint::Abort() {
  is_aborted_ = true;
  send_queue_ = {};
  segments_in_flight_.clear();
  Close();
}

void StreamEndpoint::Reset() {
  Abort();
  if (const std::shared_ptr<StreamEndpoint> peer = peer_.lock()) peer->Abort();
}

void StreamEndpoint::AcceptPendingWrite() {
  const size_t byte_count = std::min(pending_write_.GetByteCount(), kWindowBytes - unread_bytes_);
  if (byte_count == 0) return;
  pending_write_.MoveBytes(send_queue_, byte_count);
  unread_bytes_ += byte_count;
  untransmitted_bytes_ += byte_count;
  if (pending_write_.GetByteCount() == 0) writable_.NotifyAll();
  TransmitSegment();
}

void StreamEndpoint::TransmitSegment() {
  EventQueue& events = fabric_.GetEvents();
  while (!is_aborted_ && !is_transmission_scheduled_ && !has_sent_end_ &&
         (untransmitted_bytes_ > 0 || is_closed_)) {
    if (events.GetTime() < next_transmission_time_) {
      is_transmission_scheduled_ = true;
      events.ScheduleAt(next_transmission_time_, [self = shared_from_this()] {
        self->is_transmission_scheduled_ = false;
        self->TransmitSegment();
      });
      return;
    }
    const size_t byte_count = std::min(untransmitted_bytes_, kMaxSegmentBytes);
    untransmitted_bytes_ -= byte_count;
    has_sent_end_ = byte_count == 0;
    const auto repeated_bytes = static_cast<size_t>(static_cast<double>(byte_count) *
                                                    peer_interface_->retransmitted_fraction);
    retransmitted_bytes_ += repeated_bytes;
    const auto transmission =
        fabric_.Transmit(interface_, *peer_interface_, byte_count + repeated_bytes);
    next_transmission_time_ = transmission.departure_time;
    segments_in_flight_.push_back({events.GetTime(), transmission.arrival_time, byte_count});
    if (segments_in_flight_.size() == 1) ScheduleDelivery(transmission.arrival_time);
  }
}

void StreamEndpoint::ScheduleDelivery(TimePoint time) {
  fabric_.GetEvents().ScheduleAt(time, [self = shared_from_this()] { self->DeliverSegment(); });
}

bool StreamEndpoint::IsFiltered(const Segment& segment) const {
  return &interface_ != peer_interface_ &&
         ((is_accepted_ ? interface_ : *peer_interface_).has_blocked_ports ||
          segment.byte_count >
              std::min(interface_.max_packet_bytes, peer_interface_->max_packet_bytes));
}

void StreamEndpoint::DeliverSegment() {
  if (is_aborted_) return;
  EventQueue& events = fabric_.GetEvents();
  const Segment segment = segments_in_flight_.front();
  const std::shared_ptr<StreamEndpoint> peer = peer_.lock();
  const bool is_refused = !peer || peer->is_closed_;
  // The reset that answers a refused segment needs the reverse route.
  if (!fabric_.IsReachable(interface_, *peer_interface_) || IsFiltered(segment) ||
      (is_refused && !fabric_.IsReachable(*peer_interface_, interface_))) {
    if (events.GetTime() > segment.arrival_time + kRetransmissionTimeout) {
      Abort();
    } else {
      ScheduleDelivery(events.GetTime() + kRetransmissionInterval);
    }
    return;
  }
  if (is_refused ||
      events.GetRandom().DrawBernoulli(fabric_.GetConditions().stream_reset_probability)) {
    Reset();
    return;
  }
  segments_in_flight_.pop_front();
  if (!segments_in_flight_.empty()) ScheduleDelivery(segments_in_flight_.front().arrival_time);
  transit_time_ = segment.arrival_time - segment.send_time;
  delivered_bytes_ += segment.byte_count;
  peer->received_bytes_ += segment.byte_count;
  peer->ReceiveSegment(send_queue_, segment.byte_count);
}

void StreamEndpoint::ReceiveSegment(BufferQueue& source, size_t byte_count) {
  SeededRandom& random = fabric_.GetEvents().GetRandom();
  if (byte_count == 0) {
    has_received_end_ = true;
  } else if (!random.DrawBernoulli(fabric_.GetConditions().stream_corruption_probability)) {
    source.MoveBytes(receive_queue_, byte_count);
  } else if (is_encrypted_) {
    Reset();
  } else {
    std::string bytes;
    while (bytes.size() < byte_count)
      bytes += source.TakeFront(byte_count - bytes.size()).GetView();
    random.FlipBit(bytes);
    receive_queue_.AppendBuffer(Buffer::CopyFrom(bytes));
  }
  readable_.NotifyAll();
}

}  // namespace rackfs
