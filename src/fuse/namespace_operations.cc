// The operations of FileSystem on names, attributes and directories.
#include <cstdio>
#include <functional>

#include <absl/time/clock.h>

#include "common/constants.h"
#include "common/status.h"
#include "fuse/file_system.h"
#include "fuse/request_loop.h"

namespace rackfs {
namespace {

constexpr uint64_t kCapacityUnitBytes = 4096;

// "." and ".." precede the listed entries.
constexpr off_t kDotEntryCount = 2;

FileUpdate BuildUpdate(const struct stat& values, int field_mask) {
  FileUpdate update;
  if ((field_mask & FUSE_SET_ATTR_MODE) != 0)
    SetModeAttribute(values.st_mode, update.set_attributes);
  if ((field_mask & FUSE_SET_ATTR_UID) != 0) SetUserAttribute(values.st_uid, update.set_attributes);
  if ((field_mask & FUSE_SET_ATTR_GID) != 0)
    SetGroupAttribute(values.st_gid, update.set_attributes);
  if ((field_mask & FUSE_SET_ATTR_MTIME_NOW) != 0) {
    update.modification_time_unix_ns = absl::GetCurrentTimeNanos();
  } else if ((field_mask & FUSE_SET_ATTR_MTIME) != 0) {
    update.modification_time_unix_ns = absl::ToUnixNanos(absl::TimeFromTimespec(values.st_mtim));
  }
  return update;
}

void ReplyWithAttributes(fuse_req_t request, double cache_seconds, const FileInfo& file) {
  const struct stat attributes = ConvertToStat(file);
  fuse_reply_attr(request, &attributes, cache_seconds);
}

}  // namespace

fuse_entry_param FileSystem::AddEntry(const NodeTable::Link& link, const FileInfo& file) {
  return {.ino = nodes_.AddLookup(file.file_id, link),
          .attr = ConvertToStat(file),
          .attr_timeout = cache_seconds_,
          .entry_timeout = file.is_directory ? cache_seconds_ : 0};
}

absl::Status FileSystem::LookUpName(fuse_req_t request, fuse_ino_t parent, const char* name) {
  const NodeTable::Link link(parent, name);
  ASSIGN_OR_RETURN(const std::string path, nodes_.GetPath(link));
  replies_.AddReply(request, client_.GetFileInfo(path), [=, this](const FileInfo& file) {
    const fuse_entry_param entry = AddEntry(link, file);
    fuse_reply_entry(request, &entry);
  });
  return absl::OkStatus();
}

absl::Status FileSystem::ForgetInode(fuse_req_t request, fuse_ino_t inode, uint64_t lookup_count) {
  nodes_.ForgetLookups(inode, lookup_count);
  fuse_reply_none(request);
  return absl::OkStatus();
}

absl::Status FileSystem::GetAttributes(fuse_req_t request, fuse_ino_t inode,
                                       fuse_file_info* /*file*/) {
  DrainWrites(inode);
  replies_.AddReply(request, client_.GetFileInfo(GetReference(inode)),
                    std::bind_front(ReplyWithAttributes, request, cache_seconds_));
  return absl::OkStatus();
}

absl::Status FileSystem::SetAttributes(fuse_req_t request, fuse_ino_t inode, struct stat* values,
                                       int field_mask, fuse_file_info* file) {
  DrainWrites(inode);
  if ((field_mask & FUSE_SET_ATTR_SIZE) != 0) {
    // After a failed asynchronous write the kernel truncates the file to its cached size, which
    // would discard the appends of other clients. Its request is identical to that of ftruncate().
    if (file != nullptr) {
      const Descriptor& descriptor = descriptors_.GetHandle(*file);
      RETURN_IF_ERROR(descriptor.writes->Flush(descriptor.initial_failure_count));
    }
    RETURN_IF_ERROR(WaitForResult(client_.Truncate(GetReference(inode), values->st_size)).status());
  }
  FileUpdate update = BuildUpdate(*values, field_mask);
  if (update.set_attributes.empty() && !update.modification_time_unix_ns) {
    return GetAttributes(request, inode, file);
  }
  replies_.AddReply(request, client_.UpdateFile(GetReference(inode), std::move(update)),
                    std::bind_front(ReplyWithAttributes, request, cache_seconds_));
  return absl::OkStatus();
}

absl::Status FileSystem::CreateDirectory(fuse_req_t request, fuse_ino_t parent, const char* name,
                                         mode_t mode) {
  const NodeTable::Link link(parent, name);
  ASSIGN_OR_RETURN(const std::string path, nodes_.GetPath(link));
  ASSIGN_OR_RETURN(FileInfo directory, WaitForResult(client_.CreateDirectory(path)));
  if ((mode & ALLPERMS) != kDefaultDirectoryMode) {
    FileUpdate update;
    SetModeAttribute(mode, update.set_attributes);
    ASSIGN_OR_RETURN(directory, WaitForResult(client_.UpdateFile(
                                    FileReference::FromId(directory.file_id), update)));
  }
  const fuse_entry_param entry = AddEntry(link, directory);
  fuse_reply_entry(request, &entry);
  return absl::OkStatus();
}

absl::Status FileSystem::CreateSymlink(fuse_req_t request, const char* target, fuse_ino_t parent,
                                       const char* name) {
  const NodeTable::Link link(parent, name);
  ASSIGN_OR_RETURN(const std::string path, nodes_.GetPath(link));
  ASSIGN_OR_RETURN(const FileInfo file,
                   WaitForResult(client_.WriteFile(
                       {.path = path, .attributes = {{kSymlinkAttribute, target}}}, {})));
  const fuse_entry_param entry = AddEntry(link, file);
  fuse_reply_entry(request, &entry);
  return absl::OkStatus();
}

absl::Status FileSystem::ReadSymlink(fuse_req_t request, fuse_ino_t inode) {
  ASSIGN_OR_RETURN(const FileInfo file, WaitForResult(client_.GetFileInfo(GetReference(inode))));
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

absl::Status FileSystem::RemoveEntry(fuse_req_t request, const NodeTable::Link& link,
                                     EntryKind kind) {
  ASSIGN_OR_RETURN(const std::string path, nodes_.GetPath(link));
  RETURN_IF_ERROR(WaitForResult(client_.Remove(path, {.expected_kind = kind})));
  nodes_.RemoveLink(link);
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
  ASSIGN_OR_RETURN(const std::string source_path, nodes_.GetPath(source));
  ASSIGN_OR_RETURN(const std::string destination_path, nodes_.GetPath(destination));
  RETURN_IF_ERROR(
      WaitForResult(client_.Rename(source_path, destination_path, {.overwrite = flags == 0})));
  nodes_.MoveLink(source, destination);
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

absl::Status FileSystem::OpenDirectory(fuse_req_t request, fuse_ino_t /*inode*/,
                                       fuse_file_info* file) {
  directories_.AddHandle(std::make_unique<DirectoryCursor>(client_), *file);
  // The kernel sends no release for an open that it has abandoned.
  if (fuse_reply_open(request, file) != 0) directories_.RemoveHandle(*file);
  return absl::OkStatus();
}

absl::Status FileSystem::ReadDirectory(fuse_req_t request, fuse_ino_t inode, size_t size,
                                       off_t offset, fuse_file_info* file) {
  DirectoryCursor& cursor = directories_.GetHandle(*file);
  if (offset == 0) cursor.Rewind();
  ASSIGN_OR_RETURN(const std::string path, nodes_.GetPath(inode));
  std::vector<char> reply(size);
  size_t reply_size = 0;
  for (;; ++offset) {
    const char* name = offset == 0 ? "." : "..";
    struct stat attributes = {.st_ino = nodes_.GetFileId(inode), .st_mode = S_IFDIR};
    if (offset >= kDotEntryCount) {
      ASSIGN_OR_RETURN(const DirectoryCursor::Entry* entry,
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

absl::Status FileSystem::GetCapacity(fuse_req_t request, fuse_ino_t /*inode*/) {
  ASSIGN_OR_RETURN(const Capacity capacity, WaitForResult(client_.GetCapacity()));
  const struct statvfs result = {.f_bsize = kCapacityUnitBytes,
                                 .f_frsize = kCapacityUnitBytes,
                                 .f_blocks = capacity.capacity_bytes / kCapacityUnitBytes,
                                 .f_bfree = capacity.available_bytes / kCapacityUnitBytes,
                                 .f_bavail = capacity.available_bytes / kCapacityUnitBytes,
                                 .f_namemax = kMaxNameBytes};
  fuse_reply_statfs(request, &result);
  return absl::OkStatus();
}

}  // namespace rackfs
