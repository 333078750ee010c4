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

PublishOptions MakeTarget(const FileLocation& location, const std::optional<FileInfo>& original) {
  PublishOptions target = {.path = MakeRelativePath(location.directory_id, location.name)};
  if (original) {
    target.overwrite = true;
    target.expected_file_id = original->file_id;
    target.expected_version = original->version;
  }
  return target;
}

absl::StatusOr<FileInfo> AppendStagingFile(Client& client, const FileInfo& file,
                                           const FileInfo& staging_file, const FileUpdate& update) {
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

absl::StatusOr<FileInfo> FileCopier::PublishCopy(const FileInfo& file, const FileLocation& location,
                                                 const FileLocation& final_location,
                                                 const std::optional<FileInfo>& original,
                                                 const std::optional<Base>& base,
                                                 const TransferOptions& options) {
  PublishOptions target = MakeTarget(location, original);
  target.attributes =
      MakeFileUpdate(source_history_id_, file, {}, location, final_location).set_attributes;
  target.modification_time_unix_ns = file.modification_time_unix_ns;
  const uint64_t offset = base ? base->length : 0;
  std::vector<ConcatenationSource> sources;
  if (offset > 0) {
    sources.push_back({FileReference::FromId(base->file.file_id), {0, offset}, base->file.version});
    if (offset == file.size) return client_.Concatenate(sources, target).Get();
  }

  BlockingExecutor executor(ClientLoop::FromClient(client_), options.stop_token);
  const TransferContext context = {executor, options};
  Transfer transfer = {file, {offset, file.size - offset}, context};
  ASSIGN_OR_RETURN(std::vector<FileRange> holes, source_.ListHoles(file, transfer.range));
  if (offset == 0 && holes.empty() && file.size < context.tuning.min_parallel_bytes) {
    return file.size <= kMaxSmallFileBytes
               ? CopyInOneCall(transfer, target)
               : CopyToWriter(transfer, transfer.range, client_.CreateFile(target));
  }
  return CopyThroughStagingFile(transfer, std::move(holes), target, [&](const FileInfo& staged) {
    sources.push_back({FileReference::FromId(staged.file_id), {}, staged.version});
    return client_.Concatenate(sources, target, {staged.file_id}).Get();
  });
}

absl::StatusOr<FileInfo> FileCopier::UpdateCopy(const FileInfo& file, const FileLocation& location,
                                                const FileLocation& final_location,
                                                const FileInfo& original,
                                                const TransferOptions& options) {
  // After another write, the FileOrigin in this update does not match the file.
  const FileUpdate update =
      MakeFileUpdate(source_history_id_, file, original, location, final_location);
  if (original.size == file.size) {
    return client_.UpdateFile(FileReference::FromId(original.file_id), update).Get();
  }
  BlockingExecutor executor(ClientLoop::FromClient(client_), options.stop_token);
  const TransferContext context = {executor, options};
  Transfer transfer = {file, {original.size, file.size - original.size}, context};
  ASSIGN_OR_RETURN(std::vector<FileRange> holes, source_.ListHoles(file, transfer.range));
  return CopyThroughStagingFile(
      transfer, std::move(holes), MakeTarget(location, original),
      [&](const FileInfo& staged) { return AppendStagingFile(client_, original, staged, update); });
}

absl::Status FileCopier::PrepareSmallCopies(size_t file_count) {
  const size_t client_count = std::min(file_count / kFilesPerAddedClient, kMaxAddedClientCount);
  RETURN_IF_ERROR(source_.GetSmallFileClients().AddClients(client_count));
  return small_file_clients_.AddClients(client_count);
}

absl::Status FileCopier::DiscardPartialCopies() const {
  while (true) {
    ASSIGN_OR_RETURN(const ListPage page,
                     client_.ListStagingFiles({.prefix = GetStagingKeyPrefix()}).Get());
    if (page.entries.empty()) return absl::OkStatus();
    std::vector<uint64_t> file_ids;
    file_ids.reserve(page.entries.size());
    for (const FileInfo& file : page.entries) file_ids.push_back(file.file_id);
    RETURN_IF_ERROR(client_.DiscardStagingFiles(std::move(file_ids)).Get());
  }
}

absl::StatusOr<FileInfo> FileCopier::CopyThroughStagingFile(Transfer& transfer,
                                                            std::vector<FileRange> holes,
                                                            const PublishOptions& target,
                                                            const StagingConsumer& consume_file) {
  // The key omits the size and the path, so a file that grows or moves keeps its staged data.
  const std::string key = absl::StrCat(
      GetStagingKeyPrefix(), source_history_id_, "/", source_.GetEpochStartVersion(), "/",
      transfer.file.file_id, "/", transfer.file.rewrite_version, "/", transfer.range.offset);
  ASSIGN_OR_RETURN(const FileInfo staging_file, client_.CreateStagingFile({target, key}).Get());
  absl::StatusOr<FileInfo> file = FillStagingFile(transfer, std::move(holes), staging_file);
  if (file.ok()) file = consume_file(*file);
  const ErrorReason reason = GetReason(file.status());
  if (reason == ErrorReason::kQuotaExceeded || reason == ErrorReason::kNoSpace) {
    client_.DiscardStagingFiles({staging_file.file_id}).Get().IgnoreError();
  }
  return file;
}

absl::StatusOr<FileInfo> FileCopier::FillStagingFile(Transfer& transfer,
                                                     std::vector<FileRange> holes,
                                                     const FileInfo& staging_file) {
  const FileReference reference = FileReference::FromId(staging_file.file_id);
  const uint64_t size = transfer.range.length;
  for (FileRange& hole : holes) hole.offset -= transfer.range.offset;
  if (!holes.empty() || staging_file.size > size) {
    RETURN_IF_ERROR(client_.Truncate(reference, size).Get().status());
  }
  const auto copy_segment = [&](FileRange segment) -> Task<absl::Status> {
    co_return CopyToWriter(transfer, {transfer.range.offset + segment.offset, segment.length},
                           client_.OpenWriterAt(reference, segment.offset))
        .status();
  };
  const auto fill_gaps = [&]() -> Task<absl::StatusOr<FileInfo>> {
    TransferExecutor& executor = transfer.context.executor;
    for (int pass_count = 0; pass_count <= kMaxPassCount; ++pass_count) {
      CO_ASSIGN_OR_RETURN(
          const FileGaps gaps,
          co_await executor.StartOperation(executor.GetCore().FindFileGaps(reference.file_id)));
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
  return BlockingExecutor::RunTransfer(fill_gaps());
}

absl::StatusOr<FileInfo> FileCopier::CopyToWriter(Transfer& transfer, FileRange range,
                                                  const FileWriter& writer) {
  RETURN_IF_ERROR(source_.ReadRange(transfer.file, range, [&](const Buffer& data) {
    RETURN_IF_ERROR(writer.Write(data).Get());
    copied_bytes_ += data.size();
    return transfer.state.RecordProgress(data.size());
  }));
  return writer.Close().Get();
}

absl::StatusOr<FileInfo> FileCopier::CopyInOneCall(Transfer& transfer,
                                                   const PublishOptions& target) {
  ASSIGN_OR_RETURN(Buffer content, source_.ReadSmallFile(transfer.file));
  RETURN_IF_ERROR(transfer.state.RecordProgress(transfer.range.length));
  copied_bytes_ += transfer.range.length;
  return small_file_clients_.SelectClient().WriteFile(target, std::move(content)).Get();
}

std::string FileCopier::GetStagingKeyPrefix() const {
  return absl::StrCat("rackfs-sync-1/", destination_.directory.file_id, "/");
}

}  // namespace rackfs::mirror
