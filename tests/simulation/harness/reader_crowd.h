#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "runtime/synchronization.h"
#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// Clients, each on a host of its own, that read the same file from start to end and verify it.
//
// Thread ownership: that of `cluster`.
class ReaderCrowd {
 public:
  struct Outcome {
    // The first error of a reader, or DataLoss for wrong bytes.
    absl::Status status;
    TimePoint end_time;
    // The longest time for which a reader waited for its next bytes.
    Duration max_wait{};
  };

  // Starts the readers. `content` is that of the file at `path`.
  ReaderCrowd(SimulatedCluster& cluster, size_t reader_count, const std::string& path,
              const Buffer& content);

  // Runs the world until all readers have ended, and returns the worst of each field.
  Outcome WaitForReaders();

 private:
  std::vector<std::pair<ClientNode, Promise<Outcome>>> readers_;
};

}  // namespace rackfs
