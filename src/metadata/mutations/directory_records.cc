// The trash entries by which a recovery undoes the changes that a --no-purge key has made to
// directories. See proto::TrashEntry::renamed_path.
#include <map>
#include <optional>
#include <string>

#include "common/check.h"
#include "common/status.h"
#include "metadata/mutations/mutation.h"
#include "metadata/namespace/recovery_times.h"
#include "metadata/teams/key_path.h"
#include "protocol/mirror_attribute_keys.h"

namespace rackfs::metadata {
namespace {

using Request = proto::MutationRequest;

// Omits the state of a mirror, which each run changes, and which must never return to a past value.
std::map<std::string, std::string> DecodeRecoverableAttributes(const InodeExtras& extras) {
  proto::FileInfo directory;
  RACKFS_CHECK(directory.ParseFromString(extras.GetAttributes()));
  std::map<std::string, std::string> attributes;
  for (const proto::Attribute& attribute : directory.attributes())
    attributes[attribute.key()] = attribute.value();
  attributes.erase(kMirrorOriginAttribute);
  attributes.erase(kMirrorStateAttribute);
  return attributes;
}

bool HasEqualProperties(const InodeExtras& first, const InodeExtras& second) {
  return first.GetFields().storage_rule == second.GetFields().storage_rule &&
         DecodeRecoverableAttributes(first) == DecodeRecoverableAttributes(second);
}

// The state of a linked directory before a change.
class DirectoryRecord {
 public:
  DirectoryRecord(const Tables& tables, InodeSlot slot)
      : slot_(slot),
        team_id_(tables.inodes.LocateInode(slot).team_id),
        path_(GetInodePath(tables, slot)),
        extras_(tables.inodes[slot].extras),
        modification_time_unix_ns_(tables.inodes[slot].modification_time_unix_ns),
        arrival_time_unix_ns_(GetArrivalTimeUnixNs(tables.inodes, slot)) {}

  void AddToTrashIfChanged(Tables& tables, FileTree& tree) const {
    std::string current_path = GetInodePath(tables, slot_);
    if (current_path == path_ && HasEqualProperties(extras_, tables.inodes[slot_].extras)) return;
    const InodeSlot record = tree.CreateDirectory();
    Inode& inode = tables.inodes.GetMutable(record);
    inode.extras = {extras_.GetAttributes(), {.storage_rule = extras_.GetFields().storage_rule}};
    inode.modification_time_unix_ns = modification_time_unix_ns_;
    inode.change_time_unix_ns = arrival_time_unix_ns_;
    tree.TrashInode(record, path_, team_id_, std::move(current_path));
  }

 private:
  InodeSlot slot_;
  TeamId team_id_;
  std::string path_;
  InodeExtras extras_;
  int64_t modification_time_unix_ns_;
  int64_t arrival_time_unix_ns_;
};

// Returns the entry whose path, attributes or storage rule `request` can change.
std::optional<proto::FileReference> FindRecordedEntry(const Request& request) {
  proto::FileReference reference;
  if (request.has_rename()) {
    reference.set_path(request.rename().source());
  } else if (request.has_set_storage_class()) {
    reference.set_path(request.set_storage_class().path());
  } else if (!request.create_directory().attributes().empty()) {
    reference.set_path(request.create_directory().path());
  } else if (!request.update_file().set_attributes().empty() ||
             !request.update_file().removed_attribute_keys().empty()) {
    reference = request.update_file().file();
  } else {
    return std::nullopt;
  }
  return reference;
}

}  // namespace

absl::Status Mutation::ExecuteWithDirectoryRecord(const Request& request) {
  const std::optional<proto::FileReference> reference = FindRecordedEntry(request);
  if (!reference) return Execute(request);
  const absl::StatusOr<ResolvedFile> entry =
      ResolveInode(tables_, caller_, *reference, proto::ACCESS_LEVEL_WRITE);
  if (!entry.ok() || entry->slot == kRootSlot || entry->state != InodeState::kLinked ||
      !tables_.inodes[entry->slot].IsDirectory()) {
    return Execute(request);
  }
  RETURN_IF_ERROR(tables_.teams.CheckQuota(entry->team_id, {}, {.directory_count = 1}));
  const DirectoryRecord record(tables_, entry->slot);
  RETURN_IF_ERROR(Execute(request));
  record.AddToTrashIfChanged(tables_, tree_);
  return absl::OkStatus();
}

absl::Status Mutation::RestoreDirectoryProperties(InodeSlot directory,
                                                  const InodeExtras& properties) {
  if (directory == kRootSlot) return absl::InvalidArgumentError("/ has no properties to restore");
  const InodeExtras current = tables_.inodes[directory].extras;
  if (HasEqualProperties(current, properties)) return absl::OkStatus();
  RETURN_IF_ERROR(tables_.teams.CheckQuota(tables_.inodes.LocateInode(directory).team_id, {},
                                           {.directory_count = 1}));
  proto::UpdateFile update;
  update.mutable_file()->set_file_id(tables_.inodes.GetFileId(directory));
  const std::map<std::string, std::string> attributes = DecodeRecoverableAttributes(properties);
  for (const auto& [key, value] : attributes) {
    proto::Attribute& attribute = *update.add_set_attributes();
    attribute.set_key(key);
    attribute.set_value(value);
  }
  for (const auto& [key, value] : DecodeRecoverableAttributes(current)) {
    if (!attributes.contains(key)) update.add_removed_attribute_keys(key);
  }
  const DirectoryRecord record(tables_, directory);
  RETURN_IF_ERROR(UpdateFile(update));
  const StorageRule rule = properties.GetFields().storage_rule;
  if (rule != current.GetFields().storage_rule) SetStorageRule(directory, rule);
  record.AddToTrashIfChanged(tables_, tree_);
  return absl::OkStatus();
}

}  // namespace rackfs::metadata
