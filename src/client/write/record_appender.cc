#include "client/write/record_appender.h"

#include <algorithm>

#include "client/proto_conversion.h"
#include "client/write/write_pipeline.h"

namespace rackfs {
namespace {

// With several batches in flight, the data of one overlaps with the commit of another.
constexpr size_t kBaseWorkerCount = 3;
// If even the newest batch has taken this long, a record starts another instead of waiting.
constexpr Duration kSlowBatchTime = 20ms;
constexpr size_t kMaxWorkerCount = 8;
// A larger record is a batch by itself.
constexpr uint64_t kMaxBatchBytes = 8 * kMiB;
constexpr size_t kMaxQueuedRecordCount = 1 << 16;

}  // namespace

Task<absl::StatusOr<uint64_t>> RecordAppender::AppendRecord(FileReference file, Buffer record) {
  Queue& queue = queues_[file];
  if (queue.records.size() >= kMaxQueuedRecordCount) {
    co_return MakeOverloadedError(
        absl::StrFormat("too many queued records: limit=%d", kMaxQueuedRecordCount), 0s);
  }
  const Promise<absl::StatusOr<uint64_t>> offset(context_.runtime);
  queue.records.push_back({std::move(record), context_.GetDeadline(), offset});
  const TimePoint now = context_.runtime.GetTime();
  if (queue.worker_count <
      (now - queue.batch_start_time < kSlowBatchTime ? kBaseWorkerCount : kMaxWorkerCount)) {
    queue.batch_start_time = now;
    ++queue.worker_count;
    context_.runtime.Spawn(RunWorker(std::move(file)));
  }
  co_return *co_await offset.TakeValue();
}

Task<> RecordAppender::RunWorker(FileReference file) {
  Queue& queue = queues_.at(file);
  std::deque<Record>& records = queue.records;
  while (!records.empty()) {
    std::vector<Record> batch;
    uint64_t batch_bytes = 0;
    while (!records.empty() &&
           (batch.empty() || batch_bytes + records.front().data.size() <= kMaxBatchBytes)) {
      batch_bytes += records.front().data.size();
      batch.push_back(std::move(records.front()));
      records.pop_front();
    }
    queue.batch_start_time = context_.runtime.GetTime();
    const absl::Status status = co_await WriteBatch(file, std::move(batch));
    if (status.ok()) continue;
    // The records that have waited for most of the failed batch would wait for the timeout again.
    const TimePoint expiry = context_.runtime.GetTime() + context_.config.timeout / 2;
    for (; !records.empty() && records.front().deadline < expiry; records.pop_front()) {
      records.front().offset.SetValue(absl::UnavailableError(
          absl::StrFormat("an earlier record append failed: %s", status.message())));
    }
  }
  if (--queue.worker_count == 0) queues_.erase(file);
}

Task<absl::Status> RecordAppender::WriteBatch(FileReference file, std::vector<Record> batch) {
  std::span<Record> remaining = batch;
  size_t record_count = remaining.size();
  while (!remaining.empty()) {
    record_count = std::min(record_count, remaining.size());
    const absl::Status status = co_await CommitRecords(file, remaining.first(record_count));
    if (status.ok()) {
      remaining = remaining.subspan(record_count);
    } else if (record_count > 1 && GetReason(status) == ErrorReason::kQuotaExceeded) {
      // In ascending order of size, the refusal of a single record applies to all that follow it.
      std::ranges::sort(remaining, {}, [](const Record& record) { return record.data.size(); });
      record_count /= 2;
    } else {
      for (const Record& record : remaining) record.offset.SetValue(status);
      co_return status;
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> RecordAppender::CommitRecords(FileReference file,
                                                 std::span<const Record> records) {
  std::vector<Buffer> parts;
  parts.reserve(records.size());
  for (const Record& record : records) parts.push_back(record.data);
  proto::Commit commit;
  *commit.mutable_file() = EncodeFileReference(file);
  commit.mutable_record_append();
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await WriteAtomically(context_, std::move(parts), std::move(commit)));
  uint64_t offset = response.offset();
  for (const Record& record : records) {
    record.offset.SetValue(offset);
    offset += record.data.size();
  }
  co_return absl::OkStatus();
}

}  // namespace rackfs
