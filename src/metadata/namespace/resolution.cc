#include "metadata/namespace/resolution.h"

#include <algorithm>

#include <absl/strings/numbers.h>

#include "common/status.h"
#include "metadata/metadata_limits.h"

namespace rackfs::metadata {
namespace {

absl::Status MakeAccessError(const Tables& tables, TeamId caller, proto::AccessLevel level,
                             std::string_view subject) {
  return absl::PermissionDeniedError(absl::StrFormat(
      "permission denied: team %s has no %s access to %s", tables.teams[caller].name,
      level == proto::ACCESS_LEVEL_WRITE ? "write" : "read", subject));
}

absl::Status MakeNotFoundError(std::string_view subject) {
  return absl::NotFoundError(absl::StrFormat("%s: no such file or directory", subject));
}

absl::Status MakeUnknownIdError(const Tables& tables, const proto::FileReference& reference) {
  if (!tables.cluster.HasFeatureLevel(kFeatureLevel2))
    return MakeNotFoundError(DescribeFile(reference));
  return absl::NotFoundError(absl::StrFormat(
      "%s: no such file or directory: it was purged, or its upload was aborted, has expired or was "
      "taken over by a later attempt",
      DescribeFile(reference)));
}

// Resolves the first component only, which determines the owner.
absl::StatusOr<ResolvedPath> ResolveOwner(const Tables& tables, TeamId caller,
                                          std::string_view path, proto::AccessLevel level) {
  ResolvedPath resolved;
  ASSIGN_OR_RETURN(resolved.components, SplitPath(path));
  if (resolved.components.empty()) {
    if (level == proto::ACCESS_LEVEL_READ) return resolved;
  } else if (const auto slot =
                 tables.inodes.GetEntries().FindChild(kRootSlot, resolved.components[0])) {
    resolved.slot = *slot;
    resolved.present_count = 1;
    resolved.team_id = tables.inodes.LocateInode(*slot).team_id;
  }
  if (!tables.teams.HasAccess(caller, resolved.team_id, level)) {
    return MakeAccessError(tables, caller, level, path);
  }
  return resolved;
}

absl::StatusOr<ResolvedFile> ResolveFileId(const Tables& tables, TeamId caller,
                                           const proto::FileReference& reference,
                                           proto::AccessLevel level) {
  const std::optional<InodeSlot> slot = tables.inodes.FindInode(reference.file_id());
  if (!slot) return MakeUnknownIdError(tables, reference);
  if (const Inode& inode = tables.inodes[*slot]; !inode.IsDirectory()) {
    tables.extents.PrefetchLastSegment(inode.GetFile().extents);
  }
  const InodeLocation location = tables.inodes.LocateInode(*slot);
  if (location.state == InodeState::kReleased) return MakeUnknownIdError(tables, reference);

  const bool is_public = *slot == kRootSlot && level == proto::ACCESS_LEVEL_READ;
  // An unfinished upload is hidden from grantees other than its creator.
  const bool is_hidden = location.state == InodeState::kStaged && caller != kAdministratorTeamId &&
                         caller != location.team_id &&
                         caller != tables.inodes[*slot].GetDetachment()->creator_team_id;
  if (is_hidden || !(is_public || tables.teams.HasAccess(caller, location.team_id, level))) {
    return MakeAccessError(tables, caller, level, DescribeFile(reference));
  }
  const bool has_level_2 = tables.cluster.HasFeatureLevel(kFeatureLevel2);
  if (has_level_2 && reference.lock_session_id() != 0 &&
      tables.sessions.FindSession(reference.lock_session_id()) == nullptr) {
    return absl::AbortedError(absl::StrFormat("the locks on %s have expired: lock_session_id=%d",
                                              DescribeFile(reference),
                                              reference.lock_session_id()));
  }
  if (has_level_2 && reference.lock_session_id() != 0 &&
      tables.locks.HasRevocation(reference.lock_session_id(), reference.file_id())) {
    return absl::AbortedError(absl::StrFormat("the locks on %s were revoked: lock_session_id=%d",
                                              DescribeFile(reference),
                                              reference.lock_session_id()));
  }
  if (location.state == InodeState::kTrashed && level == proto::ACCESS_LEVEL_WRITE &&
      !(has_level_2 && reference.allows_deleted())) {
    return absl::NotFoundError(
        absl::StrFormat("%s has been deleted or replaced", DescribeFile(reference)));
  }
  if (location.has_incomplete_ancestor) return MakeIncompleteError(DescribeFile(reference));
  return ResolvedFile{*slot, location.state, location.team_id};
}

}  // namespace

absl::StatusOr<std::string> ExpandRelativePath(const Tables& tables, TeamId caller,
                                               std::string_view path) {
  const size_t id_end = std::min(path.find('/'), path.size());
  FileId file_id = 0;
  if (!path.starts_with('@') ||
      !absl::SimpleAtoi(std::string(path.substr(1, id_end - 1)), &file_id)) {
    return absl::InvalidArgumentError(R"(invalid path: a file id must follow "@")");
  }
  proto::FileReference reference;
  reference.set_file_id(file_id);
  ASSIGN_OR_RETURN(const ResolvedFile directory,
                   ResolveFileId(tables, caller, reference, proto::ACCESS_LEVEL_READ));
  if (directory.state != InodeState::kLinked) return MakeNotFoundError(DescribeFile(reference));
  PathComponents components;
  for (InodeSlot slot = directory.slot; slot != kRootSlot; slot = tables.inodes[slot].parent) {
    components.push_back(tables.inodes[slot].GetName());
  }
  std::ranges::reverse(components);
  if (id_end < path.size()) components.push_back(path.substr(id_end + 1));
  return JoinPath(components);
}

absl::StatusOr<ResolvedPath> ResolvePath(const Tables& tables, TeamId caller, std::string_view path,
                                         proto::AccessLevel level) {
  std::shared_ptr<const std::string> expanded_path;
  if (path.starts_with('@') && tables.cluster.HasFeatureLevel(kFeatureLevel2)) {
    ASSIGN_OR_RETURN(std::string absolute_path, ExpandRelativePath(tables, caller, path));
    expanded_path = std::make_shared<const std::string>(std::move(absolute_path));
    path = *expanded_path;
  }
  absl::StatusOr<ResolvedPath> resolved = ResolveOwner(tables, caller, path, level);
  if (!resolved.ok()) return resolved;
  resolved->expanded_path = std::move(expanded_path);
  for (; !resolved->IsPresent(); ++resolved->present_count) {
    const Inode& parent = tables.inodes[resolved->slot];
    if (!parent.IsDirectory()) {
      return MakeNotDirectoryError(
          JoinPath(std::span(resolved->components).first(resolved->present_count)));
    }
    if (parent.IsIncomplete()) return MakeIncompleteError(path);
    const std::optional<InodeSlot> child = tables.inodes.GetEntries().FindChild(
        resolved->slot, resolved->components[resolved->present_count]);
    if (!child) break;
    resolved->slot = *child;
  }
  return resolved;
}

absl::StatusOr<ResolvedPath> ResolvePresentPath(const Tables& tables, TeamId caller,
                                                std::string_view path, proto::AccessLevel level) {
  absl::StatusOr<ResolvedPath> resolved = ResolvePath(tables, caller, path, level);
  if (resolved.ok() && !resolved->IsPresent()) return MakeNotFoundError(path);
  return resolved;
}

absl::StatusOr<ResolvedFile> ResolveInode(const Tables& tables, TeamId caller,
                                          const proto::FileReference& reference,
                                          proto::AccessLevel level) {
  if (reference.file_id() != 0) return ResolveFileId(tables, caller, reference, level);
  ASSIGN_OR_RETURN(const ResolvedPath path,
                   ResolvePresentPath(tables, caller, reference.path(), level));
  return ResolvedFile{path.slot, InodeState::kLinked, path.team_id};
}

absl::StatusOr<ResolvedFile> ResolveFile(const Tables& tables, TeamId caller,
                                         const proto::FileReference& reference,
                                         proto::AccessLevel level) {
  ASSIGN_OR_RETURN(const ResolvedFile file, ResolveInode(tables, caller, reference, level));
  if (tables.inodes[file.slot].IsDirectory()) return MakeIsDirectoryError(DescribeFile(reference));
  return file;
}

absl::StatusOr<ResolvedFile> ResolveStagingFile(const Tables& tables, TeamId caller,
                                                FileId file_id) {
  proto::FileReference reference;
  reference.set_file_id(file_id);
  absl::StatusOr<ResolvedFile> file =
      ResolveFileId(tables, caller, reference, proto::ACCESS_LEVEL_WRITE);
  if (absl::IsNotFound(file.status()) || (file.ok() && file->state != InodeState::kStaged)) {
    return absl::NotFoundError(absl::StrFormat(
        "staging file %d does not exist: it was published or discarded, or has expired", file_id));
  }
  return file;
}

std::optional<InodeSlot> FindLiveInode(const Tables& tables, FileId file_id) {
  const std::optional<InodeSlot> slot = tables.inodes.FindInode(file_id);
  if (slot && tables.inodes.LocateInode(*slot).state == InodeState::kReleased) return std::nullopt;
  return slot;
}

absl::StatusOr<std::vector<TrashRange>> ResolveTrashRanges(const Tables& tables, TeamId caller,
                                                           std::string_view path,
                                                           proto::AccessLevel level) {
  ASSIGN_OR_RETURN(const PathComponents components, SplitPath(path));
  if (components.empty()) {
    return std::vector{
        TrashRange{.start = {caller, "/"}, .is_whole_trash = caller == kAdministratorTeamId}};
  }
  ASSIGN_OR_RETURN(const ResolvedPath owner, ResolveOwner(tables, caller, path, level));
  const std::string prefix = owner.GetCanonicalPath() + "/";
  std::vector<TrashRange> ranges;
  if (caller == kAdministratorTeamId && owner.team_id != caller)
    ranges.push_back({{caller, prefix}});
  ranges.push_back({{owner.team_id, prefix}});
  return ranges;
}

std::string DescribeFile(const proto::FileReference& reference) {
  if (reference.file_id() == 0) return reference.path();
  return absl::StrFormat("file id %d", reference.file_id());
}

absl::Status MakeIsDirectoryError(std::string_view path) {
  return WithReason(absl::FailedPreconditionError(absl::StrFormat("%s is a directory", path)),
                    ErrorReason::kIsDirectory);
}

absl::Status MakeNotDirectoryError(std::string_view path) {
  return WithReason(absl::FailedPreconditionError(absl::StrFormat("%s is not a directory", path)),
                    ErrorReason::kNotDirectory);
}

absl::Status MakeIncompleteError(std::string_view path) {
  return MakeOverloadedError(
      absl::StrFormat("%s belongs to a snapshot whose entries are still being copied", path),
      kRetryDelay);
}

}  // namespace rackfs::metadata
