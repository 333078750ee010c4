#include <gtest/gtest.h>

#include "paxos/testing/scripted_group.h"

namespace rackfs::paxos {
namespace {

// Runs `script` on a group that a leads, and in which every master is recovered.
void RunScript(const std::string& script) {
  ScriptedGroup group;
  group.RunScript("elect a abcde\n" + script);
}

TEST(ConsensusCoreTest, ChoosesEntryOnceThreeMastersHoldIt) {
  RunScript(R"(
    propose a x
    run a b
    expect a: leader recovered log=#x commit=1
    run a bc
    expect a: leader recovered log=#x commit=2
    expect c: follower recovered log=#x commit=2
  )");
}

TEST(ConsensusCoreTest, NewLeaderAdoptsMostRecentLogOfItsQuorum) {
  RunScript(R"(
    propose a x
    run a bc
    elect e cde
    expect e: leader recovered log=#x# commit=3
  )");
}

TEST(ConsensusCoreTest, HigherBallotOutranksLongerLog) {
  RunScript(R"(
    propose a x
    propose a y
    elect b bcd
    elect a ace
    expect a: leader recovered log=### commit=3
  )");
}

TEST(ConsensusCoreTest, DeposedLeaderChoosesNothing) {
  RunScript(R"(
    propose a x
    elect c cde
    run a abde
    expect a: leader recovered log=#x commit=1
    run c abcde
    expect a: follower recovered log=## commit=2
    expect b: follower recovered log=## commit=2
  )");
}

TEST(ConsensusCoreTest, UnrecoveredMasterDoesNotCountTowardCommit) {
  RunScript(R"(
    restart b
    propose a x
    run a abc
    run a abc
    expect b: follower unrecovered log=#x commit=1
    expect a: leader recovered log=#x commit=1
  )");
}

TEST(ConsensusCoreTest, ReadNeedsTheLeaderAndAMajorityOfRecoveredMasters) {
  RunScript(R"(
    restart e
    read b bcd none
    read b ab none
    read b abe none
    read b abc 1
    read a abc 1
  )");
}

TEST(ConsensusCoreTest, DeposedLeaderGivesNoReadIndex) {
  RunScript(R"(
    propose a x
    elect c cde
    read a abd none
    read b abd none
    read d abd none
    read d cde 2
  )");
}

TEST(ConsensusCoreTest, ReadIndexIsCommittedLocallyWhenItsEntryArrives) {
  RunScript(R"(
    propose a x
    send a accept bc
    read d abd 2
    expect d: follower recovered log=# commit=1
    step a d
    expect d: follower recovered log=#x commit=2
  )");
}

TEST(ConsensusCoreTest, LeaderKeepsPendingEntriesWhileItRecoversAMaster) {
  RunScript(R"(
    restart b
    propose a x
    send a accept b
    send a prevote acd
    propose a y
    run a abcd
    expect a: leader recovered log=#xy# commit=4
    expect b: follower recovered log=#xy# commit=4
  )");
}

TEST(ConsensusCoreTest, QuorumWithUnrecoveredMasterNeedsFour) {
  RunScript(R"(
    save c
    propose a x
    run a bc
    restart c old
    elect e cde
    expect e: follower recovered log=# commit=1
    elect e bcde
    expect e: leader recovered log=#x# commit=3
  )");
}

// With one Prepare, e would win with the promise that c has forgotten, and replace x.
TEST(ConsensusCoreTest, PromiseOfEarlierBootIsNotCounted) {
  RunScript(R"(
    save c
    timeout e
    send e prevote cde
    send e first c
    restart c old
    timeout a
    send a prevote abcd
    send a first abcd
    send a second abcd
    propose a x
    run a bc
    expect a: leader recovered log=##x commit=3
    run e cde
    expect e: follower recovered log=# commit=1
  )");
}

TEST(ConsensusCoreTest, DelayedPrepareOfEarlierElectionDoesNotRecover) {
  RunScript(R"(
    timeout b
    send b prevote bcde
    send b first bcd
    send b second bcd
    restart e
    send b first e
    send b accept cde
    expect b: leader recovered log=## commit=2
    expect e: follower unrecovered log=## commit=1
  )");
}

TEST(ConsensusCoreTest, EntryOfEarlierBallotIsNotChosenByItsReplicaCountAlone) {
  RunScript(R"(
    propose a x big
    send a accept b
    timeout b
    send b prevote bcd
    send b first bcd
    send b second bcd
    send b accept cd
    step b cd
    expect c: follower recovered log=#x commit=1
    expect d: follower recovered log=#x commit=1
    expect b: leader recovered log=#x# commit=1
    step b cd
    expect b: leader recovered log=#x# commit=3
  )");
}

}  // namespace
}  // namespace rackfs::paxos
