#include "master/control/inventory/scrubber.h"

#include <algorithm>
#include <cstdlib>

#include "common/metrics.h"

namespace rackfs {
namespace {

constexpr size_t kMaxBatchSize = 256;
constexpr int kBatchesPerPollInterval = 3;
constexpr size_t kMaxUrgentCount = 256;
constexpr uint32_t kMaxTimeoutDoublingCount = 10;

// The rest of the period absorbs failovers, restarts and the growth of the inventory.
constexpr double kPassFraction = 0.8;

// A replica of this age is due, wherever changes of the inventory have moved it in the schedule.
// The margin over kPassFraction exceeds the imprecision of a VerificationHistory.
constexpr double kOverdueFraction = 0.85;

// Opening a replica takes about as long as reading this many bytes.
constexpr double kReplicaCostBytes = 1 * kMiB;

// Bounds the chunk records that one estimate reads.
constexpr size_t kMaxSampleCount = 1024;

// The fraction of the slack by which a pass may fall behind. A repair that outlasts the pass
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

// Returns the first slot that a pass has not visited at `cursor`.
ChunkSlot GetNextSlot(ChunkId cursor) { return cursor == 0 ? 0 : GetChunkSlot(cursor) + 1; }

}  // namespace

Scrubber::Scrubber(LeaderContext& context, ReplicaChecker& checker, const BandwidthBudget& budget,
                   const RepairQueue& repair_queue)
    : context_(context),
      checker_(checker),
      budget_(budget),
      repair_queue_(repair_queue),
      queue_(context, GetMaxBatchCount(), [this](DiskIndex disk) { return PollDisk(disk); }) {}

void Scrubber::AddDisk(DiskIndex disk) {
  while (disks_.size() <= disk) {
    queue_.Schedule(disks_.size(),
                    Duration(context_.runtime.GetRandomBelow(GetPollInterval().count())));
    disks_.push_back(LoadHistory(disks_.size()));
    oldest_unix_ms_.emplace_back();
    UpdateOldestTime(disks_.size() - 1);
    queue_.SetMaxRunningCount(GetMaxBatchCount());
  }
}

void Scrubber::RecordBadReplica(DiskIndex disk, ChunkId chunk_id) {
  static auto& counter =
      GetCounter("rackfs_master_bad_replicas_total", "Replicas that were found damaged or missing");
  counter.Increment();
  ++bad_replica_count_;
  AddDisk(context_.GetServers().GetDiskCount() - 1);
  disks_[disk].bad_replica_unix_ms = context_.liveness.GetClusterTimeMs();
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
  int64_t oldest_ms = now_ms;
  for (DiskIndex disk = 0; disk < oldest_unix_ms_.size(); ++disk) {
    if (oldest_unix_ms_[disk] < oldest_ms && context_.GetServers().IsDiskAvailable(disk) &&
        !context_.GetChunks().GetInventory(disk).slots.empty()) {
      oldest_ms = oldest_unix_ms_[disk];
    }
  }
  return (now_ms - oldest_ms) * 1ms;
}

void Scrubber::UpdateOldestTime(DiskIndex disk) {
  const absl::btree_set<ChunkSlot>& slots = context_.GetChunks().GetInventory(disk).slots;
  const DiskProgress& progress = disks_[disk];
  // The replica that is visited next has waited longest.
  ChunkSlot next_slot = GetNextSlot(progress.cursor);
  if (!slots.empty()) {
    const auto slot = slots.lower_bound(next_slot);
    next_slot = slot == slots.end() ? *slots.begin() : *slot;
  }
  int64_t oldest_ms = progress.history.GetVerificationUnixMs(next_slot);
  for (const auto& [chunk_id, replica] : progress.unverified_replicas) {
    oldest_ms = std::min(oldest_ms, replica.verification_unix_ms);
  }
  oldest_unix_ms_[disk] = oldest_ms;
}

Task<absl::Status> Scrubber::PollDisk(DiskIndex disk) {
  UpdateOldestTime(disk);
  const absl::Status status = co_await ScrubDisk(disk);
  if (context_.IsActive()) UpdateOldestTime(disk);
  co_return status;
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
  std::optional<Batch> batch = SelectBatch(disk);
  if (!batch) co_return absl::OkStatus();

  CO_RETURN_IF_ERROR(co_await VerifyBatch(disk, batch->chunk_ids, /*timeout_factor=*/1));
  const bool is_on_schedule = batch->is_on_schedule;
  CO_RETURN_IF_ERROR(co_await RecordProgress(disk, *std::move(batch)));
  // What has become due meanwhile waits for the next poll, instead of a series of smaller requests.
  if (is_on_schedule) co_return absl::OkStatus();
  LoadProgress(disk);
  if (SelectBatch(disk)) queue_.Schedule(disk, 1ms);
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
      RecordUnverifiedReplica(disk, chunk_id);
      break;
    }
  }
}

