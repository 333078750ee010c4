#include "client/write/record_appender.h"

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
  std::vector<Buffer> parts;
  parts.reserve(batch.size());
  for (const Record& record : batch) parts.push_back(record.data);
  proto::Commit commit;
  *commit.mutable_file() = EncodeFileReference(file);
  commit.mutable_record_append();
  const auto response = co_await WriteAtomically(context_, std::move(parts), std::move(commit));
  uint64_t offset = response.ok() ? response->offset() : 0;
  for (const Record& record : batch) {
    record.offset.SetValue(response.ok() ? absl::StatusOr<uint64_t>(offset) : response.status());
    offset += record.data.size();
  }
  co_return response.status();
}

}  // namespace rackfs
