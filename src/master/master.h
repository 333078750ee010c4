#pragma once

#include <memory>

#include <absl/status/status.h>

#include "master/master_options.h"
#include "metadata/metadata_state.h"
#include "paxos/replicated_log.h"
#include "rpc/credentials.h"
#include "runtime/runtime.h"

namespace rackfs {

class ClusterController;
// One master process: the replicated state, the services for clients and the cluster controller.
//
// Thread ownership: belongs to `runtime`; it receives heartbeats on `heartbeat_runtime`.
// Lifetime: must outlive Runtime::Shutdown() of both runtimes.
class Master {
 public:
  Master(Runtime& runtime, Runtime& heartbeat_runtime, ClusterKeys keys, MasterOptions options);
  ~Master();

  // Loads the state from the data directory and starts serving. The group may not have a leader
  // yet.
  Task<absl::Status> Start();

  // These return null until Start() has opened the data directory.
  const ReplicatedLog* GetLog() const;
  MetadataState* GetState();
  ClusterController* GetController();

 private:
  struct Components;

  Runtime& runtime_;
  Runtime& heartbeat_runtime_;
  const ClusterKeys keys_;
  const MasterOptions options_;
  std::unique_ptr<Components> components_;
};

}  // namespace rackfs
