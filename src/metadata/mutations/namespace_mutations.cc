// The operations of Mutation that create, move, delete, restore and copy directory entries.
#include <algorithm>
#include <limits>
#include <map>

#include "common/check.h"
#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/mutation.h"
#include "metadata/namespace/recovery_times.h"
#include "metadata/teams/key_path.h"

namespace rackfs::metadata {
namespace {

// Decides the results of logged commands.
constexpr int kMaxSkippedRecordCount = 10'000;

bool IsBelow(const ResolvedPath& path, const ResolvedPath& ancestor) {
  return path.components.size() > ancestor.components.size() &&
         std::equal(ancestor.components.begin(), ancestor.components.end(),
                    path.components.begin());
}

absl::StatusOr<EncodedAttributes> MergeAttributes(const Tables& tables,
                                                  const EncodedAttributes& current,
                                                  const proto::CreateDirectory& request) {
  const std::string& prefix = request.replaced_attribute_prefix();
  proto::FileInfo directory;
  if (!prefix.empty()) RACKFS_CHECK(directory.ParseFromString(current));
  google::protobuf::RepeatedPtrField<std::string> removed_keys;
  for (const proto::Attribute& attribute : directory.attributes()) {
    if (attribute.key().starts_with(prefix)) *removed_keys.Add() = attribute.key();
  }
  return EncodeAttributes(tables, request.attributes(), current, removed_keys);
}

// Completes the result of ExtendLinkHistory() for the file in `slot`, which has just been restored.
// `recovery_time_unix_ms` is zero for a plain undeletion.
void StoreLinkHistory(Tables& tables, FileTree& tree, InodeSlot slot, proto::LinkHistory history,
                      int64_t recovery_time_unix_ms) {
  Inode& inode = tables.inodes.GetMutable(slot);
  proto::LinkHistory::Period& period = *history.mutable_periods()->rbegin();
  if (period.path() == GetInodePath(tables, slot)) period.clear_path();
  period.set_recovery_time_unix_ms(recovery_time_unix_ms);
  period.set_restoration_sequence(inode.link_sequence);
  if (recovery_time_unix_ms != 0) {
    inode.SetField(&RareInodeFields::recovery_time_unix_ms, recovery_time_unix_ms);
  } else if (inode.extras.GetFields().recovery_time_unix_ms == 0) {
    inode.SetField(&RareInodeFields::recovery_time_unix_ms, -1);
  }
  tree.SetLinkHistory(slot, std::make_shared<std::string>(history.SerializeAsString()));
}

}  // namespace

absl::Status Mutation::OpenOrCreateFile(const proto::OpenOrCreateFile& request) {
  ASSIGN_OR_RETURN(ResolvedPath path, ResolveWritablePath(request.path()));
  if (path.IsPresent()) {
    if (tables_.inodes[path.slot].IsDirectory()) return MakeIsDirectoryError(request.path());
    SetResultFile(path.slot);
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const Destination destination,
                   PlanDestination(std::move(path), std::nullopt, /*overwrite=*/false,
                                   /*create_parents=*/false));
  RETURN_IF_ERROR(CheckQuota(destination, {.file_count = 1}));
  LinkInode(tree_.CreateFile(), destination);
  return absl::OkStatus();
}

absl::Status Mutation::CreateDirectory(const proto::CreateDirectory& request) {
  ASSIGN_OR_RETURN(ResolvedPath path, ResolveWritablePath(request.path()));
  if (request.has_unchanged_since_version()) {
    RETURN_IF_ERROR(CheckDirectoryUnchanged(path, request.unchanged_since_version()));
  }
  if (request.create_parents() && path.IsPresent() && tables_.inodes[path.slot].IsDirectory()) {
    if (!request.attributes().empty()) {
      ASSIGN_OR_RETURN(
          EncodedAttributes merged_attributes,
          MergeAttributes(tables_, tables_.inodes[path.slot].extras.GetAttributes(), request));
      RecordAttributeChange(path);
      tree_.SetAttributes(path.slot, merged_attributes);
    }
    SetResultFile(path.slot);
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const Destination destination,
                   PlanDestination(std::move(path), std::nullopt, /*overwrite=*/false,
                                   request.create_parents()));
  RETURN_IF_ERROR(CheckQuota(destination, {.directory_count = 1}));
  ASSIGN_OR_RETURN(EncodedAttributes attributes, EncodeAttributes(tables_, request.attributes()));
  const InodeSlot slot = tree_.CreateDirectory();
  if (!attributes.empty()) {
    RecordAttributeChange(destination.path);
    tree_.SetAttributes(slot, attributes);
  }
  LinkInode(slot, destination);
  return absl::OkStatus();
}

absl::Status Mutation::Rename(const proto::Rename& request) {
  ASSIGN_OR_RETURN(const ResolvedPath source, ResolvePresentPath(tables_, caller_, request.source(),
                                                                 proto::ACCESS_LEVEL_WRITE));
  RETURN_IF_ERROR(CheckRemovable(source));
  ASSIGN_OR_RETURN(ResolvedPath path, ResolveWritablePath(request.destination()));
  if (request.has_expected_destination_id()) {
    const FileId file_id = path.IsPresent() ? tables_.inodes.GetFileId(path.slot) : 0;
    if (file_id != request.expected_destination_id()) {
      return MakeFileChangedError(
          absl::StrFormat("%s has changed: expected_destination_id=%d actual_file_id=%d",
                          request.destination(), request.expected_destination_id(), file_id));
    }
  }
  if (request.has_expected_destination_version()) {
    RETURN_IF_ERROR(
        CheckVersion(path, request.destination(), request.expected_destination_version()));
  }
  if (IsBelow(path, source)) {
    return absl::InvalidArgumentError(absl::StrFormat("cannot move %s to %s, which is inside it",
                                                      request.source(), request.destination()));
  }
  if (request.overwrite() && path.components == source.components) {
    SetResultFile(source.slot);
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const Destination destination,
                   PlanDestination(std::move(path), source.slot, request.overwrite(),
                                   /*create_parents=*/false));
  if (destination.path.team_id != source.team_id) {
    RETURN_IF_ERROR(CheckQuota(destination, tables_.inodes[source.slot].GetUsage()));
  }
  RecordRemoval(source);
  RecordDirectoryChange(destination.path);
  LinkInode(source.slot, destination);
  return absl::OkStatus();
}

absl::Status Mutation::Remove(const proto::Remove& request) {
  ASSIGN_OR_RETURN(const ResolvedPath path,
                   ResolvePresentPath(tables_, caller_, request.path(), proto::ACCESS_LEVEL_WRITE));
  const bool is_directory = tables_.inodes[path.slot].IsDirectory();
  if (is_directory && request.expected_kind() == proto::Remove::KIND_FILE) {
    return MakeIsDirectoryError(request.path());
  }
  if (!is_directory && request.expected_kind() == proto::Remove::KIND_DIRECTORY) {
    return MakeNotDirectoryError(request.path());
  }
  if (request.expects_no_attributes() && tables_.inodes[path.slot].extras.HasAttributes()) {
    return MakeFileChangedError(request.path() + " has attributes");
  }
  if (const FileId file_id = tables_.inodes.GetFileId(path.slot);
      request.has_expected_file_id() && request.expected_file_id() != file_id) {
    return MakeFileChangedError(
        absl::StrFormat("%s has changed: expected_file_id=%d actual_file_id=%d", request.path(),
                        request.expected_file_id(), file_id));
  }
  if (request.has_unchanged_since_version()) {
    RETURN_IF_ERROR(CheckDirectoryUnchanged(path, request.unchanged_since_version()));
  }
  if (request.has_expected_version()) {
    RETURN_IF_ERROR(CheckVersion(path, request.path(), request.expected_version()));
  }
  if (!request.recursive()) RETURN_IF_ERROR(CheckEmpty(path));
  const bool ends_read_only_tree =
      caller_ == kAdministratorTeamId && IsReadOnlyTree(path.slot, path.team_id);
  if (!ends_read_only_tree) RETURN_IF_ERROR(CheckRemovable(path));
  const std::optional<ResolvedPath> parent =
      request.removes_empty_parents() ? FindEmptiedAncestor(path) : std::nullopt;
  RecordRemoval(path);
  if (parent) RecordDirectoryChange(*parent);
  if (ends_read_only_tree) EndReadOnlyTree(path.slot, path.team_id);
  if (request.purge()) {
    tree_.ReleaseInode(path.slot);
  } else {
    tree_.TrashInode(path.slot, path.GetCanonicalPath());
  }
  if (parent) tree_.ReleaseInode(parent->slot);
  return absl::OkStatus();
}

std::optional<ResolvedPath> Mutation::FindEmptiedAncestor(ResolvedPath path) const {
  const InodeSlot removed_slot = path.slot;
  for (; path.components.size() > min_pruned_depth_;
       path.components.pop_back(), --path.present_count) {
    const InodeSlot parent_slot = tables_.inodes[path.slot].parent;
    const Inode& parent = tables_.inodes[parent_slot];
    if (parent.extras.HasAttributes() || IsLocked(parent_slot) ||
        parent.extras.GetFields().storage_rule.is_set ||
        parent.GetDirectory().usage.GetEntryCount() !=
            tables_.inodes[path.slot].GetUsage().GetEntryCount()) {
      break;
    }
    path.slot = parent_slot;
  }
  if (path.slot == removed_slot) return std::nullopt;
  return path;
}

void Mutation::RecordRemoval(const ResolvedPath& path) {
  RecordDirectoryChange(path);
  if (tables_.cluster.HasFeatureLevel(kFeatureLevel3)) {
    tables_.removal_history.AddRemoval(path.team_id, path.components, tables_.last_sequence);
  }
}

absl::Status Mutation::CheckDirectoryUnchanged(const ResolvedPath& path, uint64_t version) const {
  // Release 0.3.0 set this bit in the versions of level 2, which the history does not cover.
  const bool is_log_index = (version >> 63) != 0;
  if (!is_log_index && !tables_.removal_history.MayHaveRemoval(
                           path.team_id, GetAttributePath(path.components), version)) {
    return absl::OkStatus();
  }
  return MakeFileChangedError(absl::StrFormat("%s may have changed: unchanged_since_version=%d",
                                              path.GetCanonicalPath(), version));
}

absl::Status Mutation::AdmitDirectoryUpdate(InodeSlot slot, const proto::UpdateFile& request) {
  if (!tables_.cluster.HasFeatureLevel(kFeatureLevel3)) return absl::OkStatus();
  const std::string id_path = absl::StrFormat("@%d", tables_.inodes.GetFileId(slot));
  const absl::StatusOr<ResolvedPath> path = ResolveWritablePath(id_path);
  const bool changes_attributes =
      !request.set_attributes().empty() || !request.removed_attribute_keys().empty();
  RETURN_IF_ERROR(path.status());
  if (request.has_unchanged_since_version()) {
    RETURN_IF_ERROR(CheckDirectoryUnchanged(*path, request.unchanged_since_version()));
  }
  if (changes_attributes) RecordAttributeChange(*path);
  return absl::OkStatus();
}

void Mutation::RecordAttributeChange(const ResolvedPath& path) {
  tables_.removal_history.AddRemoval(path.team_id, GetAttributePath(path.components),
                                     tables_.IssueSequence());
}

absl::Status Mutation::Undelete(const proto::Undelete& request) {
  if (request.recovery_time_unix_ms() != 0) return RecoverEntry(request);
  ASSIGN_OR_RETURN(const InodeSlot slot, FindTrashEntry(request));
  // A copy, because the resolved path points into it.
  const Detachment entry = *tables_.inodes[slot].GetDetachment();
  if (!entry.renamed_path.empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s was not deleted: this trash entry is empty, and records %s. `rackfs undelete -r "
        "--oldest` undoes that",
        entry.path,
        entry.renamed_path == entry.path ? "a change of its attributes or storage class"
                                         : "its rename by a --no-purge key"));
  }
  const bool has_history =
      tables_.cluster.HasFeatureLevel(kFeatureLevel5) && !tables_.inodes[slot].IsDirectory();
  proto::LinkHistory history;
  if (has_history) history = ExtendLinkHistory(tables_.inodes, slot);
  RETURN_IF_ERROR(RestoreInode(slot, entry.team_id,
                               request.destination().empty() ? entry.path : request.destination()));
  // Another destination counts as a rename, which no recovery undoes.
  if (has_history && GetInodePath(tables_, slot) == entry.path)
    StoreLinkHistory(tables_, tree_, slot, std::move(history), /*recovery_time_unix_ms=*/0);
  return absl::OkStatus();
}

