#include "client/tree/parallel_jobs.h"

#include <atomic>

#include "client/read/unavailable_data.h"
#include "common/status.h"
#include "common/testing.h"

namespace rackfs {
namespace {

TEST(ParallelJobsTest, FailureOfOneFileDoesNotStopOthers) {
  std::atomic<int> run_count = 0;
  ParallelJobs jobs(4);
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(jobs.AddJob([&run_count, index] {
      ++run_count;
      return index == 7 ? absl::NotFoundError("missing") : absl::OkStatus();
    }));
  }

  EXPECT_EQ(jobs.Finish().message(), "1 of 100 files failed");
  EXPECT_EQ(run_count, 100);
}

TEST(ParallelJobsTest, FileOnDeadServersDoesNotStopOthers) {
  ParallelJobs jobs(1);
  ASSERT_OK(jobs.AddJob([] { return AddContext(MakeUnavailableDataError("dead"), "/file"); }));
  for (int index = 0; index < 9; ++index) ASSERT_OK(jobs.AddJob(absl::OkStatus));

  EXPECT_EQ(jobs.Finish().message(), "1 of 10 files failed");
}

TEST(ParallelJobsTest, UnavailableClusterStopsRemainingJobs) {
  std::atomic<int> run_count = 0;
  ParallelJobs jobs(4);
  for (int index = 0; index < 100; ++index) {
    jobs.AddJob([&run_count] {
          ++run_count;
          return absl::UnavailableError("no leader");
        })
        .IgnoreError();
  }

  EXPECT_TRUE(absl::IsUnavailable(jobs.Finish()));
  EXPECT_LE(run_count, 4);
}

}  // namespace
}  // namespace rackfs
