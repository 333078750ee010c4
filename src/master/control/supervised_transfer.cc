#include "master/control/supervised_transfer.h"

namespace rackfs {
namespace {

constexpr int kMaxJobAttemptCount = 3;
// Covers the pause before a link check and its measurements.
constexpr Duration kMaxVerdictDelay = 3s;
constexpr Duration kVerdictPollInterval = 100ms;

}  // namespace

void RequestLinkChecks(LeaderTerm& term, const Transfer& transfer) {
  if (!term.GetContext().IsActive()) return;
  DiskList disks = transfer.replaceable_sources;
  disks.insert(disks.end(), transfer.required_disks.begin(), transfer.required_disks.end());
  disks.push_back(transfer.disk);
  term.GetLinkChecker().RequestChecks(disks);
}

absl::Status CheckTransferDisks(LeaderTerm& term, const Transfer& transfer) {
  const LeaderContext& context = term.GetContext();
  RETURN_IF_ERROR(context.CheckActive());
  DiskList disks = transfer.required_disks;
  disks.push_back(transfer.disk);
  for (const DiskIndex disk : disks) {
    if (!term.GetMonitor().HasBecomeSlow(disk, transfer.job_start_time)) continue;
    return absl::AbortedError(absl::StrFormat("a disk or its link is far below its rate: server=%s",
                                              context.GetServers().GetServerOfDisk(disk).name));
  }
  return absl::OkStatus();
}

Task<absl::Status> RepeatWithoutSlowDisks(LeaderTerm& term,
                                          std::function<Task<absl::Status>(TimePoint)> run_job) {
  LeaderContext& context = term.GetContext();
  for (int attempt = 1;; ++attempt) {
    const TimePoint start_time = attempt < kMaxJobAttemptCount ? context.GetTime() : kNoDeadline;
    const absl::Status status = co_await run_job(start_time);
    if (status.ok() || attempt == kMaxJobAttemptCount) co_return status;
    const auto has_new_slow_disk = [&] { return term.GetMonitor().GetLastSlowTime() > start_time; };
    // A blocked port can fail a job before its check has ended.
    for (const TimePoint deadline = context.GetTime() + kMaxVerdictDelay;
         context.IsActive() && !has_new_slow_disk() && term.GetLinkChecker().HasRequestedChecks() &&
         context.GetTime() < deadline;) {
      co_await context.Sleep(kVerdictPollInterval);
    }
    if (!context.IsActive() || !has_new_slow_disk()) co_return status;
  }
}

}  // namespace rackfs
