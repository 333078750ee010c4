#include "metadata/queries/storage_scan.h"

#include <algorithm>
#include <optional>

#include "metadata/tables.h"

namespace rackfs::metadata {
namespace {

// In inodes, ancestors and extents.
constexpr int64_t kStepBudget = 1024;
constexpr int64_t kNanosecondsPerMs = 1'000'000;

// Returns the rule of `directory`, or nullopt if that is not in the namespace. Subtracts its depth
// from `budget`.
std::optional<StorageRule> FindLinkedRule(const InodeTable& inodes, InodeSlot directory,
                                          int64_t& budget) {
  StorageRule rule;
  for (;; directory = inodes[directory].parent, --budget) {
    if (inodes[directory].state != InodeState::kLinked) return std::nullopt;
    if (!rule.is_set) rule = inodes[directory].extras.GetFields().storage_rule;
    if (directory == kRootSlot) return rule;
  }
}

}  // namespace

void StorageScanner::ScanStep(const Tables& tables, int64_t time_unix_ms, Visitor visitor) {
  const InodeTable& inodes = tables.inodes;
  // Consecutive files mostly share their directory.
  std::optional<InodeSlot> directory;
  std::optional<StorageRule> rule;
  for (int64_t budget = kStepBudget; slot_ < inodes.GetSlotCount(); ++slot_, offset_ = 0) {
    if (--budget <= 0) return;
    const Inode& inode = inodes[slot_];
    if (inode.state != InodeState::kLinked || inode.IsDirectory()) continue;
    if (std::exchange(directory, inode.parent) != inode.parent) {
      rule = FindLinkedRule(inodes, inode.parent, budget);
    }
    const ExtentList& list = inode.GetFile().extents;
    if (!rule || offset_ >= list.GetSize()) continue;
    const int64_t age_ms = time_unix_ms - inode.change_time_unix_ns / kNanosecondsPerMs;
    const FileUse use = {
        .is_cold = rule->is_cold != 0,
        .is_due = rule->is_cold && std::max<int64_t>(age_ms, 0) / 1000 >= rule->min_age_seconds,
        .age_ms = age_ms};
    tables.extents.VisitExtents(list, offset_, list.GetSize() - offset_,
                                [&](uint64_t file_offset, const Extent& extent) {
                                  if (!extent.IsHole()) visitor(extent.GetChunkId(), use);
                                  offset_ = file_offset + extent.GetLength();
                                  return --budget > 0;
                                });
    if (offset_ < list.GetSize()) return;
  }
  is_finished_ = true;
}

}  // namespace rackfs::metadata
