#pragma once

#include <array>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "client/read/chunk_fetch.h"
#include "rackfs/client_config.h"

namespace rackfs {

// Event loop threads, each with connections of its own, that receive and verify the pieces of
// streams for which one loop is too slow. See journal/client-data-path.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class FetchWorkers {
 public:
  FetchWorkers(Runtime& runtime, const ClientConfig& config);
  ~FetchWorkers();

  // Runs FetchChunkRange() on a worker, which starts at its first use. Each server is assigned to
  // one worker, so that its requests share a connection and stay in order.
  Task<absl::StatusOr<VerifiedRange>> FetchRange(ChunkFetch fetch);

  // Joins the threads. Requires that `runtime` has shut down.
  void Stop();

 private:
  struct Worker;

  Runtime& runtime_;
  const RpcClientOptions rpc_options_;
  std::array<std::unique_ptr<Worker>, kReplicaCount> workers_;
  absl::flat_hash_map<Address, size_t> worker_indexes_;
  // Fetches on `runtime_` while the process lacks the descriptors or the thread for a worker.
  std::unique_ptr<RpcClient> fallback_rpc_;
};

}  // namespace rackfs
