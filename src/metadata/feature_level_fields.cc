#include "metadata/feature_level_fields.h"

#include <algorithm>
#include <array>
#include <initializer_list>

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/unknown_field_set.h>
#include <google/protobuf/wire_format_lite.h>

#include "common/check.h"
#include "proto/command.pb.h"

namespace rackfs::metadata {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::UnknownField;

constexpr std::array kLevel2FieldNames = {
    "rackfs.proto.AllocateChunks.rack",
    "rackfs.proto.Command.update_delegation_groups",
    "rackfs.proto.Commit.WriteAt.expects_no_data",
    "rackfs.proto.FileReference.allows_deleted",
    "rackfs.proto.FileReference.lock_session_id",
    "rackfs.proto.FinishRepair.partial_chunk_ids",
    "rackfs.proto.MaintainNamespace.is_copying_paused",
    "rackfs.proto.MutationRequest.create_read_only_key",
    "rackfs.proto.MutationRequest.remove_team",
    "rackfs.proto.MutationRequest.set_lock",
    "rackfs.proto.Remove.expects_no_attributes",
};

const std::initializer_list<const char*> kLevel3FieldNames = {
    // One name for each line, in alphabetical order.
    "rackfs.proto.AdvanceScrub.history",
    "rackfs.proto.ChunkSummary.keeps_later_bytes",
    "rackfs.proto.ClusterCommand.record_restore",
    "rackfs.proto.Commit.receipts",
    "rackfs.proto.Concatenate.Source.cuts_range",
    "rackfs.proto.Concatenate.Source.resolved_path",
    "rackfs.proto.Concatenate.step",
    "rackfs.proto.CreateDirectory.attributes",
    "rackfs.proto.CreateDirectory.replaced_attribute_prefix",
    "rackfs.proto.CreateDirectory.unchanged_since_version",
    "rackfs.proto.CreateStagingFile.is_duplicate",
    "rackfs.proto.CreateStagingFile.is_part",
    "rackfs.proto.CreateStagingFile.replaced_file_ids",
    "rackfs.proto.DiscardStagingFiles.required_file_id",
    "rackfs.proto.MaintainNamespace.replicated_log_index",
    "rackfs.proto.PublishOptions.absent_since_version",
    "rackfs.proto.PublishOptions.ignores_evicted_removals",
    "rackfs.proto.Remove.expected_file_id",
    "rackfs.proto.Remove.removes_empty_parents",
    "rackfs.proto.Remove.unchanged_since_version",
    "rackfs.proto.Rename.expected_destination_id",
    "rackfs.proto.SetLock.keeps_revocation",
    "rackfs.proto.UpdateFile.unchanged_since_version",
};

const std::initializer_list<const char*> kLevel4FieldNames = {
    // One name for each line, in alphabetical order.
    "rackfs.proto.ClusterCommand.commit_stripe",
    "rackfs.proto.ClusterCommand.reduce_copies",
    "rackfs.proto.ClusterCommand.remove_stripe",
    "rackfs.proto.ClusterCommand.restore_copies",
    "rackfs.proto.ClusterCommand.start_stripe",
    "rackfs.proto.ClusterCommand.update_settings",
    "rackfs.proto.Command.set_snapshot_charges",
    "rackfs.proto.CreateSnapshot.read_only_duration_ms",
    "rackfs.proto.MutationRequest.append_staging_file",
    "rackfs.proto.MutationRequest.create_key_with_options",
    "rackfs.proto.MutationRequest.hold_tree",
    "rackfs.proto.MutationRequest.refusal",
    "rackfs.proto.MutationRequest.set_storage_class",
    "rackfs.proto.RegisterServer.zone",
    "rackfs.proto.Truncate.modification_time_unix_ns",
    "rackfs.proto.Truncate.set_attributes",
};

const std::initializer_list<const char*> kLevel5FieldNames = {
    // One name for each line, in alphabetical order.
    "rackfs.proto.Command.revoke_keys",
    "rackfs.proto.CommitStripe.further_stripes",
    "rackfs.proto.CommitStripe.release",
    "rackfs.proto.MaintainNamespace.file_trash_lifetime_ms",
    "rackfs.proto.MutationRequest.mirror_run",
    "rackfs.proto.Remove.expected_version",
    "rackfs.proto.RemoveStripe.holds_members",
    "rackfs.proto.RemoveStripe.release",
    "rackfs.proto.Rename.expected_destination_version",
    "rackfs.proto.Undelete.recovery_time_unix_ms",
};

using LevelMap = absl::flat_hash_map<const FieldDescriptor*, FeatureLevel>;

FeatureLevel FindLevel(const LevelMap& levels, const FieldDescriptor* field) {
  const auto entry = levels.find(field);
  return entry == levels.end() ? kFeatureLevel1 : entry->second;
}

struct LevelSchema {
  LevelSchema() {
    for (const char* name : kLevel2FieldNames) AddField(name, kFeatureLevel2);
    for (const char* name : kLevel3FieldNames) AddField(name, kFeatureLevel3);
    for (const char* name : kLevel4FieldNames) AddField(name, kFeatureLevel4);
    for (const char* name : kLevel5FieldNames) AddField(name, kFeatureLevel5);
    AddEnclosingFields(proto::Command::descriptor());
  }

