#pragma once

#include <cstdint>
#include <list>
#include <memory>

#include <absl/status/statusor.h>

#include "client/backlog_limiter.h"
#include "client/burst_detector.h"
#include "client/masters/attempt_set.h"
#include "common/identifiers.h"
#include "proto/admission.pb.h"
#include "proto/common.pb.h"
#include "rpc/rpc_client.h"

namespace rackfs {

// Asks the servers of a chunk whether a new read, or a new write, may start. BacklogLimiter sees
// only the operations of its own client, and so misses an overload that many clients cause
// together. Operations that are fast, frequent or part of a burst skip the round trip and are not
// refused. See journal/request-admission.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class RequestAdmitter {
 public:
  // Ends what it stands for when the last copy is destroyed. May be null.
  using Ticket = std::shared_ptr<void>;

  enum class Kind : uint8_t { kRead, kWrite };

  // `limiter` is that of the same operations, and must outlive the admitter.
  RequestAdmitter(Runtime& runtime, RpcClient& rpc, const BacklogLimiter& limiter, Kind kind)
      : runtime_(runtime), rpc_(rpc), limiter_(limiter), kind_(kind) {}

  // Counts an operation of the application as pending. Call it before any queue of the client.
  Ticket StartOperation() { return StartOperation(runtime_.GetTime()); }
  // For an operation that has waited for the masters since `start_time`. Their replies can arrive
  // in batches, which are no bursts of the application.
  Ticket StartOperation(TimePoint start_time);

  // True if a request for `byte_count` bytes should call AdmitRequest().
  bool NeedsAdmission(uint64_t byte_count) const;

  // Makes the request pending on the disks of `replicas`, or fails with ErrorReason::kOverloaded if
  // one of them refuses it and, for a read, none has spare capacity. Unless this client has been
  // refused recently, a server that answers late does not refuse, nor is a request refused that has
  // waited long for the masters since `start_time`, or a long read of a closed loop or of a burst
  // that ends within a second.
  Task<absl::StatusOr<Ticket>> AdmitRequest(
      google::protobuf::RepeatedPtrField<proto::ReplicaLocation> replicas, uint64_t byte_count,
      TimePoint start_time, ChunkId chunk_id = 0);

  // True if a server has refused a request of this client in the last seconds.
  bool HasRecentRefusal(TimePoint now) const;

  void DisableRefusals() { may_refuse_ = false; }

 private:
  class Admission;
  // True if the replica has spare capacity.
  using Answer = absl::StatusOr<bool>;

  bool HasRecentFailure(TimePoint now) const;
  bool HasOperationOlderThan(TimePoint time) const;
  bool ExceedsAnnouncementRate(TimePoint now) const;
  // Returns true, once for each operation that has just ended, if one that began at `start_time`
  // may be its successor in a closed loop.
  bool TryReplaceOperation(TimePoint start_time);
  // The arguments must outlive the task.
  Task<absl::StatusOr<Ticket>> AnnounceRequest(
      const google::protobuf::RepeatedPtrField<proto::ReplicaLocation>& replicas,
      const proto::AdmitRequestRequest& request);
  // Returns OK, or the refusal that decides.
  Task<absl::Status> CollectAnswers(AttemptSet<Answer>& answers, bool waits_for_all);

  Runtime& runtime_;
  RpcClient& rpc_;
  const BacklogLimiter& limiter_;
  const Kind kind_;
  bool may_refuse_ = true;
  BurstDetector burst_detector_;
  DecayingSum recent_announcements_;
  DecayingSum recent_refusals_;
  // Of the pending operations, oldest first.
  std::list<TimePoint> start_times_;
  // Of the operation that ended last.
  TimePoint completion_time_ = TimePoint::min();
  Duration latency_{};
  // The operations that have ended around `completion_time_` and have no successor yet.
  uint64_t replaceable_count_ = 0;
  // Of the last refusal by any server, and of the last one that failed a request.
  TimePoint refusal_time_ = TimePoint::min();
  TimePoint failure_time_ = TimePoint::min();
};

}  // namespace rackfs
