#include "master/encoding/chunk_rebuilder.h"

#include <algorithm>
#include <functional>
#include <memory>

#include <spdlog/spdlog.h>

#include "master/encoding/stripe_placement.h"
#include "master/encoding/stripe_sources.h"

namespace rackfs {
namespace {

constexpr Duration kScanInterval = 500ms;
constexpr size_t kChunksPerSlice = 16;
constexpr size_t kCandidateCount = 32;
constexpr Duration kMinBackoff = 1s;
constexpr Duration kMaxBackoff = 10min;

}  // namespace

ChunkRebuilder::ChunkRebuilder(LeaderTerm& term)
    : term_(term), context_(term.GetContext()), tasks_(context_.runtime) {}

Task<> ChunkRebuilder::RebuildContinuously() {
  const auto& members = term_.GetTracker().GetStripeOutages().GetMembers();
  while (co_await context_.Sleep(kScanInterval)) {
    absl::erase_if(attempts_, [&](const auto& entry) {
      return entry.second.next_time != kNoDeadline && !members.contains(entry.first);
    });
    if (GetRebuildFraction() == 0) continue;
    size_t count = 0;
    for (auto entry = members.begin(); entry != members.end() && context_.IsActive();) {
      const ChunkId chunk_id = entry->first;
      if (NeedsRebuild(chunk_id)) co_await StartTask(chunk_id);
      if (++count % kChunksPerSlice == 0) co_await context_.EndSlice();
      entry = members.upper_bound(chunk_id);
    }
  }
  co_await tasks_.Join();
}

bool ChunkRebuilder::NeedsRebuild(ChunkId chunk_id) const {
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return false;
  // A last replica is repaired once the others are overdue, so a chunk without any waits no longer.
  return term_.GetTracker().GetLostChunkIds().contains(chunk_id) ||
         std::ranges::all_of(context_.GetChunks().GetReplicas(chunk_id),
                             [&](const Replica& replica) {
                               return replica.state == ReplicaState::kMissing ||
                                      context_.GetCatalog().GetDisk(replica.disk_index).condition >=
                                          DiskCondition::kOverdue;
                             });
}

double ChunkRebuilder::GetRebuildFraction() const {
  const proto::BackgroundPolicy& policy = context_.GetState().GetBackgroundPolicy();
  return context_.AllowsChanges() ? GetRateFraction(policy.has_repair_rate(), policy.repair_rate())
                                  : 0;
}

Task<> ChunkRebuilder::StartTask(ChunkId chunk_id) {
  const auto entry = attempts_.find(chunk_id);
  const Attempts attempts = entry == attempts_.end() ? Attempts() : entry->second;
  if (attempts.next_time > context_.GetTime()) co_return;
  std::optional<RepairTask> task = PlanTask(chunk_id, attempts.count);
  if (!task) co_return;
  is_waiting_ = true;
  const absl::StatusOr<uint64_t> rate = co_await term_.GetRateQueue().ReserveRate(
      task->resources, std::bind_front(&ChunkRebuilder::GetRebuildFraction, this));
  is_waiting_ = false;
  if (!rate.ok()) co_return;
  task->bytes_per_second = *rate;
  task->rate_fraction = GetRebuildFraction();
  attempts_[chunk_id].next_time = kNoDeadline;
  term_.GetStripeSpreads().RecordCopy(chunk_id, task->destination.value());
  tasks_.Spawn(RunTask(*std::move(task)));
}

Task<> ChunkRebuilder::RunTask(RepairTask task) {
  const ChunkId chunk_id = task.chunk_ids.front();
  if (context_.IsActive() && NeedsRebuild(chunk_id)) {
    spdlog::warn("decoding a chunk that has no intact replica: chunk_id={:016x}", chunk_id);
    // The dispatcher activates the rate once the task is logged.
    term_.GetBudget().GetActiveRates().ReleaseRate(task.resources, task.bytes_per_second);
    co_await term_.GetDispatcher().RunCopyTask(std::move(task));
  } else {
    term_.GetBudget().ReleaseRate(task.resources, task.bytes_per_second);
  }
  Attempts& attempts = attempts_[chunk_id];
  ++attempts.count;
  attempts.next_time = context_.GetTime() + attempts.delays.AdvanceDelay(kMinBackoff, kMaxBackoff);
}

std::optional<RepairTask> ChunkRebuilder::PlanTask(ChunkId chunk_id, uint32_t attempt_count) const {
  const Stripe* stripe = context_.GetState().GetStripes().FindCommittedStripe(chunk_id);
  if (stripe == nullptr) return std::nullopt;
  const auto layout = std::make_shared<const proto::StripeLayout>(BuildStripeLayout(
      context_.GetState(), *stripe,
      [&](ChunkId member_id) { return SelectSources(member_id, attempt_count); }));
  const DiskList holders = SelectSources(chunk_id, attempt_count);
  const std::optional<DiskIndex> destination = ChooseDestination(chunk_id, holders, attempt_count);
  if (!destination || !CanDecodeMember(*layout, chunk_id)) return std::nullopt;
  const size_t input_count = stripe->GetDataChunkIds().size();
  return RepairTask{.request = {.priority = RepairPriority::kLastReplica,
                                .needs_all_sources = true,
                                .expiry_count = attempt_count},
                    .sources = holders,
                    .stripe = layout,
                    .destination = destination,
                    .chunk_ids = {chunk_id},
                    .byte_count = input_count * context_.GetChunks().FindChunk(chunk_id)->length,
                    .resources = ListStripeResources(
                        context_.GetServers(), term_.GetBudget(), *layout, *destination,
                        /*offset=*/0, input_count, /*output_count=*/1)};
}

DiskList ChunkRebuilder::SelectSources(ChunkId chunk_id, uint32_t attempt_count) const {
  DiskList disks = ListGoodDisks(context_, chunk_id);
  if (!disks.empty()) {
    std::swap(disks.front(), disks[context_.runtime.GetRandomBelow(disks.size())]);
    if (attempt_count == 0) return {disks.front()};
  }
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk = replica.disk_index;
    if (context_.GetCatalog().GetDisk(disk).IsReadable() && std::ranges::count(disks, disk) == 0) {
      disks.push_back(disk);
    }
  }
  return disks;
}

std::optional<DiskIndex> ChunkRebuilder::ChooseDestination(ChunkId chunk_id,
                                                           const DiskList& holders,
                                                           uint32_t attempt_count) const {
  const DiskCatalog& catalog = context_.GetCatalog();
  // Repair in place preserves the copyset.
  for (const DiskIndex disk : holders) {
    if (attempt_count == 0 && catalog.GetDisk(disk).IsWritable()) return disk;
  }
  const std::vector<DiskIndex>& disks = catalog.GetWritableDisks();
  if (disks.empty()) return std::nullopt;
  DiskList candidates(kCandidateCount);
  for (DiskIndex& disk : candidates) disk = disks[context_.runtime.GetRandomBelow(disks.size())];
  const DiskList conflicts = term_.GetStripeSpreads().FindConflicts(chunk_id, {}, candidates);
  return *std::ranges::find_if(
      candidates, [&](DiskIndex disk) { return std::ranges::count(conflicts, disk) == 0; });
}

}  // namespace rackfs
