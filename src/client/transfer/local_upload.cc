// Client::UploadFile().

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>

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

// What a descriptor supplies from its current position on.
class DescriptorSource final : public UploadSource {
 public:
  // `file` must outlive the source.
  DescriptorSource(const LocalFile& file, const struct stat& attributes)
      : file_(file),
        start_offset_(std::max<off_t>(0, lseek(file.GetDescriptor(), 0, SEEK_CUR))),
        description_{file.GetName(), GetRemainingSize(attributes), FormatFingerprint(attributes)} {
    if (!description_.size) file.EnlargePipeBuffer();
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
  const Description description_;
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
  return BlockingExecutor::RunTransfer(
      UploadToNewFile({executor, options}, source, std::move(target), std::move(source_identity)));
}

}  // namespace

absl::StatusOr<FileInfo> UploadFromPath(Client& client, const std::string& local_path,
                                        const PublishOptions& target,
                                        const TransferOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenLocalFile(local_path, O_RDONLY));
  const LocalFile file(descriptor.GetValue(), local_path, options.stop_token);
  return UploadLocalFile(client, file, target, options, GetSourceIdentity(local_path));
}

Future<absl::StatusOr<FileInfo>> Client::UploadFile(std::string local_path, PublishOptions target,
                                                    TransferOptions options) {
  return loop_->StartTransfer(
      [=](Client& client) { return UploadFromPath(client, local_path, target, options); });
}

Future<absl::StatusOr<FileInfo>> Client::UploadFile(int descriptor, PublishOptions target,
                                                    TransferOptions options) {
  return loop_->StartTransfer([=](Client& client) {
    const LocalFile file = LocalFile::FromDescriptor(descriptor, options.stop_token);
    return UploadLocalFile(client, file, target, options, /*source_identity=*/"");
  });
}

Future<absl::StatusOr<FileInfo>> Client::UploadFile(int descriptor, FileWriter writer,
                                                    TransferOptions options) {
  return loop_->StartTransfer([=](Client& /*client*/) -> absl::StatusOr<FileInfo> {
    const LocalFile file = LocalFile::FromDescriptor(descriptor, options.stop_token);
    ASSIGN_OR_RETURN(const struct stat attributes, file.GetAttributes());
    DescriptorSource source(file, attributes);
    const auto [loop, stream_writer] = ClientLoop::UnwrapWriter(writer);
    BlockingExecutor executor(loop, options.stop_token);
    return BlockingExecutor::RunTransfer(
        UploadToWriter({executor, options}, source, stream_writer));
  });
}

}  // namespace rackfs
