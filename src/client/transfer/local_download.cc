// Client::DownloadFile().

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <optional>
#include <random>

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

// `tag` distinguishes the partial files of names with the same beginning.
fs::path GetPartialPath(const fs::path& path, uint32_t tag) {
  constexpr size_t kMaxStemBytes = 200;
  return path.parent_path() / absl::StrFormat(".%s.%08x.rackfs-partial",
                                              path.filename().string().substr(0, kMaxStemBytes),
                                              tag);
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
    // The previous holder of the lock may have just renamed the file.
    RETURN_IF_ERROR(CheckPathUnchanged());
    ASSIGN_OR_RETURN(const struct stat attributes, file_.GetAttributes());
    return attributes.st_size;
  }

  absl::StatusOr<Buffer> ReadBytes(uint64_t offset, uint64_t length) override {
    return file_.ReadBytes(length, offset);
  }

  absl::Status WriteBytes(uint64_t offset, std::string_view bytes) override {
    return writer_.WriteBytes(bytes, offset);
  }

  absl::Status SetSize(uint64_t size) override {
    if (ftruncate(file_.GetDescriptor(), size) == 0) return absl::OkStatus();
    return MakeLocalError("cannot truncate", file_.GetName());
  }

  absl::Status PublishFile(const FileInfo& source) override {
    const auto time = std::chrono::nanoseconds(source.modification_time_unix_ns);
    const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
    const std::array<timespec, 2> times = {timespec{.tv_nsec = UTIME_OMIT},
                                           timespec{seconds.count(), (time - seconds).count()}};
    if (const auto target = FindSymlinkTarget(source)) return PublishSymlink(*target, times.data());
    // The owner is not restored, so neither are the set-user-ID and set-group-ID bits.
    if (const auto mode = FindModeAttribute(source);
        mode && fchmod(file_.GetDescriptor(), *mode & ACCESSPERMS) != 0) {
      return MakeLocalError("cannot set the mode of", file_.GetName());
    }
    if (futimens(file_.GetDescriptor(), times.data()) != 0 || fsync(file_.GetDescriptor()) != 0) {
      return MakeLocalError("cannot sync", file_.GetName());
    }
    RETURN_IF_ERROR(CheckPathUnchanged());
    return RenameLocalFile(path_, final_path_, overwrite_);
  }

  void RemoveFile() override {
    if (CheckPathUnchanged().ok()) unlink(path_.c_str());
  }

 private:
  absl::Status OpenPath(int flags, mode_t mode) {
    ASSIGN_OR_RETURN(FileDescriptor descriptor,
                     OpenLocalFile(path_, O_RDWR | O_CREAT | flags, mode));
    file_ = LocalFile(descriptor_.emplace(std::move(descriptor)).GetValue(), final_path_);
    return absl::OkStatus();
  }

  absl::Status PublishSymlink(const std::string& target, const timespec* times) {
    RemoveFile();
    const fs::path link_path = GetPartialPath(final_path_, std::random_device()());
    if (symlink(target.c_str(), link_path.c_str()) != 0) {
      return MakeLocalError("cannot create symbolic link", file_.GetName());
    }
    const absl::Status status =
        utimensat(AT_FDCWD, link_path.c_str(), times, AT_SYMLINK_NOFOLLOW) == 0
            ? RenameLocalFile(link_path, final_path_, overwrite_)
            : MakeLocalError("cannot set the modification time of", file_.GetName());
    if (!status.ok()) unlink(link_path.c_str());
    return status;
  }

  // If the file of a suspended download was deleted, its path may name that of a later download.
  absl::Status CheckPathUnchanged() const {
    struct stat opened = {};
    struct stat named = {};
    if (fstat(file_.GetDescriptor(), &opened) == 0 && lstat(path_.c_str(), &named) == 0 &&
        opened.st_ino == named.st_ino) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(
        absl::StrFormat("another process has removed or replaced %s", path_.string()));
  }

  const fs::path final_path_;
  const bool overwrite_;
  fs::path path_ = GetPartialPath(final_path_, ComputeCrc32c(final_path_.filename().string()));
  std::optional<FileDescriptor> descriptor_;
  LocalFile file_{-1, ""};
  BulkFileWriter writer_{file_};
};

}  // namespace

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
      [=](Client& client) { return DownloadToPath(client, file, local_path, options); });
}

Future<absl::StatusOr<FileInfo>> Client::DownloadFile(FileReference file, int descriptor,
                                                      FileRange range, TransferOptions options) {
  return loop_->StartTransfer([=](Client& client) {
    const LocalFile output = LocalFile::FromDescriptor(descriptor, options.stop_token);
    output.EnlargePipeBuffer();
    BlockingExecutor executor(ClientLoop::FromClient(client), options.stop_token);
    return BlockingExecutor::RunTransfer(DownloadToStream(
        {executor, options}, file, range,
        [&](std::string_view bytes) { return output.WriteBytes(bytes, std::nullopt); }));
  });
}

}  // namespace rackfs
