#include <nlohmann/json.hpp>

#include "cli/bench/archive_benchmark.h"
#include "cli/bench/bench_commands.h"
#include "cli/bench/report.h"
#include "cli/client_command.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr uint64_t kMaxTeamCount = 256;
constexpr uint64_t kMaxFilesPerTeam = 10'000;

absl::Status ValidateArguments(const ArchiveLayout& layout, const ArchiveLoad& load) {
  if (layout.team_count == 0 || layout.team_count > kMaxTeamCount || layout.files_per_team == 0 ||
      layout.files_per_team > kMaxFilesPerTeam || layout.record_bytes == 0 ||
      layout.record_bytes > kMaxAtomicWriteBytes || layout.initial_file_bytes == 0 ||
      load.offered_bytes_per_second == 0 || load.duration <= 0s) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "every value must be positive, with --teams <= %d, --files <= %d and --request-size <= %d",
        kMaxTeamCount, kMaxFilesPerTeam, kMaxAtomicWriteBytes));
  }
  return absl::OkStatus();
}

absl::Status RunLoad(ArchiveDataset& dataset, const ArchiveLayout& layout, const ArchiveLoad& load,
                     bool verify_all, bool is_json) {
  const std::stop_token stop_token = InterceptTerminationSignals();
  RETURN_IF_ERROR(dataset.CreateFiles());
  // Scripts wait for this line before they inject a fault.
  PrintError("load started");
  Json report;
  absl::Status status = RunArchiveLoad(dataset, layout, load, stop_token, report);
  if (verify_all) status.Update(dataset.VerifyAllRecords());
  report["is_verified"] = status.ok();
  PrintReport(report, is_json);
  return MarkPartiallyApplied(status, "the load has run");
}

}  // namespace

void AddArchiveCommand(Command& bench) {
  Command& command = bench.AddCommand(
      "archive",
      "Offer 70% reads and 30% appends from Zipf-skewed teams, and verify every byte read");
  const auto& duration = command.AddDurationOption(
      "--duration", "Length of the load (default 10s); SIGINT ends it early");
  const auto& rate = command.AddRateOption("--rate", "Offered load (default 200MB/s)");
  const auto& seed = command.AddCountOption("--seed", "Seed of the arrivals and data (default 1)");
  const auto& team_count = command.AddCountOption("--teams", "Teams (default 8)");
  const auto& team_prefix = command.AddOption(
      "--team-prefix", "NAME", "Name the teams NAME-0, NAME-1 and so on (default bench)");
  const auto& file_count = command.AddCountOption("--files", "Files per team (default 4)");
  const auto& file_bytes =
      command.AddSizeOption("--file-size", "Initial size of each file (default 32MiB)");
  const auto& record_bytes =
      command.AddSizeOption("--request-size", "Size of each read and append (default 4MiB)");
  const auto& verify_all = command.AddFlag("--verify-all", "Read every record after the load");
  const auto& fails_fast = command.AddFlag(
      "--fail-fast",
      "Let an overloaded cluster refuse requests, as the library does by default, and count them");
  const auto& keep_files = command.AddFlag("--keep", "Keep the files afterwards");
  const auto& is_json = command.AddJsonFlag();
  SetClientConfigAction(command, [&](ClientConfig config) {
    const ArchiveLayout layout = {team_count.value_or(8), file_count.value_or(4),
                                  file_bytes.value_or(32 * kMiB), record_bytes.value_or(4 * kMiB),
                                  team_prefix.value_or("bench")};
    const ArchiveLoad load = {seed.value_or(1), rate.value_or(200'000'000), duration.value_or(10s),
                              fails_fast};
    RETURN_IF_ERROR(ValidateArguments(layout, load));

    config.fails_fast_on_overload = fails_fast;
    ArchiveDataset dataset(std::move(config), layout, load.seed);
    absl::Status status = RunLoad(dataset, layout, load, verify_all, is_json);
    if (!keep_files) status.Update(dataset.RemoveFiles());
    status.Update(dataset.RevokeKeys());
    return status;
  });
}

}  // namespace rackfs