// Each timeout doubles the time for a slow disk.
Task<absl::Status> Scrubber::VerifyUrgentReplica(DiskIndex disk, ChunkId chunk_id) {
  const auto find_timeout_count = [&]() -> uint32_t* {
    const auto replica = disks_[disk].unverified_replicas.find(chunk_id);
    return replica == disks_[disk].unverified_replicas.end() ? nullptr
                                                             : &replica->second.timeout_count;
  };
  const uint32_t* previous_count = find_timeout_count();
  const int timeout_factor = 1 << (previous_count == nullptr ? 0 : *previous_count);
  const Duration timeout =
      timeout_factor *
      GetTransferTimeout(context_.GetChunks().FindChunk(chunk_id)->length, 1, GetReadRate(disk));
  const TimePoint start_time = context_.GetTime();
  const absl::Status status = co_await VerifyBatch(disk, {chunk_id}, timeout_factor);
  // An early refusal says nothing about the disk's speed.
  if (uint32_t* count = find_timeout_count();
      count != nullptr && context_.GetTime() - start_time > timeout / 2) {
    *count = std::min(*count + 1, kMaxTimeoutDoublingCount);
  }
  co_return status;
}

Task<absl::Status> Scrubber::VerifyBatch(DiskIndex disk, std::vector<ChunkId> chunk_ids,
                                         int timeout_factor) {
  absl::StatusOr<OutcomesByChunk> outcomes =
      co_await checker_.VerifyReplicas(disk, chunk_ids, GetReadRate(disk), timeout_factor);
  // A slow read delays the whole reply, and would do so again if the batch were repeated.
  if (absl::IsDeadlineExceeded(outcomes.status()) && context_.CheckCallable(disk).ok()) {
    outcomes.emplace();
    for (const ChunkId chunk_id : chunk_ids) (*outcomes)[chunk_id] = proto::REPLICA_OUTCOME_RETRY;
  }
  CO_RETURN_IF_ERROR(outcomes.status());
  for (const auto& [chunk_id, outcome] : *outcomes) {
    if (outcome != proto::REPLICA_OUTCOME_RETRY) {
      disks_[disk].unverified_replicas.erase(chunk_id);
      continue;
    }
    // The cursor may pass an unverified replica only if it is remembered.
    if (disks_[disk].urgent_chunk_ids.size() >= kMaxUrgentCount) {
      co_return absl::UnavailableError("the disk cannot verify its replicas");
    }
    RecordUnverifiedReplica(disk, chunk_id);
  }
  co_return absl::OkStatus();
}

void Scrubber::RecordUnverifiedReplica(DiskIndex disk, ChunkId chunk_id) {
  const UnverifiedReplica first = {
      .verification_unix_ms = disks_[disk].history.GetVerificationUnixMs(GetChunkSlot(chunk_id))};
  disks_[disk].unverified_replicas.try_emplace(chunk_id, first);
  disks_[disk].urgent_chunk_ids.insert(chunk_id);
}

Task<absl::Status> Scrubber::RecordProgress(DiskIndex disk, Batch batch) {
  DiskProgress& progress = disks_[disk];
  progress.history.RecordVerification(
      GetNextSlot(progress.cursor),
      batch.is_pass_complete ? VerificationHistory::kLastSlot : GetChunkSlot(batch.cursor),
      batch.start_unix_ms);
  progress.cursor = batch.cursor;
  progress.visited_cost += batch.visited_cost;
  const TimePoint now = context_.GetTime();
  if (!batch.is_pass_complete && now < progress.next_log_time) co_return absl::OkStatus();
  // The intervals grow with the term, so a short term keeps most of its progress too.
  progress.next_log_time = now + std::min((now - start_time_) / kLogCommandsPerTermAge,
                                          context_.settings.scrub_period / kLogCommandsPerPeriod);
  proto::ClusterCommand command;
  command.mutable_advance_scrub()->set_disk_id(context_.GetDiskId(disk));
  command.mutable_advance_scrub()->set_cursor_chunk_id(batch.cursor);
  command.mutable_advance_scrub()->set_is_pass_complete(batch.is_pass_complete);
  *command.mutable_advance_scrub()->mutable_history() = SaveHistory(disk);
  CO_RETURN_IF_ERROR((co_await context_.Propose(std::move(command))).status());
  if (batch.is_pass_complete) disks_[disk].pass_start_unix_ms.reset();
  co_return absl::OkStatus();
}

