#include "client/read/hedged_read.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <span>
#include <utility>

#include "client/masters/attempt_set.h"
#include "client/read/replica_errors.h"

namespace rackfs {
namespace {

// Without a hedge token, or for a third attempt, a read waits at least this long.
constexpr Duration kMinFailoverDelay = 500ms;
constexpr int kFailoverDelayFactor = 4;
// Link hedges can start sooner, because ReadHealth limits their number.
constexpr int kLinkHedgeDelayFactor = 2;
// However slow reads are, the next replica is tried within this fraction of the client's timeout.
constexpr int kFailoverTimeoutDivisor = 4;
// A hedge has found a faster path if it needs this fraction of the time that its read had waited.
constexpr int kUsefulHedgeDivisor = 4;
constexpr Duration kLinkHedgeRetryDelay = 50ms;

using AttemptResult = absl::StatusOr<VerifiedRange>;

// Follows ReadHealth::TryStartLinkHedge().
Task<AttemptResult> RunLinkHedge(ClientContext& context, Task<AttemptResult> attempt,
                                 Duration expected_latency) {
  const TimePoint start_time = context.runtime.GetTime();
  AttemptResult result = co_await attempt;
  context.read_health.FinishLinkHedge(result.ok() ? context.runtime.GetTime() - start_time : 0s,
                                      expected_latency);
  co_return result;
}

class HedgedRead {
 public:
  HedgedRead(ClientContext& context, ReplicaRead read, std::vector<size_t> order)
      : context_(context),
        read_(std::move(read)),
        order_(std::move(order)),
        attempts_(context.runtime),
        start_time_(context.runtime.GetTime()) {}

  Task<absl::StatusOr<HedgedReadResult>> RunAttempts(const bool& is_cancelled) {
    ReplicaErrors errors;
    const auto is_answered = std::make_shared<bool>();
    read_.is_answered = is_answered;
    if (!order_.empty()) StartNextAttempt();
    while (attempts_.GetPendingCount() > 0) {
      auto completion = co_await attempts_.WaitForCompletion(GetHedgeTime());
      if (!completion) {
        if (is_cancelled) co_return absl::CancelledError("the read was cancelled");
        // The estimate can have grown during the wait.
        if (context_.runtime.GetTime() >= GetHedgeTime()) TryStartHedge();
        continue;
      }
      auto& [index, result] = *completion;
      *is_answered = result.ok();
      if (result.ok()) co_return HedgedReadResult{*std::move(result), index};
      const absl::Status& error = result.status();
      if (read_.accepts_redirect && IsRedirect(error)) co_return error;
      errors.AddError(read_.extent->replicas(index), error);
      if (absl::IsUnavailable(error) && !IsOverloaded(error)) unreachable_indexes_.push_back(index);
      if (started_count_ < order_.size()) StartNextAttempt();
    }
    co_return errors.MergeErrors();
  }

 private:
  TimePoint GetHedgeTime() const {
    if ((started_count_ == order_.size() && unreachable_indexes_.empty()) ||
        context_.runtime.GetTime() >= read_.deadline) {
      return kNoDeadline;
    }
    Duration delay = context_.read_health.GetHedgeDelay(read_.chunk_range.length);
    if (!is_first_delay_) {
      delay = std::max(kMinFailoverDelay,
                       (IsWaitingForLink() ? kLinkHedgeDelayFactor : kFailoverDelayFactor) * delay);
    }
    return delay_start_time_ + std::min(delay, context_.config.timeout / kFailoverTimeoutDivisor);
  }

  bool IsWaitingForLink() const {
    return std::ranges::any_of(order_, [this](size_t index) {
      return attempts_.IsPending(index) &&
             context_.rpc.IsReceivingPayloads(read_.extent->replicas(index).address(),
                                              lanes_.at(index));
    });
  }

