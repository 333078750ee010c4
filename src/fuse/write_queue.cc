#include "fuse/write_queue.h"

#include <spdlog/spdlog.h>

#include "common/constants.h"
#include "common/status.h"
#include "fuse/posix_mapping.h"

namespace rackfs {
namespace {

// A record append waits for its acknowledgement, so it is batched more than a pipelined write.
constexpr size_t kSequentialBatchBytes = 1 * kMiB;
constexpr size_t kAppendBatchBytes = 4 * kMiB;
constexpr size_t kMaxBufferedWriteCount = 4096;

}  // namespace

FileReference WriteQueue::GetReference() const {
  FileReference reference = file_;
  reference.lock_session_id = lock_session_id_;
  return reference;
}

absl::Status WriteQueue::Write(uint64_t failure_count, std::optional<uint64_t> offset,
                               WriteAtOptions options, std::string_view bytes) {
  const BlockingLock lock(mutex_);
  if (offset != next_offset_ || options.expects_no_data != run_options_.expects_no_data)
    DrainLocked();
  RETURN_IF_ERROR(GetFailureSince(failure_count));
  has_run_ = has_recent_write_ = true;
  run_options_ = options;
  sizes_.AddPendingWrite(file_.file_id, offset, bytes.size());
  if (offset) {
    if (!writer_) writer_ = client_.OpenWriterAt(GetReference(), *offset, options);
    next_offset_ = *offset + bytes.size();
  }
  buffered_writes_.push_back(Buffer::CopyFrom(bytes));
  buffered_bytes_ += bytes.size();
  if (buffered_bytes_ >= (offset ? kSequentialBatchBytes : kAppendBatchBytes) ||
      buffered_writes_.size() >= kMaxBufferedWriteCount) {
    SubmitBuffer();
  }
  return GetFailureSince(failure_count);
}

absl::Status WriteQueue::Flush(uint64_t failure_count) {
  const BlockingLock lock(mutex_);
  DrainLocked();
  return GetFailureSince(failure_count);
}

void WriteQueue::Drain() {
  const BlockingLock lock(mutex_);
  DrainLocked();
}

void WriteQueue::WriteBack() {
  const BlockingLock lock(mutex_);
  if (std::exchange(has_recent_write_, false)) {
    SubmitBuffer();
  } else {
    DrainLocked();
  }
}

void WriteQueue::DrainLocked() {
  SubmitBuffer();
  // Close() also returns the error of `pending_write_`.
  if (writer_) RecordResult(WaitForResult(writer_->Close()).status());
  EndRun();
}

void WriteQueue::EndRun() {
  writer_.reset();
  pending_write_.reset();
  next_offset_.reset();
  if (!std::exchange(has_run_, false)) return;
  sizes_.CompleteWrites(
      file_.file_id,
      delegation_ != nullptr
          ? delegation_->GetLatestState()
          : GetContentState(WaitForResult(client_.GetFileInfo(file_)).value_or(FileInfo())));
}

void WriteQueue::SubmitBuffer() {
  if (buffered_bytes_ == 0) return;
  Buffer data = Buffer::Concatenate(buffered_writes_);
  buffered_writes_.clear();
  buffered_bytes_ = 0;
  if (!writer_) {
    sizes_.RecordSubmission(file_.file_id);
    RecordResult(WaitForResult(client_.AppendRecord(GetReference(), std::move(data))).status());
    EndRun();
  } else if (auto previous_write = std::exchange(pending_write_, writer_->Write(std::move(data)))) {
    RecordResult(WaitForResult(*std::move(previous_write)));
  }
}

void WriteQueue::RecordResult(const absl::Status& status) {
  if (status.ok()) return;
  spdlog::error("write failed: file_id={} error={}", file_.file_id, status.ToString());
  ++failure_count_;
  last_failure_ = status;
  EndRun();
}

absl::Status WriteQueue::GetFailureSince(uint64_t failure_count) const {
  return failure_count == failure_count_ ? absl::OkStatus() : last_failure_;
}

}  // namespace rackfs
