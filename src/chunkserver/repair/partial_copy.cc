#include "chunkserver/repair/partial_copy.h"

#include <algorithm>
#include <iterator>

#include "chunkserver/repair/record_batch.h"

namespace rackfs {
namespace {

Task<std::vector<ChunkFragment>> ReadPiece(RepairSources& sources, uint64_t offset, uint64_t length,
                                           RateLimiter::Permit permit) {
  std::vector<ChunkFragment> fragments = co_await sources.ReadIntactFragments(offset, length);
  permit.reset();
  co_return fragments;
}

}  // namespace

PartialCopy::PartialCopy(ServerContext& server, ServedDisk& disk, RepairSources& sources,
                         proto::ChunkSummary committed, Options options)
    : server_(server),
      disk_(disk),
      sources_(sources),
      committed_(std::move(committed)),
      options_(std::move(options)) {}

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
    CO_RETURN_IF_ERROR(co_await WriteFragments(*file, std::move(fragments)));
  }
  if (copied_bytes_ == 0 || copied_bytes_ == committed_.length()) {
    co_return absl::DataLossError(
        absl::StrFormat("the sources are unreadable or contradict the committed CRC: "
                        "chunk_id=%016x readable_bytes=%d",
                        committed_.chunk_id(), copied_bytes_));
  }
  CO_RETURN_IF_ERROR(co_await disk_.device.Run(file->Truncate(file_end_ + kOmittedIndexBytes)));
  CO_RETURN_IF_ERROR(co_await disk_.device.SyncFile(*file));
  co_return disk_.device.CheckFlushesSince(failed_flush_count);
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
  if (sources_.HasSkippedSource()) {
    co_return absl::UnavailableError(absl::StrFormat(
        "a source failed during a partial copy: chunk_id=%016x", committed_.chunk_id()));
  }
  co_return fragments;
}

Task<absl::Status> PartialCopy::WriteFragments(File& file, std::vector<ChunkFragment> fragments) {
  RecordBatch batch(committed_.chunk_id());
  for (auto fragment = fragments.begin(); fragment != fragments.end();) {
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
    co_await batch.AddRecord(disk_.device, record, std::move(parts));
    file_end_ = record.GetFileEnd();
    copied_bytes_ += record.length;
  }
  co_return co_await batch.WriteRecords(server_, disk_, file, options_.deadline);
}

}  // namespace rackfs
