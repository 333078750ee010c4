#include "client/read/fetch_workers.h"

#include <gtest/gtest.h>

#include "rackfs/errors.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/testing.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

class FetchWorkersTest : public ::testing::Test {
 protected:
  ~FetchWorkersTest() override { runtime_.Shutdown(); }

  std::vector<Task<absl::StatusOr<VerifiedRange>>> CreateFetches(size_t count) {
    std::vector<Task<absl::StatusOr<VerifiedRange>>> fetches;
    while (fetches.size() < count) {
      fetches.push_back(
          workers_.FetchRange({.address = ports_[fetches.size() % ports_.size()].address,
                               .options = {.deadline = runtime_.GetTime() + 1min}}));
    }
    return fetches;
  }

  // These refuse connections.
  const std::array<LoopbackSocket, 3> ports_ = {ReserveLoopbackPort(), ReserveLoopbackPort(),
                                                ReserveLoopbackPort()};
  LinuxRuntime runtime_;
  FetchWorkers workers_{runtime_, {.access_key = "key", .secret_key = std::string(32, 's')}};
};

TEST_F(FetchWorkersTest, EveryWorkerReturnsItsResultsToTheCallingLoop) {
  for (const auto& result : runtime_.RunUntilComplete(WaitForAll(runtime_, CreateFetches(30)))) {
    EXPECT_TRUE(IsRetryable(result.status())) << result.status();
  }
}

TEST_F(FetchWorkersTest, StopsWithFetchesInFlight) {
  for (auto& fetch : CreateFetches(30)) StartTask(runtime_, std::move(fetch));
  runtime_.RunReady();

  runtime_.Shutdown();
  workers_.Stop();
}

}  // namespace
}  // namespace rackfs
