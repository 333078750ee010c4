#include "mirror/file_copier.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>

#include "client/client_loop.h"
#include "client/proto_conversion.h"
#include "client/transfer/blocking_executor.h"
#include "client/write/small_file_writer.h"
#include "common/status.h"

namespace rackfs::mirror {
namespace {

// Each pass after the first replaces the ranges that were lost during the previous one.
constexpr int kMaxPassCount = 3;

// An event loop spends about 70 microseconds on a small file. Beside four of them, the leader of
// the destination is the busiest thread. See journal/mirroring.md.
constexpr size_t kFilesPerAddedClient = 1000;
constexpr size_t kMaxAddedClientCount = 3;

ContentPart MakeStagedPart(const FileGaps& gaps) {
  return {gaps.file.file_id, gaps.file.version, gaps.file.size, SumRangeLengths(gaps.holes)};
}

// A writer turns a timeout into Aborted once it has committed a part. The next run continues a
// staging file, so that error is retryable here, and ends the run as any other timeout does.
absl::Status MarkResumable(const absl::Status& status) {
  return absl::IsAborted(status) && GetReason(status) == ErrorReason::kNone
             ? absl::UnavailableError(status.message())
             : status;
}

absl::StatusOr<FileInfo> AppendStagingFile(Client& client, const FileInfo& file,
                                           const ContentPart& staging_file,
                                           const FileUpdate& update) {
  proto::MutationRequest request;
  proto::AppendStagingFile& append = *request.mutable_append_staging_file();
  append.set_file_id(file.file_id);
  append.set_expected_version(file.version);
  append.set_staging_file_id(staging_file.file_id);
  append.set_expected_staging_version(staging_file.version);
  EncodeAttributes(update.set_attributes, *append.mutable_set_attributes());
  append.mutable_removed_attribute_keys()->Add(update.removed_attribute_keys.begin(),
                                               update.removed_attribute_keys.end());
  append.set_modification_time_unix_ns(*update.modification_time_unix_ns);
  ClientLoop& loop = ClientLoop::FromClient(client);
  ASSIGN_OR_RETURN(const proto::MutationResponse response,
                   loop.StartOperation(loop.GetCore().ApplyMutation(std::move(request))).Get());
  return DecodeFileInfo(response.file());
}

}  // namespace

absl::Status FileCopier::PrepareSmallCopies(size_t file_count) {
  const size_t client_count = std::min(file_count / kFilesPerAddedClient, kMaxAddedClientCount);
  if (source_ == nullptr) return absl::OkStatus();
  RETURN_IF_ERROR(source_->GetSmallFileClients().AddClients(client_count));
  return small_file_clients_.AddClients(client_count);
}

absl::StatusOr<bool> FileCopier::HasEqualPrefix(const FileInfo& file, const ContentPart& base) {
  const FileRange range = {0, base.length};
  ASSIGN_OR_RETURN(const uint32_t source_crc32c, source_->ComputeCrc32c(file, range));
  ASSIGN_OR_RETURN(const FileChecksum checksum,
                   client_.ComputeChecksum(FileReference::FromId(base.file_id), range).Get());
  return checksum.crc32c == source_crc32c;
}

absl::StatusOr<bool> FileCopier::HasLostRange(const ContentPart& base) {
  ClientLoop& loop = ClientLoop::FromClient(client_);
  ASSIGN_OR_RETURN(const FileGaps gaps,
                   loop.StartOperation(loop.GetCore().FindFileGaps(base.file_id)).Get());
  return !gaps.lost_ranges.empty();
}

absl::StatusOr<bool> FileCopier::CanStreamFile(const FileInfo& file) {
  if (file.size >= TransferTuning().min_parallel_bytes) return false;
  ASSIGN_OR_RETURN(const std::vector<FileRange> holes, source_->ListHoles(file, {0, file.size}));
  return holes.empty();
}

std::string FileCopier::GetStagingName(const FileInfo& file, uint64_t offset) const {
  // Without the size and the path, a file that grows or moves keeps its staged data.
  return absl::StrCat(state_.source_history_id, "/", state_.source_epoch_start_version, "/",
                      file.file_id, "/", file.rewrite_version, "/", offset);
}

absl::StatusOr<ContentPart> FileCopier::StageContent(const FileInfo& file, uint64_t offset,
                                                     const std::string& path, bool replaces_data,
                                                     const TransferOptions& options) {
  BlockingExecutor executor(ClientLoop::FromClient(client_), options.stop_token);
  const TransferContext context = {executor, options};
  Transfer transfer = {file, {offset, file.size - offset}, context};
  ASSIGN_OR_RETURN(const FileInfo staging_file,
                   staging_area_.OpenFile(GetStagingName(file, offset), path, replaces_data));
  const absl::StatusOr<FileGaps> gaps = FillStagingFile(transfer, staging_file);
  DiscardIfFull(gaps.status(), staging_file.file_id, /*is_new=*/staging_file.size == 0);
  RETURN_IF_ERROR(gaps.status());
  return MakeStagedPart(*gaps);
}

absl::StatusOr<bool> FileCopier::StageBase(const FileInfo& file, const ContentPart& base,
                                           const std::string& path) {
  absl::StatusOr<FileInfo> staging_file =
      staging_area_.OpenFile(GetStagingName(file, 0), path, /*replaces_data=*/true);
  if (staging_file.ok() && staging_file->size == 0) {
    staging_file = client_
                       .ConcatenateIntoStagingFile(
                           {{FileReference::FromId(base.file_id), {0, base.length}, base.version}},
                           staging_file->file_id)
                       .Get();
  }
  if (absl::IsResourceExhausted(staging_file.status())) return false;
  // The source supplies what the base has lost.
  if (!absl::IsDataLoss(staging_file.status())) RETURN_IF_ERROR(staging_file.status());
  return true;
}

absl::StatusOr<FileInfo> FileCopier::PublishCopy(const FileInfo& file, const std::string& path,
                                                 const FileLocation& location,
                                                 const std::optional<FileInfo>& original,
                                                 const PreparedContent& content,
                                                 const QuotaFallback& quota_fallback,
                                                 const TransferOptions& options) {
  PublishOptions target = {
      .path = MakeRelativePath(location.directory_id, location.name),
      .attributes = MakeFileUpdate(state_, file, {}, location, location).set_attributes,
      .modification_time_unix_ns = file.modification_time_unix_ns};
  if (original) {
    // The id of the directory would follow it to where someone else has moved it.
    target.path = destination_.GetRequestPath(path);
    target.overwrite = true;
    target.expected_file_id = original->file_id;
    target.expected_version = original->version;
  }
  std::vector<ConcatenationSource> sources;
  for (const ContentPart& part : {content.base, content.staged}) {
    if (part.length == 0) continue;
    sources.push_back({FileReference::FromId(part.file_id), {0, part.length}, part.version});
  }
  Client& client = small_file_clients_.SelectClient();
  // The masters admit few concatenations at a time, because each reserves the memory of the
  // largest.
  if (const ContentPart& staged = content.staged;
      content.base.length == 0 && staged.length > 0 && staged.hole_bytes == 0) {
    absl::StatusOr<FileInfo> copy =
        client.PublishStagingFile(staged.file_id, staged.length, target).Get();
    DiscardIfFull(copy.status(), staged.file_id);
    return copy;
  }
  if (!sources.empty()) {
    std::vector<uint64_t> discarded_ids;
    if (content.staged.file_id != 0) discarded_ids.push_back(content.staged.file_id);
    absl::StatusOr<FileInfo> copy = client.Concatenate(sources, target, discarded_ids).Get();
    if (GetReason(copy.status()) == ErrorReason::kQuotaExceeded && quota_fallback) {
      copy = quota_fallback();
    }
    if (!discarded_ids.empty()) DiscardIfFull(copy.status(), content.staged.file_id);
    return copy;
  }
  if (file.size == 0) return client.WriteFile(target, Buffer()).Get();

  BlockingExecutor executor(ClientLoop::FromClient(client_), options.stop_token);
  const TransferContext context = {executor, options};
  Transfer transfer = {file, {0, file.size}, context};
  if (file.size > kMaxSmallFileBytes) {
    return CopyToWriter(transfer, transfer.range, client_.CreateFile(target));
  }
  ASSIGN_OR_RETURN(Buffer data, ReadSmallFile(transfer));
  return client.WriteFile(target, std::move(data)).Get();
}

absl::StatusOr<FileInfo> FileCopier::UpdateCopy(const FileInfo& file, const FileLocation& location,
                                                const FileLocation& final_location,
                                                const FileInfo& original,
                                                const ContentPart& staged) {
  // After another write, the FileOrigin in this update does not match the file.
  const FileUpdate update = MakeFileUpdate(state_, file, original, location, final_location);
  if (staged.length == 0) {
    return client_.UpdateFile(FileReference::FromId(original.file_id), update).Get();
  }
  absl::StatusOr<FileInfo> copy = AppendStagingFile(client_, original, staged, update);
  DiscardIfFull(copy.status(), staged.file_id);
  return copy;
}

absl::StatusOr<ContentPart> FileCopier::FindStagedContent(const FileInfo& file, uint64_t offset,
                                                          uint64_t hole_bytes) {
  absl::Status missing_error =
      absl::FailedPreconditionError("the staged content has expired, or was discarded or lost");
  const uint64_t length = file.size - offset;
  ASSIGN_OR_RETURN(const std::optional<FileInfo> staged,
                   staging_area_.FindFile(GetStagingName(file, offset)));
  if (!staged || staged->size < length) return missing_error;
  // A later run may have staged what was appended since, or have begun the file again.
  if (staged->size > length) {
    RETURN_IF_ERROR(
        client_.Truncate(FileReference::FromId(staged->file_id), length).Get().status());
  }
  ClientLoop& loop = ClientLoop::FromClient(client_);
  ASSIGN_OR_RETURN(const FileGaps gaps,
                   loop.StartOperation(loop.GetCore().FindFileGaps(staged->file_id)).Get());
  const ContentPart part = MakeStagedPart(gaps);
  if (part.length != length || part.hole_bytes != hole_bytes || !gaps.lost_ranges.empty()) {
    return missing_error;
  }
  return part;
}

void FileCopier::DiscardIfFull(const absl::Status& status, uint64_t staging_file_id, bool is_new) {
  if (keeps_staged_content_ && !is_new) return;
  const ErrorReason reason = GetReason(status);
  if (reason == ErrorReason::kQuotaExceeded || reason == ErrorReason::kNoSpace) {
    client_.DiscardStagingFiles({staging_file_id}).Get().IgnoreError();
  }
}

absl::StatusOr<FileGaps> FileCopier::FillStagingFile(Transfer& transfer,
                                                     const FileInfo& staging_file) {
  const FileReference reference = FileReference::FromId(staging_file.file_id);
  const uint64_t size = transfer.range.length;
  if (staging_file.size == 0 && transfer.range.offset == 0 && size <= kMaxSmallFileBytes) {
    ASSIGN_OR_RETURN(Buffer data, ReadSmallFile(transfer));
    ClientLoop& loop = ClientLoop::FromClient(small_file_clients_.SelectClient());
    ASSIGN_OR_RETURN(FileInfo staged,
                     loop.StartOperation(loop.GetCore().WriteSmallStagingFile(staging_file.file_id,
                                                                              std::move(data)))
                         .Get());
    return FileGaps{std::move(staged)};
  }
  ASSIGN_OR_RETURN(std::vector<FileRange> holes, source_->ListHoles(transfer.file, transfer.range));
  for (FileRange& hole : holes) hole.offset -= transfer.range.offset;
  if (!holes.empty() || staging_file.size > size) {
    RETURN_IF_ERROR(client_.Truncate(reference, size).Get().status());
  }
  const auto copy_segment = [&](FileRange segment) -> Task<absl::Status> {
    co_return CopyToWriter(transfer, {transfer.range.offset + segment.offset, segment.length},
                           client_.OpenWriterAt(reference, segment.offset))
        .status();
  };
  FileGaps gaps;
  const auto fill_gaps = [&]() -> Task<absl::StatusOr<FileInfo>> {
    TransferExecutor& executor = transfer.context.executor;
    for (int pass_count = 0; pass_count <= kMaxPassCount; ++pass_count) {
      CO_ASSIGN_OR_RETURN(gaps, co_await executor.StartOperation(
                                    executor.GetCore().FindFileGaps(reference.file_id)));
      std::vector<FileRange> ranges = ListMissingRanges(gaps, size, holes);
      if (pass_count == 0) {
        CO_RETURN_IF_ERROR(
            transfer.state.RecordProgress(size - SumRangeLengths(ranges), /*is_resumed=*/true));
      }
      if (ranges.empty()) co_return gaps.file;
      CO_RETURN_IF_ERROR(
          co_await transfer.state.TransferRanges(std::move(ranges), size, copy_segment));
    }
    co_return absl::AbortedError(
        absl::StrFormat("staged data keeps being lost: pass_count=%d", kMaxPassCount));
  };
  RETURN_IF_ERROR(BlockingExecutor::RunTransfer(fill_gaps()).status());
  return gaps;
}

absl::StatusOr<FileInfo> FileCopier::CopyToWriter(Transfer& transfer, FileRange range,
                                                  const FileWriter& writer) {
  RETURN_IF_ERROR(source_->ReadRange(transfer.file, range, [&](const Buffer& data) {
    RETURN_IF_ERROR(MarkResumable(writer.Write(data).Get()));
    copied_bytes_ += data.size();
    return transfer.state.RecordProgress(data.size());
  }));
  absl::StatusOr<FileInfo> file = writer.Close().Get();
  if (!file.ok()) return MarkResumable(file.status());
  return file;
}

absl::StatusOr<Buffer> FileCopier::ReadSmallFile(Transfer& transfer) {
  ASSIGN_OR_RETURN(Buffer content, source_->ReadSmallFile(transfer.file));
  RETURN_IF_ERROR(transfer.state.RecordProgress(transfer.range.length));
  copied_bytes_ += transfer.range.length;
  return content;
}

}  // namespace rackfs::mirror
