#include "cli/bench/overload_client.h"

#include <random>

#include "client/retry.h"
#include "common/constants.h"
#include "common/status.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

constexpr uint64_t kTransferBytes = 256 * kKiB;

constexpr Duration kRefusalDelay = 10ms;

// Further arrivals of an open loop wait, and the wait counts as latency.
constexpr size_t kMaxPendingOperations = 1 << 18;

// Lets replies be processed while the arrivals are behind their schedule.
constexpr uint64_t kArrivalsPerYield = 64;

}  // namespace

OverloadClient::OverloadClient(const ClientConfig& config, std::string path, Buffer content,
                               OverloadOperation operation, std::stop_token stop_token)
    : path_(std::move(path)),
      operation_(operation),
      stop_token_(std::move(stop_token)),
      content_(std::move(content)),
      client_(GetRuntime(), config) {}

Task<> OverloadClient::RunClosedLoop(const std::function<uint64_t()>& get_queue_depth,
                                     TimePoint end_time) {
  TaskGroup group(GetRuntime());
  while (status_.ok() && GetRuntime().GetTime() < end_time && !stop_token_.stop_requested()) {
    group.Spawn(RecordOperationWithBackoff());
    co_await group.WaitForCapacity(get_queue_depth());
  }
  co_await group.Join();
}

Task<> OverloadClient::RunOpenLoop(std::vector<ArrivalInterval> intervals,
                                   const std::atomic<double>& capacity) {
  Runtime& runtime = GetRuntime();
  std::mt19937_64 random(std::random_device{}());
  TaskGroup group(runtime);
  TimePoint time = runtime.GetTime();
  uint64_t arrival_count = 0;
  for (const ArrivalInterval& interval : intervals) {
    std::exponential_distribution<double> gap;
    while (interval.capacity_multiple > 0 && !stop_token_.stop_requested() &&
           (time += FromSeconds(gap(random) / (interval.capacity_multiple * capacity))) <
               interval.end_time) {
      if (time > runtime.GetTime()) co_await runtime.SleepUntil(time);
      if (++arrival_count % kArrivalsPerYield == 0) co_await runtime.Yield();
      co_await group.WaitForCapacity(kMaxPendingOperations);
      group.Spawn(RecordOperation(time));
    }
    time = interval.end_time;
  }
  co_await group.Join();
}

Task<> OverloadClient::RecordOperationWithBackoff() {
  co_await RecordOperation(GetRuntime().GetTime());
  // A local refusal does not suspend.
  if (records_.back().result == OperationRecord::Result::kRefusal)
    co_await GetRuntime().Sleep(kRefusalDelay);
}

Task<> OverloadClient::RecordOperation(TimePoint start_time) {
  using enum OperationRecord::Result;
  const absl::Status status = co_await RunOperation();
  OperationRecord::Result result = kSuccess;
  if (IsOverloaded(status) && IsRetryable(status)) {
    result = kRefusal;
  } else if (!status.ok()) {
    result = kFailure;
    status_.Update(status);
  } else {
    ++success_count_;
  }
  records_.push_back({start_time, GetRuntime().GetTime(), result});
}

Task<absl::Status> OverloadClient::RunOperation() {
  if (operation_ == OverloadOperation::kStat) {
    co_return (co_await client_.GetFileInfo(path_)).status();
  }
  if (operation_ == OverloadOperation::kUpdate) {
    co_return (co_await client_.UpdateFile(path_, {.set_attributes = {{"key", "value"}}})).status();
  }
  const uint64_t offset =
      GetRuntime().GetRandomBelow(content_.size() / kTransferBytes) * kTransferBytes;
  const Buffer expected = content_.Slice(offset, kTransferBytes);
  if (operation_ == OverloadOperation::kWrite) {
    co_return (co_await client_.WriteAt(path_, offset, expected)).status();
  }
  CO_ASSIGN_OR_RETURN(const Buffer data,
                      co_await client_.ReadFile(path_, {offset, kTransferBytes}));
  if (data.GetView() == expected.GetView()) co_return absl::OkStatus();
  co_return absl::DataLossError(absl::StrFormat("wrong bytes: path=%s offset=%d", path_, offset));
}

}  // namespace rackfs
