#include "cli/bench/metadata_load.h"

#include <algorithm>
#include <latch>
#include <numeric>
#include <random>

#include <nlohmann/json.hpp>

#include "cli/bench/report.h"
#include "rackfs/errors.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/system_call.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

// Leaves most cores to masters on the same machine.
constexpr size_t kCoresPerWorker = 4;
// Deep queues reach rates at which fewer workers would be the limit.
constexpr size_t kCoresPerPipeliningWorker = 2;

// Further arrivals of an open loop wait, and the wait counts as latency.
constexpr size_t kMaxPendingOperations = 65536;

// Bounds the handshakes that one worker has pending.
constexpr size_t kMaxPreparingClients = 32;

struct Schedule {
  bool IsOver(TimePoint time) const { return time >= end_time || stop_token.stop_requested(); }

  const MetadataLoad& load;
  const std::stop_token& stop_token;
  TimePoint end_time;
  double total_client_weight = 0;
};

struct Outcomes {
  std::vector<Duration> query_latencies;
  std::vector<Duration> mutation_latencies;
  uint64_t error_count = 0;
};

// A retryable error must not hide a wrong answer.
void KeepWorstError(const absl::Status& status, absl::Status& worst_error) {
  if (!status.ok() && (worst_error.ok() || IsRetryable(worst_error))) worst_error = status;
}

Task<> RunAndCountDown(Task<> task, std::latch& completion) {
  co_await task;
  completion.count_down();
}

}  // namespace

// One event loop thread and its clients. Other threads access it only while it runs no task.
class MetadataLoadGenerator::Worker {
 public:
  ~Worker() { thread_.Stop(); }

  Runtime& GetRuntime() { return thread_.GetRuntime(); }
  std::vector<double> ListWeights(const MetadataLoad& load) const {
    return load.is_uniform ? std::vector<double>(clients_.size(), 1) : zipf_weights_;
  }
  double GetWeight(const MetadataLoad& load) const {
    const std::vector<double> weights = ListWeights(load);
    return std::reduce(weights.begin(), weights.end());
  }
  Outcomes TakeOutcomes() { return std::exchange(outcomes_, {}); }
  absl::Status TakeStatus() { return std::exchange(status_, {}); }

  void AddClient(size_t client_index, const ClientFactory& create_client) {
    clients_.push_back(create_client(GetRuntime(), client_index));
    zipf_weights_.push_back(1 / static_cast<double>(client_index + 1));
  }

  Task<> CallClients(Task<absl::Status> (MetadataLoadClient::*method)()) {
    TaskGroup group(GetRuntime());
    for (const auto& client : clients_) {
      co_await group.WaitForCapacity(kMaxPreparingClients);
      group.Spawn(RecordStatus((*client.*method)()));
    }
    co_await group.Join();
  }

  Task<> RunOpenLoop(const Schedule& schedule) {
    const std::vector<double> weights = ListWeights(schedule.load);
    std::discrete_distribution<size_t> client_index(weights.begin(), weights.end());
    std::exponential_distribution<double> interval_seconds(
        static_cast<double>(schedule.load.operations_per_second) * GetWeight(schedule.load) /
        schedule.total_client_weight);
    TaskGroup group(GetRuntime());
    for (TimePoint time = GetRuntime().GetTime();
         !schedule.IsOver(time += FromSeconds(interval_seconds(random_)));) {
      if (time > GetRuntime().GetTime()) co_await GetRuntime().SleepUntil(time);
      co_await group.WaitForCapacity(kMaxPendingOperations);
      group.Spawn(RunOperation(*clients_[client_index(random_)], schedule.load, time));
    }
    co_await group.Join();
  }

  Task<> RunClosedLoops(const Schedule& schedule) {
    TaskGroup group(GetRuntime());
    for (const auto& client : clients_) {
      for (uint64_t count = 0; count < schedule.load.queue_depth; ++count) {
        group.Spawn(RunClosedLoop(*client, schedule));
      }
    }
    co_await group.Join();
  }

 private:
  Task<> RecordStatus(Task<absl::Status> task) { status_.Update(co_await task); }

  Task<> RunClosedLoop(MetadataLoadClient& client, const Schedule& schedule) {
    while ((status_.ok() || IsRetryable(status_)) && !schedule.IsOver(GetRuntime().GetTime())) {
      co_await RunOperation(client, schedule.load, GetRuntime().GetTime());
    }
  }

