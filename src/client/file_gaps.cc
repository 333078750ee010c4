#include "client/file_gaps.h"

#include <algorithm>

#include "client/client_context.h"
#include "client/proto_conversion.h"

namespace rackfs {
namespace {

constexpr size_t kMaxConcurrentFileCount = 16;

}  // namespace

bool IsExtentLost(const proto::LocatedExtent& extent) {
  return extent.extent().chunk_id() != 0 &&
         std::ranges::none_of(extent.replicas(), [](const proto::ReplicaLocation& replica) {
           return replica.state() == "good" || replica.state() == "suspect";
         });
}

void AppendRange(FileRange range, std::vector<FileRange>& ranges) {
  if (!ranges.empty() && ranges.back().offset + ranges.back().length == range.offset) {
    ranges.back().length += range.length;
  } else {
    ranges.push_back(range);
  }
}

Task<absl::StatusOr<FileGaps>> FindFileGaps(ClientContext& context, FileId file_id) {
  proto::QueryRequest request;
  proto::LookupExtents& lookup = *request.mutable_lookup_extents();
  lookup.mutable_file()->set_file_id(file_id);
  lookup.set_length(kMaxFileBytes);
  lookup.set_include_replica_details(true);
  FileGaps gaps;
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::QueryResponse response,
                        co_await context.masters.SendQuery(request, {.is_continuation = true}));
    if (lookup.offset() == 0) gaps.file = DecodeFileInfo(response.file());
    for (const proto::LocatedExtent& extent : response.extents()) {
      const FileRange range = {extent.file_offset(), extent.extent().length()};
      if (extent.extent().chunk_id() == 0) AppendRange(range, gaps.holes);
      if (IsExtentLost(extent)) AppendRange(range, gaps.lost_ranges);
      lookup.set_offset(range.offset + range.length);
    }
    if (!response.has_more()) co_return gaps;
  }
}

Task<absl::Status> CheckNoStagedRangeIsLost(ClientContext& context, std::vector<FileId> file_ids) {
  while (!file_ids.empty()) {
    std::vector<Task<absl::StatusOr<FileGaps>>> searches;
    for (; !file_ids.empty() && searches.size() < kMaxConcurrentFileCount; file_ids.pop_back()) {
      searches.push_back(FindFileGaps(context, file_ids.back()));
    }
    for (const auto& gaps : co_await WaitForAll(context.runtime, std::move(searches))) {
      if (absl::IsNotFound(gaps.status())) continue;
      CO_RETURN_IF_ERROR(gaps.status());
      if (gaps->lost_ranges.empty()) continue;
      const FileRange& range = gaps->lost_ranges.front();
      co_return absl::DataLossError(absl::StrFormat(
          "uploaded data has no intact replica any more: staging_file_id=%d byte_range=[%d, %d)",
          gaps->file.file_id, range.offset, range.offset + range.length));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace rackfs
