#include "simulation/harness/simulation.h"

#include <algorithm>
#include <map>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/crc32c.h"
#include "common/status.h"
#include "runtime/synchronization.h"
#include "simulation/harness/invariant_checker.h"
#include "simulation/harness/lasting_faults.h"
#include "simulation/harness/margin_checker.h"
#include "simulation/harness/recovery_procedures.h"
#include "simulation/harness/report_checker.h"
#include "simulation/harness/simulation_log.h"
#include "simulation/harness/stripe_damage.h"

namespace rackfs {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kAuditInterval = 3s;
constexpr Duration kHealthReportDelay = 5s;
// Bounds each phase that waits for the cluster after the faults have ended.
constexpr Duration kRecoveryTimeout = 3min;
// Bounds the deletions of a disk whose slowed operation ends too late for kRecoveryTimeout.
constexpr Duration kLateDeletionTimeout = 20s;
// Bounds the load phase of a scenario that requires a number of acknowledgements.
constexpr Duration kLoadTimeout = 1h;
// A durability audit reads whole chunks, so only some acknowledgements trigger one.
constexpr uint64_t kMinAcknowledgementsPerAudit = 5;
// Shorter than most syncs.
constexpr Duration kCommitAuditInterval = 1ms;
// Shorter than the time from a command to the next one that depends on its effect on the disks.
constexpr Duration kMarginCheckInterval = 20ms;
constexpr size_t kLastingFaultRoundCount = 3;
// Those rounds are long, and a difference between the masters persists.
constexpr Duration kLastingFaultDigestInterval = 5s;

// By path.
using FileChecksums = std::map<std::string, uint32_t>;

class Simulation {
 public:
  Simulation(const Scenario& scenario, spdlog::level::level_enum log_level)
      : scenario_(scenario),
        cluster_(scenario.seed, scenario.cluster),
        log_(world_.GetEvents(), log_level),
        context_(world_.GetEvents(), fault_record_, scenario.max_data_bytes,
                 [this] { AuditAcknowledgement(); }),
        clients_(scenario.client_count),
        injector_(
            cluster_, scenario.faults, fault_record_, clients_,
            [this](size_t index) { StartWorkers(index); },
            [this](size_t index) { StartBurst(index); }) {
    AddWorkload(CreateNamespaceWorkload(context_), scenario.namespace_weight);
    AddWorkload(
        CreateRecordWorkload(context_, scenario.record_file_count, scenario.max_record_bytes),
        scenario.record_weight);
    if (scenario.burst_size > 0) {
      record_workload_ = workloads_.back().get();
      small_file_workload_ = workloads_.emplace_back(CreateSmallFileWorkload(context_)).get();
    }
    AddWorkload(CreateAppendWorkload(context_), scenario.append_weight);
    AddWorkload(CreateTransferWorkload(context_), scenario.transfer_weight);
    AddWorkload(CreateWideFileWorkload(context_), scenario.wide_file_weight);
    AddWorkload(CreateSequentialWorkload(context_), scenario.sequential_weight);
    AddWorkload(CreateStorageClassWorkload(context_), scenario.storage_class_weight);
  }

  // The coroutines of the processes refer to the members.
  ~Simulation() { world_.KillProcesses(); }

  SimulationResult RunPhases() {
    spdlog::info("scenario: {}", FormatScenario(scenario_));
    ScheduleMasterCheck();
    if (scenario_.checks_margins) ScheduleMarginCheck();
    for (const auto phase :
         {&Simulation::CreateFiles, &Simulation::RunLoad, &Simulation::VerifyFiles,
          &Simulation::WaitForRepair, &Simulation::RunLastingFaults, &Simulation::DestroyMembers,
          &Simulation::RestoreBackups,
          scenario_.ends_with_rollback ? &Simulation::RollBackMasters : &Simulation::PurgeFiles}) {
      if (context_.GetViolation().ok()) context_.ReportViolation((this->*phase)());
    }
    return {context_.GetViolation(), world_.GetTraceHash(),
            world_.GetTime() - EventQueue::kStartTime, fault_record_.fault_count,
            context_.GetCounts()};
  }

 private:
  void AddWorkload(std::unique_ptr<Workload> workload, size_t weight) {
    if (weight == 0) return;
    weighted_workloads_.insert(weighted_workloads_.end(), weight, workload.get());
    workloads_.push_back(std::move(workload));
  }

