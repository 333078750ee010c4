#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "client/client_context.h"
#include "rackfs/types.h"

namespace rackfs {

// The one write path. It cuts a byte sequence into frames, makes each durable in some open chunk,
// writes it to another chunk after a failure, and commits durable prefixes.
//
// Thread ownership: belongs to the runtime. Lifetime: owned by shared_ptr; the owner calls Cancel()
// when it is done.
class WritePipeline : public std::enable_shared_from_this<WritePipeline> {
 public:
  struct CommitResult {
    proto::MutationResponse response;
    uint64_t byte_count = 0;
  };

  explicit WritePipeline(ClientContext& context) : context_(context), progress_(context.runtime) {}

  // Lets a sequence that arrives faster than one chain takes it use the chains of its WritePlan.
  void EnableStriping() { may_stripe_ = true; }

  // Large buffers are sent without a copy. Small ones are collected until they fill a frame.
  // Frames are collected until they fill a burst, or a call waits for them.
  void AddData(const Buffer& data);

  // Starts to write the bytes that are being collected.
  void SendCollectedBytes();

  // Returns false if the first `byte_count` (at most kMaxAtomicWriteBytes) of the uncommitted bytes
  // are still being written at `deadline`. Returns true also after a failure.
  Task<bool> WaitUntilDurable(uint64_t byte_count, TimePoint deadline);

  // Holds `admission` until the first `byte_count` bytes are durable or a chain fails. The waits
  // for the commit and for another chunk do not count, so that a failover causes no refusals.
  // `self` keeps the pipeline alive.
  Task<> HoldAdmission(std::shared_ptr<WritePipeline> self, RequestAdmitter::Ticket admission,
                       uint64_t byte_count);

  // Waits until at least the first `minimum_bytes` (at most kMaxAtomicWriteBytes) of the
  // uncommitted bytes are durable, and commits a prefix that includes them to the file and
  // placement in `target`. Every error is final, and except for kOutcomeUnknown means that this
  // call had no effect. One call may be pending.
  Task<absl::StatusOr<CommitResult>> CommitPrefix(proto::Commit target, uint64_t minimum_bytes);

  // Returns Aborted if the masters have been rolled back since the first commit.
  absl::Status CheckCommittedBytes() const;

  // Commits `range` of the only frame to `target`, after WaitUntilDurable() for that frame. Calls
  // may be concurrent, and Cancel() must wait for them. Errors are as for CommitPrefix(), but the
  // caller handles ErrorReason::kChunkSealed.
  Task<absl::StatusOr<proto::MutationResponse>> CommitFrameRange(proto::Commit target,
                                                                 FileRange range);

  // Tells that all bytes are committed and no more may follow for long. The pipeline keeps its
  // chunks, so that its next bytes are contiguous, only if the pool permits it.
  void MarkIdle();

  // Discards the uncommitted bytes, and returns the chunks to the pool.
  void Cancel() { Fail(absl::CancelledError("the write was cancelled")); }

 private:
  struct Frame {
    bool IsAcknowledged() const {
      return placement && placement->GetEnd() <= lease->writer->GetAcknowledgedLength();
    }
    bool IsDurable() const {
      return placement && placement->GetEnd() <= lease->writer->GetDurableLength();
    }

    uint64_t sequence = 0;
    Buffer data;
    // Both are null while the frame has no chunk.
    std::shared_ptr<OpenChunk> lease;
    std::shared_ptr<const ChunkFrame> placement;
    // False once a chunk has failed between the frame's write and its sync. Otherwise, frequent
    // failures would prevent all progress, and each repeated write would restart the timeout.
    bool may_defer_sync = true;
  };

  void AddFrame(Buffer data);
  void FinishPartialFrame();
  void FinishPartialBurst();
  void Fail(const absl::Status& error);

  void StartDispatcher();
  Task<> RunDispatcher(std::shared_ptr<WritePipeline> self);
  Task<absl::Status> DispatchFrames();
  // Unplaces the frames that their chunk failed to write, and returns the cause.
  absl::Status ReclaimFailedFrames();
  // Returns the first frame for which none of `leases_` is suitable, or null.
  const Frame* PlaceFrames();
  // Returns null if `frame` needs another chunk, and nullopt if it must wait for a credit or for a
  // chain.
  std::optional<std::shared_ptr<OpenChunk>> ChooseChunk(const Frame& frame);
  // Returns a chunk to `leases_` that a narrower plan has removed and that can take `frame`.
  bool TryResumeLease(const Frame& frame);
  uint64_t GetAcknowledgedBytes() const;

  // Returns the number of frames and bytes of the longest durable prefix that one commit can take.
  std::pair<size_t, uint64_t> MeasureDurablePrefix() const;
  void DescribeFrames(size_t frame_count, proto::Commit& commit) const;
  void RemoveCommittedFrames(size_t frame_count);
  // Writes the frames of `chunk_id`, or all frames, to other chunks.
  void RewriteFrames(std::optional<ChunkId> chunk_id, const absl::Status& cause);

  ClientContext& context_;
  bool may_stripe_ = false;
  ConditionVariable progress_;
  absl::Status status_;
  bool is_dispatcher_running_ = false;
  RequestAdmitter::Ticket admission_;

  std::vector<Buffer> partial_frame_;
  uint64_t partial_frame_bytes_ = 0;
  std::vector<Buffer> partial_burst_;
  uint64_t partial_burst_bytes_ = 0;
  // The other uncommitted frames in file order. In each chunk they are in this order too.
  std::deque<Frame> frames_;
  uint64_t last_sequence_ = 0;
  uint64_t uncommitted_bytes_ = 0;
  uint64_t committed_bytes_ = 0;
  // MasterClient::GetRollbackCount() at the first commit.
  std::optional<uint64_t> rollback_count_;

  // The chunks that take new frames.
  std::vector<std::shared_ptr<OpenChunk>> leases_;
  // Covers `leases_` from MarkIdle() until the next bytes are added.
  Semaphore::Permit idle_permit_;
  // The bytes that have gone to one chunk in a row.
  uint64_t stripe_bytes_ = 0;
  // Counts a frame again if it is written to another chunk.
  uint64_t placed_bytes_ = 0;
};

// Writes `parts`, at most kMaxAtomicWriteBytes in all, and commits them to `target` in one step.
Task<absl::StatusOr<proto::MutationResponse>> WriteAtomically(ClientContext& context,
                                                              std::vector<Buffer> parts,
                                                              proto::Commit target);

// Like WriteAtomically(), for a caller that holds the memory of `parts`. It is not refused by
// AdmitWrite(), and holds `admission` until the bytes are durable.
Task<absl::StatusOr<proto::MutationResponse>> WriteReservedBytes(
    ClientContext& context, std::vector<Buffer> parts, proto::Commit target,
    RequestAdmitter::Ticket admission = nullptr);

}  // namespace rackfs
