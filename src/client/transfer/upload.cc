// Client::UploadFile().

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include "client/client_loop.h"
#include "client/transfer/local_file.h"
#include "client/transfer/path_transfers.h"
#include "client/transfer/transfer_state.h"
#include "client/write/file_stream_writer.h"
#include "client/write/small_file_writer.h"
#include "common/constants.h"

namespace rackfs {
namespace {

constexpr uint64_t kReadBytes = 1 * kMiB;
// A smaller file is uploaded through one writer.
constexpr uint64_t kMinParallelBytes = 64 * kMiB;

constexpr Duration kDiscardTimeout = 5s;

// The staging file of a resumable upload has this prefix in its key, and this attribute. The number
// is the version of the format of both.
constexpr const char* kStagingKeyPrefix = "rackfs-upload-1/";
constexpr const char* kFingerprintAttribute = "source-fingerprint";

absl::Status MakeSourceChangedError(const LocalFile& source, std::string_view description) {
  return WithReason(absl::AbortedError(absl::StrFormat("%s %s", source.GetName(), description)),
                    ErrorReason::kFileChanged);
}

// Changes whenever the content does: unlike the modification time, the change time cannot be set.
std::string GetFingerprint(const struct stat& attributes) {
  return absl::StrFormat("size=%d inode=%d modified=%d changed=%d", attributes.st_size,
                         attributes.st_ino, ToUnixTimeNs(attributes.st_mtim),
                         ToUnixTimeNs(attributes.st_ctim));
}

std::string GetStagingKey(const std::string& local_path, const std::string& remote_path) {
  std::array<char, HOST_NAME_MAX + 1> host_name = {};
  gethostname(host_name.data(), HOST_NAME_MAX);
  std::error_code ignored_error;
  const std::string identity =
      std::string(host_name.data()) + '\0' +
      std::filesystem::weakly_canonical(local_path, ignored_error).string() + '\0' + remote_path;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest = {};
  SHA256(reinterpret_cast<const unsigned char*>(identity.data()), identity.size(), digest.data());
  return kStagingKeyPrefix +
         absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

// The upload of what one descriptor supplies.
class Upload {
 public:
  // `source` must outlive the upload.
  Upload(const LocalFile& source, const struct stat& attributes, const TransferOptions& options)
      : source_(source),
        attributes_(attributes),
        start_offset_(std::max<off_t>(0, lseek(source.GetDescriptor(), 0, SEEK_CUR))),
        size_(GetRemainingSize()),
        state_(options, size_) {}

  absl::StatusOr<FileInfo> WriteSequentially(const FileWriter& writer) {
    source_.EnlargePipeBuffer();
    RETURN_IF_ERROR(state_.RecordProgress(0));
    RETURN_IF_ERROR(CopyRange({.length = size_.value_or(kToEndOfFile)}, writer));
    RETURN_IF_ERROR(CheckSourceUnchanged());
    return state_.WaitForResult(writer.Close());
  }

  // `staging_key` is empty unless the upload is resumable.
  absl::StatusOr<FileInfo> CreateFile(Client& client, PublishOptions target,
                                      const std::string& staging_key) {
    if (size_ && !target.modification_time_unix_ns) {
      target.modification_time_unix_ns = ToUnixTimeNs(attributes_.st_mtim);
    }
    if (size_ && *size_ <= kMaxSmallFileBytes && staging_key.empty()) {
      return WriteInOneCall(client, std::move(target), *size_);
    }
    if (!size_ || (*size_ < kMinParallelBytes && staging_key.empty())) {
      return WriteSequentially(client.CreateFile(std::move(target)));
    }
    const Attributes attributes = {{kFingerprintAttribute, GetFingerprint(attributes_)}};
    absl::StatusOr<FileInfo> staging_file =
        state_.WaitForResult(client.CreateStagingFile({target, staging_key, attributes}));
    if (!staging_file.ok()) return DescribeUnpublishedError(staging_file.status());
    absl::Status status =
        staging_file->attributes == attributes
            ? FillStagingFile(client, *staging_file)
            : MakeSourceChangedError(source_,
                                     "has changed since its upload was interrupted; the partial "
                                     "upload is discarded, and the next one starts over");
    // A staging file without a key is discarded when its session expires.
    if (absl::IsNotFound(status)) status = MakeInterruptedUploadError(status);
    absl::StatusOr<FileInfo> result =
        status.ok()
            ? state_.WaitForResult(client.PublishStagingFile(staging_file->file_id, *size_, target))
            : DescribeUnpublishedError(status);
    if (!result.ok() && (staging_key.empty() || GetReason(status) == ErrorReason::kFileChanged ||
                         GetReason(status) == ErrorReason::kQuotaExceeded)) {
      // A staging file that this fails to discard expires.
      client.DiscardStagingFiles({staging_file->file_id}).WaitFor(kDiscardTimeout);
    }
    return result;
  }

 private:
  // A regular file without blocks and size can be one like those of /proc, which has content.
  std::optional<uint64_t> GetRemainingSize() const {
    if (!S_ISREG(attributes_.st_mode)) return std::nullopt;
    char byte = 0;
    if (attributes_.st_size == 0 && pread(source_.GetDescriptor(), &byte, 1, 0) != 0) {
      return std::nullopt;
    }
    return attributes_.st_size - std::min<uint64_t>(attributes_.st_size, start_offset_);
  }

  absl::StatusOr<FileInfo> WriteInOneCall(Client& client, PublishOptions target, uint64_t size) {
    ASSIGN_OR_RETURN(Buffer data, ReadSource(0, size));
    RETURN_IF_ERROR(state_.RecordProgress(size));
    RETURN_IF_ERROR(CheckSourceUnchanged());
    return state_.WaitForResult(client.WriteFile(std::move(target), std::move(data)));
  }

  // Returns fewer than `length` bytes only at the end of a source of unknown size.
  absl::StatusOr<Buffer> ReadSource(uint64_t offset, uint64_t length) const {
    if (!size_) return source_.ReadBytes(length, std::nullopt);
    ASSIGN_OR_RETURN(Buffer data, source_.ReadBytes(length, start_offset_ + offset));
    if (data.size() < length) return MakeSourceChangedError(source_, "shrank during the upload");
    return data;
  }

  // Whatever has happened to the staging file, the target is untouched.
  static absl::Status DescribeUnpublishedError(const absl::Status& error) {
    const bool is_interruption = GetReason(error) == ErrorReason::kOutcomeUnknown ||
                                 (absl::IsAborted(error) && GetReason(error) == ErrorReason::kNone);
    if (!is_interruption) return error;
    return MakeInterruptedUploadError(error);
  }

  absl::Status FillStagingFile(Client& client, const FileInfo& staging_file) {
    const FileReference file = FileReference::FromId(staging_file.file_id);
    std::vector<FileRange> missing_ranges;
    uint64_t present_end = 0;
    uint64_t present_bytes = 0;
    while (present_end < staging_file.size) {
      constexpr uint64_t kPageBytes = 16 * kGiB;
      const uint64_t page_bytes = std::min(kPageBytes, staging_file.size - present_end);
      ASSIGN_OR_RETURN(const FileLayout layout,
                       state_.WaitForResult(client.LocateFile(file, {present_end, page_bytes})));
      for (const ExtentInfo& extent : layout.extents) {
        if (extent.chunk_id == 0) {
          missing_ranges.push_back({extent.file_offset, extent.length});
        } else {
          present_bytes += extent.length;
        }
      }
      present_end += page_bytes;
    }
    missing_ranges.push_back({present_end, *size_ - std::min(*size_, present_end)});
    RETURN_IF_ERROR(state_.RecordProgress(present_bytes, /*is_resumed=*/true));
    RETURN_IF_ERROR(state_.TransferSegments(
        DivideIntoSegments(missing_ranges, *size_), [&](FileRange segment) -> absl::Status {
          const FileWriter writer = client.OpenWriterAt(file, segment.offset);
          RETURN_IF_ERROR(CopyRange(segment, writer));
          RETURN_IF_ERROR(state_.WaitForResult(writer.Close()).status());
          return CheckSourceUnchanged();
        }));
    return CheckSourceUnchanged();
  }

  // Reads each buffer while the writer takes the previous one.
  absl::Status CopyRange(FileRange range, const FileWriter& writer) {
    std::optional<Future<absl::Status>> pending_write;
    for (uint64_t offset = 0; offset < range.length;) {
      const uint64_t length = std::min(kReadBytes, range.length - offset);
      ASSIGN_OR_RETURN(const Buffer data, ReadSource(range.offset + offset, length));
      if (pending_write) RETURN_IF_ERROR(state_.WaitForResult(*std::move(pending_write)));
      pending_write = writer.Write(data);
      RETURN_IF_ERROR(state_.RecordProgress(data.size()));
      if (data.size() < length) break;
      offset += length;
    }
    // The next call of the writer returns the error of the last write.
    return absl::OkStatus();
  }

  absl::Status CheckSourceUnchanged() const {
    if (!size_) return absl::OkStatus();
    ASSIGN_OR_RETURN(const struct stat attributes, source_.GetAttributes());
    if (GetFingerprint(attributes) == GetFingerprint(attributes_)) return absl::OkStatus();
    return MakeSourceChangedError(source_, "changed during the upload");
  }

  const LocalFile& source_;
  const struct stat attributes_;
  const uint64_t start_offset_;
  // Unknown unless the source is a regular file.
  const std::optional<uint64_t> size_;
  TransferState state_;
};

}  // namespace

absl::StatusOr<FileInfo> UploadFromPath(Client& client, const std::string& local_path,
                                        const PublishOptions& target,
                                        const TransferOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenLocalFile(local_path, O_RDONLY));
  const LocalFile source(descriptor.GetValue(), local_path, options.stop_token);
  ASSIGN_OR_RETURN(const struct stat attributes, source.GetAttributes());
  const bool is_resumable = std::cmp_greater_equal(attributes.st_size, options.min_resumable_bytes);
  return Upload(source, attributes, options)
      .CreateFile(client, target, is_resumable ? GetStagingKey(local_path, target.path) : "");
}

Future<absl::StatusOr<FileInfo>> Client::UploadFile(std::string local_path, PublishOptions target,
                                                    TransferOptions options) {
  return loop_->StartTransfer([=](Client& client) -> absl::StatusOr<FileInfo> {
    return UploadFromPath(client, local_path, target, options);
  });
}

Future<absl::StatusOr<FileInfo>> Client::UploadFile(int descriptor, PublishOptions target,
                                                    TransferOptions options) {
  return loop_->StartTransfer([=](Client& client) -> absl::StatusOr<FileInfo> {
    const LocalFile source = LocalFile::FromDescriptor(descriptor, options.stop_token);
    ASSIGN_OR_RETURN(const struct stat attributes, source.GetAttributes());
    return Upload(source, attributes, options).CreateFile(client, target, /*staging_key=*/"");
  });
}

Future<absl::StatusOr<FileInfo>> Client::UploadFile(int descriptor, FileWriter writer,
                                                    TransferOptions options) {
  return loop_->StartTransfer([=](Client& /*client*/) -> absl::StatusOr<FileInfo> {
    const LocalFile source = LocalFile::FromDescriptor(descriptor, options.stop_token);
    ASSIGN_OR_RETURN(const struct stat attributes, source.GetAttributes());
    return Upload(source, attributes, options).WriteSequentially(writer);
  });
}

}  // namespace rackfs
