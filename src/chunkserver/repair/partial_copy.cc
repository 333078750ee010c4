#include "chunkserver/repair/partial_copy.h"

#include <algorithm>
#include <iterator>

#include "common/chunk_generation.h"
#include "common/crc32c.h"
#include "protocol/block_checksums.h"

namespace rackfs {
namespace {

Task<std::vector<ChunkFragment>> ReadPiece(RepairSources& sources, uint64_t offset, uint64_t length,
                                           RateLimiter::Permit permit) {
  std::vector<ChunkFragment> fragments = co_await sources.ReadIntactFragments(offset, length);
  permit.reset();
  co_return fragments;
}

absl::Status CheckNoSourceSkipped(const RepairSources& sources, ChunkId chunk_id) {
  if (!sources.HasSkippedSource()) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("a source failed during a partial copy: chunk_id=%016x", chunk_id));
}

}  // namespace

PartialCopy::PartialCopy(ServerContext& server, ServedDisk& disk, RepairSources& sources,
                         proto::ChunkSummary committed, Options options)
    : server_(server),
      disk_(disk),
      sources_(sources),
      committed_(std::move(committed)),
      options_(std::move(options)),
      has_all_checksums_(!IsClusterSpecific(committed_.chunk_id())) {}

Task<absl::Status> PartialCopy::WriteFile(std::string path) {
  sources_.RequireCommittedChecksums(committed_);
  const uint64_t failed_flush_count = disk_.device.GetFailedFlushCount();
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                      co_await disk_.device.OpenFile(std::move(path), OpenMode::kCreateOrTruncate));
  for (uint64_t offset = 0; offset < committed_.length(); offset += options_.batch_bytes) {
    const uint64_t end = std::min(offset + options_.batch_bytes, committed_.length());
    const Semaphore::Permit buffer_permit =
        co_await disk_.repair_buffers.Acquire(end - offset, options_.deadline);
    CO_ASSIGN_OR_RETURN(std::vector<ChunkFragment> fragments, co_await FetchFragments(offset, end));
    CO_RETURN_IF_ERROR(co_await WriteFragments(*file, std::move(fragments), end));
  }
  if (copied_bytes_ == 0 || copied_bytes_ == committed_.length() ||
      (has_all_checksums_ && crc32c_ != committed_.crc32c())) {
    co_return absl::DataLossError(
        absl::StrFormat("the sources are unreadable or contradict the committed CRC: "
                        "chunk_id=%016x readable_bytes=%d",
                        committed_.chunk_id(), copied_bytes_));
  }
  CO_RETURN_IF_ERROR(
      co_await disk_.device.Run(file->Truncate(file_end_ + (IsServed() ? kOmittedIndexBytes : 0))));
  CO_RETURN_IF_ERROR(co_await disk_.device.SyncFile(*file));
  co_return disk_.device.CheckFlushesSince(failed_flush_count);
}

bool PartialCopy::IsServed() const {
  return IsClusterSpecific(committed_.chunk_id()) || has_all_checksums_ ||
         !sources_.HasUnverifiedBytes();
}

Task<absl::StatusOr<std::vector<ChunkFragment>>> PartialCopy::FetchFragments(uint64_t offset,
                                                                             uint64_t end) {
  absl::Status status;
  std::vector<Promise<std::vector<ChunkFragment>>> pieces;
  for (; offset < end; offset += options_.piece_bytes) {
    const uint64_t length = std::min(options_.piece_bytes, end - offset);
    // Pacing a range that has no bytes would keep the rate of the job from other chunks.
    if (sources_.IsKnownUnreadable(offset, length)) continue;
    absl::StatusOr<RateLimiter::Permit> permit = co_await options_.admit_piece(length);
    status = permit.status();
    if (!status.ok()) break;
    pieces.push_back(
        StartTask(server_.runtime, ReadPiece(sources_, offset, length, *std::move(permit))));
  }
  std::vector<ChunkFragment> fragments;
  for (const auto& piece : pieces) {
    std::vector<ChunkFragment> piece_fragments = *co_await piece.TakeValue();
    std::ranges::move(piece_fragments, std::back_inserter(fragments));
  }
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(CheckNoSourceSkipped(sources_, committed_.chunk_id()));
  co_return fragments;
}

Task<absl::Status> PartialCopy::WriteFragments(File& file, std::vector<ChunkFragment> fragments,
                                               uint64_t end) {
  RecordBatch batch(committed_.chunk_id());
  for (auto fragment = fragments.begin(); fragment != fragments.end();) {
    CO_RETURN_IF_ERROR(co_await AddLostRecords(batch, fragment->offset));
    Record record{.file_offset = static_cast<uint32_t>(file_end_),
                  .chunk_offset = static_cast<uint32_t>(fragment->offset)};
    const uint64_t max_end = (fragment->offset / options_.record_bytes + 1) * options_.record_bytes;
    std::vector<Buffer> parts;
    for (; fragment != fragments.end() && fragment->offset == record.GetChunkEnd() &&
           fragment->offset < max_end;
         ++fragment) {
      record.length += static_cast<uint32_t>(fragment->data.size());
      parts.push_back(std::move(fragment->data));
    }
    const Buffer data = Buffer::Concatenate(parts);
    batch.AddRecord(record, data);
    AdvancePastRecord(record, ComputeCrc32c(data.GetView()));
    copied_bytes_ += record.length;
  }
  CO_RETURN_IF_ERROR(co_await AddLostRecords(batch, end));
  co_return co_await batch.WriteRecords(server_, disk_, file, options_.deadline);
}

Task<absl::Status> PartialCopy::AddLostRecords(RecordBatch& batch, uint64_t end) {
  while (has_all_checksums_ && chunk_end_ < end) {
    const Record record{
        .file_offset = static_cast<uint32_t>(file_end_),
        .chunk_offset = static_cast<uint32_t>(chunk_end_),
        .length = static_cast<uint32_t>(GetBlockLength(chunk_end_, end - chunk_end_))};
    CO_ASSIGN_OR_RETURN(const RateLimiter::Permit permit, co_await options_.admit_piece(0));
    const std::optional<uint32_t> crc32c =
        co_await sources_.FindStoredChecksum(record.chunk_offset, record.length);
    has_all_checksums_ = crc32c.has_value();
    if (!crc32c) break;
    batch.AddLostRecord(record, *crc32c);
    AdvancePastRecord(record, *crc32c);
  }
  co_return CheckNoSourceSkipped(sources_, committed_.chunk_id());
}

void PartialCopy::AdvancePastRecord(const Record& record, uint32_t crc32c) {
  file_end_ = record.GetFileEnd();
  chunk_end_ = record.GetChunkEnd();
  crc32c_ = CombineCrc32c(crc32c_, crc32c, record.length);
}

}  // namespace rackfs
