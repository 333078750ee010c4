#include "metadata/teams/key_path.h"

#include <algorithm>

#include "common/status.h"
#include "metadata/namespace/resolution.h"
#include "protocol/held_copy.h"

namespace rackfs::metadata {
namespace {

bool IsAtOrBelow(const std::string& path, const std::string& ancestor) {
  return ancestor == "/" || (path + "/").starts_with(ancestor + "/");
}

// Collects the first refusal. What does not resolve is left to the operation, which then fails.
class KeyPathChecker {
 public:
  KeyPathChecker(const Tables& tables, TeamId caller, const std::string& key_path)
      : tables_(tables), caller_(caller), key_path_(key_path) {}

  absl::Status GetStatus() const { return status_; }

  void Refuse(std::string_view subject) {
    status_.Update(absl::PermissionDeniedError(
        absl::StrFormat("permission denied: the access key is limited to %s, which excludes %s",
                        key_path_, subject.substr(0, kMaxPathBytes))));
  }

  void CheckPath(const std::string& path, bool allows_ancestor = false) {
    const absl::StatusOr<std::string> absolute_path =
        path.starts_with('@') ? ExpandRelativePath(tables_, caller_, path) : path;
    if (!absolute_path.ok()) return;
    const absl::StatusOr<PathComponents> components = SplitPath(*absolute_path);
    if (!components.ok()) return;
    const std::string canonical_path = JoinPath(*components);
    if (!IsAtOrBelow(canonical_path, key_path_) &&
        !(allows_ancestor && IsAtOrBelow(key_path_, canonical_path))) {
      Refuse(path);
    }
  }

  void CheckId(FileId file_id, bool allows_ancestor = false) {
    const std::optional<InodeSlot> slot = FindLiveInode(tables_, file_id);
    if (file_id == 0 || !slot || IsInodeInKeyPath(tables_, key_path_, *slot)) return;
    if (!allows_ancestor || !tables_.inodes[*slot].IsDirectory() ||
        !IsAtOrBelow(key_path_, GetInodePath(tables_, *slot))) {
      Refuse(absl::StrFormat("file id %d", file_id));
    }
  }

  void CheckIds(const google::protobuf::RepeatedField<uint64_t>& file_ids) {
    for (const FileId file_id : file_ids) CheckId(file_id);
  }

  void CheckReference(const proto::FileReference& file, bool allows_ancestor = false) {
    file.file_id() != 0 ? CheckId(file.file_id(), allows_ancestor)
                        : CheckPath(file.path(), allows_ancestor);
  }

  void CheckStagingFile(const proto::CreateStagingFile& request) {
    CheckPath(request.target().path());
    CheckIds(request.replaced_file_ids());
    // An existing file is returned with its content, whatever its target.
    const auto& files = tables_.inodes.GetIndexes().keyed_staging;
    if (const auto file = files.find({caller_, request.key()}); file != files.end()) {
      CheckId(tables_.inodes.GetFileId(file->second));
    }
  }

  void CheckConcatenation(const proto::Concatenate& request) {
    for (const proto::Concatenate::Source& source : request.sources()) {
      CheckReference(source.file());
      CheckId(source.resolved_path().file_id());
    }
    CheckPath(request.target().path());
    CheckId(request.staging_file_id());
    CheckIds(request.discarded_file_ids());
    CheckId(request.step().prepared_file_id());
  }

