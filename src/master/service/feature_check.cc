#include "master/service/feature_check.h"

#include <algorithm>
#include <string>

#include "common/namespace_version.h"
#include "common/status.h"
#include "metadata/feature_level_fields.h"
#include "metadata/teams/team_table.h"

namespace rackfs {

void DropOptionalFields(proto::MutationRequest& mutation, FeatureLevel level) {
  if (level >= kFeatureLevel3) return;
  if (mutation.has_rename()) mutation.mutable_rename()->clear_expected_destination_id();
  if (mutation.has_set_lock()) mutation.mutable_set_lock()->clear_keeps_revocation();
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
  if (mutation.has_create_directory()) {
    mutation.mutable_create_directory()->clear_attributes();
    mutation.mutable_create_directory()->clear_replaced_attribute_prefix();
  }
  if (IsLogIndexVersion(mutation.create_directory().unchanged_since_version())) {
    mutation.mutable_create_directory()->clear_unchanged_since_version();
  }
  if (IsLogIndexVersion(mutation.update_file().unchanged_since_version())) {
    mutation.mutable_update_file()->clear_unchanged_since_version();
  }
  if (!mutation.has_remove()) return;
  if (IsLogIndexVersion(mutation.remove().unchanged_since_version())) {
    mutation.mutable_remove()->clear_unchanged_since_version();
  }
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

absl::Status CheckKeyIsUnique(const proto::MutationRequest& mutation, const ClusterState& state) {
  // Removing servers needs the administrator's key, which can equal only another key of that team.
  const bool issues_key =
      mutation.has_create_team() ||
      (mutation.has_create_access_key() &&
       mutation.create_access_key().team() != metadata::kAdministratorTeamName) ||
      mutation.has_create_read_only_key();
  if (!issues_key || state.GetEpoch() == 0 || state.HasFeatureLevel(kFeatureLevel3)) {
    return absl::OkStatus();
  }
  const ServerTable& servers = state.GetServers();
  size_t server_count = 0;
  size_t confirmed_count = 0;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed) continue;
    ++server_count;
    confirmed_count += std::ranges::any_of(
        server.disks, [&](DiskIndex disk) { return servers.GetDisk(disk).is_reconciled; });
  }
  if (server_count == 0 || 2 * confirmed_count > server_count) return absl::OkStatus();
  return WithReason(
      absl::UnavailableError(absl::StrFormat(
          "after a restore below feature level 3, a new key needs a majority of the chunkservers; "
          "start them, or remove those that are gone: running_servers=%d servers=%d",
          confirmed_count, server_count)),
      ErrorReason::kTooFewRacks);
}

}  // namespace rackfs
