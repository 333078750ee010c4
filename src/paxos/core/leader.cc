#include "paxos/core/leader.h"

#include <algorithm>

#include "common/constants.h"

namespace rackfs::paxos {
namespace {

constexpr uint64_t kHeartbeatTicks = 2;
constexpr uint64_t kQuorumTimeoutTicks = 2 * kElectionTimeoutTicks;
constexpr size_t kMaxAcceptBytes = 1 * kMiB;

// Appends beyond the first limit are sent only while the pending ones are small together, so that a
// commit does not wait for the round trip of the previous one. See journal/many-clients.md.
constexpr size_t kMaxPendingAppendCount = 4;
constexpr size_t kMaxPendingSmallAppendCount = 16;

// A learner that lags by more entries would delay commits if it became a member.
constexpr LogIndex kMaxLearnerLag = 16'384;

}  // namespace

Leader::Leader(Member self, Ballot ballot, const Membership& membership, Acceptor& acceptor)
    : self_(std::move(self)),
      acceptor_(acceptor),
      leadership_{.ballot = ballot,
                  .first_log_index = acceptor.GetLog().GetLastIndex() + 1,
                  .restore_epoch = GetRestoreEpoch(ballot)} {
  StartBallot(ballot, membership);
}

void Leader::StartBallot(Ballot ballot, const Membership& membership) {
  ballot_ = ballot;
  wire::ControlEntry control;
  *control.mutable_ballot() = Encode(ballot);
  if (GetMembership().members.empty()) *control.mutable_membership() = Encode(membership);
  const LogIndex index = acceptor_.AppendAsLeader(MakeControlEntry(control));
  UpdatePeers();
  for (auto& [name, peer] : peers_) {
    peer.matched_index = 0;
    peer.support_tick = tick_;
    RestartStream(peer, std::min(peer.sent_index, index - 1), /*is_probing=*/false);
  }
  is_election_requested_ = false;
}

void Leader::AddRequests(bool announces_commit_index, std::vector<OutgoingRequest>& outbox) {
  for (auto& [name, peer] : peers_) AddPeerRequests(peer, announces_commit_index, outbox);
}

void Leader::HandleReply(const std::string& name, const RequestTag& tag,
                         const wire::ConsensusReply* reply) {
  const auto position = peers_.find(name);
  if (tag.ballot != ballot_ || position == peers_.end()) return;
  Peer& peer = position->second;
  peer.is_status_stale = reply == nullptr || !reply->is_granted();
  if (reply != nullptr) {
    peer.configured_rack = reply->rack();
    is_election_requested_ |= !reply->is_granted() || reply->requests_election();
    if (reply->is_granted()) UpdateProgress(peer, *reply);
  }
  if (tag.generation == peer.generation) UpdateStream(peer, tag, reply);
  UpdateCommitIndex();
}

void Leader::UpdateCommitIndex() {
  // Unrecovered masters do not count.
  const LogIndex index = GetMembership().GetMajorityValue([this](const std::string& name) {
    if (name == self_.name) return acceptor_.IsRecovered() ? acceptor_.GetDurableIndex() : 0;
    const Peer& peer = peers_.at(name);
    return peer.is_recovered ? peer.matched_index : 0;
  });
  // An earlier entry counts as accepted under this ballot only together with the ballot's entry.
  if (index < acceptor_.GetLog().GetLastBallotIndex()) return;
  acceptor_.AdvanceCommitIndex(index);
  if (GetMembership().IsChanging() && IsMembershipChosen()) {
    AppendMembership({.members = GetMembership().members});
  }
}

bool Leader::ShouldStepDown() const {
  const uint64_t support_tick = GetMembership().GetMajorityValue([this](const std::string& name) {
    return name == self_.name ? tick_ : peers_.at(name).support_tick;
  });
  return tick_ - support_tick >= kQuorumTimeoutTicks ||
         (!GetMembership().HasMember(self_.name) && IsMembershipChosen());
}

std::string Leader::GetConfiguredRack(const std::string& name) const {
  const auto peer = peers_.find(name);
  return peer == peers_.end() ? "" : peer->second.configured_rack;
}

void Leader::SetLearner(std::optional<Member> learner) {
  learner_ = std::move(learner);
  UpdatePeers();
}

bool Leader::TryChangeMembers(const std::vector<Member>& members) {
  if (GetMembership().IsChanging() || !IsMembershipChosen()) return false;
  size_t ready_count = 0;
  for (const Member& member : members) {
    const MemberStatus status = GetMemberStatus(member);
    // A master of another group is recovered too, but stores none of this leader's entries.
    const bool is_ready = status.is_reachable && status.is_recovered &&
                          status.durable_log_index >= acceptor_.GetLog().GetLastBallotIndex() &&
                          status.durable_log_index + kMaxLearnerLag >= acceptor_.GetCommitIndex();
    if (!is_ready && !GetMembership().HasMember(member.name)) return false;
    ready_count += is_ready ? 1 : 0;
  }
  if (ready_count <= members.size() / 2) return false;
  AppendMembership({.members = members, .previous_members = GetMembership().members});
  return true;
}

void Leader::UpdateAgreedDigest(const wire::StateDigest& own_digest) {
  std::map<std::pair<LogIndex, uint32_t>, size_t> report_counts;
  for (const Member& member : GetMembership().members) {
    const wire::StateDigest& digest =
        member.name == self_.name ? own_digest : peers_.at(member.name).digest;
    const size_t report_count = ++report_counts[{digest.index(), digest.crc32c()}];
    if (report_count > GetMembership().members.size() / 2 &&
        digest.index() > agreed_digest_index_) {
      agreed_digest_index_ = digest.index();
      wire::ControlEntry control;
      *control.mutable_agreed_digest() = digest;
      acceptor_.AppendAsLeader(MakeControlEntry(control));
    }
  }
  has_digest_conflict_ = std::ranges::adjacent_find(report_counts, {}, [](const auto& report) {
                           return report.first.first;
                         }) != report_counts.end();
}

MemberStatus Leader::GetMemberStatus(const Member& member) const {
  if (member.name == self_.name) {
    return {.member = member,
            .is_reachable = true,
            .is_recovered = acceptor_.IsRecovered(),
            .durable_log_index = acceptor_.GetDurableIndex(),
            .stored_commit_index = acceptor_.GetStoredCommitIndex()};
  }
  const auto position = peers_.find(member.name);
  if (position == peers_.end()) return {member};
  const Peer& peer = position->second;
  return {.member = member,
          .is_reachable = IsReachable(peer),
          .is_recovered = peer.is_recovered && !peer.is_status_stale,
          .durable_log_index = peer.matched_index,
          .is_lagging = peer.is_lagging,
          .has_lost_commits = peer.has_lost_commits && IsReachable(peer),
          .stored_commit_index = peer.stored_commit_index};
}

bool Leader::HasPeerBehind(LogIndex index, bool includes_unreachable) const {
  return std::ranges::any_of(peers_, [&](const auto& peer) {
    return (includes_unreachable || IsReachable(peer.second)) && peer.second.matched_index < index;
  });
}

const Membership& Leader::GetMembership() const {
  return acceptor_.GetLog().GetMembership(acceptor_.GetLog().GetLastIndex());
}

bool Leader::IsReachable(const Peer& peer) const {
  return peer.reply_tick && tick_ - *peer.reply_tick < kElectionTimeoutTicks;
}

bool Leader::IsMembershipChosen() const {
  const MemoryLog& log = acceptor_.GetLog();
  return acceptor_.GetCommitIndex() >=
         std::max(log.GetLastMembershipIndex(), log.GetLastBallotIndex());
}

void Leader::AppendMembership(const Membership& membership) {
  wire::ControlEntry control;
  *control.mutable_membership() = Encode(membership);
  acceptor_.AppendAsLeader(MakeControlEntry(control));
  UpdatePeers();
}

void Leader::UpdatePeers() {
  std::vector<Member> members = GetMembership().GetAllMembers();
  if (learner_) members.push_back(*learner_);
  std::erase_if(peers_, [&](const auto& peer) {
    return std::ranges::find(members, peer.second.member) == members.end();
  });
  for (const Member& member : members) {
    if (member.name == self_.name || peers_.contains(member.name)) continue;
    Peer& peer = peers_[member.name] = {.member = member, .support_tick = tick_};
    RestartStream(peer, acceptor_.GetLog().GetLastIndex(), /*is_probing=*/false);
  }
}

void Leader::RestartStream(Peer& peer, LogIndex sent_index, bool is_probing) {
  peer.generation = ++last_generation_;
  peer.sent_index = sent_index;
  peer.sent_commit_index = 0;
  peer.pending_append_count = 0;
  peer.is_probing = is_probing;
}

void Leader::AddPeerRequests(Peer& peer, bool announces_commit_index,
                             std::vector<OutgoingRequest>& outbox) {
  const MemoryLog& log = acceptor_.GetLog();
  if (peer.sent_index < log.GetBaseIndex()) {
    RestartStream(peer, log.GetBaseIndex(), /*is_probing=*/true);
  }
  // The reply to an empty Accept does not wait for the peer's disk, so it serves as the heartbeat.
  const bool is_commit_index_due = announces_commit_index && !peer.is_probing &&
                                   peer.sent_commit_index < acceptor_.GetCommitIndex() &&
                                   peer.pending_append_count == 0 &&
                                   peer.sent_index >= log.GetLastIndex();
  if (is_commit_index_due || tick_ - peer.sent_tick >= kHeartbeatTicks) {
    peer.sent_tick = tick_;
    outbox.push_back(MakeAccept(peer, 0));
  }
  const bool is_backlog_small = peer.matched_index >= log.GetBaseIndex() &&
                                log.CountBytesAfter(peer.matched_index) <= kMaxAcceptBytes;
  const size_t max_pending_count =
      is_backlog_small ? kMaxPendingSmallAppendCount : kMaxPendingAppendCount;
  while (!peer.is_probing && peer.sent_index < log.GetLastIndex() &&
         peer.pending_append_count < max_pending_count) {
    ++peer.pending_append_count;
    outbox.push_back(MakeAccept(peer, kMaxAcceptBytes));
  }
}

OutgoingRequest Leader::MakeAccept(Peer& peer, size_t max_bytes) {
  OutgoingRequest outgoing{.recipient = peer.member,
                           .tag = {.ballot = ballot_,
                                   .generation = peer.generation,
                                   .previous_index = peer.sent_index,
                                   .has_entries = max_bytes > 0}};
  const MemoryLog& log = acceptor_.GetLog();
  wire::Accept& accept = *outgoing.request.mutable_accept();
  accept.set_commit_index(acceptor_.GetCommitIndex());
  accept.set_is_log_start(peer.sent_index == log.GetBaseIndex());
  peer.sent_index = log.ReadSpan(peer.sent_index, max_bytes, *accept.mutable_span());
  peer.sent_commit_index = acceptor_.GetCommitIndex();
  return outgoing;
}

void Leader::UpdateProgress(Peer& peer, const wire::ConsensusReply& reply) {
  if (reply.boot_id() != peer.boot_id) {
    peer.boot_id = reply.boot_id();
    peer.is_recovered = false;
    peer.matched_index = 0;
    peer.stored_commit_index = 0;
  }
  peer.stored_commit_index = std::max(peer.stored_commit_index, reply.stored_commit_index());
  peer.is_recovered |= reply.is_recovered();
  peer.matched_index = std::max(peer.matched_index, reply.matched_index());
  peer.reply_tick = tick_;
  peer.is_lagging = reply.is_lagging();
  peer.has_lost_commits = reply.has_lost_commits();
  peer.digest = reply.digest();
  if (reply.is_recovered() || reply.is_recovering()) peer.support_tick = tick_;
}

void Leader::UpdateStream(Peer& peer, const RequestTag& tag, const wire::ConsensusReply* reply) {
  if (reply == nullptr || !reply->is_granted()) {
    RestartStream(peer, peer.sent_index, /*is_probing=*/true);
  } else if (reply->has_resume_index()) {
    const LogIndex index = std::min(reply->resume_index(), acceptor_.GetLog().GetLastIndex());
    RestartStream(peer, index, /*is_probing=*/index == tag.previous_index);
  } else {
    if (tag.has_entries) --peer.pending_append_count;
    peer.is_probing = false;
  }
}

}  // namespace rackfs::paxos
