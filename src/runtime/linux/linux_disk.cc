#include "runtime/linux/linux_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/status.h"
#include "runtime/linux/buffer_cursor.h"
#include "runtime/linux/system_call.h"
#include "runtime/linux/thread_pool.h"

namespace rackfs {
namespace {

constexpr size_t kMaxThreadsPerDisk = 16;
constexpr mode_t kFileMode = 0600;
constexpr mode_t kDirectoryMode = 0700;

// Returns errno as the status that disk.h specifies.
absl::Status MakeDiskError(std::string_view operation, std::string_view path) {
  const int error_number = errno;
  const auto make_error = [&](absl::StatusCode code) {
    return MakeSystemError(code, error_number, operation, path);
  };
  switch (error_number) {
    case ENOENT:
      return make_error(absl::StatusCode::kNotFound);
    case EEXIST:
      return make_error(absl::StatusCode::kAlreadyExists);
    case ENOSPC:
    case EDQUOT:
      return WithReason(make_error(absl::StatusCode::kResourceExhausted), ErrorReason::kNoSpace);
    case EMFILE:
    case ENFILE:
    case ENOMEM:
      return make_error(absl::StatusCode::kUnavailable);
    default:
      return make_error(absl::StatusCode::kInternal);
  }
}

absl::Status CheckResult(int64_t result, std::string_view operation, std::string_view path) {
  return result < 0 ? MakeDiskError(operation, path) : absl::OkStatus();
}

bool IsAligned(uint64_t value) { return value % Buffer::kAlignment == 0; }

// Returns NotFound unless `name` in the directory `root` refers to the file with `inode_number`.
absl::Status CheckLink(int root, const std::string& name, ino_t inode_number,
                       std::string_view full_path) {
  struct stat attributes{};
  RETURN_IF_ERROR(CheckResult(fstatat(root, name.c_str(), &attributes, 0), "sync", full_path));
  if (attributes.st_ino == inode_number) return absl::OkStatus();
  return MakeSystemError(absl::StatusCode::kNotFound, ENOENT, "sync", full_path);
}

// The blocking operations of an open file. Thread-safe.
struct BlockingFile {
  struct Link {
    // The descriptor of the root directory, which each operation keeps open.
    int root = -1;
    std::string name;
    ino_t inode_number = 0;
  };

  // Applies also where the file system has refused direct I/O, so that misuse fails everywhere.
  absl::Status ValidateRange(uint64_t offset, uint64_t length) const {
    if (!use_direct_io || (IsAligned(offset) && IsAligned(length))) return absl::OkStatus();
    return absl::InvalidArgumentError(
        absl::StrFormat("unaligned direct I/O: path=%s offset=%d length=%d", path, offset, length));
  }

  absl::StatusOr<Buffer> ReadRange(uint64_t offset, size_t length) const {
    RETURN_IF_ERROR(ValidateRange(offset, length));
    const Buffer buffer = Buffer::Allocate(length);
    size_t read_bytes = 0;
    while (read_bytes < length) {
      const ssize_t result =
          TEMP_FAILURE_RETRY(pread(descriptor.GetValue(), buffer.data() + read_bytes,
                                   length - read_bytes, static_cast<off_t>(offset + read_bytes)));
      RETURN_IF_ERROR(CheckResult(result, "read", path));
      read_bytes += result;
      // A direct read ends at an unaligned offset only at the end of the file.
      if (result == 0 || (use_direct_io && !IsAligned(read_bytes))) break;
    }
    return buffer.Slice(0, read_bytes);
  }

  absl::Status WriteParts(uint64_t offset, std::vector<Buffer> parts) const {
    const auto is_aligned = [](const Buffer& part) {
      return IsAligned(reinterpret_cast<uintptr_t>(part.data())) && IsAligned(part.size());
    };
    if (use_direct_io && !std::ranges::all_of(parts, is_aligned)) {
      parts = {parts.size() == 1 ? Buffer::CopyFrom(parts.front().GetView())
                                 : Buffer::Concatenate(parts)};
    }
    BufferCursor cursor(std::move(parts));
    RETURN_IF_ERROR(ValidateRange(offset, cursor.GetRemainingBytes()));
    while (cursor.GetRemainingBytes() > 0) {
      const BufferCursor::IoVectors vectors = cursor.GetIoVectors();
      const ssize_t result =
          TEMP_FAILURE_RETRY(pwritev(descriptor.GetValue(), vectors.data(),
                                     static_cast<int>(vectors.size()), static_cast<off_t>(offset)));
      RETURN_IF_ERROR(CheckResult(result, "write", path));
      cursor.ConsumeBytes(result);
      offset += result;
    }
    return absl::OkStatus();
  }

