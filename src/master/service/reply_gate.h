#pragma once

#include <optional>

#include "master/command_log.h"
#include "master/control/cluster_controller.h"
#include "rpc/fair_queue.h"

namespace rackfs {

// Delays the replies to mutations that a recovery of the masters could contradict, until the
// chunkservers have stored the stamp that prevents it. See journal/uncommitted-suffix.md.
//
// Thread ownership: belongs to the master's runtime. Lifetime: the constructor's arguments must
// outlive it, and reference parameters the call.
class ReplyGate {
 public:
  ReplyGate(const CommandLog& log, ClusterController& controller)
      : log_(log), controller_(controller) {}

  // Reports a session that this leader has opened. No earlier leader has logged its requests.
  void RecordNewSession(SessionId session_id);

  // True if a master that is down may hold an earlier attempt of a request of the session, and a
  // recovery from it would apply that. A refusal then needs WaitForLeaderStamp().
  bool DelaysRefusals(SessionId session_id);

  // True if `response` refuses one of the mutations of its batch.
  static bool HasRefusal(const proto::BatchResponse& response);

  // Both release `permit`. The mutation has been applied, so they fail with DeadlineExceeded, after
  // which the client repeats the request and obtains its stored result.
  Task<absl::Status> WaitForLeaderStamp(FairQueue::Permit& permit);
  Task<absl::Status> WaitForRevocationStamp(FairQueue::Permit& permit);

 private:
  const CommandLog& log_;
  ClusterController& controller_;
  // The first session of the term `leadership_`. Later sessions have greater ids.
  std::optional<Leadership> leadership_;
  SessionId first_session_id_ = 0;
};

}  // namespace rackfs