absl::Status Mutation::RecoverEntry(const proto::Undelete& request) {
  proto::FileReference reference;
  reference.set_file_id(request.trash_id());
  reference.set_allows_deleted(true);
  ASSIGN_OR_RETURN(const ResolvedFile source,
                   ResolveInode(tables_, caller_, reference, proto::ACCESS_LEVEL_WRITE));
  if (tables_.inodes[source.slot].IsDirectory()) {
    return RecoverDirectory(source.slot, request.destination());
  }
  if (source.state != InodeState::kTrashed) {
    return absl::NotFoundError(
        absl::StrFormat("file id %d is not in the trash", request.trash_id()));
  }
  proto::LinkHistory history = ExtendLinkHistory(tables_.inodes, source.slot);
  RETURN_IF_ERROR(RestoreInode(source.slot, source.team_id, request.destination()));
  StoreLinkHistory(tables_, tree_, source.slot, std::move(history),
                   request.recovery_time_unix_ms());
  return absl::OkStatus();
}

absl::Status Mutation::RecoverDirectory(InodeSlot source, const std::string& path) {
  const InodeExtras extras = tables_.inodes[source].extras;
  proto::FileInfo directory;
  RACKFS_CHECK(directory.ParseFromString(extras.GetAttributes()));
  proto::CreateDirectory creation;
  creation.set_path(path);
  creation.set_create_parents(true);
  if (const Detachment* record = extras.GetFields().detachment.get();
      record != nullptr && record->renamed_path == record->path) {
    ASSIGN_OR_RETURN(const ResolvedPath destination, ResolveWritablePath(path));
    if (destination.IsPresent() && tables_.inodes[destination.slot].IsDirectory())
      return RestoreDirectoryProperties(destination.slot, extras);
  }
  *creation.mutable_attributes() = directory.attributes();
  RETURN_IF_ERROR(CreateDirectory(creation));
  if (const StorageRule rule = extras.GetFields().storage_rule; rule.is_set) {
    SetStorageRule(static_cast<InodeSlot>(response_.file().file_id()), rule);
  }
  return absl::OkStatus();
}

