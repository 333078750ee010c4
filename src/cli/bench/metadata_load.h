#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>
#include <vector>

#include <absl/status/status.h>

#include "cli/output.h"
#include "runtime/runtime.h"

namespace rackfs {

// One client of a metadata load, with its own connections and session. Each operation returns once
// a master has answered it and the answer has been checked.
//
// Thread ownership: belongs to the runtime for which it was created.
class MetadataLoadClient {
 public:
  virtual ~MetadataLoadClient() = default;

  virtual Task<absl::Status> PrepareState() = 0;
  virtual Task<absl::Status> SendQuery() = 0;
  virtual Task<absl::Status> SendMutation() = 0;

  // Checks that each acknowledged mutation was applied once, and closes the session.
  virtual Task<absl::Status> VerifyAndClose() = 0;
};

struct MetadataLoad {
  Duration duration{};
  double mutation_fraction = 0;
  // If positive, arrivals are a Poisson process of this rate, clients are Zipf-distributed, and
  // latency counts from the scheduled arrival.
  uint64_t operations_per_second = 0;
  // Otherwise each client keeps this many operations pending.
  uint64_t queue_depth = 1;
  // Gives all clients of an open loop the same rate, so that few of their operations form batches.
  bool is_uniform = false;
};

// Runs clients on several event loop threads. Thread ownership: one thread.
class MetadataLoadGenerator {
 public:
  using ClientFactory =
      std::function<std::unique_ptr<MetadataLoadClient>(Runtime&, size_t client_index)>;

  // Returns the threads that suit loads with `queue_depth` beside masters on the same machine.
  static size_t ChooseThreadCount(uint64_t queue_depth);

  MetadataLoadGenerator(size_t client_count, size_t thread_count,
                        const ClientFactory& create_client);
  ~MetadataLoadGenerator();

  absl::Status PrepareClients();
  absl::Status VerifyAndCloseClients();

  // Fills `report` with the rate and latency of the successful operations, and returns the worst
  // error of the others. `stop_token` ends the load early.
  absl::Status RunLoad(const MetadataLoad& load, const std::stop_token& stop_token, Json& report);

 private:
  class Worker;

  absl::Status RunOnWorkers(const std::function<Task<>(Worker&)>& create_task);

  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace rackfs
