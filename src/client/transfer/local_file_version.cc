#include "client/transfer/local_file_version.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <fstream>
#include <random>
#include <thread>

#include <absl/strings/str_format.h>

#include "common/clock.h"
#include "common/constants.h"
#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs {
namespace {

// STATX_MNT_ID_UNIQUE, which the headers of Debian 12 lack.
constexpr uint32_t kUniqueMountIdMask = 0x4000;

bool IsWholeSecond(int64_t time_ns) { return Duration(time_ns) % 1s == 0s; }

int64_t ConvertTimestamp(const statx_timestamp& time) {
  return ToUnixTimeNs({time.tv_sec, time.tv_nsec});
}

// When overlayfs copies a file of a lower layer, all its hard links get a new creation time.
bool HasStableCreationTime(int directory_descriptor, const char* path,
                           const struct statx& attributes) {
  if ((attributes.stx_mask & STATX_BTIME) == 0) return false;
  if (attributes.stx_nlink <= 1 || S_ISDIR(attributes.stx_mode)) return true;
  const FileDescriptor file(openat(directory_descriptor, path, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct statfs file_system = {};
  return fstatfs(*path == '\0' ? directory_descriptor : file.GetValue(), &file_system) != 0 ||
         file_system.f_type != OVERLAYFS_SUPER_MAGIC;
}

std::optional<LocalFileIdentity> FindIdentityAt(int directory_descriptor, const char* path) {
  const auto status = GetLocalFileStatusAt(directory_descriptor, path, /*follows_symlink=*/false);
  return status.ok() ? std::optional(status->version.identity) : std::nullopt;
}

// A change within the same tick of the file system's clock would leave the change time as it is.
void WaitForNextTimestamp(int64_t change_time_unix_ns) {
  timespec now = {};
  timespec resolution = {};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  clock_getres(CLOCK_REALTIME_COARSE, &resolution);
  // Some file systems store only seconds, and FAT only even ones.
  const Duration tick = IsWholeSecond(change_time_unix_ns) ? 2s : Duration(resolution.tv_nsec);
  const Duration age(ToUnixTimeNs(now) - change_time_unix_ns);
  if (age > -tick && age < tick) std::this_thread::sleep_for(tick - age);
}

// A write() updates the times only when it begins. It holds the lock of the inode until it ends,
// and a search for data takes that lock on the file systems whose reads do not.
void WaitForPendingWrite(const LocalFile& file) {
  const off_t position = lseek(file.GetDescriptor(), 0, SEEK_CUR);
  if (lseek(file.GetDescriptor(), position, SEEK_DATA) > position) {
    lseek(file.GetDescriptor(), position, SEEK_SET);
  }
}

// True if the file system stores a change time that cannot be set, and a write-back cleans its
// pages. The first is false of FAT and squashfs, the second of tmpfs, and either can be false of
// FUSE and of an overlay.
bool HasReliableChangeTime(uint32_t file_system_type) {
  return file_system_type == EXT4_SUPER_MAGIC || file_system_type == XFS_SUPER_MAGIC ||
         file_system_type == BTRFS_SUPER_MAGIC;
}

}  // namespace

bool LocalFileIdentity::operator==(const LocalFileIdentity& other) const {
  return inode_number == other.inode_number &&
         (creation_time_unix_ns == other.creation_time_unix_ns || creation_time_unix_ns == 0 ||
          other.creation_time_unix_ns == 0);
}

LocalFileVersion LocalFileVersion::FromAttributes(const struct stat& attributes) {
  return {.identity = {.inode_number = attributes.st_ino},
          .size = static_cast<uint64_t>(attributes.st_size),
          .modification_time_unix_ns = ToUnixTimeNs(attributes.st_mtim),
          .change_time_unix_ns = ToUnixTimeNs(attributes.st_ctim)};
}

bool LocalFileVersion::IsSameFile(const LocalFileVersion& other) const {
  return identity == other.identity ||
         (HasSameSizeAndTime(other) && change_time_unix_ns == other.change_time_unix_ns);
}

std::string LocalFileVersion::FormatFingerprint() const {
  return absl::StrFormat("size=%d inode=%d modified=%d changed=%d", size, identity.inode_number,
                         modification_time_unix_ns, change_time_unix_ns);
}

absl::StatusOr<LocalFileStatus> GetLocalFileStatusAt(int directory_descriptor, const char* path,
                                                     bool follows_symlink) {
  struct statx attributes = {};
  if (statx(directory_descriptor, path, AT_EMPTY_PATH | (follows_symlink ? 0 : AT_SYMLINK_NOFOLLOW),
            STATX_BASIC_STATS | STATX_BTIME, &attributes) != 0) {
    return MakeLocalError("cannot stat", path);
  }
  LocalFileVersion version = {.identity = {.inode_number = attributes.stx_ino},
                              .size = attributes.stx_size,
                              .modification_time_unix_ns = ConvertTimestamp(attributes.stx_mtime),
                              .change_time_unix_ns = ConvertTimestamp(attributes.stx_ctime)};
  if (HasStableCreationTime(directory_descriptor, path, attributes)) {
    version.identity.creation_time_unix_ns = ConvertTimestamp(attributes.stx_btime);
  }
  return LocalFileStatus{version, attributes.stx_mode, attributes.stx_nlink};
}

absl::StatusOr<LocalFileStatus> GetLocalFileStatus(const std::string& path, bool follows_symlink) {
  return GetLocalFileStatusAt(AT_FDCWD, path.c_str(), follows_symlink);
}

std::optional<LocalFileIdentity> FindFileIdentity(const std::filesystem::path& path) {
  return FindIdentityAt(AT_FDCWD, path.c_str());
}

std::optional<LocalFileIdentity> FindFileIdentity(const FileDescriptor& descriptor) {
  return FindIdentityAt(descriptor.GetValue(), "");
}

absl::StatusOr<FileDescriptor> OpenParentDirectory(const std::filesystem::path& path,
                                                   const LocalFileVersion& expected) {
  const std::string parent_path = path.parent_path();
  ASSIGN_OR_RETURN(FileDescriptor parent, OpenLocalFile(parent_path, O_PATH | O_DIRECTORY));
  ASSIGN_OR_RETURN(const LocalFileStatus status,
                   GetLocalFileStatusAt(parent.GetValue(), "", /*follows_symlink=*/false));
  if (status.version.IsSameFile(expected)) return parent;
  return absl::FailedPreconditionError(
      absl::StrFormat("local directory %s was replaced during the copy", parent_path));
}

// A store through a shared mapping updates the times only if the page is clean.
bool EnableChangeDetection(const LocalFile& file, const LocalFileVersion& version) {
  const int descriptor = file.GetDescriptor();
  struct statfs file_system = {};
  if (fstatfs(descriptor, &file_system) != 0) return false;
  const auto type = static_cast<uint32_t>(file_system.f_type);
  WaitForNextTimestamp(version.change_time_unix_ns);
  WaitForPendingWrite(file);
  constexpr int kWriteBackFlags =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  // An overlay passes only a full sync on to the file that has the pages.
  const int sync_result = type == OVERLAYFS_SUPER_MAGIC
                              ? fdatasync(descriptor)
                              : sync_file_range(descriptor, 0, 0, kWriteBackFlags);
  // Tools that build images set the change time in whole seconds, so two images can share it.
  return sync_result == 0 && HasReliableChangeTime(type) &&
         !IsWholeSecond(version.change_time_unix_ns);
}

bool EnableChangeDetection(const std::string& path, const LocalFileVersion& version) {
  const absl::StatusOr<FileDescriptor> descriptor = OpenLocalFile(path, O_RDONLY);
  return descriptor.ok() && EnableChangeDetection(LocalFile(descriptor->GetValue(), path), version);
}

std::optional<LocalFileVersion> StartChangeDetection(const std::string& path) {
  const auto status = GetLocalFileStatus(path, /*follows_symlink=*/false);
  if (!status.ok()) return std::nullopt;
  if (S_ISREG(status->mode)) EnableChangeDetection(path, status->version);
  return status->version;
}

std::optional<uint32_t> ComputeCrc32cOnTmpfs(const std::string& path) {
  struct statfs file_system = {};
  if (statfs(path.c_str(), &file_system) != 0 || file_system.f_type != TMPFS_MAGIC)
    return std::nullopt;
  const auto status = GetLocalFileStatus(path, /*follows_symlink=*/false);
  if (!status.ok() || !S_ISREG(status->mode)) return std::nullopt;
  const auto descriptor = OpenLocalFile(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (!descriptor.ok()) return std::nullopt;
  const LocalFile file(descriptor->GetValue(), path);
  const auto size = static_cast<off_t>(status->version.size);
  uint32_t crc32c = 0;
  // Blocks of zeros are omitted, because a read through a mapping fills a hole with them.
  constexpr off_t kBlockBytes = 64 * kKiB;
  for (off_t offset = 0;
       (offset = lseek(file.GetDescriptor(), offset, SEEK_DATA)) >= 0 && offset < size;
       offset += kBlockBytes) {
    offset -= offset % kBlockBytes;
    const absl::StatusOr<Buffer> block = file.ReadBytes(kBlockBytes, offset);
    if (!block.ok()) return std::nullopt;
    const std::string_view bytes(block->data(), block->size());
    if (bytes.find_first_not_of('\0') == std::string_view::npos) continue;
    crc32c = ExtendCrc32c(ExtendCrc32c(crc32c, std::to_string(offset)), bytes);
  }
  return crc32c;
}

bool HasOpenWriter(const std::string& path) {
  const auto status = GetLocalFileStatus(path, /*follows_symlink=*/false);
  if (!status.ok() || !S_ISREG(status->mode)) return false;
  const auto file = OpenLocalFile(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  struct statfs file_system = {};
  if (!file.ok() || fstatfs(file->GetValue(), &file_system) != 0) return false;
  // A network file system refuses a lease for other reasons too.
  const auto type = static_cast<uint32_t>(file_system.f_type);
  if (!HasReliableChangeTime(type) && type != TMPFS_MAGIC && type != OVERLAYFS_SUPER_MAGIC) {
    return false;
  }
  // An open() before the lease ends would otherwise send SIGIO, which terminates the process.
  return fcntl(file->GetValue(), F_SETSIG, SIGURG) == 0 &&
         fcntl(file->GetValue(), F_SETLEASE, F_RDLCK) != 0 && errno == EAGAIN;
}

std::string GetMountIdentity(const LocalFile& file) {
  struct statx attributes = {};
  std::string boot_id;
  if (statx(file.GetDescriptor(), "", AT_EMPTY_PATH, kUniqueMountIdMask, &attributes) == 0 &&
      (attributes.stx_mask & kUniqueMountIdMask) != 0 &&
      std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id) {
    return absl::StrFormat("boot_id=%s mount_id=%d", boot_id, attributes.stx_mnt_id);
  }
  std::random_device random;
  return absl::StrFormat("random=%08x%08x", random(), random());
}

}  // namespace rackfs
