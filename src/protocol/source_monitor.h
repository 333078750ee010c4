#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "common/identifiers.h"
#include "proto/chunkserver.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace rackfs {

struct FetchSource {
  static FetchSource FromReplica(const proto::ReplicaLocation& replica) {
    return {replica.disk_id(), replica.address()};
  }
  // A decoder or a cache server. It gets the time to leave a slow source of its own.
  static FetchSource FromRelay(Address address) { return {0, std::move(address)}; }

  bool IsRelay() const { return disk_id == 0; }
  auto operator<=>(const FetchSource&) const = default;

  DiskId disk_id = 0;
  Address address;
};

template <typename Replicas>
std::vector<FetchSource> ListFetchSources(const Replicas& replicas) {
  std::vector<FetchSource> sources;
  sources.reserve(replicas.size());
  for (const proto::ReplicaLocation& replica : replicas)
    sources.push_back(FetchSource::FromReplica(replica));
  return sources;
}

// What the caller of a fetch can do instead of waiting for it.
struct Alternative {
  enum class Kind : uint8_t {
    kNone,
    // It can fail its task, which the leader repeats with other sources.
    kOtherTask,
    kOtherSource,
  };

  static Alternative UseOtherSourceIf(bool has_other_source) {
    return {has_other_source ? Kind::kOtherSource : Kind::kNone};
  }

  Kind kind = Kind::kNone;
  // The rate of the task, if the caller reads only this source and so has no other to compare.
  uint64_t expected_bytes_per_second = 0;
  // The other source costs no more than this one, so it may even replace a busy one.
  bool has_equal_cost = false;
  // The other source is a decoder, which loads several links for each byte.
  bool needs_decoding = false;
};

// The error of a fetch that was left. Its code is Unavailable.
absl::Status MakeSlowSourceError(const FetchSource& source);
bool IsSlowSourceError(const absl::Status& status);

