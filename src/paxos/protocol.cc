#include "paxos/protocol.h"

#include <absl/strings/cord.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include "common/status.h"

namespace rackfs::paxos {
namespace {

constexpr const char* kRestoreEpochKey = "rackfs/restore_epoch";

constexpr uint32_t kProtocolVersion = 1;

}  // namespace

Ballot Decode(const wire::Ballot& ballot) { return {ballot.round(), ballot.boot_id()}; }

Member Decode(const wire::Member& member) {
  return {member.name(), member.address(), member.rack(), member.predecessor_name()};
}

LogPosition Decode(const wire::LogPosition& position) {
  return {Decode(position.ballot()), position.index()};
}

wire::Ballot Encode(Ballot ballot) {
  wire::Ballot encoded;
  encoded.set_round(ballot.round);
  encoded.set_boot_id(ballot.boot_id);
  return encoded;
}

wire::Member Encode(const Member& member) {
  wire::Member encoded;
  encoded.set_name(member.name);
  encoded.set_address(member.address);
  encoded.set_rack(member.rack);
  encoded.set_predecessor_name(member.predecessor_name);
  return encoded;
}

wire::LogPosition Encode(LogPosition position) {
  wire::LogPosition encoded;
  encoded.set_index(position.index);
  *encoded.mutable_ballot() = Encode(position.ballot);
  return encoded;
}

wire::Envelope MakeEnvelope(const std::string& cluster_id) {
  wire::Envelope envelope;
  envelope.set_protocol_version(kProtocolVersion);
  envelope.set_cluster_id(cluster_id);
  return envelope;
}

absl::Status ValidateEnvelope(const wire::Envelope& envelope, const std::string& cluster_id,
                              const std::string& recipient_name) {
  if (envelope.protocol_version() != kProtocolVersion) {
    return absl::UnimplementedError(
        absl::StrFormat("unknown Paxos protocol version: expected=%d actual=%d", kProtocolVersion,
                        envelope.protocol_version()));
  }
  if (envelope.cluster_id() != cluster_id) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "cluster id mismatch: expected=%s actual=%s", cluster_id, envelope.cluster_id()));
  }
  if (envelope.has_recipient_name() && envelope.recipient_name() != recipient_name) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "master name mismatch: expected=%s actual=%s", recipient_name, envelope.recipient_name()));
  }
  return absl::OkStatus();
}

absl::Status ValidateRestoreEpoch(uint64_t expected_epoch, uint64_t actual_epoch) {
  if (actual_epoch == expected_epoch) return absl::OkStatus();
  absl::Status status = absl::FailedPreconditionError(
      absl::StrFormat("restore epoch mismatch: expected=%d actual=%d; empty the directory of the "
                      "master whose state is given up",
                      expected_epoch, actual_epoch));
  status.SetPayload(kRestoreEpochKey, absl::Cord(absl::StrCat(expected_epoch)));
  return status;
}

uint64_t GetExpectedRestoreEpoch(const absl::Status& status) {
  const auto payload = status.GetPayload(kRestoreEpochKey);
  uint64_t epoch = 0;
  return payload && absl::SimpleAtoi(std::string(*payload), &epoch) ? epoch : 0;
}

}  // namespace rackfs::paxos
