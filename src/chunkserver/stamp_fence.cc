#include "chunkserver/stamp_fence.h"

#include <tuple>

#include <spdlog/spdlog.h>

#include "common/status.h"

namespace rackfs {
namespace {

auto GetBallot(const proto::LeaderStamp& stamp) {
  return std::tuple(stamp.ballot_round(), stamp.ballot_boot_id());
}

auto GetLeaderKey(const proto::FenceState& state) {
  return std::tuple(state.has_highest_stamp(), state.highest_stamp().epoch(),
                    state.is_rollback_detected(), GetBallot(state.highest_stamp()),
                    state.is_stamp_lost());
}

absl::Status MakeRefusal(std::string_view cause, const proto::LeaderStamp& stamp,
                         const proto::LeaderStamp& highest) {
  return absl::FailedPreconditionError(
      absl::StrFormat("leader stamp refused: %s: stamp={%s} highest_stamp={%s}", cause,
                      stamp.ShortDebugString(), highest.ShortDebugString()));
}

}  // namespace

bool IsOlderState(const proto::FenceState& left, const proto::FenceState& right) {
  return std::pair(GetLeaderKey(left), left.highest_stamp().applied_log_index()) <
         std::pair(GetLeaderKey(right), right.highest_stamp().applied_log_index());
}

bool HasSameLeader(const proto::FenceState& left, const proto::FenceState& right) {
  return GetLeaderKey(left) == GetLeaderKey(right);
}

absl::Status StampFence::MergeStoredState(const proto::FenceState& stored) {
  if (state_.has_highest_stamp() && stored.has_highest_stamp() &&
      stored.highest_stamp().history_id() != state_.highest_stamp().history_id()) {
    return absl::FailedPreconditionError(
        absl::StrFormat("disks belong to different master histories: expected_history_id=%016x "
                        "actual_history_id=%016x",
                        state_.highest_stamp().history_id(), stored.highest_stamp().history_id()));
  }
  if (IsOlderState(state_, stored)) state_ = stored;
  return absl::OkStatus();
}

absl::Status StampFence::AcceptStamp(const proto::LeaderStamp& stamp) {
  if (absl::Status status = CheckStamp(stamp); !status.ok()) {
    if (IsRollback(stamp) && !state_.is_rollback_detected()) {
      spdlog::error("refusing all commands until the masters are restored: {}", status.ToString());
      state_.set_is_rollback_detected(true);
    }
    return status;
  }
  proto::FenceState state;
  *state.mutable_highest_stamp() = stamp;
  if (IsOlderState(state_, state)) state_ = std::move(state);
  return absl::OkStatus();
}

absl::Status StampFence::CheckStamp(const proto::LeaderStamp& stamp) const {
  const proto::LeaderStamp& highest = state_.highest_stamp();
  if (stamp.history_id() == 0) return MakeRefusal("no history id", stamp, highest);
  if (!state_.has_highest_stamp()) return absl::OkStatus();
  if (stamp.history_id() != highest.history_id()) {
    return MakeRefusal("the masters have another history", stamp, highest);
  }
  if (stamp.epoch() > highest.epoch()) return absl::OkStatus();
  if (stamp.epoch() < highest.epoch()) return MakeRefusal("older epoch", stamp, highest);
  if (state_.is_rollback_detected() || IsRollback(stamp)) {
    return MakeRefusal("the masters have lost applied log entries", stamp, highest);
  }
  if (GetBallot(stamp) < GetBallot(highest)) return MakeRefusal("older ballot", stamp, highest);
  return absl::OkStatus();
}

bool StampFence::IsRollback(const proto::LeaderStamp& stamp) const {
  const proto::LeaderStamp& highest = state_.highest_stamp();
  return state_.has_highest_stamp() && stamp.history_id() == highest.history_id() &&
         stamp.epoch() == highest.epoch() && GetBallot(stamp) > GetBallot(highest) &&
         stamp.first_log_index() <= highest.applied_log_index();
}

}  // namespace rackfs
