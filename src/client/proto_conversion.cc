#include "client/proto_conversion.h"

#include <algorithm>

#include "common/identifiers.h"

namespace rackfs {

proto::FileReference EncodeFileReference(const FileReference& file) {
  proto::FileReference reference;
  reference.set_path(file.path);
  reference.set_file_id(file.file_id);
  reference.set_allows_deleted(file.allows_deleted);
  reference.set_lock_session_id(file.lock_session_id);
  return reference;
}

void EncodeAttributes(const Attributes& attributes,
                      google::protobuf::RepeatedPtrField<proto::Attribute>& output) {
  for (const auto& [key, value] : attributes) {
    proto::Attribute& attribute = *output.Add();
    attribute.set_key(key);
    attribute.set_value(value);
  }
}

proto::PublishOptions EncodePublishOptions(const PublishOptions& options) {
  proto::PublishOptions encoded;
  encoded.set_path(options.path);
  encoded.set_overwrite(options.overwrite);
  encoded.set_create_parents(options.create_parents);
  if (options.expected_file_id) encoded.set_expected_file_id(*options.expected_file_id);
  if (options.expected_version) encoded.set_expected_version(*options.expected_version);
  if (options.absent_since_version) encoded.set_absent_since_version(*options.absent_since_version);
  encoded.set_ignores_evicted_removals(options.ignores_evicted_removals);
  EncodeAttributes(options.attributes, *encoded.mutable_attributes());
  if (options.modification_time_unix_ns) {
    encoded.set_modification_time_unix_ns(*options.modification_time_unix_ns);
  }
  return encoded;
}

FileInfo DecodeFileInfo(const proto::FileInfo& file) {
  FileInfo info{.name = file.name(),
                .file_id = file.file_id(),
                .is_directory = file.is_directory(),
                .size = file.size(),
                .file_count = file.file_count(),
                .version = file.version(),
                .rewrite_version = file.rewrite_version(),
                .modification_time_unix_ns = file.modification_time_unix_ns(),
                .retain_until_unix_ms = file.retain_until_unix_ms(),
                .extent_count = file.extent_count()};
  info.change_time_unix_ns = file.change_time_unix_ns();
  info.is_deleted = file.is_deleted();
  if (file.is_cold()) info.storage_class = StorageClass::kCold;
  info.ancestor_move_time_unix_ns = file.ancestor_move_time_unix_ns();
  for (const proto::Attribute& attribute : file.attributes()) {
    info.attributes.emplace(attribute.key(), attribute.value());
  }
  return info;
}

ReplicaInfo DecodeReplicaInfo(const proto::ReplicaLocation& replica) {
  return {.disk_id = replica.disk_id(),
          .server_name = replica.server_name(),
          .address = replica.address(),
          .rack = replica.rack(),
          .disk_path = replica.disk_path(),
          .state = replica.is_disk_unhealthy() ? "unhealthy" : replica.state()};
}

AccessKey DecodeAccessKey(const proto::AccessKey& key) {
  return {.team_id = key.team_id(),
          .key_id = key.key_id(),
          .access_key = key.access_key(),
          .secret_key = key.secret_key()};
}

TeamInfo DecodeTeamInfo(const proto::TeamInfo& team) {
  TeamInfo info{.name = team.name(),
                .team_id = team.team_id(),
                .max_bytes = team.max_bytes(),
                .max_files = team.max_files(),
                .used_bytes = team.used_bytes(),
                .used_files = team.used_files(),
                .trash_bytes = team.trash_bytes(),
                .trash_files = team.trash_files(),
                .unreferenced_bytes = team.unreferenced_bytes(),
                .key_ids = {team.key_ids().begin(), team.key_ids().end()},
                .cold_bytes = team.cold_bytes()};
  for (const uint64_t key_id : team.key_ids()) {
    if (IsReadOnlyKey(key_id)) info.read_only_key_ids.push_back(key_id);
    const auto described =
        std::ranges::find(team.described_keys(), key_id, &proto::DescribedKey::key_id);
    const proto::KeyOptions& options = described == team.described_keys().end()
                                           ? proto::KeyOptions::default_instance()
                                           : described->options();
    info.keys.push_back({key_id,
                         {.is_read_only = IsReadOnlyKey(key_id),
                          .forbids_purge = options.forbids_purge(),
                          .path = options.path(),
                          .label = options.label()},
                         options.expiry_time_unix_ms()});
  }
  for (const proto::TeamInfo::Grant& grant : team.grants()) {
    info.grants.emplace(grant.grantee(), static_cast<AccessLevel>(grant.level()));
  }
  return info;
}

}  // namespace rackfs