  Task<> RunOperation(MetadataLoadClient& client, const MetadataLoad& load, TimePoint start_time) {
    const bool is_mutation = std::bernoulli_distribution(load.mutation_fraction)(random_);
    Task<absl::Status> operation = is_mutation ? client.SendMutation() : client.SendQuery();
    if (const absl::Status status = co_await operation; !status.ok()) {
      ++outcomes_.error_count;
      KeepWorstError(status, status_);
      co_return;
    }
    (is_mutation ? outcomes_.mutation_latencies : outcomes_.query_latencies)
        .push_back(GetRuntime().GetTime() - start_time);
  }

  RuntimeThread thread_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<std::unique_ptr<MetadataLoadClient>> clients_;
  std::vector<double> zipf_weights_;
  Outcomes outcomes_;
  absl::Status status_;
};

size_t MetadataLoadGenerator::ChooseThreadCount(uint64_t queue_depth) {
  return GetAvailableCoreCount() / (queue_depth > 1 ? kCoresPerPipeliningWorker : kCoresPerWorker);
}

MetadataLoadGenerator::MetadataLoadGenerator(size_t client_count, size_t thread_count,
                                             const ClientFactory& create_client) {
  workers_.resize(std::clamp<size_t>(thread_count, 1, client_count));
  for (auto& worker : workers_) worker = std::make_unique<Worker>();
  RunOnWorkers([&](Worker& worker) -> Task<> {
    for (size_t index = 0; index < client_count; ++index) {
      if (workers_[index % workers_.size()].get() == &worker)
        worker.AddClient(index, create_client);
    }
    co_return;
  }).IgnoreError();
}

MetadataLoadGenerator::~MetadataLoadGenerator() = default;

absl::Status MetadataLoadGenerator::PrepareClients() {
  return RunOnWorkers(
      [](Worker& worker) { return worker.CallClients(&MetadataLoadClient::PrepareState); });
}

absl::Status MetadataLoadGenerator::VerifyAndCloseClients() {
  return RunOnWorkers(
      [](Worker& worker) { return worker.CallClients(&MetadataLoadClient::VerifyAndClose); });
}

absl::Status MetadataLoadGenerator::RunLoad(const MetadataLoad& load,
                                            const std::stop_token& stop_token, Json& report) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  Schedule schedule = {load, stop_token, start_time + load.duration};
  for (const auto& worker : workers_) schedule.total_client_weight += worker->GetWeight(load);
  const absl::Status status = RunOnWorkers([&](Worker& worker) {
    return load.operations_per_second > 0 ? worker.RunOpenLoop(schedule)
                                          : worker.RunClosedLoops(schedule);
  });
  const double elapsed_seconds = ToSeconds(std::chrono::steady_clock::now() - start_time);

  Outcomes total;
  for (const auto& worker : workers_) {
    const Outcomes outcomes = worker->TakeOutcomes();
    std::ranges::copy(outcomes.query_latencies, std::back_inserter(total.query_latencies));
    std::ranges::copy(outcomes.mutation_latencies, std::back_inserter(total.mutation_latencies));
    total.error_count += outcomes.error_count;
  }
  std::vector<Duration> latencies = total.query_latencies;
  std::ranges::copy(total.mutation_latencies, std::back_inserter(latencies));
  report = {{"duration_seconds", elapsed_seconds},
            {"operations_per_second",
             static_cast<uint64_t>(static_cast<double>(latencies.size()) / elapsed_seconds)},
            {"errors", total.error_count},
            {"latency", SummarizeLatencies(std::move(latencies))},
            {"query_latency", SummarizeLatencies(std::move(total.query_latencies))},
            {"mutation_latency", SummarizeLatencies(std::move(total.mutation_latencies))}};
  return status;
}

absl::Status MetadataLoadGenerator::RunOnWorkers(
    const std::function<Task<>(Worker&)>& create_task) {
  std::latch completion(std::ssize(workers_));
  for (const auto& worker : workers_) {
    worker->GetRuntime().Post(
        [&] { worker->GetRuntime().Spawn(RunAndCountDown(create_task(*worker), completion)); });
  }
  completion.wait();
  absl::Status status;
  for (const auto& worker : workers_) KeepWorstError(worker->TakeStatus(), status);
  return status;
}

}  // namespace rackfs
