#include "protocol/source_monitor.h"

#include <algorithm>
#include <limits>
#include <vector>

#include <absl/strings/cord.h>

#include "common/constants.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr const char* kSlowSourcePayloadUrl = "rackfs/slow-source";

// The time for which fetches must have been late before their source is probed, and before it can
// be left. A relay needs at most kProbeDelay + kProbeWaitTime to leave a source of its own.
constexpr Duration kProbeDelay = 300ms;
constexpr Duration kMinLateTime = 600ms;
constexpr Duration kMinRelayLateTime = 1500ms;

// A faulty link also delays the probe, so no answer within this time counts as a low load.
constexpr Duration kProbeWaitTime = 600ms;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 5s;
// A report lasts until the next one is overdue.
constexpr Duration kBusyReportLifetime = kProbeInterval + kProbeWaitTime;
// The probes of a fetch that stays late follow each other within this time.
constexpr Duration kMaxProbeGap = kProbeInterval + SourceMonitor::kCheckInterval;
// For this long after a report, a full link is the likelier cause of a late probe.
constexpr Duration kBusyHistoryLifetime = 10s;

constexpr double kSlowRateDivisor = 4;
// If other sources are this much faster, single fetches move to them and so refresh their rates.
constexpr double kTrialRateDivisor = 2;
// A busy server can still have a faulty path to this process. Smaller differences are common
// between full links, and moving reads for them lengthens the queues.
constexpr double kBusyRateDivisor = 16;
constexpr Duration kMinBusyLateTime = 3s;
constexpr Duration kSampleLifetime = 3s;

// Each new attempt to use a slow source costs about a second, so their intervals grow.
constexpr Duration kMinAvoidanceTime = 5s;
constexpr Duration kMaxAvoidanceTime = 320s;
constexpr int kAvoidanceGrowthFactor = 4;

constexpr Duration kTrialInterval = 60s;
constexpr Duration kRemovalInterval = 10s;
constexpr size_t kMaxListedDiskCount = 64;

// A shorter reply measures a latency instead of a rate.
uint64_t GetChargedBytes(uint64_t byte_count) { return std::max(byte_count, kBlockBytes); }

double ComputeRate(uint64_t byte_count, Duration duration) {
  return static_cast<double>(byte_count) / ToSeconds(duration + 1us);
}

}  // namespace

absl::Status MakeSlowSourceError(const FetchSource& source) {
  absl::Status status = absl::UnavailableError(absl::StrFormat(
      "the source is slow: address=%s disk_id=%016x", source.address, source.disk_id));
  status.SetPayload(kSlowSourcePayloadUrl, absl::Cord());
  return status;
}

bool IsSlowSourceError(const absl::Status& status) {
  return status.GetPayload(kSlowSourcePayloadUrl).has_value();
}

bool SourceMonitor::IsSlow(const FetchSource& source) const {
  const auto entry = sources_.find(source);
  return entry != sources_.end() && runtime_.GetTime() < entry->second.slow_until;
}

std::vector<DiskId> SourceMonitor::ListSlowDisks() const {
  const TimePoint now = runtime_.GetTime();
  std::vector<DiskId> disk_ids;
  if (now >= slow_until_) return disk_ids;
  for (const auto& [source, state] : sources_) {
    if (!source.IsRelay() && now < state.slow_until && disk_ids.size() < kMaxListedDiskCount)
      disk_ids.push_back(source.disk_id);
  }
  return disk_ids;
}

void SourceMonitor::AdoptVerdict(const proto::ReplicaLocation& replica) {
  const TimePoint expiry = runtime_.GetTime() + kMinAvoidanceTime;
  for (const FetchSource& source :
       {FetchSource::FromReplica(replica), FetchSource::FromRelay(replica.address())}) {
    Source& state = FindOrAddSource(source);
    state.slow_until = std::max(state.slow_until, expiry);
  }
  slow_until_ = std::max(slow_until_, expiry);
}

bool SourceMonitor::IsSlowerThanOthers(const proto::ReplicaLocation& replica) const {
  return IsSlow(replica) && sources_.at(FetchSource::FromReplica(replica)).is_compared;
}

bool SourceMonitor::HasBusySource() const {
  return std::ranges::any_of(sources_, [now = runtime_.GetTime()](const auto& entry) {
    const Source& state = entry.second;
    const Duration max_age = state.pending_fetches.empty() ? kProbeDelay : kBusyHistoryLifetime;
    return now < state.busy_until && state.busy_time > now - max_age;
  });
}

