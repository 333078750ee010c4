#include "client/write/file_stream_writer.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <string>

#include "client/proto_conversion.h"
#include "client/read/extent_cache.h"
#include "client/write/write_pipeline.h"
#include "client/write/write_plan.h"
#include "common/coverage_probe.h"

namespace rackfs {
namespace {

// The window of a new stream grows with its rate, before its first commit.
constexpr Duration kWindowCheckInterval = 50ms;

// Without a flush, a commit waits at most this long. That also bounds the time for which an idle
// writer holds memory.
constexpr Duration kCommitDelay = 500ms;

// Bytes that take longer to write are committed in parts, before their chunk is sealed as idle.
constexpr Duration kMaxCoalescingTime = 2s;

// Charged for each buffer, which bounds the number of tiny ones.
constexpr uint64_t kBufferOverheadBytes = 128;

// Feeds a WritePipeline inside the write window, and commits behind it in the background.
class FileStreamWriter : public StreamWriter,
                         public std::enable_shared_from_this<FileStreamWriter> {
 public:
  FileStreamWriter(ClientContext& context, WriterTarget target)
      : context_(context),
        target_(std::move(target)),
        pipeline_(std::make_shared<WritePipeline>(context)),
        call_order_(context.runtime, 1),
        state_change_(context.runtime) {
    if (const auto* append = std::get_if<AppendTarget>(&target_)) file_ = append->file;
    if (MayStripe()) pipeline_->EnableStriping();
  }

  Task<absl::Status> Write(Buffer data) override {
    const Semaphore::Permit turn = co_await call_order_.Acquire();
    const uint64_t step_bytes = context_.GetStepBytes(kFrameBytes);
    for (uint64_t offset = 0; offset < data.size() && status_.ok(); offset += step_bytes) {
      const Buffer slice = data.Slice(offset, std::min(step_bytes, data.size() - offset));
      co_await context_.WaitForBandwidth(slice.size());
      SliceMemory memory = co_await AcquireSliceMemory(slice.size());
      FailOnFalseCondition();
      if (!status_.ok()) break;
      if (written_bytes_ == committed_bytes_) commit_time_ = GetTime() + kCommitDelay;
      written_bytes_ += slice.size();
      wide_bytes_ += memory.wide_bytes;
      permits_.push_back(std::move(memory));
      pipeline_->AddData(slice);
      WakeCommitter();
    }
    co_return status_;
  }

  Task<absl::StatusOr<FileInfo>> Flush() override {
    const Semaphore::Permit turn = co_await call_order_.Acquire();
    const absl::StatusOr<FileInfo> result = co_await CommitAll();
    FailOnFalseCondition();
    CO_RETURN_IF_ERROR(status_);
    co_return result;
  }

  Task<absl::StatusOr<FileInfo>> Close(Attributes attributes) override {
    const Semaphore::Permit turn = co_await call_order_.Acquire();
    FailOnFalseCondition();
    absl::StatusOr<FileInfo> result;
    if (auto* new_file = std::get_if<NewFileTarget>(&target_)) {
      for (auto& [key, value] : attributes) new_file->options.attributes[key] = std::move(value);
      result = co_await Publish(new_file->options);
    } else if (attributes.empty()) {
      result = co_await CommitAll();
    } else {
      co_return absl::InvalidArgumentError("attributes require the writer of a new file");
    }
    Fail(result.ok() ? absl::FailedPreconditionError("the writer is closed") : result.status());
    co_return result;
  }

  Task<absl::StatusOr<FileInfo>> PublishFile(PublishOptions target) override {
    const Semaphore::Permit turn = co_await call_order_.Acquire();
    if (!IsNewFile()) co_return absl::InvalidArgumentError("only a new file can be published");
    absl::StatusOr<FileInfo> result = co_await Publish(target);
    is_publishing_ = false;
    // After a restore of the masters, no other condition would succeed either.
    if (GetReason(result.status()) == ErrorReason::kFileChanged &&
        !pipeline_->CheckCommittedBytes().ok()) {
      result = MakeInterruptedUploadError(result.status());
    } else if (GetReason(result.status()) == ErrorReason::kFileChanged && !status_.ok() &&
               std::exchange(has_reported_condition_, true)) {
      result = absl::FailedPreconditionError(
          absl::StrFormat("the writer has already failed: %s", status_.message()));
    }
    if (GetReason(result.status()) != ErrorReason::kFileChanged) {
      Fail(result.ok() ? absl::FailedPreconditionError("the writer is closed") : result.status());
    } else if (status_.ok()) {
      // The repetition may never come, so the committer must release the memory of the content.
      refused_path_ = std::move(target.path);
      commit_time_ = GetTime() + kCommitDelay;
      WakeCommitter();
    }
    co_return result;
  }

  void Fail(const absl::Status& error) override {
    status_.Update(error);
    state_change_.NotifyAll();
    pipeline_->Cancel();
    permits_.clear();
    reservation_.reset();
    if (!is_committer_running_) DiscardStagingFile();
  }

 private:
  // Held until `committed_bytes_` reaches `end_offset`.
  struct SliceMemory {
    uint64_t end_offset;
    Semaphore::Permit permit;
    std::shared_ptr<Semaphore::Permit> reservation;
    // Replaces the other two, for a slice of `wide_bytes`.
    std::shared_ptr<void> wide_permit;
    uint64_t wide_bytes = 0;
  };

  TimePoint GetTime() const { return context_.runtime.GetTime(); }
  bool IsNewFile() const { return std::holds_alternative<NewFileTarget>(target_); }
  bool MayStripe() const {
    const auto* target = std::get_if<OffsetTarget>(&target_);
    return target == nullptr || target->may_stripe;
  }
  bool IsAppendTargetMissing() const {
    return std::holds_alternative<AppendTarget>(target_) && file_.file_id == 0;
  }

  void FailOnFalseCondition() {
    if (condition_status_.ok()) return;
    has_reported_condition_ = true;
    Fail(condition_status_);
  }

  // Waits until the window has room for `byte_count` more bytes, or the writer has failed.
  Task<SliceMemory> AcquireSliceMemory(uint64_t byte_count) {
    const uint64_t charged_bytes = byte_count + kBufferOverheadBytes;
    SliceMemory memory{.end_offset = written_bytes_ + byte_count};
    while (status_.ok()) {
      const WritePlan plan = ComputeWritePlan(context_, written_bytes_, MayStripe());
      const uint64_t uncommitted_bytes = written_bytes_ - committed_bytes_;
      if (uncommitted_bytes < plan.window_bytes) {
        // Wide memory comes first, because a wait for the other kind would stall the stream.
        if (plan.window_bytes > plan.narrow_window_bytes && written_bytes_ > 0) {
          memory.wide_permit = context_.memory.TryAcquireWideBytes(charged_bytes);
        }
        if (memory.wide_permit) {
          memory.wide_bytes = byte_count;
          co_return memory;
        }
        if (uncommitted_bytes - wide_bytes_ < plan.narrow_window_bytes) break;
      }
      co_await state_change_.Wait(committed_bytes_ == 0 ? GetTime() + kWindowCheckInterval
                                                        : kNoDeadline);
    }
    memory.reservation = co_await UseReservation(byte_count);
    memory.permit = co_await ReserveMemory(charged_bytes);
    co_return memory;
  }

  // Returns the permit of MemoryBudget::stream_writes that covers the next `byte_count` bytes.
  // Reservations grow to one burst, so that many streams take turns instead of all sending short
  // bursts. The first bytes need none, so small files do not queue.
  Task<std::shared_ptr<Semaphore::Permit>> UseReservation(uint64_t byte_count) {
    if (!status_.ok() || written_bytes_ == 0) co_return nullptr;
    if (!reservation_ || used_reservation_bytes_ + byte_count > reservation_bytes_) {
      reservation_.reset();
      reservation_bytes_ =
          std::clamp(2 * std::exchange(used_reservation_bytes_, 0), byte_count, kWriteBurstBytes);
      Semaphore& memory = context_.memory.stream_writes;
      Semaphore::Permit permit = memory.TryAcquire(reservation_bytes_);
      if (!permit) {
        StartWaitingForMemory();
        permit = co_await memory.Acquire(reservation_bytes_);
        is_waiting_for_memory_ = false;
        if (!status_.ok()) co_return nullptr;
      }
      reservation_ = std::make_shared<Semaphore::Permit>(std::move(permit));
    }
    used_reservation_bytes_ += byte_count;
    co_return reservation_;
  }

  // The memory that this writer holds must not wait for kCommitDelay.
  void StartWaitingForMemory() {
    is_waiting_for_memory_ = true;
    WakeCommitter();
  }

  // Returns null if the writer has failed.
  Task<Semaphore::Permit> ReserveMemory(uint64_t byte_count) {
    if (!status_.ok()) co_return nullptr;
    if (Semaphore::Permit permit = context_.memory.writes.TryAcquireBytes(byte_count))
      co_return permit;
    StartWaitingForMemory();
    auto permit = co_await context_.memory.writes.AcquireBytes(
        byte_count, /*is_continuation=*/written_bytes_ > 0);
    is_waiting_for_memory_ = false;
    if (permit.ok()) co_return *std::move(permit);
    // The error must account for a commit that is in flight.
    co_await state_change_.WaitUntil([this] { return !is_committer_running_; });
    Fail(DescribeEffect(permit.status()));
    co_return nullptr;
  }

  Task<absl::StatusOr<FileInfo>> CommitAll() {
    const uint64_t previous_commit_count = started_commit_count_;
    is_flushing_ = true;
    pipeline_->SendCollectedBytes();
    WakeCommitter();
    co_await state_change_.WaitUntil([this] { return !is_committer_running_; });
    is_flushing_ = false;
    CO_RETURN_IF_ERROR(status_);
    const bool has_unchecked_commits =
        committed_bytes_ > flushed_bytes_ && started_commit_count_ == previous_commit_count;
    absl::Status status;
    if (IsAppendTargetMissing()) {
      status = co_await CommitPrefix(0);
    } else if (!is_publishing_ && (has_unchecked_commits || (!IsNewFile() && file_.file_id == 0))) {
      status = co_await CheckTarget();
    }
    // After the query, whose reply can reveal a rollback.
    status.Update(pipeline_->CheckCommittedBytes());
    if (!status.ok()) {
      Fail(DescribeEffect(status));
      co_return status_;
    }
    flushed_bytes_ = committed_bytes_;
    co_return file_;
  }

  // Checks the conditions of a commit, for a flush that has none to send. Another client may have
  // removed the bytes that were committed in the background.
  Task<absl::Status> CheckTarget() {
    const FileReference reference = GetTargetReference();
    proto::QueryRequest request;
    *request.mutable_get_file_info()->mutable_file() = EncodeFileReference(reference);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await context_.masters.SendQuery(request, {.is_continuation = true}));
    FileInfo current = DecodeFileInfo(response.file());
    if (current.is_deleted && !reference.allows_deleted) {
      co_return absl::NotFoundError(
          absl::StrFormat("the file has been removed: file_id=%d", current.file_id));
    }
    if (std::holds_alternative<AppendTarget>(target_) && current.version != file_.version) {
      co_return WithReason(
          absl::AbortedError(absl::StrFormat(
              "another writer has changed the file: expected_version=%d actual_version=%d",
              file_.version, current.version)),
          ErrorReason::kFileChanged);
    }
    file_ = std::move(current);
    co_return absl::OkStatus();
  }

