#include "paxos/storage/manifest_rebuilder.h"

#include <charconv>
#include <map>
#include <tuple>

#include "common/status.h"
#include "paxos/storage/log_format.h"
#include "paxos/storage/segment_reader.h"
#include "paxos/storage/snapshot_io.h"

namespace rackfs::paxos {
namespace {

// Increases from one record to the next: the promise, the preceding entry and the entries' size.
using RecordOrder = std::tuple<Ballot, LogPosition, size_t>;

uint64_t ParseFileId(const std::string& path) {
  uint64_t file_id = 0;
  std::from_chars(path.data() + path.rfind('/') + 1, path.data() + path.size(), file_id, 16);
  return file_id;
}

Task<std::optional<RecordOrder>> ReadLastRecordOrder(File& file, uint64_t file_id) {
  const auto bytes = co_await ReadSegment(file, std::nullopt, ReadErrorPolicy::kSubstitute);
  if (!bytes.ok()) co_return std::nullopt;
  const ParsedSegment segment = ParseLogSegment(file_id, *bytes);
  wire::LogRecord record;
  if (segment.records.empty() || !record.ParseFromString(segment.records.back())) {
    co_return std::nullopt;
  }
  co_return RecordOrder(Decode(record.promised_ballot()), Decode(record.span().previous()),
                        record.span().entries().size());
}

}  // namespace

Task<absl::StatusOr<Manifest>> RebuildManifest(Runtime& runtime, Disk& disk, Manifest manifest) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> paths, co_await ListDataFiles(disk));
  manifest.snapshot_file_id.reset();
  LogPosition snapshot_position;
  std::multimap<RecordOrder, uint64_t> segment_ids;
  for (const std::string& path : paths) {
    const uint64_t file_id = ParseFileId(path);
    const auto file = co_await disk.OpenFile(path, {});
    if (!file.ok()) continue;
    if (path == GetSegmentPath(file_id)) {
      const std::optional<RecordOrder> order = co_await ReadLastRecordOrder(**file, file_id);
      if (order) segment_ids.emplace(*order, file_id);
    }
    if (path != GetSnapshotPath(file_id)) continue;
    const auto snapshot = co_await LoadSnapshot(runtime, MakeFileSource(*file), nullptr);
    if (!snapshot.ok()) continue;
    if (snapshot->cluster_id != manifest.cluster_id) {
      co_return absl::FailedPreconditionError(
          absl::StrFormat("snapshot belongs to another cluster: path=%s expected=%s actual=%s",
                          path, manifest.cluster_id, snapshot->cluster_id));
    }
    if (snapshot->last < snapshot_position) continue;
    snapshot_position = snapshot->last;
    manifest.snapshot_file_id = file_id;
  }
  manifest.segments.clear();
  for (const auto& [order, file_id] : segment_ids)
    manifest.segments.push_back({.file_id = file_id});
  co_return manifest;
}

}  // namespace rackfs::paxos