  absl::Status SyncData() const {
    RETURN_IF_ERROR(CheckResult(fdatasync(descriptor.GetValue()), "sync", path));
    return link ? CheckLink(link->root, link->name, link->inode_number, path) : absl::OkStatus();
  }

  FileDescriptor descriptor;
  std::string path;
  bool use_direct_io;
  // See OpenOptions::requires_link.
  std::optional<Link> link;
};

// The locked root directory. Thread-safe.
struct RootDirectory {
  std::string GetFullPath(const std::string& relative_path) const {
    return path + "/" + relative_path;
  }

  absl::StatusOr<FileDescriptor> OpenPath(const std::string& relative_path, int flags) const {
    const std::string full_path = GetFullPath(relative_path);
    FileDescriptor result(static_cast<int>(TEMP_FAILURE_RETRY(
        openat(descriptor.GetValue(), relative_path.c_str(), flags | O_CLOEXEC, kFileMode))));
    RETURN_IF_ERROR(CheckResult(result.GetValue(), "open", full_path));
    return result;
  }

  FileDescriptor descriptor;
  std::string path;
};

int GetOpenFlags(OpenMode mode) {
  switch (mode) {
    case OpenMode::kReadOnly:
      return O_RDONLY;
    case OpenMode::kReadWrite:
      return O_RDWR;
    case OpenMode::kCreateNew:
      return O_RDWR | O_CREAT | O_EXCL;
    case OpenMode::kCreateOrTruncate:
      return O_RDWR | O_CREAT | O_TRUNC;
  }
  return O_RDONLY;
}

absl::StatusOr<std::shared_ptr<BlockingFile>> OpenBlockingFile(const RootDirectory& root,
                                                               const std::string& path,
                                                               OpenOptions options) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, root.OpenPath(path, GetOpenFlags(options.mode)));
  const std::string full_path = root.GetFullPath(path);
  // Passing O_DIRECT to open() would create the file and then fail where it is unsupported.
  if (options.use_direct_io && fcntl(descriptor.GetValue(), F_SETFL, O_DIRECT) < 0 &&
      errno != EINVAL) {
    return MakeDiskError("enable direct I/O on", full_path);
  }
  std::optional<BlockingFile::Link> link;
  if (options.requires_link) {
    struct stat attributes{};
    RETURN_IF_ERROR(CheckResult(fstat(descriptor.GetValue(), &attributes), "stat", full_path));
    link = {root.descriptor.GetValue(), path, attributes.st_ino};
    // A FUSE file system need not report stable inode numbers.
    if (fstatat(link->root, path.c_str(), &attributes, 0) == 0 &&
        attributes.st_ino != link->inode_number) {
      link.reset();
    }
  }
  return std::make_shared<BlockingFile>(std::move(descriptor), full_path, options.use_direct_io,
                                        std::move(link));
}

absl::StatusOr<std::vector<DirectoryEntry>> ReadDirectory(const RootDirectory& root,
                                                          const std::string& path) {
  const std::string full_path = root.GetFullPath(path);
  ASSIGN_OR_RETURN(FileDescriptor descriptor, root.OpenPath(path, O_RDONLY | O_DIRECTORY));
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor.GetValue()), closedir);
  if (!stream) return MakeDiskError("list", full_path);
  const int directory = descriptor.ReleaseValue();

  std::vector<DirectoryEntry> entries;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): own stream.
    if (entry == nullptr) break;
    const std::string name = entry->d_name;
    if (name == "." || name == "..") continue;
    struct stat attributes{};
    const bool is_directory =
        entry->d_type == DT_DIR ||
        (entry->d_type == DT_UNKNOWN && fstatat(directory, name.c_str(), &attributes, 0) == 0 &&
         S_ISDIR(attributes.st_mode));
    entries.push_back({.name = name, .is_directory = is_directory});
  }
  if (errno != 0) return MakeDiskError("list", full_path);
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  return entries;
}