 private:
  const Tables& tables_;
  const TeamId caller_;
  const std::string& key_path_;
  absl::Status status_;
};

}  // namespace

std::string GetInodePath(const Tables& tables, InodeSlot slot) {
  const InodeTable& inodes = tables.inodes;
  PathComponents components;
  for (; slot != kRootSlot && inodes[slot].state == InodeState::kLinked;
       slot = inodes[slot].parent) {
    components.push_back(inodes[slot].GetName());
  }
  std::ranges::reverse(components);
  const Detachment* detachment = inodes[slot].GetDetachment();
  if (detachment == nullptr) return JoinPath(components);
  return components.empty() ? detachment->path : detachment->path + JoinPath(components);
}

bool IsInodeInKeyPath(const Tables& tables, const std::string& key_path, InodeSlot slot) {
  const std::string path = GetInodePath(tables, slot);
  const std::optional<FileId> held_directory_id = FindHeldDirectoryId(path);
  if (!held_directory_id) return IsAtOrBelow(path, key_path);
  const std::optional<InodeSlot> directory = FindLiveInode(tables, *held_directory_id);
  return directory && IsAtOrBelow(GetInodePath(tables, *directory), key_path);
}

absl::Status CheckKeyPath(const Tables& tables, TeamId caller, const std::string& key_path,
                          const proto::MutationRequest& request) {
  using Request = proto::MutationRequest;
  KeyPathChecker checker(tables, caller, key_path);
  switch (request.operation_case()) {
    case Request::kAllocateChunks:
    case Request::kReleaseChunks:
      break;
    case Request::kCommit:
      checker.CheckReference(request.commit().file());
      checker.CheckPath(request.commit().create().path());
      break;
    case Request::kOpenOrCreateFile:
      checker.CheckPath(request.open_or_create_file().path());
      break;
    case Request::kCreateStagingFile:
      checker.CheckStagingFile(request.create_staging_file());
      break;
    case Request::kPublishStagingFile:
      checker.CheckId(request.publish_staging_file().file_id());
      checker.CheckPath(request.publish_staging_file().target().path());
      break;
    case Request::kDiscardStagingFiles:
      checker.CheckIds(request.discard_staging_files().file_ids());
      checker.CheckId(request.discard_staging_files().required_file_id());
      break;
    case Request::kAppendStagingFile:
      checker.CheckId(request.append_staging_file().file_id());
      checker.CheckId(request.append_staging_file().staging_file_id());
      break;
    case Request::kConcatenate:
      checker.CheckConcatenation(request.concatenate());
      break;
    case Request::kTruncate:
      checker.CheckReference(request.truncate().file());
      break;
    case Request::kCreateDirectory:
      checker.CheckPath(request.create_directory().path());
      break;
    case Request::kRename:
      checker.CheckPath(request.rename().source());
      checker.CheckPath(request.rename().destination());
      break;
    case Request::kRemove:
      checker.CheckPath(request.remove().path());
      break;
    case Request::kUndelete:
      checker.CheckId(request.undelete().trash_id());
      checker.CheckPath(request.undelete().path());
      checker.CheckPath(request.undelete().destination());
      break;
    case Request::kPurgeTrash:
      checker.CheckPath(request.purge_trash().path());
      break;
    case Request::kCreateSnapshot:
      checker.CheckPath(request.create_snapshot().source());
      checker.CheckPath(request.create_snapshot().destination());
      break;
    case Request::kUpdateFile:
      checker.CheckReference(request.update_file().file());
      break;
    case Request::kSetLock:
      checker.CheckReference(request.set_lock().file());
      break;
    case Request::kSetStorageClass:
      checker.CheckPath(request.set_storage_class().path());
      break;
    case Request::kHoldTree:
      checker.CheckId(request.hold_tree().directory_id(),
                      /*allows_ancestor=*/request.hold_tree().held_version() == 0);
      break;
    default:
      checker.Refuse("this operation");
  }
  return checker.GetStatus();
}

absl::Status CheckKeyPath(const Tables& tables, TeamId caller, const std::string& key_path,
                          const proto::QueryRequest& request) {
  using Request = proto::QueryRequest;
  KeyPathChecker checker(tables, caller, key_path);
  switch (request.operation_case()) {
    // The two listings omit the files with other targets.
    case Request::kListStagingFiles:
    case Request::kListUploads:
    case Request::kListTeams:
      break;
    case Request::kGetCapacity:
      checker.CheckReference(request.get_capacity().file(), /*allows_ancestor=*/true);
      break;
    case Request::kGetFileInfo:
      checker.CheckReference(request.get_file_info().file(), /*allows_ancestor=*/true);
      break;
    case Request::kListDirectory:
      request.list_directory().directory_id() != 0
          ? checker.CheckId(request.list_directory().directory_id())
          : checker.CheckPath(request.list_directory().path());
      break;
    case Request::kLookupExtents:
      checker.CheckReference(request.lookup_extents().file());
      break;
    case Request::kListTrash:
      checker.CheckPath(request.list_trash().path());
      break;
    case Request::kListDirectoryChanges:
      checker.CheckId(request.list_directory_changes().directory_id(), /*allows_ancestor=*/true);
      break;
    case Request::kListPathEntries:
      checker.CheckId(request.list_path_entries().file_id(), /*allows_ancestor=*/true);
      break;
    case Request::kListMovedFiles:
      checker.CheckPath(request.list_moved_files().path());
      checker.CheckId(request.list_moved_files().directory_id());
      break;
    case Request::kGetStorageClass:
      checker.CheckPath(request.get_storage_class().path());
      break;
    case Request::kListTreeChanges:
      // No change follows that version.
      checker.CheckId(
          request.list_tree_changes().directory_id(),
          /*allows_ancestor=*/request.list_tree_changes().after_version() == UINT64_MAX);
      break;
    default:
      checker.Refuse("this operation");
  }
  return checker.GetStatus();
}

}  // namespace rackfs::metadata
