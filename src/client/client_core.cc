// The lifetime of ClientCore, and its read and write operations.

#include "client/client_core.h"

#include "client/client_context.h"
#include "client/masters/delegation_holder.h"
#include "client/proto_conversion.h"
#include "client/read/file_range_reader.h"
#include "client/read/file_stream_reader.h"
#include "client/read/read_request.h"
#include "client/write/file_stream_writer.h"
#include "client/write/record_appender.h"
#include "client/write/small_file_writer.h"
#include "client/write/write_admission.h"
#include "client/write/write_pipeline.h"
#include "client/write/write_plan.h"

namespace rackfs {
namespace {

constexpr Duration kCloseTimeout = 1s;

absl::Status ValidateAtomicWriteSize(const Buffer& data, uint64_t minimum_bytes) {
  if (data.size() >= minimum_bytes && data.size() <= kMaxAtomicWriteBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("invalid size of an atomic write: size=%d minimum=%d maximum=%d", data.size(),
                      minimum_bytes, kMaxAtomicWriteBytes));
}

absl::Status RequireRegularFile(const FileInfo& file) {
  if (!file.is_directory) return absl::OkStatus();
  return WithReason(
      absl::FailedPreconditionError(absl::StrFormat("is a directory: name=%s", file.name)),
      ErrorReason::kIsDirectory);
}

Task<absl::StatusOr<FileInfo>> WriteAndClose(ClientContext& context,
                                             std::shared_ptr<StreamWriter> writer, Buffer data) {
  RequestAdmitter::Ticket operation;
  RequestAdmitter::Ticket admission;
  // A longer file is a transfer, which waits its turn.
  if (!data.empty() && data.size() <= kWriteBurstBytes) {
    operation = context.write_admitter.StartOperation();
    CO_ASSIGN_OR_RETURN(admission, co_await AdmitWrite(context, data.size()));
  }
  CO_RETURN_IF_ERROR(co_await writer->Write(std::move(data)));
  co_return co_await writer->Close({});
}

}  // namespace

ClientCore::ClientCore(Runtime& runtime, ClientConfig config, FetchWorkers* fetch_workers,
                       WriteTuning write_tuning, std::function<TimePoint()> get_boot_time)
    : context_(
          std::make_unique<ClientContext>(runtime, std::move(config), fetch_workers, write_tuning)),
      record_appender_(std::make_unique<RecordAppender>(*context_)),
      small_file_writer_(std::make_unique<SmallFileWriter>(*context_)) {
  if (!get_boot_time) get_boot_time = [&runtime] { return runtime.GetTime(); };
  delegation_holder_ = std::make_unique<DelegationHolder>(*context_, std::move(get_boot_time));
}

ClientCore::~ClientCore() = default;

Runtime& ClientCore::GetRuntime() const { return context_->runtime; }

Task<absl::Status> ClientCore::Close() {
  const TimePoint deadline = context_->runtime.GetTime() + kCloseTimeout;
  const auto status = StartTask(context_->runtime, context_->session.Close(deadline));
  co_await delegation_holder_->SendReleases(deadline);
  // Acquires every permit, which waits for the reports in flight.
  co_await context_->damage_reports.Acquire(std::numeric_limits<uint64_t>::max(), deadline);
  co_return *co_await status.TakeValue();
}

Task<absl::StatusOr<Buffer>> ClientCore::ReadFile(FileReference file, FileRange range) {
  return context_->read_limiter.RunOperation(ReadFileRange(*context_, std::move(file), range));
}

Task<absl::StatusOr<std::shared_ptr<RangeReader>>> ClientCore::OpenReader(FileReference file) {
  return OpenRangeReader(*context_, std::move(file));
}

Task<absl::StatusOr<std::shared_ptr<StreamReader>>> ClientCore::OpenReadStream(FileReference file,
                                                                               FileRange range) {
  CO_ASSIGN_OR_RETURN(auto extents, co_await ExtentCache::Open(*context_, std::move(file), range));
  co_return CreateStreamReader(*context_, std::move(extents), range);
}

Task<absl::StatusOr<std::shared_ptr<StreamReader>>> ClientCore::OpenRefusableStream(
    FileReference file, FileRange range) {
  const TimePoint start_time = context_->runtime.GetTime();
  CO_ASSIGN_OR_RETURN(auto extents, co_await ExtentCache::Open(*context_, std::move(file), range));
  co_return co_await StartReadRequest(*context_, std::move(extents), range, start_time);
}

Task<absl::Status> ClientCore::DisableEarlyRefusals() {
  context_->DisableEarlyRefusals();
  co_return absl::OkStatus();
}

Task<absl::StatusOr<std::shared_ptr<ReadDelegation>>> ClientCore::AcquireDelegation(
    uint64_t file_id, std::function<void()> on_recall) {
  return delegation_holder_->AcquireDelegation(file_id, std::move(on_recall));
}

std::shared_ptr<StreamWriter> ClientCore::CreateFile(PublishOptions target) {
  return CreateStreamWriter(*context_, NewFileTarget{std::move(target)});
}

std::shared_ptr<StreamWriter> ClientCore::OpenWriterAt(FileReference file, uint64_t offset,
                                                       WriteAtOptions options) {
  return CreateStreamWriter(*context_, OffsetTarget{std::move(file), offset, options});
}

std::shared_ptr<StreamWriter> ClientCore::OpenSegmentWriter(FileId file_id, uint64_t offset) {
  return CreateStreamWriter(
      *context_, OffsetTarget{FileReference::FromId(file_id), offset, {}, /*may_stripe=*/false});
}

Task<absl::StatusOr<size_t>> ClientCore::GetSegmentWriterLimit(size_t open_count, Duration delay) {
  co_await context_->runtime.Sleep(delay);
  co_return ComputeChainShare(*context_, open_count);
}

Task<absl::StatusOr<FileInfo>> ClientCore::WriteFile(PublishOptions target, Buffer data,
                                                     std::stop_token stop_token) {
  if (!data.empty() && data.size() <= kMaxSmallFileBytes) {
    co_await context_->WaitForBandwidth(data.size());
    co_return co_await context_->small_write_limiter.RunOperation(
        small_file_writer_->WriteFile(std::move(target), std::move(data), std::move(stop_token)));
  }
  co_return co_await context_->write_limiter.RunOperation(
      WriteAndClose(*context_, CreateFile(std::move(target)), std::move(data)));
}

Task<absl::StatusOr<FileInfo>> ClientCore::WriteSmallStagingFile(uint64_t file_id, Buffer data) {
  proto::Commit commit;
  commit.mutable_file()->set_file_id(file_id);
  commit.mutable_write_at();
  co_await context_->WaitForBandwidth(data.size());
  co_return co_await context_->small_write_limiter.RunOperation(
      small_file_writer_->CommitData(std::move(commit), std::move(data), std::stop_token()));
}

Task<absl::StatusOr<std::shared_ptr<StreamWriter>>> ClientCore::OpenAppender(FileReference file) {
  absl::StatusOr<FileInfo> info = co_await GetFileInfo(file);
  if (absl::IsNotFound(info.status()) && file.file_id == 0) {
    co_return CreateStreamWriter(*context_, AppendTarget{.reference = std::move(file)});
  }
  CO_RETURN_IF_ERROR(info.status());
  CO_RETURN_IF_ERROR(RequireRegularFile(*info));
  co_return CreateStreamWriter(*context_, AppendTarget{*std::move(info), std::move(file)});
}

Task<absl::StatusOr<uint64_t>> ClientCore::AppendRecord(FileReference file, Buffer record) {
  CO_RETURN_IF_ERROR(ValidateAtomicWriteSize(record, /*minimum_bytes=*/1));
  const RequestAdmitter::Ticket operation = context_->write_admitter.StartOperation();
  BacklogLimiter& limiter =
      record.size() <= kBlockBytes ? context_->small_write_limiter : context_->write_limiter;
  co_return co_await limiter.RunOperation(
      record_appender_->AppendRecord(std::move(file), std::move(record)));
}

Task<absl::StatusOr<FileInfo>> ClientCore::WriteAt(FileReference file, uint64_t offset,
                                                   Buffer data) {
  CO_RETURN_IF_ERROR(ValidateAtomicWriteSize(data, /*minimum_bytes=*/0));
  if (data.empty()) {
    CO_ASSIGN_OR_RETURN(FileInfo info, co_await GetFileInfo(file));
    CO_RETURN_IF_ERROR(RequireRegularFile(info));
    co_return info;
  }
  proto::Commit commit;
  *commit.mutable_file() = EncodeFileReference(file);
  commit.mutable_write_at()->set_offset(offset);
  const RequestAdmitter::Ticket operation = context_->write_admitter.StartOperation();
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_->write_limiter.RunOperation(
                          WriteAtomically(*context_, {std::move(data)}, std::move(commit))));
  co_return DecodeFileInfo(response.file());
}

}  // namespace rackfs
