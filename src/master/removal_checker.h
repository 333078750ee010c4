#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "master/command_log.h"
#include "metadata/request_checks.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Below feature level 3, the log ignores the id that a removal or rename expects of the entry that
// it removes. The leader checks that id instead, at a moment when no pending proposal can take the
// entry from its path, and logs a mutation that fails if it differs.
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

  // Precedes each proposal, except that of a batch, which removes no entry. The record must last
  // for as long as the command can be chosen.
  Record AddProposal(const Principal& principal, const proto::MutationRequest& mutation);

 private:
  struct Proposal {
    Principal principal;
    // The paths from which it can remove an entry.
    std::vector<std::string> paths;
  };

  bool HasConflict(const metadata::ExpectedEntry& condition) const;

  const CommandLog& log_;
  std::list<Proposal> proposals_;
  ConditionVariable proposal_end_;
};

}  // namespace rackfs
