#include "client/transfer/download.h"

#include <algorithm>
#include <string>
#include <utility>

#include "client/posix_attributes.h"
#include "client/read/extent_cache.h"
#include "common/check.h"
#include "common/coverage_probe.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

// A range that was never written, or not synced, reads as zeros in at least one such block.
constexpr uint64_t kLocalBlockBytes = 4 * kKiB;

using ReaderPointer = std::shared_ptr<StreamReader>;

// `reader` is the owner of the operation.
Task<absl::Status> StoreReader(Task<absl::StatusOr<ReaderPointer>> opening, ReaderPointer& reader) {
  CO_ASSIGN_OR_RETURN(reader, co_await opening);
  co_return absl::OkStatus();
}

Task<absl::StatusOr<ReaderPointer>> OpenReader(TransferExecutor& executor, FileReference file,
                                               FileRange range) {
  // Bound before it is filled, because a stop request abandons the operation.
  const auto holder = executor.BindToRuntime(std::make_shared<ReaderPointer>());
  CO_RETURN_IF_ERROR(co_await executor.StartOperation(
      StoreReader(executor.GetCore().OpenReadStream(std::move(file), range), *holder), holder));
  co_return ReaderPointer(holder, holder->get());
}

// Passes the `length` bytes of `reader` to `write_bytes` in order.
Task<absl::Status> CopyStream(TransferExecutor& executor, ReaderPointer reader, uint64_t length,
                              TransferState& state,
                              std::function<absl::Status(std::string_view)> write_bytes) {
  Task<absl::StatusOr<Buffer>> next_data = executor.StartOperation(reader->ReadNext(), reader);
  while (length > 0) {
    CO_ASSIGN_OR_RETURN(
        const Buffer data,
        co_await std::exchange(next_data, executor.StartOperation(reader->ReadNext(), reader)));
    RACKFS_CHECK(!data.empty() && data.size() <= length);
    length -= data.size();
    CO_RETURN_IF_ERROR(write_bytes(data.GetView()));
    CO_RETURN_IF_ERROR(state.RecordProgress(data.size()));
  }
  co_return absl::OkStatus();
}

// The download of one version of a file into a partial file.
class Download {
 public:
  // `head` reads the first TransferTuning::head_bytes of the file, and was opened at
  // `rollback_count`.
  Download(const TransferContext& context, const FileReference& source, ReaderPointer head,
           uint64_t rollback_count, PartialFile& output)
      : context_(context),
        head_(std::move(head)),
        rollback_count_(rollback_count),
        output_(output),
        reference_(ReferenceById(source, head_->GetFileInfo().file_id)) {}

  // Leaves the complete content in the partial file, which has `partial_size` bytes now.
  Task<absl::Status> FillPartialFile(uint64_t partial_size, bool is_resumable) {
    CO_ASSIGN_OR_RETURN(const bool is_resuming, PreparePartialFile(partial_size, is_resumable));
    CO_ASSIGN_OR_RETURN(const std::vector<FileRange> ranges, co_await FindDataRanges());
    CO_RETURN_IF_ERROR(state_.RecordProgress(file_.size - SumRangeLengths(ranges)));
    const auto download_segment = [&](FileRange segment) {
      return DownloadSegment(segment, is_resuming);
    };
    CO_RETURN_IF_ERROR(co_await state_.TransferRanges(ranges, file_.size, download_segment));
    co_return output_.SetSize(file_.size);
  }

 private:
  // Returns true if the partial file is from an interrupted download of the same version.
  absl::StatusOr<bool> PreparePartialFile(uint64_t partial_size, bool is_resumable) {
    const std::string trailer = MakeTrailer(file_);
    if (partial_size >= kTrailerBytes) {
      ASSIGN_OR_RETURN(const Buffer found,
                       output_.ReadBytes(partial_size - kTrailerBytes, kTrailerBytes));
      if (found.GetView() == trailer) return true;
      if (found.GetView().starts_with(kTrailerPrefix)) {
        RACKFS_COVERAGE_PROBE("download.source_changed_before_resumption");
        return MakeChangedError(
            "has changed since its download was interrupted; the partial download is discarded, "
            "and the next one starts over");
      }
    }
    if (partial_size > 0) RETURN_IF_ERROR(output_.SetSize(0));
    if (is_resumable) RETURN_IF_ERROR(output_.WriteBytes(file_.size, trailer));
    return false;
  }

