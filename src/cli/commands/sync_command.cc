#include <algorithm>
#include <array>
#include <condition_variable>
#include <mutex>
#include <utility>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/tree_copy.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "common/client_buffer_limits.h"
#include "common/metrics.h"
#include "common/status.h"
#include "common/units.h"
#include "monitoring/monitoring_server.h"
#include "rackfs/tree_mirror.h"

namespace rackfs {
namespace {

// Indexed by MirrorAction.
constexpr std::array kActionNames = {"create", "replace", "append",   "rename",
                                     "update", "delete",  "conflict", "keep"};

const char* GetActionName(MirrorAction action) { return kActionNames.at(static_cast<int>(action)); }

std::string FormatChange(const MirrorChange& change) {
  return EscapeControlCharacters(
      absl::StrFormat("%-8s %s%s%s", GetActionName(change.action), change.old_path,
                      change.old_path.empty() ? "" : " -> ", change.path));
}

Json ConvertChangeToJson(const MirrorChange& change) {
  return {{"action", GetActionName(change.action)},
          {"path", change.path},
          {"old_path", change.old_path.empty() ? Json() : Json(change.old_path)}};
}

Json ConvertResultToJson(const MirrorResult& result) {
  Json counts;
  for (const char* name : kActionNames) counts[name] = 0;
  for (const auto& [action, count] : result.change_counts) counts[GetActionName(action)] = count;
  return {{"source_time", FormatUnixTime(result.source_time_unix_ns / 1'000'000)},
          {"compared_entries", result.compared_entry_count},
          {"copied_bytes", result.copied_bytes},
          {"changes", counts}};
}

std::string FormatResult(const MirrorResult& result) {
  std::vector<std::string> counts;
  counts.reserve(result.change_counts.size());
  for (const auto& [action, count] : result.change_counts) {
    counts.push_back(absl::StrCat(GetActionName(action), " ", count));
  }
  return absl::StrFormat(
      "in sync as of %s: %s; %s copied", FormatUnixTime(result.source_time_unix_ns / 1'000'000),
      counts.empty() ? "no changes" : absl::StrJoin(counts, ", "), FormatSize(result.copied_bytes));
}

struct Synchronization {
  // Prints the changes of a dry run, and shows the progress of any other.
  MirrorResult RunOnce() const {
    std::unique_ptr<ProgressBar> progress_bar;
    JsonArrayPrinter json_printer;
    MirrorOptions run_options = options;
    run_options.report_total_bytes = [&](uint64_t total_bytes) {
      progress_bar = std::make_unique<ProgressBar>(total_bytes);
    };
    run_options.make_file_options = [&] { return progress_bar->MakeTransferOptions(); };
    run_options.report_error = PrintStatusMessage;
    if (options.is_dry_run) {
      run_options.report_change = [&](const MirrorChange& change) {
        is_json ? json_printer.PrintElement(ConvertChangeToJson(change))
                : PrintLine(FormatChange(change));
      };
    } else {
      run_options.report_change = [&](const MirrorChange& change) {
        if (change.action != MirrorAction::kKeep) return;
        PrintError(absl::StrFormat("kept %s, which only %s has, because it is locked or read-only",
                                   change.path, destination_path));
      };
    }
    MirrorResult result =
        MirrorTree(source, source_path, destination, destination_path, run_options);
    if (options.is_dry_run && is_json && result.status.ok()) json_printer.FinishArray();
    return result;
  }

  void PrintResult(const MirrorResult& result) const {
    PrintLine(is_json ? ConvertResultToJson(result).dump() : FormatResult(result));
  }

