#pragma once

#include <span>
#include <utility>
#include <vector>

#include "metadata/metadata_state.h"
#include "metadata/mutations/request_checks.h"

namespace rackfs {

// Below feature level 3, the log ignores PublishOptions.absent_since_version, so the leader checks
// it. Pending proposals need no wait: a removal that expects a file id is proposed only while that
// file is present, which fails the condition too.
//
// Lifetime: the mutations must outlive it.
class AbsenceConditions {
 public:
  // Takes the conditions that `level` ignores out of `mutations`.
  AbsenceConditions(std::span<proto::MutationRequest> mutations, FeatureLevel level);

  // Makes each mutation whose condition does not hold fail in the log with kFileChanged, and
  // returns whether there was one. The proposal must follow without a suspension.
  bool RefuseViolations(const MetadataState& state, TeamId caller) const;

 private:
  std::vector<std::pair<proto::MutationRequest*, metadata::AbsentPath>> conditions_;
};

}  // namespace rackfs