  // The id replaces only the path: the conditions of the reference apply to every request.
  FileReference GetTargetReference() const {
    FileReference reference;
    if (const auto* append = std::get_if<AppendTarget>(&target_)) reference = append->reference;
    if (const auto* target = std::get_if<OffsetTarget>(&target_)) reference = target->file;
    return file_.file_id == 0 ? reference : ReferenceById(reference, file_.file_id);
  }

  Task<absl::StatusOr<FileInfo>> Publish(PublishOptions options) {
    is_publishing_ = true;
    CO_RETURN_IF_ERROR((co_await CommitAll()).status());
    if (!has_staging_file_) {
      proto::Commit commit;
      *commit.mutable_create() = EncodePublishOptions(options);
      CO_ASSIGN_OR_RETURN(const auto result,
                          co_await pipeline_->CommitPrefix(std::move(commit), written_bytes_));
      co_return DecodeFileInfo(result.response.file());
    }
    RACKFS_COVERAGE_PROBE("write.staged_stream_published");
    if (const absl::Status status = co_await CheckNoStagedRangeIsLost(context_, {file_.file_id});
        !status.ok()) {
      co_return absl::IsDataLoss(status) ? MakeInterruptedUploadError(status) : status;
    }
    CO_RETURN_IF_ERROR(status_);
    proto::MutationRequest request;
    proto::PublishStagingFile& publication = *request.mutable_publish_staging_file();
    publication.set_file_id(file_.file_id);
    publication.set_expected_size(written_bytes_);
    *publication.mutable_target() = EncodePublishOptions(options);
    const auto response = co_await context_.session.ApplyMutation(
        std::move(request), {.has_effect = true, .is_continuation = true});
    // The error concerns the parent directory only if the staging file still exists.
    if (absl::IsNotFound(response.status()) &&
        !(co_await FindFileGaps(context_, file_.file_id)).ok()) {
      co_return MakeInterruptedUploadError(response.status());
    }
    CO_RETURN_IF_ERROR(response.status());
    has_staging_file_ = false;
    co_return DecodeFileInfo(response->file());
  }

