#pragma once

#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "runtime/network.h"
#include "runtime/simulated/network_fabric.h"
#include "runtime/synchronization.h"

namespace rackfs {

// A FIFO of bytes that shares the storage of the buffers appended to it.
class BufferQueue {
 public:
  size_t GetByteCount() const { return byte_count_; }
  void AppendBuffer(Buffer buffer);

  // Removes and returns between 1 and `max_bytes` bytes. The queue must not be empty.
  Buffer TakeFront(size_t max_bytes);

  // Moves up to `max_bytes` bytes to the end of `destination`.
  void MoveBytes(BufferQueue& destination, size_t max_bytes);

 private:
  std::deque<Buffer> buffers_;
  size_t byte_count_ = 0;
};

// The kernel's state of one end of a connection. It outlives its Stream while it has data to send.
class StreamEndpoint : public std::enable_shared_from_this<StreamEndpoint> {
 public:
  // The bytes that a writer may be ahead of the reader.
  static constexpr size_t kWindowBytes = 1 << 20;

  StreamEndpoint(Runtime& runtime, NetworkFabric& fabric, NetworkInterface& interface,
                 bool is_encrypted);

  static void ConnectEndpoints(const std::shared_ptr<StreamEndpoint>& first,
                               const std::shared_ptr<StreamEndpoint>& second);

  // Returns the Stream that owns `endpoint`.
  static std::shared_ptr<Stream> CreateStream(std::shared_ptr<StreamEndpoint> endpoint,
                                              std::string identity);

  static Task<absl::StatusOr<size_t>> Read(std::shared_ptr<StreamEndpoint> self, Buffer destination,
                                           size_t minimum_bytes);
  static Task<absl::Status> Write(std::shared_ptr<StreamEndpoint> self, std::vector<Buffer> parts);

  // Fails local operations, and sends the accepted bytes followed by the end of the stream.
  void Close();

  // Fails local operations and discards all buffered bytes. The peer finds out when it next sends.
  void Abort();

  // Aborts both ends.
  void Reset();

  bool IsOwnedBy(const Runtime& runtime) const { return &runtime_ == &runtime; }

  TransportState GetTransportState() const;

 private:
  // A segment without bytes marks the end of the stream.
  struct Segment {
    TimePoint send_time;
    TimePoint arrival_time;
    size_t byte_count;
  };

  void AcceptPendingWrite();
  void TransmitSegment();
  void ScheduleDelivery(TimePoint time);
  bool IsFiltered(const Segment& segment) const;
  void DeliverSegment();
  void ReceiveSegment(BufferQueue& source, size_t byte_count);

  Runtime& runtime_;
  NetworkFabric& fabric_;
  NetworkInterface& interface_;
  const bool is_encrypted_;
  NetworkInterface* peer_interface_ = nullptr;
  std::weak_ptr<StreamEndpoint> peer_;

  // Sent bytes pass from `pending_write_` through `send_queue_` to the peer's `receive_queue_`.
  BufferQueue pending_write_;
  BufferQueue send_queue_;
  BufferQueue receive_queue_;
  // The transmitted prefix of `send_queue_`.
  std::deque<Segment> segments_in_flight_;
  size_t untransmitted_bytes_ = 0;
  // Bytes that were accepted here and that the peer has not read.
  size_t unread_bytes_ = 0;
  TimePoint next_transmission_time_;
  // Of the last delivered segment.
  Duration transit_time_{};
  uint64_t delivered_bytes_ = 0;
  uint64_t retransmitted_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  bool is_transmission_scheduled_ = false;

  ConditionVariable readable_;
  ConditionVariable writable_;
  bool is_reading_ = false;
  bool is_writing_ = false;
  // The endpoint of the listener.
  bool is_accepted_ = false;
  bool is_closed_ = false;
  bool is_aborted_ = false;
  bool has_sent_end_ = false;
  bool has_received_end_ = false;
};

}  // namespace rackfs
