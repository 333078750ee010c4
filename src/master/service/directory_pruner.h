#pragma once

#include <functional>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "master/command_log.h"

namespace rackfs {

// On the leader, removes the metadata::EmptiedDirectories that their client has left behind.
//
// Thread ownership: belongs to `runtime`.
// Lifetime: it and `log` must outlive Runtime::Shutdown().
class DirectoryPruner {
 public:
  // Serves a mutation as that of a server, which includes the recall of delegations.
  using Mutator = std::function<Task<absl::StatusOr<proto::MutationResponse>>(
      proto::MutationRequest, TimePoint deadline)>;

  DirectoryPruner(Runtime& runtime, const CommandLog& log, Mutator mutator)
      : runtime_(runtime), log_(log), mutator_(std::move(mutator)) {}

  // Runs until the runtime shuts down.
  Task<> RunPruning();

 private:
  Task<absl::Status> RemoveDirectories(std::vector<FileId> file_ids);

  Runtime& runtime_;
  const CommandLog& log_;
  const Mutator mutator_;
};

}  // namespace rackfs
