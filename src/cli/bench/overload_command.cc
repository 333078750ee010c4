#include <algorithm>
#include <array>
#include <latch>
#include <random>

#include <nlohmann/json.hpp>

#include "cli/bench/bench_commands.h"
#include "cli/bench/data_generator.h"
#include "cli/bench/overload_client.h"
#include "cli/bench/report.h"
#include "cli/client_command.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr std::array kTeamNames = {"flooding", "steady"};
constexpr uint64_t kFileBytes = 24 * kMiB;
constexpr uint64_t kMaxClientCount = 64;
constexpr Duration kMaxDuration = 1min;

// As multiples of the capacity: the load of the steady team, and the two loads of the flooding one.
constexpr double kSteadyLoad = 0.3;
constexpr double kNormalLoad = 0.1;
constexpr double kFloodLoad = 10;

constexpr Duration kWarmUpDuration = 500ms;
constexpr Duration kRecoveryDuration = 5s;

// Bounds the memory of the records.
constexpr double kMaxFloodOperationCount = 3e7;

struct OverloadOptions {
  OverloadOperation operation;
  Duration duration;
  uint64_t client_count;
};

struct Phase {
  const char* name;
  Duration duration;
  double flooding_team_load;
};

using Team = std::vector<std::unique_ptr<OverloadClient>>;
using Teams = std::array<Team, kTeamNames.size()>;

Task<> RunClientTask(Task<> task, std::latch& completion) {
  co_await task;
  completion.count_down();
}

absl::Status RunOnClients(const Teams& teams,
                          const std::function<Task<>(OverloadClient&, const Team&)>& create_task) {
  std::latch completion(std::ssize(teams) * std::ssize(teams.front()));
  for (const Team& team : teams) {
    for (const auto& client : team) {
      Runtime& runtime = client->GetRuntime();
      runtime.Post([&] { runtime.Spawn(RunClientTask(create_task(*client, team), completion)); });
    }
  }
  completion.wait();
  for (const Team& team : teams) {
    for (const auto& client : team) RETURN_IF_ERROR(client->GetStatus());
  }
  return absl::OkStatus();
}

std::vector<OperationRecord> TakeTeamRecords(const Team& team) {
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

absl::StatusOr<double> MeasureCapacity(const Teams& teams, Duration duration) {
  const TimePoint start_time = std::chrono::steady_clock::now() + kWarmUpDuration;
  RETURN_IF_ERROR(RunOnClients(teams, [&](OverloadClient& client, const Team&) {
    return client.RunClosedLoop(start_time + duration);
  }));
  double capacity = 0;
  for (const auto& team : teams) {
    capacity += ComputeGoodput(TakeTeamRecords(team), start_time, duration);
  }
  return capacity;
}

absl::Status RunPhases(const Teams& teams, Duration duration, Json& report) {
  ASSIGN_OR_RETURN(const double capacity, MeasureCapacity(teams, duration / 3));
  report["capacity_per_second"] = std::round(capacity);
  if (capacity == 0 || kFloodLoad * capacity * ToSeconds(duration) > kMaxFloodOperationCount) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the flood must have 1 to %.0f operations; change --duration: capacity_per_second=%.0f",
        kMaxFloodOperationCount, capacity));
  }

  const std::array phases = {
      Phase{"before", duration / 4, kNormalLoad}, Phase{"overload", duration, kFloodLoad},
      Phase{"recovery", kRecoveryDuration, kNormalLoad}, Phase{"after", duration / 4, kNormalLoad}};
  const TimePoint start_time = std::chrono::steady_clock::now();
  const absl::Status status = RunOnClients(teams, [&](OverloadClient& client, const Team& team) {
    std::vector<ArrivalInterval> intervals;
    TimePoint time = start_time;
    for (const Phase& phase : phases) {
      const double load = &team == &teams.front() ? phase.flooding_team_load : kSteadyLoad;
      intervals.push_back(
          {time += phase.duration, load * capacity / static_cast<double>(team.size())});
    }
    return client.RunOpenLoop(std::move(intervals));
  });

  for (size_t index = 0; index < teams.size(); ++index) {
    const std::vector<OperationRecord> records = TakeTeamRecords(teams[index]);
    TimePoint time = start_time;
    for (const Phase& phase : phases) {
      report[phase.name][kTeamNames[index]] = SummarizePhase(records, time, phase.duration);
      time += phase.duration;
    }
  }
  RETURN_IF_ERROR(status);
  // The speed of a shared machine drifts.
  ASSIGN_OR_RETURN(const double final_capacity, MeasureCapacity(teams, duration / 3));
  report["final_capacity_per_second"] = std::round(final_capacity);
  return absl::OkStatus();
}

absl::Status RunBenchmark(ClientConfig config, const OverloadOptions& options, bool is_json) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Client> administrator, Client::Create(config));
  const Buffer content =
      DataGenerator(std::random_device()())
          .GenerateBytes(0, 0, TransfersData(options.operation) ? kFileBytes : 0);
  const std::stop_token stop_token = InterceptTerminationSignals();
  Teams teams;
  std::vector<std::string> paths;
  for (size_t index = 0; index < teams.size(); ++index) {
    const std::string name =
        absl::StrFormat("bench-%s-%08x", kTeamNames[index], std::random_device()());
    ASSIGN_OR_RETURN(const AccessKey key, administrator->CreateTeam(name).Get());
    const std::string& path = paths.emplace_back("/" + name + "/file");
    RETURN_IF_ERROR(administrator->WriteFile({.path = path}, content).Get().status());
    config.access_key = key.access_key;
    config.secret_key = key.secret_key;
    while (teams[index].size() < options.client_count) {
      teams[index].push_back(
          std::make_unique<OverloadClient>(config, path, content, options.operation, stop_token));
    }
  }
  Json report = Json::object();
  absl::Status status = RunPhases(teams, options.duration, report);
  PrintReport(report, is_json);
  status.Update(RunOnClients(
      teams, [](OverloadClient& client, const Team&) { return client.CloseSession(); }));
  for (const std::string& path : paths)
    status.Update(administrator->Remove(path, {.purge = true}).Get());
  return MarkPartiallyApplied(status, "the load has run");
}

}  // namespace

void AddOverloadCommand(Command& bench) {
  Command& command = bench.AddCommand(
      "overload", "Create two teams, and let one offer ten times the capacity of a test cluster");
  const auto& operation_name = command.AddArgument("OPERATION", "stat, update, read or write");
  const auto& duration =
      command.AddDurationOption("--duration", "Length of the flood (default 6s)");
  const auto& client_count = command.AddCountOption("--clients", "Clients per team (default 2)");
  const auto& is_json = command.AddJsonFlag();
  SetClientConfigAction(command, [&](const ClientConfig& config) {
    using enum OverloadOperation;
    const std::map<std::string, OverloadOperation> operations = {
        {"stat", kStat}, {"update", kUpdate}, {"read", kRead}, {"write", kWrite}};
    if (!operations.contains(operation_name)) {
      return absl::InvalidArgumentError("OPERATION must be stat, update, read or write");
    }
    const OverloadOptions options = {.operation = operations.at(operation_name),
                                     .duration = duration.value_or(6s),
                                     .client_count = client_count.value_or(2)};
    if (options.duration < 1s || options.duration > kMaxDuration || options.client_count == 0 ||
        options.client_count > kMaxClientCount) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "--duration must be from 1s to 1m, and --clients from 1 to %d", kMaxClientCount));
    }
    return RunBenchmark(config, options, is_json);
  });
}

}  // namespace rackfs
