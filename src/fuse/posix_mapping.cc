#include "fuse/posix_mapping.h"

#include <unistd.h>

#include <cerrno>
#include <charconv>

#include <absl/strings/str_format.h>
#include <absl/time/time.h>

#include "rackfs/errors.h"

namespace rackfs {
namespace {

constexpr const char* kUserAttribute = "posix.uid";
constexpr const char* kGroupAttribute = "posix.gid";

// Programs size their reads and writes by this value, and each is a FUSE request.
constexpr blksize_t kPreferredIoBytes = 1 << 20;

uint32_t ParseAttribute(const FileInfo& file, const char* key, uint32_t default_value) {
  uint32_t value = default_value;
  if (const auto entry = file.attributes.find(key); entry != file.attributes.end()) {
    std::from_chars(entry->second.data(), entry->second.data() + entry->second.size(), value);
  }
  return value;
}

}  // namespace

int ConvertToErrno(const absl::Status& status) {
  switch (GetReason(status)) {
    case ErrorReason::kIsDirectory:
      return EISDIR;
    case ErrorReason::kNotDirectory:
      return ENOTDIR;
    case ErrorReason::kDirectoryNotEmpty:
      return ENOTEMPTY;
    case ErrorReason::kRetentionLocked:
      return EPERM;
    case ErrorReason::kQuotaExceeded:
      return EDQUOT;
    case ErrorReason::kNoSpace:
      return ENOSPC;
    case ErrorReason::kNameTooLong:
      return ENAMETOOLONG;
    case ErrorReason::kFileChanged:
      return ESTALE;
    default:
      break;
  }
  switch (status.code()) {
    case absl::StatusCode::kOk:
      return 0;
    case absl::StatusCode::kNotFound:
      return ENOENT;
    case absl::StatusCode::kAlreadyExists:
      return EEXIST;
    case absl::StatusCode::kPermissionDenied:
    case absl::StatusCode::kUnauthenticated:
      return EACCES;
    case absl::StatusCode::kInvalidArgument:
      return EINVAL;
    case absl::StatusCode::kOutOfRange:
      return EFBIG;
    default:
      // Includes retryable refusals: programs answer EAGAIN on a blocking file with a busy loop.
      return EIO;
  }
}

blkcnt_t CountBlocks(uint64_t size) {
  return static_cast<blkcnt_t>((size + S_BLKSIZE - 1) / S_BLKSIZE);
}

struct stat ConvertToStat(const FileInfo& file) {
  static const uid_t kUserId = getuid();
  static const gid_t kGroupId = getgid();
  struct stat result = {};
  result.st_ino = file.file_id;
  // One link tells `find` that the link count says nothing about subdirectories.
  result.st_nlink = file.is_deleted ? 0 : 1;
  result.st_uid = ParseAttribute(file, kUserAttribute, kUserId);
  result.st_gid = ParseAttribute(file, kGroupAttribute, kGroupId);
  result.st_mode = FindModeAttribute(file).value_or(file.is_directory ? kDefaultDirectoryMode
                                                                      : kDefaultFileMode);
  const auto symlink_target = file.attributes.find(kSymlinkAttribute);
  if (file.is_directory) {
    result.st_mode |= S_IFDIR;
  } else if (symlink_target != file.attributes.end()) {
    result.st_mode = S_IFLNK | ACCESSPERMS;
    result.st_size = static_cast<off_t>(symlink_target->second.size());
  } else {
    result.st_mode |= S_IFREG;
    result.st_size = static_cast<off_t>(file.size);
  }
  result.st_blksize = kPreferredIoBytes;
  result.st_blocks = CountBlocks(result.st_size);
  result.st_mtim = absl::ToTimespec(absl::FromUnixNanos(file.modification_time_unix_ns));
  result.st_atim = result.st_mtim;
  result.st_ctim = file.change_time_unix_ns == 0
                       ? result.st_mtim
                       : absl::ToTimespec(absl::FromUnixNanos(file.change_time_unix_ns));
  return result;
}

void SetUserAttribute(uid_t user_id, Attributes& attributes) {
  attributes[kUserAttribute] = std::to_string(user_id);
}

void SetGroupAttribute(gid_t group_id, Attributes& attributes) {
  attributes[kGroupAttribute] = std::to_string(group_id);
}

}  // namespace rackfs
