#include "client/masters/relay_client.h"

#include "common/error_proto.h"
#include "protocol/relay_method.h"

namespace rackfs {
namespace {

// Longer than an election and than a leader's first handover, so neither causes relayed requests.
constexpr Duration kRelayDelay = 5s;

// The leader is then tried directly again.
constexpr Duration kRelayPeriod = 20s;

bool IsAnswer(const absl::Status& status) {
  const ErrorReason reason = GetReason(status);
  return reason == ErrorReason::kNotLeader || reason == ErrorReason::kOverloaded ||
         reason == ErrorReason::kTooFewRacks ||
         (reason != ErrorReason::kNotSent && !IsRetryable(status));
}

}  // namespace

Task<absl::Status> RelayClient::CallRelay(uint16_t method_id, Address address,
                                          const google::protobuf::MessageLite& request,
                                          google::protobuf::MessageLite& response,
                                          TimePoint deadline) {
  proto::RelayRequest relay_request;
  relay_request.set_leader_address(unreachable_leader_);
  relay_request.set_method_id(method_id);
  relay_request.set_request(request.SerializeAsString());
  const auto reply =
      co_await rpc_.Call(kRelayMethod, address, std::move(relay_request), {deadline});
  CO_RETURN_IF_ERROR(reply.status());
  CO_RETURN_IF_ERROR(DecodeError(reply->header.error()));
  if (response.ParseFromString(reply->header.response())) co_return absl::OkStatus();
  co_return absl::UnavailableError("the relayed reply is malformed: address=" + address);
}

void RelayClient::RecordResult(const Address& address, const absl::Status& status) {
  if (!IsAnswer(status)) return;
  silence_start_times_.erase(address);
  if (address == unreachable_leader_) relay_end_time_ = TimePoint::min();
  const std::optional<Address> leader = GetLeaderHint(status);
  if (!leader) return;
  const auto silence = silence_start_times_.find(*leader);
  if (silence == silence_start_times_.end() || runtime_.GetTime() < silence->second + kRelayDelay) {
    return;
  }
  unreachable_leader_ = *leader;
  relay_end_time_ = runtime_.GetTime() + kRelayPeriod;
}

}  // namespace rackfs
