#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "paxos/replicated_log.h"
#include "proto/paxos.pb.h"
#include "rpc/method.h"

namespace rackfs::paxos {

namespace wire = proto::paxos;

inline constexpr Method<wire::ConsensusRequest, wire::ConsensusReply> kConsensusMethod{
    100, "Consensus", MethodAccess::kServer};
inline constexpr Method<wire::ReadIndexRequest, wire::ReadIndexReply> kReadIndexMethod{
    101, "ReadIndex", MethodAccess::kServer};
inline constexpr Method<wire::ReadSnapshotRequest, wire::ReadSnapshotReply> kReadSnapshotMethod{
    102, "ReadSnapshot", MethodAccess::kServer};
inline constexpr Method<wire::Envelope, wire::ReadVote> kGetReadVoteMethod{103, "GetReadVote",
                                                                           MethodAccess::kServer};

inline constexpr uint32_t kConsensusLane = 100;
inline constexpr uint32_t kSnapshotLane = 101;

// The core measures time in ticks, so a stalled process does not count the stall as a timeout.
inline constexpr uint64_t kElectionTimeoutTicks = 16;

// Identifies a log entry, and with it all earlier entries. The greater of two last positions
// belongs to the more recent log.
struct LogPosition {
  Ballot ballot;
  LogIndex index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// The upper half of a round is the restore epoch of the group.
inline uint64_t GetRestoreEpoch(Ballot ballot) { return ballot.round >> 32; }

// Returns the ballot that precedes the ballots of all leaders of `restore_epoch`.
inline Ballot GetInitialBallot(uint64_t restore_epoch) { return {.round = restore_epoch << 32}; }

Ballot Decode(const wire::Ballot& ballot);
Member Decode(const wire::Member& member);
LogPosition Decode(const wire::LogPosition& position);
wire::Ballot Encode(Ballot ballot);
wire::Member Encode(const Member& member);
wire::LogPosition Encode(LogPosition position);

wire::Envelope MakeEnvelope(const std::string& cluster_id);

// Returns FailedPrecondition for another cluster or recipient, and Unimplemented for another
// protocol version.
absl::Status ValidateEnvelope(const wire::Envelope& envelope, const std::string& cluster_id,
                              const std::string& recipient_name);

// Returns FailedPrecondition if the two restore epochs differ.
absl::Status ValidateRestoreEpoch(uint64_t expected_epoch, uint64_t actual_epoch);

// Returns the `expected_epoch` of an error of ValidateRestoreEpoch(), and otherwise zero.
uint64_t GetExpectedRestoreEpoch(const absl::Status& status);

}  // namespace rackfs::paxos
