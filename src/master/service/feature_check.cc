#include "master/service/feature_check.h"

#include <string>

#include "common/status.h"
#include "metadata/feature_level_fields.h"

namespace rackfs {

absl::Status CheckFeatureLevel(const proto::MutationRequest& mutation, FeatureLevel level) {
  if (level >= kMaxFeatureLevel) return absl::OkStatus();
  const std::string bytes = mutation.SerializeAsString();
  FeatureLevel required_level = level;
  while (metadata::RemoveFieldsAboveLevel(proto::MutationRequest::descriptor(), bytes,
                                          required_level)) {
    ++required_level;
  }
  if (required_level == level) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the request needs a higher feature level: required_level=%d cluster_level=%d",
      required_level, level));
}

}  // namespace rackfs
