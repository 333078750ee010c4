#include "master/control/inventory/scrubber.h"

#include <algorithm>
#include <cmath>

#include "common/metrics.h"

namespace rackfs {
namespace {

constexpr size_t kMaxConcurrentBatches = 4096;
constexpr size_t kMaxBatchSize = 256;
constexpr int kBatchesPerPollInterval = 3;
constexpr size_t kMaxUrgentCount = 256;
constexpr uint32_t kMaxRateHalvings = 10;

// The rest of the period absorbs failovers, restarts and the growth of the inventory.
constexpr double kPassFraction = 0.8;

// The fraction of that slack by which a pass may fall behind. A repair that outlasts the pass
// delays the next one too, so a replica can wait for twice this fraction.
constexpr double kMaxLagFraction = 0.375;

// A pass yields until this many polls have found no task. Otherwise it would start to catch up
// between two tasks, and continue beside the second.
constexpr int kYieldPollCount = 4;

// The least rate of a batch, as a fraction of the disk bandwidth.
constexpr double kMinReadFraction = 0.1;

// A poll starts all replicas that have become due since the last one. Frequent polls therefore
// spread the reads evenly, and this bounds their cost to the leader.
constexpr Duration kPollIntervalPerDisk = 5ms;

// A failover repeats at most one such part of the period.
constexpr int kLogCommandsPerPeriod = 64;
// Likewise, of the term's duration.
constexpr int kLogCommandsPerTermAge = 4;

}  // namespace

Scrubber::Scrubber(LeaderContext& context, ReplicaChecker& checker, const BandwidthBudget& budget)
    : context_(context),
      checker_(checker),
      budget_(budget),
      queue_(context, kMaxConcurrentBatches, [this](DiskIndex disk) { return ScrubDisk(disk); }) {}

void Scrubber::AddDisk(DiskIndex disk) {
  while (disks_.size() <= disk) {
    queue_.Schedule(disks_.size(),
                    Duration(context_.runtime.GetRandomBelow(GetPollInterval().count())));
    disks_.emplace_back();
  }
}

void Scrubber::NoteBadReplica(DiskIndex disk, ChunkId chunk_id) {
  static auto& counter =
      GetCounter("rackfs_master_bad_replicas_total", "Replicas that were found damaged or missing");
  counter.Increment();
  ++bad_replica_count_;
  AddDisk(context_.GetServers().GetDiskCount() - 1);
  disks_[disk].expedited_count = context_.GetChunks().GetInventory(disk).slots.size();
  queue_.Schedule(disk);
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return;
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    if (replica.state != ReplicaState::kGood) continue;
    AddUrgentReplica(replica.disk_index, chunk_id);
    queue_.Schedule(DiskIndex{replica.disk_index});
  }
}

Duration Scrubber::GetOldestUnverifiedAge() const {
  const int64_t now_ms = context_.liveness.GetClusterTimeMs();
  double oldest_age_ms = 0;
  for (DiskIndex disk = 0; disk < disks_.size(); ++disk) {
    const size_t replica_count = context_.GetChunks().GetInventory(disk).slots.size();
    if (replica_count == 0 || !context_.GetServers().IsDiskAvailable(disk)) continue;
    const ScrubProgress& logged = context_.GetServers().GetDisk(disk).scrub;
    const DiskProgress& progress = disks_[disk];
    // Until this leader has visited the disk, the logged cursor stands in for the count.
    const auto& slots = context_.GetChunks().GetInventory(disk).slots;
    const double visited_fraction =
        progress.pass_start_unix_ms == logged.pass_start_unix_ms
            ? static_cast<double>(progress.visited_count) / static_cast<double>(replica_count)
            : GetChunkSlot(logged.cursor_chunk_id) / (*slots.rbegin() + 1.0);
    const double verification_time_ms =
        std::lerp(static_cast<double>(logged.previous_pass_start_unix_ms),
                  static_cast<double>(logged.pass_start_unix_ms), std::min(visited_fraction, 1.0));
    oldest_age_ms = std::max(oldest_age_ms, static_cast<double>(now_ms) - verification_time_ms);
    for (const auto& [chunk_id, replica] : progress.unverified_replicas) {
      oldest_age_ms =
          std::max(oldest_age_ms, static_cast<double>(now_ms - replica.verification_unix_ms));
    }
  }
  return FromSeconds(oldest_age_ms / 1000);
}