bool SourceMonitor::ShouldLeave(const FetchSource& source, Alternative alternative) {
  const bool has_alternative = alternative.kind != Alternative::Kind::kNone;
  if (IsSlow(source)) return has_alternative;
  Source& state = FindOrAddSource(source);
  if (state.pending_fetches.empty()) return false;
  const TimePoint now = runtime_.GetTime();
  const TimePoint late_since = std::min(state.pending_fetches.front().start_time,
                                        HasRecentSample(state) ? state.late_since : kNoDeadline);
  const Duration late_time = now - late_since;
  if (late_time < kProbeDelay) return false;
  // The wait before a report of a high load is explained.
  if (MayBeBusy(source, state, late_time) ||
      now - std::max(late_since, state.busy_time) <
          (source.IsRelay() ? kMinRelayLateTime : kMinLateTime)) {
    if (!alternative.has_equal_cost || late_time < kMinBusyLateTime) return false;
    const double rate = EstimateRate(state);
    const std::optional<double> reference_rate = ComputeReferenceRate(state);
    if (!reference_rate) return TryStartTrial(GetTrial(source), rate, /*reference_rate=*/0);
    if (kBusyRateDivisor * rate >= *reference_rate) return false;
    MarkSlow(state);
    return true;
  }
  if (!source.IsRelay()) on_late_disk_(source.disk_id);
  double rate = EstimateRate(state);
  // A full link is not slow just because many readers share it, whatever its configured bandwidth.
  // The upper bound keeps their traffic from hiding a faulty path.
  if (alternative.needs_decoding) {
    rate = std::clamp(state.backlogged_send_rate, rate, kBusyRateDivisor * rate);
  }
  const std::optional<double> measured_rate = ComputeReferenceRate(state);
  const double reference_rate = measured_rate.value_or(alternative.expected_bytes_per_second);
  if (kSlowRateDivisor * rate < reference_rate) {
    MarkSlow(state);
    state.is_compared = measured_rate.has_value();
    return has_alternative;
  }
  return alternative.kind == Alternative::Kind::kOtherSource &&
         TryStartTrial(GetTrial(source), rate, reference_rate);
}

SourceMonitor::Source& SourceMonitor::FindOrAddSource(const FetchSource& source) {
  if (const TimePoint now = runtime_.GetTime(); now >= next_removal_time_) {
    next_removal_time_ = now + kRemovalInterval;
    std::erase_if(sources_, [&](const auto& entry) {
      const Source& state = entry.second;
      return state.pending_fetches.empty() && !state.is_probe_pending && !HasRecentSample(state) &&
             state.busy_time < now - kBusyHistoryLifetime &&
             state.slow_until < now - kMaxAvoidanceTime;
    });
  }
  return sources_[source];
}

void SourceMonitor::FinishFetch(Source& state, std::list<PendingFetch>::iterator fetch,
                                std::optional<uint64_t> byte_count) {
  const TimePoint now = runtime_.GetTime();
  const PendingFetch finished = *fetch;
  state.pending_fetches.erase(fetch);
  if (!byte_count) {
    EndTrials(std::numeric_limits<double>::infinity());
    return;
  }
  const Duration latency = now - finished.start_time;
  if (latency < kLateLatency || !HasRecentSample(state)) state.late_since = kNoDeadline;
  if (latency >= kLateLatency) state.late_since = std::min(state.late_since, finished.start_time);
  state.delivered_bytes += GetChargedBytes(*byte_count);
  state.sampled_rate =
      ComputeRate(state.delivered_bytes - finished.initial_delivered_bytes, latency);
  state.sample_time = now;
  EndTrials(state.sampled_rate);
}

void SourceMonitor::EndTrials(double rate) {
  for (Trial& trial : trials_) {
    // The rate at the start of the trial was only an upper bound.
    if (std::exchange(trial.is_pending, false)) trial.rate = std::min(trial.rate, rate);
  }
}

bool SourceMonitor::HasRecentSample(const Source& state) const {
  return state.sample_time > runtime_.GetTime() - kSampleLifetime;
}

double SourceMonitor::EstimateRate(const Source& state) const {
  const double rate =
      HasRecentSample(state) ? state.sampled_rate : std::numeric_limits<double>::infinity();
  if (state.pending_fetches.empty()) return rate;
  const PendingFetch& oldest = state.pending_fetches.front();
  return std::min(rate, ComputeRate(state.delivered_bytes - oldest.initial_delivered_bytes +
                                        GetChargedBytes(oldest.length),
                                    runtime_.GetTime() - oldest.start_time));
}

