#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include <absl/container/btree_map.h>

#include "client/client_context.h"
#include "rackfs/types.h"

namespace rackfs {

using ExtentPointer = std::shared_ptr<const proto::LocatedExtent>;

inline uint64_t GetExtentEnd(const proto::LocatedExtent& extent) {
  return extent.file_offset() + extent.extent().length();
}

// Returns the end of `range` in a file of `file_size` bytes, which is not before its offset.
uint64_t GetRangeEnd(FileRange range, uint64_t file_size);

// Returns `reference` with `file_id` instead of its path. Its conditions still apply.
FileReference ReferenceById(FileReference reference, FileId file_id);

// The locations of the bytes of one version of a file, looked up in pages as they are needed.
// Appends and compaction do not change that version; anything else is ErrorReason::kFileChanged.
//
// Thread ownership: belongs to the runtime. Lifetime: must outlive its pending calls.
class ExtentCache {
 public:
  // Looks up the current version of `file` and the start of `range`.
  static Task<absl::StatusOr<std::shared_ptr<ExtentCache>>> Open(
      ClientContext& context, FileReference file, FileRange range,
      bool include_replica_details = false);

  ExtentCache(ClientContext& context, const FileReference& reference, FileInfo file,
              bool include_replica_details)
      : context_(context),
        file_(std::move(file)),
        reference_(ReferenceById(reference, file_.file_id)),
        include_replica_details_(include_replica_details),
        lookup_mutex_(context.runtime, 1) {}

  const FileInfo& GetFileInfo() const { return file_; }
  const FileReference& GetReference() const { return reference_; }

  // True once the masters are known to have been rolled back since the first lookup. An equal
  // `rewrite_version` then no longer implies equal content.
  bool IsRolledBack() const { return context_.masters.GetRollbackCount() != rollback_count_; }

  // Returns the cached extent that contains `offset`, or null.
  ExtentPointer FindExtent(uint64_t offset) const;

  // Returns the extent that contains `offset`. A lookup covers bytes up to `end` at most. Requires
  // `offset` < `end` <= the size of the file.
  Task<absl::StatusOr<ExtentPointer>> ResolveExtent(uint64_t offset, uint64_t end,
                                                    MasterCallOptions options);

  // Discards `extent`, whose locations or token are stale, and all that is as old.
  void InvalidateExtent(const ExtentPointer& extent);

  // Makes later lookups list decoders for `chunk_id`, until other chunks have displaced it.
  void RequestDecoders(ChunkId chunk_id);

 private:
  void InsertExtents(proto::QueryResponse& response);

  ClientContext& context_;
  const FileInfo file_;
  const FileReference reference_;
  const bool include_replica_details_;
  const uint64_t rollback_count_ = context_.masters.GetRollbackCount();
  Semaphore lookup_mutex_;
  std::vector<ChunkId> decoded_chunk_ids_;
  // By file offset. Extents from different lookups can overlap.
  absl::btree_map<uint64_t, ExtentPointer> extents_;
};

}  // namespace rackfs
