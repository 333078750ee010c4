#pragma once

#include <memory>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/status/statusor.h>

#include "chunkserver/replica/replica.h"

namespace rackfs {

// The files that a disk has of a chunk besides its replica. They come from an operator's copy, an
// interrupted replacement or a partial copy, and may hold the only intact bytes.
//
// Thread ownership: belongs to the device's runtime. Lifetime: must outlive its calls.
class DuplicateSet {
 public:
  using Files = std::vector<std::shared_ptr<ReplicaFile>>;

  explicit DuplicateSet(Device& device) : device_(device) {}

  void AddFile(const ReplicaName& name);

  // Does not remove the file from the disk.
  void EraseFile(const ReplicaName& name);

  std::vector<ReplicaName> ListFiles(ChunkId chunk_id) const;

  // Returns the lowest chunk id above `chunk_id` that has a duplicate.
  std::optional<ChunkId> FindNextChunk(ChunkId chunk_id) const;

  // Omits files that are absent or cannot be opened. An error is transient. The duplicates of
  // `chunk_id` must not change during the call.
  Task<absl::StatusOr<Files>> OpenFiles(ChunkId chunk_id);

 private:
  Device& device_;
  absl::btree_multimap<ChunkId, ReplicaName> names_;
  // The latest result of OpenFiles(), which a repair requests once for each piece.
  Files open_files_;
};

}  // namespace rackfs
