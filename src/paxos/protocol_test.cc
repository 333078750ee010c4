#include "paxos/protocol.h"

#include <gmock/gmock.h>

#include "common/testing.h"

namespace rackfs::paxos {
namespace {

TEST(ProtocolTest, RefusesEnvelopeWithUnknownVersion) {
  wire::Envelope envelope = MakeEnvelope("cluster");
  EXPECT_OK(ValidateEnvelope(envelope, "cluster", "master1"));

  envelope.set_protocol_version(2);

  EXPECT_THAT(ValidateEnvelope(envelope, "cluster", "master1").ToString(),
              testing::HasSubstr("unknown Paxos protocol version"));
}

}  // namespace
}  // namespace rackfs::paxos