  void WakeCommitter() {
    if (written_bytes_ > committed_bytes_ && !std::exchange(is_committer_running_, true)) {
      context_.runtime.Spawn(RunCommitter(shared_from_this()));
    }
    if (IsCommitDue()) state_change_.NotifyAll();
  }

  bool IsCommitDue() const {
    return is_flushing_ || is_waiting_for_memory_ || !status_.ok() ||
           written_bytes_ - committed_bytes_ >= context_.write_tuning.commit_bytes;
  }

  Task<> RunCommitter([[maybe_unused]] std::shared_ptr<FileStreamWriter> self) {
    ++context_.memory.write_stream_count;
    while (status_.ok() && written_bytes_ > committed_bytes_) {
      co_await state_change_.WaitUntil([this] { return IsCommitDue(); }, commit_time_);
      uint64_t minimum_bytes =
          std::min(context_.write_tuning.commit_bytes, written_bytes_ - committed_bytes_);
      if (!co_await pipeline_->WaitUntilDurable(minimum_bytes, GetTime() + kMaxCoalescingTime)) {
        minimum_bytes = 1;
      } else if (is_publishing_ && !has_staging_file_ && minimum_bytes == written_bytes_) {
        // Publish() commits a small new file in the step that creates it.
        break;
      }
      if (!status_.ok()) break;
      if (const absl::Status status = co_await CommitPrefix(minimum_bytes); !status.ok()) {
        Fail(DescribeEffect(status));
      }
      commit_time_ = GetTime() + kCommitDelay;
      state_change_.NotifyAll();
    }
    --context_.memory.write_stream_count;
    reservation_.reset();
    if (status_.ok() && written_bytes_ == committed_bytes_) pipeline_->MarkIdle();
    is_committer_running_ = false;
    if (!status_.ok()) DiscardStagingFile();
    state_change_.NotifyAll();
  }

