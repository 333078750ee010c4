#include "rpc/admission_controller.h"

#include <algorithm>
#include <array>
#include <map>

#include <gtest/gtest.h>

#include "common/constants.h"
#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

constexpr uint64_t kRequestBytes = kMiB;
constexpr uint64_t kCapacityBytes = 128 * kMiB;
constexpr Duration kMaxQueueDelay = 20ms;
constexpr Duration kServiceTime = 100ms;
constexpr double kLoadSeconds = 10;
// The requests per second that fill the byte capacity.
constexpr double kCapacityRate = 1280;

enum class LoadKind { kWrite, kRead, kForwardedWrite };

// Offers open-loop load whose requests hold 1 MiB for a fixed time.
class AdmissionLoadTest : public ::testing::TestWithParam<LoadKind> {
 protected:
  struct TeamResult {
    double offered_count = 0;
    double admitted_count = 0;
    Duration max_admission_delay{};
    Duration max_refusal_delay{};
  };

  // `loads` holds the offered rate of each team as a multiple of the capacity.
  void RunLoad(const std::vector<double>& loads) {
    for (TeamId team_id = 0; team_id < loads.size(); ++team_id) {
      runtime_.Spawn(OfferLoad(team_id, FromSeconds(1 / (loads[team_id] * kCapacityRate))));
    }
    world_.RunFor(FromSeconds(kLoadSeconds) + 1s);
    EXPECT_EQ(controller_.GetBytesInFlight(), 0);
    EXPECT_LE(peak_bytes_, kCapacityBytes + 2 * kRequestBytes);
    for (const auto& [team_id, result] : results_)
      EXPECT_LE(result.max_refusal_delay, kMaxQueueDelay);
  }

  double GetShare(TeamId team_id) {
    return results_[team_id].admitted_count / kLoadSeconds / kCapacityRate;
  }

  std::map<TeamId, TeamResult> results_;
  bool completes_in_groups_ = false;

 private:
  Task<> OfferLoad(TeamId team_id, Duration interval) {
    const TimePoint end = runtime_.GetTime() + FromSeconds(kLoadSeconds);
    while (runtime_.GetTime() < end) {
      runtime_.Spawn(RunRequest(team_id));
      co_await runtime_.Sleep(runtime_.AddJitter(interval));
    }
  }

  Task<> RunRequest(TeamId team_id) {
    TeamResult& result = results_[team_id];
    ++result.offered_count;
    const TimePoint start = runtime_.GetTime();
    const uint64_t reply_bytes = GetParam() == LoadKind::kRead ? kRequestBytes - 100 : 0;
    AdmissionController::Ticket ticket;
    if (!controller_
             .Reserve(team_id, kRequestBytes - reply_bytes, GetParam() == LoadKind::kForwardedWrite,
                      ticket)
             .ok()) {
      co_return;
    }
    const Promise<bool> is_admitted(runtime_);
    controller_.Schedule(ticket, reply_bytes,
                         [=](const absl::Status& status) { is_admitted.SetValue(status.ok()); });
    if (co_await is_admitted.TakeValue() != true) {
      result.max_refusal_delay = std::max(result.max_refusal_delay, runtime_.GetTime() - start);
      co_return;
    }
    ++result.admitted_count;
    result.max_admission_delay = std::max(result.max_admission_delay, runtime_.GetTime() - start);
    peak_bytes_ = std::max(peak_bytes_, controller_.GetBytesInFlight());
    const Duration group_age =
        completes_in_groups_ ? runtime_.GetTime().time_since_epoch() % kServiceTime : 0s;
    co_await runtime_.Sleep(kServiceTime - group_age);
  }

  uint64_t peak_bytes_ = 0;
  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("server");
  Runtime& runtime_ = process_.GetRuntime();
  AdmissionController& controller_ = process_.CreateComponent<AdmissionController>(
      runtime_, AdmissionController::Limits{kCapacityBytes, 4096, kMaxQueueDelay});
};

TEST_P(AdmissionLoadTest, SingleTeamUsesMostOfTheCapacity) {
  RunLoad({10});
  EXPECT_GT(GetShare(0), 0.87);
}

TEST_P(AdmissionLoadTest, TeamBelowItsShareIsNeitherRefusedNorDelayedByAFlood) {
  RunLoad({10, 0.05});
  EXPECT_GT(results_[1].admitted_count / results_[1].offered_count, 0.995);
  EXPECT_LT(results_[1].max_admission_delay, kMaxQueueDelay);
  EXPECT_GT(GetShare(0), 0.8);
}

