#include "cli/node/node_runner.h"

#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "chunkserver/chunkserver.h"
#include "cli/exit_status.h"
#include "cli/node/data_directories.h"
#include "cli/node/huge_pages.h"
#include "cli/node/node_monitoring.h"
#include "cli/node/node_setup.h"
#include "cli/output.h"
#include "client/transfer/local_file.h"
#include "common/status.h"
#include "common/units.h"
#include "master/master.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/process_limits.h"

namespace rackfs {
namespace {

constexpr const char* kLogPattern = "%Y-%m-%dT%H:%M:%S.%eZ %l %v";

void ConfigureLogging(const NodeSettings& settings) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("rackfs"));
  spdlog::set_pattern(kLogPattern, spdlog::pattern_time_type::utc);
  spdlog::set_level(settings.log_debug_messages ? spdlog::level::debug : spdlog::level::info);
}

void AnnounceReadiness(const NodeConfig& config) {
  spdlog::info("{} {} (rack {}, pid {}) serves {} on {}, {}", GetRoleName(config.role), config.name,
               config.rack, getpid(), absl::StrJoin(config.directories, ", "),
               config.listen_address, config.encryption ? "encrypted" : "not encrypted");
  const auto client_config = std::filesystem::path(config.key_file).replace_filename("client.toml");
  spdlog::info("check the cluster with: rackfs status --config {}",
               access(client_config.c_str(), F_OK) == 0 ? QuoteShellWord(client_config)
                                                        : "ADMINISTRATOR_CLIENT_CONFIG");
  NotifyLauncher();
}

template <typename Server>
Task<absl::Status> StartServices(Server& server, const NodeConfig& config, const ClusterKeys& keys,
                                 std::unique_ptr<http::Server>& http_server) {
  CO_RETURN_IF_ERROR(co_await server.Start());
  CO_ASSIGN_OR_RETURN(http_server, StartNodeMonitoring(config, keys));
  if (http_server) spdlog::info("monitoring endpoint: {}", http_server->GetUrl());
  co_return absl::OkStatus();
}

Task<> ReportStart(Task<absl::Status> start, const NodeConfig& config, absl::Status& start_status) {
  start_status = co_await start;
  if (start_status.ok()) {
    AnnounceReadiness(config);
  } else {
    kill(getpid(), SIGTERM);
  }
}

// sigwait() takes a termination signal first, because it has a lower number.
int GetRestartSignal() { return SIGRTMIN; }

// Returns Aborted if the server has requested a restart.
template <typename Server, typename Options>
absl::Status RunServer(const NodeConfig& config, const ClusterKeys& keys, const Options& options) {
  sigset_t termination_signals;
  sigemptyset(&termination_signals);
  sigaddset(&termination_signals, SIGTERM);
  sigaddset(&termination_signals, SIGINT);
  sigaddset(&termination_signals, GetRestartSignal());
  // The threads below inherit this mask, so only sigwait() receives the signals.
  pthread_sigmask(SIG_BLOCK, &termination_signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  // Certificate renewal hooks send this signal. Each new connection loads changed files anyway.
  std::signal(SIGHUP, SIG_IGN);

  std::unique_ptr<http::Server> http_server;
  RuntimeThread heartbeat_thread;
  RuntimeThread server_thread;
  Runtime& runtime = server_thread.GetRuntime();
  std::optional<Server> server;
  absl::Status start_status;
  runtime.Post([&] {
    server.emplace(runtime, heartbeat_thread.GetRuntime(), keys, options);
    runtime.Spawn(
        ReportStart(StartServices(*server, config, keys, http_server), config, start_status));
  });

  int signal_number = 0;
  sigwait(&termination_signals, &signal_number);
  server_thread.Stop();
  heartbeat_thread.Stop();
  if (start_status.ok()) {
    spdlog::info("{} stopped", config.name);
    return signal_number == GetRestartSignal() ? absl::AbortedError("a restart was requested")
                                               : absl::OkStatus();
  }
  const absl::Status error = absl::FailedPreconditionError(
      absl::StrFormat("cannot start %s: %s", config.name, start_status.message()));
  const bool lacks_disk = config.role == NodeRole::kChunkserver && absl::IsNotFound(start_status);
  return AddHint(error, lacks_disk ? kFormatHint : "");
}

// Takes the value of `recovered_state`, which the master sets again when it requests a restart.
MasterOptions BuildMasterOptions(const NodeConfig& config, const NodeSettings& settings,
                                 std::optional<paxos::RecoveredState>& recovered_state) {
  const auto request_restart = [&recovered_state](std::optional<paxos::RecoveredState> state) {
    recovered_state = state;
    kill(getpid(), GetRestartSignal());
  };
  return {.name = config.name,
          .rack = config.rack,
          .listen_address = config.listen_address,
          .cluster_id = config.cluster_id,
          .initial_members = config.masters,
          .may_lack_members = true,
          .data_directory = config.directories.front(),
          .use_encryption = config.encryption,
          .descriptor_limit = GetDescriptorLimit(),
          .memory_bytes = GetMemoryLimitBytes(),
          .bandwidth = settings.bandwidth,
          .settings = settings.master,
          .request_restart = request_restart,
          .recovered_state = std::exchange(recovered_state, std::nullopt)};
}

// Returns none if `config_path` is invalid, belongs to another cluster or could block a reader.
std::vector<Address> LoadMasterAddresses(const std::string& config_path,
                                         const std::string& cluster_id) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(config_path, error)) return {};
  const absl::StatusOr<NodeConfig> config = LoadNodeConfig(config_path);
  if (!config.ok() || config->cluster_id != cluster_id) return {};
  std::vector<Address> addresses;
  for (const Member& master : config->masters) addresses.push_back(master.address);
  return addresses;
}

