#pragma once

#include <functional>
#include <memory>
#include <optional>

#include <boost/intrusive/set.hpp>
#include <google/protobuf/message_lite.h>

#include "rpc/frame_reader.h"
#include "rpc/rpc_client.h"
#include "rpc/silence_detector.h"
#include "runtime/synchronization.h"

namespace rackfs {

// The state of one call, which lives in the frame of the calling coroutine.
struct ClientCall
    : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  ClientCall(Runtime& runtime, uint16_t id, const google::protobuf::MessageLite& request_header,
             google::protobuf::MessageLite& response_header, CallOptions call_options)
      : method_id(id),
        request(request_header),
        response(response_header),
        options(std::move(call_options)),
        completion(runtime) {}

  uint16_t method_id;
  const google::protobuf::MessageLite& request;
  google::protobuf::MessageLite& response;
  CallOptions options;
  uint64_t request_bytes = 0;
  uint64_t call_id = 0;
  TimePoint submit_time;
  bool is_sent = false;
  // An upper bound of what the connection must deliver up to the end of the request.
  uint64_t undelivered_bytes = 0;
  // TransportState::acknowledged_bytes at the last check.
  std::optional<uint64_t> checked_acknowledged_bytes;
  TimePoint progress_time;

  // The payload of the reply, or an error. Empty while the call is pending.
  std::optional<absl::StatusOr<Buffer>> result;
  // Distinguishes an error of the server from a transport error.
  bool has_reply = false;
  ConditionVariable completion;
};

// The client side of one connection. It accepts calls until it fails, stays idle or stops replying.
//
// Thread ownership: belongs to `runtime`. Lifetime: its coroutines hold a shared_ptr to it.
class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  // `on_retired` runs once, when the connection stops accepting calls.
  ClientConnection(Runtime& runtime, std::shared_ptr<SilenceDetector> silence_detector,
                   std::function<void()> on_retired)
      : runtime_(runtime),
        silence_detector_(std::move(silence_detector)),
        on_retired_(std::move(on_retired)),
        writer_wakeup_(runtime) {}

  // Starts connecting. `deadline` is that of the first call.
  void Start(Address address, const RpcClientOptions& options, TimePoint deadline);

  // Queues `call`, or completes it with ErrorReason::kOverloaded if too many calls are pending.
  void SubmitCall(ClientCall& call);

  // Completes the pending `call` if it has expired or its server is silent. The caller repeats this
  // at each GetCheckTime().
  void CheckCall(ClientCall& call);
  TimePoint GetCheckTime(const ClientCall& call) const;

  bool IsIdle() const { return pending_call_count_ == 0; }
  bool IsReceivingPayloads() const { return runtime_.GetTime() < payload_end_time_; }

  // Completes all calls with `cause`. Idempotent.
  void Close(const absl::Status& cause);

 private:
  struct CallIdKey {
    using type = uint64_t;
    uint64_t operator()(const ClientCall& call) const { return call.call_id; }
  };
  using CallSet = boost::intrusive::set<ClientCall, boost::intrusive::key_of_value<CallIdKey>,
                                        boost::intrusive::constant_time_size<false>>;

  // `self` keeps the connection alive.
  Task<> RunWriter(std::shared_ptr<ClientConnection> self, RpcClientOptions options,
                   TimePoint connect_deadline);
  Task<> RunReader(std::shared_ptr<ClientConnection> self);

  void ExpireCall(ClientCall& call);
  // Pings the server if the connection has made no progress, and probes it if that is unanswered.
  void SampleProgress();
  void TrackRequestProgress(ClientCall& call) const;
  absl::Status CheckLiveness(Duration silence_timeout);
  bool HasStalledFor(Duration duration) const;
  std::vector<Buffer> EncodeUnsentCalls();
  Task<absl::Status> ReceiveReply(FrameReader& reader);
  absl::Status DecodeReply(FrameKind kind, std::string_view header, ClientCall& call);
  void HandleClosingFrame(uint64_t last_call_id);
  ClientCall* FindSentCall(uint64_t call_id);
  void CompleteCall(ClientCall& call, absl::StatusOr<Buffer> result);

  // Stops accepting calls and fails the unsent ones. Sent calls can still get their replies.
  void Retire(const absl::Status& cause);
  void CloseIfDrained();

  Runtime& runtime_;
  const std::shared_ptr<SilenceDetector> silence_detector_;
  Address address_;
  // Null once the connection is retired.
  std::function<void()> on_retired_;
  std::shared_ptr<Stream> stream_;
  bool is_closed_ = false;
  bool is_in_server_ = false;
  ConditionVariable writer_wakeup_;
  // Only in servers: a program with a client may fork while the histogram is locked.
  std::optional<QueueWaitMetric> wait_metric_;
  CallSet unsent_calls_;
  CallSet sent_calls_;
  size_t pending_call_count_ = 0;
  uint64_t pending_request_bytes_ = 0;
  uint64_t unsent_bytes_ = 0;
  uint64_t last_call_id_ = 0;
  // Since when the connection has waited for the server without progress.
  std::optional<TimePoint> stall_start_;
  TimePoint sample_time_ = TimePoint::min();
  TransportState sampled_state_;
  bool is_ping_due_ = false;
  // No progress has followed the last ping.
  bool is_ping_pending_ = false;
  TimePoint payload_start_time_;
  // When the last reply payload ended, plus a margin for the next one's header to arrive. It is
  // kNoDeadline during a payload.
  TimePoint payload_end_time_ = TimePoint::min();
};

}  // namespace rackfs
