#include "chunkserver/service/write_credits.h"

#include <algorithm>
#include <vector>

#include <gtest/gtest.h>

#include "common/constants.h"
#include "common/status.h"
#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

class WriteCreditsTest : public ::testing::Test {
 protected:
  using Credits = std::vector<std::shared_ptr<WriteCredits::Credit>>;

  // The capacity is eight bursts.
  static constexpr WriteCreditOptions kOptions{.bandwidth = 128 * kMiB,
                                               .memory_bytes = 8 * kWriteBurstBytes};

  Credits RequestCredits(size_t count, TeamId team_id = 1, DiskId disk_id = 1) {
    Credits credits;
    while (credits.size() < count) {
      credits.push_back(
          credits_->RequestCredit(MakeBurst(team_id, disk_id), /*is_continuation=*/true).value());
    }
    return credits;
  }

  WriteCredits::Burst MakeBurst(TeamId team_id, DiskId disk_id = 1) {
    return {.team_id = team_id,
            .disk_id = disk_id,
            .chunk_id = ++last_chunk_id_,
            .length = kWriteBurstBytes};
  }

  std::shared_ptr<void> UseCredit(const WriteCredits::Credit& credit) {
    return credits_->ChargeFrame(credit.burst.chunk_id, 0, kWriteBurstBytes);
  }

  static ptrdiff_t CountGranted(const Credits& credits) {
    return std::ranges::count(credits, false, &WriteCredits::Credit::is_waiting);
  }

  void SetOptions(const WriteCreditOptions& options) {
    credits_ = std::make_unique<WriteCredits>(process_.GetRuntime(), options);
  }

  SimulatedWorld world_{1};
  SimulatedProcess& process_ = world_.StartProcess("host");
  std::unique_ptr<WriteCredits> credits_ =
      std::make_unique<WriteCredits>(process_.GetRuntime(), kOptions);
  ChunkId last_chunk_id_ = 0;
};

TEST_F(WriteCreditsTest, FramesStayChargedButAnUnusedCreditExpires) {
  const Credits credits = RequestCredits(10);
  std::vector<std::shared_ptr<void>> frames(7);
  for (size_t index = 0; index < frames.size(); ++index) frames[index] = UseCredit(*credits[index]);
  EXPECT_EQ(CountGranted(credits), 8);

  EXPECT_OK(world_.RunTask(process_, credits_->WaitForGrant(*credits[8], world_.GetTime() + 2s)));
  EXPECT_EQ(UseCredit(*credits[7]), nullptr);
  EXPECT_EQ(CountGranted(credits), 9);

  frames.pop_back();
  EXPECT_EQ(CountGranted(credits), 10);
}

TEST_F(WriteCreditsTest, ShortCreditDoesNotCoverALongFrame) {
  ASSERT_OK(credits_->RequestCredit({.chunk_id = 1, .length = 1}, /*is_continuation=*/false));
  EXPECT_EQ(credits_->ChargeFrame(1, 0, kMaxFrameBytes), nullptr);
}

TEST_F(WriteCreditsTest, TeamsConvergeToEqualSharesWhateverTheirRequestCounts) {
  const Credits busy_team_credits = RequestCredits(100, /*team_id=*/1);
  const Credits other_team_credits = RequestCredits(6, /*team_id=*/2);

  for (size_t index = 0; index < 8; ++index) UseCredit(*busy_team_credits[index]);

  EXPECT_EQ(CountGranted(other_team_credits), 4);
}

TEST_F(WriteCreditsTest, RenewalOfAnExpiredCreditPrecedesNewRequests) {
  const Credits credits = RequestCredits(10);
  credits_->MarkProvisional(*credits[0]);
  ASSERT_OK(
      world_.RunTask(process_, credits_->WaitForGrant(*credits[8], world_.GetTime() + 500ms)));

  credits_->RenewCredit(credits[0], kWriteBurstBytes);
  EXPECT_TRUE(credits[0]->is_waiting);
  UseCredit(*credits[1]);

  EXPECT_FALSE(credits[0]->is_waiting);
  EXPECT_TRUE(credits[9]->is_waiting);
}

TEST_F(WriteCreditsTest, LongQueueRefusesOnlyNewStreamsOfItsTeam) {
  RequestCredits(400);
  EXPECT_EQ(GetReason(credits_->RequestCredit(MakeBurst(1), /*is_continuation=*/false).status()),
            ErrorReason::kOverloaded);
  EXPECT_OK(credits_->RequestCredit(MakeBurst(1), /*is_continuation=*/true));
  EXPECT_OK(credits_->RequestCredit(MakeBurst(2), /*is_continuation=*/false));
}

TEST_F(WriteCreditsTest, NoTeamCanFillTheQueue) {
  WriteCreditOptions options = kOptions;
  options.max_waiting_count = 20;
  SetOptions(options);
  RequestCredits(8 + 10);
  EXPECT_EQ(GetReason(credits_->RequestCredit(MakeBurst(1), /*is_continuation=*/true).status()),
            ErrorReason::kOverloaded);
  EXPECT_OK(credits_->RequestCredit(MakeBurst(2), /*is_continuation=*/true));
}

TEST_F(WriteCreditsTest, OneOfSeveralDisksLeavesSpaceToTheOthers) {
  WriteCreditOptions options = kOptions;
  options.has_several_disks = true;
  SetOptions(options);
  EXPECT_EQ(CountGranted(RequestCredits(10, /*team_id=*/1, /*disk_id=*/1)), 4);
  EXPECT_EQ(CountGranted(RequestCredits(10, /*team_id=*/1, /*disk_id=*/2)), 2);
}

TEST_F(WriteCreditsTest, FastServerWithSeveralDisksReportsCongestionLater) {
  const auto count_requests_until_congested = [&](uint64_t bandwidth, bool has_several_disks) {
    SetOptions({.bandwidth = bandwidth,
                .memory_bytes = 16 * kWriteBurstBytes,
                .has_several_disks = has_several_disks});
    size_t request_count = 0;
    for (; !credits_->IsCongested(/*chunk_id=*/0); ++request_count) RequestCredits(1);
    return request_count;
  };
  EXPECT_EQ(count_requests_until_congested(1024 * kMiB, /*has_several_disks=*/false), 8);
  EXPECT_EQ(count_requests_until_congested(128 * kMiB, /*has_several_disks=*/true), 12);
  EXPECT_EQ(count_requests_until_congested(1024 * kMiB, /*has_several_disks=*/true), 24);
}

}  // namespace
}  // namespace rackfs
