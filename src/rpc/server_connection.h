#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "rpc/admission_controller.h"
#include "rpc/frame_reader.h"
#include "rpc/input_limiter.h"
#include "rpc/invocation.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Sets the request of `invocation`. Returns InvalidArgument if `header` is malformed, or has more
// fields than `principal` may send.
absl::Status ParseRequest(const Principal& principal, const MethodHandler& method,
                          std::string_view header, Invocation& invocation);

// The server side of one authenticated connection.
//
// Thread ownership: belongs to `runtime`. Lifetime: its coroutines hold a shared_ptr to it.
// `methods`, `admission` and `input_limiter` must outlive it.
class ServerConnection : public std::enable_shared_from_this<ServerConnection> {
 public:
  ServerConnection(Runtime& runtime, const MethodTable& methods, AdmissionPools& admission,
                   InputLimiter& input_limiter, std::shared_ptr<Stream> stream, Principal principal,
                   uint64_t connection_id);
  ~ServerConnection();

  // Serves requests until the connection is closed. Handlers that have started keep running.
  Task<> ServeRequests();

  // Closes the connection if it has been idle, or the peer has stalled, for too long.
  void EnforceTimeouts();

  // Returns since when the connection has been open without a request in progress.
  std::optional<TimePoint> GetIdleStart() const;

  // Tells the client that later requests are not executed. The connection must be idle.
  void StartClosing();

  // Closes the connection at once. The client cannot tell whether its requests were executed.
  void Close(const absl::Status& cause);

 private:
  struct Call;

  Task<absl::Status> ReceiveRequest();
  absl::Status AdmitCall(const FramePrefix& prefix, Call& call);
  absl::Status ReserveMemory(const FramePrefix& prefix, Call& call);
  void ScheduleCall(std::unique_ptr<Call> call);
  void QueueReply(std::unique_ptr<Call> call, absl::StatusOr<Buffer> result);

  // `self` keeps the connection alive.
  Task<> RunHandler(std::shared_ptr<ServerConnection> self, std::unique_ptr<Call> call);
  Task<> RunWriter(std::shared_ptr<ServerConnection> self);
  Task<absl::Status> WriteReplies();

  Runtime& runtime_;
  const MethodTable& methods_;
  AdmissionPools& admission_;
  InputLimiter& input_limiter_;
  std::shared_ptr<Stream> stream_;
  Principal principal_;
  uint64_t connection_id_;
  FrameReader reader_;
  RetransmissionMeter retransmission_meter_{*stream_};

  std::deque<std::unique_ptr<Call>> replies_;
  ConditionVariable writer_wakeup_;
  ConditionVariable reader_wakeup_;
  // Requests between the arrival of their prefix and the transmission of their reply.
  size_t active_call_count_ = 0;
  uint64_t last_call_id_ = 0;
  TimePoint idle_start_;
  // Set while a frame is partly received, while a write is pending, and while closing.
  TimePoint read_deadline_ = kNoDeadline;
  TimePoint write_deadline_ = kNoDeadline;
  TimePoint closing_deadline_ = kNoDeadline;
  // The counters of the transport when a deadline was last extended.
  uint64_t checked_received_bytes_ = 0;
  uint64_t checked_acknowledged_bytes_ = 0;
  bool is_closed_ = false;
};

}  // namespace rackfs
