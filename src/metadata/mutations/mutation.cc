#include "metadata/mutations/mutation.h"

#include <absl/time/time.h>

#include "common/error_proto.h"
#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/request_checks.h"

namespace rackfs::metadata {
namespace {

// Checks the paths that the entries of a directory would have at `path`.
absl::Status CheckPathLimits(const PathBounds& bounds, const ResolvedPath& path) {
  const std::string text = path.GetCanonicalPath();
  if (path.components.size() + bounds.max_depth <= kMaxPathDepth &&
      text.size() + bounds.max_path_bytes <= kMaxPathBytes) {
    return absl::OkStatus();
  }
  return WithReason(absl::InvalidArgumentError(absl::StrFormat(
                        "paths below %s would exceed the limit of %d components or %d bytes", text,
                        kMaxPathDepth, kMaxPathBytes)),
                    ErrorReason::kNameTooLong);
}

}  // namespace

absl::Status MakeFileChangedError(const std::string& message) {
  return WithReason(absl::AbortedError(message), ErrorReason::kFileChanged);
}

absl::Status Mutation::Execute(const proto::MutationRequest& request) {
  using Request = proto::MutationRequest;
  if (request.has_refusal()) return DecodeError(request.refusal());
  switch (request.operation_case()) {
    case Request::kAllocateChunks:
      return AllocateChunks(request.allocate_chunks());
    case Request::kReleaseChunks:
      RETURN_IF_ERROR(CheckItemCount("chunk_ids", request.release_chunks().chunk_ids_size()));
      for (const ChunkId chunk_id : request.release_chunks().chunk_ids()) {
        tables_.cluster.ReleaseChunk(session_id_, chunk_id);
      }
      return absl::OkStatus();
    case Request::kCommit:
      return Commit(request.commit());
    case Request::kOpenOrCreateFile:
      return OpenOrCreateFile(request.open_or_create_file());
    case Request::kCreateStagingFile:
      return CreateStagingFile(request.create_staging_file());
    case Request::kPublishStagingFile:
      return PublishStagingFile(request.publish_staging_file());
    case Request::kDiscardStagingFiles:
      return DiscardStagingFiles(request.discard_staging_files());
    case Request::kConcatenate:
      return Concatenate(request.concatenate());
    case Request::kTruncate:
      return Truncate(request.truncate());
    case Request::kCreateDirectory:
      return CreateDirectory(request.create_directory());
    case Request::kRename:
      return Rename(request.rename());
    case Request::kRemove:
      return Remove(request.remove());
    case Request::kUndelete:
      return Undelete(request.undelete());
    case Request::kPurgeTrash:
      return PurgeTrash(request.purge_trash());
    case Request::kCreateSnapshot:
      return CreateSnapshot(request.create_snapshot());
    case Request::kUpdateFile:
      return UpdateFile(request.update_file());
    case Request::kCreateTeam:
      return CreateTeam(request.create_team());
    case Request::kSetQuota:
      return SetQuota(request.set_quota());
    case Request::kSetGrant:
      return SetGrant(request.set_grant());
    case Request::kCreateAccessKey:
      return CreateAccessKey(request.create_access_key().team(), /*is_read_only=*/false);
    case Request::kCreateReadOnlyKey:
      return CreateAccessKey(request.create_read_only_key().team(), /*is_read_only=*/true);
    case Request::kCreateKeyWithOptions:
      return CreateKeyWithOptions(request.create_key_with_options());
    case Request::kRemoveTeam:
      return RemoveTeam(request.remove_team());
    case Request::kRevokeAccessKey:
      return RevokeAccessKey(request.revoke_access_key());
    case Request::kSetLock:
      return SetLock(request.set_lock());
    case Request::kHoldTree:
      return HoldTree(tables_, tree_, caller_, session_id_, request.hold_tree());
    case Request::kAppendStagingFile:
      return AppendStagingFile(request.append_staging_file());
    case Request::kSetStorageClass:
      return SetStorageClass(request.set_storage_class());
    case Request::kOpenSession:
    case Request::kCloseSession:
    case Request::OPERATION_NOT_SET:
      break;
  }
  return absl::UnimplementedError("the mutation has no known operation");
}

absl::StatusOr<ResolvedPath> Mutation::ResolveWritablePath(std::string_view path) const {
  absl::StatusOr<ResolvedPath> resolved =
      ResolvePath(tables_, caller_, path, proto::ACCESS_LEVEL_WRITE);
  if (resolved.ok()) RETURN_IF_ERROR(CheckNotReadOnly(resolved->slot, resolved->team_id));
  return resolved;
}

absl::StatusOr<ResolvedFile> Mutation::ResolveUnlockedFile(
    const proto::FileReference& reference) const {
  ASSIGN_OR_RETURN(const ResolvedFile file,
                   ResolveFile(tables_, caller_, reference, proto::ACCESS_LEVEL_WRITE));
  RETURN_IF_ERROR(CheckNotReadOnly(file.slot, file.team_id));
  if (IsLocked(file.slot)) return MakeLockedError(file.slot, DescribeFile(reference));
  if (tables_.cluster.HasFeatureLevel(kFeatureLevel3)) {
    RETURN_IF_ERROR(CheckNotSymlink(tables_, file.slot, reference));
  }
  return file;
}

bool Mutation::IsLocked(InodeSlot slot) const {
  return tables_.inodes[slot].GetRetainUntilUnixMs() > tree_.GetTimeUnixMs();
}

int64_t Mutation::GetTimeAfter(uint64_t duration_ms) const {
  constexpr uint64_t kMaxDurationMs = uint64_t{1} << 50;
  return tables_.cluster.GetLatestTimeUnixMs() +
         static_cast<int64_t>(std::min(duration_ms, kMaxDurationMs));
}

absl::Status Mutation::MakeLockedError(InodeSlot slot, std::string_view path) const {
  const Inode& inode = tables_.inodes[slot];
  return WithReason(absl::PermissionDeniedError(absl::StrFormat(
                        "%s %s a retention lock until %s", path,
                        inode.IsDirectory() ? "contains a file with" : "has",
                        absl::FormatTime(absl::FromUnixMillis(inode.GetRetainUntilUnixMs()),
                                         absl::UTCTimeZone()))),
                    ErrorReason::kRetentionLocked);
}

absl::Status Mutation::CheckRemovable(const ResolvedPath& path) const {
  if (path.slot == kRootSlot) {
    return absl::InvalidArgumentError("/ cannot be removed, renamed or replaced");
  }
  if (path.components.size() == 1 && path.team_id != kAdministratorTeamId) {
    return absl::PermissionDeniedError(
        absl::StrFormat("%s is the directory of a team and cannot be removed, renamed or replaced",
                        path.GetCanonicalPath()));
  }
  RETURN_IF_ERROR(CheckNotReadOnly(path.slot, path.team_id));
  if (IsLocked(path.slot)) return MakeLockedError(path.slot, path.GetCanonicalPath());
  return CheckNoReadOnlyTreeBelow(path);
}

absl::Status Mutation::CheckEmpty(const ResolvedPath& path) const {
  if (tables_.inodes[path.slot].GetUsage().GetEntryCount() == 1) return absl::OkStatus();
  return WithReason(absl::FailedPreconditionError(
                        absl::StrFormat("directory %s is not empty", path.GetCanonicalPath())),
                    ErrorReason::kDirectoryNotEmpty);
}

absl::Status Mutation::CheckReplaceable(const ResolvedPath& path, bool is_directory) const {
  if (tables_.inodes[path.slot].IsDirectory() != is_directory) {
    return is_directory ? MakeNotDirectoryError(path.GetCanonicalPath())
                        : MakeIsDirectoryError(path.GetCanonicalPath());
  }
  RETURN_IF_ERROR(CheckRemovable(path));
  return CheckEmpty(path);
}

absl::StatusOr<Mutation::Destination> Mutation::PlanDestination(ResolvedPath path,
                                                                std::optional<InodeSlot> source,
                                                                bool overwrite,
                                                                bool create_parents) const {
  const bool is_directory = source && tables_.inodes[*source].IsDirectory();
  Destination destination;
  if (path.IsPresent()) {
    if (!overwrite) {
      return absl::AlreadyExistsError(
          absl::StrFormat("%s already exists", path.GetCanonicalPath()));
    }
    RETURN_IF_ERROR(CheckReplaceable(path, is_directory));
    destination.replaced_usage = tables_.inodes[path.slot].GetUsage();
  } else {
    const size_t missing_count = path.components.size() - path.present_count - 1;
    if (missing_count > 0 && !create_parents) {
      return absl::NotFoundError(
          absl::StrFormat("parent directory %s does not exist",
                          JoinPath(std::span(path.components).first(path.present_count + 1))));
    }
    destination.created_usage.directory_count = static_cast<int64_t>(missing_count);
  }
  if (is_directory)
    RETURN_IF_ERROR(CheckPathLimits(tables_.inodes[*source].GetDirectory().path_bounds, path));
  destination.path = std::move(path);
  return destination;
}

absl::StatusOr<Mutation::Publication> Mutation::PlanPublication(
    const proto::PublishOptions& options) const {
  ASSIGN_OR_RETURN(ResolvedPath path, ResolveWritablePath(options.path()));
  const FileId file_id = path.IsPresent() ? tables_.inodes.GetFileId(path.slot) : 0;
  if (options.has_expected_file_id() && options.expected_file_id() != file_id) {
    return MakeFileChangedError(
        absl::StrFormat("%s has changed: expected_file_id=%d actual_file_id=%d", options.path(),
                        options.expected_file_id(), file_id));
  }
  if (options.has_expected_version()) {
    RETURN_IF_ERROR(CheckVersion(path, options.path(), options.expected_version()));
  }
  if (options.has_absent_since_version() &&
      tables_.removal_history.MayHaveRemoval(path.team_id, path.components,
                                             options.absent_since_version(),
                                             options.ignores_evicted_removals())) {
    return MakeFileChangedError(
        absl::StrFormat("%s may have been created and removed: absent_since_version=%d",
                        options.path(), options.absent_since_version()));
  }
  Publication publication;
  ASSIGN_OR_RETURN(publication.destination,
                   PlanDestination(std::move(path), std::nullopt, options.overwrite(),
                                   options.create_parents()));
  ASSIGN_OR_RETURN(publication.attributes, EncodeAttributes(tables_, options.attributes()));
  publication.modification_time_unix_ns = options.has_modification_time_unix_ns()
                                              ? options.modification_time_unix_ns()
                                              : tree_.GetTimeUnixNs();
  return publication;
}

absl::Status Mutation::CheckQuota(const Destination& destination, const Usage& added,
                                  const Usage& restored) const {
  return tables_.teams.CheckQuota(destination.path.team_id,
                                  added + destination.created_usage - destination.replaced_usage,
                                  destination.replaced_usage - restored);
}

absl::Status Mutation::CheckVersion(const ResolvedPath& path, std::string_view name,
                                    uint64_t expected_version) const {
  const Inode& inode = tables_.inodes[path.slot];
  const uint64_t version = inode.IsDirectory() ? 0 : inode.GetFile().version;
  if (version == expected_version) return absl::OkStatus();
  return MakeFileChangedError(absl::StrFormat(
      "%s has changed: expected_version=%d actual_version=%d", name, expected_version, version));
}

void Mutation::LinkInode(InodeSlot slot, const Destination& destination) {
  const ResolvedPath& path = destination.path;
  InodeSlot parent = path.slot;
  if (path.IsPresent()) {
    parent = tables_.inodes[path.slot].parent;
    tree_.TrashInode(path.slot, path.GetCanonicalPath());
  }
  const size_t first_index = std::min(path.present_count, path.components.size() - 1);
  tree_.LinkInodeWithParents(slot, parent, std::span(path.components).subspan(first_index));
  SetResultFile(slot);
}

void Mutation::PublishFile(InodeSlot slot, const Publication& publication) {
  tree_.SetAttributes(slot, publication.attributes);
  Inode& inode = tree_.ModifyInode(slot);
  inode.SetField(&RareInodeFields::rewrite_version, 0);
  inode.modification_time_unix_ns = publication.modification_time_unix_ns;
  LinkInode(slot, publication.destination);
}

void Mutation::SetResultFile(InodeSlot slot) {
  FillFileInfo(tables_, caller_, slot, *response_.mutable_file());
  if (tables_.cluster.HasFeatureLevel(kFeatureLevel3)) {
    // Includes the entries of a deleted directory.
    response_.mutable_file()->set_is_deleted(tables_.inodes.LocateInode(slot).state ==
                                             InodeState::kTrashed);
  }
}

absl::Status Mutation::CheckItemCount(std::string_view name, int count) {
  if (count <= kMaxRequestItems) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("the request has %d %s, the limit is %d", count, name, kMaxRequestItems));
}

}  // namespace rackfs::metadata