  absl::Status CreateFiles() {
    const ClientNode client = cluster_.StartClient("setup");
    if (small_file_workload_ != nullptr)
      RETURN_IF_ERROR(RunStep(client, StartTeamClient(*client.core), "setup failed"));
    for (const auto& workload : workloads_) {
      RETURN_IF_ERROR(RunStep(client, workload->CreateFiles(*client.core), "setup failed"));
    }
    return CloseClient(client);
  }

  absl::Status RunLoad() {
    context_.SetFailuresAllowed(!scenario_.faults.kinds.empty() || scenario_.client_timeout < 60s);
    is_load_running_ = true;
    for (size_t index = 0; index < clients_.size(); ++index) StartWorkers(index);
    injector_.StartFaults();
    if (scenario_.ends_with_rollback) ScheduleSavingOfMasterDisks();
    const TimePoint end_time = world_.GetTime() + scenario_.duration;
    if (scenario_.restores_backups) {
      world_.RunFor(world_.GetRandom().GetDuration(0s, scenario_.duration));
      // Faults can prevent it, and the file is then absent or complete.
      has_older_backup_ = CreateMasterBackup(cluster_, "older").ok();
    }
    const auto is_complete = [&] {
      if (scenario_.audits_every_commit) AuditCommits();
      return world_.GetTime() >= end_time &&
             context_.GetCounts().acknowledged >= scenario_.min_acknowledged_count;
    };
    if (!RunUntil(is_complete, kLoadTimeout))
      return absl::InternalError("too few acknowledgements");
    injector_.StopFaults();
    is_load_running_ = false;
    if (!RunUntil([this] { return running_worker_count_ == 0; }, kRecoveryTimeout)) {
      return absl::InternalError("an operation did not complete after the faults ended");
    }
    context_.SetFailuresAllowed(false);
    return absl::OkStatus();
  }

  // Checks that the clients that experienced the faults can write, and reads with a new client.
  absl::Status VerifyFiles() {
    for (const ClientNode& client : clients_) {
      RETURN_IF_ERROR(RunStep(client, WriteProbeFile(client), "service did not return"));
      RETURN_IF_ERROR(CloseClient(client));
    }
    if (team_client_.core != nullptr) RETURN_IF_ERROR(CloseClient(team_client_));
    const TimePoint start_time = GetRequiredReadStartTime();
    if (start_time > world_.GetTime()) world_.RunFor(start_time - world_.GetTime());
    if (scenario_.transfer_weight > 0) RETURN_IF_ERROR(WaitForWritableRacks());
    const ClientNode client = cluster_.StartClient("verifier");
    for (const auto& workload : workloads_) {
      RETURN_IF_ERROR(RunStep(client, workload->VerifyFiles(*client.core), "verification failed"));
    }
    return CloseClient(client);
  }

  // The verification of transfers uploads files. A delayed drain or report of a full disk could
  // remove one of the three writable racks that the probes have found.
  absl::Status WaitForWritableRacks() {
    const TimePoint report_time = fault_record_.full_disk_end_time + kHealthReportDelay;
    if (report_time > world_.GetTime()) world_.RunFor(report_time - world_.GetTime());
    if (!RunUntil([this] { return fault_record_.pending_drain_count == 0; }, kRecoveryTimeout))
      return absl::InternalError("a drain was not cancelled after the faults ended");
    return absl::OkStatus();
  }

  absl::Status WaitForRepair() {
    RETURN_IF_ERROR(WaitForCondition(&InvariantChecker::CheckFullRedundancy));
    injector_.RestoreLostRack();
    RETURN_IF_ERROR(WaitForCondition(&InvariantChecker::CheckMastersCaughtUp));
    return WaitForCondition(&InvariantChecker::CheckFullRedundancy);
  }