absl::Status Mutation::RestoreInode(InodeSlot slot, TeamId team_id,
                                    const std::string& destination_path) {
  ASSIGN_OR_RETURN(ResolvedPath path, ResolveWritablePath(destination_path));
  ASSIGN_OR_RETURN(const Destination destination,
                   PlanDestination(std::move(path), slot, /*overwrite=*/false,
                                   /*create_parents=*/true));
  const Usage usage = tables_.inodes[slot].GetUsage();
  RETURN_IF_ERROR(
      CheckQuota(destination, usage, destination.path.team_id == team_id ? usage : Usage()));
  LinkInode(slot, destination);
  return absl::OkStatus();
}

absl::StatusOr<InodeSlot> Mutation::FindTrashEntry(const proto::Undelete& request) const {
  if (request.trash_id() != 0) {
    // The id of a trash entry is the file id of its top inode.
    const std::optional<InodeSlot> slot = tables_.inodes.FindInode(request.trash_id());
    if (slot && tables_.inodes[*slot].state == InodeState::kTrashed &&
        tables_.teams.HasAccess(caller_, tables_.inodes[*slot].GetDetachment()->team_id,
                                proto::ACCESS_LEVEL_WRITE)) {
      return *slot;
    }
    return absl::NotFoundError(
        absl::StrFormat("the trash has no entry with id %d", request.trash_id()));
  }
  ASSIGN_OR_RETURN(std::vector<TrashRange> ranges, ResolveWritableTrash(request.path()));
  const auto& trash = tables_.inodes.GetIndexes().trash;
  std::map<uint64_t, InodeSlot> slots_by_sequence;
  for (TrashRange& range : ranges) {
    const auto oldest = trash.lower_bound(range.start);
    range.start.sequence = std::numeric_limits<uint64_t>::max();
    const auto end = trash.upper_bound(range.start);
    if (oldest == end) continue;
    // Prefers a deleted entry to the records of directory changes.
    auto entry = std::prev(end);
    for (int count = 0; count < kMaxSkippedRecordCount && entry != oldest &&
                        !tables_.inodes[entry->second].GetDetachment()->renamed_path.empty();
         ++count) {
      --entry;
    }
    slots_by_sequence[entry->first.sequence] = entry->second;
  }
  if (slots_by_sequence.empty()) {
    return absl::NotFoundError(
        absl::StrFormat("the trash has no entry that was deleted at %s", request.path()));
  }
  return slots_by_sequence.rbegin()->second;
}

