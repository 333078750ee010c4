#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "master/command_log.h"
#include "metadata/mutations/request_checks.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Below feature level 3, the log ignores the id that a removal or rename expects of the entry that
// it removes, and the `unchanged_since_version` of a directory. The leader checks them instead, at
// a moment when no pending proposal can change the outcome, and logs a mutation that fails if they
// do not hold.
//
// Thread ownership: belongs to `runtime`.
// Lifetime: it and `log` must outlive Runtime::Shutdown().
class RemovalChecker {
 public:
  using Record = std::shared_ptr<void>;

  RemovalChecker(Runtime& runtime, const CommandLog& log) : log_(log), proposal_end_(runtime) {}

  // Returns the condition of `mutation` if the log would ignore it.
  std::optional<metadata::ExpectedEntry> FindCondition(
      const proto::MutationRequest& mutation) const;

  // Returns once CheckCondition() is decisive. That call and the proposal must follow without a
  // suspension. `command` must outlive the call.
  Task<absl::Status> WaitForConflicts(const proto::ClientCommand& command,
                                      metadata::ExpectedEntry condition, TimePoint deadline);

  // Returns the error that level 3 has for `command`, after replacing its operation with one that
  // fails with the same code. An unlogged refusal could come from a deposed leader, or contradict
  // another attempt.
  absl::Status CheckCondition(proto::ClientCommand& command,
                              const metadata::ExpectedEntry& condition) const;

  // Precedes each proposal, except that of a batch, which removes and updates no entry. The record
  // must last for as long as the command can be chosen.
  Record AddProposal(const Principal& principal, const proto::MutationRequest& mutation);

 private:
  struct Proposal {
    Principal principal;
    // The paths from which it can remove an entry, or for an update the path of its file.
    std::vector<std::string> paths;
    bool is_update = false;
  };

  bool HasConflict(const metadata::ExpectedEntry& condition) const;

  const CommandLog& log_;
  std::list<Proposal> proposals_;
  ConditionVariable proposal_end_;
};

}  // namespace rackfs
