#include "fuse/write_queue.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "common/constants.h"
#include "common/status.h"
#include "fuse/posix_mapping.h"

namespace rackfs {
namespace {

constexpr size_t kSequentialBatchBytes = 1 * kMiB;
// For all runs together. A record append waits for its acknowledgement, so its batch has this size.
constexpr size_t kMaxBufferedBytes = 4 * kMiB;
constexpr size_t kMaxBufferedWriteCount = 4096;
// Each run can occupy an open chunk.
constexpr size_t kMaxRunCount = 32;
// The client's loop takes no write while it sends a burst. Pending writes are outside its memory
// budget, so a run gets a further one only for each kRunBytesPerPendingWrite of its length.
constexpr uint64_t kMaxPendingWriteCount = 8;
constexpr uint64_t kRunBytesPerPendingWrite = 16 * kMiB;

}  // namespace

bool WriteQueue::Run::IsContinuedBy(std::optional<uint64_t> offset,
                                    WriteAtOptions write_options) const {
  if (!writer) return !offset;
  return offset == end_offset && write_options.expects_no_data == options.expects_no_data;
}

bool WriteQueue::Run::HasConflict(std::optional<uint64_t> offset, uint64_t length,
                                  WriteAtOptions write_options) const {
  if (!writer || !offset) return true;
  // `expects_no_data` checks the file size, which adjacent and higher ranges can change.
  return (options.expects_no_data || *offset <= end_offset) &&
         (write_options.expects_no_data || start_offset <= *offset + length);
}

Buffer WriteQueue::Run::TakeBuffer() {
  buffered_bytes = 0;
  return Buffer::Concatenate(std::exchange(buffered_writes, {}));
}

absl::Status WriteQueue::Run::WaitForPendingWrites(size_t max_count) {
  while (pending_writes.size() > max_count) {
    Future<absl::Status> oldest_write = std::move(pending_writes.front().result);
    pending_writes.pop_front();
    RETURN_IF_ERROR(WaitForResult(std::move(oldest_write)));
  }
  return absl::OkStatus();
}

FileReference WriteQueue::GetReference() const {
  FileReference reference = file_;
  reference.lock_session_id = lock_session_id_;
  return reference;
}

absl::Status WriteQueue::Write(uint64_t failure_count, std::optional<uint64_t> offset,
                               WriteAtOptions options, Buffer bytes) {
  const BlockingLock lock(mutex_);
  RETURN_IF_ERROR(GetFailureSince(failure_count));
  may_have_runs_ = true;
  const bool is_mapped = write_through_.IsEnabled();
  RecordResult(AddWrite(offset, options, std::move(bytes), is_mapped));
  if (is_mapped) DrainLocked();
  RecordResult(EnforceBudget());
  return GetFailureSince(failure_count);
}

absl::StatusOr<bool> WriteQueue::TryFillHole(uint64_t failure_count, uint64_t offset,
                                             Buffer bytes) {
  const BlockingLock lock(mutex_);
  DrainLocked();
  RETURN_IF_ERROR(GetFailureSince(failure_count));
  absl::Status status = AddWrite(offset, {.expects_no_data = true}, std::move(bytes),
                                 /*is_mapped=*/write_through_.IsEnabled());
  if (status.ok()) status = CompleteRuns([](const Run& /*run*/) { return true; });
  if (GetReason(status) == ErrorReason::kFileChanged) {
    runs_.clear();
    ReportCompletion();
    return false;
  }
  RecordResult(status);
  RETURN_IF_ERROR(status);
  return true;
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

void WriteQueue::WriteBack(bool ends_all_runs) {
  const BlockingLock lock(mutex_);
  RecordResult(
      CompleteRuns([=](const Run& run) { return ends_all_runs || !run.has_recent_write; }));
  RecordResult(SubmitBuffers());
  for (Run& run : runs_) run.has_recent_write = false;
  may_have_runs_ = !runs_.empty();
}

void WriteQueue::DrainLocked() {
  RecordResult(CompleteRuns([](const Run& /*run*/) { return true; }));
}

absl::Status WriteQueue::AddWrite(std::optional<uint64_t> offset, WriteAtOptions options,
                                  Buffer bytes, bool is_mapped) {
  const auto is_continued = [&](const Run& run) { return run.IsContinuedBy(offset, options); };
  RETURN_IF_ERROR(CompleteRuns([&](const Run& run) {
    return !is_continued(run) && run.HasConflict(offset, bytes.size(), options);
  }));
  if (const auto position = std::ranges::find_if(runs_, is_continued); position != runs_.end()) {
    runs_.splice(runs_.end(), runs_, position);
  } else {
    if (runs_.size() == kMaxRunCount) {
      const Run* const oldest = &runs_.front();
      RETURN_IF_ERROR(CompleteRuns([oldest](const Run& run) { return &run == oldest; }));
    }
    Run new_run = {.start_offset = offset.value_or(0), .options = options};
    if (offset) {
      new_run.writer = client_.OpenWriterAt(GetReference(), *offset, options);
    }
    runs_.push_back(std::move(new_run));
  }

  Run& run = runs_.back();
  // The kernel's size must not include bytes that a read of pages would miss.
  if (!is_mapped) sizes_.AddPendingWrite(file_.file_id, offset, bytes.size());
  if (offset) run.end_offset = *offset + bytes.size();
  run.has_recent_write = true;
  run.buffered_bytes += bytes.size();
  run.buffered_writes.push_back(std::move(bytes));
  if (run.writer && run.buffered_bytes >= kSequentialBatchBytes) return SubmitBuffer(run);

  size_t byte_count = 0;
  size_t write_count = 0;
  for (const Run& buffered_run : runs_) {
    byte_count += buffered_run.buffered_bytes;
    write_count += buffered_run.buffered_writes.size();
  }
  const bool is_full = byte_count >= kMaxBufferedBytes || write_count >= kMaxBufferedWriteCount;
  return is_full ? SubmitBuffers() : absl::OkStatus();
}

// One run at a time, so that small runs reuse one chunk.
absl::Status WriteQueue::CompleteRuns(absl::FunctionRef<bool(const Run&)> is_selected) {
  for (auto position = runs_.begin(); position != runs_.end();) {
    Run& run = *position;
    if (!is_selected(run)) {
      ++position;
      continue;
    }
    RETURN_IF_ERROR(SubmitBuffer(run));
    // Close() also returns the error of `pending_writes`.
    if (run.writer) RETURN_IF_ERROR(WaitForResult(run.writer->Close()).status());
    position = runs_.erase(position);
    ReportCompletion();
  }
  return absl::OkStatus();
}

absl::Status WriteQueue::SubmitBuffers() {
  for (Run& run : runs_) RETURN_IF_ERROR(SubmitBuffer(run));
  return CompleteRuns([](const Run& run) { return !run.writer; });
}

absl::Status WriteQueue::SubmitBuffer(Run& run) {
  if (run.buffered_bytes == 0) return absl::OkStatus();
  if (!run.writer) {
    sizes_.RecordSubmission(file_.file_id);
    return WaitForResult(client_.AppendRecord(GetReference(), run.TakeBuffer())).status();
  }
  const size_t byte_count = run.buffered_bytes;
  run.has_submitted_write = true;
  run.pending_writes.push_back({run.writer->Write(run.TakeBuffer()), byte_count});
  return run.WaitForPendingWrites(std::min(
      kMaxPendingWriteCount, 1 + (run.end_offset - run.start_offset) / kRunBytesPerPendingWrite));
}

// Waiting for the bytes of other files instead could deadlock with their locks.
absl::Status WriteQueue::EnforceBudget() {
  if (!budget_.IsExceeded()) return absl::OkStatus();
  RETURN_IF_ERROR(SubmitBuffers());
  for (Run& run : runs_) RETURN_IF_ERROR(run.WaitForPendingWrites(/*max_count=*/0));
  return absl::OkStatus();
}

void WriteQueue::UpdateCharge() {
  uint64_t byte_count = 0;
  for (const Run& run : runs_) {
    byte_count += run.buffered_bytes;
    for (const PendingWrite& write : run.pending_writes) byte_count += write.byte_count;
  }
  budget_.ReplaceCharge(std::exchange(charged_bytes_, byte_count), byte_count);
}

void WriteQueue::RecordResult(const absl::Status& status) {
  UpdateCharge();
  if (status.ok()) return;
  spdlog::error("write failed: file_id={} error={}", file_.file_id, status.ToString());
  RecordFailure(status);
  // A commit that stayed in flight could replace the bytes of a later write.
  std::vector<Future<absl::StatusOr<FileInfo>>> results;
  for (const Run& run : runs_) {
    if (run.writer && run.has_submitted_write) results.push_back(run.writer->Close());
  }
  for (auto& result : results) WaitForResult(std::move(result)).IgnoreError();
  runs_.clear();
  UpdateCharge();
  ReportCompletion();
}

void WriteQueue::ReportCompletion() {
  uint64_t pending_end = 0;
  for (const Run& run : runs_) pending_end = std::max(pending_end, run.end_offset);
  sizes_.CompleteWrites(file_.file_id, delegation_->GetLatestState(), pending_end);
}

void WriteQueue::RecordFailure(const absl::Status& status) {
  const MutexLock lock(failure_mutex_);
  ++failure_count_;
  last_failure_ = status;
}

absl::Status WriteQueue::GetFailureSince(uint64_t failure_count) const {
  const MutexLock lock(failure_mutex_);
  return failure_count == failure_count_ ? absl::OkStatus() : last_failure_;
}

}  // namespace rackfs
