#include "master/control/placement/rebalancer.h"

#include <algorithm>
#include <cmath>

namespace rackfs {
namespace {

constexpr Duration kRoundInterval = 1s;

// An imbalance must last for this many rounds, so that a burst of writes does not cause moves.
constexpr int kMinImbalancedRoundCount = 10;

constexpr size_t kSamplesPerRound = 2048;
constexpr size_t kSamplesPerSlice = 128;
constexpr size_t kSlotsPerSlice = 1024;
constexpr size_t kDestinationSampleCount = 4;
constexpr size_t kMaxMoveCount = 4096;
constexpr double kMaxIncomingBytes = kGiB;

// A disk is out of balance beyond both this fraction of its share and this many standard deviations
// of random placement. Moves then continue until it is within half of that.
constexpr double kToleranceFraction = 0.1;
constexpr double kToleranceDeviations = 4;

// The least tolerance, in chunks. With a few chunks on each of thousands of disks,
// random placement exceeds any number of standard deviations on some of them.
constexpr double kMinToleranceChunkCount = 32;
// The same in active copysets, each of which puts many chunks on its disks at once.
constexpr double kMinToleranceSetCount = 8;

}  // namespace

Task<> Rebalancer::Run() {
  int imbalanced_round_count = 0;
  while (co_await context_.Sleep(kRoundInterval)) {
    if (HasMoreUrgentWork()) {
      imbalanced_round_count = 0;
      continue;
    }
    co_await zone_spreader_.RequestMoves(kMaxMoveCount / 2);
    if (context_.IsActive()) co_await stripe_spreader_.RequestMoves(kMaxMoveCount * 3 / 4);
    if (!context_.IsActive()) break;
    ComputeBalances();
    const bool is_imbalanced = std::ranges::any_of(balances_, [](const Balance& balance) {
      return std::abs(balance.excess_bytes) > balance.tolerance_bytes;
    });
    if (imbalanced_round_count < kMinImbalancedRoundCount) {
      imbalanced_round_count = is_imbalanced ? imbalanced_round_count + 1 : 0;
    } else if (co_await RequestMoves() == 0 && !is_imbalanced && tracker_.GetMoves().empty()) {
      imbalanced_round_count = 0;
    }
  }
}

bool Rebalancer::HasMoreUrgentWork() const {
  const proto::BackgroundPolicy& policy = context_.GetState().GetBackgroundPolicy();
  proto::ClusterStatus::Chunks counts;
  tracker_.FillCounts(counts);
  return !context_.AllowsChanges() ||
         GetRateFraction(policy.has_rebalance_rate(), policy.rebalance_rate()) == 0 ||
         counts.surplus() > tracker_.GetMoves().size() ||
         queue_.GetByteCount(RepairPriority::kRepair) > 0 ||
         queue_.GetByteCount(RepairPriority::kDrain) > 0;
}

void Rebalancer::ComputeBalances() {
  const DiskCatalog& catalog = context_.GetCatalog();
  double total_capacity = 0;
  double total_bytes = 0;
  double total_count = 0;
  // The highest mean length of the sealed chunks of one disk.
  double long_chunk_bytes = 0;
  for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
    if (!catalog.GetDisk(disk).IsInService()) continue;
    const DiskInventory& inventory = context_.GetChunks().GetInventory(disk);
    total_capacity += static_cast<double>(catalog.GetDisk(disk).capacity_bytes);
    total_bytes += static_cast<double>(inventory.sealed_bytes);
    const auto sealed_count =
        static_cast<double>(inventory.slots.size() - inventory.open_slots.size());
    total_count += sealed_count;
    long_chunk_bytes = std::max(long_chunk_bytes, static_cast<double>(inventory.sealed_bytes) /
                                                      std::max(sealed_count, 1.0));
  }
  balances_.assign(catalog.GetDiskCount(), {});
  if (total_capacity == 0 || total_bytes == 0) return;

  for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
    if (!catalog.GetDisk(disk).IsInService()) continue;
    const double share =
        total_bytes * static_cast<double>(catalog.GetDisk(disk).capacity_bytes) / total_capacity;
    const auto stored_bytes =
        static_cast<double>(context_.GetChunks().GetInventory(disk).sealed_bytes);
    balances_[disk] = {
        stored_bytes - share,
        std::max(
            {kToleranceFraction * share,
             kToleranceDeviations * std::sqrt(share * total_bytes / total_count),
             kMinToleranceChunkCount * long_chunk_bytes,
             kMinToleranceSetCount * static_cast<double>(active_copysets_.GetBytesPerDisk())})};
  }
  for (const auto& [chunk_id, move] : tracker_.GetMoves()) {
    if (!context_.GetChunks().FindReplica(chunk_id, move.source)) continue;
    const double length = context_.GetChunks().FindChunk(chunk_id)->length;
    CountMove(move, length);
    if (context_.GetChunks().FindReplica(chunk_id, move.destination)) {
      balances_[move.destination].excess_bytes -= length;
    }
  }
}

void Rebalancer::CountMove(ReplicaMove move, double byte_count) {
  balances_[move.source].excess_bytes -= byte_count;
  balances_[move.destination].excess_bytes += byte_count;
  balances_[move.destination].incoming_bytes += byte_count;
}

