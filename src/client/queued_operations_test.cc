// The timeout of operations that wait for the memory of their client.

#include <algorithm>
#include <iterator>

#include "client/testing.h"

namespace rackfs {
namespace {

constexpr Duration kTimeout = 4s;

class QueuedOperationsTest : public LargeChunkTest {
 protected:
  QueuedOperationsTest() {
    WriteRandomFile("/file", kMiB);
    EXPECT_OK(waiting_client_.RunTask(waiting_client_.core->DisableEarlyRefusals()));
  }

  // Starts `count` operations at once, and returns how many have succeeded.
  template <typename MakeTask>
  size_t RunOperations(size_t count, MakeTask make_task) {
    std::vector<decltype(make_task())> tasks;
    std::generate_n(std::back_inserter(tasks), count, make_task);
    const auto results = waiting_client_.RunTask(
        WaitForAll(waiting_client_.process->GetRuntime(), std::move(tasks)));
    return std::ranges::count_if(results, [](const auto& result) { return result.ok(); });
  }

  size_t ReadFiles(size_t count) {
    return RunOperations(count, [&] { return waiting_client_.core->ReadFile("/file"); });
  }

  void StopChunkservers() {
    for (const ServerNode& node : cluster_.GetNodes()) {
      if (!node.is_master) node.host->CutPower();
    }
  }

  ClientNode waiting_client_ = cluster_.StartClient("waiting_client", kTimeout);
  const TimePoint start_time_ = world_.GetTime();
};

TEST_F(QueuedOperationsTest, FailedReadsDoNotProlongTheQueue) {
  StopChunkservers();

  EXPECT_EQ(ReadFiles(400), 0);

  EXPECT_LT(GetSecondsSince(start_time_), ToSeconds(3 * kTimeout));
}

TEST_F(QueuedOperationsTest, FailedWritesDoNotProlongTheQueue) {
  const Buffer data = GenerateData(32 * kMiB);
  StopChunkservers();

  EXPECT_EQ(RunOperations(32, [&] { return waiting_client_.core->WriteAt("/file", 0, data); }), 0);

  EXPECT_LT(GetSecondsSince(start_time_), ToSeconds(3 * kTimeout));
}

TEST_F(QueuedOperationsTest, ReadsWaitBeyondTheTimeoutBehindSuccessfulOnes) {
  world_.GetHost("waiting_client").GetInterface().ingress.bytes_per_second = 50'000'000;

  EXPECT_EQ(ReadFiles(400), 400);

  EXPECT_GT(GetSecondsSince(start_time_), ToSeconds(2 * kTimeout));
}

}  // namespace
}  // namespace rackfs
