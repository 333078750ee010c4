#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/tables.h"
#include "proto/command.pb.h"

namespace rackfs::metadata {

// Finds the bytes that only the read-only snapshots of one team keep. A byte that several of them
// keep is charged to the one that expires last. Files with the same version share their bytes, even
// if compaction has given each its own copy. The state may change between the steps; the next scan
// corrects what that distorts.
class SnapshotChargeScan {
 public:
  SnapshotChargeScan(const Tables& tables, TeamId team_id);

  // Examines about `budget` inodes and extents. Returns true if the scan has ended.
  bool Advance(const Tables& tables, int64_t budget);

  // Returns all charges if one differs from `tables` or is that of an unscanned snapshot, and
  // otherwise none.
  proto::SetSnapshotCharges GetChangedCharges(const Tables& tables) const;

 private:
  struct PendingInode {
    FileId file_id = 0;
    // The first sort key of a directory, or offset of a file, that remains to be examined.
    std::string sort_key;
    uint64_t offset = 0;
  };

  // Continues with the trash, and then with the snapshots. Returns false if none remains.
  bool SelectNextRoot(const Tables& tables);
  void ScanDirectory(const Tables& tables, InodeSlot slot, PendingInode position, int64_t& budget);
  void ScanFile(const Tables& tables, InodeSlot slot, PendingInode position, int64_t& budget);
  // Adds `extent` to `seen_ranges_`, and returns the number of bytes that were new.
  uint64_t AddRange(const Extent& extent);

  TeamId team_id_;
  // How many more bytes the live files and the trash may add to `seen_ranges_`. Without a limit,
  // temporary copies of one snapshot after another would hide them all.
  uint64_t remaining_live_bytes_ = UINT64_MAX;
  std::vector<PendingInode> pending_inodes_;
  std::optional<TrashKey> next_trash_key_;
  // End times and ids, in ascending order.
  std::vector<std::pair<int64_t, FileId>> pending_snapshots_;
  // The last one belongs to the snapshot that is being scanned.
  proto::SetSnapshotCharges charges_;
  // The end of each maximal range, by chunk and start.
  absl::btree_map<std::pair<ChunkId, uint64_t>, uint64_t> seen_ranges_;
  absl::btree_set<uint64_t> seen_versions_;
};

}  // namespace rackfs::metadata