absl::StatusOr<std::vector<TrashRange>> Mutation::ResolveWritableTrash(
    std::string_view path) const {
  ASSIGN_OR_RETURN(std::vector<TrashRange> ranges,
                   ResolveTrashRanges(tables_, caller_, path, proto::ACCESS_LEVEL_WRITE));
  if (!tables_.cluster.HasFeatureLevel(kFeatureLevel3))
    ranges.erase(ranges.begin(), ranges.end() - 1);
  return ranges;
}

absl::Status Mutation::PurgeTrash(const proto::PurgeTrash& request) {
  ASSIGN_OR_RETURN(const std::vector<TrashRange> ranges, ResolveWritableTrash(request.path()));
  const auto& trash = tables_.inodes.GetIndexes().trash;
  for (const TrashRange& range : ranges) {
    for (auto entry = trash.lower_bound(range.start);
         entry != trash.end() && range.Contains(entry->first);
         entry = trash.lower_bound(range.start)) {
      if (response_.purged_count() == kMaxPurgedEntries) {
        response_.set_has_more(true);
        break;
      }
      tree_.ReleaseInode(entry->second);
      response_.set_purged_count(response_.purged_count() + 1);
    }
  }
  return absl::OkStatus();
}

absl::Status Mutation::CreateSnapshot(const proto::CreateSnapshot& request) {
  ASSIGN_OR_RETURN(const ResolvedPath source, ResolvePresentPath(tables_, caller_, request.source(),
                                                                 proto::ACCESS_LEVEL_READ));
  if (source.slot == kRootSlot) {
    return absl::InvalidArgumentError("/ cannot be the source of a snapshot");
  }
  ASSIGN_OR_RETURN(ResolvedPath path, ResolveWritablePath(request.destination()));
  ASSIGN_OR_RETURN(const Destination destination,
                   PlanDestination(std::move(path), source.slot, /*overwrite=*/false,
                                   /*create_parents=*/false));
  const bool is_read_only = request.read_only_duration_ms() != 0;
  // Each such snapshot would double the number of files that the team cannot remove.
  if (is_read_only && tables_.cluster.HasFeatureLevel(kFeatureLevel5) &&
      IsBelow(destination.path, source) && !CheckNoReadOnlyTreeBelow(source).ok()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s contains an earlier read-only snapshot, which one inside it would include; take "
        "snapshots of a subdirectory, and keep them outside that",
        source.GetCanonicalPath()));
  }
  Usage charge = tables_.inodes[source.slot].GetUsage();
  const int64_t size = charge.byte_count;
  const bool is_unscanned = is_read_only && source.team_id == destination.path.team_id;
  if (is_unscanned) {
    RETURN_IF_ERROR(tables_.teams.CheckTotalBytes(source.team_id, size));
    charge.byte_count = 0;
  }
  RETURN_IF_ERROR(CheckQuota(destination, charge));
  if (tables_.inodes[source.slot].IsDirectory() &&
      tables_.copier.GetPendingSnapshotCount() >= kMaxPendingSnapshots) {
    return MakeOverloadedError(
        absl::StrFormat("%d tree snapshots are still being copied", kMaxPendingSnapshots),
        kRetryDelay);
  }
  if (is_read_only) RETURN_IF_ERROR(CheckReadOnlyTreeCount(destination.path.team_id));
  if (is_unscanned) RETURN_IF_ERROR(tables_.teams.CheckUnscannedBytes(source.team_id, size));

  const uint64_t sequence = tables_.IssueSequence();
  const InodeSlot copy = tables_.copier.CopyInode(source.slot, sequence, tree_.HasNoPurgeKey());
  // The link can already copy entries, which inherit this time.
  if (tables_.inodes[copy].IsDirectory() && tables_.cluster.HasFeatureLevel(kFeatureLevel5)) {
    tables_.inodes.GetMutable(copy).GetDirectory().snapshot_time_unix_ns =
        ToChangeTimeUnixNs(tables_.cluster.GetLatestTimeUnixMs());
  }
  if (is_read_only) {
    LinkReadOnlyTree(
        copy, destination,
        {GetTimeAfter(request.read_only_duration_ms()), size, charge.byte_count, is_unscanned});
  } else {
    LinkInode(copy, destination);
  }
  CopyColdRule(source.slot, copy);
  int64_t budget = kCopyBudget;
  tables_.copier.AdvanceSnapshot(sequence, budget);
  return absl::OkStatus();
}

}  // namespace rackfs::metadata
