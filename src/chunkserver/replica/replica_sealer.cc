#include "chunkserver/replica/replica_sealer.h"

#include <spdlog/spdlog.h>

#include "chunkserver/replica/replica_format.h"
#include "chunkserver/replica/replica_inspector.h"
#include "chunkserver/replica/replica_reader.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

// After a failed flush, only what the device returns counts.
bool IsSynced(const ReplicaFile& replica) {
  return replica.is_synced &&
         replica.device.CheckFlushesSince(replica.initial_failed_flush_count).ok();
}

Task<absl::StatusOr<std::shared_ptr<File>>> OpenWritableFile(const ReplicaFile& replica) {
  const ReplicaName name{.chunk_id = replica.chunk_id};
  co_return co_await replica.device.OpenFile(name.FormatPath(), OpenMode::kReadWrite);
}

// An earlier process may have written data that never reached the device, so this syncs `file` and
// then reads the data back.
Task<absl::Status> CheckDeviceContent(const ReplicaFile& replica, File& file,
                                      const proto::ChunkSummary& committed) {
  CO_RETURN_IF_ERROR(co_await replica.device.SyncFile(file));
  CO_ASSIGN_OR_RETURN(
      const Inspection inspection,
      co_await InspectReplica(replica, 0, committed.length(), {.priority = IoPriority::kClient}));
  if (inspection.damaged_ranges.empty()) co_return absl::OkStatus();
  co_return absl::DataLossError(absl::StrFormat("damaged block: chunk_id=%016x offset=%d",
                                                replica.chunk_id,
                                                inspection.damaged_ranges.front().offset));
}

Task<absl::Status> AppendIndex(const ReplicaFile& replica, File& file) {
  const uint64_t file_end = replica.index.GetFileEnd();
  const absl::Status status = co_await replica.device.Run(
      file.Write(file_end, {EncodeIndex(replica.chunk_id, replica.index)}));
  if (GetReason(status) != ErrorReason::kNoSpace) co_return status;
  // The record headers suffice.
  spdlog::warn("sealing chunk {:016x} without an index: the disk is full", replica.chunk_id);
  CO_RETURN_IF_ERROR(co_await replica.device.Run(file.Truncate(file_end)));
  // Where even a hole needs space, a scrub reports the index as damaged and has it rebuilt.
  (co_await file.Truncate(file_end + kOmittedIndexBytes)).IgnoreError();
  co_return absl::OkStatus();
}

}  // namespace

absl::Status CheckCommittedCrc(const proto::ChunkSummary& committed, uint32_t actual_crc32c) {
  if (actual_crc32c == committed.crc32c()) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "replica differs from the committed chunk: chunk_id=%016x expected_crc32c=%08x "
      "actual_crc32c=%08x",
      committed.chunk_id(), committed.crc32c(), actual_crc32c));
}

Task<absl::Status> CheckStoredChecksums(const ReplicaFile& replica,
                                        const proto::ChunkSummary& committed) {
  CO_ASSIGN_OR_RETURN(const uint32_t crc32c,
                      co_await CombineStoredChecksums(replica, 0, committed.length()));
  co_return CheckCommittedCrc(committed, crc32c);
}

Task<absl::StatusOr<proto::ChunkSummary>> AddLaterBytes(const ReplicaFile& replica,
                                                        proto::ChunkSummary committed,
                                                        IoPriority priority) {
  const uint64_t offset = committed.length();
  uint64_t end = replica.length;
  if (!committed.keeps_later_bytes() || end <= offset) co_return committed;
  CO_ASSIGN_OR_RETURN(
      const Inspection inspection,
      co_await InspectReplica(replica, offset, end - offset, {.priority = priority}));
  if (!inspection.damaged_ranges.empty()) end = inspection.damaged_ranges.front().offset;
  if (end <= offset) co_return committed;
  committed.set_crc32c(CombineCrc32c(committed.crc32c(), inspection.crc32c, end - offset));
  committed.set_length(end);
  co_return committed;
}

Task<absl::Status> CheckReplicaFile(const ReplicaFile& replica,
                                    const proto::ChunkSummary& committed) {
  CO_RETURN_IF_ERROR(co_await CheckStoredChecksums(replica, committed));
  if (IsSynced(replica)) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await OpenWritableFile(replica));
  co_return co_await CheckDeviceContent(replica, *file, committed);
}

Task<absl::Status> SealReplicaFile(ReplicaFile& replica, const proto::ChunkSummary& committed) {
  Device& device = replica.device;
  CO_RETURN_IF_ERROR(co_await CheckStoredChecksums(replica, committed));
  const bool is_synced = IsSynced(replica);
  // The index was written together with the last record, which is durable if it is committed.
  if (is_synced && replica.trailer == Trailer::kIndex &&
      committed.length() == replica.index.GetChunkEnd()) {
    if (replica.preallocated_end == 0) co_return absl::OkStatus();
    // Truncation releases the preallocated space even if the size stays the same.
    CO_ASSIGN_OR_RETURN(const uint64_t size, co_await device.Run(replica.file->GetSize()));
    CO_RETURN_IF_ERROR(co_await device.Run(replica.file->Truncate(size)));
    co_return co_await device.SyncFile(*replica.file);
  }
  std::shared_ptr<File> file = replica.file;
  if (!is_synced) {
    CO_ASSIGN_OR_RETURN(file, co_await OpenWritableFile(replica));
    CO_RETURN_IF_ERROR(co_await CheckDeviceContent(replica, *file, committed));
  }

  replica.length = committed.length();
  const uint64_t file_end =
      replica.length == 0
          ? 0
          : replica.index.GetRecords()[replica.index.FindRecord(replica.length - 1)].GetFileEnd();
  if (!is_synced || replica.trailer != Trailer::kNone || replica.preallocated_end > 0 ||
      replica.index.GetFileEnd() > file_end) {
    CO_RETURN_IF_ERROR(co_await device.Run(file->Truncate(file_end)));
    replica.index.Truncate(replica.length);
    replica.trailer = Trailer::kNone;
  }
  CO_RETURN_IF_ERROR(co_await AppendIndex(replica, *file));
  co_return co_await device.SyncFile(*file);
}

}  // namespace rackfs
