// Client::UploadFile().

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>

#include "client/transfer/blocking_executor.h"
#include "client/transfer/local_file.h"
#include "client/transfer/local_file_version.h"
#include "client/transfer/path_transfers.h"
#include "client/transfer/upload.h"

namespace rackfs {
namespace {

std::string GetSourceIdentity(const std::string& local_path) {
  std::array<char, HOST_NAME_MAX + 1> host_name = {};
  gethostname(host_name.data(), HOST_NAME_MAX);
  std::error_code ignored_error;
  return std::string(host_name.data()) + '\0' +
         std::filesystem::weakly_canonical(local_path, ignored_error).string();
}

constexpr size_t kMaxHoleCount = size_t{1} << 18;

// Returns the holes in the `size` bytes from the position of `file`, relative to that position.
std::vector<FileRange> FindHoles(const LocalFile& file, uint64_t size) {
  const int descriptor = file.GetDescriptor();
  const off_t position = lseek(descriptor, 0, SEEK_CUR);
  const off_t end = position + static_cast<off_t>(size);
  std::vector<FileRange> holes;
  for (off_t offset = position; offset < end && holes.size() < kMaxHoleCount;) {
    const off_t hole_start = lseek(descriptor, offset, SEEK_HOLE);
    if (hole_start < offset || hole_start >= end) break;
    offset = std::min(lseek(descriptor, hole_start, SEEK_DATA), end);
    if (offset < 0 && errno == ENXIO) offset = end;
    if (offset <= hole_start) break;
    const FileRange hole = {static_cast<uint64_t>(hole_start - position),
                            static_cast<uint64_t>(offset - hole_start)};
    if (hole.length >= kMinHoleBytes) holes.push_back(hole);
  }
  lseek(descriptor, position, SEEK_SET);
  return holes;
}

// What a descriptor supplies from its current position on.
class DescriptorSource final : public UploadSource {
 public:
  // `file` must outlive the source.
  DescriptorSource(const LocalFile& file, const struct stat& attributes)
      : file_(file),
        start_offset_(std::max<off_t>(0, lseek(file.GetDescriptor(), 0, SEEK_CUR))),
        description_{file.GetName(), GetRemainingSize(attributes),
                     LocalFileVersion::FromAttributes(attributes).FormatFingerprint()} {
    if (!description_.size) {
      file.EnlargePipeBuffer();
    } else if (*description_.size > 0) {
      description_.needs_verification =
          !EnableChangeDetection(file, LocalFileVersion::FromAttributes(attributes));
      if (attributes.st_blocks * S_BLKSIZE < attributes.st_size) {
        description_.holes = FindHoles(file, *description_.size);
      }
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
    return LocalFileVersion::FromAttributes(attributes).FormatFingerprint();
  }

  std::string GetFingerprintScope() const override { return GetMountIdentity(file_); }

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

absl::StatusOr<FileDescriptor> OpenSource(const std::filesystem::path& path, int flags,
                                          const std::optional<LocalFileVersion>& expected_parent) {
  if (!expected_parent) return OpenLocalFile(path, flags);
  ASSIGN_OR_RETURN(const FileDescriptor parent, OpenParentDirectory(path, *expected_parent));
  FileDescriptor file(openat(parent.GetValue(), path.filename().c_str(), flags | O_CLOEXEC));
  if (!file.IsValid()) return MakeLocalError("cannot open local file", path.string());
  return file;
}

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

absl::StatusOr<FileInfo> UploadFromPath(Client& client, const std::string& local_path,
                                        const PublishOptions& target,
                                        const TransferOptions& options,
                                        const std::optional<LocalFileVersion>& expected_parent) {
  // The first read of a named pipe then waits for its writer, and notices a stop request.
  std::error_code ignored_error;
  const int flags =
      O_RDONLY | (std::filesystem::is_fifo(local_path, ignored_error) ? O_NONBLOCK : 0);
  ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenSource(local_path, flags, expected_parent));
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
        if (options.digest_algorithm) {
          return absl::InvalidArgumentError("digest_algorithm requires an upload with a target");
        }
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