Scrubber::DiskProgress Scrubber::LoadHistory(DiskIndex disk) const {
  const ScrubProgress& logged = context_.GetServers().GetDisk(disk).scrub;
  DiskProgress progress = {.history = VerificationHistory(logged.previous_pass_start_unix_ms),
                           .bad_replica_unix_ms = logged.bad_replica_unix_ms,
                           .cursor = logged.cursor_chunk_id};
  // Below feature level 3, a snapshot has only the starts of two passes.
  if (progress.cursor != 0) {
    progress.history.RecordVerification(0, GetChunkSlot(progress.cursor),
                                        logged.pass_start_unix_ms);
  }
  for (const ScrubProgress::Advance& advance : logged.applied_advances) {
    progress.history.RecordVerification(GetNextSlot(advance.old_cursor),
                                        GetChunkSlot(advance.new_cursor), advance.start_unix_ms);
  }
  progress.history.LoadRanges(logged.history);
  for (const auto& replica : logged.history.unverified_replicas()) {
    progress.unverified_replicas[replica.chunk_id()].verification_unix_ms =
        replica.verification_unix_ms();
    progress.urgent_chunk_ids.insert(replica.chunk_id());
  }
  return progress;
}

proto::ScrubHistory Scrubber::SaveHistory(DiskIndex disk) const {
  proto::ScrubHistory stored;
  disks_[disk].history.SaveRanges(stored);
  for (const auto& [chunk_id, replica] : disks_[disk].unverified_replicas) {
    proto::ScrubHistory::UnverifiedReplica& output = *stored.add_unverified_replicas();
    output.set_chunk_id(chunk_id);
    output.set_verification_unix_ms(replica.verification_unix_ms);
  }
  return stored;
}

void Scrubber::LoadProgress(DiskIndex disk) {
  DiskProgress& progress = disks_[disk];
  const ScrubProgress& logged = context_.GetServers().GetDisk(disk).scrub;
  const bool is_new_pass = progress.pass_start_unix_ms != logged.pass_start_unix_ms;
  if (is_new_pass) {
    progress.pass_start_unix_ms = logged.pass_start_unix_ms;
    progress.cursor = logged.cursor_chunk_id;
    progress.lead_seconds = 0;
  }
  const double total_cost = GetTotalCost(disk);
  if (is_new_pass || std::abs(total_cost - progress.estimated_total_cost) > total_cost / 32) {
    progress.estimated_total_cost = total_cost;
    progress.visited_cost = EstimateVisitedCost(disk);
  }
  // A pass is ahead after a bad replica, after deletions, and after the clocks were set back.
  const double visited_fraction = std::min(1.0, progress.visited_cost / std::max(total_cost, 1.0));
  progress.lead_seconds +=
      std::max(0.0, visited_fraction * GetPassSeconds(disk) - GetElapsedSeconds(disk));
  // Otherwise the check would not end if the clocks were set back.
  progress.bad_replica_unix_ms =
      std::min(progress.bad_replica_unix_ms, context_.liveness.GetClusterTimeMs());
}

std::optional<Scrubber::Batch> Scrubber::SelectBatch(DiskIndex disk) const {
  const DiskProgress& progress = disks_[disk];
  const ChunkTable& chunks = context_.GetChunks();
  const absl::btree_set<ChunkSlot>& slots = chunks.GetInventory(disk).slots;
  const double due_fraction =
      (GetElapsedSeconds(disk) * GetPolicyFraction() - GetAllowedLagSeconds(disk)) /
      GetPassSeconds(disk);
  if (slots.empty() && due_fraction < 1) return std::nullopt;
  const double due_cost = due_fraction * GetTotalCost(disk) - progress.visited_cost;
  double remaining_bytes = ToSeconds(GetMaxPollInterval()) / kBatchesPerPollInterval *
                           static_cast<double>(GetReadRate(disk));
  Batch batch = {.cursor = progress.cursor, .start_unix_ms = context_.liveness.GetClusterTimeMs()};
  auto slot = slots.lower_bound(GetNextSlot(batch.cursor));
  for (size_t count = 0; slot != slots.end() && count < kMaxBatchSize && remaining_bytes > 0;
       ++slot, ++count) {
    const bool is_scheduled = due_fraction >= 1 || batch.visited_cost + GetCost(*slot) <= due_cost;
    batch.is_on_schedule = !is_scheduled && !IsOverdue(disk, *slot, batch.start_unix_ms);
    if (batch.is_on_schedule) break;
    batch.cursor = chunks.GetChunkId(*slot);
    batch.visited_cost += GetCost(*slot);
    if (!IsVerifiable(disk, batch.cursor)) continue;
    batch.chunk_ids.push_back(batch.cursor);
    remaining_bytes -= chunks.FindChunk(batch.cursor)->length;
  }
  batch.is_pass_complete = slot == slots.end();
  if (batch.cursor == progress.cursor && !batch.is_pass_complete) return std::nullopt;
  return batch;
}

