#include "client/file_gaps.h"

#include <algorithm>
#include <set>

#include "client/client_context.h"
#include "client/proto_conversion.h"
#include "client/read/replica_errors.h"
#include "client/read/replica_read.h"

namespace rackfs {
namespace {

constexpr size_t kMaxConcurrentFileCount = 16;

bool HasDeadServer(const proto::LocatedExtent& extent) {
  return std::ranges::any_of(extent.replicas(), [](const proto::ReplicaLocation& replica) {
    return replica.state() == "dead";
  });
}

enum class ReplicaPresence : uint8_t { kPresent, kAbsent, kUnknown };

// Asks the servers of the suspect replicas. `unanswered_disk_ids`, which must outlive the task,
// collects the disks that are not asked again.
Task<ReplicaPresence> CheckSuspectReplicas(ClientContext& context, ExtentPointer extent,
                                           std::set<DiskId>& unanswered_disk_ids) {
  const FileRange chunk_range = {extent->extent().chunk_offset(), extent->extent().length()};
  ReplicaPresence presence = ReplicaPresence::kAbsent;
  for (int index = 0; index < extent->replicas_size(); ++index) {
    const proto::ReplicaLocation& replica = extent->replicas(index);
    if (replica.state() != "suspect" && replica.state() != "good") continue;
    if (!unanswered_disk_ids.contains(replica.disk_id())) {
      const auto response =
          co_await CheckReplicaRange(context, extent, index, chunk_range, /*verify_data=*/false);
      if (response.ok() && response->damaged_ranges().empty()) co_return ReplicaPresence::kPresent;
      if (response.ok() || IsReplicaDamage(response.status())) continue;
      unanswered_disk_ids.insert(replica.disk_id());
    }
    presence = ReplicaPresence::kUnknown;
  }
  co_return presence;
}

Task<absl::StatusOr<FileGaps>> FindGapsInRange(ClientContext& context, FileReference file,
                                               FileRange searched_range, bool needs_holes) {
  proto::QueryRequest request;
  proto::LookupExtents& lookup = *request.mutable_lookup_extents();
  *lookup.mutable_file() = EncodeFileReference(file);
  lookup.set_offset(searched_range.offset);
  lookup.set_length(std::min(searched_range.length, kMaxFileBytes));
  lookup.set_include_replica_details(true);
  lookup.set_skips_available_extents(!needs_holes);
  FileGaps gaps;
  std::set<DiskId> unanswered_disk_ids;
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::QueryResponse response,
                        co_await context.masters.SendQuery(request, {.is_continuation = true}));
    if (gaps.file.file_id == 0) gaps.file = DecodeFileInfo(response.file());
    lookup.mutable_file()->set_file_id(gaps.file.file_id);
    for (const proto::LocatedExtent& extent : response.extents()) {
      const FileRange range = {extent.file_offset(), extent.extent().length()};
      if (extent.extent().chunk_id() == 0) AppendRange(range, gaps.holes);
      ReplicaPresence presence = ReplicaPresence::kPresent;
      if (IsExtentLost(extent) &&
          extent.parity_state() != proto::LocatedExtent::PARITY_STATE_DECODABLE) {
        presence = co_await CheckSuspectReplicas(
            context, std::make_shared<proto::LocatedExtent>(extent), unanswered_disk_ids);
      }
      const bool may_be_rebuilt =
          extent.parity_state() == proto::LocatedExtent::PARITY_STATE_REBUILDABLE ||
          extent.parity_state() == proto::LocatedExtent::PARITY_STATE_UNAVAILABLE;
      if (presence == ReplicaPresence::kAbsent && may_be_rebuilt)
        presence = ReplicaPresence::kUnknown;
      if (presence != ReplicaPresence::kPresent) AppendRange(range, gaps.lost_ranges);
      gaps.has_unanswered_check |= presence == ReplicaPresence::kUnknown;
      if (presence == ReplicaPresence::kAbsent && !gaps.destroyed_range && !HasDeadServer(extent)) {
        gaps.destroyed_range = range;
      }
      const uint64_t end = range.offset + range.length;
      lookup.set_length(lookup.length() - (end - lookup.offset()));
      lookup.set_offset(end);
    }
    if (!response.has_more()) co_return gaps;
  }
}

}  // namespace