  absl::Status RunLastingFaults() {
    if (!scenario_.checks_margins) return absl::OkStatus();
    const auto check_promises = [this](InvariantChecker& /*checker*/) {
      return margin_checker_.CheckPromisesAreMet();
    };
    const auto check_is_settled = [&](InvariantChecker& checker) {
      RETURN_IF_ERROR(check_promises(checker));
      return CheckIsEncoded(cluster_);
    };
    RETURN_IF_ERROR(WaitForCondition(check_promises));
    digest_interval_ = kLastingFaultDigestInterval;
    const absl::Cleanup reset_interval = [this] { digest_interval_ = kCheckInterval; };
    LastingFaults faults(cluster_, fault_record_, scenario_.storage_class_weight > 0);
    RETURN_IF_ERROR(faults.PrepareCluster());
    for (size_t round = 0; round < kLastingFaultRoundCount; ++round) {
      RETURN_IF_ERROR(WaitForCondition(check_is_settled));
      RETURN_IF_ERROR(faults.StartFaults());
      if (faults.IsRepairPossible() && world_.GetRandom().DrawBernoulli(0.6))
        RETURN_IF_ERROR(AddContext(WaitForCondition(check_promises), "during a lasting fault"));
      faults.EndFaults();
      world_.RunFor(kHealthReportDelay);
    }
    RETURN_IF_ERROR(WaitForCondition(check_is_settled));
    RETURN_IF_ERROR(WaitForCondition(&InvariantChecker::CheckFullRedundancy));
    return faults.VerifyFiles();
  }

  absl::Status RestoreBackups() {
    if (!scenario_.restores_backups) return absl::OkStatus();
    ASSIGN_OR_RETURN(const FileChecksums expected_checksums, ReadAllFiles());
    RETURN_IF_ERROR(CreateMasterBackup(cluster_, "latest"));
    is_history_replaced_ = true;
    if (has_older_backup_) RETURN_IF_ERROR(RestoreAndAccept("older"));
    RETURN_IF_ERROR(RestoreAndAccept("latest"));
    ASSIGN_OR_RETURN(const FileChecksums checksums, ReadAllFiles());
    if (checksums != expected_checksums) return absl::InternalError("the restored files differ");
    checker_.ForgetAppliedIndex();
    RETURN_IF_ERROR(WaitForCondition(&InvariantChecker::CheckFullRedundancy));
    return DestroyMembers();
  }

  // Fewer destroyed members than the parity must be readable at once, and as many must be rebuilt.
  absl::Status DestroyMembers() {
    if (!scenario_.destroys_members) return absl::OkStatus();
    ASSIGN_OR_RETURN(const FileChecksums expected_checksums, ReadAllFiles());
    const auto check_is_protected = [this](InvariantChecker& checker) {
      RETURN_IF_ERROR(CheckIsEncoded(cluster_));
      return checker.CheckFullRedundancy();
    };
    RETURN_IF_ERROR(WaitForCondition(check_is_protected));
    SeededRandom& random = world_.GetRandom();
    const bool is_readable = DestroyRandomMembers(cluster_);
    if (random.DrawBernoulli(0.5)) {
      world_.RunFor(random.GetDuration(0s, 5s));
      if (ServerNode* leader = cluster_.FindLeader()) {
        leader->host->CutPower();
        cluster_.StartNode(*leader);
      }
    }
    if (!is_readable) RETURN_IF_ERROR(WaitForCondition(&InvariantChecker::CheckFullRedundancy));
    ASSIGN_OR_RETURN(const FileChecksums checksums, ReadAllFiles());
    if (checksums != expected_checksums) return absl::InternalError("the decoded files differ");
    return WaitForCondition(check_is_protected);
  }

  absl::StatusOr<FileChecksums> ReadAllFiles() {
    const ClientNode client = cluster_.StartClient("verifier");
    FileChecksums checksums;
    RETURN_IF_ERROR(RunStep(client, ReadTree(*client.core, "/", checksums), "reading failed"));
    RETURN_IF_ERROR(CloseClient(client));
    return checksums;
  }

  // `checksums` must outlive the call.
  static Task<absl::Status> ReadTree(ClientCore& client, std::string directory,
                                     FileChecksums& checksums) {
    for (std::optional<std::string> start_after = ""; start_after;) {
      const ListOptions options{.start_after = *start_after};
      CO_ASSIGN_OR_RETURN(const ListPage page, co_await client.ListDirectory(directory, options));
      for (const FileInfo& entry : page.entries) {
        const std::string path = directory + entry.name;
        if (entry.is_directory) {
          CO_RETURN_IF_ERROR(co_await ReadTree(client, path + "/", checksums));
          continue;
        }
        CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await client.ReadFile(path));
        checksums[path] = ComputeCrc32c(bytes.GetView());
      }
      start_after = page.next_start_after;
    }
    co_return absl::OkStatus();
  }

  absl::Status RestoreAndAccept(const std::string& backup_name) {
    RETURN_IF_ERROR(RestoreMasterBackup(cluster_, backup_name));
    world_.RunFor(10s);
    const ClientNode client = cluster_.StartClient("verifier");
    proto::AdministrationRequest request;
    request.mutable_accept_restore()->set_discards_later_backup(backup_name == "older");
    RETURN_IF_ERROR(client.RunTask(client.core->AdministerCluster(request)).status());
    world_.RunFor(30s);
    return CloseClient(client);
  }

