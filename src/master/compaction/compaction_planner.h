#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "metadata/metadata_state.h"

namespace rackfs {

// Consecutive extents of one file that are to become one extent of a new chunk.
struct CompactionRange {
  FileId file_id = 0;
  uint64_t file_offset = 0;
  uint64_t length = 0;
  std::vector<proto::Extent> extents;
  // The only extent may contain a lost block, so it must not share a job.
  bool is_in_damaged_chunk = false;
  // For such a range, the replica to read. The compactor sets it.
  std::optional<DiskIndex> source_disk;
};

// True if no available disk has a good replica of the chunk, which must exist.
bool LacksGoodReplica(const ClusterState& state, ChunkId chunk_id);

// Walks all files in bounded slices and selects the ranges to rewrite: runs of small extents, and
// extents of damaged or mostly unreferenced chunks. Performs no I/O. The state may change between
// two slices.
//
// Lifetime: `state` must outlive the planner.
class CompactionPlanner {
 public:
  // The least number of consecutive small extents that is rewritten.
  static constexpr size_t kMinRunLength = 16;

  struct Options {
    uint64_t chunk_bytes = 0;
    // Files with a higher version count as being written.
    uint64_t max_version = 0;
    std::function<bool(ChunkId)> is_chunk_readable;
    // The space that the copies of shared extents of damaged chunks may take.
    uint64_t salvage_bytes = 0;
  };

  CompactionPlanner(const MetadataState& state, Options options)
      : state_(state), options_(std::move(options)) {}

  bool IsFinished() const { return has_listed_all_files_ && pending_file_ids_.empty(); }

  // Examines about a thousand files and extents.
  std::vector<CompactionRange> PlanSlice();

  // The highest version of the files that have been listed.
  uint64_t GetHighestVersion() const { return highest_version_; }

 private:
  enum class ExtentKind { kKept, kSmall, kInSparseChunk, kInDamagedChunk };

  struct Candidate {
    uint64_t file_offset = 0;
    proto::Extent extent;
    ExtentKind kind = ExtentKind::kKept;
  };

  void ListFiles();

  // Continues in the first pending file, and returns the number of extents that it examined.
  size_t ExamineExtents(std::vector<CompactionRange>& ranges);
  ExtentKind ClassifyExtent(uint64_t file_offset, const proto::Extent& extent) const;
  void SelectRanges(const std::vector<Candidate>& run, std::vector<CompactionRange>& ranges) const;

  const MetadataState& state_;
  const Options options_;
  uint64_t remaining_salvage_bytes_ = options_.salvage_bytes;
  uint64_t inode_cursor_ = 0;
  bool has_listed_all_files_ = false;
  uint64_t highest_version_ = 0;
  std::deque<FileId> pending_file_ids_;
  // The next offset in the first pending file.
  uint64_t file_offset_ = 0;
};

}  // namespace rackfs
