#pragma once

#include <memory>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "master/control/leader_context.h"

namespace rackfs {

// While the cluster is frozen, revokes the keys that the chunkservers' stamps name as revoked.
//
// Thread ownership: belongs to the master's runtime. Lifetime: that of the tasks of `context`.
class RevocationRecoverer {
 public:
  explicit RevocationRecoverer(LeaderContext& context);

  // Returns Unavailable while a running chunkserver has a revocation that the state lacks.
  absl::Status CheckComplete() const;

 private:
  using Heartbeats = std::vector<std::shared_ptr<const proto::Heartbeat>>;

  Heartbeats ListServersWithUnknownRevocation() const;
  Task<> RecoverContinuously();
  Task<absl::Status> RepeatRevocations(std::shared_ptr<const proto::Heartbeat> heartbeat);

  LeaderContext& context_;
  // The lists of different servers can displace each other from the state.
  absl::flat_hash_set<uint64_t> repeated_key_ids_;
};

}  // namespace rackfs
