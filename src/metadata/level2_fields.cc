#include "metadata/level2_fields.h"

#include <array>

#include <absl/container/flat_hash_set.h>
#include <google/protobuf/unknown_field_set.h>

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

struct Level2Schema {
  Level2Schema() {
    const Descriptor* command = proto::Command::descriptor();
    for (const char* name : kLevel2FieldNames) {
      fields.insert(command->file()->pool()->FindFieldByName(name));
    }
    RACKFS_CHECK(!fields.contains(nullptr));
    AddEnclosingFields(command);
  }

  // Returns whether `type` contains a field of level 2 at any depth.
  bool AddEnclosingFields(const Descriptor* type) {
    bool has_level_2 = false;
    for (int index = 0; index < type->field_count(); ++index) {
      const FieldDescriptor* field = type->field(index);
      if (field->message_type() != nullptr && AddEnclosingFields(field->message_type())) {
        enclosing_fields.insert(field);
      }
      has_level_2 |= fields.contains(field) || enclosing_fields.contains(field);
    }
    return has_level_2;
  }

  absl::flat_hash_set<const FieldDescriptor*> fields;
  absl::flat_hash_set<const FieldDescriptor*> enclosing_fields;
};

const Level2Schema& GetSchema() {
  static const auto* const kSchema = new Level2Schema();
  return *kSchema;
}

// Every version skips a group, and fails if groups are nested too deeply.
bool IsRemoved(const UnknownField& value, const FieldDescriptor* field) {
  return IsLevel2Field(field) && value.type() != UnknownField::TYPE_GROUP;
}

}  // namespace

bool IsLevel2Field(const FieldDescriptor* field) { return GetSchema().fields.contains(field); }

std::optional<std::string> RemoveLevel2Fields(const Descriptor* type, std::string_view bytes) {
  // Keeps the order of the fields, which selects the member of a oneof.
  google::protobuf::UnknownFieldSet values;
  if (!values.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  bool is_changed = false;
  for (int index = 0; index < values.field_count(); ++index) {
    UnknownField& value = *values.mutable_field(index);
    const FieldDescriptor* field = type->FindFieldByNumber(value.number());
    is_changed |= IsRemoved(value, field);
    if (value.type() != UnknownField::TYPE_LENGTH_DELIMITED ||
        !GetSchema().enclosing_fields.contains(field)) {
      continue;
    }
    if (const auto part = RemoveLevel2Fields(field->message_type(), value.length_delimited())) {
      value.set_length_delimited(*part);
      is_changed = true;
    }
  }
  if (!is_changed) return std::nullopt;
  google::protobuf::UnknownFieldSet kept_values;
  for (int index = 0; index < values.field_count(); ++index) {
    const UnknownField& value = values.field(index);
    if (!IsRemoved(value, type->FindFieldByNumber(value.number()))) kept_values.AddField(value);
  }
  std::string result;
  kept_values.SerializeToString(&result);
  return result;
}

void ParseLoggedMessage(std::string_view bytes, FeatureLevel level,
                        google::protobuf::Message& message) {
  std::optional<std::string> level1_bytes;
  if (level < kFeatureLevel2) level1_bytes = RemoveLevel2Fields(message.GetDescriptor(), bytes);
  if (level1_bytes) bytes = *level1_bytes;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) message.Clear();
}

}  // namespace rackfs::metadata