  // The partial file is never written in the holes between these ranges. A small file is already
  // being fetched as a whole.
  Task<absl::StatusOr<std::vector<FileRange>>> FindDataRanges() {
    std::vector<FileRange> ranges = {{0, file_.size}};
    if (file_.size <= context_.tuning.head_bytes) co_return ranges;
    CO_ASSIGN_OR_RETURN(const FileGaps gaps, co_await executor_.StartOperation(
                                                 executor_.GetCore().FindFileGaps(file_.file_id)));
    CO_RETURN_IF_ERROR(CheckVersion(gaps.file));
    co_return SubtractRanges(ranges, gaps.holes);
  }

  Task<absl::Status> DownloadSegment(FileRange segment, bool is_resuming) {
    // What the interrupted download wrote may not have been synced, so it must prove to be intact.
    while (is_resuming && segment.length > 0) {
      const uint64_t length = std::min(context_.tuning.comparison_bytes, segment.length);
      CO_ASSIGN_OR_RETURN(const std::optional<FileRange> unproven_range,
                          co_await CompareWithSource({segment.offset, length}));
      if (!unproven_range) break;
      RACKFS_COVERAGE_PROBE("download.resumed");
      CO_RETURN_IF_ERROR(
          state_.RecordProgress(length - unproven_range->length, /*is_resumed=*/true));
      CO_RETURN_IF_ERROR(co_await CopyRange(*unproven_range));
      segment = {segment.offset + length, segment.length - length};
    }
    co_return co_await CopyRange(segment);
  }

  Task<absl::Status> CopyRange(FileRange segment) {
    if (segment.length == 0) co_return absl::OkStatus();
    CO_ASSIGN_OR_RETURN(const ReaderPointer reader, co_await OpenSegment(segment));
    uint64_t offset = segment.offset;
    co_return co_await CopyStream(
        executor_, reader, segment.length, state_, [&](std::string_view bytes) {
          return output_.WriteBytes(std::exchange(offset, offset + bytes.size()), bytes);
        });
  }

  Task<absl::StatusOr<ReaderPointer>> OpenSegment(FileRange segment) {
    if (segment.length == file_.size && file_.size <= context_.tuning.head_bytes) co_return head_;
    CO_ASSIGN_OR_RETURN(ReaderPointer reader, co_await OpenReader(executor_, reference_, segment));
    CO_RETURN_IF_ERROR(CheckVersion(reader->GetFileInfo()));
    co_return reader;
  }

  // Returns nullopt if the checksums differ, and otherwise the part of `range` that spans its
  // blocks of zeros. Data whose blocks end with their own CRC32C can have the checksum of zeros.
  Task<absl::StatusOr<std::optional<FileRange>>> CompareWithSource(FileRange range) {
    auto remote = executor_.StartOperation(executor_.GetCore().ComputeChecksum(reference_, range));
    const uint64_t buffer_bytes = context_.tuning.buffer_bytes;
    uint32_t local_crc32c = 0;
    FileRange zero_span = {range.offset, 0};
    for (uint64_t offset = 0; offset < range.length; offset += buffer_bytes) {
      CO_ASSIGN_OR_RETURN(
          const Buffer data,
          output_.ReadBytes(range.offset + offset, std::min(buffer_bytes, range.length - offset)));
      local_crc32c = ExtendCrc32c(local_crc32c, data.GetView());
      for (uint64_t start = 0; start < data.size(); start += kLocalBlockBytes) {
        const std::string_view block = data.GetView().substr(start, kLocalBlockBytes);
        if (block.find_first_not_of('\0') != std::string_view::npos) continue;
        if (zero_span.length == 0) zero_span.offset = range.offset + offset + start;
        zero_span.length = range.offset + offset + start + block.size() - zero_span.offset;
      }
    }
    CO_ASSIGN_OR_RETURN(const FileChecksum checksum, co_await remote);
    CO_RETURN_IF_ERROR(CheckVersion(checksum.file));
    if (checksum.crc32c != local_crc32c) co_return std::nullopt;
    co_return zero_span;
  }

  absl::Status CheckVersion(const FileInfo& current) const {
    // A restore can undo appends, which leave the rewrite version as it is.
    if (executor_.GetCore().GetRollbackCount() != rollback_count_)
      return MakeChangedError("may have changed, because the masters were restored");
    if (current.rewrite_version == file_.rewrite_version) return absl::OkStatus();
    return MakeChangedError("was modified during the download");
  }