  absl::Status PurgeFiles() {
    const ClientNode client = cluster_.StartClient("verifier");
    RETURN_IF_ERROR(RunStep(client, PurgeAllFiles(*client.core), "purge failed"));
    RETURN_IF_ERROR(CloseClient(client));
    // The replicas of a lost history wait for a new backup and for the lifetime of the trash.
    if (is_history_replaced_) return absl::OkStatus();
    const TimePoint deadline = world_.GetTime() + kRecoveryTimeout;
    RETURN_IF_ERROR(WaitForCondition([&](InvariantChecker& checker) {
      return checker.CheckDisksAreEmpty(deadline - kLateDeletionTimeout);
    }));
    return WaitForCondition(
        [](InvariantChecker& checker) { return checker.CheckDisksAreEmpty(); },
        std::max(deadline, GetSlowdownEndTime() + kLateDeletionTimeout) - world_.GetTime());
  }

  void ScheduleSavingOfMasterDisks() {
    world_.GetEvents().ScheduleAfter(
        world_.GetRandom().GetDuration(0s, scenario_.duration), [this] {
          for (ServerNode& node : cluster_.GetNodes()) {
            if (node.is_master) master_images_.emplace_back(&node, node.disks.front()->SaveImage());
          }
        });
  }

  // Until an operator accepts it, an old state must not change any replica of the newest one.
  absl::Status RollBackMasters() {
    is_history_replaced_ = true;
    checker_.SaveCurrentState();
    SeededRandom& random = world_.GetRandom();
    const bool cuts_cluster_power = random.DrawBernoulli(0.5);
    for (ServerNode& node : cluster_.GetNodes()) {
      if (!node.is_master && !cuts_cluster_power) continue;
      node.host->CutPower();
      world_.GetEvents().ScheduleAfter(random.GetDuration(0s, 10s),
                                       [this, &node] { cluster_.StartNode(node); });
    }
    for (const auto& [node, image] : master_images_) node->disks.front()->RestoreImage(image);
    world_.RunFor(1min);
    return checker_.CheckSavedStateIsIntact();
  }

  // Retries for a minute, because the timeout of `client` may be shorter than the recovery, and the
  // masters refuse writes at once until they learn that a disk has space again.
  Task<absl::Status> WriteProbeFile(ClientNode client) {
    Runtime& runtime = client.process->GetRuntime();
    const std::string& name = client.process->GetHost().GetName();
    const TimePoint deadline = std::max(runtime.GetTime() + 1min, GetRequiredSyncEndTime());
    const PublishOptions target{
        .path = "/probes/" + name, .overwrite = true, .create_parents = true};
    while (true) {
      const absl::Status status =
          (co_await client.core->WriteFile(target, Buffer::CopyFrom(name))).status();
      const bool is_transient =
          context_.IsExpectedRefusal(status) || GetReason(status) == ErrorReason::kOutcomeUnknown;
      if (!is_transient || runtime.GetTime() >= deadline) co_return status;
      co_await runtime.Sleep(100ms);
    }
  }

  // Returns the end of the chunkservers' last slowed operation.
  TimePoint GetSlowdownEndTime() {
    TimePoint end_time;
    for (const ServerNode& node : cluster_.GetNodes()) {
      if (node.is_master) continue;
      for (const SimulatedDisk* disk : node.disks)
        end_time = std::max(end_time, disk->GetSlowedOperationEndTime());
    }
    return end_time;
  }

  // A slowed operation outlasts its fault. Reads may fail while three racks are lost, damaged or in
  // such an operation, and until the masters have heard of its end.
  TimePoint GetRequiredReadStartTime() {
    std::map<std::string, TimePoint> rack_end_times;
    for (const ServerNode& node : cluster_.GetNodes()) {
      if (node.is_master) continue;
      TimePoint& end_time = rack_end_times[node.host->GetRack()];
      if (fault_record_.lost_servers.contains(node.GetName()) ||
          fault_record_.damaged_servers.contains(node.GetName())) {
        end_time = kNoDeadline;
      }
      for (const SimulatedDisk* disk : node.disks) {
        end_time = std::max(end_time, disk->GetSlowedOperationEndTime());
      }
    }
    const std::vector<TimePoint> end_times = SortEndTimes(rack_end_times);
    return std::min(GetSlowdownEndTime(), end_times.at(end_times.size() - kReplicaCount)) +
           kHealthReportDelay;
  }