std::optional<double> SourceMonitor::ComputeReferenceRate(const Source& excluded) const {
  const TimePoint now = runtime_.GetTime();
  std::array<std::vector<double>, 2> rates_by_kind;
  for (const auto& [source, state] : sources_) {
    if (&state == &excluded || now < state.slow_until) continue;
    std::vector<double>& rates = rates_by_kind.at(source.IsRelay() ? 1 : 0);
    if (HasRecentSample(state)) {
      rates.push_back(EstimateRate(state));
    } else if (!state.pending_fetches.empty() &&
               now - state.pending_fetches.front().start_time >= kLateLatency) {
      rates.push_back(0);
    }
  }
  std::optional<double> reference_rate;
  for (std::vector<double>& rates : rates_by_kind) {
    if (rates.empty()) continue;
    const auto median = rates.begin() + std::ssize(rates) / 2;
    std::ranges::nth_element(rates, median);
    reference_rate = std::max(reference_rate.value_or(0), *median);
  }
  return reference_rate;
}

bool SourceMonitor::MayBeBusy(const FetchSource& source, Source& state, Duration late_time) {
  const TimePoint now = runtime_.GetTime();
  // The first answer can describe a load that has just ended.
  if (!state.is_probe_pending &&
      state.probe_time <= now - std::min(late_time / 2, kProbeInterval)) {
    state.is_probe_pending = true;
    state.probe_time = now;
    // A probe that directly follows another gets no time of its own.
    if (state.probe_end_time <= now - kMaxProbeGap) {
      const bool was_busy = state.busy_time > now - kBusyHistoryLifetime;
      state.busy_until =
          std::max(state.busy_until, now + (was_busy ? kBusyReportLifetime : kProbeWaitTime));
    }
    runtime_.Spawn(ProbeLoad(source, state));
  }
  return now < state.busy_until;
}

Task<> SourceMonitor::ProbeLoad(FetchSource source, Source& state) {
  proto::ProbeLinkRequest request;
  request.set_disk_id(source.disk_id);
  request.set_reports_load(true);
  const auto reply =
      co_await rpc_.Call(kProbeLinkMethod, source.address, std::move(request),
                         {.deadline = runtime_.GetTime() + kProbeTimeout, .lane = probe_lane_});
  state.is_probe_pending = false;
  state.probe_end_time = runtime_.GetTime();
  state.backlogged_send_rate =
      reply.ok() ? static_cast<double>(reply->header.backlogged_send_rate()) : 0;
  if (reply.ok() ? reply->header.is_busy()
                 : GetReason(reply.status()) == ErrorReason::kOverloaded) {
    MarkBusy(state, state.probe_end_time - state.probe_time);
  } else {
    state.busy_until = TimePoint::min();
  }
}

void SourceMonitor::MarkBusy(Source& state, Duration report_latency) {
  state.busy_time = runtime_.GetTime();
  state.busy_until = state.busy_time + kBusyReportLifetime + report_latency;
}

void SourceMonitor::MarkSlow(Source& state) {
  const TimePoint now = runtime_.GetTime();
  if (state.slow_until < now - kMaxAvoidanceTime) state.avoidance_time = 0s;
  state.avoidance_time = std::clamp(kAvoidanceGrowthFactor * state.avoidance_time,
                                    kMinAvoidanceTime, kMaxAvoidanceTime);
  state.slow_until = now + state.avoidance_time;
  slow_until_ = std::max(slow_until_, state.slow_until);
  trials_ = {};
}

// If the link of this process is the limit, every source is late and a trial only wastes bytes. One
// that has led to no verdict is therefore repeated early only at a much lower rate.
bool SourceMonitor::TryStartTrial(Trial& trial, double rate, double reference_rate) {
  const TimePoint now = runtime_.GetTime();
  if (trial.is_pending ||
      (trial.start_time > now - kTrialInterval && kSlowRateDivisor * rate >= trial.rate &&
       kTrialRateDivisor * rate >= reference_rate)) {
    return false;
  }
  trial = {.start_time = now, .rate = rate, .is_pending = true};
  return true;
}

SourceQueue::SourceQueue(const SourceMonitor& monitor, const std::vector<FetchSource>& sources,
                         Alternative last_alternative)
    : last_alternative_(last_alternative) {
  for (size_t index = 0; index < sources.size(); ++index) {
    if (monitor.IsSlow(sources[index])) {
      indexes_.push_back(index);
    } else {
      indexes_.insert(indexes_.begin() + static_cast<ptrdiff_t>(fast_count_++), index);
    }
  }
}

size_t SourceQueue::TakeIndex() {
  current_index_ = indexes_.front();
  indexes_.pop_front();
  if (fast_count_ > 0) --fast_count_;
  return current_index_;
}

bool SourceQueue::RequeueSource() {
  if (fast_count_ > 0) indexes_.push_back(current_index_);
  return fast_count_ > 0;
}

}  // namespace rackfs
