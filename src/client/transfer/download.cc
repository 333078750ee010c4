// Client::DownloadFile().

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <filesystem>

#include <absl/functional/function_ref.h>

#include "client/client_loop.h"
#include "client/read/extent_cache.h"
#include "client/transfer/bulk_file_writer.h"
#include "client/transfer/local_file.h"
#include "client/transfer/path_transfers.h"
#include "client/transfer/transfer_state.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

// The partial file of a resumable download ends with a trailer of this size, beyond the end of the
// data, that identifies the source. The number in the prefix is the version of its format.
constexpr size_t kTrailerBytes = 128;
constexpr std::string_view kTrailerPrefix = "rackfs-partial 1 ";

// On resumption, the partial file is compared with the source in units of this size.
constexpr uint64_t kComparisonBytes = 32 * kMiB;

// The first lookup starts to fetch this much, so a file of this size needs no second one.
constexpr uint64_t kHeadBytes = 1 * kMiB;

fs::path GetPartialPath(const fs::path& path) {
  const std::string name = path.filename().string();
  constexpr size_t kMaxStemBytes = 200;
  return path.parent_path() / absl::StrFormat(".%s.%08x.rackfs-partial",
                                              name.substr(0, kMaxStemBytes), ComputeCrc32c(name));
}

std::string MakeTrailer(const FileInfo& file) {
  std::string trailer = absl::StrFormat("%sfile_id=%d version=%d size=%d", kTrailerPrefix,
                                        file.file_id, file.version, file.size);
  trailer.resize(kTrailerBytes, '\n');
  return trailer;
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

// Opens and locks the partial file, which another download may be using or may have just renamed.
absl::StatusOr<FileDescriptor> OpenPartialFile(const fs::path& path) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenLocalFile(path, O_RDWR | O_CREAT | O_NOFOLLOW));
  struct stat opened = {};
  struct stat named = {};
  if ((flock(descriptor.GetValue(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) ||
      fstat(descriptor.GetValue(), &opened) != 0 || lstat(path.c_str(), &named) != 0 ||
      opened.st_ino != named.st_ino) {
    return absl::FailedPreconditionError(
        absl::StrFormat("another download is writing %s", path.string()));
  }
  return descriptor;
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

// Passes the `length` bytes of `stream` to `write_bytes` in order.
absl::Status CopyStream(const ReadStream& stream, uint64_t length, TransferState& state,
                        absl::FunctionRef<absl::Status(std::string_view)> write_bytes) {
  Future<absl::StatusOr<Buffer>> next_data = stream.ReadNext();
  while (length > 0) {
    ASSIGN_OR_RETURN(const Buffer data,
                     state.WaitForResult(std::exchange(next_data, stream.ReadNext())));
    RACKFS_CHECK(!data.empty() && data.size() <= length);
    length -= data.size();
    RETURN_IF_ERROR(write_bytes(data.GetView()));
    RETURN_IF_ERROR(state.RecordProgress(data.size()));
  }
  return absl::OkStatus();
}

// The download of one version of a file into a partial file.
class Download {
 public:
  // `head` reads the first kHeadBytes of the file. `client` and `output` must outlive the download.
  Download(Client& client, ReadStream head, const LocalFile& output, const TransferOptions& options)
      : client_(client),
        head_(std::move(head)),
        file_(head_.GetFileInfo()),
        output_(output),
        writer_(output),
        state_(options, file_.size) {}

  // Leaves the complete content in `output`, synced.
  absl::Status FillPartialFile(bool is_resumable) {
    ASSIGN_OR_RETURN(const bool is_resuming, PreparePartialFile(is_resumable));
    RETURN_IF_ERROR(state_.RecordProgress(0));
    RETURN_IF_ERROR(state_.TransferSegments(
        DivideIntoSegments({{0, file_.size}}, file_.size),
        [&](FileRange segment) { return DownloadSegment(segment, is_resuming); }));
    const int descriptor = output_.GetDescriptor();
    const auto time = std::chrono::nanoseconds(file_.modification_time_unix_ns);
    const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
    const std::array<timespec, 2> times = {timespec{.tv_nsec = UTIME_OMIT},
                                           timespec{seconds.count(), (time - seconds).count()}};
    if (ftruncate(descriptor, file_.size) != 0 || futimens(descriptor, times.data()) != 0 ||
        fsync(descriptor) != 0) {
      return MakeLocalError("cannot sync", output_.GetName());
    }
    return absl::OkStatus();
  }

 private:
  // Returns true if the partial file is from an interrupted download of the same version.
  absl::StatusOr<bool> PreparePartialFile(bool is_resumable) {
    const std::string trailer = MakeTrailer(file_);
    ASSIGN_OR_RETURN(const struct stat attributes, output_.GetAttributes());
    if (std::cmp_greater_equal(attributes.st_size, kTrailerBytes)) {
      ASSIGN_OR_RETURN(const Buffer found,
                       output_.ReadBytes(kTrailerBytes, attributes.st_size - kTrailerBytes));
      if (found.GetView() == trailer) return true;
      if (found.GetView().starts_with(kTrailerPrefix)) {
        return MakeChangedError(
            "has changed since its download was interrupted; the partial download is discarded, "
            "and the next one starts over");
      }
    }
    if (attributes.st_size > 0 && ftruncate(output_.GetDescriptor(), 0) != 0) {
      return MakeLocalError("cannot truncate", output_.GetName());
    }
    if (is_resumable) RETURN_IF_ERROR(output_.WriteBytes(trailer, file_.size));
    return false;
  }

  absl::Status DownloadSegment(FileRange segment, bool is_resuming) {
    // What the interrupted download wrote may not have been synced, so it must prove to be intact.
    while (is_resuming && segment.length > 0) {
      const uint64_t length = std::min(kComparisonBytes, segment.length);
      ASSIGN_OR_RETURN(is_resuming, MatchesSource({segment.offset, length}));
      if (!is_resuming) break;
      RETURN_IF_ERROR(state_.RecordProgress(length, /*is_resumed=*/true));
      segment = {segment.offset + length, segment.length - length};
    }
    if (segment.length == 0) return absl::OkStatus();
    ASSIGN_OR_RETURN(const ReadStream stream, OpenSegment(segment));
    uint64_t offset = segment.offset;
    return CopyStream(stream, segment.length, state_, [&](std::string_view bytes) {
      return writer_.WriteBytes(bytes, std::exchange(offset, offset + bytes.size()));
    });
  }

  absl::StatusOr<ReadStream> OpenSegment(FileRange segment) {
    if (segment.length == file_.size && file_.size <= kHeadBytes) return head_;
    ASSIGN_OR_RETURN(ReadStream stream, state_.WaitForResult(client_.OpenReadStream(
                                            FileReference::FromId(file_.file_id), segment)));
    RETURN_IF_ERROR(CheckVersion(stream.GetFileInfo()));
    return stream;
  }

  absl::StatusOr<bool> MatchesSource(FileRange range) {
    auto remote = client_.ComputeChecksum(FileReference::FromId(file_.file_id), range);
    uint32_t local_crc32c = 0;
    for (uint64_t offset = 0; offset < range.length; offset += kFrameBytes) {
      ASSIGN_OR_RETURN(
          const Buffer data,
          output_.ReadBytes(std::min(kFrameBytes, range.length - offset), range.offset + offset));
      local_crc32c = ExtendCrc32c(local_crc32c, data.GetView());
    }
    ASSIGN_OR_RETURN(const FileChecksum checksum, state_.WaitForResult(std::move(remote)));
    RETURN_IF_ERROR(CheckVersion(checksum.file));
    return checksum.crc32c == local_crc32c;
  }

  absl::Status CheckVersion(const FileInfo& current) const {
    if (current.rewrite_version == file_.rewrite_version) return absl::OkStatus();
    return MakeChangedError("was modified during the download");
  }

  absl::Status MakeChangedError(std::string_view description) const {
    return WithReason(absl::AbortedError(absl::StrFormat("%s %s", file_.name, description)),
                      ErrorReason::kFileChanged);
  }

  Client& client_;
  const ReadStream head_;
  const FileInfo file_;
  const LocalFile& output_;
  BulkFileWriter writer_;
  TransferState state_;
};

absl::StatusOr<FileInfo> DownloadToDescriptor(Client& client, const FileReference& source,
                                              int descriptor, FileRange range,
                                              const TransferOptions& options) {
  ASSIGN_OR_RETURN(const ReadStream stream,
                   WaitForResult(client.OpenReadStream(source, range), options.stop_token));
  const uint64_t length = GetRangeEnd(range, stream.GetFileInfo().size) - range.offset;
  TransferState state(options, length);
  const LocalFile output = LocalFile::FromDescriptor(descriptor, options.stop_token);
  output.EnlargePipeBuffer();
  uint64_t written_bytes = 0;
  absl::Status status = CopyStream(stream, length, state, [&](std::string_view bytes) {
    written_bytes += bytes.size();
    return output.WriteBytes(bytes, std::nullopt);
  });
  if (status.ok()) return stream.GetFileInfo();
  if (!IsRetryable(status) || written_bytes == 0) return status;
  return absl::AbortedError(absl::StrFormat("the download stopped part-way: written_bytes=%d: %s",
                                            written_bytes, status.message()));
}

}  // namespace

absl::StatusOr<FileInfo> DownloadToPath(Client& client, const FileReference& source,
                                        const std::string& local_path,
                                        const DownloadOptions& options) {
  RETURN_IF_ERROR(CheckDestination(local_path, options.overwrite));
  ASSIGN_OR_RETURN(const ReadStream head,
                   WaitForResult(client.OpenReadStream(source, {.length = kHeadBytes}),
                                 options.transfer.stop_token));
  const FileInfo& file = head.GetFileInfo();
  const fs::path partial_path = GetPartialPath(local_path);
  ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenPartialFile(partial_path));
  const LocalFile output(descriptor.GetValue(), local_path, options.transfer.stop_token);
  const bool is_resumable = file.size >= options.transfer.min_resumable_bytes;
  absl::Status status =
      Download(client, head, output, options.transfer).FillPartialFile(is_resumable);
  const bool keeps_partial_file =
      is_resumable &&
      (IsRetryable(status) || absl::IsCancelled(status) || absl::IsResourceExhausted(status));
  if (status.ok()) status = RenameLocalFile(partial_path, local_path, options.overwrite);
  if (!status.ok() && !keeps_partial_file) unlink(partial_path.c_str());
  RETURN_IF_ERROR(status);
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
    return DownloadToDescriptor(client, file, descriptor, range, options);
  });
}

}  // namespace rackfs
