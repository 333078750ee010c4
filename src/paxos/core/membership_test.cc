#include "paxos/core/membership.h"

#include <gtest/gtest.h>

namespace rackfs::paxos {
namespace {

// Each letter of `names` is one member.
std::vector<Member> MakeMembers(std::string_view names) {
  std::vector<Member> members;
  for (const char name : names) members.push_back({.name = {name}});
  return members;
}

// `states` has one letter for each of a, b, c and so on: recovered, unrecovered, empty, damaged, or
// a dash for no vote.
Votes MakeVotes(std::string_view states) {
  Votes votes;
  char name = 'a' - 1;
  for (const char state : states) {
    ++name;
    if (state == '-') continue;
    wire::ConsensusReply& vote = votes[{name}];
    vote.set_is_recovered(state == 'r');
    vote.set_integrity(wire::INTEGRITY_INTACT);
    if (state == 'e') vote.set_integrity(wire::INTEGRITY_EMPTY);
    if (state == 'd') vote.set_integrity(wire::INTEGRITY_DAMAGED);
  }
  return votes;
}

TEST(MembershipTest, FiveMastersNeedThreeRecoveredOrFourWithOneKnownLoss) {
  const Membership membership{.members = MakeMembers("abcde")};
  for (const char* states : {"rrr--", "uuuu-", "uuue-", "uuud-", "uuued"}) {
    EXPECT_TRUE(membership.IsElectionQuorum(MakeVotes(states))) << states;
  }
  for (const char* states : {"rru--", "rred-", "rreed", "rr---r"}) {
    EXPECT_FALSE(membership.IsElectionQuorum(MakeVotes(states))) << states;
  }
}

TEST(MembershipTest, UnrecoveredVotesShareTwoMastersWithEveryMajority) {
  const auto is_quorum = [](std::string_view states) {
    const Membership membership{
        .members = MakeMembers(std::string_view("abcdef").substr(0, states.size()))};
    return membership.IsElectionQuorum(MakeVotes(states));
  };
  for (const char* states : {"u", "ue", "rr-", "uuu", "uue", "uuu-", "uue-", "uuuu--", "uuud--"}) {
    EXPECT_TRUE(is_quorum(states)) << states;
  }
  for (const char* states : {"e", "r-", "uu-", "ru-", "red", "rr--", "red-", "rrr---", "rred--"}) {
    EXPECT_FALSE(is_quorum(states)) << states;
  }
}

TEST(MembershipTest, ChangeNeedsQuorumsOfBothLists) {
  const Membership membership{.members = MakeMembers("bcdef"),
                              .previous_members = MakeMembers("abcde")};
  for (const auto& [states, is_quorum] :
       {std::pair("rrr---", false), std::pair("-rr--r", false), std::pair("rrr--r", true)}) {
    const Votes votes = MakeVotes(states);
    EXPECT_EQ(membership.IsElectionQuorum(votes), is_quorum) << states;
    EXPECT_EQ(
        membership.GetMajorityValue([&](const std::string& name) { return votes.count(name); }),
        is_quorum ? 1U : 0U)
        << states;
  }
}

}  // namespace
}  // namespace rackfs::paxos
