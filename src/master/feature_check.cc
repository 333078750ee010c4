#include "master/feature_check.h"

#include <string>

#include "common/status.h"
#include "metadata/feature_level_fields.h"

namespace rackfs {

void DropOptionalFields(proto::MutationRequest& mutation, FeatureLevel level) {
  if (level >= kFeatureLevel3) return;
  if (mutation.has_rename()) mutation.mutable_rename()->clear_expected_destination_id();
  if (mutation.has_discard_staging_files()) {
    mutation.mutable_discard_staging_files()->clear_required_file_id();
  }
  if (mutation.has_create_staging_file()) {
    mutation.mutable_create_staging_file()->clear_is_duplicate();
    mutation.mutable_create_staging_file()->clear_is_part();
    mutation.mutable_create_staging_file()->clear_replaced_file_ids();
  }
  if (mutation.has_concatenate()) {
    for (auto& source : *mutation.mutable_concatenate()->mutable_sources())
      source.clear_cuts_range();
  }
  if (!mutation.has_remove()) return;
  mutation.mutable_remove()->clear_expected_file_id();
  mutation.mutable_remove()->clear_removes_empty_parents();
}

absl::Status CheckFeatureLevel(const proto::MutationRequest& mutation, FeatureLevel level) {
  if (level >= kMaxFeatureLevel) return absl::OkStatus();
  const std::string bytes = mutation.SerializeAsString();
  const std::string_view view = bytes;
  return CheckFeatureLevel({&view, 1}, level);
}

absl::Status CheckFeatureLevel(std::span<const std::string_view> mutations, FeatureLevel level) {
  for (const std::string_view bytes : mutations) {
    FeatureLevel required_level = level;
    while (metadata::RemoveFieldsAboveLevel(proto::MutationRequest::descriptor(), bytes,
                                            required_level)) {
      ++required_level;
    }
    if (required_level > level) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the request needs a higher feature level: required_level=%d cluster_level=%d",
          required_level, level));
    }
  }
  return absl::OkStatus();
}

}  // namespace rackfs
