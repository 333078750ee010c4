#include "paxos/core/proposal_pacer.h"

#include <algorithm>
#include <set>
#include <vector>

#include <gtest/gtest.h>

#include "runtime/simulated/simulated_world.h"

namespace rackfs::paxos {
namespace {

class ProposalPacerTest : public ::testing::Test {
 protected:
  // Starts a proposal every 100 us.
  void OfferProposals(int count, bool is_concurrent) {
    for (int number = 0; number < count; ++number) {
      runtime_.Spawn(RecordRelease(number, is_concurrent));
      world_.RunFor(100us);
    }
    world_.RunFor(1ms);
  }

  Task<> RecordRelease(int number, bool is_concurrent) {
    const TimePoint start_time = runtime_.GetTime();
    co_await pacer_.WaitForGroup(is_concurrent);
    released_numbers_.push_back(number);
    release_times_.insert(runtime_.GetTime());
    max_delay_ = std::max(max_delay_, runtime_.GetTime() - start_time);
  }

  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("server");
  Runtime& runtime_ = process_.GetRuntime();
  ProposalPacer pacer_{runtime_, 1ms};
  std::vector<int> released_numbers_;
  std::set<TimePoint> release_times_;
  Duration max_delay_{};
};

TEST_F(ProposalPacerTest, SustainedLoadGetsOneGroupPerIntervalInOrder) {
  OfferProposals(50'000, /*is_concurrent=*/true);
  EXPECT_EQ(released_numbers_.size(), 50'000U);
  EXPECT_TRUE(std::ranges::is_sorted(released_numbers_));
  EXPECT_LE(release_times_.size(), 5001U + ProposalPacer::kBurstGroupCount);
  EXPECT_LE(max_delay_, 1ms);
}

TEST_F(ProposalPacerTest, BurstIsNotDelayed) {
  OfferProposals(ProposalPacer::kBurstGroupCount, /*is_concurrent=*/true);
  EXPECT_EQ(max_delay_, 0ms);
}

TEST_F(ProposalPacerTest, SequentialClientIsNotDelayed) {
  OfferProposals(10'000, /*is_concurrent=*/false);
  EXPECT_EQ(max_delay_, 0ms);
}

}  // namespace
}  // namespace rackfs::paxos
