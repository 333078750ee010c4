#pragma once

#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "proto/master.pb.h"
#include "rackfs/types.h"
#include "runtime/task.h"

// Finds the ranges of a file for which neither the masters nor a chunkserver confirm a replica.

namespace rackfs {

struct ClientContext;

struct FileGaps {
  // As of the start of the search.
  FileInfo file;
  std::vector<FileRange> holes;
  std::vector<FileRange> lost_ranges;
  // The first of the lost extents that has no replica on a dead or silent server, which could
  // return.
  std::optional<FileRange> destroyed_range;
  // A lost extent has a suspect replica whose server did not answer.
  bool has_unanswered_check = false;
};

// True if the masters vouch for no replica. A suspect one does not count, because after a restore
// its disk may have deleted it. `extent` must have been looked up with replica details.
bool IsExtentLost(const proto::LocatedExtent& extent);

// Merges `range` into the last of `ranges` if they are adjacent.
void AppendRange(FileRange range, std::vector<FileRange>& ranges);

// Returns the parts of `ranges` outside `holes`, which are disjoint and sorted.
std::vector<FileRange> SubtractRanges(const std::vector<FileRange>& ranges,
                                      const std::vector<FileRange>& holes);
uint64_t SumRangeLengths(const std::vector<FileRange>& ranges);

// Each range between two holes costs a commit and an extent, so a copy stores shorter ones as
// zeros.
inline constexpr uint64_t kMinHoleBytes = uint64_t{1} << 20;

// Returns what a staging file with `gaps` lacks of a source with `size` bytes and `holes`.
inline std::vector<FileRange> ListMissingRanges(const FileGaps& gaps, uint64_t size,
                                                const std::vector<FileRange>& holes) {
  std::vector<FileRange> ranges = gaps.holes;
  ranges.insert(ranges.end(), gaps.lost_ranges.begin(), gaps.lost_ranges.end());
  if (gaps.file.size < size) ranges.push_back({gaps.file.size, size - gaps.file.size});
  return SubtractRanges(ranges, holes);
}

Task<absl::StatusOr<FileGaps>> FindFileGaps(ClientContext& context, FileId file_id);

// Returns the gaps, but not all holes, of those `sources` that have a lost range. Ignores the ones
// that do not exist.
Task<absl::StatusOr<std::vector<FileGaps>>> FindDamagedSources(
    ClientContext& context, std::vector<ConcatenationSource> sources);

// Precedes a publication. Returns DataLoss if one of the files has a lost range, or Unavailable if
// dead or silent servers may still hold those ranges. Ignores the ids that do not exist, which the
// publication reports.
Task<absl::Status> CheckNoStagedRangeIsLost(ClientContext& context, std::vector<FileId> file_ids);

}  // namespace rackfs
