// Runs whole-cluster simulations, each seed in its own process, so that a crash fails one seed.

#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <map>
#include <string>
#include <thread>

#include <CLI/CLI.hpp>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include "simulation/harness/coverage_counts.h"
#include "simulation/harness/simulation.h"

namespace rackfs {
namespace {

// Ends a simulation that loops without advancing its clock.
constexpr unsigned kSeedTimeoutSeconds = 600;

const std::map<std::string, Scenario (*)(uint64_t seed)> kVariants = {
    {"default", DrawDefaultScenario},
    {"three-masters", DrawThreeMasterScenario},
    {"even-masters", DrawEvenMasterScenario},
    {"parity", DrawParityScenario},
    {"cold", DrawColdScenario},
    {"restore", DrawRestoreScenario},
    {"rollback", DrawRollbackScenario},
    {"streams", DrawStreamScenario},
    {"large", DrawLargeScenario},
    {"wide", DrawWideScenario}};

struct Arguments {
  uint64_t first_seed = 0;
  uint64_t last_seed = 0;
  size_t job_count = std::thread::hardware_concurrency();
  bool is_fail_fast = false;
  bool requires_coverage = false;
  bool checks_margins = false;
  std::string variant = "default";
  spdlog::level::level_enum log_level = spdlog::level::critical;
};

// Prints the violation. A single seed prints all of it, and also its statistics.
int RunSeed(uint64_t seed, const Arguments& arguments) {
  Scenario scenario = kVariants.at(arguments.variant)(seed);
  if (arguments.checks_margins) AddMarginChecks(scenario);
  const SimulationResult result = RunSimulation(scenario, arguments.log_level);
  const bool is_single_seed = arguments.first_seed == arguments.last_seed;
  const OperationCounts& counts = result.counts;
  if (is_single_seed) {
    absl::PrintF(
        "seed=%d trace_hash=%016x simulated_seconds=%.1f faults=%d acknowledged=%d refused=%d "
        "outcome_unknown=%d successful_reads=%d failed_reads=%d\n",
        seed, result.trace_hash, ToSeconds(result.simulated_time), result.fault_count,
        counts.acknowledged, counts.refused, counts.outcome_unknown, counts.successful_reads,
        counts.failed_reads);
  }
  if (result.status.ok()) return 0;
  const std::string message = result.status.ToString();
  absl::PrintF("seed=%d violation: %s\n", seed,
               is_single_seed ? message : message.substr(0, message.find('\n')));
  return 1;
}

// Waits for one child and returns true if its seed passed.
bool WaitForSeed(std::map<pid_t, uint64_t>& seeds_by_pid, const Arguments& arguments) {
  int wait_status = 0;
  const pid_t pid = wait(&wait_status);
  RACKFS_CHECK(pid > 0);
  const uint64_t seed = seeds_by_pid.extract(pid).mapped();
  if (wait_status == 0) return true;
  if (WIFSIGNALED(wait_status))
    absl::PrintF("seed=%d violation: signal=%d\n", seed, WTERMSIG(wait_status));
  absl::PrintF(
      "seed=%d failed; replay: rackfs_simulate --seed %d --variant %s%s --log-level info\n", seed,
      seed, arguments.variant, arguments.checks_margins ? " --check-margins" : "");
  return false;
}

// Prints the number of seeds that reached each probe. Returns true if none is zero.
bool ReportCoverage(const CoverageCounts& coverage) {
  bool is_complete = true;
  for (const auto& [name, seed_count] : coverage.GetCountsByName()) {
    absl::PrintF("probe=%s seed_count=%d%s\n", name, seed_count,
                 seed_count == 0 ? " NOT REACHED" : "");
    is_complete &= seed_count > 0;
  }
  return is_complete;
}

int RunSeeds(const Arguments& arguments) {
  CoverageCounts coverage;
  std::map<pid_t, uint64_t> seeds_by_pid;
  uint64_t failure_count = 0;
  uint64_t seed = arguments.first_seed;
  for (; seed <= arguments.last_seed; ++seed) {
    if (seeds_by_pid.size() >= arguments.job_count)
      failure_count += !WaitForSeed(seeds_by_pid, arguments);
    if (arguments.is_fail_fast && failure_count > 0) break;
    const pid_t pid = fork();
    RACKFS_CHECK(pid >= 0);
    if (pid == 0) {
      alarm(kSeedTimeoutSeconds);
      const int exit_status = RunSeed(seed, arguments);
      coverage.AddReachedProbes();
      return exit_status;
    }
    seeds_by_pid[pid] = seed;
  }
  while (!seeds_by_pid.empty()) failure_count += !WaitForSeed(seeds_by_pid, arguments);
  const bool is_covered = !arguments.requires_coverage || ReportCoverage(coverage);
  absl::PrintF("%d of %d seeds failed\n", failure_count, seed - arguments.first_seed);
  return failure_count == 0 && is_covered ? 0 : 1;
}

void ParseSeedRange(const std::string& text, Arguments& arguments) {
  const std::pair<std::string, std::string> bounds = absl::StrSplit(text, absl::MaxSplits("..", 1));
  if (!absl::SimpleAtoi(bounds.first, &arguments.first_seed) ||
      !absl::SimpleAtoi(bounds.second, &arguments.last_seed) ||
      arguments.first_seed > arguments.last_seed) {
    throw CLI::ValidationError("--seeds", "expected FIRST..LAST with FIRST <= LAST, got " + text);
  }
}

}  // namespace
}  // namespace rackfs

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  rackfs::Arguments arguments;
  CLI::App app("Simulates a rackfs cluster under random workloads and faults");
  CLI::Option_group* seeds = app.add_option_group("Seeds");
  seeds->add_option_function<uint64_t>(
      "--seed", [&](uint64_t seed) { arguments.first_seed = arguments.last_seed = seed; },
      "Run one seed in this process");
  seeds->add_option_function<std::string>(
      "--seeds", [&](const std::string& text) { rackfs::ParseSeedRange(text, arguments); },
      "Run the inclusive range FIRST..LAST");
  seeds->require_option(1);
  app.add_flag("--fail-fast", arguments.is_fail_fast, "Start no more seeds after a failure");
  app.add_flag("--require-coverage", arguments.requires_coverage,
               "With --seeds, fail unless each coverage probe is reached by a seed");
  app.add_flag("--check-margins", arguments.checks_margins,
               "Add lasting faults and the checks of margins to the variant parity or cold");
  app.add_option("--variant", arguments.variant, "Kind of scenario")
      ->check(CLI::IsMember(rackfs::kVariants));
  app.add_option("--jobs", arguments.job_count, "Concurrent seeds")->check(CLI::PositiveNumber);
  app.add_option_function<std::string>(
         "--log-level",
         [&](const std::string& name) { arguments.log_level = spdlog::level::from_str(name); },
         "Print the log of the faults and servers; debug adds the clients' operations")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
  CLI11_PARSE(app, argc, argv);

  // Whole lines keep the output of concurrent seeds apart, and leave nothing buffered at fork().
  setlinebuf(stdout);
  return seeds->count("--seed") > 0 ? rackfs::RunSeed(arguments.first_seed, arguments)
                                    : rackfs::RunSeeds(arguments);
}
