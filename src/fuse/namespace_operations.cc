// The operations of FileSystem on names and directories.
#include <unistd.h>

#include <cstdio>

#include <absl/strings/numbers.h>

#include "common/constants.h"
#include "common/status.h"
#include "fuse/file_system.h"
#include "fuse/request_loop.h"

namespace rackfs {
namespace {

constexpr uint64_t kCapacityUnitBytes = 4096;

// "." and ".." precede the listed entries.
constexpr off_t kDotEntryCount = 2;

// A cached name is resolved without the lock of the root directory.
constexpr double kProbeDirectoryCacheSeconds = 1e9;

}  // namespace

FileReference FileSystem::GetReference(fuse_ino_t inode) const {
  const uint64_t file_id = nodes_.GetFileId(inode);
  const std::shared_ptr<SharedFile> file = open_files_->FindFile(file_id);
  if (file) return file->writes.GetReference();
  FileReference reference = FileReference::FromId(file_id);
  reference.allows_deleted = true;
  return reference;
}

absl::StatusOr<FileInfo> FileSystem::WaitForNode(Future<absl::StatusOr<FileInfo>> future) {
  absl::StatusOr<FileInfo> file = WaitForResult(std::move(future));
  RETURN_IF_ERROR(MarkStaleNode(file.status()));
  return file;
}

absl::StatusOr<std::string> FileSystem::GetPath(const NodeTable::Link& link) {
  // An undelete does not restore the node, whose dentry has stayed in the old parent.
  if (nodes_.GetState(link.first) == NodeTable::State::kRemoved) {
    const absl::StatusOr<FileInfo> directory =
        WaitForResult(client_.GetFileInfo(FileReference::FromId(nodes_.GetFileId(link.first))));
    if (!absl::IsNotFound(directory.status())) RETURN_IF_ERROR(directory.status());
    // readdir() takes ENOENT for the end of the directory.
    if (directory.ok() && !directory->is_deleted) {
      return WithReason(absl::AbortedError("the directory was removed and restored"),
                        ErrorReason::kFileChanged);
    }
    return absl::NotFoundError("directory was removed");
  }
  return MakeRelativePath(nodes_.GetFileId(link.first), link.second);
}

fuse_entry_param FileSystem::AddEntry(const NodeTable::Link& link, const FileInfo& file) {
  const uint64_t node_id = nodes_.AddLookup(file.file_id, link, file.is_directory);
  const struct stat attributes = sizes_.OfferAttributes(node_id, file, /*is_unconditional=*/false);
  return {.ino = node_id,
          .attr = attributes,
          .attr_timeout = GetCacheSeconds(file, attributes),
          .entry_timeout = file.is_directory ? cache_seconds_ : 0};
}

absl::Status FileSystem::LookUpName(fuse_req_t request, fuse_ino_t parent, const char* name) {
  const NodeTable::Link link(parent, name);
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  if (probe_.IsProbeThread(thread_id)) return LookUpForProbe(request, parent, name);
  dentries_.RelinkMovedDirectory(link);
  lookups_.RecordLookup(thread_id, link, /*file_id=*/0);
  RETURN_IF_ERROR(CheckNode(request, parent));
  ASSIGN_OR_RETURN(const std::string path, GetPath(link));
  StartLookup(request, link, path);
  return absl::OkStatus();
}

void FileSystem::StartLookup(fuse_req_t request, const NodeTable::Link& link,
                             const std::string& path) {
  const auto send_reply = [=, this, watch = tracker_->WatchChanges()](const FileInfo& file) {
    const fuse_entry_param entry = AddEntry(link, file);
    if (file.is_directory && tracker_->HasChanged(*watch, file.file_id)) {
      ForgetLookups(entry.ino, 1);
      StartLookup(request, link, path);
    } else {
      if (file.is_directory) lookups_.RecordLookup(fuse_req_ctx(request)->pid, link, file.file_id);
      fuse_reply_entry(request, &entry);
    }
  };
  replies_.AddReply(request, client_.GetFileInfo(path), send_reply);
}

absl::Status FileSystem::LookUpForProbe(fuse_req_t request, fuse_ino_t parent, const char* name) {
  fuse_entry_param entry = {};
  if (std::string_view(name) == kProbeDirectoryName) {
    entry = {.ino = NodeTable::kProbeNodeId, .entry_timeout = kProbeDirectoryCacheSeconds};
    entry.attr = ConvertToStat({.file_id = nodes_.GetFileId(entry.ino), .is_directory = true});
    probe_.SetDirectoryCached(true);
  } else if (parent != NodeTable::kProbeNodeId) {
    entry.ino = nodes_.AddDirectoryLookup({parent, name});
    // The node id 0 means ENOENT, and is not counted as an error.
    if (entry.ino != 0) entry.attr = sizes_.RepeatAttributes(entry.ino);
    entry.attr.st_mode |= S_IFDIR;
  } else if (absl::SimpleAtoi(name, &entry.ino) && nodes_.AddLookup(entry.ino)) {
    entry.attr = sizes_.RepeatLookupAttributes(entry.ino);
    // After a change of its type, the kernel fails every use of the old inode without a request.
    if (nodes_.GetState(entry.ino) == NodeTable::State::kRevoked) entry.attr.st_mode = S_IFREG;
  } else {
    return absl::NotFoundError("the kernel has forgotten the node");
  }
  fuse_reply_entry(request, &entry);
  return absl::OkStatus();
}

absl::Status FileSystem::ForgetInode(fuse_req_t request, fuse_ino_t inode, uint64_t lookup_count) {
  if (inode == NodeTable::kProbeNodeId) {
    probe_.SetDirectoryCached(false);
    tracker_->RecordProbeDirectoryEviction();
    // Without an open file, the lookup could make an unmount fail.
    if (!open_files_->IsEmpty()) tracker_->CacheProbeDirectory();
  }
  ForgetLookups(inode, lookup_count);
  fuse_reply_none(request);
  return absl::OkStatus();
}

void FileSystem::ForgetLookups(fuse_ino_t inode, uint64_t lookup_count) {
  if (nodes_.ForgetLookups(inode, lookup_count)) sizes_.ForgetNode(inode);
}

absl::Status FileSystem::CreateDirectory(fuse_req_t request, fuse_ino_t parent, const char* name,
                                         mode_t mode) {
  const NodeTable::Link link(parent, name);
  ASSIGN_OR_RETURN(const std::string path, GetPath(link));
  CreateDirectoryOptions options;
  SetModeAttribute(mode, options.attributes);
  ASSIGN_OR_RETURN(const FileInfo directory, WaitForResult(client_.CreateDirectory(path, options)));
  const fuse_entry_param entry = AddEntry(link, directory);
  fuse_reply_entry(request, &entry);
  return absl::OkStatus();
}

absl::Status FileSystem::CreateSymlink(fuse_req_t request, const char* target, fuse_ino_t parent,
                                       const char* name) {
  const NodeTable::Link link(parent, name);
  ASSIGN_OR_RETURN(const std::string path, GetPath(link));
  ASSIGN_OR_RETURN(const FileInfo file,
                   WaitForResult(client_.WriteFile(
                       {.path = path, .attributes = {{kSymlinkAttribute, target}}}, {})));
  const fuse_entry_param entry = AddEntry(link, file);
  fuse_reply_entry(request, &entry);
  return absl::OkStatus();
}

absl::Status FileSystem::ReadSymlink(fuse_req_t request, fuse_ino_t inode) {
  ASSIGN_OR_RETURN(const FileInfo file, WaitForNode(client_.GetFileInfo(GetReference(inode))));
  const auto target = file.attributes.find(kSymlinkAttribute);
  if (target == file.attributes.end()) return absl::InvalidArgumentError("not a symbolic link");
  fuse_reply_readlink(request, target->second.c_str());
  return absl::OkStatus();
}

absl::Status FileSystem::RemoveFile(fuse_req_t request, fuse_ino_t parent, const char* name) {
  return RemoveEntry(request, {parent, name}, EntryKind::kFile);
}

absl::Status FileSystem::RemoveDirectory(fuse_req_t request, fuse_ino_t parent, const char* name) {
  return RemoveEntry(request, {parent, name}, EntryKind::kDirectory);
}

absl::StatusOr<std::optional<uint64_t>> FileSystem::CheckRemovedDirectory(
    fuse_req_t request, const NodeTable::Link& link, const std::string& path) {
  std::optional<uint64_t> file_id = lookups_.FindDirectoryId(fuse_req_ctx(request)->pid, link);
  if (!file_id) file_id = nodes_.FindDirectoryId(link);
  if (file_id.value_or(0) == 0) return std::nullopt;
  const absl::StatusOr<ListPage> page = WaitForResult(client_.ListDirectory(path, {.limit = 1}));
  ASSIGN_OR_RETURN(const FileInfo current,
                   WaitForNode(client_.GetFileInfo(path, {.requires_write_access = true})));
  if (current.file_id != file_id) {
    return WithReason(absl::AbortedError("another client has replaced the directory: " + path),
                      ErrorReason::kFileChanged);
  }
  RETURN_IF_ERROR(MarkStaleNode(page.status()));
  if (page->entries.empty()) return file_id;
  return WithReason(absl::FailedPreconditionError("directory is not empty: " + path),
                    ErrorReason::kDirectoryNotEmpty);
}

absl::Status FileSystem::WaitForNameChange(Future<absl::Status> change) {
  const std::shared_ptr<void> own_change = dentries_.BeginOwnChange();
  absl::Status status = WaitForResult(std::move(change));
  if (GetReason(status) == ErrorReason::kOutcomeUnknown) tracker_->RequestFullCheck();
  return status;
}

absl::Status FileSystem::RemoveEntry(fuse_req_t request, const NodeTable::Link& link,
                                     EntryKind kind) {
  ASSIGN_OR_RETURN(const std::string path, GetPath(link));
  std::optional<uint64_t> directory_id;
  if (kind == EntryKind::kDirectory) {
    ASSIGN_OR_RETURN(directory_id, CheckRemovedDirectory(request, link, path));
  }
  RETURN_IF_ERROR(WaitForNameChange(
      client_.Remove(path, {.expected_kind = kind, .expected_file_id = directory_id})));
  dentries_.RevokeOtherNodes(nodes_.RemoveLink(link));
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

absl::Status FileSystem::RenameEntry(fuse_req_t request, fuse_ino_t parent, const char* name,
                                     fuse_ino_t new_parent, const char* new_name, unsigned flags) {
  if ((flags & ~unsigned{RENAME_NOREPLACE}) != 0) {
    return absl::InvalidArgumentError("RENAME_EXCHANGE and RENAME_WHITEOUT are not supported");
  }
  const NodeTable::Link source(parent, name);
  const NodeTable::Link destination(new_parent, new_name);
  // After ENOENT the kernel would unlink the dentry of the source, and getcwd() would fail there.
  if (nodes_.GetState(new_parent) == NodeTable::State::kRemoved && nodes_.FindDirectoryId(source)) {
    return WithReason(absl::AbortedError("the new parent was removed"), ErrorReason::kFileChanged);
  }
  ASSIGN_OR_RETURN(const std::string source_path, GetPath(source));
  ASSIGN_OR_RETURN(const std::string destination_path, GetPath(destination));
  ASSIGN_OR_RETURN(const std::optional<uint64_t> replaced_id,
                   CheckRemovedDirectory(request, destination, destination_path));
  RETURN_IF_ERROR(WaitForNameChange(
      client_.Rename(source_path, destination_path,
                     {.overwrite = flags == 0, .expected_destination_id = replaced_id})));
  const uint64_t node_id = nodes_.MoveLink(source, destination, replaced_id);
  dentries_.RecordMove(node_id, source);
  dentries_.RevokeOtherNodes(node_id);
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

absl::Status FileSystem::CheckAccess(fuse_req_t request, fuse_ino_t inode, int mask) {
  RETURN_IF_ERROR(CheckNode(request, inode));
  // The kernel executes only files that have an execute bit.
  if ((mask & (W_OK | X_OK)) != 0) {
    ASSIGN_OR_RETURN(const FileInfo file, WaitForNode(client_.GetFileInfo(
                                              FileReference::FromId(nodes_.GetFileId(inode)),
                                              {.requires_write_access = (mask & W_OK) != 0})));
    if ((mask & X_OK) != 0 && !file.is_directory &&
        (ConvertToStat(file).st_mode & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0) {
      return absl::PermissionDeniedError("the file has no execute bit");
    }
  }
  // This is the only request of chdir() and fchdir() for the directory itself.
  if (mask == X_OK && !nodes_.EnterDirectory(inode)) {
    return absl::NotFoundError("directory was removed");
  }
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

absl::Status FileSystem::OpenDirectory(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  RETURN_IF_ERROR(CheckNode(request, inode));
  directories_.AddHandle(std::make_unique<DirectoryCursor>(client_), *file);
  ReplyAfterProbes(/*inode=*/std::nullopt, [this, request, file = *file] {
    // The kernel sends no release for an open that it has abandoned.
    if (fuse_reply_open(request, &file) != 0) directories_.RemoveHandle(file);
  });
  return absl::OkStatus();
}

absl::Status FileSystem::ReadDirectory(fuse_req_t request, fuse_ino_t inode, size_t size,
                                       off_t offset, fuse_file_info* file) {
  DirectoryCursor& cursor = directories_.GetHandle(*file);
  if (offset == 0) cursor.Rewind();
  RETURN_IF_ERROR(CheckNode(request, inode));
  ASSIGN_OR_RETURN(const std::string path, GetPath({inode, ""}));
  std::vector<char> reply(size);
  size_t reply_size = 0;
  for (;; ++offset) {
    const char* name = offset == 0 ? "." : "..";
    struct stat attributes = {.st_ino = nodes_.GetFileId(inode), .st_mode = S_IFDIR};
    if (offset == 1) {
      attributes.st_ino = nodes_.ListAncestry(inode).front().parent_file_id;
    } else if (offset >= kDotEntryCount) {
      ASSIGN_OR_RETURN(const DirectoryCursor::Entry* const entry,
                       cursor.GetEntry(path, offset - kDotEntryCount));
      if (entry == nullptr) break;
      name = entry->name.c_str();
      attributes = {.st_ino = entry->file_id, .st_mode = entry->mode};
    }
    const size_t entry_size = fuse_add_direntry(request, reply.data() + reply_size,
                                                size - reply_size, name, &attributes, offset + 1);
    if (entry_size > size - reply_size) break;
    reply_size += entry_size;
  }
  fuse_reply_buf(request, reply.data(), reply_size);
  return absl::OkStatus();
}

absl::Status FileSystem::ReleaseDirectory(fuse_req_t request, fuse_ino_t /*inode*/,
                                          fuse_file_info* file) {
  directories_.RemoveHandle(*file);
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

absl::Status FileSystem::GetCapacity(fuse_req_t request, fuse_ino_t inode) {
  ASSIGN_OR_RETURN(const Capacity capacity,
                   WaitForResult(client_.GetCapacity(GetReference(inode))));
  const struct statvfs result = {.f_bsize = kCapacityUnitBytes,
                                 .f_frsize = kCapacityUnitBytes,
                                 .f_blocks = capacity.capacity_bytes / kCapacityUnitBytes,
                                 .f_bfree = capacity.available_bytes / kCapacityUnitBytes,
                                 .f_bavail = capacity.available_bytes / kCapacityUnitBytes,
                                 .f_files = capacity.max_files,
                                 .f_ffree = capacity.available_files,
                                 .f_namemax = kMaxNameBytes};
  fuse_reply_statfs(request, &result);
  return absl::OkStatus();
}

}  // namespace rackfs
