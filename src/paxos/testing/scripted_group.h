#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "paxos/core/consensus_core.h"

namespace rackfs::paxos {

// Five ConsensusCores, named a to e, whose every message and write a script controls. A script has
// one command per line. NAMES is a string of one-letter names.
//
//   elect a NAMES           a times out, and exchanges messages with NAMES until none is left
//   timeout a               ticks a until it sends a pre-vote, after the others' timers expired
//   send a KIND NAMES       delivers a's pending requests of KIND (prevote, first, second, accept)
//   step a NAMES            delivers a's oldest pending request to each of NAMES
//   run a NAMES             ticks a twice, and exchanges messages with NAMES until none is left
//   propose a LETTER [big]  appends a command on the leader a; a big one fills an Accept
//   read a NAMES INDEX      checks the read index, or "none", that the votes of NAMES give a
//   save a                  saves the state of a
//   restart a [old]         restarts a with its current or its saved state
//   expect a: DESCRIPTION   checks a, as in "leader recovered log=#x#y commit=2", where # is a
//                           control entry
//
// Writes complete as soon as a master has handled a message.
class ScriptedGroup {
 public:
  ScriptedGroup();

  // Fails the current test for each `expect` that does not hold.
  void RunScript(const std::string& script);

 private:
  struct Node {
    std::unique_ptr<ConsensusCore> core;
    AcceptorState saved_state;
    std::list<OutgoingRequest> requests;
  };

  void RunCommand(const std::string& line);
  void Restart(const std::string& name, AcceptorState state);
  void ExpireTimers(const std::string& candidate_name);

  // Returns false if no request of `sender` matched.
  bool Deliver(Node& sender, const std::string& recipient_names,
               std::optional<wire::ConsensusRequest::BodyCase> body_case);

  void DeliverRequest(Node& sender, const OutgoingRequest& outgoing);
  void DeliverOldestRequests(Node& sender, const std::string& recipient_names);

  static void Flush(Node& node);
  static void DropRequests(Node& node);
  static AcceptorState CopyState(const Node& node);
  static std::string Describe(const Node& node);

  std::vector<Member> members_;
  std::map<std::string, Node> nodes_;
  uint64_t boot_count_ = 0;
};

}  // namespace rackfs::paxos