Task<absl::Status> Scrubber::ScrubDisk(DiskIndex disk) {
  queue_.Schedule(disk, GetPollInterval());
  if (GetPolicyFraction() == 0 || !context_.CheckCallable(disk).ok() ||
      !context_.GetServers().GetDisk(disk).is_reconciled) {
    co_return absl::OkStatus();
  }
  co_await VerifyUrgentReplicas(disk);
  CO_RETURN_IF_ERROR(context_.CheckCallable(disk));
  LoadProgress(disk);
  ExtendYield(disk);
  const size_t due_count = GetDueCount(disk);
  if (due_count == 0) co_return absl::OkStatus();

  Batch batch = SelectBatch(disk, due_count);
  CO_RETURN_IF_ERROR(co_await VerifyBatch(disk, batch.chunk_ids, GetReadRate(disk)));
  CO_RETURN_IF_ERROR(co_await RecordProgress(disk, std::move(batch)));
  LoadProgress(disk);
  if (GetDueCount(disk) > 0) queue_.Schedule(disk, 1ms);
  co_return absl::OkStatus();
}

Task<> Scrubber::VerifyUrgentReplicas(DiskIndex disk) {
  // One chunk per request keeps each request short.
  for (const ChunkId chunk_id : absl::btree_set<ChunkId>(disks_[disk].urgent_chunk_ids)) {
    disks_[disk].urgent_chunk_ids.erase(chunk_id);
    if (!IsVerifiable(disk, chunk_id)) {
      disks_[disk].unverified_replicas.erase(chunk_id);
      continue;
    }
    if (!(co_await VerifyUrgentReplica(disk, chunk_id)).ok()) {
      // The replica stays unverified, but must not stop the pass.
      NoteUnverifiedReplica(disk, chunk_id);
      break;
    }
  }
}

// The timeout follows from the rate, so each timeout doubles the time for a slow disk.
Task<absl::Status> Scrubber::VerifyUrgentReplica(DiskIndex disk, ChunkId chunk_id) {
  const auto find_timeout_count = [&]() -> uint32_t* {
    const auto replica = disks_[disk].unverified_replicas.find(chunk_id);
    return replica == disks_[disk].unverified_replicas.end() ? nullptr
                                                             : &replica->second.timeout_count;
  };
  const uint32_t* previous_count = find_timeout_count();
  const uint64_t rate =
      (GetReadRate(disk) >> (previous_count == nullptr ? 0 : *previous_count)) + 1;
  const Duration timeout =
      GetTransferTimeout(context_.GetChunks().FindChunk(chunk_id)->length, 1, rate);
  const TimePoint start_time = context_.GetTime();
  const absl::Status status = co_await VerifyBatch(disk, {chunk_id}, rate);
  // An early refusal says nothing about the disk's speed.
  if (uint32_t* count = find_timeout_count();
      count != nullptr && context_.GetTime() - start_time > timeout / 2) {
    *count = std::min(*count + 1, kMaxRateHalvings);
  }
  co_return status;
}

Task<absl::Status> Scrubber::VerifyBatch(DiskIndex disk, std::vector<ChunkId> chunk_ids,
                                         uint64_t bytes_per_second) {
  CO_ASSIGN_OR_RETURN(
      const OutcomesByChunk outcomes,
      co_await checker_.VerifyReplicas(disk, std::move(chunk_ids), bytes_per_second));
  for (const auto& [chunk_id, outcome] : outcomes) {
    if (outcome != proto::REPLICA_OUTCOME_RETRY) {
      disks_[disk].unverified_replicas.erase(chunk_id);
      continue;
    }
    // The cursor may pass an unverified replica only if it is remembered.
    if (disks_[disk].urgent_chunk_ids.size() >= kMaxUrgentCount) {
      co_return absl::UnavailableError("the disk cannot verify its replicas");
    }
    NoteUnverifiedReplica(disk, chunk_id);
  }
  co_return absl::OkStatus();
}

