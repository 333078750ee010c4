#include "paxos/core/acceptor.h"

#include <gtest/gtest.h>

namespace rackfs::paxos {
namespace {

TEST(AcceptorTest, EmptyMasterIsRecoveredOnlyOnceItsDiskSaysIntact) {
  Acceptor acceptor({.integrity = wire::INTEGRITY_EMPTY}, /*boot_id=*/1);
  const Ballot ballot = {.round = 1, .boot_id = 2};
  wire::FirstPrepare prepare;
  prepare.set_boot_id(acceptor.GetBootId());
  ASSERT_TRUE(acceptor.HandleFirstPrepare(ballot, prepare).is_granted());
  wire::ControlEntry control;
  *control.mutable_ballot() = Encode(ballot);
  MemoryLog leader_log;
  leader_log.Append(MakeControlEntry(control));
  wire::Accept accept;
  leader_log.ReadSpan(0, /*max_bytes=*/1, *accept.mutable_span());
  acceptor.HandleAccept(ballot, accept);

  wire::LogRecord last_record;
  while (!acceptor.IsRecovered()) {
    ASSERT_TRUE(acceptor.HasUnwrittenState());
    last_record = acceptor.BeginWrite();
    acceptor.CompleteWrite();
  }
  EXPECT_EQ(last_record.integrity(), wire::INTEGRITY_INTACT);
}

}  // namespace
}  // namespace rackfs::paxos
