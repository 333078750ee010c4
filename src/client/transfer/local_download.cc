// Client::DownloadFile().

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <optional>
#include <random>
#include <tuple>

#include "client/posix_attributes.h"
#include "client/transfer/blocking_executor.h"
#include "client/transfer/bulk_file_writer.h"
#include "client/transfer/download.h"
#include "client/transfer/local_file.h"
#include "client/transfer/path_transfers.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPartialSuffix = ".rackfs-partial";

// `tag` distinguishes the partial files of names with the same beginning.
fs::path GetPartialPath(const fs::path& path, uint64_t tag) {
  constexpr size_t kMaxStemBytes = 200;
  return path.parent_path() / absl::StrFormat(".%s.%08x%s",
                                              path.filename().string().substr(0, kMaxStemBytes),
                                              tag, kPartialSuffix);
}

// The inode number and, because that is reused, the creation time.
using FileIdentity = std::tuple<uint64_t, int64_t, uint32_t>;

std::optional<FileIdentity> FindFileIdentity(const fs::path& path) {
  struct statx attributes = {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME, &attributes) !=
      0) {
    return std::nullopt;
  }
  if ((attributes.stx_mask & STATX_BTIME) == 0) attributes.stx_btime = {};
  return FileIdentity(attributes.stx_ino, attributes.stx_btime.tv_sec,
                      attributes.stx_btime.tv_nsec);
}

absl::Status CheckDestination(const std::string& path, bool overwrite) {
  struct stat attributes = {};
  if (lstat(path.c_str(), &attributes) != 0) {
    return errno == ENOENT ? absl::OkStatus() : MakeLocalError("cannot stat", path);
  }
  if (S_ISDIR(attributes.st_mode)) {
    errno = EISDIR;
  } else if (!overwrite) {
    errno = EEXIST;
  } else if (S_ISREG(attributes.st_mode) || S_ISLNK(attributes.st_mode)) {
    return absl::OkStatus();
  } else {
    return absl::FailedPreconditionError(
        absl::StrFormat("cannot replace %s, which is not a regular file", path));
  }
  return MakeLocalError("cannot create", path);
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

class LocalPartialFile final : public PartialFile {
 public:
  LocalPartialFile(fs::path final_path, bool overwrite)
      : final_path_(std::move(final_path)), overwrite_(overwrite) {}

  absl::StatusOr<uint64_t> OpenExclusively(const FileInfo& source) override {
    // The content of a private file is private from its first byte on.
    const mode_t mode =
        (FindModeAttribute(source).value_or(kPublicFileMode) & kPublicFileMode) | kPrivateFileMode;
    absl::Status status = LockPartialFile(mode);
    if (struct stat found = {}; absl::IsPermissionDenied(status) &&
                                lstat(path_.c_str(), &found) == 0 && found.st_uid == geteuid()) {
      // A download was interrupted after it had set the final mode.
      unlink(GetPublicationPath(found).c_str());
      unlink(path_.c_str());
      status = LockPartialFile(mode);
    }
    RETURN_IF_ERROR(status);
    ASSIGN_OR_RETURN(const struct stat attributes, file_.GetAttributes());
    if (attributes.st_nlink == 1) return attributes.st_size;
    // A download was interrupted during its publication, so this may be the published file.
    unlink(GetPublicationPath(attributes).c_str());
    RemoveFile();
    RETURN_IF_ERROR(LockPartialFile(mode));
    ASSIGN_OR_RETURN(const struct stat new_attributes, file_.GetAttributes());
    return new_attributes.st_size;
  }

  absl::StatusOr<Buffer> ReadBytes(uint64_t offset, uint64_t length) override {
    return file_.ReadBytes(length, offset);
  }

  absl::Status WriteBytes(uint64_t offset, std::string_view bytes) override {
    return writer_.WriteBytes(bytes, offset);
  }

  absl::Status SetSize(uint64_t size) override {
    ASSIGN_OR_RETURN(const struct stat attributes, file_.GetAttributes());
    // The download can be resumed only until its trailer is cut off, so the long sync comes first.
    if (size > 0 && std::cmp_greater(attributes.st_size, size) &&
        fdatasync(file_.GetDescriptor()) != 0) {
      return MakeLocalError("cannot sync", file_.GetName());
    }
    if (ftruncate(file_.GetDescriptor(), size) == 0) return absl::OkStatus();
    return MakeLocalError("cannot truncate", file_.GetName());
  }

  absl::Status PublishFile(const FileInfo& source) override {
    const std::array<timespec, 2> times = {timespec{.tv_nsec = UTIME_OMIT},
                                           FromUnixTimeNs(source.modification_time_unix_ns)};
    if (const auto target = FindSymlinkTarget(source)) return PublishSymlink(*target, times.data());
    // The owner is not restored, so neither are the set-user-ID and set-group-ID bits.
    if (const auto mode = FindModeAttribute(source);
        mode && fchmod(file_.GetDescriptor(), *mode & ACCESSPERMS) != 0 &&
        !IsAttributeRefusal(errno)) {
      return MakeLocalError("cannot set the mode of", file_.GetName());
    }
    if (futimens(file_.GetDescriptor(), times.data()) != 0 || fsync(file_.GetDescriptor()) != 0) {
      return MakeLocalError("cannot sync", file_.GetName());
    }
    ASSIGN_OR_RETURN(const struct stat attributes, file_.GetAttributes());
    // `path_` can name the file of another download at any time, but this name cannot.
    const fs::path publication_path = GetPublicationPath(attributes);
    if (link(path_.c_str(), publication_path.c_str()) != 0) {
      // The file system may have no hard links.
      RETURN_IF_ERROR(CheckNamesThisFile(path_));
      return ReplaceDestination(path_);
    }
    absl::Status status = CheckNamesThisFile(publication_path);
    if (status.ok()) status = ReplaceDestination(publication_path);
    if (status.ok()) {
      RemoveFile();
    } else {
      unlink(publication_path.c_str());
    }
    return status;
  }

  void RemoveFile() override {
    if (CheckNamesThisFile(path_).ok()) unlink(path_.c_str());
  }

 private:
  absl::Status LockPartialFile(mode_t mode) {
    RETURN_IF_ERROR(OpenPath(O_NOFOLLOW, mode));
    if (flock(file_.GetDescriptor(), LOCK_EX | LOCK_NB) != 0) {
      if (errno == EWOULDBLOCK) {
        return absl::FailedPreconditionError(
            absl::StrFormat("another download is writing %s", path_.string()));
      }
      // Without locks, only a name that no other download knows excludes a suspended writer.
      RemoveFile();
      path_ = GetPartialPath(final_path_, std::random_device()());
      RETURN_IF_ERROR(OpenPath(O_EXCL, mode));
    }
    // The previous holder of the lock may have just published the file.
    return CheckNamesThisFile(path_);
  }

  // The second name that the partial file with `attributes` has during its publication.
  fs::path GetPublicationPath(const struct stat& attributes) const {
    return GetPartialPath(final_path_, attributes.st_ino | uint64_t{1} << 63);
  }

  // A download that was suspended must not replace what a later one has published.
  absl::Status ReplaceDestination(const fs::path& source_path) const {
    const std::optional<FileIdentity> current = FindFileIdentity(final_path_);
    if (overwrite_ && current && current != replaced_file_) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "another process has created or replaced %s during the download", final_path_.string()));
    }
    return RenameLocalFile(source_path, final_path_, overwrite_);
  }

  absl::Status OpenPath(int flags, mode_t mode) {
    ASSIGN_OR_RETURN(FileDescriptor descriptor,
                     OpenLocalFile(path_, O_RDWR | O_CREAT | flags, mode));
    file_ = LocalFile(descriptor_.emplace(std::move(descriptor)).GetValue(), final_path_);
    return absl::OkStatus();
  }

  absl::Status PublishSymlink(const std::string& target, const timespec* times) {
    const fs::path link_path = GetPartialPath(final_path_, std::random_device()());
    if (symlink(target.c_str(), link_path.c_str()) != 0) {
      return MakeLocalError("cannot create symbolic link", file_.GetName());
    }
    const absl::Status status =
        utimensat(AT_FDCWD, link_path.c_str(), times, AT_SYMLINK_NOFOLLOW) == 0
            ? ReplaceDestination(link_path)
            : MakeLocalError("cannot set the modification time of", file_.GetName());
    if (!status.ok()) unlink(link_path.c_str());
    RemoveFile();
    return status;
  }

  // If the file of a suspended download was deleted, its path may name that of a later download.
  absl::Status CheckNamesThisFile(const fs::path& path) const {
    struct stat opened = {};
    struct stat named = {};
    if (fstat(file_.GetDescriptor(), &opened) == 0 && lstat(path.c_str(), &named) == 0 &&
        opened.st_ino == named.st_ino) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(
        absl::StrFormat("another process has removed or replaced %s", path_.string()));
  }

  const fs::path final_path_;
  const bool overwrite_;
  const std::optional<FileIdentity> replaced_file_ = FindFileIdentity(final_path_);
  fs::path path_ = GetPartialPath(final_path_, ComputeCrc32c(final_path_.filename().string()));
  std::optional<FileDescriptor> descriptor_;
  LocalFile file_{-1, ""};
  BulkFileWriter writer_{file_};
};

}  // namespace

