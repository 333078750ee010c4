#include "master/control/repair/repair_dispatcher.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/metrics.h"

namespace rackfs {
namespace {

constexpr size_t kSearchesPerSlice = 32;
constexpr Duration kIdlePassInterval = 250ms;
constexpr Duration kAdoptionInterval = 5s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kLossPollInterval = 10ms;
constexpr Duration kSupervisionInterval = 500ms;
constexpr Duration kRaiseInterval = 50ms;
// Link checks are outside the cap, and a slow link has under a quarter of the rate. A copy that
// loses packets is less late, and a destination reports its late fetches itself.
constexpr int kLinkCheckDelayFactor = 4;
// A copy of a plan never exceeds its rate, so each stall delays its end. Its progress is checked
// at these intervals, and it gets up to half of its rate more.
constexpr int kProgressIntervalCount = 8;
constexpr Duration kMinProgressInterval = 3s;
constexpr uint64_t kMaxRecoveryRateDivisor = 2;
constexpr uint64_t kMinRecoveryRateDivisor = 32;
// Lets every task of a plan be checked and cancelled.
constexpr Duration kPreemptionTime = 2 * kSupervisionInterval;

// A restart discards the progress of a task, and its successor may have to wait for bandwidth.
constexpr double kMinRestartSpeedup = 2;

// Lets a copy from a source that is slow, but keeps delivering, reach its end.
constexpr uint32_t kMaxTimeoutDoublingCount = 4;

Duration GetTaskTimeout(const RepairTask& task) {
  // A destination that has a file of the chunk reads the copy back.
  const RepairRequest& request = task.request;
  const bool may_replace =
      request.needs_all_sources || task.destination == request.in_place_destination;
  return GetTransferTimeout(task.byte_count * (may_replace ? 2 : 1), task.chunk_ids.size(),
                            task.bytes_per_second) *
         (1 << std::min(request.expiry_count, kMaxTimeoutDoublingCount));
}

// A task that needs more than this time to end would be much faster at the full rate.
double GetMinRestartSeconds(const RepairTask& task) {
  return kMinRestartSpeedup * static_cast<double>(task.byte_count) / GetMinCapacity(task.resources);
}

// A chunkserver stops early enough for its reply to arrive in time.
TimePoint ComputeExpiryTime(TimePoint start_time, Duration timeout) {
  return start_time + timeout * 7 / 8;
}

}  // namespace

RepairDispatcher::RepairDispatcher(LeaderContext& context, Dependencies dependencies)
    : context_(context),
      dependencies_(dependencies),
      handover_(context.runtime, dependencies.budget, {}, [this] { RequestPass(); }),
      change_(context.runtime) {}

Task<> RepairDispatcher::Run() {
  settled_log_index_ = context_.master.GetLog().GetAppliedIndex();
  for (TimePoint adoption_time = context_.GetTime(); context_.IsActive();) {
    if (context_.GetTime() >= adoption_time) {
      AdoptLoggedTasks();
      adoption_time = context_.GetTime() + kAdoptionInterval;
    }
    // A last replica would otherwise start at the rate of the first cancelled copy.
    if (!co_await context_.Sleep(preemption_end_time_ - context_.GetTime())) break;
    is_pass_requested_ = false;
    if (context_.AllowsChanges() && co_await WaitForRelatedLosses()) co_await RunPass();
    if (!is_pass_requested_) co_await change_.Wait(context_.GetTime() + kIdlePassInterval);
  }
}

void RepairDispatcher::RequestPass() {
  is_pass_requested_ = true;
  change_.NotifyOne();
}

Task<> RepairDispatcher::RunCopyTask(RepairTask task) {
  BeginTask(task);
  co_await CopyReplicas(std::move(task));
}

Duration RepairDispatcher::GetRemainingTime() const {
  Duration running_time = std::max<Duration>(latest_nominal_end_time_ - context_.GetTime(), 1s);
  double rebuild_rate = 0;
  for (const auto& [chunk_id, rate] : rebuild_rates_) rebuild_rate += static_cast<double>(rate);
  if (rebuild_rate > 0) {
    const int64_t input_bytes =
        dependencies_.tracker.GetStripeOutages().GetRebuildBytes().input_bytes;
    running_time = std::max<Duration>(running_time,
                                      FromSeconds(static_cast<double>(input_bytes) / rebuild_rate));
  }
  return dependencies_.scheduler.GetRemainingTime() + (running_task_count_ > 0 ? running_time : 0s);
}

Task<bool> RepairDispatcher::WaitForRelatedLosses() {
  const TimePoint deadline = context_.GetTime() + ServerMonitor::kDeathSpread;
  while (running_repair_count_ == 0 && dependencies_.scheduler.MayPlanCopies() &&
         (dependencies_.monitor.IsDeathPending() || dependencies_.tracker.HasUrgentWork()) &&
         context_.GetTime() < deadline) {
    if (!co_await context_.Sleep(kLossPollInterval)) co_return false;
  }
  co_return context_.AllowsChanges();
}

Task<> RepairDispatcher::RunPass() {
  RepairScheduler& scheduler = dependencies_.scheduler;
  const std::vector<RackIndex> racks = scheduler.StartPass(context_.GetTime(), GetRateFractions());
  const TimePoint end_time = context_.GetTime() + RepairScheduler::GetPassInterval(racks.size());
  // Ordinary tasks follow a preemption, so that repeated ones cannot prevent all progress.
  if (!std::exchange(has_preempted_plan_, false) && running_repair_count_ == 0) {
    plan_end_time_ = context_.GetTime();
    for (RepairTask& task : scheduler.CreateConcurrentTasks()) {
      plan_end_time_ = std::max(plan_end_time_, context_.GetTime() + task.GetNominalDuration());
      BeginTask(task);
      context_.Spawn(CopyReplicas(std::move(task)));
    }
  }
  size_t search_count = 0;
  for (auto rack = racks.begin(); rack != racks.end();) {
    if (std::optional<RepairTask> task = scheduler.CreateTask(*rack)) {
      BeginTask(*task);
      const bool is_copy = task->destination.has_value();
      context_.Spawn(is_copy ? CopyReplicas(*std::move(task)) : TrimReplicas(*std::move(task)));
    } else {
      ++rack;
    }
    if (++search_count % kSearchesPerSlice == 0 && !co_await context_.EndSlice()) co_return;
  }
  co_await context_.Sleep(end_time - context_.GetTime());
}

RepairScheduler::RateFractions RepairDispatcher::GetRateFractions() const {
  const proto::BackgroundPolicy& policy = context_.GetState().GetBackgroundPolicy();
  const double repair = GetRateFraction(policy.has_repair_rate(), policy.repair_rate());
  // These attempts mostly time out, and would keep the whole rate of a destination until then.
  const double lost_chunk = repair / 2;
  if (dependencies_.monitor.IsRepairHeld()) return {repair, 0, 0, 0, 0, lost_chunk};
  const double move = GetRateFraction(policy.has_rebalance_rate(), policy.rebalance_rate());
  if (is_rebuild_waiting_) return {repair, repair, move, 0, 0, 0};
  return {repair, repair, move, move, move, lost_chunk};
}

void RepairDispatcher::BeginTask(const RepairTask& task) {
  ++running_task_count_;
  if (task.request.priority <= RepairPriority::kRepair) ++running_repair_count_;
  if (task.stripe == nullptr) running_byte_count_ += task.byte_count;
  if (task.stripe != nullptr) rebuild_rates_[task.chunk_ids.front()] = task.bytes_per_second;
  latest_nominal_end_time_ =
      std::max(latest_nominal_end_time_, context_.GetTime() + task.GetNominalDuration());
  for (const ChunkId chunk_id : task.chunk_ids) dependencies_.tracker.BeginTask(chunk_id);
}

void RepairDispatcher::EndTask(const RepairTask& task, const OutcomesByChunk& outcomes) {
  --running_task_count_;
  if (task.request.priority <= RepairPriority::kRepair) --running_repair_count_;
  if (task.stripe == nullptr) running_byte_count_ -= task.byte_count;
  if (task.stripe != nullptr) rebuild_rates_.erase(task.chunk_ids.front());
  if (!context_.IsActive()) return;
  for (const ChunkId chunk_id : task.chunk_ids) {
    const auto outcome = outcomes.find(chunk_id);
    dependencies_.tracker.EndTask(
        chunk_id, outcome == outcomes.end() ? std::nullopt : std::optional(outcome->second), task);
  }
}

bool RepairDispatcher::IsRestartFaster(const RepairTask& task, TimePoint end_time) const {
  if (!context_.IsActive()) return false;
  const double min_seconds = GetMinRestartSeconds(task);
  const double remaining_seconds = ToSeconds(end_time - context_.GetTime());
  if (remaining_seconds <= min_seconds) return false;
  const RepairScheduler::RateFractions fractions = GetRateFractions();
  return std::ranges::any_of(task.chunk_ids, [&](ChunkId chunk_id) {
    // The tracker plans no rebuilds, so it has no priority for them.
    const std::optional<RepairPriority> priority =
        task.stripe != nullptr ? task.request.priority
                               : dependencies_.tracker.FindPriority(chunk_id);
    if (!priority) return false;
    const double fraction = fractions[static_cast<size_t>(*priority)];
    const bool has_lost_rack =
        *priority <= RepairPriority::kRepair && task.request.priority > RepairPriority::kRepair;
    return (has_lost_rack || fraction > task.rate_fraction) &&
           fraction * remaining_seconds > min_seconds;
  });
}

bool RepairDispatcher::CheckPreemption(const RepairTask& task, TimePoint end_time) {
  const TimePoint now = context_.GetTime();
  if (now >= std::max(plan_end_time_, preemption_end_time_) || !context_.IsActive() ||
      ToSeconds(end_time - now) <= GetMinRestartSeconds(task)) {
    return false;
  }
  const bool has_last_replica = std::ranges::any_of(task.chunk_ids, [&](ChunkId chunk_id) {
    return dependencies_.tracker.FindPriority(chunk_id) == RepairPriority::kLastReplica;
  });
  if (!task.is_concurrent && !task.may_be_concurrent && !has_last_replica) return false;
  if (now < plan_end_time_ && (has_last_replica || dependencies_.scheduler.HasLastReplica())) {
    plan_end_time_ = now;
    preemption_end_time_ = now + kPreemptionTime;
    has_preempted_plan_ = true;
  }
  return now < preemption_end_time_;
}

uint64_t RepairDispatcher::GetFreeRate(const RepairTask& task, uint64_t max_rate) const {
  const double fraction = GetRateFractions()[static_cast<size_t>(task.request.priority)];
  return std::min(dependencies_.budget.GetAvailableRate(task.resources, fraction), max_rate);
}

Task<> RepairDispatcher::RaiseRate(RepairTask& task, RemoteRepairJob& job, uint64_t added_rate) {
  dependencies_.budget.ReleaseRate(task.resources, task.bytes_per_second);
  task.bytes_per_second += added_rate;
  dependencies_.budget.ReserveRate(task.resources, task.bytes_per_second);
  co_await job.SendRate();
}

Task<> RepairDispatcher::RecoverLostTime(RepairTask& task, RemoteRepairJob& job, TimePoint end_time,
                                         uint64_t max_rate) {
  const uint64_t min_added_rate = task.bytes_per_second / kMinRecoveryRateDivisor + 1;
  const auto get_free_rate = [&] {
    if (job.IsEnding() || !context_.IsActive()) return uint64_t{0};
    return GetFreeRate(task, max_rate - std::min(max_rate, task.bytes_per_second));
  };
  if (get_free_rate() < min_added_rate) co_return;
  const auto remaining_bytes = static_cast<double>(co_await job.FetchRemainingBytes());
  const double remaining_seconds =
      ToSeconds(std::max(end_time - context_.GetTime(), kSupervisionInterval));
  const auto needed_rate = static_cast<uint64_t>(remaining_bytes / remaining_seconds);
  const uint64_t added_rate =
      std::min(get_free_rate(), needed_rate - std::min(needed_rate, task.bytes_per_second));
  if (added_rate >= min_added_rate) co_await RaiseRate(task, job, added_rate);
}

bool RepairDispatcher::IsBlockedByDestination(const RepairTask& task) const {
  if (!context_.IsActive() ||
      context_.GetCatalog().GetDisk(*task.destination).condition == DiskCondition::kHealthy) {
    return false;
  }
  // The task may have made no progress, and its timeout is a multiple of its nominal duration.
  return IsRestartFaster(task, context_.GetTime() + task.GetNominalDuration()) ||
         (task.is_concurrent && kMinRestartSpeedup * static_cast<double>(task.bytes_per_second) <
                                    GetMinCapacity(task.resources));
}

bool RepairDispatcher::ShouldReplaceDestination(const RepairTask& task,
                                                TimePoint start_time) const {
  // Later attempts wait, so that a copy also ends if every disk stalls during each attempt.
  if (!context_.IsActive() || task.request.expiry_count > 0) return false;
  const DiskCatalog& catalog = context_.GetCatalog();
  return (catalog.GetDisk(*task.destination).is_unhealthy ||
          dependencies_.monitor.HasBecomeSlow(*task.destination, start_time)) &&
         catalog.HasDestination(task.request.kept_disks);
}

void RepairDispatcher::RequestLinkChecks(const RepairTask& task) {
  if (!context_.IsActive()) return;
  DiskList disks = task.sources;
  disks.push_back(*task.destination);
  dependencies_.monitor.GetLinkChecker().RequestChecks(disks);
}

Task<> RepairDispatcher::SuperviseJob(RepairTask& task, LogIndex task_id, RemoteRepairJob& job,
                                      Task<OutcomesByChunk> execution, TimePoint expiry_time) {
  const TimePoint start_time = context_.GetTime();
  const TimePoint end_time = start_time + task.GetNominalDuration();
  const TimePoint link_check_time =
      start_time + kLinkCheckDelayFactor * task.GetNominalDuration() + kSupervisionInterval;
  const Duration progress_interval =
      std::max(task.GetNominalDuration() / kProgressIntervalCount, kMinProgressInterval);
  TimePoint progress_check_time = start_time + progress_interval;
  const uint64_t max_recovery_rate =
      task.bytes_per_second + task.bytes_per_second / kMaxRecoveryRateDivisor;
  const Promise<OutcomesByChunk> promise = StartTask(context_.runtime, std::move(execution));
  bool is_cancelled = false;
  std::optional<OutcomesByChunk> outcomes;
  while (true) {
    const TimePoint now = context_.GetTime();
    TimePoint check_time = now + kSupervisionInterval;
    if (task.is_concurrent) check_time = std::clamp(end_time, now + kRaiseInterval, check_time);
    outcomes = co_await promise.TakeValue(check_time);
    if (outcomes) break;
    if (context_.GetTime() >= link_check_time) RequestLinkChecks(task);
    task.has_expired = ShouldReplaceDestination(task, start_time);
    if (task.has_expired || IsBlockedByDestination(task)) {
      if (dependencies_.monitor.HasBecomeSlow(*task.destination, start_time)) job.AbandonJob();
      // The cancellation may fail, so the chunks do not wait for it. The rates do.
      co_await FinishCopies(task, task_id, FillOutcomes(task, proto::REPLICA_OUTCOME_RETRY));
      while (!co_await promise.TakeValue(context_.GetTime() + kSupervisionInterval)) {
        if (context_.IsActive()) co_await job.CancelJob();
      }
      co_return;
    }
    if (task.is_concurrent && context_.GetTime() >= progress_check_time &&
        context_.GetTime() + progress_interval / 2 < end_time && !is_cancelled) {
      progress_check_time += progress_interval;
      co_await RecoverLostTime(task, job, end_time, max_recovery_rate);
    } else if (task.is_concurrent && context_.GetTime() >= end_time && !job.IsEnding() &&
               context_.IsActive()) {
      // At most doubling it leaves some of the free rate to the other late tasks.
      const uint64_t added_rate = GetFreeRate(task, task.bytes_per_second);
      if (added_rate >= task.bytes_per_second / 4) co_await RaiseRate(task, job, added_rate);
    }
    if (!CheckPreemption(task, end_time) && !IsRestartFaster(task, end_time)) continue;
    is_cancelled = true;
    co_await job.CancelJob();
  }
  absl::erase_if(*outcomes, [&](const auto& entry) {
    return is_cancelled && entry.second == proto::REPLICA_OUTCOME_RETRY;
  });
  if (std::ranges::count(std::views::values(*outcomes), proto::REPLICA_OUTCOME_RETRY) > 0)
    RequestLinkChecks(task);
  for (const auto& [chunk_id, file_bytes] : job.GetExceedingFileSizes()) {
    if (context_.IsActive()) dependencies_.tracker.RecordFileBytes(chunk_id, file_bytes);
    outcomes->erase(chunk_id);
  }
  task.has_expired = context_.GetTime() >= expiry_time;
  co_await FinishCopies(task, task_id, *std::move(outcomes));
}

Task<> RepairDispatcher::CopyReplicas(RepairTask task) {
  SizesByChunk copy_sizes;
  for (const ChunkId chunk_id : task.chunk_ids) {
    copy_sizes[chunk_id] = dependencies_.tracker.GetCopyBytes(chunk_id);
  }
  const absl::StatusOr<LogIndex> task_id = co_await context_.Propose(BuildStartCommand(task));
  if (!task_id.ok()) {
    co_await context_.Sleep(kRetryInterval);
    handover_.ReleasePlannedRate(task);
    EndTask(task, {});
    co_return;
  }
  owned_task_ids_.insert(*task_id);
  if (!co_await handover_.ActivateRate(task)) {
    co_await FinishCopies(task, *task_id, {});
    co_return;
  }
  RemoteRepairJob job(context_, handover_, task, *task_id, GetTaskTimeout(task));
  co_await SuperviseJob(task, *task_id, job, job.StartJob(std::move(copy_sizes)),
                        ComputeExpiryTime(context_.GetTime(), GetTaskTimeout(task)));
}

proto::ClusterCommand RepairDispatcher::BuildStartCommand(const RepairTask& task) const {
  proto::ClusterCommand command;
  proto::StartRepair& start = *command.mutable_start_repair();
  start.set_disk_id(context_.GetDiskId(*task.destination));
  start.mutable_chunk_ids()->Add(task.chunk_ids.begin(), task.chunk_ids.end());
  for (const DiskIndex source : task.sources) start.add_source_disk_ids(context_.GetDiskId(source));
  if (task.stripe != nullptr) {
    // A later leader reserves the rate on each logged source.
    for (const proto::StripeLayout::Member& member : task.stripe->members()) {
      for (const auto& source : member.sources()) start.add_source_disk_ids(source.disk_id());
    }
  }
  start.set_bytes_per_second(task.bytes_per_second);
  start.set_timeout_ms(ToMilliseconds(GetTaskTimeout(task)));
  return command;
}

Task<> RepairDispatcher::FinishCopies(const RepairTask& task, LogIndex task_id,
                                      OutcomesByChunk outcomes) {
  proto::ClusterCommand command;
  proto::FinishRepair& finish = *command.mutable_finish_repair();
  finish.set_task_id(task_id);
  for (const auto& [chunk_id, outcome] : outcomes) {
    if (outcome == proto::REPLICA_OUTCOME_OK) finish.add_repaired_chunk_ids(chunk_id);
    if (outcome == proto::REPLICA_OUTCOME_PARTIAL) finish.add_partial_chunk_ids(chunk_id);
  }
  while (!(co_await context_.Propose(command)).ok()) {
    if (!co_await context_.Sleep(kRetryInterval)) co_return;
  }
  owned_task_ids_.erase(task_id);
  static auto& copies = GetCounter("rackfs_master_copied_replicas_total",
                                   "Replicas created by repair, drain and rebalancing");
  static auto& failures =
      GetCounter("rackfs_master_failed_copies_total", "Attempts to create a replica that failed");
  copies.Increment(finish.repaired_chunk_ids_size());
  failures.Increment(std::ssize(outcomes) - finish.repaired_chunk_ids_size());
  for (const ChunkId chunk_id : finish.repaired_chunk_ids()) {
    dependencies_.checker.RecordRepair(*task.destination, chunk_id);
  }
  EndTask(task, outcomes);
}

Task<> RepairDispatcher::TrimReplicas(RepairTask task) {
  if (!co_await handover_.ActivateRate(task)) {
    EndTask(task, {});
    co_return;
  }
  std::vector<Task<absl::StatusOr<OutcomesByChunk>>> verifications;
  for (const DiskIndex disk : task.sources) {
    verifications.push_back(
        dependencies_.checker.VerifyReplicas(disk, task.chunk_ids, task.bytes_per_second));
  }
  const TimePoint end_time = context_.GetTime() + task.GetNominalDuration();
  const TimePoint expiry_time = ComputeExpiryTime(
      context_.GetTime(),
      GetTransferTimeout(task.byte_count, task.chunk_ids.size(), task.bytes_per_second));
  const auto promise =
      StartTask(context_.runtime, WaitForAll(context_.runtime, std::move(verifications)));
  std::optional<std::vector<absl::StatusOr<OutcomesByChunk>>> results;
  while (!(results = co_await promise.TakeValue(context_.GetTime() + kSupervisionInterval))) {
    if (!IsRestartFaster(task, end_time)) continue;
    // A verification changes nothing, so its chunks need not wait for its end.
    EndTask(task, {});
    co_await promise.TakeValue();
    handover_.ReleaseRates(task);
    co_return;
  }
  handover_.ReleaseRates(task);
  task.has_expired = context_.GetTime() >= expiry_time;

  OutcomesByChunk outcomes = FillOutcomes(task, proto::REPLICA_OUTCOME_RETRY);
  proto::ClusterCommand command;
  for (const ChunkId chunk_id : task.chunk_ids) {
    const bool is_verified = std::ranges::all_of(*results, [&](const auto& result) {
      return result.ok() && result->contains(chunk_id) &&
             result->at(chunk_id) == proto::REPLICA_OUTCOME_OK;
    });
    if (!is_verified || !context_.IsActive()) continue;
    if (!task.request.trimmed_disks.empty() &&
        !dependencies_.tracker.ReserveTrim(chunk_id, task.request.sources)) {
      outcomes.erase(chunk_id);
      continue;
    }
    outcomes[chunk_id] = proto::REPLICA_OUTCOME_OK;
    for (const DiskIndex trimmed_disk : task.request.trimmed_disks) {
      proto::TrimReplicas::Item& item = *command.mutable_trim_replicas()->add_items();
      item.set_chunk_id(chunk_id);
      item.set_disk_id(context_.GetDiskId(trimmed_disk));
      for (const DiskIndex disk : task.sources)
        item.add_verified_disk_ids(context_.GetDiskId(disk));
    }
  }
  if (command.has_trim_replicas() && !(co_await context_.Propose(std::move(command))).ok()) {
    outcomes = FillOutcomes(task, proto::REPLICA_OUTCOME_RETRY);
  }
  EndTask(task, outcomes);
}

bool RepairDispatcher::MayBelongToPlan(const RepairTask& task) const {
  if (task.chunk_ids.size() != 1 || task.sources.size() != 1 ||
      GetRateFractions()[static_cast<size_t>(RepairPriority::kRepair)] < 1) {
    return false;
  }
  const std::optional<RepairPriority> priority =
      dependencies_.tracker.FindPriority(task.chunk_ids.front());
  return priority && *priority <= RepairPriority::kRepair;
}

void RepairDispatcher::AdoptLoggedTasks() {
  const ServerTable& servers = context_.GetServers();
  for (const auto& [task_id, logged_task] : context_.GetState().GetRepairTasks()) {
    if (task_id > settled_log_index_ || !owned_task_ids_.insert(task_id).second) continue;
    RepairTask task = {
        .destination = servers.FindDisk(logged_task.disk_id()),
        .chunk_ids = {logged_task.chunk_ids().begin(), logged_task.chunk_ids().end()},
        .bytes_per_second = logged_task.bytes_per_second()};
    for (const DiskId disk_id : logged_task.source_disk_ids()) {
      if (const auto source = servers.FindDisk(disk_id)) task.sources.push_back(*source);
    }
    task.resources = dependencies_.budget.ListResources(task.sources, task.destination);
    for (const ChunkId chunk_id : task.chunk_ids) {
      const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
      task.byte_count += record == nullptr ? 0 : record->length;
    }
    task.rate_fraction = RepairScheduler::EstimateRateFraction(task, GetRateFractions());
    task.may_be_concurrent = MayBelongToPlan(task);
    if (task.may_be_concurrent) {
      plan_end_time_ = std::max(plan_end_time_, context_.GetTime() + task.GetNominalDuration());
    }
    dependencies_.budget.ReserveRate(task.resources, task.bytes_per_second);
    BeginTask(task);
    context_.Spawn(ResumeCopies(task_id, std::move(task),
                                std::chrono::milliseconds(logged_task.timeout_ms())));
  }
  settled_log_index_ = context_.master.GetLog().GetAppliedIndex();
}

Task<> RepairDispatcher::ResumeCopies(LogIndex task_id, RepairTask task, Duration timeout) {
  RemoteRepairJob job(context_, handover_, task, task_id, timeout);
  // Spreads the requests of a new leader that inherits thousands of tasks.
  co_await context_.Sleep(Duration(context_.runtime.GetRandomBelow(running_task_count_) * 100us));
  co_await SuperviseJob(task, task_id, job, job.ResumeJob(), kNoDeadline);
}

}  // namespace rackfs
