#include "rpc/input_limiter.h"

#include <algorithm>

#include "rpc/testing.h"

namespace rackfs {
namespace {

class InputLimiterTest : public RpcTest {};

TEST_F(InputLimiterTest, ManyConnectionsOfOneTeamDoNotDelayAnotherTeam) {
  constexpr uint32_t kLaneCount = 2 * InputLimiter::kMaxCostPerTurn;
  constexpr uint32_t kCallsPerLane = 8;
  constexpr uint64_t kOtherLabel = 1;
  StartServer({.max_requests_in_flight = 4 * kLaneCount * kCallsPerLane});
  RpcClient& other_client = CreateClient(keys_.DeriveAccessKey(/*team_id=*/2, /*key_id=*/1));
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) ASSERT_OK(Call(client_, {.lane = lane}));
  ASSERT_OK(Call(other_client, {}));
  started_labels_.clear();

  // The server finds all requests in one turn, and that of the other team last.
  server_process_->Pause();
  for (uint32_t index = 0; index < kLaneCount * kCallsPerLane; ++index) {
    StartCall(client_, {.lane = index % kLaneCount});
  }
  world_.RunFor(100ms);
  StartCall(other_client, {.label = kOtherLabel});
  world_.RunFor(100ms);
  server_process_->Resume();

  for (const CallRecord& record : records_) ASSERT_OK(AwaitCall(record));
  EXPECT_LE(std::ranges::find(started_labels_, kOtherLabel) - started_labels_.begin(),
            2 * InputLimiter::kMaxCostPerTurn);
}

}  // namespace
}  // namespace rackfs