  Client& source;
  std::string source_path;
  Client& destination;
  std::string destination_path;
  MirrorOptions options;
  bool is_json = false;
};

// Runs until a termination signal. An error is reported, and the next run tries again.
absl::Status RunService(Synchronization synchronization, Duration interval,
                        const std::string& metrics_address) {
  auto& source_time = GetGauge(
      "rackfs_sync_source_time_seconds",
      "The destination has all changes of the source up to this time. Zero before a success.");
  auto& failure_count = GetCounter("rackfs_sync_failures_total", "Runs that have failed.");
  auto& copied_bytes = GetCounter("rackfs_sync_copied_bytes_total", "File data sent.");
  GetGauge("rackfs_sync_interval_seconds", "The value of --interval.")
      .Set(std::chrono::duration<double>(interval).count());
  ASSIGN_OR_RETURN(const auto metrics_server,
                   monitoring::StartMonitoringServer({.address = metrics_address, .role = "sync"}));

  const std::stop_token stop_token = synchronization.options.stop_token;
  while (!stop_token.stop_requested()) {
    const auto next_start_time = std::chrono::steady_clock::now() + interval;
    const MirrorResult result = synchronization.RunOnce();
    copied_bytes.Increment(static_cast<double>(result.copied_bytes));
    if (result.status.ok()) {
      source_time.Set(static_cast<double>(result.source_time_unix_ns) / 1e9);
      if (synchronization.is_json || !result.change_counts.empty()) {
        synchronization.PrintResult(result);
      }
      RETURN_IF_ERROR(FlushOutput());
    } else if (absl::IsInvalidArgument(result.status) && !result.has_started) {
      return result.status;
    } else if (!stop_token.stop_requested()) {
      failure_count.Increment();
      PrintStatusMessage(result.status);
    }
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_until(lock, stop_token, next_start_time,
                                             [] { return false; });
  }
  return absl::OkStatus();
}

absl::Status RunCommand(const Synchronization& synchronization) {
  const MirrorResult result = synchronization.RunOnce();
  if (result.status.ok() && !synchronization.options.is_dry_run)
    synchronization.PrintResult(result);
  if (!result.has_started) return result.status;
  return MarkPartiallyApplied(result.status,
                              "the destination is not in sync; the same command continues");
}

// Gives the client `quarter_count` quarters of its memory, and shares none of it.
absl::StatusOr<std::unique_ptr<Client>> CreateClient(ClientConfig config, uint64_t quarter_count) {
  config.memory_bytes =
      std::max(GetBaseMemoryBytes(config.memory_bytes), config.memory_bytes / 4 * quarter_count);
  config.shares_wide_memory = false;
  return Client::Create(std::move(config));
}

void AddFinishCommand(Command& root) {
  Command& command = root.AddCommand(
      "finish-sync", "Check that a mirror is one instant, and complete an interrupted `sync`");
  const auto& path = command.AddArgument("DESTINATION", "Directory in the cluster of --config");
  SetClientAction(command, [&](Client& client) {
    const MirrorResult result = FinishMirror(
        client, path,
        {.stop_token = InterceptTerminationSignals(), .report_error = PrintStatusMessage});
    if (result.status.ok()) PrintLine(FormatResult(result));
    if (!result.has_started) return result.status;
    return MarkPartiallyApplied(result.status, "the destination is not one instant of its source");
  });
}

}  // namespace

void AddSyncCommand(Command& root) {
  Command& command = root.AddCommand("sync", "Mirror one instant of a tree to another cluster");
  const auto& source_path = command.AddArgument("SOURCE", "Directory in the cluster of --config");
  const auto& destination_path = command.AddArgument("DESTINATION", "Created if it is missing");
  const auto& destination_config_path =
      command.AddOption("--destination-config", "FILE", "Client configuration for DESTINATION");
  command.RequireOption("--destination-config");
  const auto& deletes =
      command.AddFlag("--delete", "Move what only the destination has to its trash");
  const auto& excluded_patterns = AddExcludeOption(command);
  const auto& is_dry_run = command.AddFlag("-n,--dry-run", "Print the changes and apply none");
  const auto& overwrites =
      command.AddFlag("--overwrite", "Also replace the files that someone else has written");
  const auto& accepts_restore =
      command.AddFlag("--accept-restore", "Mirror a source that was restored to an older state");
  const auto& job_count =
      command.AddCountOption("-j,--jobs", "Large files to copy at once (default 8)");
  const auto& rate = AddBandwidthLimitOption(command);
  const auto& interval =
      command.AddDurationOption("--interval", "Keep running, and start a run this often");
  const auto& metrics_address = command.AddOption("--metrics-listen", "HOST:PORT",
                                                  "With --interval, serve Prometheus metrics");
  const auto& is_json = command.AddJsonFlag();
  SetClientConfigAction(command, [&](const ClientConfig& source_config) -> absl::Status {
    if (interval && (*interval <= 0s || is_dry_run || accepts_restore)) {
      return absl::InvalidArgumentError(
          "--interval must be positive, and excludes --dry-run and --accept-restore");
    }
    if (metrics_address && !interval) {
      return absl::InvalidArgumentError("--metrics-listen requires --interval");
    }
    ASSIGN_OR_RETURN(ClientConfig destination_config, LoadClientConfig(*destination_config_path));
    destination_config.timeout = source_config.timeout;
    RETURN_IF_ERROR(SetBandwidthLimit(rate, destination_config));
    // The limit of the destination alone would let read-ahead exceed it on the link to the source.
    ClientConfig limited_config = source_config;
    limited_config.max_bytes_per_second = destination_config.max_bytes_per_second;
    // Together they use no more than two clients that share. See journal/mirroring.md.
    ASSIGN_OR_RETURN(const auto source, CreateClient(limited_config, /*quarter_count=*/2));
    ASSIGN_OR_RETURN(const auto destination, CreateClient(destination_config, /*quarter_count=*/3));
    MirrorOptions options = {.delete_extraneous = deletes,
                             .excluded_patterns = excluded_patterns,
                             .is_dry_run = is_dry_run,
                             .overwrite = overwrites,
                             .accept_restore = accepts_restore,
                             .stop_token = InterceptTerminationSignals()};
    options.job_count = job_count.value_or(options.job_count);
    const Synchronization synchronization = {*source,          source_path, *destination,
                                             destination_path, options,     is_json};
    return interval ? RunService(synchronization, *interval, metrics_address.value_or(""))
                    : RunCommand(synchronization);
  });
  AddFinishCommand(root);
}

}  // namespace rackfs
