#include "master/control/repair/disk_scanner.h"

#include <algorithm>
#include <ranges>

namespace rackfs {

bool DiskScanner::ExamineDisk(DiskIndex disk, bool has_backoffs) {
  const DiskCatalog& catalog = context_.GetCatalog();
  if (disk >= assessed_disks_.size()) assessed_disks_.resize(disk + 1);
  const DiskInventory& inventory = context_.GetChunks().GetInventory(disk);
  DiskView& assessed_view = assessed_disks_[disk];
  if (!context_.GetServers().GetDisk(disk).has_changed_rack) {
    assessed_view.rack = catalog.GetDisk(disk).rack;
    assessed_view.zone = catalog.GetDisk(disk).zone;
  }
  if (inventory.slots.empty() && context_.GetState().GetPendingDeletions(disk).empty()) {
    assessed_view = catalog.GetDisk(disk);
  }
  // A restart can bring the file of a lost chunk, and can end before a walk would start.
  const LogIndex registration_index =
      context_.GetServers().GetServerOfDisk(disk).registration_log_index;
  registration_indexes_.resize(assessed_disks_.size());
  const bool may_end_backoff =
      std::exchange(registration_indexes_[disk], registration_index) != registration_index &&
      has_backoffs &&
      !(inventory.bad_slots.empty() && context_.GetState().GetPendingDeletions(disk).empty());
  if (may_end_backoff) unassessed_disks_.insert(disk);
  if (!may_end_backoff && assessed_view.HasSameState(catalog.GetDisk(disk))) return false;
  ScheduleWalk(disk);
  return true;
}

void DiskScanner::ForceWalk(DiskIndex disk) {
  unassessed_disks_.insert(disk);
  ScheduleWalk(disk);
}

void DiskScanner::AdvanceWalks(size_t max_count) {
  for (size_t count = 0; count < max_count && HasWork();) {
    if (!walk_) StartNextWalk();
    count += 1 + (walk_ ? ContinueWalk(max_count - count) : 0);
  }
}

bool DiskScanner::HasUrgentWork() const {
  return (walk_ && !walk_->is_deferred) || (HasWaitingWalks() && !waiting_walks_.begin()->first);
}

uint64_t DiskScanner::CountUnassessedChunks() const {
  uint64_t count = walk_ ? CountPossiblyDegradedChunks(walk_->disk) : 0;
  for (const auto& [is_deferred, disk] : waiting_walks_) count += CountPossiblyDegradedChunks(disk);
  return count;
}

uint32_t DiskScanner::ComputeMaxMissingRacks(size_t known_count) const {
  absl::btree_set<RackIndex> unassessed_racks;
  if (walk_ && walk_->may_lower_redundancy) {
    unassessed_racks.insert(assessed_disks_[walk_->disk].rack);
  }
  for (const auto& [is_deferred, disk] : waiting_walks_) {
    if (MayLowerRedundancy(disk)) unassessed_racks.insert(assessed_disks_[disk].rack);
  }
  if (unassessed_racks.empty()) return known_count;

  // A rack that is assessed in part must not count twice.
  absl::btree_set<RackIndex> faulty_racks;
  for (DiskIndex disk = 0;
       disk < assessed_disks_.size() && !kStandardRedundancy.HasEnoughRacks(faulty_racks.size());
       ++disk) {
    if (CountPossiblyDegradedChunks(disk) > 0) faulty_racks.insert(assessed_disks_[disk].rack);
  }
  return std::clamp(faulty_racks.size(), known_count, known_count + unassessed_racks.size());
}

void DiskScanner::ScheduleWalk(DiskIndex disk) {
  // A change between healthy and suspect affects the counts but hardly the queue.
  const DiskView& view = context_.GetCatalog().GetDisk(disk);
  const bool is_deferred =
      std::max(view.condition, assessed_disks_[disk].condition) <= DiskCondition::kSuspect &&
      !view.is_draining && !unassessed_disks_.contains(disk);
  waiting_walks_.erase({!is_deferred, disk});
  waiting_walks_.emplace(is_deferred, disk);
}

void DiskScanner::StartNextWalk() {
  const auto [is_deferred, disk] = waiting_walks_.extract(waiting_walks_.begin()).value();
  const DiskView& view = context_.GetCatalog().GetDisk(disk);
  const bool may_lower_redundancy = MayLowerRedundancy(disk);
  if (unassessed_disks_.erase(disk) == 0 && assessed_disks_[disk].HasSameState(view)) return;
  walk_ = {.disk = disk, .is_deferred = is_deferred, .may_lower_redundancy = may_lower_redundancy};
  assessed_disks_[disk] = view;
}

size_t DiskScanner::ContinueWalk(size_t max_count) {
  if (walk_->next_deletion) return ContinueDeletionWalk(max_count);
  const absl::btree_set<ChunkSlot>& slots = context_.GetChunks().GetInventory(walk_->disk).slots;
  size_t count = 0;
  const auto first_slot = slots.lower_bound(walk_->next_slot);
  auto slot = first_slot;
  for (; slot != slots.end() && count < max_count; ++slot, ++count) {
    context_.GetChunks().PrefetchRecord(*slot);
  }
  for (const ChunkSlot visited_slot : std::ranges::subrange(first_slot, slot)) {
    visit_chunk_(context_.GetChunks().GetChunkId(visited_slot));
  }
  if (slot == slots.end()) {
    walk_->next_deletion = 0;
  } else {
    walk_->next_slot = *slot;
  }
  return count;
}

size_t DiskScanner::ContinueDeletionWalk(size_t max_count) {
  const PendingDeletions& deletions = context_.GetState().GetPendingDeletions(walk_->disk);
  size_t count = 0;
  auto deletion = deletions.lower_bound(*walk_->next_deletion);
  for (; deletion != deletions.end() && count < max_count; ++deletion, ++count) {
    if (context_.GetChunks().FindChunk(deletion->first) != nullptr) visit_chunk_(deletion->first);
  }
  if (deletion == deletions.end()) {
    walk_.reset();
  } else {
    walk_->next_deletion = deletion->first;
  }
  return count;
}

uint64_t DiskScanner::CountPossiblyDegradedChunks(DiskIndex disk) const {
  const DiskInventory& inventory = context_.GetChunks().GetInventory(disk);
  const bool is_healthy = context_.GetCatalog().GetDisk(disk).condition == DiskCondition::kHealthy;
  return is_healthy && !context_.GetServers().GetDisk(disk).has_changed_rack
             ? inventory.bad_slots.size()
             : inventory.slots.size();
}

bool DiskScanner::MayLowerRedundancy(DiskIndex disk) const {
  return assessed_disks_[disk].condition == DiskCondition::kHealthy &&
         CountPossiblyDegradedChunks(disk) > 0;
}

}  // namespace rackfs
