#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "metadata/namespace/inode_table.h"
#include "proto/storage_class.pb.h"

namespace rackfs::metadata {

// Returns InvalidArgument if `rule` has an unknown class or an age that its class does not allow.
absl::StatusOr<StorageRule> DecodeStorageRule(const proto::StorageRule& rule);
proto::StorageRule EncodeStorageRule(StorageRule rule);

// Returns the nearest inode at or above `slot` that has a rule, or else the root.
InodeSlot FindRuleDirectory(const InodeTable& inodes, InodeSlot slot);

// Returns the rule that applies to `slot`.
inline StorageRule GetInheritedRule(const InodeTable& inodes, InodeSlot slot) {
  return inodes[FindRuleDirectory(inodes, slot)].extras.GetFields().storage_rule;
}

}  // namespace rackfs::metadata
