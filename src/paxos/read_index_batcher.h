#pragma once

#include <memory>
#include <optional>

#include "paxos/core_driver.h"

namespace rackfs::paxos {

// Obtains read indexes. One quorum check, or one call to the leader, is in flight at a time, and
// the requests that arrive meanwhile share the next.
//
// Thread ownership and lifetime: as for CoreDriver.
class ReadIndexBatcher {
 public:
  explicit ReadIndexBatcher(CoreDriver& driver);

  // Returns an index at or after every command that any master applied before the call.
  Task<absl::StatusOr<LogIndex>> GetReadIndex(TimePoint deadline);

 private:
  struct Batch {
    explicit Batch(Runtime& runtime) : completion(runtime) {}

    absl::StatusOr<LogIndex> index;
    ConditionVariable completion;
  };

  Task<> RunBatchLoop();
  Task<absl::StatusOr<LogIndex>> CheckQuorum();
  Task<absl::StatusOr<LogIndex>> CallLeader();

  CoreDriver& driver_;
  // Null if no request is waiting for a check to start.
  std::shared_ptr<Batch> next_batch_;
  ConditionVariable batch_available_;
};

}  // namespace rackfs::paxos