Task<size_t> Rebalancer::RequestMoves() {
  size_t move_count = 0;
  for (auto entry = migrations_.begin(); entry != migrations_.end();) {
    move_count += co_await ContinueMigration((entry++)->first);
  }
  std::vector<DiskIndex> sources;
  for (DiskIndex disk = 0; disk < balances_.size(); ++disk) {
    if (balances_[disk].excess_bytes > 0) sources.push_back(disk);
  }
  for (size_t count = 1; count <= kSamplesPerRound && !sources.empty() && context_.IsActive() &&
                         tracker_.GetMoves().size() < kMaxMoveCount;
       ++count) {
    const DiskIndex source = sources[context_.runtime.GetRandomBelow(sources.size())];
    if (const std::optional<DiskIndex> destination = StartMigration(source)) {
      move_count += co_await ContinueMigration(*destination);
    }
    if (count % kSamplesPerSlice == 0) co_await context_.EndSlice();
  }
  co_return move_count;
}

std::optional<DiskIndex> Rebalancer::StartMigration(DiskIndex source) {
  const ChunkTable& chunks = context_.GetChunks();
  const absl::btree_set<ChunkSlot>& slots = chunks.GetInventory(source).slots;
  if (slots.empty()) return std::nullopt;
  const ChunkSlot slot = *slots.lower_bound(
      *slots.begin() + context_.runtime.GetRandomBelow(*slots.rbegin() - *slots.begin() + 1));
  const ChunkId chunk_id = chunks.GetChunkId(slot);
  const double half_length = chunks.FindChunk(chunk_id)->length / 2.0;
  const Balance& source_balance = balances_[source];
  DiskList kept_disks = ListKeptDisks(chunk_id, source);
  if (source_balance.excess_bytes < half_length || !chunks.FindChunk(chunk_id)->is_sealed ||
      !tracker_.IsChunkOrdinary(chunk_id)) {
    return std::nullopt;
  }

  std::optional<DiskIndex> destination;
  // A single copy belongs to no copyset.
  const DiskList candidates =
      kept_disks.empty() ? SampleWritableDisks() : placement_.FindSubstitutes(kept_disks);
  for (const DiskIndex candidate : candidates) {
    if (candidate >= balances_.size() || migrations_.contains(candidate) ||
        !context_.GetCatalog().KeepsZones(kept_disks, source, candidate)) {
      continue;
    }
    const Balance& balance = balances_[candidate];
    const bool is_needed = source_balance.excess_bytes > source_balance.tolerance_bytes / 2 ||
                           balance.excess_bytes < -balance.tolerance_bytes / 2;
    if (is_needed && balance.excess_bytes < -half_length &&
        (!destination || balance.excess_bytes < balances_[*destination].excess_bytes)) {
      destination = candidate;
    }
  }
  if (destination) migrations_[*destination] = {source, std::move(kept_disks)};
  return destination;
}

DiskList Rebalancer::SampleWritableDisks() const {
  const std::vector<DiskIndex>& disks = context_.GetCatalog().GetWritableDisks();
  DiskList samples(std::min(disks.size(), kDestinationSampleCount));
  for (DiskIndex& disk : samples) disk = disks[context_.runtime.GetRandomBelow(disks.size())];
  return samples;
}

Task<size_t> Rebalancer::ContinueMigration(DiskIndex destination) {
  Migration& migration = migrations_.at(destination);
  const ReplicaMove move = {migration.source, destination};
  size_t move_count = 0;
  while (context_.IsActive() && balances_[destination].incoming_bytes < kMaxIncomingBytes &&
         tracker_.GetMoves().size() < kMaxMoveCount) {
    const ChunkTable& chunks = context_.GetChunks();
    const absl::btree_set<ChunkSlot>& slots = chunks.GetInventory(move.source).slots;
    const auto slot = slots.lower_bound(migration.next_slot);
    const ChunkId chunk_id = slot == slots.end() ? 0 : chunks.GetChunkId(*slot);
    if (chunk_id == 0 || !KeepsBalance(move, chunks.FindChunk(chunk_id)->length)) {
      migrations_.erase(destination);
      break;
    }
    migration.next_slot = *slot + 1;
    if (chunks.FindChunk(chunk_id)->is_sealed &&
        ListKeptDisks(chunk_id, move.source) == migration.kept_disks &&
        tracker_.IsChunkOrdinary(chunk_id) &&
        spreads_.KeepsSpread(chunk_id, migration.kept_disks, destination)) {
      CountMove(move, chunks.FindChunk(chunk_id)->length);
      tracker_.RequestMove(chunk_id, move);
      spreads_.RecordCopy(chunk_id, destination);
      ++move_count;
    }
    if (++visited_slot_count_ % kSlotsPerSlice == 0) co_await context_.EndSlice();
  }
  co_return move_count;
}

bool Rebalancer::KeepsBalance(ReplicaMove move, double byte_count) const {
  const Balance& source = balances_[move.source];
  const Balance& destination = balances_[move.destination];
  return context_.GetCatalog().GetDisk(move.destination).IsWritable() &&
         source.excess_bytes - byte_count / 2 > -source.tolerance_bytes / 2 &&
         destination.excess_bytes + byte_count / 2 < destination.tolerance_bytes / 2;
}

DiskList Rebalancer::ListKeptDisks(ChunkId chunk_id, DiskIndex source) const {
  DiskList kept_disks;
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    if (replica.disk_index != source) kept_disks.push_back(DiskIndex{replica.disk_index});
  }
  std::ranges::sort(kept_disks);
  return kept_disks;
}

}  // namespace rackfs
