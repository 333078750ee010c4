#pragma once

#include <absl/container/btree_set.h>

#include "master/control/inventory/replica_checker.h"
#include "master/control/liveness/server_monitor.h"
#include "master/control/repair/rate_handover.h"
#include "master/control/repair/redundancy_tracker.h"
#include "master/control/repair/remote_repair_job.h"
#include "master/control/repair/repair_scheduler.h"

namespace rackfs {

// Runs the tasks that the scheduler creates: logged copies, and verifications followed by a trim.
// It schedules again whenever a task is about to end or a chunk is queued.
class RepairDispatcher {
 public:
  struct Dependencies {
    ServerMonitor& monitor;
    RedundancyTracker& tracker;
    ReplicaChecker& checker;
    RepairScheduler& scheduler;
    BandwidthBudget& budget;
  };

  RepairDispatcher(LeaderContext& context, Dependencies dependencies);

  // Requires that the disk catalog covers every disk with replicas or logged tasks.
  Task<> Run();

  void RequestPass();

  // Runs a copy that the scheduler has not created, and releases its planned rate.
  Task<> RunCopyTask(RepairTask task);

  // While a rebuild waits for bandwidth, no drain or move starts.
  void SetRebuildWaiting(bool is_waiting) { is_rebuild_waiting_ = is_waiting; }
  bool IsRebuildWaiting() const { return is_rebuild_waiting_; }

  // True until the nominal end of a short repair whose copies all run at once.
  bool HasConcurrentCopies() const { return context_.GetTime() < plan_end_time_; }
  size_t GetRunningTaskCount() const { return running_task_count_; }
  // Omits the rebuilds, which StripeOutages counts.
  uint64_t GetRunningByteCount() const { return running_byte_count_; }

  // Estimates the time until the running and the waiting tasks have ended.
  Duration GetRemainingTime() const;

 private:
  // The servers of a rack are declared dead one after another. Delays the start of a short repair
  // until the chunks of all are queued, so that one plan covers them. Returns false if no pass may
  // run.
  Task<bool> WaitForRelatedLosses();
  Task<> RunPass();
  RepairScheduler::RateFractions GetRateFractions() const;
  void BeginTask(const RepairTask& task);
  void EndTask(const RepairTask& task, const OutcomesByChunk& outcomes);

  // True if a chunk of `task` is now entitled to a higher rate, at which a new task would end much
  // earlier. `end_time` is the nominal end of `task`.
  bool IsRestartFaster(const RepairTask& task, TimePoint end_time) const;

  // Starts the preemption of the running plan if it delays a last replica. Returns true during that
  // preemption if `task` is slow, and belongs to the plan or copies a last replica.
  bool CheckPreemption(const RepairTask& task, TimePoint end_time);

  // Returns the rate, up to `max_rate`, that `task` could add to its own.
  uint64_t GetFreeRate(const RepairTask& task, uint64_t max_rate) const;

  // Adds `added_rate` to both rates of `task`. The new rate is not logged: a later leader resumes
  // the job at the old one.
  Task<> RaiseRate(RepairTask& task, RemoteRepairJob& job, uint64_t added_rate);

  // Gives `task` the free rate that it needs to end at `end_time`, up to a total of `max_rate`.
  Task<> RecoverLostTime(RepairTask& task, RemoteRepairJob& job, TimePoint end_time,
                         uint64_t max_rate);

  // True if the destination of `task` is not healthy, and a new task would be much faster.
  bool IsBlockedByDestination(const RepairTask& task) const;

  // True if the destination of `task` reports a stall or errors or has become slow since
  // `start_time`, another rack or disk can replace it, and no earlier attempt for its chunks has
  // expired.
  bool ShouldReplaceDestination(const RepairTask& task, TimePoint start_time) const;
  void RequestLinkChecks(const RepairTask& task);

  // Ends the task with the result of `execution`, which must wait for `job`. Cancels the job once a
  // restart is faster, and then omits the outcomes that the cancellation causes. Concurrent copies
  // are due together, so a late one delays the repair; it gets the rate that the others release.
  Task<> SuperviseJob(RepairTask& task, LogIndex task_id, RemoteRepairJob& job,
                      Task<OutcomesByChunk> execution, TimePoint expiry_time);

  Task<> CopyReplicas(RepairTask task);
  proto::ClusterCommand BuildStartCommand(const RepairTask& task) const;
  // Logs the outcomes and ends the task.
  Task<> FinishCopies(const RepairTask& task, LogIndex task_id, OutcomesByChunk outcomes);

  Task<> TrimReplicas(RepairTask task);

  // True if the logged `task` has the form and the priority of a concurrent copy.
  bool MayBelongToPlan(const RepairTask& task) const;
  // Charges the logged tasks that no coroutine of this term runs, and resumes them.
  void AdoptLoggedTasks();
  Task<> ResumeCopies(LogIndex task_id, RepairTask task, Duration timeout);

  LeaderContext& context_;
  const Dependencies dependencies_;
  RateHandover handover_;
  ConditionVariable change_;
  bool is_pass_requested_ = true;
  size_t running_task_count_ = 0;
  // Those tasks whose chunks lack a rack.
  size_t running_repair_count_ = 0;
  uint64_t running_byte_count_ = 0;
  // The bytes per second with which each running rebuild has started.
  absl::btree_map<ChunkId, uint64_t> rebuild_rates_;
  TimePoint latest_nominal_end_time_;
  // The nominal end of the concurrent copies, or the start of their preemption.
  TimePoint plan_end_time_;
  // No pass starts before this time.
  TimePoint preemption_end_time_;
  bool has_preempted_plan_ = false;
  bool is_rebuild_waiting_ = false;
  absl::btree_set<LogIndex> owned_task_ids_;
  // A task of this term up to this index is in `owned_task_ids_` unless its proposal seemed to
  // fail.
  LogIndex settled_log_index_ = 0;
};

}  // namespace rackfs
