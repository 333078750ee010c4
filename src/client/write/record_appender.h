#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <span>

#include "client/client_context.h"
#include "rackfs/types.h"

namespace rackfs {

// Batches concurrent record appends to the same file, so that they share frames and commits.
//
// Thread ownership: belongs to the runtime. Lifetime: must outlive Runtime::Shutdown().
class RecordAppender {
 public:
  explicit RecordAppender(ClientContext& context) : context_(context) {}

  // Returns the offset of `record`, which has 1 to kMaxAtomicWriteBytes bytes.
  Task<absl::StatusOr<uint64_t>> AppendRecord(FileReference file, Buffer record);

 private:
  struct Record {
    Buffer data;
    TimePoint deadline;
    Promise<absl::StatusOr<uint64_t>> offset;
  };
  struct Queue {
    std::deque<Record> records;
    size_t worker_count = 0;
    TimePoint batch_start_time;
  };

  Task<> RunWorker(FileReference file);
  // Sets the result of each record. After a quota refusal, appends as many of them as fit.
  Task<absl::Status> WriteBatch(FileReference file, std::vector<Record> batch);
  // Appends `records`, which must outlive the task, with one commit. Sets their results only on OK.
  Task<absl::Status> CommitRecords(FileReference file, std::span<const Record> records);

  ClientContext& context_;
  // An entry exists while it has workers.
  std::map<FileReference, Queue> queues_;
};

}  // namespace rackfs
