// What Mutation does for an access key with proto::KeyOptions.
#include <algorithm>
#include <chrono>
#include <vector>

#include "common/status.h"
#include "metadata/mutations/client_commands.h"
#include "metadata/mutations/mutation.h"
#include "metadata/namespace/recovery_times.h"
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

// Returns the files that `request` changes, publishes or discards if they are staging files.
std::vector<FileId> ListChangedStagingIds(const Request& request) {
  std::vector<FileId> file_ids = {
      FindChangedEntry(request).value_or(proto::FileReference()).file_id(),
      request.publish_staging_file().file_id(), request.append_staging_file().staging_file_id(),
      request.concatenate().staging_file_id()};
  for (const auto* ids :
       {&request.discard_staging_files().file_ids(), &request.concatenate().discarded_file_ids(),
        &request.create_staging_file().replaced_file_ids()}) {
    file_ids.insert(file_ids.end(), ids->begin(), ids->end());
  }
  return file_ids;
}

}  // namespace

absl::Status Mutation::ExecuteWithKey(const Request& request, uint64_t key_id,
                                      const proto::KeyOptions& key) {
  const bool has_level_5 = tables_.cluster.HasFeatureLevel(kFeatureLevel5);
  if (has_level_5) key_id_ = key_id;
  if (request.has_refusal() || !IsRestricted(key)) return Execute(request);
  if (request.has_create_access_key() || request.has_create_read_only_key() ||
      request.has_create_key_with_options() || request.has_revoke_access_key() ||
      request.has_set_grant()) {
    return MakeRestrictionError("restrictions", "manage keys or grants");
  }
  if (!key.path().empty()) RETURN_IF_ERROR(CheckKeyPath(tables_, caller_, key.path(), request));
  if (has_level_5) {
    min_pruned_depth_ = std::max<size_t>(min_pruned_depth_, std::ranges::count(key.path(), '/'));
  }
  if (!key.forbids_purge()) return Execute(request);

  RETURN_IF_ERROR(CheckNoPurge(request));
  if (!has_level_5) return ExecuteWithCopy(request);
  RETURN_IF_ERROR(CheckOwnStagingFiles(request));
  tree_.SetNoPurgeKey();
  const uint64_t previous_sequence = tables_.last_sequence;
  RETURN_IF_ERROR(ExecuteWithCopy(request));
  if (!response_.has_file()) return absl::OkStatus();
  const FileId file_id = response_.file().file_id();
  if (const Inode& inode = tables_.inodes[static_cast<InodeSlot>(file_id)];
      !inode.IsDirectory() && inode.state == InodeState::kLinked &&
      (inode.link_sequence > previous_sequence || FindChangedEntry(request))) {
    tables_.sessions.RecordChangedFile(tables_.sessions.GetMutable(session_id_), file_id,
                                       inode.change_time_unix_ns,
                                       tree_.GetTimeUnixNs() - kMaxWriteGap.count());
  }
  return absl::OkStatus();
}

absl::Status Mutation::ExecuteWithCopy(const Request& request) {
  ASSIGN_OR_RETURN(const std::optional<InodeSlot> slot, FindEndangeredFile(request));
  if (!slot) {
    return tables_.cluster.HasFeatureLevel(kFeatureLevel5) ? ExecuteWithDirectoryRecord(request)
                                                           : Execute(request);
  }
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
  tables_.inodes.GetMutable(copy).change_time_unix_ns = GetArrivalTimeUnixNs(tables_.inodes, *slot);
  tree_.TrashInode(copy, GetInodePath(tables_, *slot), team_id);
  const absl::Status status = Execute(request);
  if (!status.ok()) tree_.ReleaseInode(copy);
  return status;
}

absl::Status Mutation::CheckOwnStagingFiles(const Request& request) const {
  const InodeTable& inodes = tables_.inodes;
  std::vector<FileId> file_ids = ListChangedStagingIds(request);
  // An existing file is taken over.
  const auto& keyed_files = inodes.GetIndexes().keyed_staging;
  if (const auto file = keyed_files.find({caller_, request.create_staging_file().key()});
      file != keyed_files.end()) {
    file_ids.push_back(inodes.GetFileId(file->second));
  }
  for (const FileId file_id : file_ids) {
    const std::optional<InodeSlot> slot = inodes.FindInode(file_id);
    if (!slot || inodes[*slot].state != InodeState::kStaged) continue;
    const Detachment& staging = *inodes[*slot].GetDetachment();
    const Principal creator = {.team_id = staging.creator_team_id,
                               .key_id = staging.creator_key_id};
    // Its key is revoked, or unknown because the file is from an earlier feature level.
    if (!tables_.teams.Authenticate(creator).ok()) continue;
    // A rotated key must be able to continue the uploads of its predecessor.
    const proto::KeyOptions& options = tables_.teams.GetKeyOptions(creator);
    const proto::KeyOptions& own_options =
        tables_.teams.GetKeyOptions({.team_id = caller_, .key_id = key_id_});
    if (creator.team_id != caller_ || !options.forbids_purge() ||
        options.path() != own_options.path()) {
      return MakePurgeError(
          "change the unfinished upload of a key with other options; `rackfs uploads abort` with "
          "an "
          "unrestricted key discards it");
    }
  }
  return absl::OkStatus();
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
  bool destroys_bytes =
      (request.commit().has_write_at() && write.offset() < size && !write.expects_no_data()) ||
      (request.has_truncate() && request.truncate().size() < size);
  // Sessions and versions draw from one counter.
  bool is_being_written = inode.GetFile().version > session_id_ &&
                          inode.change_time_unix_ns > tree_.GetTimeUnixNs() - kMaxWriteGap.count();
  if (is_being_written && tables_.cluster.HasFeatureLevel(kFeatureLevel5)) {
    // The last change may be that of another client.
    const auto& changed_files = tables_.sessions.FindSession(session_id_)->changed_files;
    const auto change = changed_files.find(tables_.inodes.GetFileId(file.slot));
    is_being_written = change != changed_files.end() && change->second == inode.change_time_unix_ns;
    if (destroys_bytes && request.has_commit()) {
      destroys_bytes = !CheckNoData(file.slot, write.offset(), CountCommittedBytes(request)).ok();
    }
  }
  if (is_being_written && !destroys_bytes) return std::nullopt;
  return file.slot;
}

}  // namespace rackfs::metadata
