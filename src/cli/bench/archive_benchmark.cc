#include "cli/bench/archive_benchmark.h"

#include <algorithm>
#include <thread>

#include <nlohmann/json.hpp>

#include "cli/bench/arrival_schedule.h"
#include "cli/bench/report.h"
#include "common/status.h"

namespace rackfs {
namespace {

using Clock = std::chrono::steady_clock;

// Further arrivals wait for a worker, and the wait counts as latency.
constexpr size_t kWorkerCount = 256;

constexpr Duration kStopPollInterval = 50ms;

struct Completion {
  Arrival arrival;
  Duration latency{};
  bool is_dropped = false;
  bool is_refused = false;
  // OK for a request that was dropped or refused.
  absl::Status status;
};

// Executes arrivals until one is scheduled after `end_time`, which another thread may lower.
std::vector<Completion> RunWorker(ArchiveDataset& dataset, ArrivalSchedule& schedule,
                                  TimePoint start_time, const std::atomic<Duration>& end_time,
                                  bool expects_refusals) {
  std::vector<Completion> completions;
  while (true) {
    const Arrival arrival = schedule.TakeArrival();
    const Duration arrival_time = FromSeconds(arrival.seconds);
    const TimePoint scheduled_time = start_time + arrival_time;
    while (arrival_time < end_time.load() && Clock::now() < scheduled_time) {
      std::this_thread::sleep_until(
          std::min(scheduled_time, Clock::now() + 10 * kStopPollInterval));
    }
    if (arrival_time >= end_time.load()) return completions;

    Completion& completion = completions.emplace_back(arrival);
    completion.is_dropped = Clock::now() - scheduled_time > FromSeconds(kMaxBacklogSeconds);
    if (!completion.is_dropped) {
      completion.status =
          arrival.is_read
              ? dataset.ReadRecord(arrival.team_index, arrival.file_index, arrival.random_bits)
              : dataset.AppendRecord(arrival.team_index, arrival.file_index);
    }
    completion.is_refused =
        expects_refusals && GetReason(completion.status) == ErrorReason::kOverloaded;
    if (completion.is_refused) completion.status = absl::OkStatus();
    completion.latency = Clock::now() - scheduled_time;
  }
}

template <typename Predicate>
Json SummarizeMatching(const std::vector<Completion>& completions, Predicate is_included) {
  std::vector<Duration> latencies;
  for (const Completion& completion : completions) {
    if (!completion.is_refused && is_included(completion.arrival))
      latencies.push_back(completion.latency);
  }
  return SummarizeLatencies(std::move(latencies));
}

Json BuildReport(const std::vector<Completion>& completions, uint64_t record_bytes,
                 Duration load_duration) {
  Duration elapsed_time = load_duration;
  uint64_t completed_bytes = 0;
  std::vector<uint64_t> bytes_by_second;
  for (const Completion& completion : completions) {
    if (completion.is_dropped || completion.is_refused || !completion.status.ok()) continue;
    const Duration completion_time = FromSeconds(completion.arrival.seconds) + completion.latency;
    elapsed_time = std::max(elapsed_time, completion_time);
    completed_bytes += record_bytes;
    bytes_by_second.resize(elapsed_time / 1s + 1);
    bytes_by_second[completion_time / 1s] += record_bytes;
  }
  return {{"duration_seconds", ToSeconds(elapsed_time)},
          {"completed_bytes", completed_bytes},
          {"goodput_bytes_per_second",
           static_cast<uint64_t>(static_cast<double>(completed_bytes) / ToSeconds(elapsed_time))},
          {"errors", std::ranges::count_if(
                         completions, [](const Completion& item) { return !item.status.ok(); })},
          {"dropped", std::ranges::count_if(completions, &Completion::is_dropped)},
          {"refused", std::ranges::count_if(completions, &Completion::is_refused)},
          {"latency", SummarizeMatching(completions, [](const Arrival&) { return true; })},
          {"read_latency",
           SummarizeMatching(completions, [](const Arrival& item) { return item.is_read; })},
          {"append_latency",
           SummarizeMatching(completions, [](const Arrival& item) { return !item.is_read; })},
          {"bytes_by_second", bytes_by_second}};
}

}  // namespace

absl::Status RunArchiveLoad(ArchiveDataset& dataset, const ArchiveLayout& layout,
                            const ArchiveLoad& load, const std::stop_token& stop_token,
                            Json& report) {
  ArrivalSchedule schedule(
      {.seed = load.seed,
       .team_count = layout.team_count,
       .files_per_team = layout.files_per_team,
       .arrivals_per_second = static_cast<double>(load.offered_bytes_per_second) /
                              static_cast<double>(layout.record_bytes)});
  std::atomic<Duration> end_time = load.duration;
  std::vector<std::vector<Completion>> worker_completions(kWorkerCount);
  const TimePoint start_time = Clock::now();
  {
    std::vector<std::jthread> workers;
    workers.reserve(kWorkerCount);
    for (std::vector<Completion>& completions : worker_completions) {
      workers.emplace_back([&] {
        completions = RunWorker(dataset, schedule, start_time, end_time, load.expects_refusals);
      });
    }
    while (!stop_token.stop_requested() && Clock::now() < start_time + load.duration) {
      std::this_thread::sleep_for(kStopPollInterval);
    }
    end_time = std::min<Duration>(load.duration, Clock::now() - start_time);
  }

  std::vector<Completion> completions;
  for (const std::vector<Completion>& part : worker_completions) {
    completions.insert(completions.end(), part.begin(), part.end());
  }
  report = {{"seed", load.seed}, {"offered_bytes_per_second", load.offered_bytes_per_second}};
  report.update(BuildReport(completions, layout.record_bytes, end_time));

  absl::Status status;
  for (const Completion& completion : completions) status.Update(completion.status);
  return status.ok() ? dataset.VerifyFileSizes() : status;
}

}  // namespace rackfs