TEST_P(AdmissionLoadTest, SharesAreMaxMinFair) {
  RunLoad({10, 3, 1, 0.1});
  EXPECT_NEAR(GetShare(3), 0.1, 0.005);
  for (const TeamId team_id : {0, 1, 2}) EXPECT_NEAR(GetShare(team_id), 0.3, 0.045) << team_id;
}

INSTANTIATE_TEST_SUITE_P(LoadKinds, AdmissionLoadTest,
                         ::testing::Values(LoadKind::kWrite, LoadKind::kRead,
                                           LoadKind::kForwardedWrite));

using DirectAdmissionTest = AdmissionLoadTest;

TEST_P(DirectAdmissionTest, FloodDoesNotTakeAllMemoryThatIsReleasedAtOnce) {
  completes_in_groups_ = true;
  RunLoad({10, 0.5});
  EXPECT_GT(GetShare(1), 0.4);
  EXPECT_GT(GetShare(0), 0.4);
}

INSTANTIATE_TEST_SUITE_P(LoadKinds, DirectAdmissionTest,
                         ::testing::Values(LoadKind::kWrite, LoadKind::kRead));

// Three servers, each the head of a replica chain that continues through the other two.
class AdmissionChainTest : public ::testing::Test {
 protected:
  static constexpr size_t kServerCount = 3;

  // Returns the completed writes at ten times the capacity, as a fraction of the capacity.
  double MeasureGoodput(TeamId team_count) {
    while (controllers_.size() < kServerCount) {
      controllers_.push_back(&process_.CreateComponent<AdmissionController>(
          runtime_, AdmissionController::Limits{kCapacityBytes, 4096, kMaxQueueDelay}));
    }
    const TimePoint end = world_.GetTime() + FromSeconds(kLoadSeconds);
    while (world_.GetTime() < end) {
      runtime_.Spawn(
          RunWrite(runtime_.GetRandomBelow(team_count), runtime_.GetRandomBelow(kServerCount)));
      world_.RunFor(FromSeconds(0.1 / kCapacityRate));
    }
    return completed_count_ / kLoadSeconds / kCapacityRate;
  }

 private:
  // A server stores a write that it has admitted, even if a later one refuses it.
  Task<> RunWrite(TeamId team_id, size_t head_index) {
    std::array<AdmissionController::Ticket, kServerCount> tickets;
    size_t hop = 0;
    for (; hop < kServerCount; ++hop) {
      AdmissionController& controller = *controllers_[(head_index + hop) % kServerCount];
      if (!controller.Reserve(team_id, kRequestBytes, /*is_forwarded=*/hop > 0, tickets[hop]).ok())
        break;
      co_await runtime_.Sleep(1ms);
    }
    co_await runtime_.Sleep(runtime_.AddJitter(kServiceTime));
    if (hop == kServerCount) ++completed_count_;
  }

  double completed_count_ = 0;
  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("servers");
  Runtime& runtime_ = process_.GetRuntime();
  std::vector<AdmissionController*> controllers_;
};

TEST_F(AdmissionChainTest, OverloadByOneTeamDoesNotCollapseGoodput) {
  EXPECT_GT(MeasureGoodput(1), 0.7);
}

TEST_F(AdmissionChainTest, OverloadByManyTeamsDoesNotCollapseGoodput) {
  EXPECT_GT(MeasureGoodput(20), 0.7);
}

TEST_F(AdmissionChainTest, OverloadByMoreTeamsThanSlotsDoesNotCollapseGoodput) {
  EXPECT_GT(MeasureGoodput(3000), 0.7);
}

TEST(AdmissionControllerTest, AdmitsARequestAboveTheCapacityOnlyOnItsOwn) {
  SimulatedWorld world;
  AdmissionController controller(world.StartProcess("server").GetRuntime(), {kKiB, 8, 1s});
  AdmissionController::Ticket first_ticket;
  AdmissionController::Ticket second_ticket;
  EXPECT_OK(controller.Reserve(1, kMiB, false, first_ticket));
  EXPECT_EQ(GetReason(controller.Reserve(2, 1, false, second_ticket)), ErrorReason::kOverloaded);
}

}  // namespace
}  // namespace rackfs
