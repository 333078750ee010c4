#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "client/retry.h"
#include "client/write/write_health.h"
#include "common/identifiers.h"
#include "proto/chunkserver.pb.h"
#include "proto/master.pb.h"
#include "rackfs/buffer.h"
#include "runtime/synchronization.h"

namespace rackfs {

struct ClientContext;

// One frame at its position in a chunk. The checksums are set by the time it is durable.
struct ChunkFrame {
  uint64_t GetEnd() const { return offset + data.size(); }

  Buffer data;
  uint64_t offset = 0;
  std::vector<uint32_t> block_crc32cs;
  uint32_t crc32c = 0;
  // Of the chunk up to the end of this frame.
  uint32_t chunk_crc32c = 0;
};

// Sends frames down the replica chain of one open chunk, in order. An offset is assigned only once,
// and after any failure other than an overload refusal the chunk takes no more frames.
//
// Thread ownership: belongs to the runtime. Lifetime: owned by shared_ptr.
class ChunkWriter : public std::enable_shared_from_this<ChunkWriter> {
 public:
  // `allocation_time` is when the masters were asked for `chunk`.
  ChunkWriter(ClientContext& context, proto::AllocatedChunk chunk, TimePoint allocation_time);

  // Requires CanAppend(data.size()). An overload refusal makes the chunk fail with that refusal if
  // the retry budget is empty, unless `is_continuation` is set.
  std::shared_ptr<const ChunkFrame> AppendFrame(Buffer data, bool is_continuation);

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
  uint64_t GetPendingBytes() const { return length_ - durable_length_; }
  // True once a disk of the chain has asked for a pause.
  bool IsCongested() const { return pause_end_ || burst_end_ > 0; }
  TimePoint GetProgressTime() const { return progress_time_; }

 private:
  Task<> RunSender(std::shared_ptr<ChunkWriter> self);
  void SendNextFrame();
  bool ShouldFanOut(const ChunkFrame& frame) const;
  void ComputeChecksums(ChunkFrame& frame);
  Task<> SendFrame(std::shared_ptr<ChunkWriter> self, proto::WriteChunkRequest request,
                   Buffer data);
  // Returns false if the frame must no longer be sent.
  Task<bool> WaitForSendWindow(uint64_t byte_count);
  void HandleAcknowledgement(uint64_t end_offset);
  void HandleError(const absl::Status& error);
  void ScheduleResend();
  Task<> RequestPause(std::shared_ptr<ChunkWriter> self, int replica_index);
  void SchedulePause(Duration pause);
  void EndPause();

  // Returns the time of the next check.
  TimePoint CheckProgress();

  ClientContext& context_;
  const proto::AllocatedChunk chunk_;
  const SessionId session_id_;
  const TimePoint allocation_time_;
  ConditionVariable sender_wakeup_;
  ConditionVariable* observer_ = nullptr;
  absl::Status status_;

  // The frames beyond `durable_length_`.
  std::deque<std::shared_ptr<ChunkFrame>> frames_;
  uint64_t length_ = 0;
  uint64_t sent_length_ = 0;
  uint64_t durable_length_ = 0;
  uint32_t crc32c_ = 0;
  uint64_t window_bytes_;
  bool is_frame_waiting_ = false;
  bool is_last_frame_fanned_out_ = false;
  size_t pending_call_count_ = 0;
  // What the sent frames hold of the send window.
  uint64_t send_window_bytes_ = 0;

  bool is_sender_running_ = false;
  bool is_continuation_ = false;
  bool is_abandoned_for_stall_ = false;
  TimePoint progress_time_;
  // Set from a refusal until all calls have returned.
  absl::Status refusal_;
  TimePoint resend_time_;
  // Set during a pause that a congested disk has asked for.
  std::optional<TimePoint> pause_end_;
  // The chunk offset at which the burst after the last pause ends.
  uint64_t burst_end_ = 0;
  // One request for each acknowledgement, so that pauses cannot hide a stall.
  bool has_requested_pause_ = false;
  Backoff backoff_;
};

}  // namespace rackfs
