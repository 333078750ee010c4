#include "chunkserver/disk/disk_scheduler.h"

#include <algorithm>
#include <bit>
#include <chrono>
#include <utility>

#include "rackfs/buffer.h"

namespace rackfs {
namespace {

// With a second request in its queue, the device does not idle between two of them.
constexpr uint32_t kMinRunningCount = 2;

// A sync writes the file system's journal and then its commit record.
constexpr int kSeeksPerSync = 2;

constexpr size_t kMinSlowOperationCount = 3;

constexpr Duration kRepairWindow = 1s;

// Each part of a divided transfer costs a seek, so a shorter prefix waits instead.
uint64_t GetMinGrantBytes(const IoRequest& request) {
  if (!request.is_divisible) return request.length;
  return std::min(request.length, std::max(kBlockBytes, request.length / 4));
}

// Even without seeks, a transfer must amortize its system call. It takes at most 8 ms.
uint64_t GetMinTransferBytes(uint64_t bandwidth) {
  return std::clamp(std::bit_floor(bandwidth / 128), kBlockBytes, kMiB);
}

bool IsClientTransfer(const IoRequest& request) {
  return request.priority == IoPriority::kClient && request.operation != IoOperation::kSync;
}

}  // namespace

DiskScheduler::DiskScheduler(const DiskSchedulerOptions& options)
    : options_(options),
      model_(options.bandwidth, options.max_seek_time),
      transfer_bytes_(std::max(GetMinTransferBytes(options.bandwidth),
                               model_.GetAmortizingBytes(options.max_seek_time))),
      repair_window_bytes_(
          static_cast<uint64_t>(options.repair_share * static_cast<double>(options.bandwidth))) {}

void DiskScheduler::AddEntry(TimePoint now, Entry& entry) {
  const IoRequest& request = entry.request;
  entry.arrival_time = now;
  entry.estimated_cost = EstimateCost(request.length);
  entry.is_small = IsSmall(request);
  ++waiting_count_;
  if (IsClientTransfer(request)) {
    Lane& lane = GetLane(entry);
    Flow& flow = lane.flows[request.team_id];
    if (flow.entries.empty()) {
      flow.start_tag = std::max(virtual_time_, lane.finish_tags[request.team_id]);
    }
    flow.entries.push_back(entry);
    waiting_cost_ += entry.estimated_cost;
  } else if (request.operation == IoOperation::kSync) {
    const bool is_urgent = entry.is_small && (request.length > 0 || !IsSpinning());
    const TimePoint deadline =
        is_urgent ? now : now + options_.sync_delay_factor * model_.GetSyncSeekTime();
    sync_deadline_ = syncs_.empty() ? deadline : std::min(sync_deadline_, deadline);
    syncs_.push_back(entry);
  } else {
    (request.priority == IoPriority::kRepair ? repairs_ : scrubs_).push_back(entry);
  }
}

void DiskScheduler::RemoveEntry(Entry& entry) {
  entry.unlink();
  --waiting_count_;
  if (!IsClientTransfer(entry.request)) return;
  waiting_cost_ -= entry.estimated_cost;
  std::map<TeamId, Flow>& flows = GetLane(entry).flows;
  if (flows.at(entry.request.team_id).entries.empty()) flows.erase(entry.request.team_id);
}

DiskScheduler::Decision DiskScheduler::StartNextEntry(TimePoint now) {
  ExpireRepairTransfers(now);
  const TimePoint repair_time = GetRepairStartTime();
  const TimePoint sync_time = GetSyncStartTime();
  const TimePoint scrub_time = std::max(GetScrubStartTime(), hold_end_);
  const TimePoint bulk_time = GetBulkStartTime(now);
  Entry* entry = nullptr;
  // The pieces of one read share a seek only if nothing starts between them.
  if (IsSpinning() && run_end_ - run_start_ < kMaxFrameBytes) entry = FindRunContinuation();
  if (entry == nullptr && repair_time <= now) entry = &repairs_.front();
  if (entry == nullptr && scrub_time <= now) entry = &scrubs_.front();
  // Transfers precede syncs, so that they get a turn between any two holds.
  if (entry == nullptr) entry = ChooseClientEntry(/*may_start_bulk=*/bulk_time <= now);
  if (entry == nullptr && sync_time <= now) entry = &syncs_.front();
  if (entry == nullptr) {
    return {.wakeup_time = std::min(
                {repair_time, sync_time, scrub_time, bulk_time > now ? bulk_time : kNoDeadline})};
  }
  return {.entry = entry, .grant = StartEntry(now, *entry)};
}

void DiskScheduler::CompleteRequest(TimePoint now, const Grant& grant) {
  const IoRequest& request = grant.request;
  Load& load = GetLoad(request);
  --load.count;
  load.cost -= grant.cost;
  running_cost_ -= grant.cost;
  const Duration service_time =
      now - std::max(grant.start_time, std::exchange(last_completion_time_, now));
  if (request.priority == IoPriority::kRepair) {
    const auto transfer = std::ranges::lower_bound(repair_transfers_, grant.cumulative_cost, {},
                                                   &RepairTransfer::cumulative_cost);
    if (transfer != repair_transfers_.end() && transfer->cumulative_cost == grant.cumulative_cost) {
      transfer->expiry = std::min(transfer->expiry, now + kRepairWindow);
    }
    // A repair slot does not say whether it was used for a read or a write.
    return;
  }
  if (request.operation != IoOperation::kWrite && grant.cumulative_cost >= served_cost_) {
    served_cost_ = grant.cumulative_cost;
    backlog_end_ = now + EstimateDuration(started_cost_ - served_cost_);
  }
  // An operation can wait for the drive to store the bytes that it has cached.
  slow_operations_ <<= 1;
  slow_operations_[0] =
      service_time - grant.cache_delay >
      std::max(options_.min_slow_time,
               options_.slowdown_factor *
                   (model_.GetSyncSeekTime() + model_.GetTransferTime(request.length)));
  if (request.operation == IoOperation::kWrite) {
    --running_write_count_;
  } else if (request.operation == IoOperation::kSync) {
    if (!request.is_directory) model_.RecordSync(now - grant.start_time);
    if (load.count == 0) hold_end_ = TimePoint::min();
  } else if (grant.needs_seek) {
    model_.RecordRead(request.length, service_time);
  }
}

Duration DiskScheduler::GetExpectedWait(TimePoint now) const {
  if (!IsSpinning()) return EstimateDuration(waiting_cost_ + running_cost_);
  return EstimateDuration(waiting_cost_) + std::max(Duration::zero(), backlog_end_ - now);
}

// Of operations that complete together, the first has the service time of all.
bool DiskScheduler::IsSlow() const { return slow_operations_.count() >= kMinSlowOperationCount; }

void DiskScheduler::ChargeRepairBytes(TimePoint now, uint64_t length) {
  if (repair_window_bytes_ == 0 || length == 0) return;
  ExpireRepairTransfers(now);
  AdvanceRepairTime(now, model_.GetTransferTime(length));
  repair_transfers_.emplace_back(now + kRepairWindow, length, started_cost_);
  repair_transfer_bytes_ += length;
}

void DiskScheduler::AdvanceRepairTime(TimePoint now, Duration cost) {
  // A request that is late by less than one full transfer loses none of the share. The short
  // transfers of two tasks can therefore start together.
  const Duration credit = std::max(cost, EstimateCost(transfer_bytes_));
  next_repair_time_ = std::max(next_repair_time_, now - credit) +
                      std::chrono::duration_cast<Duration>(cost / options_.repair_share);
}

void DiskScheduler::ExpireRepairTransfers(TimePoint now) {
  while (!repair_transfers_.empty() && repair_transfers_.front().expiry <= now) {
    repair_transfer_bytes_ -= repair_transfers_.front().length;
    repair_transfers_.pop_front();
  }
}

uint64_t DiskScheduler::GetFreeWindowBytes() const {
  if (repair_window_bytes_ == 0) return UINT64_MAX;
  return repair_window_bytes_ - std::min(repair_window_bytes_, repair_transfer_bytes_);
}

TimePoint DiskScheduler::GetRepairStartTime() const {
  // Requests that a stall has delayed complete together, so their number is bounded.
  if (repairs_.empty() || !HasCapacity(repair_load_)) return kNoDeadline;
  if (repair_transfers_.empty() ||
      GetFreeWindowBytes() >= GetMinGrantBytes(repairs_.front().request)) {
    return next_repair_time_;
  }
  return std::max(next_repair_time_, repair_transfers_.front().expiry);
}

TimePoint DiskScheduler::GetSyncStartTime() const {
  if (syncs_.empty()) return kNoDeadline;
  if (IsSpinning() && backlog_end_ >= sync_deadline_) return TimePoint::min();
  if (!bulk_lane_.flows.empty() || !HasCapacity(bulk_lane_.load) || sync_load_.count > 0) {
    return sync_deadline_;
  }
  // The sync would wait in the device anyway, where later ones cannot join it.
  if (IsSpinning() &&
      bulk_lane_.load.count + repair_load_.count + scrub_load_.count > running_write_count_) {
    return sync_deadline_;
  }
  if (running_write_count_ == 0) {
    // It would also wait behind the writes that the drive has cached. Their end is only estimated,
    // so the sync waits here only while repair leaves the disk no time for further commits.
    if (!IsSpinning() || repair_transfers_.empty()) return TimePoint::min();
    return std::min(sync_deadline_, backlog_end_ - model_.GetSyncSeekTime());
  }
  // A running write is worth waiting for as long as its own sync would take.
  return std::min(sync_deadline_, last_write_time_ + kSeeksPerSync * model_.GetSyncSeekTime());
}

TimePoint DiskScheduler::GetBulkStartTime(TimePoint now) const {
  if (!IsSpinning() || now >= short_backlog_end_) return hold_end_;
  return std::max(hold_end_,
                  backlog_end_ - options_.short_backlog_factor * model_.GetSyncSeekTime());
}

TimePoint DiskScheduler::GetScrubStartTime() const {
  if (scrubs_.empty() || !HasCapacity(scrub_load_)) return kNoDeadline;
  const Entry& entry = scrubs_.front();
  return std::min(IsIdle() ? idle_start_time_ : kNoDeadline,
                  std::max(entry.arrival_time, last_scrub_time_) +
                      options_.scrub_delay_factor * entry.estimated_cost);
}

DiskScheduler::Entry* DiskScheduler::ChooseClientEntry(bool may_start_bulk) {
  Flow* const small = FindNextFlow(small_lane_);
  Flow* const bulk = FindNextFlow(bulk_lane_);
  if (small == nullptr && bulk == nullptr) return nullptr;
  virtual_time_ = std::min(small != nullptr ? small->start_tag : Duration::max(),
                           bulk != nullptr ? bulk->start_tag : Duration::max());
  // The tag keeps the few teams of one lane from taking the time of the many in the other.
  const auto may_start = [&](const Lane& lane, const Flow* flow) {
    return flow != nullptr && HasCapacity(lane.load) &&
           flow->start_tag <= virtual_time_ + EstimateCost(transfer_bytes_) &&
           (lane.load.count < kMinRunningCount ||
            small_lane_.load.count + bulk_lane_.load.count < options_.max_client_transfer_count);
  };
  if (may_start(small_lane_, small)) return &small->entries.front();
  if (!may_start_bulk || !may_start(bulk_lane_, bulk)) return nullptr;
  if (Entry* const continuation = FindRunContinuation()) return continuation;
  if (!IsSpinning()) return &bulk->entries.front();
  return FindOldestBulkEntry(bulk->start_tag +
                             options_.team_lead_factor * model_.GetSyncSeekTime());
}

DiskScheduler::Entry* DiskScheduler::FindOldestBulkEntry(Duration max_start_tag) {
  const Duration write_lead = options_.write_lead_factor * model_.GetSyncSeekTime();
  const auto get_rank = [write_lead](const Entry& entry) {
    return entry.arrival_time - (entry.request.operation == IoOperation::kWrite ? write_lead : 0s);
  };
  Entry* oldest = nullptr;
  for (auto& [team_id, flow] : bulk_lane_.flows) {
    if (flow.start_tag > max_start_tag) continue;
    for (Entry& entry : flow.entries) {
      if (oldest == nullptr || get_rank(entry) < get_rank(*oldest)) oldest = &entry;
    }
  }
  return oldest;
}

DiskScheduler::Entry* DiskScheduler::FindRunContinuation() {
  for (auto& [team_id, flow] : bulk_lane_.flows) {
    for (Entry& entry : flow.entries) {
      if (ContinuesRun(entry.request)) return &entry;
    }
  }
  return nullptr;
}

DiskScheduler::Flow* DiskScheduler::FindNextFlow(Lane& lane) {
  const auto next = std::ranges::min_element(lane.flows, {}, [](const auto& team_flow) {
    return std::pair(team_flow.second.start_tag, team_flow.second.entries.front().arrival_time);
  });
  return next == lane.flows.end() ? nullptr : &next->second;
}

DiskScheduler::Grant DiskScheduler::StartEntry(TimePoint now, Entry& entry) {
  const IoRequest& request = entry.request;
  Grant grant{.request = request, .start_time = now};
  if (request.is_divisible && request.length > GetFreeWindowBytes()) {
    grant.request.length = std::min(
        request.length, std::max(Buffer::kAlignment,
                                 GetFreeWindowBytes() / Buffer::kAlignment * Buffer::kAlignment));
  }
  grant.cost = EstimateCost(grant.request.length);
  if (IsClientTransfer(request)) {
    grant.needs_seek = !ContinuesRun(request);
    if (!grant.needs_seek) grant.cost -= model_.GetSeekTime();
    if (!IsSmall(request)) {
      if (grant.needs_seek) run_start_ = request.offset;
      run_file_ = request.file;
      run_end_ = request.offset + request.length;
    }
    if (request.operation == IoOperation::kWrite) {
      ++running_write_count_;
      last_write_time_ = now;
      if (IsSmall(request)) short_backlog_end_ = now + options_.small_write_interval;
    }
    ChargeTeam(entry, grant.cost);
  } else if (request.operation == IoOperation::kSync) {
    sync_deadline_ = now;
    // The group shares one journal commit, which its last member pays for.
    grant.needs_seek = &entry == &syncs_.back();
    grant.cost = grant.needs_seek ? kSeeksPerSync * model_.GetSyncSeekTime() : Duration::zero();
  } else if (request.priority == IoPriority::kScrub) {
    last_scrub_time_ = now;
  } else if (options_.repair_share > 0) {
    AdvanceRepairTime(now, grant.cost);
  }
  ExtendBacklog(grant);
  if (request.priority == IoPriority::kRepair && repair_window_bytes_ > 0) {
    // A wait in the device does not postpone the expiry, or clients could take the share of repair.
    repair_transfers_.emplace_back(now + grant.cost + kRepairWindow, grant.request.length,
                                   grant.cumulative_cost);
    repair_transfer_bytes_ += grant.request.length;
  }
  RemoveEntry(entry);
  Load& load = GetLoad(request);
  ++load.count;
  load.cost += grant.cost;
  running_cost_ += grant.cost;
  return grant;
}

void DiskScheduler::ExtendBacklog(Grant& grant) {
  grant.cumulative_cost = started_cost_ += grant.cost;
  if (!IsSpinning()) return;
  const TimePoint now = grant.start_time;
  const Duration duration = EstimateDuration(grant.cost);
  const Duration backlog =
      std::clamp(backlog_end_ - now, Duration::zero(),
                 running_cost_ + model_.GetTransferTime(options_.write_cache_bytes));
  grant.cache_delay = std::max(Duration::zero(), backlog - running_cost_);
  backlog_end_ = now + backlog + duration;
  if (IsClientTransfer(grant.request) && !IsSmall(grant.request)) {
    idle_start_time_ = backlog_end_ + options_.idle_delay_factor * model_.GetSyncSeekTime();
  }
  if (grant.request.operation == IoOperation::kSync && hold_end_ <= now) {
    hold_end_ = now + backlog + options_.sync_hold_factor * model_.GetSyncSeekTime();
  } else if (grant.request.priority == IoPriority::kRepair && options_.repair_share > 0 &&
             hold_end_ > now) {
    // Repair is never held, so that it keeps its share.
    hold_end_ += duration;
  }
}

void DiskScheduler::ChargeTeam(const Entry& entry, Duration cost) {
  Lane& lane = GetLane(entry);
  Flow& flow = lane.flows.at(entry.request.team_id);
  flow.start_tag += cost;
  lane.finish_tags[entry.request.team_id] = flow.start_tag;
}

bool DiskScheduler::ContinuesRun(const IoRequest& request) const {
  return request.file != nullptr && request.file == run_file_ && request.offset >= run_end_ &&
         request.offset - run_end_ <= options_.max_gap_bytes &&
         run_end_ - run_start_ < options_.max_run_bytes;
}

bool DiskScheduler::HasCapacity(const Load& load) const {
  return load.count < kMinRunningCount || load.cost < EstimateCost(kWriteBurstBytes);
}

// Scrub reads do not count.
bool DiskScheduler::IsIdle() const {
  return small_lane_.flows.empty() && bulk_lane_.flows.empty() && syncs_.empty() &&
         small_lane_.load.count + bulk_lane_.load.count + sync_load_.count + repair_load_.count ==
             0;
}

Duration DiskScheduler::EstimateCost(uint64_t length) const {
  return model_.GetSeekTime() + model_.GetTransferTime(length);
}

Duration DiskScheduler::EstimateDuration(Duration cost) const {
  return std::chrono::duration_cast<Duration>(cost * model_.GetDurationRatio());
}

DiskScheduler::Load& DiskScheduler::GetLoad(const IoRequest& request) {
  if (IsClientTransfer(request)) return IsSmall(request) ? small_lane_.load : bulk_lane_.load;
  if (request.operation == IoOperation::kSync) return sync_load_;
  return request.priority == IoPriority::kRepair ? repair_load_ : scrub_load_;
}

}  // namespace rackfs
