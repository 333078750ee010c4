// Client::UploadFile().

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <ctime>
#include <filesystem>
#include <thread>

#include "client/transfer/blocking_executor.h"
#include "client/transfer/local_file.h"
#include "client/transfer/path_transfers.h"
#include "client/transfer/upload.h"

namespace rackfs {
namespace {

// Unlike the modification time, the change time cannot be set.
std::string FormatFingerprint(const struct stat& attributes) {
  return absl::StrFormat("size=%d inode=%d modified=%d changed=%d", attributes.st_size,
                         attributes.st_ino, ToUnixTimeNs(attributes.st_mtim),
                         ToUnixTimeNs(attributes.st_ctim));
}

std::string GetSourceIdentity(const std::string& local_path) {
  std::array<char, HOST_NAME_MAX + 1> host_name = {};
  gethostname(host_name.data(), HOST_NAME_MAX);
  std::error_code ignored_error;
  return std::string(host_name.data()) + '\0' +
         std::filesystem::weakly_canonical(local_path, ignored_error).string();
}

// A change within the same tick of the file system's clock would leave `change_time` as it is.
void WaitForNextTimestamp(const timespec& change_time) {
  timespec now = {};
  timespec resolution = {};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  clock_getres(CLOCK_REALTIME_COARSE, &resolution);
  // Some file systems store only seconds, and FAT only even ones.
  const Duration tick = change_time.tv_nsec == 0 ? 2s : Duration(resolution.tv_nsec);
  const Duration age(ToUnixTimeNs(now) - ToUnixTimeNs(change_time));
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

// Makes every later change of the regular `file` update its times, or returns false. A store
// through a shared mapping updates them only if the page is clean.
bool EnableChangeDetection(const LocalFile& file, const struct stat& attributes) {
  const int descriptor = file.GetDescriptor();
  struct statfs file_system = {};
  if (fstatfs(descriptor, &file_system) != 0) return false;
  const auto type = static_cast<uint32_t>(file_system.f_type);
  WaitForNextTimestamp(attributes.st_ctim);
  WaitForPendingWrite(file);
  constexpr int kWriteBackFlags =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  // An overlay passes only a full sync on to the file that has the pages.
  const int sync_result = type == OVERLAYFS_SUPER_MAGIC
                              ? fdatasync(descriptor)
                              : sync_file_range(descriptor, 0, 0, kWriteBackFlags);
  // Tools that build images set the change time in whole seconds, so two images can share it.
  return sync_result == 0 && HasReliableChangeTime(type) && attributes.st_ctim.tv_nsec != 0;
}

// What a descriptor supplies from its current position on.
class DescriptorSource final : public UploadSource {
 public:
  // `file` must outlive the source.
  DescriptorSource(const LocalFile& file, const struct stat& attributes)
      : file_(file),
        start_offset_(std::max<off_t>(0, lseek(file.GetDescriptor(), 0, SEEK_CUR))),
        description_{file.GetName(), GetRemainingSize(attributes), FormatFingerprint(attributes)} {
    if (!description_.size) {
      file.EnlargePipeBuffer();
    } else if (*description_.size > 0) {
      description_.needs_verification = !EnableChangeDetection(file, attributes);
    }
  }

  // Moves the position of the descriptor past the source, as sequential reads would have.
  void ConsumeInput() const {
    if (description_.size)
      lseek(file_.GetDescriptor(), start_offset_ + *description_.size, SEEK_SET);
  }

  Description GetDescription() const override { return description_; }

  absl::StatusOr<std::string> GetFingerprint() const override {
    ASSIGN_OR_RETURN(const struct stat attributes, file_.GetAttributes());
    return FormatFingerprint(attributes);
  }

  Task<absl::StatusOr<Buffer>> ReadBytes(uint64_t offset, uint64_t length) override {
    if (!description_.size) co_return file_.ReadBytes(length, std::nullopt);
    co_return file_.ReadBytes(length, start_offset_ + offset);
  }

 private:
  // A regular file without blocks and size can be one like those of /proc, which has content.
  std::optional<uint64_t> GetRemainingSize(const struct stat& attributes) const {
    if (!S_ISREG(attributes.st_mode)) return std::nullopt;
    char byte = 0;
    if (attributes.st_size == 0 && pread(file_.GetDescriptor(), &byte, 1, 0) != 0) {
      return std::nullopt;
    }
    return attributes.st_size - std::min<uint64_t>(attributes.st_size, start_offset_);
  }

  const LocalFile& file_;
  const uint64_t start_offset_;
  Description description_;
};

absl::StatusOr<FileInfo> UploadLocalFile(Client& client, const LocalFile& file,
                                         PublishOptions target, const TransferOptions& options,
                                         std::string source_identity) {
  ASSIGN_OR_RETURN(const struct stat attributes, file.GetAttributes());
  DescriptorSource source(file, attributes);
  if (!target.modification_time_unix_ns && source.GetDescription().size) {
    target.modification_time_unix_ns = ToUnixTimeNs(attributes.st_mtim);
  }
  BlockingExecutor executor(ClientLoop::FromClient(client), options.stop_token);
  ASSIGN_OR_RETURN(FileInfo result, BlockingExecutor::RunTransfer(UploadToNewFile(
                                        {executor, options}, source, std::move(target),
                                        std::move(source_identity))));
  source.ConsumeInput();
  return result;
}

}  // namespace

bool EnableChangeDetection(const std::string& local_path, const struct stat& attributes) {
  const absl::StatusOr<FileDescriptor> descriptor = OpenLocalFile(local_path, O_RDONLY);
  return descriptor.ok() &&
         EnableChangeDetection(LocalFile(descriptor->GetValue(), local_path), attributes);
}

absl::StatusOr<FileInfo> UploadFromPath(Client& client, const std::string& local_path,
                                        const PublishOptions& target,
                                        const TransferOptions& options) {
  // The first read of a named pipe then waits for its writer, and notices a stop request.
  std::error_code ignored_error;
  const int flags =
      O_RDONLY | (std::filesystem::is_fifo(local_path, ignored_error) ? O_NONBLOCK : 0);
  ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenLocalFile(local_path, flags));
  const LocalFile file(descriptor.GetValue(), local_path, options.stop_token);
  return UploadLocalFile(client, file, target, options, GetSourceIdentity(local_path));
}

Future<absl::StatusOr<FileInfo>> Client::UploadFile(std::string local_path, PublishOptions target,
                                                    TransferOptions options) {
  return loop_->StartTransfer(std::move(options),
                              [=](Client& client, const TransferOptions& options) {
                                return UploadFromPath(client, local_path, target, options);
                              });
}

Future<absl::StatusOr<FileInfo>> Client::UploadFile(int descriptor, PublishOptions target,
                                                    TransferOptions options) {
  return loop_->StartTransfer(
      std::move(options), [=](Client& client, const TransferOptions& options) {
        const LocalFile file = LocalFile::FromDescriptor(descriptor, options.stop_token);
        return UploadLocalFile(client, file, target, options, /*source_identity=*/"");
      });
}

Future<absl::StatusOr<FileInfo>> Client::UploadFile(int descriptor, FileWriter writer,
                                                    TransferOptions options) {
  return loop_->StartTransfer(
      std::move(options),
      [=](Client& /*client*/, const TransferOptions& options) -> absl::StatusOr<FileInfo> {
        const LocalFile file = LocalFile::FromDescriptor(descriptor, options.stop_token);
        ASSIGN_OR_RETURN(const struct stat attributes, file.GetAttributes());
        DescriptorSource source(file, attributes);
        const auto [loop, stream_writer] = ClientLoop::UnwrapWriter(writer);
        BlockingExecutor executor(loop, options.stop_token);
        ASSIGN_OR_RETURN(FileInfo result, BlockingExecutor::RunTransfer(UploadToWriter(
                                              {executor, options}, source, stream_writer)));
        source.ConsumeInput();
        return result;
      });
}

}  // namespace rackfs
