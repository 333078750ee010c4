#pragma once

#include <memory>

#include <absl/status/status.h>

#include "chunkserver/chunkserver_options.h"
#include "rpc/credentials.h"
#include "runtime/runtime.h"

namespace rackfs {

// Stores chunk replicas on several disks and serves the methods of proto/chunkserver.proto.
//
// Thread ownership: belongs to `runtime`. Heartbeats run on `heartbeat_runtime`, which is another
// thread in production and may be `runtime` itself in a simulation.
// Lifetime: must outlive Runtime::Shutdown() of both runtimes.
class Chunkserver {
 public:
  Chunkserver(Runtime& runtime, Runtime& heartbeat_runtime, ClusterKeys keys,
              ChunkserverOptions options);
  ~Chunkserver();

  // Opens the disks, starts listening and starts the heartbeats. A disk that cannot be opened is
  // logged and omitted, until it recovers if it is stalled or failing. Returns an error if no disk
  // is usable, if a disk belongs to another cluster or is in use by another server, or if the
  // address cannot be bound.
  Task<absl::Status> Start();

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace rackfs
