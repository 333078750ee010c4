#include "master/service/reply_gate.h"

#include <algorithm>

#include "protocol/request_batch.h"

namespace rackfs {
namespace {

absl::Status ConvertToUnknownOutcome(const absl::Status& status) {
  return status.ok() ? status : absl::DeadlineExceededError(status.message());
}

}  // namespace

void ReplyGate::RecordNewSession(SessionId session_id) {
  const std::optional<Leadership> leadership = log_.GetLog().GetLeadership();
  if (std::exchange(leadership_, leadership) != leadership) first_session_id_ = session_id;
}

bool ReplyGate::DelaysRefusals(SessionId session_id) {
  const bool is_new_session = leadership_ && session_id >= first_session_id_ &&
                              leadership_ == log_.GetLog().GetLeadership();
  return session_id != 0 && !is_new_session && controller_.IsLeaderStampPending();
}

bool ReplyGate::HasRefusal(const proto::BatchResponse& response) {
  const auto results = SplitBatch(response.responses());
  return !results.ok() || std::ranges::any_of(*results, [](std::string_view bytes) {
    proto::MutationResponse result;
    return !result.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
           result.has_error();
  });
}

Task<absl::Status> ReplyGate::WaitForLeaderStamp(FairQueue::Permit& permit) {
  permit = {};
  co_return ConvertToUnknownOutcome(co_await controller_.WaitForLeaderStamp());
}

Task<absl::Status> ReplyGate::WaitForRevocationStamp(FairQueue::Permit& permit) {
  permit = {};
  co_return ConvertToUnknownOutcome(co_await controller_.WaitForRevocationStamp());
}

}  // namespace rackfs
