// What Mutation does for an access key with proto::KeyOptions.
#include <chrono>

#include "common/status.h"
#include "metadata/mutations/mutation.h"
#include "metadata/teams/key_path.h"

namespace rackfs::metadata {
namespace {

using Request = proto::MutationRequest;

// A file that is written in several commits gets no copy for each of them.
constexpr std::chrono::nanoseconds kMaxWriteGap = std::chrono::minutes(1);

absl::Status MakeRestrictionError(std::string_view restriction, std::string_view action) {
  return absl::PermissionDeniedError(
      absl::StrFormat("permission denied: an access key with %s cannot %s", restriction, action));
}

absl::Status MakePurgeError(std::string_view action) {
  return MakeRestrictionError("--no-purge", action);
}

// Returns the existing entry that `request` changes in place or renames.
std::optional<proto::FileReference> FindChangedEntry(const Request& request) {
  proto::FileReference reference;
  switch (request.operation_case()) {
    case Request::kCommit:
      if (request.commit().has_create()) return std::nullopt;
      return request.commit().file();
    case Request::kTruncate:
      return request.truncate().file();
    case Request::kUpdateFile:
      return request.update_file().file();
    case Request::kAppendStagingFile:
      reference.set_file_id(request.append_staging_file().file_id());
      return reference;
    case Request::kRename:
      reference.set_path(request.rename().source());
      return reference;
    default:
      return std::nullopt;
  }
}

}  // namespace

absl::Status Mutation::ExecuteWithKey(const Request& request, const proto::KeyOptions& key) {
  if (request.has_refusal() || !IsRestricted(key)) return Execute(request);
  if (request.has_create_access_key() || request.has_create_read_only_key() ||
      request.has_create_key_with_options() || request.has_revoke_access_key() ||
      request.has_set_grant()) {
    return MakeRestrictionError("restrictions", "manage keys or grants");
  }
  if (!key.path().empty()) RETURN_IF_ERROR(CheckKeyPath(tables_, caller_, key.path(), request));
  if (!key.forbids_purge()) return Execute(request);

  RETURN_IF_ERROR(CheckNoPurge(request));
  ASSIGN_OR_RETURN(const std::optional<InodeSlot> slot, FindEndangeredFile(request));
  if (!slot) return Execute(request);
  if (const size_t segment_count = tables_.inodes[*slot].GetFile().extents.segments.GetCount();
      segment_count > kMaxImplicitCopySegments) {
    return MakePurgeError(absl::StrFormat(
        "change a file with this many extents: segment_count=%d max_segment_count=%d",
        segment_count, kMaxImplicitCopySegments));
  }
  // The copy precedes the operation, whose own check of the quota then includes it.
  const TeamId team_id = tables_.inodes.LocateInode(*slot).team_id;
  RETURN_IF_ERROR(tables_.teams.CheckQuota(team_id, {}, tables_.inodes[*slot].GetUsage()));
  const InodeSlot copy = tables_.copier.CopyInode(*slot, /*sequence=*/0);
  tables_.inodes.GetMutable(copy).parent = kRootSlot;
  tree_.TrashInode(copy, GetInodePath(tables_, *slot), team_id);
  const absl::Status status = Execute(request);
  if (!status.ok()) tree_.ReleaseInode(copy);
  return status;
}

absl::Status Mutation::CheckNoPurge(const Request& request) const {
  if (request.has_purge_trash()) return MakePurgeError("purge the trash");
  // That would take the oldest version of a path out of the trash, where a recovery looks for it.
  if (request.has_undelete()) return MakePurgeError("undelete");
  if (request.remove().purge()) {
    // The S3 gateway purges empty directories.
    ASSIGN_OR_RETURN(
        const ResolvedPath path,
        ResolvePresentPath(tables_, caller_, request.remove().path(), proto::ACCESS_LEVEL_WRITE));
    if (!tables_.inodes[path.slot].IsDirectory() || request.remove().recursive()) {
      return MakePurgeError("bypass the trash");
    }
  }
  if (!request.has_rename()) return absl::OkStatus();
  // The keys of another team could purge what they receive.
  ASSIGN_OR_RETURN(const ResolvedPath source, ResolveWritablePath(request.rename().source()));
  ASSIGN_OR_RETURN(const ResolvedPath destination,
                   ResolveWritablePath(request.rename().destination()));
  return source.team_id == destination.team_id ? absl::OkStatus()
                                               : MakePurgeError("move an entry to another team");
}

absl::StatusOr<std::optional<InodeSlot>> Mutation::FindEndangeredFile(
    const Request& request) const {
  const std::optional<proto::FileReference> reference = FindChangedEntry(request);
  if (!reference) return std::nullopt;
  ASSIGN_OR_RETURN(const ResolvedFile file,
                   ResolveInode(tables_, caller_, *reference, proto::ACCESS_LEVEL_WRITE));
  if (file.state == InodeState::kTrashed) return MakePurgeError("change a deleted file");
  const Inode& inode = tables_.inodes[file.slot];
  if (file.state == InodeState::kStaged || inode.IsDirectory()) return std::nullopt;

  const uint64_t size = inode.GetFile().extents.GetSize();
  const proto::Commit::WriteAt& write = request.commit().write_at();
  const bool destroys_bytes =
      (request.commit().has_write_at() && write.offset() < size && !write.expects_no_data()) ||
      (request.has_truncate() && request.truncate().size() < size);
  // Sessions and versions draw from one counter.
  const bool is_being_written =
      inode.GetFile().version > session_id_ &&
      inode.change_time_unix_ns > tree_.GetTimeUnixNs() - kMaxWriteGap.count();
  if (is_being_written && !destroys_bytes) return std::nullopt;
  return file.slot;
}

}  // namespace rackfs::metadata