ChunkserverOptions BuildChunkserverOptions(const NodeConfig& config, const NodeSettings& settings,
                                           bool format_empty_disks) {
  ChunkserverOptions options = {.name = config.name,
                                .rack = config.rack,
                                .zone = config.zone,
                                .host = config.host,
                                .address = config.address,
                                .listen_address = config.listen_address,
                                .cluster_id = config.cluster_id,
                                .disk_directories = config.directories,
                                .use_encryption = config.encryption,
                                .format_empty_disks = format_empty_disks,
                                .descriptor_limit = GetDescriptorLimit(),
                                .machine_memory_bytes = GetMemoryLimitBytes(),
                                .bandwidth = settings.bandwidth,
                                .settings = settings.chunkserver};
  for (const Member& master : config.masters) options.master_addresses.push_back(master.address);
  for (const auto& [index, bandwidth] : config.disk_bandwidths) {
    // LoadNodeConfig() has validated the rate.
    options.disk_bandwidths[config.directories[index]] = ParseRate(bandwidth).value();
  }
  return options;
}

}  // namespace

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void NotifyLauncher() {
  // After a restart within this process, the number belongs to another descriptor.
  static bool is_notified = false;
  if (std::exchange(is_notified, true)) return;
  const char* descriptor_text = std::getenv(kReadinessVariable);
  int descriptor = -1;
  if (descriptor_text == nullptr || !absl::SimpleAtoi(descriptor_text, &descriptor)) return;
  WriteAllBytes(descriptor, "\n", kReadinessVariable).IgnoreError();
  close(descriptor);
}

absl::Status RunNode(NodeRole role, const std::string& config_path, bool format_empty_disks) {
  ASSIGN_OR_RETURN(const NodeSetup node, LoadNodeSetup(role, config_path));
  const auto& [config, settings, keys] = node;
  ConfigureLogging(settings);
  RaiseDescriptorLimit();
  if (role == NodeRole::kChunkserver) {
    ChunkserverOptions options = BuildChunkserverOptions(config, settings, format_empty_disks);
    options.load_master_addresses =
        std::bind_front(LoadMasterAddresses, config_path, config.cluster_id);
    return RunServer<Chunkserver>(config, keys, options);
  }
  if (format_empty_disks) RETURN_IF_ERROR(FormatMasterDirectory(config.directories.front()));
  RETURN_IF_ERROR(CheckMasterDirectory(config.directories.front()));
  RETURN_IF_ERROR(OpenAuditLog(config.audit_log_file));
  // The state is large and accessed at random. See journal/master-start-time.md.
  EnableHugePagesForLargeHeap();
  std::optional<paxos::RecoveredState> recovered_state;
  while (true) {
    const absl::Status status =
        RunServer<Master>(config, keys, BuildMasterOptions(config, settings, recovered_state));
    if (!absl::IsAborted(status)) return status;
    WaitUntilDirectoryIsUnlocked(config.directories.front());
    ReleaseFreeHeapPages();
  }
}

}  // namespace rackfs
