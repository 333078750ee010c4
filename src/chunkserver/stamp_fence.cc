#include "chunkserver/stamp_fence.h"

#include <algorithm>
#include <tuple>

#include <spdlog/spdlog.h>

#include "common/status.h"

namespace rackfs {
namespace {

// Keeps a FenceState within one sector.
constexpr int kMaxStoredProposerCount = 128;

auto GetBallot(const proto::LeaderStamp& stamp) {
  return std::tuple(stamp.ballot_round(), stamp.ballot_boot_id());
}

auto GetLeaderKey(const proto::FenceState& state) {
  return std::tuple(state.has_highest_stamp(), state.highest_stamp().epoch(),
                    state.is_rollback_detected(), GetBallot(state.highest_stamp()),
                    state.is_stamp_lost());
}

// Extends the proposers of `stamp` backwards with those of `previous`, unless there is a gap.
void PrependProposers(const proto::LeaderStamp& previous, proto::LeaderStamp& stamp) {
  auto& indexes = *stamp.mutable_proposer_first_log_indexes();
  auto& boot_ids = *stamp.mutable_proposer_boot_ids();
  const auto& previous_indexes = previous.proposer_first_log_indexes();
  if (indexes.empty() || indexes[0] > previous.first_log_index() ||
      stamp.epoch() != previous.epoch() ||
      previous_indexes.size() != previous.proposer_boot_ids_size()) {
    return;
  }
  const auto end =
      std::ranges::lower_bound(previous_indexes, indexes[0]) - previous_indexes.begin();
  const auto count = std::clamp<ptrdiff_t>(kMaxStoredProposerCount - indexes.size(), 0, end);
  const auto prepend = [&](const auto& source, auto& destination) {
    destination.Add(source.begin() + end - count, source.begin() + end);
    std::ranges::rotate(destination, destination.end() - count);
  };
  prepend(previous_indexes, indexes);
  prepend(previous.proposer_boot_ids(), boot_ids);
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
  if (!IsOlderState(state_, state)) return absl::OkStatus();
  PrependProposers(state_.highest_stamp(), *state.mutable_highest_stamp());
  state_ = std::move(state);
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
