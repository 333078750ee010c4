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
// However slow reads are, the next replica is tried within this fraction of the client's timeout.
constexpr int kFailoverTimeoutDivisor = 4;

using AttemptResult = absl::StatusOr<VerifiedRange>;

class HedgedRead {
 public:
  HedgedRead(ClientContext& context, ReplicaRead read, std::vector<size_t> order)
      : context_(context),
        read_(std::move(read)),
        order_(std::move(order)),
        attempts_(context.runtime) {}

  Task<absl::StatusOr<HedgedReadResult>> RunAttempts(const bool& is_cancelled) {
    ReplicaErrors errors;
    const auto is_answered = std::make_shared<bool>();
    read_.is_answered = is_answered;
    if (!order_.empty()) StartNextAttempt();
    while (attempts_.GetPendingCount() > 0) {
      const TimePoint now = context_.runtime.GetTime();
      const TimePoint check_time = std::max(delay_start_time_ + SourceMonitor::kLateLatency,
                                            now + SourceMonitor::kCheckInterval);
      const TimePoint hedge_time = GetHedgeTime();
      auto completion = co_await attempts_.WaitForCompletion(
          hedge_time > now ? std::min(hedge_time, check_time) : check_time);
      if (!completion) {
        if (is_cancelled) co_return absl::CancelledError("the read was cancelled");
        const bool leaves_source = ShouldLeaveSource();
        if (leaves_source && read_.can_decode)
          co_return MakeSlowSourceError(GetFetchSource(*read_.extent, order_.front()));
        if (leaves_source || TryAcquireHedge()) StartHedge();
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
      delay = std::max(kMinFailoverDelay, kFailoverDelayFactor * delay);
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

  bool ShouldLeaveSource() {
    const size_t index = order_[started_count_ - 1];
    SourceMonitor& monitor = context_.source_monitor;
    const bool has_other_source =
        read_.can_decode || !unreachable_indexes_.empty() ||
        std::ranges::any_of(std::span(order_).subspan(started_count_), [&](size_t other_index) {
          return !monitor.IsSlow(GetFetchSource(*read_.extent, other_index));
        });
    return has_other_source && attempts_.IsPending(index) &&
           context_.runtime.GetTime() < read_.deadline &&
           context_.runtime.GetTime() >= delay_start_time_ + SourceMonitor::kLateLatency &&
           monitor.ShouldLeave(
               GetFetchSource(*read_.extent, index),
               {.kind = Alternative::Kind::kOtherSource,
                .has_equal_cost = !read_.can_decode && read_.extent->decoder_count() == 0,
                .needs_decoding = read_.can_decode});
  }

  // A read whose connection is busy receiving may be limited by the link of this client, where a
  // hedge only adds load. It is left to the SourceMonitor.
  bool TryAcquireHedge() {
    if (context_.runtime.GetTime() < GetHedgeTime()) return false;
    const bool needs_token = std::exchange(is_first_delay_, false);
    return !IsWaitingForLink() && (!needs_token || context_.hedge_budget.TryConsumeToken());
  }

  void StartHedge() {
    if (started_count_ == order_.size()) {
      std::ranges::copy(std::exchange(unreachable_indexes_, {}), std::back_inserter(order_));
    }
    StartNextAttempt();
  }

  void StartNextAttempt() {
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
    attempts_.StartAttempt(index, ReadReplica(context_, read_, index));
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
