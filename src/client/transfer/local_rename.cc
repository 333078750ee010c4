#include "client/transfer/local_rename.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <random>
#include <utility>
#include <vector>

#include <absl/strings/match.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include "client/transfer/local_file.h"
#include "common/status.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDisplacedSuffix = ".rackfs-displaced";

// In this order of the names, inotify's last event for `destination` is IN_MOVED_TO.
bool ExchangeFiles(const fs::path& source, const fs::path& destination) {
  return renameat2(AT_FDCWD, destination.c_str(), AT_FDCWD, source.c_str(), RENAME_EXCHANGE) == 0;
}

absl::Status MakeChangedError(const fs::path& path) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "another process has created, changed or replaced %s during the download", path.string()));
}

absl::Status MakeUnrestoredError(const absl::Status& cause, const fs::path& displaced_path) {
  return absl::FailedPreconditionError(absl::StrFormat("%s; its file could not be restored from %s",
                                                       cause.message(), displaced_path.string()));
}

// `path` is the present name of the file, and `original_path` appears in errors.
absl::Status CheckFileAt(const fs::path& path, const ExpectedFile& expected,
                         const fs::path& original_path) {
  // This precedes the comparison, because a writer can write and close in between.
  if (!expected.allows_open_writers && HasOpenWriter(path)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("another process has %s open for writing; --overwrite ignores that",
                        original_path.string()));
  }
  ASSIGN_OR_RETURN(const LocalFileStatus current,
                   GetLocalFileStatus(path, /*follows_symlink=*/false));
  const bool is_expected =
      current.version.IsSameFile(expected.version) &&
      (S_ISDIR(current.mode) || current.version.HasSameSizeAndTime(expected.version)) &&
      (!expected.crc32c || ComputeCrc32cOnTmpfs(path) == expected.crc32c);
  return is_expected ? absl::OkStatus() : MakeChangedError(original_path);
}

// Opens `path` if it is `expected`. The descriptor identifies the file after a rename, which on
// overlayfs copies a file of a lower layer and so changes its creation time.
absl::StatusOr<FileDescriptor> OpenExpectedFile(const fs::path& path,
                                                const ExpectedFile& expected) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenLocalFile(path, O_PATH | O_NOFOLLOW));
  RETURN_IF_ERROR(CheckExpectedFile(path, expected));
  if (FindFileIdentity(descriptor) != FindFileIdentity(path)) return MakeChangedError(path);
  return descriptor;
}

ExpectedFile UpdateIdentity(ExpectedFile expected, const FileDescriptor& descriptor) {
  expected.version.identity = FindFileIdentity(descriptor).value_or(expected.version.identity);
  return expected;
}

// Returns `expected` as it is after the exchange, or nullopt if nothing was exchanged.
std::optional<ExpectedFile> ExchangeAfterCheck(const fs::path& source, const fs::path& destination,
                                               const ExpectedFile& expected) {
  const absl::StatusOr<FileDescriptor> descriptor = OpenExpectedFile(destination, expected);
  if (!descriptor.ok() || !ExchangeFiles(source, destination)) return std::nullopt;
  return UpdateIdentity(expected, *descriptor);
}

// Returns FailedPrecondition if `destination` exists. Only on a file system that has neither
// RENAME_NOREPLACE nor hard links are the check and the rename two steps.
absl::Status RenameToAbsentPath(const fs::path& source, const fs::path& destination) {
  if (RenameLocalFile(source, destination, /*overwrite=*/false).ok()) return absl::OkStatus();
  if (FindFileIdentity(destination)) return MakeChangedError(destination);
  return RenameLocalFile(source, destination, /*overwrite=*/true);
}

// True on a rackfs mount, which keeps each replaced or deleted file in the trash under its path.
bool HasTrash(const FileDescriptor& descriptor) {
  struct statfs file_system = {};
  struct stat attributes = {};
  if (fstatfs(descriptor.GetValue(), &file_system) != 0 || file_system.f_type != FUSE_SUPER_MAGIC ||
      fstat(descriptor.GetValue(), &attributes) != 0) {
    return false;
  }
  const std::string device =
      absl::StrFormat("%d:%d", major(attributes.st_dev), minor(attributes.st_dev));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 3));
    if (fields.size() > 3 && fields[2] == device) {
      return absl::StrContains(fields[3], " - fuse.rackfs ");
    }
  }
  return false;
}