  // Writes must be refused until three racks have a disk that is not in a slowed operation.
  TimePoint GetRequiredSyncEndTime() {
    std::map<std::string, TimePoint> rack_end_times;
    for (const ServerNode& node : cluster_.GetNodes()) {
      if (node.is_master || fault_record_.lost_servers.contains(node.GetName())) continue;
      TimePoint& end_time =
          rack_end_times.try_emplace(node.host->GetRack(), kNoDeadline).first->second;
      for (const SimulatedDisk* disk : node.disks)
        end_time = std::min(end_time, disk->GetSlowedOperationEndTime());
    }
    return SortEndTimes(rack_end_times).at(kReplicaCount - 1) + kHealthReportDelay;
  }

  static std::vector<TimePoint> SortEndTimes(
      const std::map<std::string, TimePoint>& rack_end_times) {
    std::vector<TimePoint> end_times;
    end_times.reserve(rack_end_times.size());
    for (const auto& [rack, end_time] : rack_end_times) end_times.push_back(end_time);
    std::ranges::sort(end_times);
    return end_times;
  }

  // The directory of a team cannot be removed.
  static Task<absl::Status> RemoveEntries(ClientCore& client, std::string directory) {
    CO_ASSIGN_OR_RETURN(const ListPage page, co_await client.ListDirectory(directory));
    for (const FileInfo& entry : page.entries) {
      const std::string path = directory + entry.name;
      auto removal = entry.name == kSmallFileTeam ? RemoveEntries(client, path + "/")
                                                  : client.Remove(path, {.recursive = true});
      CO_RETURN_IF_ERROR(co_await removal);
    }
    co_return absl::OkStatus();
  }

  static Task<absl::Status> PurgeAllFiles(ClientCore& client) {
    CO_RETURN_IF_ERROR(co_await RemoveEntries(client, "/"));
    co_return (co_await client.PurgeTrash("/")).status();
  }

  // A session that fails to close expires instead, so only the completion is checked.
  absl::Status CloseClient(const ClientNode& client) {
    const Promise<absl::Status> result =
        StartTask(client.process->GetRuntime(), client.core->Close());
    if (!RunUntil([&] { return result.IsSet(); }, 10s))
      return absl::InternalError("Close() did not complete");
    client.process->Kill();
    return absl::OkStatus();
  }

  void StartWorkers(size_t client_index) {
    const ClientNode& client = clients_[client_index] =
        cluster_.StartClient(absl::StrFormat("client%d", client_index), scenario_.client_timeout);
    for (size_t index = 0; index < scenario_.workers_per_client; ++index) {
      client.process->GetRuntime().Spawn(RunWorker(client));
    }
  }

  // Two teams take part, so that the servers queue their requests separately.
  void StartBurst(size_t client_index) {
    for (size_t index = 0; index < scenario_.burst_size && is_load_running_; ++index) {
      const bool is_record = world_.GetRandom().DrawBernoulli(0.5);
      const ClientNode& client = is_record ? clients_[client_index] : team_client_;
      client.process->GetRuntime().Spawn(
          RunBurstOperation(client, is_record ? record_workload_ : small_file_workload_));
    }
  }

  Task<> RunBurstOperation(ClientNode client, Workload* workload) {
    ++running_worker_count_;
    const absl::Cleanup decrement_count = [this] { --running_worker_count_; };
    co_await workload->RunOperation(*client.core);
  }

  Task<absl::Status> StartTeamClient(ClientCore& administrator) {
    CO_ASSIGN_OR_RETURN(const AccessKey key, co_await administrator.CreateTeam(kSmallFileTeam));
    team_client_ = cluster_.StartClient("team-client", scenario_.client_timeout,
                                        {key.access_key, key.secret_key});
    co_return absl::OkStatus();
  }

  Task<> RunWorker(ClientNode client) {
    ++running_worker_count_;
    const absl::Cleanup decrement_count = [this] { --running_worker_count_; };
    while (is_load_running_) {
      co_await world_.GetRandom().ChooseElement(weighted_workloads_)->RunOperation(*client.core);
      co_await client.process->GetRuntime().SleepUntil(DrawNextOperationTime());
    }
  }

