#include "master/service/absence_conditions.h"

namespace rackfs {
namespace {

proto::PublishOptions* FindTarget(proto::MutationRequest& mutation) {
  if (mutation.commit().has_create()) return mutation.mutable_commit()->mutable_create();
  if (mutation.concatenate().has_target()) return mutation.mutable_concatenate()->mutable_target();
  if (mutation.create_staging_file().has_target()) {
    return mutation.mutable_create_staging_file()->mutable_target();
  }
  if (mutation.publish_staging_file().has_target()) {
    return mutation.mutable_publish_staging_file()->mutable_target();
  }
  return nullptr;
}

}  // namespace

AbsenceConditions::AbsenceConditions(std::span<proto::MutationRequest> mutations,
                                     FeatureLevel level) {
  if (level >= kFeatureLevel3) return;
  for (proto::MutationRequest& mutation : mutations) {
    proto::PublishOptions* target = FindTarget(mutation);
    if (target == nullptr || !target->has_absent_since_version()) continue;
    conditions_.emplace_back(&mutation,
                             metadata::AbsentPath{target->path(), target->absent_since_version(),
                                                  target->ignores_evicted_removals()});
    target->clear_absent_since_version();
    target->clear_ignores_evicted_removals();
  }
}

bool AbsenceConditions::RefuseViolations(const MetadataState& state, TeamId caller) const {
  bool has_violation = false;
  for (const auto& [mutation, condition] : conditions_) {
    // A batch replaces the operations that it refuses.
    proto::PublishOptions* target = FindTarget(*mutation);
    if (target == nullptr || state.HasStayedAbsent(caller, condition)) continue;
    // No file has this version.
    target->set_expected_version(UINT64_MAX);
    has_violation = true;
  }
  return has_violation;
}

}  // namespace rackfs
