#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <thread>
#include <vector>

#include <absl/status/status.h>

#include "common/mutex.h"

namespace rackfs {

// Runs the per-file jobs of a recursive command on a fixed number of threads. The error of one file
// is reported and does not stop the others. An error that would affect all of them (an
// interruption, an unavailable cluster or a failure to start the threads) does.
//
// Thread ownership: one thread calls the methods. Lifetime: the destructor waits for the jobs.
class ParallelJobs {
 public:
  // Receives the error of a job, one call at a time. May be empty.
  using ErrorReporter = std::function<void(const absl::Status&)>;

  explicit ParallelJobs(size_t thread_count, ErrorReporter report_error = {});
  ~ParallelJobs();

  // Waits for queue space and adds `job`. Returns the stopping error instead, if there is one.
  absl::Status AddJob(std::function<absl::Status()> job);

  // Jobs may call this too.
  absl::Status GetStoppingError();

  // Waits for all jobs. Returns the stopping error, or else an error if any job has failed.
  absl::Status Finish();

 private:
  void RunJobs();
  void RecordResult(const absl::Status& status) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ErrorReporter report_error_;
  Mutex mutex_;
  std::condition_variable job_arrival_;
  std::condition_variable job_departure_;
  std::deque<std::function<absl::Status()>> queue_ ABSL_GUARDED_BY(mutex_);
  bool is_finishing_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t completed_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t failure_count_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status stopping_error_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_;
};

}  // namespace rackfs