  void AddField(const char* name, FeatureLevel level) {
    const FieldDescriptor* field =
        proto::Command::descriptor()->file()->pool()->FindFieldByName(name);
    RACKFS_CHECK(field != nullptr);
    field_levels[field] = level;
  }

  // Returns the highest level of a field that `type` contains at any depth.
  FeatureLevel AddEnclosingFields(const Descriptor* type) {
    FeatureLevel max_level = kFeatureLevel1;
    for (int index = 0; index < type->field_count(); ++index) {
      const FieldDescriptor* field = type->field(index);
      if (field->message_type() != nullptr) {
        const FeatureLevel enclosed_level = AddEnclosingFields(field->message_type());
        enclosed_levels[field] = enclosed_level;
      }
      max_level =
          std::max({max_level, FindLevel(field_levels, field), FindLevel(enclosed_levels, field)});
    }
    return max_level;
  }

  LevelMap field_levels;
  // For a field with a message type, the highest level of a field inside it.
  LevelMap enclosed_levels;
};

const LevelSchema& GetSchema() {
  static const auto* const kSchema = new LevelSchema();
  return *kSchema;
}

// Every version skips a group, and fails if groups are nested too deeply.
bool IsRemoved(const UnknownField& value, const FieldDescriptor* field, FeatureLevel level) {
  return GetFieldLevel(field) > level && value.type() != UnknownField::TYPE_GROUP;
}

// Returns true only if `bytes` is well formed and has no field above `level`. Unlike a parse, it
// allocates nothing.
bool HasOnlyFieldsOfLevel(const Descriptor* type, std::string_view bytes, FeatureLevel level) {
  using google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  while (!input.ExpectAtEnd()) {
    const uint32_t tag = input.ReadTag();
    const FieldDescriptor* field = type->FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
    if (GetFieldLevel(field) > level) return false;
    if (WireFormatLite::GetTagWireType(tag) != WireFormatLite::WIRETYPE_LENGTH_DELIMITED ||
        FindLevel(GetSchema().enclosed_levels, field) <= level) {
      if (!WireFormatLite::SkipField(&input, tag)) return false;
      continue;
    }
    int length = 0;
    if (!input.ReadVarintSizeAsInt(&length)) return false;
    const std::string_view value = bytes.substr(input.CurrentPosition(), length);
    if (!input.Skip(length) || !HasOnlyFieldsOfLevel(field->message_type(), value, level)) {
      return false;
    }
  }
  return true;
}

}  // namespace

FeatureLevel GetFieldLevel(const FieldDescriptor* field) {
  return FindLevel(GetSchema().field_levels, field);
}

std::optional<std::string> RemoveFieldsAboveLevel(const Descriptor* type, std::string_view bytes,
                                                  FeatureLevel level) {
  if (level >= kMaxFeatureLevel || HasOnlyFieldsOfLevel(type, bytes, level)) return std::nullopt;
  // Keeps the order of the fields, which selects the member of a oneof.
  google::protobuf::UnknownFieldSet values;
  if (!values.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  bool is_changed = false;
  for (int index = 0; index < values.field_count(); ++index) {
    UnknownField& value = *values.mutable_field(index);
    const FieldDescriptor* field = type->FindFieldByNumber(value.number());
    is_changed |= IsRemoved(value, field, level);
    if (value.type() != UnknownField::TYPE_LENGTH_DELIMITED ||
        FindLevel(GetSchema().enclosed_levels, field) <= level) {
      continue;
    }
    if (const auto part =
            RemoveFieldsAboveLevel(field->message_type(), value.length_delimited(), level)) {
      value.set_length_delimited(*part);
      is_changed = true;
    }
  }
  if (!is_changed) return std::nullopt;
  google::protobuf::UnknownFieldSet kept_values;
  for (int index = 0; index < values.field_count(); ++index) {
    const UnknownField& value = values.field(index);
    if (!IsRemoved(value, type->FindFieldByNumber(value.number()), level)) {
      kept_values.AddField(value);
    }
  }
  std::string result;
  kept_values.SerializeToString(&result);
  return result;
}

void ParseLoggedMessage(std::string_view bytes, FeatureLevel level,
                        google::protobuf::Message& message) {
  const std::optional<std::string> known_bytes =
      RemoveFieldsAboveLevel(message.GetDescriptor(), bytes, level);
  if (known_bytes) bytes = *known_bytes;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) message.Clear();
}

}  // namespace rackfs::metadata
