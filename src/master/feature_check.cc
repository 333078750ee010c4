#include "master/feature_check.h"

#include "common/status.h"

namespace rackfs {
namespace {

bool NeedsLevel2(const proto::FileReference& file) {
  return file.allows_deleted() || file.lock_session_id() != 0;
}

bool NeedsLevel2(const proto::MutationRequest& mutation) {
  return mutation.has_set_lock() || mutation.has_remove_team() ||
         mutation.has_create_read_only_key() || mutation.remove().expects_no_attributes() ||
         mutation.commit().write_at().expects_no_data() || NeedsLevel2(mutation.commit().file()) ||
         NeedsLevel2(mutation.truncate().file()) || NeedsLevel2(mutation.update_file().file());
}

}  // namespace

absl::Status CheckFeatureLevel(const proto::MutationRequest& mutation, FeatureLevel level) {
  if (level >= kFeatureLevel2 || !NeedsLevel2(mutation)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the request needs a higher feature level: required_level=%d cluster_level=%d",
      kFeatureLevel2, level));
}

absl::Status CheckFeatureLevel(std::span<const std::string_view> mutations, FeatureLevel level) {
  if (level == kMaxFeatureLevel) return absl::OkStatus();
  proto::MutationRequest mutation;
  for (const std::string_view bytes : mutations) {
    // The log stores these bytes. A new field that is malformed, or that a later field replaces,
    // changes how this release parses them, but not how an earlier one does.
    if (!mutation.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
        mutation.SerializeAsString() != bytes) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "a mutation of the batch is not canonically encoded: cluster_level=%d", level));
    }
    RETURN_IF_ERROR(CheckFeatureLevel(mutation, level));
  }
  return absl::OkStatus();
}

}  // namespace rackfs
