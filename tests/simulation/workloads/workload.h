#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include <absl/status/status.h>

#include "client/client_core.h"
#include "runtime/simulated/event_queue.h"
#include "simulation/harness/fault_record.h"
#include "simulation/harness/file_content.h"

namespace rackfs {

enum class Outcome { kApplied, kNoEffect, kUnknown };

struct OperationCounts {
  uint64_t acknowledged = 0;
  uint64_t refused = 0;
  uint64_t outcome_unknown = 0;
  uint64_t successful_reads = 0;
  uint64_t failed_reads = 0;
};

// What the workloads of one simulation share.
class WorkloadContext {
 public:
  // `on_acknowledgement` runs at the instant of each acknowledged mutation. `faults` must outlive
  // the context.
  WorkloadContext(EventQueue& events, const FaultRecord& faults, uint64_t max_data_bytes,
                  std::function<void()> on_acknowledgement);

  TimePoint GetTime() const { return events_.GetTime(); }
  SeededRandom& GetRandom() { return events_.GetRandom(); }
  const DataPool& GetPool() const { return pool_; }
  uint64_t GetMaxDataBytes() const { return max_data_bytes_; }
  const OperationCounts& GetCounts() const { return counts_; }

  // While this is false, which is the default, every failed operation is a violation.
  void SetFailuresAllowed(bool are_allowed) { are_failures_allowed_ = are_allowed; }

  // True for a retryable error, and for a lack of space after a disk has been filled.
  bool IsExpectedRefusal(const absl::Status& status) const;

  // Count the result of an operation, and report an error that the injected faults cannot cause.
  Outcome RecordMutation(const absl::Status& status, const std::string& description);
  void RecordRead(const absl::Status& status, const std::string& description);

  // Keeps the first violation. Ignores OK.
  void ReportViolation(const absl::Status& status);
  const absl::Status& GetViolation() const { return violation_; }

 private:
  EventQueue& events_;
  const FaultRecord& faults_;
  DataPool pool_;
  uint64_t max_data_bytes_;
  std::function<void()> on_acknowledgement_;
  OperationCounts counts_;
  bool are_failures_allowed_ = false;
  absl::Status violation_;
};

// A family of operations with the check of their results. It keeps its files in one directory.
//
// Lifetime: its context must outlive it, and it must outlive the processes that run its methods.
class Workload {
 public:
  virtual ~Workload() = default;

  // Creates the directory and the initial files. Runs before any fault.
  virtual Task<absl::Status> CreateFiles(ClientCore& client) = 0;

  // Runs and checks one random operation. Calls are concurrent, and the process of `client` may be
  // killed during a call.
  virtual Task<> RunOperation(ClientCore& client) = 0;

  // Checks the final state of the files, after the faults and all other calls have ended.
  virtual Task<absl::Status> VerifyFiles(ClientCore& client) = 0;
};

// Concurrent operations of all kinds on a few shared names, checked for linearizability.
std::unique_ptr<Workload> CreateNamespaceWorkload(WorkloadContext& context);

// Operations of all kinds, one at a time, each compared with the FileModel. It uses the directory
// of the namespace workload.
std::unique_ptr<Workload> CreateSequentialWorkload(WorkloadContext& context);

// Record appends of at most `max_record_bytes` to `file_count` shared files, and reads of records.
std::unique_ptr<Workload> CreateRecordWorkload(WorkloadContext& context, size_t file_count,
                                               uint64_t max_record_bytes);

// Creations of distinct small files, each read back at once. Concurrent ones share frames and
// batches.
// They exhaust the quota of the existing team kSmallFileTeam.
inline constexpr char kSmallFileTeam[] = "small";
std::unique_ptr<Workload> CreateSmallFileWorkload(WorkloadContext& context);

// Streaming appends by one writer for each file, and concurrent reads of the growing files.
std::unique_ptr<Workload> CreateAppendWorkload(WorkloadContext& context);

// Streams that create, append to and overwrite a few files of several chunks, with snapshots and
// whole reads.
std::unique_ptr<Workload> CreateWideFileWorkload(WorkloadContext& context);

// Uploads and downloads of a few shared paths with random thresholds, which are paused, stopped,
// aborted and repeated concurrently while their sources change.
std::unique_ptr<Workload> CreateTransferWorkload(WorkloadContext& context);

// Immutable files that are written, copied, read and removed while the storage classes of their
// directories change. In half of the runs, the files of the other workloads are cold too.
std::unique_ptr<Workload> CreateStorageClassWorkload(WorkloadContext& context);

}  // namespace rackfs
