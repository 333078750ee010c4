#pragma once

#include <optional>

#include "master/control/inventory/replica_checker.h"
#include "master/control/repair/rate_handover.h"

namespace rackfs {

using SizesByChunk = absl::btree_map<ChunkId, uint64_t>;

// The leader's side of the job that executes one logged task on its destination.
//
// Thread ownership: belongs to the runtime of `context`. Lifetime: the arguments of the constructor
// must outlive it, and it its calls.
class RemoteRepairJob {
 public:
  RemoteRepairJob(LeaderContext& context, RateHandover& handover, const RepairTask& task,
                  LogIndex task_id, Duration timeout)
      : context_(context),
        handover_(handover),
        task_(task),
        task_id_(task_id),
        deadline_(context.GetTime() + timeout) {}

  // Call one of these once, while the task holds its planned and its active rate. They release
  // both, and return when the job has ended. `copy_sizes` has the part of the task's `byte_count`
  // that belongs to each chunk.
  Task<OutcomesByChunk> StartJob(SizesByChunk copy_sizes);

  // Continues a job of an earlier leader. Returns no outcomes if the destination has no such job.
  Task<OutcomesByChunk> ResumeJob();

  // Asks the destination to end the job that one of those calls is waiting for. The request has no
  // effect if it overtakes the start of the job, so the caller repeats it.
  Task<> CancelJob();

  // Ends that call at once, and sends one cancellation. Only for a destination that is too slow to
  // use the rates.
  void AbandonJob();

  // True once the rates of the task are being released, so that they must not change.
  bool IsEnding() const { return is_ending_; }

  // Tells the destination the current rate of the task. If that fails, the job keeps its old rate.
  Task<> SendRate();

  // Returns the bytes that the job has yet to request, or zero if they are unknown.
  Task<uint64_t> FetchRemainingBytes();

  // The chunks that the ended job has not copied, because their files need a larger task.
  const SizesByChunk& GetExceedingFileSizes() const { return exceeding_file_sizes_; }

 private:
  using Reply = absl::StatusOr<proto::ReplicaOutcomes>;

  // Builds a request without chunks, whose reply is due at `remaining_time` before the end of the
  // transfer. Without that, it is due at the end of the job.
  proto::RepairReplicasRequest BuildRequest(std::optional<Duration> remaining_time) const;
  void AddChunksAndSources(proto::RepairReplicasRequest& request) const;

  Task<Reply> UpdateJob(bool cancels_job);

  // After a failure that may have left the job running, returns at `transfer_time`, or when the job
  // is cancelled or its destination has restarted or become unreachable.
  Task<Reply> CallDestination(proto::RepairReplicasRequest request, Duration transfer_time);

  // Takes the reply to the first request, releases the rates, and returns the final reply.
  Task<Reply> FinishJob(Reply reply);

  LeaderContext& context_;
  RateHandover& handover_;
  const RepairTask& task_;
  const LogIndex task_id_;
  const TimePoint deadline_;
  // The destination has acknowledged CancelJob().
  bool is_cancelled_ = false;
  bool is_abandoned_ = false;
  bool is_ending_ = false;
  std::optional<Promise<Reply>> pending_reply_;
  SizesByChunk exceeding_file_sizes_;
};

// Returns `outcome` for each chunk of `task`.
OutcomesByChunk FillOutcomes(const RepairTask& task, proto::ReplicaOutcome outcome);

}  // namespace rackfs