// Deletes `path`, and with `replacement` renames that file to `path`.
absl::Status ReplaceExpectedFile(const fs::path& path, ExpectedFile expected,
                                 const std::optional<fs::path>& replacement) {
  fs::path displaced_path;
  {
    // NFS and FUSE keep a deleted file under another name while it is open.
    ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenExpectedFile(path, expected));
    if (HasTrash(descriptor)) {
      if (replacement) return RenameLocalFile(*replacement, path, /*overwrite=*/true);
      return unlink(path.c_str()) == 0 ? absl::OkStatus()
                                       : MakeLocalError("cannot delete", path.string());
    }
    ASSIGN_OR_RETURN(displaced_path, DisplaceFile(path, path));
    expected = UpdateIdentity(expected, descriptor);
  }
  absl::Status status = CheckFileAt(displaced_path, expected, path);
  if (status.ok() && replacement) status = RenameToAbsentPath(*replacement, path);
  if (status.ok()) {
    return unlink(displaced_path.c_str()) == 0
               ? status
               : MakeLocalError("cannot delete", displaced_path.string());
  }
  if (RenameToAbsentPath(displaced_path, path).ok()) return status;
  return MakeUnrestoredError(status, displaced_path);
}

}  // namespace

fs::path GetHiddenPath(const fs::path& path, uint64_t tag, std::string_view suffix) {
  constexpr size_t kMaxStemBytes = 200;
  const std::string name = path.filename();
  size_t stem_bytes = std::min(name.size(), kMaxStemBytes);
  // Some file systems refuse a name that ends within a UTF-8 character.
  while (stem_bytes > 0 && (static_cast<uint8_t>(name[stem_bytes]) & 0xC0) == 0x80) --stem_bytes;
  return path.parent_path() /
         absl::StrFormat(".%s.%08x%s", name.substr(0, stem_bytes), tag, std::string(suffix));
}

absl::Status RenameLocalFile(const fs::path& source, const fs::path& destination, bool overwrite) {
  if (renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(),
                overwrite ? 0 : RENAME_NOREPLACE) != 0) {
    // EINVAL means that the file system, such as NFS, does not support RENAME_NOREPLACE.
    if (overwrite || errno != EINVAL || link(source.c_str(), destination.c_str()) != 0) {
      return MakeLocalError("cannot create", destination.string());
    }
    unlink(source.c_str());
  }
  return absl::OkStatus();
}

absl::Status CheckExpectedFile(const fs::path& path, const ExpectedFile& expected) {
  return CheckFileAt(path, expected, path);
}

absl::StatusOr<fs::path> DisplaceFile(const fs::path& path, const fs::path& final_path) {
  std::random_device random;
  fs::path displaced_path =
      GetHiddenPath(final_path, uint64_t{random()} << 32 | random(), kDisplacedSuffix);
  if (renameat(AT_FDCWD, path.c_str(), AT_FDCWD, displaced_path.c_str()) == 0) {
    return displaced_path;
  }
  return MakeLocalError("cannot delete", path.string());
}

absl::Status DeleteExpectedFile(const fs::path& path, const ExpectedFile& expected) {
  return ReplaceExpectedFile(path, expected, /*replacement=*/std::nullopt);
}

absl::Status RenameByDisplacement(const fs::path& source, const fs::path& destination,
                                  const std::optional<ExpectedFile>& expected) {
  if (expected) {
    absl::Status status = ReplaceExpectedFile(destination, *expected, source);
    if (!absl::IsNotFound(status)) return status;
  }
  return RenameToAbsentPath(source, destination);
}

absl::Status RenameByExchange(const fs::path& source, const fs::path& destination,
                              const std::optional<ExpectedFile>& expected) {
  if (!expected) return RenameToAbsentPath(source, destination);
  std::optional<LocalFileIdentity> installed = FindFileIdentity(source);
  const std::optional<ExpectedFile> exchanged = ExchangeAfterCheck(source, destination, *expected);
  if (!exchanged) return RenameByDisplacement(source, destination, expected);
  absl::Status status = CheckFileAt(source, *exchanged, destination);
  std::optional<LocalFileIdentity> superseded;
  if (status.ok()) superseded = FindFileIdentity(source);
  // Any other displaced file is newer than the installed one. That also holds for a file that is
  // displaced by the restoration of an earlier one.
  for (std::optional<LocalFileIdentity> displaced = FindFileIdentity(source);
       displaced && displaced != superseded; displaced = FindFileIdentity(source)) {
    if (!ExchangeFiles(source, destination)) {
      if (RenameLocalFile(source, destination, /*overwrite=*/false).ok()) return status;
      return MakeUnrestoredError(status, source);
    }
    superseded = std::exchange(installed, displaced);
  }
  if (FindFileIdentity(source) == superseded) unlink(source.c_str());
  return status;
}

}  // namespace rackfs
