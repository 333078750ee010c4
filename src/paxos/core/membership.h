#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/master_racks.h"
#include "paxos/protocol.h"

namespace rackfs::paxos {

inline constexpr size_t kMaxMemberCount = 9;

// Granted replies by member name.
using Votes = std::map<std::string, wire::ConsensusReply>;

// The voting members. During a change, a quorum is a quorum of both lists (joint consensus).
struct Membership {
  std::vector<Member> members;
  std::vector<Member> previous_members;

  bool IsChanging() const { return !previous_members.empty(); }
  bool HasMember(const std::string& name) const;

  // Returns the union of both lists.
  std::vector<Member> GetAllMembers() const;

  // Returns the greatest value that `get_value` reaches or exceeds on a majority.
  uint64_t GetMajorityValue(const std::function<uint64_t(const std::string&)>& get_value) const;

  // The restart rule: `votes` include a master that remembers each chosen entry and promise.
  bool IsElectionQuorum(const Votes& votes) const;

  // Returns true if every member has voted, and none has held an entry of `restore_epoch`.
  bool IsNewGroup(const Votes& votes, uint64_t restore_epoch) const;

  bool operator==(const Membership&) const = default;
};

Membership Decode(const wire::Membership& membership);
wire::Membership Encode(const Membership& membership);

MasterRacks GetMemberRacks(const std::vector<Member>& members);

// Returns InvalidArgument unless there are 1 to 9 members with distinct names and addresses.
absl::Status ValidateMembers(const std::vector<Member>& members);

}  // namespace rackfs::paxos
