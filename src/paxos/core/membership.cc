#include "paxos/core/membership.h"

#include <algorithm>
#include <set>

#include <absl/container/inlined_vector.h>

#include "common/status.h"

namespace rackfs::paxos {
namespace {

bool ContainsName(const std::vector<Member>& members, const std::string& name) {
  return std::ranges::find(members, name, &Member::name) != members.end();
}

uint64_t GetListMajorityValue(const std::vector<Member>& members,
                              const std::function<uint64_t(const std::string&)>& get_value) {
  if (members.empty()) return 0;
  absl::InlinedVector<uint64_t, kMaxMemberCount> values;
  for (const Member& member : members) values.push_back(get_value(member.name));
  std::sort(values.begin(), values.end(), std::greater());
  return values[members.size() / 2];
}

bool IsListElectionQuorum(const std::vector<Member>& members, const Votes& votes) {
  size_t vote_count = 0;
  size_t recovered_count = 0;
  size_t intact_count = 0;
  for (const Member& member : members) {
    const auto vote = votes.find(member.name);
    if (vote == votes.end()) continue;
    ++vote_count;
    recovered_count += vote->second.is_recovered() ? 1 : 0;
    intact_count += vote->second.integrity() == wire::INTEGRITY_INTACT ? 1 : 0;
  }
  const size_t majority_count = members.size() / 2 + 1;
  if (recovered_count >= majority_count) return true;

  // This many masters intersect every majority. One more vote makes up for one old disk, and
  // completes a majority in an even group.
  const size_t intersecting_count = members.size() - majority_count + 1;
  return intact_count >= intersecting_count &&
         vote_count >= (members.size() == 1 ? 1 : intersecting_count + 1);
}

}  // namespace

bool Membership::HasMember(const std::string& name) const {
  return ContainsName(members, name) || ContainsName(previous_members, name);
}

std::vector<Member> Membership::GetAllMembers() const {
  std::vector<Member> all_members = members;
  for (const Member& member : previous_members) {
    if (!ContainsName(members, member.name)) all_members.push_back(member);
  }
  return all_members;
}

uint64_t Membership::GetMajorityValue(
    const std::function<uint64_t(const std::string&)>& get_value) const {
  const uint64_t value = GetListMajorityValue(members, get_value);
  return IsChanging() ? std::min(value, GetListMajorityValue(previous_members, get_value)) : value;
}

bool Membership::IsElectionQuorum(const Votes& votes) const {
  return IsListElectionQuorum(members, votes) &&
         (!IsChanging() || IsListElectionQuorum(previous_members, votes));
}

bool Membership::IsNewGroup(const Votes& votes, uint64_t restore_epoch) const {
  return std::ranges::all_of(members, [&](const Member& member) {
    const auto vote = votes.find(member.name);
    return vote != votes.end() && vote->second.integrity() != wire::INTEGRITY_DAMAGED &&
           Decode(vote->second.last().ballot()) <= GetInitialBallot(restore_epoch);
  });
}

Membership Decode(const wire::Membership& membership) {
  Membership decoded;
  for (const wire::Member& member : membership.members()) decoded.members.push_back(Decode(member));
  for (const wire::Member& member : membership.previous_members()) {
    decoded.previous_members.push_back(Decode(member));
  }
  return decoded;
}

wire::Membership Encode(const Membership& membership) {
  wire::Membership encoded;
  for (const Member& member : membership.members) *encoded.add_members() = Encode(member);
  for (const Member& member : membership.previous_members) {
    *encoded.add_previous_members() = Encode(member);
  }
  return encoded;
}

MasterRacks GetMemberRacks(const std::vector<Member>& members) {
  MasterRacks racks;
  for (const Member& member : members) racks.AddMaster(member.rack);
  return racks;
}

absl::Status ValidateMembers(const std::vector<Member>& members) {
  if (members.empty() || members.size() > kMaxMemberCount) {
    return absl::InvalidArgumentError(absl::StrFormat("master count must be 1 to %d: actual=%d",
                                                      kMaxMemberCount, members.size()));
  }
  std::set<std::string> names = {""};
  std::set<Address> addresses = {""};
  for (const Member& member : members) {
    if (!names.insert(member.name).second || !addresses.insert(member.address).second) {
      return absl::InvalidArgumentError(
          absl::StrFormat("master name or address is empty or duplicate: name=%s address=%s",
                          member.name, member.address));
    }
  }
  return absl::OkStatus();
}

}  // namespace rackfs::paxos