  Task<absl::Status> CommitPrefix(uint64_t minimum_bytes) {
    if (IsNewFile() && !has_staging_file_) CO_RETURN_IF_ERROR(co_await CreateStagingFile());
    proto::Commit commit;
    if (IsAppendTargetMissing()) {
      commit.mutable_create()->set_path(std::get<AppendTarget>(target_).reference.path);
    } else if (std::holds_alternative<AppendTarget>(target_)) {
      commit.mutable_append()->set_expected_size(file_.size);
      commit.mutable_append()->set_expected_version(file_.version);
    } else if (const auto* target = std::get_if<OffsetTarget>(&target_)) {
      commit.mutable_write_at()->set_offset(target->offset + committed_bytes_);
      commit.mutable_write_at()->set_expects_no_data(target->options.expects_no_data);
    } else {
      commit.mutable_write_at()->set_offset(committed_bytes_);
    }
    if (!commit.has_create()) *commit.mutable_file() = EncodeFileReference(GetTargetReference());

    ++started_commit_count_;
    CO_ASSIGN_OR_RETURN(const auto result,
                        co_await pipeline_->CommitPrefix(std::move(commit), minimum_bytes));
    file_ = DecodeFileInfo(result.response.file());
    committed_bytes_ += result.byte_count;
    while (!permits_.empty() && permits_.front().end_offset <= committed_bytes_) {
      wide_bytes_ -= permits_.front().wide_bytes;
      permits_.pop_front();
    }
    co_return absl::OkStatus();
  }

  Task<absl::StatusOr<proto::MutationResponse>> SendStagingRequest(PublishOptions target) {
    proto::MutationRequest request;
    proto::CreateStagingFile& creation = *request.mutable_create_staging_file();
    *creation.mutable_target() = EncodePublishOptions(target);
    // Refused content is charged as trash, so that it needs no more quota than its publication.
    creation.set_is_part(refused_path_.has_value());
    creation.set_is_duplicate(refused_path_.has_value());
    // A staging file whose reply is lost is empty, and is discarded with the session.
    co_return co_await context_.session.ApplyMutation(std::move(request),
                                                      {.is_continuation = true});
  }