bool IsPartialFileName(std::string_view name) {
  return name.starts_with('.') && name.ends_with(kPartialSuffix);
}

absl::StatusOr<FileInfo> DownloadToPath(Client& client, const FileReference& source,
                                        const std::string& local_path,
                                        const DownloadOptions& options) {
  RETURN_IF_ERROR(CheckDestination(local_path, options.overwrite));
  BlockingExecutor executor(ClientLoop::FromClient(client), options.transfer.stop_token);
  LocalPartialFile output(local_path, options.overwrite);
  ASSIGN_OR_RETURN(FileInfo file, BlockingExecutor::RunTransfer(DownloadToFile(
                                      {executor, options.transfer}, source, output)));
  if (options.sync_directory) RETURN_IF_ERROR(SyncParentDirectory(local_path));
  return file;
}

Future<absl::StatusOr<FileInfo>> Client::DownloadFile(FileReference file, std::string local_path,
                                                      DownloadOptions options) {
  return loop_->StartTransfer(
      std::move(options.transfer),
      [file, local_path, overwrite = options.overwrite, sync_directory = options.sync_directory](
          Client& client, const TransferOptions& transfer) {
        return DownloadToPath(client, file, local_path, {overwrite, transfer, sync_directory});
      });
}

Future<absl::StatusOr<FileInfo>> Client::DownloadFile(FileReference file, int descriptor,
                                                      FileRange range, TransferOptions options) {
  return loop_->StartTransfer(
      std::move(options), [=](Client& client, const TransferOptions& options) {
        const LocalFile output = LocalFile::FromDescriptor(descriptor, options.stop_token);
        output.EnlargePipeBuffer();
        BlockingExecutor executor(ClientLoop::FromClient(client), options.stop_token);
        return BlockingExecutor::RunTransfer(DownloadToStream(
            {executor, options}, file, range,
            [&](std::string_view bytes) { return output.WriteBytes(bytes, std::nullopt); }));
      });
}

}  // namespace rackfs