// Measures the rate at which each source delivers to this process, and decides when to leave one.
// A source is slow if its fetches have been late for a while, the other sources are several times
// faster, and it does not report a load that explains the wait. See journal/slow-sources.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class SourceMonitor {
 public:
  static constexpr Duration kCheckInterval = 100ms;
  // A fetch that takes this long is late.
  static constexpr Duration kLateLatency = 200ms;

  // Load probes use `probe_lane`. `on_late_disk` is called for a disk whose load does not explain
  // its delay, even if the cause may be the link of this process.
  SourceMonitor(Runtime& runtime, RpcClient& rpc, uint32_t probe_lane,
                std::function<void(DiskId)> on_late_disk)
      : runtime_(runtime),
        rpc_(rpc),
        probe_lane_(probe_lane),
        on_late_disk_(std::move(on_late_disk)) {}

  // True for some time after a verdict, and for longer after each repeated one.
  bool IsSlow(const FetchSource& source) const;
  bool IsSlow(const proto::ReplicaLocation& replica) const {
    return runtime_.GetTime() < slow_until_ && IsSlow(FetchSource::FromReplica(replica));
  }

  // Excludes a verdict from an expected rate, whose cause can be the link of this process.
  bool IsSlowerThanOthers(const proto::ReplicaLocation& replica) const;

  // Returns some of the slow disks, if there are many.
  std::vector<DiskId> ListSlowDisks() const;

  // Avoids a disk that a decoder has found slow, and its server as a relay.
  void AdoptVerdict(const proto::ReplicaLocation& replica);

  // True if a fetch waits for a source that reports a high load, or one has just refused a fetch.
  bool HasBusySource() const;

  // Runs `fetch`, which requests `length` bytes of `source`, and records its rate.
  template <typename Reply>
  Task<absl::StatusOr<Reply>> MeasureFetch(FetchSource source, uint64_t length,
                                           Task<absl::StatusOr<Reply>> fetch) {
    Source& state = FindOrAddSource(source);
    const auto pending = state.pending_fetches.insert(
        state.pending_fetches.end(), {runtime_.GetTime(), state.delivered_bytes, length});
    absl::StatusOr<Reply> reply = co_await fetch;
    FinishFetch(state, pending, reply.ok() ? std::optional(GetPayloadBytes(*reply)) : std::nullopt);
    if (GetReason(reply.status()) == ErrorReason::kOverloaded)
      MarkBusy(state, /*report_latency=*/0s);
    co_return reply;
  }

  // Call every kCheckInterval during a late MeasureFetch(). If it returns true, the caller must use
  // its alternative: `source` is slow, or this one fetch is to show whether another is faster.
  bool ShouldLeave(const FetchSource& source, Alternative alternative);

  // Returns the result of `task`, which measures its fetches from `source`, or else
  // MakeSlowSourceError() once ShouldLeave(). `task` then continues, so it must own its arguments.
  template <typename Reply>
  Task<absl::StatusOr<Reply>> WaitUnlessSlow(FetchSource source, Task<absl::StatusOr<Reply>> task,
                                             Alternative alternative) {
    const auto promise = StartTask(runtime_, std::move(task));
    for (Duration delay = kLateLatency;; delay = kCheckInterval) {
      auto reply = co_await promise.TakeValue(runtime_.GetTime() + delay);
      if (reply) co_return *std::move(reply);
      if (ShouldLeave(source, alternative)) co_return MakeSlowSourceError(source);
    }
  }

  template <typename Reply>
  Task<absl::StatusOr<Reply>> FetchUnlessSlow(const FetchSource& source, uint64_t length,
                                              Task<absl::StatusOr<Reply>> fetch,
                                              Alternative alternative) {
    return WaitUnlessSlow(source, MeasureFetch(source, length, std::move(fetch)), alternative);
  }

 private:
  struct PendingFetch {
    TimePoint start_time;
    uint64_t initial_delivered_bytes;
    uint64_t length;
  };

  struct Source {
    // The oldest first.
    std::list<PendingFetch> pending_fetches;
    uint64_t delivered_bytes = 0;
    // The bytes per second that arrived during the fetch that succeeded at `sample_time`.
    double sampled_rate = 0;
    TimePoint sample_time = TimePoint::min();
    // The start of the series of late fetches that ends with that one.
    TimePoint late_since = kNoDeadline;
    bool is_probe_pending = false;
    TimePoint probe_time = TimePoint::min();
    TimePoint probe_end_time = TimePoint::min();
    // As in the reply to the latest probe.
    double backlogged_send_rate = 0;
    // The latest report of a high load.
    TimePoint busy_time = TimePoint::min();
    // Also covers the wait for a first answer.
    TimePoint busy_until = TimePoint::min();
    TimePoint slow_until = TimePoint::min();
    Duration avoidance_time{};
    bool is_compared = false;
  };

  // One fetch that has left its source without a verdict.
  struct Trial {
    TimePoint start_time = TimePoint::min();
    double rate = 0;
    // No fetch has ended since.
    bool is_pending = false;
  };

  template <typename Reply>
  static uint64_t GetPayloadBytes(const Reply& reply) {
    if constexpr (requires { reply.payload; }) {
      return reply.payload.size();
    } else {
      return reply.data.size();
    }
  }

  Source& FindOrAddSource(const FetchSource& source);
  void FinishFetch(Source& state, std::list<PendingFetch>::iterator fetch,
                   std::optional<uint64_t> byte_count);
  bool HasRecentSample(const Source& state) const;
  // An upper bound. Requires a recent sample or a pending fetch.
  double EstimateRate(const Source& state) const;
  // The median of the disks or of the relays in use, whichever is higher, without `excluded`.
  std::optional<double> ComputeReferenceRate(const Source& excluded) const;
  // Returns true while the load of `source` explains its delay, or a probe may yet show that.
  bool MayBeBusy(const FetchSource& source, Source& state, Duration late_time);
  // `state` is not removed while its probe is pending.
  Task<> ProbeLoad(FetchSource source, Source& state);
  void MarkBusy(Source& state, Duration report_latency);
  void MarkSlow(Source& state);
  Trial& GetTrial(const FetchSource& source) { return trials_.at(source.IsRelay() ? 1 : 0); }
  bool TryStartTrial(Trial& trial, double rate, double reference_rate);
  void EndTrials(double rate);

  Runtime& runtime_;
  RpcClient& rpc_;
  const uint32_t probe_lane_;
  const std::function<void(DiskId)> on_late_disk_;
  std::map<FetchSource, Source> sources_;
  // The latest of all sources.
  TimePoint slow_until_ = TimePoint::min();
  TimePoint next_removal_time_ = TimePoint::min();
  // The latest trials of a disk and of a relay, unless a verdict has followed.
  std::array<Trial, 2> trials_;
};

// The order in which one read tries equivalent sources: the slow ones last, and once more those
// that it has left.
class SourceQueue {
 public:
  // `sources` are in order of preference. `last_alternative` applies when no fast one remains.
  SourceQueue(const SourceMonitor& monitor, const std::vector<FetchSource>& sources,
              Alternative last_alternative);

  bool IsEmpty() const { return indexes_.empty(); }

  // Starts the next attempt, and returns the index of its source.
  size_t TakeIndex();
  // For the current attempt.
  Alternative GetAlternative() const { return fast_count_ > 0 ? kOtherSource : last_alternative_; }

  // Call if the current attempt was left. Returns false if the caller must now use
  // `last_alternative`.
  bool RequeueSource();

 private:
  static constexpr Alternative kOtherSource = {Alternative::Kind::kOtherSource};

  std::deque<size_t> indexes_;
  // The number of leading `indexes_` whose sources are not slow and have not been tried.
  size_t fast_count_ = 0;
  size_t current_index_ = 0;
  const Alternative last_alternative_;
};

}  // namespace rackfs
