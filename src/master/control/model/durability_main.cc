// Prints the simulated loss probabilities and repair times that docs/scale.md reports.
#include <algorithm>
#include <cmath>
#include <future>
#include <numeric>
#include <span>
#include <string_view>

#include <CLI/CLI.hpp>
#include <absl/container/btree_map.h>
#include <absl/strings/str_format.h>
#include <boost/math/distributions/students_t.hpp>

#include "master/control/model/durability_model.h"
#include "master/control/model/write_model.h"

namespace rackfs {
namespace {

using History = std::vector<DurabilityModel::YearResult>;

struct Fleet {
  DurabilityModel::Options history;
  WriteModelOptions writes;
  double data_bytes = 0;
  // Of independent chunks. It is the mean of the writes, which may have a peak.
  double deleted_bytes_per_second = 0;
  // The ratio of the fleet's data to that of the history, whose repairs are that much shorter.
  double scale = 1;
};

Fleet MakeReferenceFleet() {
  Fleet fleet = {.writes = {.write_bytes_per_second = 1.3e9,
                            .open_chunk_count = 3000,
                            .read_bytes_per_second = 140e9,
                            .outage_rate = 1},
                 .data_bytes = 40e15,
                 .deleted_bytes_per_second = 1.3e9};
  fleet.history.has_parity = true;
  return fleet;
}

Fleet MakeDenseFleet() {
  Fleet fleet = MakeReferenceFleet();
  constexpr double kGrowth = 6.25;
  fleet.data_bytes *= kGrowth;
  fleet.writes.write_bytes_per_second *= kGrowth;
  fleet.deleted_bytes_per_second *= kGrowth;
  fleet.writes.read_bytes_per_second = 700e9;
  fleet.writes.open_chunk_count =
      std::lround(kGrowth * static_cast<double>(fleet.writes.open_chunk_count));
  fleet.scale = 50;
  fleet.history.cluster = {
      .rack_sizes = std::vector<size_t>(120, 10),
      .bandwidths = {.host_bandwidth = 3'125'000'000, .rack_bandwidth = 12'500'000'000},
      .disks_per_server = 36,
      .zone_count = 6};
  fleet.history.disk_capacities = {static_cast<uint64_t>(24e12 / fleet.scale)};
  return fleet;
}

History RunHistory(DurabilityModel::Options options, uint64_t seed, size_t year_count) {
  if (year_count == 0) return {};
  options.cluster.seed = seed;
  DurabilityModel model(options);
  const auto [min_used, max_used] = model.GetLayout().GetUsedRange();
  absl::PrintF("seed=%d year=0 copysets=%d used=%.3f..%.3f\n", seed,
               model.GetLayout().CountCopysets(), min_used, max_used);
  History history;
  while (history.size() < year_count) {
    const DurabilityModel::YearResult& year = history.emplace_back(model.RunYear());
    absl::PrintF(
        "seed=%d year=%d copysets=%d used=%.3f..%.3f destroyed_copyset=%.4f last_replica_loss=%.2e "
        "overlapping_stripes=%.2e\n",
        seed, history.size(), year.copyset_count, year.min_used_fraction, year.max_used_fraction,
        year.power_cut_loss_probability, year.last_replica_loss_count,
        year.stripes.overlapping_fraction);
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

void PrintLossWithoutParity(const std::vector<History>& histories, double power_cut_rate) {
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
}

// Each risk is a sum over the ways to lose data, and so an upper bound.
void PrintLossWithParity(const Fleet& fleet, const std::vector<History>& histories) {
  const ClusterModel::Options& cluster = fleet.history.cluster;
  const PowerCut cut = {std::reduce(cluster.rack_sizes.begin(), cluster.rack_sizes.end()),
                        fleet.history.power_cut_fraction};
  const auto chunk_bytes = static_cast<double>(fleet.writes.chunk_bytes);
  const double chunk_count = fleet.data_bytes / chunk_bytes;
  const Duration chunk_lifetime = FromSeconds(fleet.data_bytes / fleet.deleted_bytes_per_second);
  absl::btree_map<std::string, std::vector<double>> estimates;
  for (size_t index = 0; index < histories.size(); ++index) {
    WriteModelOptions options = fleet.writes;
    options.cluster = cluster;
    options.cluster.seed = index + 1;
    const auto [vacant_fraction, replacement_rate] =
        SimulateVacancy(kMaxStripeDataCount, chunk_lifetime, index + 1);
    options.replaced_stripes_per_second = replacement_rate * chunk_count / kMaxStripeDataCount;
    options.server_bytes = kReplicaCount * fleet.data_bytes / static_cast<double>(cut.server_count);
    const WriteModelResult writes = SimulateWrites(options);
    double stripe_loss = 0;
    double last_replica_loss = 0;
    for (const DurabilityModel::YearResult& year : histories[index]) {
      const auto year_count = static_cast<double>(histories[index].size());
      stripe_loss += year.stripes.loss_probability * chunk_count / kMaxStripeDataCount / year_count;
      // More data means both more last replicas and longer repairs, but no more rot on a disk.
      const double lost_chunk_count = year.last_replica_loss_count +
                                      year.last_replica_sample_count * fleet.scale * fleet.scale *
                                          ReplicaLayout::kSampleBytes / chunk_bytes;
      last_replica_loss +=
          lost_chunk_count * writes.unprotected_chunk_count / chunk_count / year_count;
    }
    const double unprotected_loss = writes.exposed_set_count * cut.GetProbability(kReplicaCount);
    estimates["chunks_without_parity"].push_back(writes.unprotected_chunk_count);
    estimates["encoded_new_bytes_per_second"].push_back(writes.new_member_rate);
    estimates["encoded_old_bytes_per_second"].push_back(writes.replaced_member_rate);
    estimates["exposed_server_sets"].push_back(writes.exposed_set_count);
    estimates["loss_per_cut_without_parity"].push_back(unprotected_loss);
    estimates["loss_per_cut_with_parity"].push_back(stripe_loss);
    estimates["parity_space"].push_back(writes.parity_fraction);
    estimates["vacant_space"].push_back(vacant_fraction);
    estimates["total_extra_space"].push_back((1 + writes.parity_fraction) / (1 - vacant_fraction) -
                                             1);
    estimates["yearly_last_replica_losses"].push_back(last_replica_loss);
    estimates["yearly_loss_probability"].push_back(-std::expm1(
        -fleet.history.power_cut_rate * (unprotected_loss + stripe_loss) - last_replica_loss));
  }
  for (const auto& [name, values] : estimates) PrintEstimate(name, values);
}

void PrintRepairTimes(const std::vector<History>& histories) {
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
  // The fleet sets the defaults of the other options.
  const bool is_dense = std::ranges::count(std::span(argv, argc), std::string_view("--dense")) > 0;
  Fleet fleet = is_dense ? MakeDenseFleet() : MakeReferenceFleet();
  DurabilityModel::Options& options = fleet.history;
  PlacementPolicy::Options& placement = options.cluster.placement;
  size_t year_count = 5;
  uint64_t history_count = 3;
  int write_hours = 12;
  int failover_minutes = 360;
  bool is_unequal = false;
  CLI::App app("Simulates years of failures of 12,000 servers in 400 racks that hold 40 PB");
  app.option_defaults()->always_capture_default();
  CLI::Option* const dense_flag = app.add_flag("--dense")->description(
      "250 PB on 1,200 servers with 36 disks, in 120 racks and 6 zones");
  app.add_flag("--parity,!--no-parity", options.has_parity)->excludes(dense_flag);
  app.add_flag("--keep-spread,!--no-keep-spread", options.keeps_spread,
               "Repair avoids the servers of a stripe's other members");
  app.add_flag("--active-copysets,!--no-active-copysets", fleet.writes.uses_active_copysets);
  app.add_option("--write-rate", fleet.writes.write_bytes_per_second, "Bytes per second")
      ->check(CLI::Range(1e7, 1e12));
  app.add_option("--read-rate", fleet.writes.read_bytes_per_second, "Bytes per second")
      ->check(CLI::Range(0.0, 1e13));
  app.add_option("--deletion-rate", fleet.deleted_bytes_per_second, "Bytes per second")
      ->check(CLI::Range(1e7, 1e12));
  app.add_option("--outages", fleet.writes.outage_rate,
                 "Per server and year, beyond the dead timeout")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--failover-minutes", failover_minutes, "The interval, or 0 for no failover")
      ->check(CLI::Range(0, 100'000));
  app.add_option("--open-chunks", fleet.writes.open_chunk_count)->check(CLI::Range(1, 1'000'000));
  app.add_option("--write-hours", write_hours, "The risk is the mean over their second half")
      ->check(CLI::Range(1, 1000));
  app.add_option("--scatter-width", placement.scatter_width,
                 "0 is the default of the masters, and 1000000 is random placement")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--substitutes", placement.substitute_count)->check(CLI::Range(1, 100));
  app.add_option("--years", year_count, "0 simulates only the writes")->check(CLI::Range(0, 100));
  app.add_option("--histories", history_count, "Each takes one thread and about 1 GiB")
      ->check(CLI::Range(2, 100));
  app.add_option("--power-cuts", options.power_cut_rate, "Per year")->check(CLI::Range(0.0, 10.0));
  app.add_option("--cut-fraction", options.power_cut_fraction, "Of the servers")
      ->check(CLI::Range(0.0, 0.1));
  app.add_option("--turnover", options.turnover_fraction, "Per year")->check(CLI::Range(0.0, 1.0));
  app.add_flag("--unequal", is_unequal, "Racks of 10 to 50 servers, and disks of 6, 12 and 24 TB")
      ->excludes(dense_flag);
  CLI11_PARSE(app, argc, argv);
  if (is_unequal) {
    options.disk_capacities = {6'000'000'000'000, 12'000'000'000'000, 24'000'000'000'000};
    std::vector<size_t>& rack_sizes = options.cluster.rack_sizes;
    for (size_t rack = 0; rack < rack_sizes.size(); ++rack) rack_sizes[rack] = 10 + rack % 5 * 10;
  }
  fleet.writes.duration = write_hours * 1h;
  fleet.writes.failover_interval = failover_minutes * 1min;
  const double parity_fraction =
      options.has_parity ? 1.0 * kStripeParityCount / kMaxStripeDataCount : 0;
  options.sample_count = std::lround(fleet.data_bytes * (1 + parity_fraction) / fleet.scale /
                                     ReplicaLayout::kSampleBytes);

  std::vector<std::future<History>> futures;
  for (uint64_t seed = 1; seed <= history_count; ++seed) {
    futures.push_back(std::async(std::launch::async, RunHistory, options, seed, year_count));
  }
  std::vector<History> histories;
  histories.reserve(futures.size());
  for (std::future<History>& future : futures) histories.push_back(future.get());
  if (options.has_parity) {
    PrintLossWithParity(fleet, histories);
  } else if (year_count > 0) {
    PrintLossWithoutParity(histories, options.power_cut_rate);
  }
  if (fleet.scale == 1) PrintRepairTimes(histories);
  return 0;
}

}  // namespace
}  // namespace rackfs

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) { return rackfs::Run(argc, argv); }