  Task<absl::Status> CreateStagingFile() {
    const PublishOptions& target = std::get<NewFileTarget>(target_).options;
    const PublishOptions unconditional_target = {
        .path = refused_path_.value_or(target.path), .overwrite = true, .create_parents = true};
    auto response = co_await SendStagingRequest(refused_path_ ? unconditional_target : target);
    if (refused_path_ && GetReason(response.status()) == ErrorReason::kIsDirectory) {
      // The path only selects the team that is charged. Nothing is published there.
      PublishOptions placeholder = unconditional_target;
      placeholder.path += "/.rackfs-refused";
      response = co_await SendStagingRequest(std::move(placeholder));
    }
    if (GetReason(response.status()) == ErrorReason::kFileChanged) {
      condition_status_ = response.status();
      response = co_await SendStagingRequest(unconditional_target);
      if (!response.ok()) co_return condition_status_;
    }
    CO_RETURN_IF_ERROR(response.status());
    file_ = DecodeFileInfo(response->file());
    has_staging_file_ = true;
    co_return absl::OkStatus();
  }

  void DiscardStagingFile() {
    if (!std::exchange(has_staging_file_, false)) return;
    context_.runtime.Spawn(context_.session.DiscardStagingFile(file_.file_id));
  }

  // Makes the error of one step retryable exactly if the writer as a whole had no effect.
  absl::Status DescribeEffect(const absl::Status& error) const {
    if (IsNewFile()) {
      // The staging file is missing if the session has expired or the upload was aborted.
      const bool is_transient = GetReason(error) == ErrorReason::kOutcomeUnknown ||
                                (has_staging_file_ && absl::IsNotFound(error));
      if (!is_transient) return error;
      return MakeInterruptedUploadError(error);
    }
    if (IsAppendTargetMissing() && absl::IsAlreadyExists(error)) {
      return WithReason(absl::AbortedError(absl::StrFormat("another writer created the file: %s",
                                                           error.message())),
                        ErrorReason::kFileChanged);
    }
    if (committed_bytes_ == flushed_bytes_) return error;
    return AddContext(
        IsRetryable(error) ? absl::AbortedError(error.message()) : error,
        absl::StrFormat("the write stopped part-way: committed_bytes=%d written_bytes=%d",
                        committed_bytes_, written_bytes_));
  }

  ClientContext& context_;
  WriterTarget target_;
  const std::shared_ptr<WritePipeline> pipeline_;
  Semaphore call_order_;
  ConditionVariable state_change_;
  absl::Status status_;
  // The refusal of a new file's conditions. The content is kept for PublishFile(), which has
  // others.
  absl::Status condition_status_;
  bool has_reported_condition_ = false;
  // Of the last refused PublishFile(), which has replaced the path and conditions of `target_`.
  std::optional<std::string> refused_path_;

  // The file as of the last commit. For a new file it is the staging file.
  FileInfo file_;
  bool has_staging_file_ = false;
  uint64_t written_bytes_ = 0;
  uint64_t committed_bytes_ = 0;
  uint64_t flushed_bytes_ = 0;
  uint64_t started_commit_count_ = 0;
  std::deque<SliceMemory> permits_;
  // The sum of SliceMemory::wide_bytes.
  uint64_t wide_bytes_ = 0;
  std::shared_ptr<Semaphore::Permit> reservation_;
  uint64_t reservation_bytes_ = 0;
  uint64_t used_reservation_bytes_ = 0;

  TimePoint commit_time_;
  bool is_committer_running_ = false;
  bool is_waiting_for_memory_ = false;
  bool is_flushing_ = false;
  bool is_publishing_ = false;
};

}  // namespace

absl::Status MakeInterruptedUploadError(const absl::Status& cause) {
  return absl::UnavailableError(absl::StrFormat(
      "the upload was interrupted and the file was not created: %s", cause.message()));
}

std::shared_ptr<StreamWriter> CreateStreamWriter(ClientContext& context, WriterTarget target) {
  auto writer = std::make_shared<FileStreamWriter>(context, std::move(target));
  // The background coroutines hold references of their own, which must not keep the write going.
  return {writer.get(), [writer](StreamWriter* /*unused*/) {
            writer->Fail(absl::CancelledError("the writer was destroyed"));
          }};
}

}  // namespace rackfs
