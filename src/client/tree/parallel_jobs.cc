#include "client/tree/parallel_jobs.h"

#include <system_error>

#include <absl/strings/str_format.h>

#include "client/read/unavailable_data.h"
#include "rackfs/errors.h"

namespace rackfs {
namespace {

// A job can start threads of its own.
absl::Status RunJob(const std::function<absl::Status()>& job) {
  try {
    return job();
  } catch (const std::system_error& error) {
    return absl::InternalError(error.what());
  }
}

}  // namespace

ParallelJobs::ParallelJobs(size_t thread_count, ErrorReporter report_error)
    : report_error_(std::move(report_error)) {
  try {
    while (threads_.size() < thread_count) threads_.emplace_back([this] { RunJobs(); });
  } catch (const std::system_error& error) {
    // The started threads would leave neither threads nor address space for their jobs.
    const size_t started_count = threads_.size();
    Finish().IgnoreError();
    stopping_error_ = absl::InternalError(
        absl::StrFormat("cannot start threads: thread_count=%d started_count=%d: %s; raise `ulimit "
                        "-u` or `ulimit -v`",
                        thread_count, started_count, error.code().message()));
  }
}

ParallelJobs::~ParallelJobs() { Finish().IgnoreError(); }

absl::Status ParallelJobs::AddJob(std::function<absl::Status()> job) {
  MutexLock lock(mutex_);
  while (stopping_error_.ok() && queue_.size() >= threads_.size()) job_departure_.wait(lock);
  if (stopping_error_.ok()) queue_.push_back(std::move(job));
  job_arrival_.notify_one();
  return stopping_error_;
}

absl::Status ParallelJobs::GetStoppingError() {
  const MutexLock lock(mutex_);
  return stopping_error_;
}

absl::Status ParallelJobs::Finish() {
  {
    const MutexLock lock(mutex_);
    is_finishing_ = true;
    job_arrival_.notify_all();
  }
  threads_.clear();
  const MutexLock lock(mutex_);
  if (!stopping_error_.ok() || failure_count_ == 0) return stopping_error_;
  return absl::UnknownError(
      absl::StrFormat("%d of %d files failed", failure_count_, completed_count_));
}

void ParallelJobs::RunJobs() {
  MutexLock lock(mutex_);
  while (true) {
    while (queue_.empty() && !is_finishing_) job_arrival_.wait(lock);
    if (queue_.empty()) return;
    const std::function<absl::Status()> job = std::move(queue_.front());
    queue_.pop_front();
    job_departure_.notify_one();
    lock.unlock();
    const absl::Status status = RunJob(job);
    lock.lock();
    RecordResult(status);
  }
}

void ParallelJobs::RecordResult(const absl::Status& status) {
  ++completed_count_;
  if ((IsRetryable(status) && !IsUnavailableData(status)) || absl::IsCancelled(status) ||
      GetReason(status) == ErrorReason::kOutcomeUnknown) {
    stopping_error_.Update(status);
    queue_.clear();
    job_departure_.notify_one();
  } else if (!status.ok()) {
    ++failure_count_;
    if (report_error_) report_error_(status);
  }
}

}  // namespace rackfs
