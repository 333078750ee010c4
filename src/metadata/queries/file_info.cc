#include "metadata/queries/file_info.h"

#include <algorithm>
#include <limits>
#include <map>

#include "common/check.h"
#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/namespace/recovery_times.h"
#include "metadata/namespace/replacement_time.h"
#include "protocol/mirror_attribute_keys.h"

namespace rackfs::metadata {
namespace {

void FillRootTotals(const Tables& tables, TeamId caller, proto::FileInfo& info) {
  constexpr uint64_t kMaxTotalBytes = std::numeric_limits<int64_t>::max();
  tables.teams.VisitReadableTeams(caller, [&](const Team& team) {
    const Usage& usage = team.linked_usage;
    info.set_size(std::min(info.size() + usage.byte_count, kMaxTotalBytes));
    info.set_file_count(info.file_count() + usage.file_count);
  });
}

int64_t GetAncestorMoveTimeUnixNs(const InodeTable& inodes, InodeSlot slot) {
  int64_t time_unix_ns = 0;
  while ((slot = inodes[slot].parent) != kRootSlot) {
    time_unix_ns = std::max(time_unix_ns, inodes[slot].GetDirectory().move_time_unix_ns);
  }
  return time_unix_ns;
}

}  // namespace

absl::StatusOr<EncodedAttributes> EncodeAttributes(
    const Tables& tables, const google::protobuf::RepeatedPtrField<proto::Attribute>& added,
    const EncodedAttributes& current,
    const google::protobuf::RepeatedPtrField<std::string>& removed_keys) {
  if (added.empty() && removed_keys.empty()) return current;
  const auto check_count = [](size_t count) {
    if (count <= kMaxAttributeCount) return absl::OkStatus();
    return absl::InvalidArgumentError(
        absl::StrFormat("attribute count is %d, the limit is %d", count, kMaxAttributeCount));
  };
  const auto is_counted = [&](std::string_view key, std::string_view value) {
    return (key != kMirrorOriginAttribute && key != kMirrorStateAttribute) ||
           value.size() > kMaxMirrorAttributeBytes ||
           !tables.cluster.HasFeatureLevel(kFeatureLevel4);
  };
  const ptrdiff_t added_count = std::ranges::count_if(
      added, [&](const auto& attribute) { return is_counted(attribute.key(), attribute.value()); });
  // Repetitions of the two keys count.
  RETURN_IF_ERROR(
      check_count(std::max<ptrdiff_t>({added_count, added.size() - 2, removed_keys.size()})));

  proto::FileInfo old_info;
  RACKFS_CHECK(old_info.ParseFromString(current));
  std::map<std::string_view, std::string_view> values;
  for (const proto::Attribute& attribute : old_info.attributes()) {
    values[attribute.key()] = attribute.value();
  }
  for (const std::string& key : removed_keys) values.erase(key);
  for (const proto::Attribute& attribute : added) values[attribute.key()] = attribute.value();

  size_t attribute_count = 0;
  size_t byte_count = 0;
  for (const auto& [key, value] : values) {
    if (!is_counted(key, value)) continue;
    ++attribute_count;
    byte_count += key.size() + value.size();
  }
  RETURN_IF_ERROR(check_count(attribute_count));
  if (values.contains("")) return absl::InvalidArgumentError("an attribute key is empty");
  if (byte_count > kMaxAttributeBytes) {
    return absl::InvalidArgumentError(absl::StrFormat("attribute size is %d bytes, the limit is %d",
                                                      byte_count, kMaxAttributeBytes));
  }
  if (values.empty()) return EncodedAttributes();

  proto::FileInfo info;
  for (const auto& [key, value] : values) {
    proto::Attribute& attribute = *info.add_attributes();
    attribute.set_key(std::string(key));
    attribute.set_value(std::string(value));
  }
  return info.SerializeAsString();
}

std::optional<std::string> FindAttribute(const Inode& inode, std::string_view key) {
  // Most searches need no parsing.
  const EncodedAttributes attributes = inode.extras.GetAttributes();
  if (attributes.find(key) == std::string::npos) return std::nullopt;
  proto::FileInfo info;
  RACKFS_CHECK(info.ParseFromString(attributes));
  for (const proto::Attribute& attribute : info.attributes()) {
    if (attribute.key() == key) return attribute.value();
  }
  return std::nullopt;
}

void AddReplacementTime(const Tables& tables, InodeSlot slot, proto::FileInfo& info) {
  info.set_ancestor_move_time_unix_ns(
      std::max(info.ancestor_move_time_unix_ns(), FindReplacementTimeUnixNs(tables, slot)));
}

void FillFileInfo(const Tables& tables, TeamId caller, InodeSlot slot, proto::FileInfo& info) {
  const Inode& inode = tables.inodes[slot];
  if (inode.extras.HasAttributes())
    RACKFS_CHECK(info.ParseFromString(inode.extras.GetAttributes()));
  info.mutable_name()->assign(inode.GetName());
  info.set_file_id(tables.inodes.GetFileId(slot));
  info.set_modification_time_unix_ns(inode.modification_time_unix_ns);
  info.set_change_time_unix_ns(inode.change_time_unix_ns);
  info.set_ancestor_move_time_unix_ns(GetAncestorMoveTimeUnixNs(tables.inodes, slot));
  info.set_snapshot_time_unix_ns(GetSnapshotTimeUnixNs(tables.inodes, slot));
  info.set_is_deleted(inode.state == InodeState::kTrashed &&
                      tables.cluster.HasFeatureLevel(kFeatureLevel2));
  if (inode.IsDirectory()) {
    info.set_is_directory(true);
    info.set_size(inode.GetDirectory().usage.byte_count);
    info.set_file_count(inode.GetDirectory().usage.file_count);
    if (inode.GetRetainUntilUnixMs() != 0) {
      const auto& trees = tables.teams[tables.inodes.LocateInode(slot).team_id].read_only_trees;
      const auto tree = trees.find(info.file_id());
      if (tree != trees.end()) info.set_retain_until_unix_ms(tree->second.end_time_unix_ms);
    }
    if (slot == kRootSlot) FillRootTotals(tables, caller, info);
    return;
  }
  const FileContent& file = inode.GetFile();
  info.set_size(file.extents.GetSize());
  info.set_extent_count(file.extents.extent_count);
  info.set_version(file.version);
  info.set_rewrite_version(inode.GetRewriteVersion());
  info.set_is_changed_by_no_purge_key(inode.is_changed_by_no_purge_key);
  const RareInodeFields& fields = inode.extras.GetFields();
  info.set_recovery_time_unix_ms(fields.recovery_time_unix_ms);
  if (fields.link_history) *info.mutable_link_history() = DecodeLinkHistory(inode);
  info.set_retain_until_unix_ms(inode.GetRetainUntilUnixMs());
}

}  // namespace rackfs::metadata
