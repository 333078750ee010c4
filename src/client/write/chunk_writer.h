#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/retry.h"
#include "client/transfer_width.h"
#include "client/write/write_health.h"
#include "common/identifiers.h"
#include "proto/chunkserver.pb.h"
#include "proto/master.pb.h"
#include "rackfs/buffer.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace rackfs {

struct ClientContext;

// One frame at its position in a chunk. The checksums are set by the time it is durable.
struct ChunkFrame {
  uint64_t GetEnd() const { return offset + data.size(); }

  Buffer data;
  uint64_t offset = 0;
  bool may_defer_sync = true;
  // Of the latest transmission.
  TimePoint send_time;
  std::vector<uint32_t> block_crc32cs;
  uint32_t crc32c = 0;
  // Of the chunk up to the end of this frame.
  uint32_t chunk_crc32c = 0;
  // The proof of that prefix for the masters. Empty if no reply has had one.
  std::string receipt;
};

// Sends frames down the replica chain of one open chunk, in order. An offset is assigned only once,
// and after any failure other than an overload refusal the chunk takes no more frames. It has no
// timeout for queueing: the servers report a stalled disk, the RPC layer a silent server, and a
// link check a slow link.
//
// Thread ownership: belongs to the runtime. Lifetime: owned by shared_ptr.
class ChunkWriter : public std::enable_shared_from_this<ChunkWriter> {
 public:
  // `allocation_time` is when the masters were asked for `chunk`.
  ChunkWriter(ClientContext& context, proto::AllocatedChunk chunk, TimePoint allocation_time);

  // Requires CanAppend(data.size()). An overload refusal makes the chunk fail with that refusal if
  // the retry budget is empty or the refusals persist, unless `is_continuation` is set or the
  // budget may not refuse.
  std::shared_ptr<const ChunkFrame> AppendFrame(Buffer data, bool is_continuation,
                                                bool may_defer_sync);

  // False also if a replica has failed elsewhere since the allocation.
  bool CanAppend(uint64_t byte_count) const;

  // Stops sending. The durable prefix stays valid.
  void Abandon(const absl::Status& cause);

  // `observer`, which may be null, is notified of progress and failure.
  void SetObserver(ConditionVariable* observer) { observer_ = observer; }

  const proto::AllocatedChunk& GetChunk() const { return chunk_; }
  const absl::Status& GetStatus() const { return status_; }
  // The length that is synced on all replicas.
  uint64_t GetDurableLength() const { return durable_length_; }
  // The length that all replicas have written.
  uint64_t GetAcknowledgedLength() const { return acknowledged_length_; }
  uint64_t GetPendingBytes() const { return length_ - durable_length_; }
  // Returns true if a further frame would have to wait for an acknowledgement.
  bool IsWindowFull() const {
    return status_.ok() && length_ >= acknowledged_length_ + window_bytes_;
  }
  // Whether a server of the chain was congested at the last credit. Empty until there is one.
  std::optional<bool> GetCongestion() const { return needs_credit_ ? is_congested_ : false; }
  // Zero until a frame has been acknowledged.
  double GetBytesPerSecond() const { return rate_.GetBytesPerSecond(); }
  std::optional<uint32_t> GetStreamLane() const { return stream_lane_; }
  TimePoint GetProgressTime() const { return progress_time_; }
  // The last progress short of an acknowledgement: a credit was granted or is queued,
  // or a slow link delivered bytes of these frames or of those for which they wait.
  TimePoint GetDeliveryTime() const;

 private:
  struct CreditRequest {
    uint64_t offset;
    uint64_t byte_count;
    Promise<absl::StatusOr<Message<proto::AcquireCreditResponse>>> call;
  };

  Task<> RunSender(std::shared_ptr<ChunkWriter> self);
  uint64_t GetSendEnd() const { return std::min(length_, send_limit_); }
  Task<> SendBurst();
  uint64_t GetBurstBytes(uint64_t offset) const;
  uint64_t GetMaxWindowBytes() const;
  bool ShouldRequestCredit() const;
  CreditRequest RequestCredit(uint64_t offset);
  // Requests the credit that follows a burst which is about to be sent, if that saves time.
  void PrefetchCredit(uint64_t burst_end);
  // Returns how many of the next bytes may be sent, which is zero after an error.
  Task<uint64_t> AcquireCredit();
  bool ShouldFanOut(const ChunkFrame& frame) const;
  void ComputeChecksums(ChunkFrame& frame);
  CallOptions MakeCallOptions(bool is_stream, Buffer payload);
  // `bytes_in_flight` is the result of SendWindow::AcquireBytes(), or zero for an exempt frame.
  Task<> SendFrame(std::shared_ptr<ChunkWriter> self, std::shared_ptr<ChunkFrame> frame,
                   proto::WriteChunkRequest request, uint64_t bytes_in_flight);
  // Runs while frames await their reply. Keeps the chunk open while one is late, and checks links.
  Task<> RunLinkMonitor(std::shared_ptr<ChunkWriter> self);
  // Returns kNoDeadline if all sent frames are acknowledged.
  TimePoint GetOldestSendTime() const;
  bool HasLateFrame() const;
  // The leader checks the hops of the chain, and this client its own paths to the replicas.
  void StartLinkChecks();
  void LeaveSlowConnection();
  void ReleaseSendWindow(uint64_t byte_count);
  void HandleAcknowledgement(uint64_t end_offset, bool is_durable);
  void HandleSlowDisks(const proto::WriteChunkResponse& reply);
  void HandleError(const absl::Status& error);
  Task<> PrepareResend();

  ClientContext& context_;
  const proto::AllocatedChunk chunk_;
  const SessionId session_id_;
  const TimePoint allocation_time_;
  // The masters had no chain without a link that was known to be slow, so this one is kept.
  bool accepts_slow_link_;
  ConditionVariable sender_wakeup_;
  ConditionVariable* observer_ = nullptr;
  absl::Status status_;

  // The frames beyond `durable_length_`.
  std::deque<std::shared_ptr<ChunkFrame>> frames_;
  uint64_t length_ = 0;
  uint64_t sent_length_ = 0;
  uint64_t acknowledged_length_ = 0;
  uint64_t durable_length_ = 0;
  // Once a disk is slow, the frames from this offset on are left to another chunk.
  uint64_t send_limit_ = UINT64_MAX;
  uint32_t crc32c_ = 0;
  // Below GetMaxWindowBytes() only after a refusal.
  uint64_t window_bytes_;
  uint64_t bursts_per_sync_ = 1;
  uint64_t unsynced_burst_count_ = 0;
  bool is_last_frame_fanned_out_ = false;
  size_t pending_call_count_ = 0;
  // What the sent frames hold of the send window.
  uint64_t send_window_bytes_ = 0;
  bool is_waiting_for_send_window_ = false;
  // Set while a credit request is pending.
  std::optional<TimePoint> credit_queue_deadline_;
  TimePoint delivery_time_ = TimePoint::min();
  // Set from a backlog that could congest the chain, or from a refusal, until all frames are
  // durable.
  bool needs_credit_ = false;
  bool has_credit_ = false;
  std::optional<CreditRequest> prefetched_credit_;
  RateEstimator rate_;
  // From the first credit request until all frames are durable.
  std::optional<uint32_t> stream_lane_;
  // Empty until the first credit request of that period has returned.
  std::optional<bool> is_congested_;

  bool is_sender_running_ = false;
  bool is_link_monitor_running_ = false;
  bool is_continuation_ = false;
  TimePoint progress_time_;
  // Set from a refusal until all calls have returned.
  absl::Status refusal_;
  Backoff backoff_;
};

}  // namespace rackfs