bool IsExtentLost(const proto::LocatedExtent& extent) {
  return extent.extent().chunk_id() != 0 &&
         std::ranges::none_of(extent.replicas(), [](const proto::ReplicaLocation& replica) {
           return replica.state() == "good" && !replica.is_suspect();
         });
}

void AppendRange(FileRange range, std::vector<FileRange>& ranges) {
  if (!ranges.empty() && ranges.back().offset + ranges.back().length == range.offset) {
    ranges.back().length += range.length;
  } else {
    ranges.push_back(range);
  }
}

std::vector<FileRange> SubtractRanges(const std::vector<FileRange>& ranges,
                                      const std::vector<FileRange>& holes) {
  const auto get_end = [](const FileRange& range) { return range.offset + range.length; };
  std::vector<FileRange> parts;
  for (const FileRange& range : ranges) {
    uint64_t offset = range.offset;
    for (auto hole = std::ranges::upper_bound(holes, offset, {}, get_end);
         hole != holes.end() && hole->offset < get_end(range); ++hole) {
      if (offset < hole->offset) parts.push_back({offset, hole->offset - offset});
      offset = get_end(*hole);
    }
    if (offset < get_end(range)) parts.push_back({offset, get_end(range) - offset});
  }
  return parts;
}

uint64_t SumRangeLengths(const std::vector<FileRange>& ranges) {
  uint64_t byte_count = 0;
  for (const FileRange& range : ranges) byte_count += range.length;
  return byte_count;
}

Task<absl::StatusOr<FileGaps>> FindFileGaps(ClientContext& context, FileId file_id) {
  return FindGapsInRange(context, FileReference::FromId(file_id), {}, /*needs_holes=*/true);
}

Task<absl::StatusOr<std::vector<FileGaps>>> FindDamagedSources(
    ClientContext& context, std::vector<ConcatenationSource> sources) {
  std::vector<FileGaps> damaged_files;
  while (!sources.empty()) {
    std::vector<Task<absl::StatusOr<FileGaps>>> searches;
    for (; !sources.empty() && searches.size() < kMaxConcurrentFileCount; sources.pop_back()) {
      searches.push_back(FindGapsInRange(context, sources.back().file, sources.back().range,
                                         /*needs_holes=*/false));
    }
    for (const auto& gaps : co_await WaitForAll(context.runtime, std::move(searches))) {
      if (absl::IsNotFound(gaps.status())) continue;
      CO_RETURN_IF_ERROR(gaps.status());
      if (!gaps->lost_ranges.empty()) damaged_files.push_back(*gaps);
    }
  }
  co_return damaged_files;
}

Task<absl::Status> CheckNoStagedRangeIsLost(ClientContext& context, std::vector<FileId> file_ids) {
  std::vector<ConcatenationSource> sources;
  sources.reserve(file_ids.size());
  for (const FileId file_id : file_ids) sources.push_back({FileReference::FromId(file_id)});
  const TimePoint deadline = context.GetDeadline();
  Backoff backoff;
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::vector<FileGaps> files,
                        co_await FindDamagedSources(context, sources));
    if (files.empty()) co_return absl::OkStatus();
    for (const FileGaps& gaps : files) {
      if (const std::optional<FileRange>& range = gaps.destroyed_range) {
        co_return absl::DataLossError(absl::StrFormat(
            "uploaded data has no intact replica any more: staging_file_id=%d byte_range=[%d, %d)",
            gaps.file.file_id, range->offset, range->offset + range->length));
      }
    }
    const absl::Status error = absl::UnavailableError(absl::StrFormat(
        "the servers that hold uploaded data are down: staging_file_id=%d offset=%d",
        files.front().file.file_id, files.front().lost_ranges.front().offset));
    if (!std::ranges::all_of(files, &FileGaps::has_unanswered_check)) co_return error;
    if (!co_await backoff.WaitForRetry(context.runtime, error, deadline)) co_return error;
  }
}

}  // namespace rackfs
