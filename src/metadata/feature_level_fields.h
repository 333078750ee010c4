#pragma once

#include <optional>
#include <string>
#include <string_view>

#include <google/protobuf/descriptor.h>
#include <google/protobuf/message.h>

#include "common/feature_level.h"

namespace rackfs::metadata {

// Returns the feature level that introduced `field` of a log command. The fields that set the
// feature level count as level 1.
FeatureLevel GetFieldLevel(const google::protobuf::FieldDescriptor* field);

// Returns `bytes`, an encoded `type`, without the fields above `level` at any depth, or nullopt if
// it finds none. `type` is proto::Command or a part of it. A malformed message stays malformed.
std::optional<std::string> RemoveFieldsAboveLevel(const google::protobuf::Descriptor* type,
                                                  std::string_view bytes, FeatureLevel level);

// Parses `bytes` with the schema of `level`, and clears `message` if they are malformed. A leader
// logs fields that it does not know. Ignoring them after parsing would not suffice: such a field
// can replace another member of a oneof, or be malformed.
void ParseLoggedMessage(std::string_view bytes, FeatureLevel level,
                        google::protobuf::Message& message);

}  // namespace rackfs::metadata