  // Operations take milliseconds, so workers start them just before a fault to be interrupted.
  TimePoint DrawNextOperationTime() {
    SeededRandom& random = world_.GetRandom();
    const TimePoint now = world_.GetTime();
    if (random.DrawBernoulli(0.5)) return now;
    const TimePoint time = now + random.GetDuration(0s, scenario_.max_operation_interval);
    const TimePoint time_before_fault = injector_.GetNextFaultTime() - random.GetDuration(0s, 10ms);
    return time_before_fault > now && random.DrawBernoulli(0.7) ? std::min(time, time_before_fault)
                                                                : time;
  }

  void AuditAcknowledgement() {
    const uint64_t count = context_.GetCounts().acknowledged;
    if (count < next_audit_count_) return;
    next_audit_count_ = count + std::max(kMinAcknowledgementsPerAudit, count / 50);
    context_.ReportViolation(checker_.CheckNewCommitsAreDurable());
  }

  void AuditCommits() {
    if (world_.GetTime() < next_commit_audit_time_) return;
    next_commit_audit_time_ = world_.GetTime() + kCommitAuditInterval;
    context_.ReportViolation(checker_.CheckNewCommitsAreDurable());
  }

  void ScheduleMasterCheck() {
    world_.GetEvents().ScheduleAfter(kCheckInterval, [this] {
      if (is_history_replaced_) return;
      const bool compares_states = world_.GetTime() >= next_digest_time_;
      if (compares_states) next_digest_time_ = world_.GetTime() + digest_interval_;
      context_.ReportViolation(checker_.CheckMasters(compares_states));
      context_.ReportViolation(report_checker_.CheckLeader());
      ScheduleMasterCheck();
    });
  }

  void ScheduleMarginCheck() {
    world_.GetEvents().ScheduleAfter(kMarginCheckInterval, [this] {
      if (is_history_replaced_ || !context_.GetViolation().ok()) return;
      context_.ReportViolation(margin_checker_.CheckNoMarginIsLowered());
      ScheduleMarginCheck();
    });
  }

  // Also returns true at the first violation.
  bool RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
    return world_.RunUntil([&] { return predicate() || !context_.GetViolation().ok(); }, timeout);
  }

  absl::Status RunStep(const ClientNode& client, Task<absl::Status> task, const char* description) {
    const Promise<absl::Status> result = StartTask(client.process->GetRuntime(), std::move(task));
    RunUntil([&] { return result.IsSet(); }, kRecoveryTimeout);
    if (!result.IsSet()) return AddContext(absl::InternalError("timed out"), description);
    return AddContext(*client.RunTask(result.TakeValue()), description);
  }

  absl::Status WaitForCondition(absl::FunctionRef<absl::Status(InvariantChecker&)> check,
                                Duration timeout = kRecoveryTimeout) {
    const TimePoint deadline = world_.GetTime() + timeout;
    while (true) {
      absl::Status status = check(checker_);
      if (status.ok() || world_.GetTime() >= deadline || !context_.GetViolation().ok())
        return status;
      world_.RunFor(kAuditInterval);
    }
  }

  Scenario scenario_;
  SimulatedCluster cluster_;
  SimulatedWorld& world_ = cluster_.GetWorld();
  ScopedSimulationLog log_;
  FaultRecord fault_record_;
  WorkloadContext context_;
  std::vector<ClientNode> clients_;
  FaultInjector injector_;
  InvariantChecker checker_{cluster_, fault_record_};
  ReportChecker report_checker_{cluster_};
  MarginChecker margin_checker_{cluster_, fault_record_};
  std::vector<std::unique_ptr<Workload>> workloads_;
  std::vector<Workload*> weighted_workloads_;
  // For bursts. Their checks need no search through the orders of operations.
  Workload* record_workload_ = nullptr;
  Workload* small_file_workload_ = nullptr;
  ClientNode team_client_;
  std::vector<std::pair<ServerNode*, SimulatedDisk::Image>> master_images_;
  bool is_history_replaced_ = false;
  bool has_older_backup_ = false;
  bool is_load_running_ = false;
  size_t running_worker_count_ = 0;
  uint64_t next_audit_count_ = 0;
  TimePoint next_commit_audit_time_;
  Duration digest_interval_ = kCheckInterval;
  TimePoint next_digest_time_;
};

}  // namespace

SimulationResult RunSimulation(const Scenario& scenario, spdlog::level::level_enum log_level) {
  return Simulation(scenario, log_level).RunPhases();
}

}  // namespace rackfs