// Runs `operation` on `pool`. The parameters keep everything alive until it has finished.
template <typename Target, typename Operation>
Task<std::invoke_result_t<Operation&, const Target&>> RunOperation(
    std::shared_ptr<ThreadPool> pool, std::shared_ptr<RootDirectory> root,
    std::shared_ptr<Target> target, Operation operation) {
  co_return co_await pool->Run(
      [root = std::move(root), target = std::move(target),
       operation = std::move(operation)]() mutable { return operation(*target); });
}

class LinuxFile : public File {
 public:
  LinuxFile(std::shared_ptr<ThreadPool> pool, std::shared_ptr<RootDirectory> root,
            std::shared_ptr<BlockingFile> file)
      : pool_(std::move(pool)), root_(std::move(root)), file_(std::move(file)) {}

  // Closing can block, for example while it frees the blocks of a removed file.
  ~LinuxFile() override {
    pool_->Submit([file = std::move(file_)] {});
  }

  Task<absl::StatusOr<Buffer>> Read(uint64_t offset, size_t length) override {
    return RunOperation(pool_, root_, file_,
                        [=](const BlockingFile& file) { return file.ReadRange(offset, length); });
  }

  Task<absl::Status> Write(uint64_t offset, std::vector<Buffer> parts) override {
    return RunOperation(pool_, root_, file_,
                        [offset, parts = std::move(parts)](const BlockingFile& file) mutable {
                          return file.WriteParts(offset, std::move(parts));
                        });
  }

  Task<absl::Status> Sync() override {
    return RunOperation(pool_, root_, file_,
                        [](const BlockingFile& file) { return file.SyncData(); });
  }

  Task<absl::Status> WriteAndSync(uint64_t offset, std::vector<Buffer> parts) override {
    return RunOperation(pool_, root_, file_,
                        [offset, parts = std::move(parts)](const BlockingFile& file) mutable {
                          RETURN_IF_ERROR(file.WriteParts(offset, std::move(parts)));
                          return file.SyncData();
                        });
  }

  Task<absl::Status> Truncate(uint64_t size) override {
    return RunOperation(pool_, root_, file_, [size](const BlockingFile& file) {
      return CheckResult(
          TEMP_FAILURE_RETRY(ftruncate(file.descriptor.GetValue(), static_cast<off_t>(size))),
          "truncate", file.path);
    });
  }

  Task<absl::Status> Preallocate(uint64_t offset, uint64_t length) override {
    return RunOperation(pool_, root_, file_, [=](const BlockingFile& file) {
      if (length == 0) return absl::OkStatus();
      const int64_t result =
          TEMP_FAILURE_RETRY(fallocate(file.descriptor.GetValue(), FALLOC_FL_KEEP_SIZE,
                                       static_cast<off_t>(offset), static_cast<off_t>(length)));
      if (result < 0 && errno == EOPNOTSUPP) return absl::OkStatus();
      return CheckResult(result, "preallocate", file.path);
    });
  }

  Task<absl::StatusOr<uint64_t>> GetSize() override {
    return RunOperation(
        pool_, root_, file_, [](const BlockingFile& file) -> absl::StatusOr<uint64_t> {
          struct stat attributes{};
          RETURN_IF_ERROR(
              CheckResult(fstat(file.descriptor.GetValue(), &attributes), "stat", file.path));
          return attributes.st_size;
        });
  }

 private:
  std::shared_ptr<ThreadPool> pool_;
  std::shared_ptr<RootDirectory> root_;
  std::shared_ptr<BlockingFile> file_;
};

class LinuxDisk : public Disk {
 public:
  LinuxDisk(const EventLoop& loop, std::shared_ptr<RootDirectory> root)
      : pool_(std::make_shared<ThreadPool>(loop, "rackfs-disk", kMaxThreadsPerDisk,
                                           QueueWaitMetric("disk_thread"))),
        root_(std::move(root)) {}

  Task<absl::StatusOr<std::shared_ptr<File>>> OpenFile(std::string path,
                                                       OpenOptions options) override {
    return OpenLinuxFile(pool_, root_, std::move(path), options);
  }

