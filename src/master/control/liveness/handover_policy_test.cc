#include "master/control/liveness/handover_policy.h"

#include <functional>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

class HandoverPolicyTest : public testing::Test {
 protected:
  // Runs one round per second, and returns the time until the handover if there is one in an hour.
  std::optional<Duration> RunUntilHandover(const std::function<void(int)>& prepare_round) {
    for (int second = 0; second < 3600; ++second) {
      prepare_round(second);
      now_ += 1s;
      if (const auto successor =
              policy_.ChooseSuccessor(now_, own_request_count_, {{"peer", peer_}, {"same", {}}})) {
        EXPECT_EQ(*successor, "peer");
        return second * 1s;
      }
    }
    return std::nullopt;
  }

  std::optional<Duration> RunWithGain(double gain) {
    return RunUntilHandover([&](int /*second*/) { peer_.server_gain = gain; });
  }

  HandoverPolicy policy_{HandoverOptions()};
  TimePoint now_;
  uint64_t own_request_count_ = 0;
  HandoverPolicy::Observation peer_;
};

TEST_F(HandoverPolicyTest, SmallGainMustLastLonger) { EXPECT_EQ(RunWithGain(1.0 / 64), 128s); }

TEST_F(HandoverPolicyTest, CostDoublesUntilAnHourPassesWithoutHandover) {
  for (const Duration expected : {2s, 4s, 8s}) EXPECT_EQ(RunWithGain(1), expected);
  EXPECT_EQ(RunWithGain(0), std::nullopt);
  EXPECT_EQ(RunWithGain(1), 2s);
}

TEST_F(HandoverPolicyTest, GainOfSingleRoundsDoesNotCount) {
  EXPECT_EQ(RunUntilHandover([&](int second) { peer_.server_gain = second % 2; }), std::nullopt);
}

TEST_F(HandoverPolicyTest, RedirectionsCountOnlyWhileNoClientReachesTheLeader) {
  EXPECT_EQ(RunUntilHandover([&](int second) {
              ++(second % 2 == 0 ? peer_.client_request_count : own_request_count_);
            }),
            std::nullopt);
  EXPECT_EQ(RunUntilHandover([&](int /*second*/) { ++peer_.client_request_count; }), 2s);
}

TEST_F(HandoverPolicyTest, RedirectionsDoNotFavorAMasterWithFewerServers) {
  peer_.server_gain = -0.5;
  EXPECT_EQ(RunUntilHandover([&](int /*second*/) { ++peer_.client_request_count; }), std::nullopt);
}

}  // namespace
}  // namespace rackfs
