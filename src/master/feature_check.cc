#include "master/feature_check.h"

#include <string>

#include "common/status.h"
#include "metadata/level2_fields.h"

namespace rackfs {

absl::Status CheckFeatureLevel(const proto::MutationRequest& mutation, FeatureLevel level) {
  if (level >= kFeatureLevel2) return absl::OkStatus();
  const std::string bytes = mutation.SerializeAsString();
  const std::string_view view = bytes;
  return CheckFeatureLevel({&view, 1}, level);
}

absl::Status CheckFeatureLevel(std::span<const std::string_view> mutations, FeatureLevel level) {
  if (level >= kFeatureLevel2) return absl::OkStatus();
  for (const std::string_view bytes : mutations) {
    if (metadata::RemoveLevel2Fields(proto::MutationRequest::descriptor(), bytes)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the request needs a higher feature level: required_level=%d cluster_level=%d",
          kFeatureLevel2, level));
    }
  }
  return absl::OkStatus();
}

}  // namespace rackfs