  Task<absl::Status> CreateDirectory(std::string path) override {
    return RunOperation(pool_, root_, root_, [path](const RootDirectory& root) {
      const std::string full_path = root.GetFullPath(path);
      if (mkdirat(root.descriptor.GetValue(), path.c_str(), kDirectoryMode) == 0) {
        return absl::OkStatus();
      }
      absl::Status error = MakeDiskError("create directory", full_path);
      const bool is_directory =
          absl::IsAlreadyExists(error) && root.OpenPath(path, O_RDONLY | O_DIRECTORY).ok();
      return is_directory ? absl::OkStatus() : error;
    });
  }

  Task<absl::Status> SyncDirectory(std::string path) override {
    return RunOperation(pool_, root_, root_, [path](const RootDirectory& root) -> absl::Status {
      const std::string full_path = root.GetFullPath(path);
      ASSIGN_OR_RETURN(const FileDescriptor directory, root.OpenPath(path, O_RDONLY | O_DIRECTORY));
      return CheckResult(fsync(directory.GetValue()), "sync", full_path);
    });
  }

  Task<absl::StatusOr<std::vector<DirectoryEntry>>> ListDirectory(std::string path) override {
    return RunOperation(pool_, root_, root_,
                        [path](const RootDirectory& root) { return ReadDirectory(root, path); });
  }

  Task<absl::Status> RenameFile(std::string source, std::string destination) override {
    return RunOperation(pool_, root_, root_, [source, destination](const RootDirectory& root) {
      const std::string subject = root.GetFullPath(source) + " to " + destination;
      const int directory = root.descriptor.GetValue();
      return CheckResult(renameat(directory, source.c_str(), directory, destination.c_str()),
                         "rename", subject);
    });
  }

  Task<absl::Status> RemoveFile(std::string path) override {
    return RunOperation(pool_, root_, root_, [path](const RootDirectory& root) {
      const std::string full_path = root.GetFullPath(path);
      return CheckResult(unlinkat(root.descriptor.GetValue(), path.c_str(), 0), "remove",
                         full_path);
    });
  }

  Task<absl::StatusOr<DiskSpace>> GetSpace() override {
    return RunOperation(
        pool_, root_, root_, [](const RootDirectory& root) -> absl::StatusOr<DiskSpace> {
          struct statvfs usage{};
          RETURN_IF_ERROR(
              CheckResult(fstatvfs(root.descriptor.GetValue(), &usage), "statvfs", root.path));
          // A file system that allocates inodes dynamically can report f_files as zero.
          if (usage.f_files > 0 && usage.f_favail == 0) usage.f_bavail = 0;
          return DiskSpace{.capacity_bytes = usage.f_blocks * usage.f_frsize,
                           .available_bytes = usage.f_bavail * usage.f_frsize};
        });
  }

  void ReleaseLock() override { flock(root_->descriptor.GetValue(), LOCK_UN); }

 private:
  static Task<absl::StatusOr<std::shared_ptr<File>>> OpenLinuxFile(
      std::shared_ptr<ThreadPool> pool, std::shared_ptr<RootDirectory> root, std::string path,
      OpenOptions options) {
    CO_ASSIGN_OR_RETURN(std::shared_ptr<BlockingFile> file,
                        co_await pool->Run([=] { return OpenBlockingFile(*root, path, options); }));
    co_return std::make_shared<LinuxFile>(pool, root, std::move(file));
  }

  std::shared_ptr<ThreadPool> pool_;
  std::shared_ptr<RootDirectory> root_;
};

}  // namespace

absl::StatusOr<std::shared_ptr<Disk>> OpenLinuxDisk(const EventLoop& loop,
                                                    const std::string& root_directory,
                                                    bool should_lock) {
  FileDescriptor descriptor(open(root_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  RETURN_IF_ERROR(CheckResult(descriptor.GetValue(), "open directory", root_directory));
  if (should_lock && flock(descriptor.GetValue(), LOCK_EX | LOCK_NB) < 0) {
    if (errno != EWOULDBLOCK) return MakeDiskError("lock", root_directory);
    return absl::FailedPreconditionError(
        absl::StrFormat("directory is locked by another process: path=%s", root_directory));
  }
  return std::make_shared<LinuxDisk>(
      loop, std::make_shared<RootDirectory>(std::move(descriptor), root_directory));
}

}  // namespace rackfs
