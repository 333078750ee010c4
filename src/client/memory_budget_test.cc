#include "client/memory_budget.h"

#include "common/constants.h"
#include "common/status.h"
#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

TEST(MemoryQueueTest, SlowQueueRefusesNewWorkButNotContinuations) {
  SimulatedWorld world;
  SimulatedProcess& process = world.StartProcess("client");
  auto& queue = process.CreateComponent<MemoryQueue>(process.GetRuntime(), 10, 60s);
  const auto start_acquisition = [&](bool is_continuation) {
    return StartTask(process.GetRuntime(), queue.AcquireBytes(1, is_continuation));
  };
  Semaphore::Permit all_bytes = queue.TryAcquireBytes(10);
  const auto early_request = start_acquisition(false);
  world.RunFor(5s);

  const auto continuation = start_acquisition(true);
  EXPECT_EQ(GetReason(world.RunTask(process, queue.AcquireBytes(1, false), 1ms).status()),
            ErrorReason::kOverloaded);

  all_bytes.reset();
  EXPECT_OK(*world.RunTask(process, early_request.TakeValue()));
  EXPECT_OK(*world.RunTask(process, continuation.TakeValue()));
}

Task<absl::Status> HoldBytes(Runtime& runtime, MemoryQueue& queue, Duration duration) {
  const auto permit = co_await queue.AcquireBytes(1, /*is_continuation=*/true);
  CO_RETURN_IF_ERROR(permit.status());
  co_await runtime.Sleep(duration);
  queue.RecordProgress();
  co_return absl::OkStatus();
}

TEST(MemoryQueueTest, TimeoutCountsFromTheLastAdvanceOfTheQueue) {
  SimulatedWorld world;
  SimulatedProcess& process = world.StartProcess("client");
  Runtime& runtime = process.GetRuntime();
  auto& queue = process.CreateComponent<MemoryQueue>(runtime, 1, 60s);
  std::vector<Task<absl::Status>> holders;
  for (const Duration duration : {40s, 40s, 40s, 70s, 0s, 0s}) {
    holders.push_back(HoldBytes(runtime, queue, duration));
  }

  const auto results = world.RunTask(process, WaitForAll(runtime, std::move(holders)), 1h);

  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(results[index].ok(), index < 4) << index;
  }
}

TEST(MemoryBudgetTest, SharedBudgetsCountTheirWideTransfersTogether) {
  SimulatedWorld world;
  Runtime& runtime = world.StartProcess("client").GetRuntime();
  MemoryBudget first(runtime, 60s, kGiB, /*is_shared=*/true);
  MemoryBudget second(runtime, 60s, kGiB, /*is_shared=*/true);
  MemoryBudget separate(runtime, 60s, kGiB, /*is_shared=*/false);
  MemoryBudget small(runtime, 60s, 256 * kMiB, /*is_shared=*/false);

  std::shared_ptr<void> permit = first.TryAcquireWideBytes(768 * kMiB);
  EXPECT_TRUE(permit);
  EXPECT_FALSE(second.TryAcquireWideBytes(1));
  EXPECT_TRUE(separate.TryAcquireWideBytes(768 * kMiB));
  EXPECT_FALSE(small.TryAcquireWideBytes(1));
  permit.reset();
  EXPECT_TRUE(second.TryAcquireWideBytes(768 * kMiB));
}

}  // namespace
}  // namespace rackfs
