// Prints the simulated loss probabilities and repair times that docs/scale.md reports.
#include <algorithm>
#include <cmath>
#include <future>
#include <numeric>

#include <CLI/CLI.hpp>
#include <absl/strings/str_format.h>
#include <boost/math/distributions/students_t.hpp>

#include "master/control/model/durability_model.h"

namespace rackfs {
namespace {

using History = std::vector<DurabilityModel::YearResult>;

History RunHistory(DurabilityModel::Options options, uint64_t seed, size_t year_count) {
  options.cluster.seed = seed;
  DurabilityModel model(options);
  const auto [min_used, max_used] = model.GetLayout().GetUsedRange();
  absl::PrintF("seed=%d year=0 copysets=%d used=%.3f..%.3f\n", seed,
               model.GetLayout().CountCopysets(), min_used, max_used);
  History history;
  while (history.size() < year_count) {
    const DurabilityModel::YearResult& year = history.emplace_back(model.RunYear());
    absl::PrintF(
        "seed=%d year=%d copysets=%d used=%.3f..%.3f power_cut_loss=%.4f last_replica_loss=%.2e\n",
        seed, history.size(), year.copyset_count, year.min_used_fraction, year.max_used_fraction,
        year.power_cut_loss_probability, year.last_replica_loss_count);
    std::fflush(stdout);
  }
  return history;
}

// Prints the mean of independent `values` with its 95% confidence interval.
void PrintEstimate(const std::string& name, const std::vector<double>& values) {
  const auto count = static_cast<double>(values.size());
  if (count < 2) return;
  const double mean = std::accumulate(values.begin(), values.end(), 0.0) / count;
  double variance = 0;
  for (const double value : values) variance += (value - mean) * (value - mean) / (count - 1);
  const double factor = boost::math::quantile(boost::math::students_t(count - 1), 0.975);
  absl::PrintF("%-32s %.4g +- %.2g (max=%.4g count=%d)\n", name, mean,
               factor * std::sqrt(variance / count), std::ranges::max(values), values.size());
}

// The years of one history share a layout, so each history yields one value.
template <typename GetValue>
void PrintYearlyMean(const std::string& name, const std::vector<History>& histories,
                     size_t year_count, GetValue get_value) {
  std::vector<double> means;
  for (const History& history : histories) {
    double& mean = means.emplace_back();
    for (size_t year = 0; year < year_count; ++year) {
      mean += get_value(history[year]) / static_cast<double>(year_count);
    }
  }
  PrintEstimate(name, means);
}

void PrintSummary(const std::vector<History>& histories, double power_cut_rate) {
  const size_t year_count = histories.front().size();
  const auto get_loss_probability = [&](const DurabilityModel::YearResult& year) {
    return -std::expm1(-power_cut_rate * year.power_cut_loss_probability -
                       year.last_replica_loss_count);
  };
  PrintYearlyMean("first_year_loss_probability", histories, 1, get_loss_probability);
  PrintYearlyMean("yearly_loss_probability", histories, year_count, get_loss_probability);
  PrintYearlyMean("loss_per_power_cut", histories, year_count,
                  [](const auto& year) { return year.power_cut_loss_probability; });
  PrintYearlyMean("yearly_last_replica_losses", histories, year_count,
                  [](const auto& year) { return year.last_replica_loss_count; });
  const std::array names = {"disk_repair_minutes", "rack_repair_minutes",
                            "power_cut_repair_minutes"};
  for (size_t kind = 0; kind < names.size(); ++kind) {
    std::vector<double> minutes;
    for (const History& history : histories) {
      for (const DurabilityModel::YearResult& year : history) {
        for (const double seconds : year.repair_seconds[kind]) minutes.push_back(seconds / 60);
      }
    }
    PrintEstimate(names[kind], minutes);
  }
}

int Run(int argc, char** argv) {
  DurabilityModel::Options options;
  PlacementPolicy::Options& placement = options.cluster.placement;
  size_t year_count = 5;
  uint64_t history_count = 3;
  bool is_unequal = false;
  CLI::App app("Simulates years of failures of 12,000 servers in 400 racks that hold 40 PB");
  app.option_defaults()->always_capture_default();
  app.add_option("--scatter-width", placement.scatter_width,
                 "0 is the default of the masters, and 1000000 is random placement")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--substitutes", placement.substitute_count)->check(CLI::Range(1, 100));
  app.add_option("--years", year_count)->check(CLI::Range(1, 100));
  app.add_option("--histories", history_count, "Each takes one thread and about 1 GiB")
      ->check(CLI::Range(1, 100));
  app.add_option("--power-cuts", options.power_cut_rate, "Per year")->check(CLI::Range(0.0, 10.0));
  app.add_option("--turnover", options.turnover_fraction, "Per year")->check(CLI::Range(0.0, 1.0));
  app.add_flag("--unequal", is_unequal, "Racks of 10 to 50 servers, and disks of 6, 12 and 24 TB");
  CLI11_PARSE(app, argc, argv);
  if (is_unequal) {
    options.disk_capacities = {6'000'000'000'000, 12'000'000'000'000, 24'000'000'000'000};
    std::vector<size_t>& rack_sizes = options.cluster.rack_sizes;
    for (size_t rack = 0; rack < rack_sizes.size(); ++rack) rack_sizes[rack] = 10 + rack % 5 * 10;
  }

  std::vector<std::future<History>> futures;
  for (uint64_t seed = 1; seed <= history_count; ++seed) {
    futures.push_back(std::async(std::launch::async, RunHistory, options, seed, year_count));
  }
  std::vector<History> histories;
  histories.reserve(futures.size());
  for (std::future<History>& future : futures) histories.push_back(future.get());
  PrintSummary(histories, options.power_cut_rate);
  return 0;
}

}  // namespace
}  // namespace rackfs

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) { return rackfs::Run(argc, argv); }
