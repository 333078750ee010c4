#include "paxos/testing/scripted_group.h"

#include <sstream>

#include "common/constants.h"
#include "common/testing.h"

namespace rackfs::paxos {
namespace {

wire::ConsensusRequest::BodyCase ParseKind(const std::string& kind) {
  if (kind == "prevote") return wire::ConsensusRequest::kPreVote;
  if (kind == "first") return wire::ConsensusRequest::kFirstPrepare;
  if (kind == "second") return wire::ConsensusRequest::kSecondPrepare;
  EXPECT_EQ(kind, "accept");
  return wire::ConsensusRequest::kAccept;
}

}  // namespace

ScriptedGroup::ScriptedGroup() {
  for (const char* name : {"a", "b", "c", "d", "e"}) members_.push_back({name, name});
  for (const Member& member : members_) Restart(member.name, {});
}

void ScriptedGroup::RunScript(const std::string& script) {
  std::istringstream lines(script);
  for (std::string line; std::getline(lines >> std::ws, line);) {
    SCOPED_TRACE(line);
    RunCommand(line);
  }
}

void ScriptedGroup::RunCommand(const std::string& line) {
  std::string command;
  std::string name;
  std::string argument;
  std::string option;
  std::istringstream(line) >> command >> name >> argument >> option;
  Node& node = nodes_.at(name.substr(0, 1));
  if (command == "timeout" || command == "elect") ExpireTimers(name);
  if (command == "run") {
    node.core->Tick();
    node.core->Tick();
    Flush(node);
  }
  if (command == "run" || command == "elect") {
    while (Deliver(node, argument, std::nullopt)) continue;
  } else if (command == "send") {
    EXPECT_TRUE(Deliver(node, option, ParseKind(argument)));
  } else if (command == "step") {
    DeliverOldestRequests(node, argument);
  } else if (command == "propose") {
    node.core->Propose({.bytes = std::string(option == "big" ? kMiB : 1, argument[0])});
    Flush(node);
  } else if (command == "save") {
    node.saved_state = CopyState(node);
  } else if (command == "restart") {
    Restart(name, argument == "old" ? node.saved_state : CopyState(node));
  } else if (command == "read") {
    ConsensusCore::ReadVotes votes;
    for (const char voter : argument) {
      votes.emplace_back(std::string(1, voter), nodes_.at({voter}).core->GetReadVote());
    }
    const std::optional<LogIndex> index = node.core->CountReadVotes(votes);
    EXPECT_EQ(index ? std::to_string(*index) : "none", option);
  } else if (command == "expect") {
    EXPECT_EQ(Describe(node), line.substr(line.find(':') + 2));
  } else {
    EXPECT_EQ(command, "timeout");
  }
}

void ScriptedGroup::Restart(const std::string& name, AcceptorState state) {
  Node& node = nodes_[name];
  node.core = std::make_unique<ConsensusCore>(name, members_, std::move(state), ++boot_count_);
  node.requests.clear();
  Flush(node);
}

void ScriptedGroup::ExpireTimers(const std::string& candidate_name) {
  for (auto& [name, node] : nodes_) {
    // A master with undelivered requests is paused.
    if (name != candidate_name && !node.requests.empty()) continue;
    for (uint64_t count = 0; count < 4 * kElectionTimeoutTicks; ++count) {
      node.core->Tick();
      DropRequests(node);
    }
  }
  Node& candidate = nodes_.at(candidate_name);
  while (candidate.requests.empty()) {
    candidate.core->Tick();
    Flush(candidate);
  }
}

bool ScriptedGroup::Deliver(Node& sender, const std::string& recipient_names,
                            std::optional<wire::ConsensusRequest::BodyCase> body_case) {
  std::vector<OutgoingRequest> selected_requests;
  sender.requests.remove_if([&](const OutgoingRequest& outgoing) {
    const bool is_selected = recipient_names.find(outgoing.recipient.name) != std::string::npos &&
                             body_case.value_or(outgoing.tag.body_case) == outgoing.tag.body_case;
    if (is_selected) selected_requests.push_back(outgoing);
    return is_selected;
  });
  for (const OutgoingRequest& outgoing : selected_requests) DeliverRequest(sender, outgoing);
  return !selected_requests.empty();
}

void ScriptedGroup::DeliverRequest(Node& sender, const OutgoingRequest& outgoing) {
  Node& recipient = nodes_.at(outgoing.recipient.name);
  wire::ConsensusReply reply = *recipient.core->HandleRequest(outgoing.request);
  Flush(recipient);
  EXPECT_TRUE(recipient.core->IsReplyReady(outgoing.request, reply));
  recipient.core->CompleteReply(outgoing.request, reply);
  sender.core->HandleReply(outgoing.recipient.name, outgoing.tag, &reply);
  Flush(sender);
}

void ScriptedGroup::DeliverOldestRequests(Node& sender, const std::string& recipient_names) {
  for (const char name : recipient_names) {
    const auto oldest = std::ranges::find_if(sender.requests, [&](const OutgoingRequest& outgoing) {
      return outgoing.recipient.name[0] == name;
    });
    ASSERT_NE(oldest, sender.requests.end());
    const OutgoingRequest outgoing = std::move(*oldest);
    sender.requests.erase(oldest);
    DeliverRequest(sender, outgoing);
  }
}

void ScriptedGroup::Flush(Node& node) {
  while (node.core->BeginWrite()) node.core->CompleteWrite(/*is_durable=*/true);
  for (OutgoingRequest& outgoing : node.core->TakeRequests(/*announces_commit_index=*/true)) {
    node.requests.push_back(std::move(outgoing));
  }
}

void ScriptedGroup::DropRequests(Node& node) {
  Flush(node);
  for (const OutgoingRequest& outgoing : std::exchange(node.requests, {})) {
    node.core->HandleReply(outgoing.recipient.name, outgoing.tag, nullptr);
  }
}

AcceptorState ScriptedGroup::CopyState(const Node& node) {
  const Acceptor& acceptor = node.core->GetAcceptor();
  return {acceptor.GetPromisedBallot(), acceptor.GetIntegrity(), acceptor.GetCommitIndex(),
          acceptor.GetLog()};
}

std::string ScriptedGroup::Describe(const Node& node) {
  const Acceptor& acceptor = node.core->GetAcceptor();
  std::string entries;
  for (LogIndex index = 1; index <= acceptor.GetLog().GetLastIndex(); ++index) {
    const LogEntry& entry = acceptor.GetLog().GetEntry(index);
    entries += entry.is_control ? '#' : entry.bytes[0];
  }
  return absl::StrFormat(
      "%s %s log=%s commit=%d", node.core->GetLeader() != nullptr ? "leader" : "follower",
      acceptor.IsRecovered() ? "recovered" : "unrecovered", entries, acceptor.GetCommitIndex());
}

}  // namespace rackfs::paxos
