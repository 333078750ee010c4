#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "runtime/linux/linux_runtime.h"

namespace rackfs {

enum class OverloadOperation : uint8_t { kStat, kUpdate, kRead, kWrite };

inline bool TransfersData(OverloadOperation operation) {
  return operation == OverloadOperation::kRead || operation == OverloadOperation::kWrite;
}

struct OperationRecord {
  enum class Result : uint8_t { kSuccess, kRefusal, kFailure };

  // The scheduled arrival in an open loop.
  TimePoint start_time;
  TimePoint end_time;
  Result result;
};

// The Poisson arrivals that follow the previous interval. The rate may be zero.
struct ArrivalInterval {
  TimePoint end_time;
  double capacity_multiple;
};

// A client with its own thread, which repeats one operation of the client library on one file.
//
// Thread ownership: start each task on GetRuntime(), and call the rest only while none is running.
class OverloadClient {
 public:
  // The file at `path` holds `content`.
  OverloadClient(const ClientConfig& config, std::string path, Buffer content,
                 OverloadOperation operation, std::stop_token stop_token);
  ~OverloadClient() { thread_.Stop(); }

  Runtime& GetRuntime() { return thread_.GetRuntime(); }

  Task<> CloseSession() { (co_await client_.Close()).IgnoreError(); }

  // `get_queue_depth` must return a positive number, and outlive the task.
  Task<> RunClosedLoop(const std::function<uint64_t()>& get_queue_depth, TimePoint end_time);
  // `capacity` is in operations per second. It must stay positive, and outlive the task.
  Task<> RunOpenLoop(std::vector<ArrivalInterval> intervals, const std::atomic<double>& capacity);

  // Any thread may call this at any time.
  uint64_t GetSuccessCount() const { return success_count_; }

  std::deque<OperationRecord> TakeRecords() { return std::exchange(records_, {}); }

  // The first error that is not a refusal.
  const absl::Status& GetStatus() const { return status_; }

 private:
  Task<> RecordOperationWithBackoff();
  Task<> RecordOperation(TimePoint start_time);
  Task<absl::Status> RunOperation();

  RuntimeThread thread_;
  const std::string path_;
  const OverloadOperation operation_;
  const std::stop_token stop_token_;
  const Buffer content_;
  ClientCore client_;
  // The reallocation of a vector would delay the arrivals.
  std::deque<OperationRecord> records_;
  std::atomic<uint64_t> success_count_ = 0;
  absl::Status status_;
};

}  // namespace rackfs
