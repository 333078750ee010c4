#include "paxos/member_replacer.h"

#include <algorithm>

#include "common/status.h"

namespace rackfs::paxos {
namespace {

absl::StatusOr<std::vector<Member>> ComputeNewMembers(std::vector<Member> members,
                                                      const std::string& old_name,
                                                      const Member& new_member) {
  const auto namesake = std::ranges::find(members, new_member.name, &Member::name);
  if (namesake != members.end() && *namesake != new_member) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "a master with another address or rack needs a new name: name=%s", new_member.name));
  }
  if (old_name == new_member.name) return members;
  const bool is_member = namesake != members.end();
  const bool is_adding = !new_member.name.empty() && !is_member;
  const bool has_other_predecessor = is_member && !new_member.predecessor_name.empty() &&
                                     namesake->predecessor_name != new_member.predecessor_name;
  const size_t removed_count =
      std::erase_if(members, [&](const Member& member) { return member.name == old_name; });
  if (is_member && removed_count > 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the new master is already a member, so the group would shrink: old_name=%s new_name=%s",
        old_name, new_member.name));
  }
  if (!old_name.empty() && removed_count == 0 && (is_adding || has_other_predecessor)) {
    return absl::NotFoundError(absl::StrFormat("master is not a member: name=%s", old_name));
  }
  if (is_adding) members.push_back(new_member);
  RETURN_IF_ERROR(ValidateMembers(members));
  RETURN_IF_ERROR(GetMemberRacks(members).Validate());
  return members;
}

}  // namespace

Task<absl::Status> ReplaceMember(CoreDriver& driver, std::string old_name, Member new_member,
                                 TimePoint deadline) {
  ConsensusCore& core = driver.GetCore();
  const Acceptor& acceptor = core.GetAcceptor();
  const auto is_settled = [&] {
    return !core.GetMembership().IsChanging() &&
           acceptor.GetLog().GetLastMembershipIndex() <= acceptor.GetCommitIndex();
  };
  if (core.GetLeader() == nullptr) co_return driver.MakeNotLeaderError();
  do {
    CO_ASSIGN_OR_RETURN(const std::vector<Member> members,
                        ComputeNewMembers(core.GetMembership().members, old_name, new_member));
    if (members == core.GetMembership().members && is_settled()) co_return absl::OkStatus();
    Leader* leader = core.GetLeader();
    // The next leader can complete a change that is in the log, so this is no refusal.
    if (leader == nullptr && members == core.GetMembership().members) {
      co_return absl::UnavailableError("leadership ended before the membership change was chosen");
    }
    if (leader == nullptr) co_return driver.MakeNotLeaderError();
    if (members != core.GetMembership().members) {
      // The learner stays after a timeout, so that a retry continues its transfer.
      leader->SetLearner(new_member.name.empty() ? std::nullopt : std::optional(new_member));
      if (const std::string rack = leader->GetConfiguredRack(new_member.name);
          !rack.empty() && rack != new_member.rack) {
        leader->SetLearner(std::nullopt);
        co_return absl::InvalidArgumentError(absl::StrFormat(
            "the new master is configured in another rack: name=%s rack=%s configured_rack=%s",
            new_member.name, new_member.rack, rack));
      }
      if (leader->TryChangeMembers(members)) {
        leader->SetLearner(std::nullopt);
        driver.NotifyChange();
      }
    }
  } while (co_await driver.WaitForChange(deadline));
  co_return absl::DeadlineExceededError(absl::StrFormat(
      "membership change needs the new master and a majority to be running and up to date: "
      "old_name=%s new_name=%s",
      old_name, new_member.name));
}

}  // namespace rackfs::paxos
