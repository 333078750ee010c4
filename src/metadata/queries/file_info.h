#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "metadata/tables.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// A serialized proto::FileInfo that has only attributes. Empty if there are none.
using EncodedAttributes = std::string;

// Returns `current` without `removed_keys` and with `added`, of which the last value of a key wins.
// Returns InvalidArgument for an empty key or a result above the limits.
absl::StatusOr<EncodedAttributes> EncodeAttributes(
    const Tables& tables, const google::protobuf::RepeatedPtrField<proto::Attribute>& added,
    const EncodedAttributes& current = {},
    const google::protobuf::RepeatedPtrField<std::string>& removed_keys = {});

// Describes an inode in the empty `info`. The totals of the root cover what `caller` may read.
void FillFileInfo(const Tables& tables, TeamId caller, InodeSlot slot, proto::FileInfo& info);

// For queries only. Adds FindReplacementTimeUnixNs() to `ancestor_move_time_unix_ns`.
void AddReplacementTime(const Tables& tables, InodeSlot slot, proto::FileInfo& info);

std::optional<std::string> FindAttribute(const Inode& inode, std::string_view key);

}  // namespace rackfs::metadata