bool Scrubber::IsOverdue(DiskIndex disk, ChunkSlot slot, int64_t now_ms) const {
  const int64_t verification_ms = disks_[disk].history.GetVerificationUnixMs(slot);
  // The absolute value keeps a deadline after the clocks were set back.
  const double age_seconds = static_cast<double>(std::abs(now_ms - verification_ms)) / 1000;
  return verification_ms < disks_[disk].bad_replica_unix_ms ||
         age_seconds * GetPolicyFraction() - GetAllowedLagSeconds(disk) >
             kOverdueFraction * ToSeconds(context_.settings.scrub_period);
}

double Scrubber::GetCost(ChunkSlot slot) const {
  const ChunkRecord& chunk = context_.GetChunks().GetRecords()[slot];
  return kReplicaCostBytes + (chunk.is_sealed ? chunk.length : 0);
}

double Scrubber::GetTotalCost(DiskIndex disk) const {
  const DiskInventory& inventory = context_.GetChunks().GetInventory(disk);
  return kReplicaCostBytes * static_cast<double>(inventory.slots.size()) +
         static_cast<double>(inventory.sealed_bytes);
}

double Scrubber::EstimateVisitedCost(DiskIndex disk) const {
  const absl::btree_set<ChunkSlot>& slots = context_.GetChunks().GetInventory(disk).slots;
  const auto end = slots.lower_bound(GetNextSlot(disks_[disk].cursor));
  const size_t stride = slots.size() / kMaxSampleCount + 1;
  double cost = 0;
  double sample_cost = 0;
  size_t index = 0;
  for (auto slot = slots.begin(); slot != end; ++slot, ++index) {
    if (index % stride == 0) sample_cost = GetCost(*slot);
    cost += sample_cost;
  }
  return cost;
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
  const bool has_task = budget_.GetAvailableRate(resources, 1) < resources.front().capacity;
  if (!is_rack_silent && !has_task && !repair_queue_.IsRepairSource(disk)) return;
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
  const int64_t elapsed_ms = context_.liveness.GetClusterTimeMs() -
                             context_.GetServers().GetDisk(disk).scrub.pass_start_unix_ms;
  return static_cast<double>(elapsed_ms) / 1000 + disks_[disk].lead_seconds;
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
  const double speedup = std::max(
      2.0, 1.2 * static_cast<double>(disks_.size()) / static_cast<double>(GetMaxBatchCount()));
  const auto bandwidth =
      static_cast<double>(context_.GetCatalog().GetBandwidths(disk).disk_bandwidth);
  const double rate = std::clamp(mean_rate * speedup, kMinReadFraction * bandwidth, bandwidth);
  return static_cast<uint64_t>(rate * GetPolicyFraction()) + 1;
}

size_t Scrubber::GetMaxBatchCount() const {
  // The batches of a server share one connection. Half of the connections remain for repair.
  const size_t connection_count = std::max<size_t>(context_.settings.max_connection_count / 2, 1);
  return context_.GetServers().GetServerCount() <= connection_count
             ? std::max<size_t>(disks_.size(), 1)
             : connection_count;
}

Duration Scrubber::GetMaxPollInterval() const {
  const auto disk_count = static_cast<int64_t>(context_.GetServers().GetDiskCount());
  return std::clamp<Duration>(disk_count * kPollIntervalPerDisk, 10s, 1min);
}

Duration Scrubber::GetPollInterval() const {
  return std::clamp<Duration>(context_.settings.scrub_period / 16, 10ms, GetMaxPollInterval());
}

}  // namespace rackfs
