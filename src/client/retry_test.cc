#include "client/retry.h"

#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

class RetryTest : public ::testing::Test {
 protected:
  SimulatedWorld world_;
  Runtime& runtime_ = world_.StartProcess("client").GetRuntime();
};

TEST_F(RetryTest, BudgetRefillsWithSuccessesAndWithTime) {
  RequestBudget budget(runtime_,
                       {.capacity = 1, .tokens_per_success = 0.5, .tokens_per_second = 1});
  EXPECT_TRUE(budget.TryConsumeToken());
  budget.RecordSuccess();
  EXPECT_FALSE(budget.TryConsumeToken());
  budget.RecordSuccess();
  EXPECT_TRUE(budget.TryConsumeToken());

  world_.RunFor(10s);

  EXPECT_TRUE(budget.TryConsumeToken());
  EXPECT_FALSE(budget.TryConsumeToken());
}

TEST_F(RetryTest, BackoffHonorsTheRetryDelayAndIsBounded) {
  Backoff backoff;
  for (int count = 0; count < 100; ++count) {
    const Duration delay = backoff.GetNextDelay(runtime_, MakeOverloadedError("busy", 3s));
    EXPECT_GT(delay, 3s);
    EXPECT_LE(delay, 4500ms);
  }
}

}  // namespace
}  // namespace rackfs
