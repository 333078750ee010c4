#include "cli/bench/overload_benchmark.h"

#include <algorithm>
#include <atomic>
#include <deque>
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

// The closed loop keeps at least this many operations pending, and enough for this latency. With
// fewer, its batches are smaller and it underestimates the capacity.
constexpr double kMinMetadataPendingCount = 2048;
constexpr double kMinDataPendingCount = 64;
constexpr Duration kSaturatedLatency = 200ms;

constexpr Duration kWarmUpDuration = 500ms;
constexpr Duration kRecoveryDuration = 5s;

// The offered load follows the reference cluster's throughput over this many samples.
constexpr Duration kSampleInterval = 100ms;
constexpr size_t kSampleCount = 10;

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

double ComputePendingCount(OverloadOperation operation, double capacity) {
  return std::max(TransfersData(operation) ? kMinDataPendingCount : kMinMetadataPendingCount,
                  capacity * ToSeconds(kSaturatedLatency));
}

// Gives each team half of the pending operations. The arguments must outlive the task.
Task<> SaturateCluster(OverloadClient& client, size_t team_index, size_t client_index,
                       const std::vector<Phase>& phases, OverloadOperation operation,
                       const std::atomic<double>& capacity) {
  for (const Phase& phase : phases) {
    const double share = phase.loads[team_index].GetClientShare(client_index) / 2;
    if (share == 0) continue;
    const std::function<uint64_t()> get_queue_depth = [&] {
      return static_cast<uint64_t>(std::ceil(share * ComputePendingCount(operation, capacity)));
    };
    co_await client.GetRuntime().SleepUntil(phase.start_time);
    co_await client.RunClosedLoop(get_queue_depth, phase.start_time + phase.duration);
  }
}

absl::StatusOr<std::vector<OperationRecord>> RunClosedLoops(const OverloadTeams& teams,
                                                            const std::vector<Phase>& phases,
                                                            OverloadOperation operation,
                                                            const std::atomic<double>& capacity) {
  RETURN_IF_ERROR(
      RunOnClients(teams, [&](OverloadClient& client, size_t team_index, size_t client_index) {
        return SaturateCluster(client, team_index, client_index, phases, operation, capacity);
      }));
  std::vector<OperationRecord> records = TakeTeamRecords(teams.front());
  std::ranges::copy(TakeTeamRecords(teams.back()), back_inserter(records));
  return records;
}

absl::Status RunOpenLoops(const OverloadTeams& teams, const std::vector<Phase>& phases,
                          const std::atomic<double>& capacity) {
  return RunOnClients(teams, [&](OverloadClient& client, size_t team_index, size_t client_index) {
    std::vector<ArrivalInterval> intervals;
    for (const Phase& phase : phases) {
      const TeamLoad& load = phase.loads[team_index];
      intervals.push_back({phase.start_time + phase.duration,
                           load.capacity_multiple * load.GetClientShare(client_index)});
    }
    return client.RunOpenLoop(std::move(intervals), capacity);
  });
}

uint64_t CountSuccesses(const OverloadTeams& teams) {
  uint64_t count = 0;
  for (const OverloadTeam& team : teams) {
    for (const auto& client : team) count += client->GetSuccessCount();
  }
  return count;
}

// Keeps `capacity` at the recent throughput of `reference_teams`, if any, until `load` has ended.
void TrackCapacity(const OverloadTeams& reference_teams, const std::future<absl::Status>& load,
                   std::atomic<double>& capacity) {
  std::deque<std::pair<TimePoint, uint64_t>> samples;
  do {
    const TimePoint now = std::chrono::steady_clock::now();
    const uint64_t count = CountSuccesses(reference_teams);
    samples.emplace_back(now, count);
    if (samples.size() <= kSampleCount) continue;
    const auto [first_time, first_count] = samples.front();
    samples.pop_front();
    if (count > first_count) {
      capacity = static_cast<double>(count - first_count) / ToSeconds(now - first_time);
    }
  } while (load.wait_for(kSampleInterval) == std::future_status::timeout);
}

absl::StatusOr<double> MeasureThroughput(const OverloadTeams& teams, uint64_t flooding_client_count,
                                         OverloadOperation operation, double estimate,
                                         Duration duration) {
  const Phase phase = {.start_time = std::chrono::steady_clock::now(),
                       .duration = kWarmUpDuration + duration,
                       .loads = {TeamLoad{.client_count = flooding_client_count},
                                 TeamLoad{.client_count = kPrimaryClientCount}}};
  const std::atomic<double> capacity = estimate;
  ASSIGN_OR_RETURN(const auto records, RunClosedLoops(teams, {phase}, operation, capacity));
  return ComputeGoodput(records, phase.start_time + kWarmUpDuration, duration);
}

absl::StatusOr<double> MeasureCapacity(const OverloadTeams& teams, OverloadOperation operation,
                                       Duration duration) {
  // This estimate also opens the connections and sessions of all clients.
  ASSIGN_OR_RETURN(const double estimate, MeasureThroughput(teams, teams.front().size(), operation,
                                                            /*estimate=*/0, kWarmUpDuration));
  return MeasureThroughput(teams, kPrimaryClientCount, operation, estimate, duration);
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
  // Without a reference cluster this is the only baseline, so it lasts as long as the flood.
  const Duration baseline_duration = reference_teams.front().empty() ? duration : duration / 3;
  ASSIGN_OR_RETURN(const double rate, MeasureCapacity(teams, operation, baseline_duration));
  RETURN_IF_ERROR(reference_warm_up.get().status());
  report["capacity_per_second"] = std::round(rate);
  if (rate == 0 || kFloodLoad * rate * ToSeconds(duration) > kMaxFloodOperationCount) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the flood must have 1 to %.0f operations; change --duration: capacity_per_second=%.0f",
        kMaxFloodOperationCount, rate));
  }

  const std::vector<Phase> phases = PlanPhases(rate, teams.front().size(), duration);
  std::atomic<double> capacity = rate;
  auto reference_run = std::async(std::launch::async, RunClosedLoops, std::cref(reference_teams),
                                  std::cref(phases), operation, std::cref(capacity));
  auto load = std::async(std::launch::async, RunOpenLoops, std::cref(teams), std::cref(phases),
                         std::cref(capacity));
  TrackCapacity(reference_teams, load, capacity);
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
  return load.get();
}

}  // namespace rackfs