void Scrubber::NoteUnverifiedReplica(DiskIndex disk, ChunkId chunk_id) {
  const ScrubProgress& logged = context_.GetServers().GetDisk(disk).scrub;
  const UnverifiedReplica first = {.verification_unix_ms = logged.previous_pass_start_unix_ms};
  disks_[disk].unverified_replicas.try_emplace(chunk_id, first);
  disks_[disk].urgent_chunk_ids.insert(chunk_id);
}

Task<absl::Status> Scrubber::RecordProgress(DiskIndex disk, Batch batch) {
  DiskProgress& progress = disks_[disk];
  progress.cursor = batch.cursor;
  progress.visited_count += batch.visited_count;
  progress.expedited_count -=
      std::min(progress.expedited_count, std::max<size_t>(batch.visited_count, 1));
  const TimePoint now = context_.GetTime();
  if (!batch.is_pass_complete && now < progress.next_log_time) co_return absl::OkStatus();
  // The intervals grow with the term, so a short term keeps most of its progress too.
  progress.next_log_time = now + std::min((now - start_time_) / kLogCommandsPerTermAge,
                                          context_.settings.scrub_period / kLogCommandsPerPeriod);
  proto::ClusterCommand command;
  command.mutable_advance_scrub()->set_disk_id(context_.GetDiskId(disk));
  command.mutable_advance_scrub()->set_cursor_chunk_id(batch.cursor);
  command.mutable_advance_scrub()->set_is_pass_complete(batch.is_pass_complete);
  CO_RETURN_IF_ERROR((co_await context_.Propose(std::move(command))).status());
  if (batch.is_pass_complete) disks_[disk].pass_start_unix_ms.reset();
  co_return absl::OkStatus();
}

void Scrubber::LoadProgress(DiskIndex disk) {
  DiskProgress& progress = disks_[disk];
  const ScrubProgress& logged = context_.GetServers().GetDisk(disk).scrub;
  const absl::btree_set<ChunkSlot>& slots = context_.GetChunks().GetInventory(disk).slots;
  if (progress.pass_start_unix_ms != logged.pass_start_unix_ms) {
    progress.pass_start_unix_ms = logged.pass_start_unix_ms;
    progress.cursor = logged.cursor_chunk_id;
  } else if (std::max(slots.size(), progress.counted_size) -
                 std::min(slots.size(), progress.counted_size) <=
             slots.size() / 32) {
    return;
  }
  progress.counted_size = slots.size();
  progress.visited_count =
      progress.cursor == 0
          ? 0
          : std::distance(slots.begin(), slots.upper_bound(GetChunkSlot(progress.cursor)));
}

size_t Scrubber::GetDueCount(DiskIndex disk) const {
  const double due_fraction =
      std::max(0.0, GetElapsedSeconds(disk) - GetAllowedLagSeconds(disk)) / GetPassSeconds(disk);
  if (due_fraction >= 1) return kMaxBatchSize;
  const DiskProgress& progress = disks_[disk];
  const auto scheduled_count = static_cast<size_t>(
      due_fraction * static_cast<double>(context_.GetChunks().GetInventory(disk).slots.size()));
  const size_t overdue_count = scheduled_count - std::min(scheduled_count, progress.visited_count);
  return std::min(std::max(overdue_count, progress.expedited_count), kMaxBatchSize);
}

Scrubber::Batch Scrubber::SelectBatch(DiskIndex disk, size_t due_count) const {
  const ChunkTable& chunks = context_.GetChunks();
  const absl::btree_set<ChunkSlot>& slots = chunks.GetInventory(disk).slots;
  Batch batch = {.cursor = disks_[disk].cursor};
  auto slot = batch.cursor == 0 ? slots.begin() : slots.upper_bound(GetChunkSlot(batch.cursor));
  double remaining_bytes = ToSeconds(GetMaxPollInterval()) / kBatchesPerPollInterval *
                           static_cast<double>(GetReadRate(disk));
  for (; slot != slots.end() && batch.visited_count < due_count && remaining_bytes > 0; ++slot) {
    batch.cursor = chunks.GetChunkId(*slot);
    ++batch.visited_count;
    if (!IsVerifiable(disk, batch.cursor)) continue;
    batch.chunk_ids.push_back(batch.cursor);
    remaining_bytes -= chunks.FindChunk(batch.cursor)->length;
  }
  batch.is_pass_complete = slot == slots.end();
  return batch;
}

