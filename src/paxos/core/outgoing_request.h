#pragma once

#include <cstdint>

#include "paxos/protocol.h"

namespace rackfs::paxos {

// Relates a reply to the state in which its request was made.
struct RequestTag {
  wire::ConsensusRequest::BodyCase body_case = wire::ConsensusRequest::BODY_NOT_SET;
  Ballot ballot;
  // Identifies the election, or the stream of Accepts to one peer.
  uint64_t generation = 0;

  // For SecondPrepare: the number of first replies that preceded it.
  size_t first_vote_count = 0;

  // For Accept.
  LogIndex previous_index = 0;
  bool has_entries = false;
};

// A request that the core asks its driver to send. The recipient may be the sender itself.
struct OutgoingRequest {
  Member recipient;
  wire::ConsensusRequest request;
  RequestTag tag;
};

}  // namespace rackfs::paxos
