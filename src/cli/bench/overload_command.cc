#include <map>
#include <random>

#include <nlohmann/json.hpp>

#include "cli/bench/bench_commands.h"
#include "cli/bench/data_generator.h"
#include "cli/bench/overload_benchmark.h"
#include "cli/bench/report.h"
#include "cli/client_command.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr uint64_t kFileBytes = 24 * kMiB;
constexpr uint64_t kMaxClientCount = 64;
constexpr Duration kMaxDuration = 1min;

struct OverloadOptions {
  OverloadOperation operation;
  Duration duration;
  uint64_t client_count;
  std::stop_token stop_token;
};

struct Cluster {
  std::unique_ptr<Client> administrator;
  OverloadTeams teams;
  std::vector<std::string> paths;
};

absl::Status CreateTeams(ClientConfig config, const OverloadOptions& options, Cluster& cluster) {
  ASSIGN_OR_RETURN(cluster.administrator, Client::Create(config));
  const Buffer content =
      DataGenerator(std::random_device()())
          .GenerateBytes(0, 0, TransfersData(options.operation) ? kFileBytes : 0);
  for (size_t index = 0; index < cluster.teams.size(); ++index) {
    const std::string name =
        absl::StrFormat("bench-%s-%08x", kOverloadTeamNames[index], std::random_device()());
    ASSIGN_OR_RETURN(const AccessKey key, cluster.administrator->CreateTeam(name).Get());
    const std::string& path = cluster.paths.emplace_back("/" + name + "/file");
    RETURN_IF_ERROR(cluster.administrator->WriteFile({.path = path}, content).Get().status());
    config.access_key = key.access_key;
    config.secret_key = key.secret_key;
    OverloadTeam& team = cluster.teams[index];
    while (team.size() < (index == 0 ? options.client_count : kPrimaryClientCount)) {
      team.push_back(std::make_unique<OverloadClient>(config, path, content, options.operation,
                                                      options.stop_token));
    }
  }
  return absl::OkStatus();
}

absl::Status RemoveFiles(const Cluster& cluster) {
  absl::Status status = RunOnClients(
      cluster.teams, [](OverloadClient& client, size_t, size_t) { return client.CloseSession(); });
  for (const std::string& path : cluster.paths) {
    status.Update(cluster.administrator->Remove(path, {.purge = true}).Get());
  }
  return status;
}

absl::Status RunBenchmark(const ClientConfig& config,
                          const std::optional<std::string>& reference_config_path,
                          const OverloadOptions& options, bool is_json) {
  Cluster cluster;
  // Has no clients unless it is configured.
  Cluster reference;
  if (reference_config_path) {
    ASSIGN_OR_RETURN(const ClientConfig reference_config, LoadClientConfig(*reference_config_path));
    RETURN_IF_ERROR(CreateTeams(reference_config, options, reference));
  }
  RETURN_IF_ERROR(CreateTeams(config, options, cluster));
  Json report = Json::object();
  absl::Status status = RunOverloadPhases(cluster.teams, reference.teams, options.operation,
                                          options.duration, report);
  PrintReport(report, is_json);
  status.Update(RemoveFiles(cluster));
  status.Update(RemoveFiles(reference));
  return MarkPartiallyApplied(status, "the load has run");
}

}  // namespace

void AddOverloadCommand(Command& bench) {
  Command& command = bench.AddCommand(
      "overload", "Create two teams, and let one offer ten times the capacity of a test cluster");
  const auto& operation_name = command.AddArgument("OPERATION", "stat, update, read or write");
  const auto& duration =
      command.AddDurationOption("--duration", "Length of the flood (default 6s)");
  const auto& client_count =
      command.AddCountOption("--clients", "Flooding clients while both teams flood (default 16)");
  const auto& reference_config_path = command.AddOption(
      "--reference-config", "FILE",
      "Client configuration of an equal cluster, whose capacity is measured during the load");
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
                                     .client_count = client_count.value_or(16),
                                     .stop_token = InterceptTerminationSignals()};
    if (options.duration < 1s || options.duration > kMaxDuration ||
        options.client_count < kPrimaryClientCount || options.client_count > kMaxClientCount) {
      return absl::InvalidArgumentError(
          absl::StrFormat("--duration must be from 1s to 1m, and --clients from %d to %d",
                          kPrimaryClientCount, kMaxClientCount));
    }
    return RunBenchmark(config, reference_config_path, options, is_json);
  });
}

}  // namespace rackfs