  void TryStartHedge() {
    const bool needs_token = std::exchange(is_first_delay_, false);
    const bool is_link_hedge = IsWaitingForLink();
    if (needs_token && (is_link_hedge || !context_.hedge_budget.TryConsumeToken())) return;
    if (is_link_hedge && !context_.read_health.TryStartLinkHedge()) {
      delay_start_time_ += context_.runtime.AddJitter(kLinkHedgeRetryDelay);
      return;
    }
    if (started_count_ == order_.size()) {
      std::ranges::copy(std::exchange(unreachable_indexes_, {}), std::back_inserter(order_));
    }
    StartNextAttempt(is_link_hedge);
  }

  void StartNextAttempt(bool is_link_hedge = false) {
    ReadHealth& health = context_.read_health;
    const bool is_retry = started_count_ > 0;
    // The reads that leave a replica together would otherwise all choose the same one.
    if (is_retry && started_count_ + 1 < order_.size()) {
      const std::vector<size_t> ranking = health.RankReplicas(read_.extent->replicas(), 0);
      const auto remaining = std::span(order_).subspan(started_count_);
      std::iter_swap(remaining.begin(), std::ranges::min_element(remaining, {}, [&](size_t index) {
                       return std::ranges::find(ranking, index);
                     }));
    }
    const size_t index = order_[started_count_++];
    const DiskId disk_id = read_.extent->replicas(index).disk_id();
    delay_start_time_ = context_.runtime.GetTime();
    read_.bypasses_queue = is_retry && health.GetPendingCount(disk_id) > 0;
    lanes_[index] = read_.GetLane();
    health.RecordStart(disk_id);
    Task<AttemptResult> attempt = ReadReplica(context_, read_, index);
    attempts_.StartAttempt(
        index, is_link_hedge ? RunLinkHedge(context_, std::move(attempt),
                                            (delay_start_time_ - start_time_) / kUsefulHedgeDivisor)
                             : std::move(attempt));
  }

  ClientContext& context_;
  ReplicaRead read_;
  std::vector<size_t> order_;
  size_t started_count_ = 0;
  // Of the latest attempt on each replica.
  std::map<size_t, uint32_t> lanes_;
  // These are tried again if another attempt stays pending.
  std::vector<size_t> unreachable_indexes_;
  AttemptSet<AttemptResult> attempts_;
  const TimePoint start_time_;
  TimePoint delay_start_time_;
  // An early hedge of a stream would only lengthen the queues of busy disks.
  bool is_first_delay_ = !read_.is_continuation || !context_.read_health.PrefersLargeReads();
};

}  // namespace

Task<absl::StatusOr<HedgedReadResult>> ReadWithHedges(ClientContext& context, ReplicaRead read,
                                                      std::vector<size_t> order,
                                                      const bool& is_cancelled) {
  CacheReader& cache_reader = context.cache_reader;
  // A crowd moves on to the next chunk together. A new request for another chunk is unrelated.
  const bool expects_cache_hit =
      cache_reader.IsPopular(read.file_id) &&
      (read.is_continuation || cache_reader.HasRoute(read.extent->extent().chunk_id()));
  if (!expects_cache_hit || order.empty()) {
    read.accepts_redirect = cache_reader.AcceptsRedirects();
    HedgedRead hedged_read(context, read, order);
    absl::StatusOr<HedgedReadResult> result = co_await hedged_read.RunAttempts(is_cancelled);
    if (!IsRedirect(result.status())) co_return result;
  }
  absl::StatusOr<VerifiedRange> range = co_await cache_reader.ReadPrefix(
      {read.file_id, read.extent, read.chunk_range, read.deadline});
  if (range.ok()) co_return HedgedReadResult{*std::move(range), order.front()};
  // The replicas could not take the load of the cache servers.
  if (IsOverloaded(range.status()) || absl::IsDeadlineExceeded(range.status())) {
    co_return MakeOverloadedError(std::string(range.status().message()), /*retry_delay=*/0s);
  }
  read.accepts_redirect = false;
  HedgedRead hedged_read(context, std::move(read), std::move(order));
  co_return co_await hedged_read.RunAttempts(is_cancelled);
}

}  // namespace rackfs