void Scrubber::AddUrgentReplica(DiskIndex disk, ChunkId chunk_id) {
  absl::btree_set<ChunkId>& chunk_ids = disks_[disk].urgent_chunk_ids;
  if (chunk_ids.size() < kMaxUrgentCount) chunk_ids.insert(chunk_id);
}

bool Scrubber::IsVerifiable(DiskIndex disk, ChunkId chunk_id) const {
  return context_.GetChunks().FindReplica(chunk_id, disk) == ReplicaState::kGood &&
         context_.GetChunks().FindChunk(chunk_id)->length > 0;
}

void Scrubber::ExtendYield(DiskIndex disk) {
  const DiskCatalog& catalog = context_.GetCatalog();
  if (disk >= catalog.GetDiskCount()) return;
  // A batch cannot be recalled, so none starts while the repair of a silent rack is imminent.
  const bool is_rack_silent = catalog.GetRackInServiceCount() < catalog.GetRackWithSpaceCount();
  const ResourceList resources = budget_.ListResources({disk}, std::nullopt);
  if (!is_rack_silent && budget_.GetAvailableRate(resources, 1) == resources.front().capacity)
    return;
  disks_[disk].yield_end_time = context_.GetTime() + kYieldPollCount * GetPollInterval();
}

double Scrubber::GetAllowedLagSeconds(DiskIndex disk) const {
  if (context_.GetTime() >= disks_[disk].yield_end_time) return 0;
  // The start of the pass and the batch can each be one poll interval late.
  const double slack_seconds = (1 - kPassFraction) * ToSeconds(context_.settings.scrub_period) -
                               2 * ToSeconds(GetPollInterval());
  return std::max(0.0, slack_seconds * kMaxLagFraction);
}

double Scrubber::GetElapsedSeconds(DiskIndex disk) const {
  // The absolute value keeps a pass going after the clocks were set back.
  const int64_t elapsed_ms = std::abs(context_.liveness.GetClusterTimeMs() -
                                      context_.GetServers().GetDisk(disk).scrub.pass_start_unix_ms);
  return static_cast<double>(elapsed_ms) / 1000 * GetPolicyFraction();
}

double Scrubber::GetPassSeconds(DiskIndex disk) const {
  const double max_seconds = kPassFraction * ToSeconds(context_.settings.scrub_period);
  if (context_.settings.scrub_min_rate == 0) return max_seconds;
  const double seconds = static_cast<double>(context_.GetChunks().GetInventory(disk).sealed_bytes) /
                         static_cast<double>(context_.settings.scrub_min_rate);
  return std::min(max_seconds, std::max(seconds, ToSeconds(GetPollInterval())));
}

double Scrubber::GetPolicyFraction() const {
  const proto::BackgroundPolicy& policy = context_.GetState().GetBackgroundPolicy();
  return GetRateFraction(policy.has_scrub_rate(), policy.scrub_rate());
}

uint64_t Scrubber::GetReadRate(DiskIndex disk) const {
  const double mean_rate =
      static_cast<double>(context_.GetChunks().GetInventory(disk).sealed_bytes) /
      GetPassSeconds(disk);
  // Batches read faster than the mean, so that a pass can catch up and the disks can take turns
  // with the bounded number of requests.
  const double speedup =
      std::max(2.0, 1.2 * static_cast<double>(disks_.size()) / kMaxConcurrentBatches);
  const auto bandwidth =
      static_cast<double>(context_.GetCatalog().GetBandwidths(disk).disk_bandwidth);
  const double rate = std::clamp(mean_rate * speedup, kMinReadFraction * bandwidth, bandwidth);
  return static_cast<uint64_t>(rate * GetPolicyFraction()) + 1;
}

Duration Scrubber::GetMaxPollInterval() const {
  const auto disk_count = static_cast<int64_t>(context_.GetServers().GetDiskCount());
  return std::clamp<Duration>(disk_count * kPollIntervalPerDisk, 10s, 1min);
}

Duration Scrubber::GetPollInterval() const {
  return std::clamp<Duration>(context_.settings.scrub_period / 16, 10ms, GetMaxPollInterval());
}

}  // namespace rackfs
