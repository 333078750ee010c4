#include "cli/bench/overload_benchmark.h"

#include <algorithm>
#include <future>
#include <latch>
#include <map>

#include <nlohmann/json.hpp>

#include "common/status.h"

namespace rackfs {
namespace {

// As multiples of the capacity: the two loads of the steady team, and those of the flooding one.
constexpr double kSteadyLoad = 0.3;
constexpr double kContendingLoad = 1;
constexpr double kNormalLoad = 0.1;
constexpr double kFloodLoad = 10;

// A flood uses more clients if one thread would have to generate more than this.
constexpr double kArrivalsPerClientSecond = 100'000;

// The closed loop keeps at least this many operations pending, and enough for this latency.
constexpr double kMinMetadataPendingCount = 2048;
constexpr double kMinDataPendingCount = 64;
constexpr Duration kSaturatedLatency = 200ms;

constexpr Duration kWarmUpDuration = 500ms;
constexpr Duration kRecoveryDuration = 5s;

// Bounds the memory of the records.
constexpr double kMaxFloodOperationCount = 3e7;

struct TeamLoad {
  // Only the first `client_count` clients take part.
  double GetClientShare(size_t client_index) const {
    return client_index < client_count ? 1 / static_cast<double>(client_count) : 0;
  }

  double capacity_multiple;
  uint64_t client_count;
};

struct Phase {
  const char* name;
  TimePoint start_time;
  Duration duration;
  std::array<TeamLoad, kOverloadTeamNames.size()> loads;
};

struct SaturatedLoad {
  double operations_per_second;
  // The pending operations that saturate the cluster.
  double pending_count;
};

Task<> RunClientTask(Task<> task, std::latch& completion) {
  co_await task;
  completion.count_down();
}

std::vector<OperationRecord> TakeTeamRecords(const OverloadTeam& team) {
  std::vector<OperationRecord> records;
  for (const auto& client : team) std::ranges::copy(client->TakeRecords(), back_inserter(records));
  return records;
}

// Counts the successes that end in the interval, whenever they began.
double ComputeGoodput(const std::vector<OperationRecord>& records, TimePoint start_time,
                      Duration duration) {
  const auto count = std::ranges::count_if(records, [&](const OperationRecord& record) {
    return record.result == OperationRecord::Result::kSuccess && record.end_time >= start_time &&
           record.end_time < start_time + duration;
  });
  return static_cast<double>(count) / ToSeconds(duration);
}

Json SummarizePhase(const std::vector<OperationRecord>& records, TimePoint start_time,
                    Duration duration) {
  using enum OperationRecord::Result;
  std::map<OperationRecord::Result, std::vector<Duration>> latencies;
  for (const OperationRecord& record : records) {
    if (record.start_time < start_time || record.start_time >= start_time + duration) continue;
    latencies[record.result].push_back(record.end_time - record.start_time);
  }
  return {{"goodput_per_second", std::round(ComputeGoodput(records, start_time, duration))},
          {"successes", SummarizeLatencies(std::move(latencies[kSuccess]))},
          {"refusals", SummarizeLatencies(std::move(latencies[kRefusal]))},
          {"failure_count", latencies[kFailure].size()}};
}

// Gives each team half of `pending_count`. `client` and `phases` must outlive the task.
Task<> SaturateCluster(OverloadClient& client, size_t team_index, size_t client_index,
                       const std::vector<Phase>& phases, double pending_count) {
  for (const Phase& phase : phases) {
    const double queue_depth =
        pending_count / 2 * phase.loads[team_index].GetClientShare(client_index);
    co_await client.GetRuntime().SleepUntil(phase.start_time);
    co_await client.RunClosedLoop(static_cast<uint64_t>(std::ceil(queue_depth)),
                                  phase.start_time + phase.duration);
  }
}

absl::StatusOr<std::vector<OperationRecord>> RunClosedLoops(const OverloadTeams& teams,
                                                            const std::vector<Phase>& phases,
                                                            double pending_count) {
  RETURN_IF_ERROR(
      RunOnClients(teams, [&](OverloadClient& client, size_t team_index, size_t client_index) {
        return SaturateCluster(client, team_index, client_index, phases, pending_count);
      }));
  std::vector<OperationRecord> records = TakeTeamRecords(teams.front());
  std::ranges::copy(TakeTeamRecords(teams.back()), back_inserter(records));
  return records;
}

absl::Status RunOpenLoops(const OverloadTeams& teams, const std::vector<Phase>& phases,
                          double capacity) {
  return RunOnClients(teams, [&](OverloadClient& client, size_t team_index, size_t client_index) {
    std::vector<ArrivalInterval> intervals;
    for (const Phase& phase : phases) {
      const TeamLoad& load = phase.loads[team_index];
      intervals.push_back({phase.start_time + phase.duration,
                           capacity * load.capacity_multiple * load.GetClientShare(client_index)});
    }
    return client.RunOpenLoop(std::move(intervals));
  });
}

absl::StatusOr<double> MeasureThroughput(const OverloadTeams& teams, uint64_t flooding_client_count,
                                         double pending_count, Duration duration) {
  const Phase phase = {.start_time = std::chrono::steady_clock::now(),
                       .duration = kWarmUpDuration + duration,
                       .loads = {TeamLoad{.client_count = flooding_client_count},
                                 TeamLoad{.client_count = kPrimaryClientCount}}};
  ASSIGN_OR_RETURN(const auto records, RunClosedLoops(teams, {phase}, pending_count));
  return ComputeGoodput(records, phase.start_time + kWarmUpDuration, duration);
}

absl::StatusOr<SaturatedLoad> MeasureCapacity(const OverloadTeams& teams,
                                              OverloadOperation operation, Duration duration) {
  const double min_count =
      TransfersData(operation) ? kMinDataPendingCount : kMinMetadataPendingCount;
  // This estimate also opens the connections and sessions of all clients.
  ASSIGN_OR_RETURN(const double estimate,
                   MeasureThroughput(teams, teams.front().size(), min_count, kWarmUpDuration));
  const double pending_count = std::max(min_count, estimate * ToSeconds(kSaturatedLatency));
  ASSIGN_OR_RETURN(const double rate,
                   MeasureThroughput(teams, kPrimaryClientCount, pending_count, duration));
  return SaturatedLoad{rate, pending_count};
}

std::vector<Phase> PlanPhases(double capacity, uint64_t client_count, Duration duration) {
  const auto required_count =
      static_cast<uint64_t>(kFloodLoad * capacity / kArrivalsPerClientSecond);
  const TeamLoad flood = {kFloodLoad,
                          std::clamp(required_count, kPrimaryClientCount, client_count)};
  const TeamLoad normal = {kNormalLoad, kPrimaryClientCount};
  const TeamLoad steady = {kSteadyLoad, kPrimaryClientCount};
  std::vector<Phase> phases;
  TimePoint time = std::chrono::steady_clock::now();
  const auto add_phase = [&](const char* name, Duration length, TeamLoad first, TeamLoad second) {
    phases.push_back({name, time, length, {first, second}});
    time += length;
  };
  add_phase("before", duration / 4, normal, steady);
  add_phase("overload", duration, flood, steady);
  add_phase("contention", duration * 2 / 3, {kFloodLoad, client_count},
            {kContendingLoad, kPrimaryClientCount});
  add_phase("recovery", kRecoveryDuration, normal, steady);
  add_phase("after", duration / 4, normal, steady);
  return phases;
}

}  // namespace

absl::Status RunOnClients(
    const OverloadTeams& teams,
    const std::function<Task<>(OverloadClient&, size_t, size_t)>& create_task) {
  std::latch completion(std::ssize(teams.front()) + std::ssize(teams.back()));
  for (size_t team_index = 0; team_index < teams.size(); ++team_index) {
    for (size_t client_index = 0; client_index < teams[team_index].size(); ++client_index) {
      OverloadClient& client = *teams[team_index][client_index];
      client.GetRuntime().Post([&, team_index, client_index] {
        client.GetRuntime().Spawn(
            RunClientTask(create_task(client, team_index, client_index), completion));
      });
    }
  }
  completion.wait();
  for (const OverloadTeam& team : teams) {
    for (const auto& client : team) RETURN_IF_ERROR(client->GetStatus());
  }
  return absl::OkStatus();
}

absl::Status RunOverloadPhases(const OverloadTeams& teams, const OverloadTeams& reference_teams,
                               OverloadOperation operation, Duration duration, Json& report) {
  // The two clusters can share a machine, so the reference cluster is busy in every measurement.
  auto reference_warm_up = std::async(std::launch::async, MeasureCapacity,
                                      std::cref(reference_teams), operation, duration / 3);
  ASSIGN_OR_RETURN(const SaturatedLoad capacity, MeasureCapacity(teams, operation, duration / 3));
  RETURN_IF_ERROR(reference_warm_up.get().status());
  const double rate = capacity.operations_per_second;
  report["capacity_per_second"] = std::round(rate);
  if (rate == 0 || kFloodLoad * rate * ToSeconds(duration) > kMaxFloodOperationCount) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the flood must have 1 to %.0f operations; change --duration: capacity_per_second=%.0f",
        kMaxFloodOperationCount, rate));
  }

  const std::vector<Phase> phases = PlanPhases(rate, teams.front().size(), duration);
  auto reference_run = std::async(std::launch::async, RunClosedLoops, std::cref(reference_teams),
                                  phases, capacity.pending_count);
  absl::Status status = RunOpenLoops(teams, phases, rate);
  ASSIGN_OR_RETURN(const std::vector<OperationRecord> reference_records, reference_run.get());
  for (const Phase& phase : phases) {
    report[phase.name]["capacity_per_second"] =
        std::round(reference_teams.front().empty()
                       ? rate
                       : ComputeGoodput(reference_records, phase.start_time, phase.duration));
  }
  for (size_t index = 0; index < teams.size(); ++index) {
    const std::vector<OperationRecord> records = TakeTeamRecords(teams[index]);
    for (const Phase& phase : phases) {
      report[phase.name][kOverloadTeamNames[index]] =
          SummarizePhase(records, phase.start_time, phase.duration);
    }
  }
  return status;
}

}  // namespace rackfs