  absl::Status MakeChangedError(std::string_view description) const {
    return WithReason(absl::AbortedError(absl::StrFormat("%s %s", file_.name, description)),
                      ErrorReason::kFileChanged);
  }

  const TransferContext& context_;
  const ReaderPointer head_;
  const uint64_t rollback_count_;
  PartialFile& output_;
  const FileReference reference_;
  TransferExecutor& executor_ = context_.executor;
  const FileInfo file_ = head_->GetFileInfo();
  TransferState state_{context_, file_.size};
};

// `output` must outlive the task.
Task<absl::StatusOr<FileInfo>> DownloadSymlink(TransferContext context, FileReference source,
                                               PartialFile& output) {
  TransferExecutor& executor = context.executor;
  CO_ASSIGN_OR_RETURN(const FileInfo link, co_await executor.StartOperation(
                                               executor.GetCore().GetFileInfo(std::move(source))));
  if (!FindSymlinkTarget(link)) {
    co_return absl::UnavailableError(
        absl::StrFormat("the symbolic link %s was replaced during the download", link.name));
  }
  // Releases up to 0.2.0 accepted writes to a link.
  if (link.size > 0) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "%s is a symbolic link that was written to: size=%d; `rackfs concat` copies those bytes "
        "into a file",
        link.name, link.size));
  }
  CO_RETURN_IF_ERROR(output.OpenExclusively(link).status());
  const absl::Status status = output.PublishFile(link);
  if (status.ok()) co_return link;
  output.RemoveFile();
  co_return status;
}

}  // namespace

std::string MakeTrailer(const FileInfo& file) {
  std::string trailer = absl::StrFormat("%sfile_id=%d version=%d size=%d", kTrailerPrefix,
                                        file.file_id, file.version, file.size);
  trailer.resize(kTrailerBytes, '\n');
  return trailer;
}

Task<absl::StatusOr<FileInfo>> DownloadToFile(TransferContext context, FileReference source,
                                              PartialFile& output) {
  const ClientCore& core = context.executor.GetCore();
  absl::StatusOr<ReaderPointer> reader;
  uint64_t rollback_count = 0;
  do {
    rollback_count = core.GetRollbackCount();
    reader = co_await OpenReader(context.executor, source, {.length = context.tuning.head_bytes});
  } while (reader.ok() && rollback_count != core.GetRollbackCount());
  if (GetReason(reader.status()) == ErrorReason::kIsSymlink) {
    co_return co_await DownloadSymlink(context, std::move(source), output);
  }
  CO_ASSIGN_OR_RETURN(const ReaderPointer head, std::move(reader));
  const FileInfo& file = head->GetFileInfo();
  CO_ASSIGN_OR_RETURN(const uint64_t partial_size, output.OpenExclusively(file));
  const bool is_resumable = file.size >= context.options.min_resumable_bytes;
  Download download(context, source, head, rollback_count, output);
  absl::Status status = co_await download.FillPartialFile(partial_size, is_resumable);
  const bool keeps_partial_file =
      is_resumable &&
      (IsRetryable(status) || absl::IsCancelled(status) || absl::IsResourceExhausted(status) ||
       absl::IsUnauthenticated(status) || absl::IsPermissionDenied(status));
  if (status.ok()) status = output.PublishFile(file);
  if (!status.ok() && !keeps_partial_file) output.RemoveFile();
  CO_RETURN_IF_ERROR(status);
  co_return file;
}

Task<absl::StatusOr<FileInfo>> DownloadToStream(
    TransferContext context, FileReference source, FileRange range,
    std::function<absl::Status(std::string_view)> write_bytes) {
  CO_ASSIGN_OR_RETURN(const ReaderPointer reader,
                      co_await OpenReader(context.executor, std::move(source), range));
  const uint64_t length = GetRangeEnd(range, reader->GetFileInfo().size) - range.offset;
  TransferState state(context, length);
  uint64_t written_bytes = 0;
  absl::Status status =
      co_await CopyStream(context.executor, reader, length, state, [&](std::string_view bytes) {
        written_bytes += bytes.size();
        return write_bytes(bytes);
      });
  if (status.ok()) co_return reader->GetFileInfo();
  if (!IsRetryable(status) || written_bytes == 0) co_return status;
  co_return absl::AbortedError(absl::StrFormat(
      "the download stopped part-way: written_bytes=%d: %s", written_bytes, status.message()));
}

}  // namespace rackfs
