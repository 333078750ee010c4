#include "chunkserver/replica/replica.h"

#include <algorithm>
#include <optional>

#include "chunkserver/replica/replica_format.h"

namespace rackfs {
namespace {

// Holds the index of a 256 MiB replica, or many headers of small records.
constexpr uint64_t kMetadataReadBytes = 32 * kKiB;

// A record of one sector has a length and at most two checksums. The margin covers the preamble.
constexpr uint64_t kMaxIndexBytesPerSector = 16;

Task<absl::StatusOr<Buffer>> ReadMetadata(ReplicaFile& replica, uint64_t offset, uint64_t length) {
  replica.uncharged_index_bytes += length;
  return replica.device.ReadSectors(*replica.file, offset, length, IoPriority::kBackground,
                                    replica.bad_sectors.get());
}

// Returns nullopt if the index is absent or damaged.
Task<absl::StatusOr<std::optional<ReplicaIndex>>> ReadStoredIndex(ReplicaFile& replica,
                                                                  uint64_t file_size) {
  if (file_size == 0 || file_size % kSectorBytes != 0) co_return std::nullopt;
  const uint64_t max_index_bytes =
      RoundUpToSector(file_size / kSectorBytes * kMaxIndexBytesPerSector + 1);
  const uint64_t tail_size = std::min({file_size, max_index_bytes, kMetadataReadBytes});
  CO_ASSIGN_OR_RETURN(Buffer tail,
                      co_await ReadMetadata(replica, file_size - tail_size, tail_size));
  const uint64_t index_size = DecodeIndexSize(tail.GetView());
  if (index_size > file_size) co_return std::nullopt;
  if (index_size > tail.size()) {
    CO_ASSIGN_OR_RETURN(tail, co_await ReadMetadata(replica, file_size - index_size, index_size));
  } else {
    tail = tail.Slice(tail.size() - index_size);
  }
  co_return DecodeIndex(replica.chunk_id, file_size - index_size, tail.GetView());
}

// Returns the end of the slowly failing region that contains `bad_offset`. Each failure takes
// seconds, so this probes at growing distances and then bisects.
Task<absl::StatusOr<uint64_t>> FindBadRegionEnd(ReplicaFile& replica, uint64_t bad_offset,
                                                uint64_t file_size) {
  uint64_t end = RoundUpToSector(file_size);
  for (uint64_t distance = kSectorBytes; bad_offset + kSectorBytes < end; distance *= 2) {
    const uint64_t offset =
        bad_offset + std::min(distance, RoundDownToSector((end - bad_offset) / 2));
    CO_RETURN_IF_ERROR((co_await ReadMetadata(replica, offset, kSectorBytes)).status());
    (replica.device.IsKnownBad(replica.bad_sectors.get(), offset) ? bad_offset : end) = offset;
  }
  co_return end;
}

// Follows the record headers up to `chunk_length`. After a damaged one it tests every sector,
// except within a slowly failing region.
Task<absl::StatusOr<ReplicaIndex>> ScanRecords(ReplicaFile& replica, uint64_t file_size,
                                               uint64_t chunk_length,
                                               const DamageCallback& on_damage) {
  ReplicaIndex index;
  Buffer window;
  uint64_t window_offset = 0;
  for (uint64_t offset = 0; offset < file_size && index.GetChunkEnd() < chunk_length &&
                            index.GetRecords().size() < kMaxRecordCount;) {
    if (offset >= window_offset + window.size()) {
      window_offset = offset;
      CO_ASSIGN_OR_RETURN(window, co_await ReadMetadata(replica, offset, kMetadataReadBytes));
    }
    const std::optional<RecordHeader> header = DecodeRecordHeader(
        replica.chunk_id, offset, window.GetView().substr(offset - window_offset, kSectorBytes));
    if (header && header->record.chunk_offset >= index.GetChunkEnd()) {
      index.AddRecord(header->record, header->checksums);
      offset = index.GetFileEnd();
    } else if (replica.device.IsKnownBad(replica.bad_sectors.get(), offset)) {
      if (on_damage) on_damage(replica);
      CO_ASSIGN_OR_RETURN(offset, co_await FindBadRegionEnd(replica, offset, file_size));
    } else {
      offset += kSectorBytes;
    }
  }
  co_return index;
}

}  // namespace

Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> LoadReplica(
    Device& device, ReplicaName name, std::shared_ptr<BadSectorMap> bad_sectors,
    DamageCallback on_damage) {
  return LoadReplicaFromPath(device, name, name.FormatPath(), std::move(bad_sectors),
                             std::move(on_damage));
}

Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> LoadReplicaFromPath(
    Device& device, ReplicaName name, std::string path, std::shared_ptr<BadSectorMap> bad_sectors,
    DamageCallback on_damage) {
  auto replica = std::make_shared<ReplicaFile>(device, name.chunk_id);
  if (bad_sectors) replica->bad_sectors = std::move(bad_sectors);
  CO_ASSIGN_OR_RETURN(replica->file, co_await device.OpenStoredFile(std::move(path)));
  CO_ASSIGN_OR_RETURN(uint64_t file_size, co_await device.GetFileSize(*replica->file));
  file_size = std::min(file_size, kMaxReplicaFileBytes);
  if (!name.is_sealed) {
    const uint64_t initial_error_count = device.GetErrorCount();
    CO_ASSIGN_OR_RETURN(replica->index,
                        co_await ScanRecords(*replica, file_size, kMaxChunkBytes, on_damage));
    replica->length = replica->index.GetChunkEnd();
    replica->had_scan_error =
        device.GetErrorCount() != initial_error_count || !replica->bad_sectors->empty();
    co_return replica;
  }
  replica->length = name.length;
  replica->has_sealed_name = true;
  CO_ASSIGN_OR_RETURN(std::optional<ReplicaIndex> index,
                      co_await ReadStoredIndex(*replica, file_size));
  if (index && index->GetChunkEnd() >= name.length) {
    replica->index = *std::move(index);
  } else {
    if (on_damage && file_size % kSectorBytes != kOmittedIndexBytes) on_damage(*replica);
    CO_ASSIGN_OR_RETURN(replica->index,
                        co_await ScanRecords(*replica, file_size, name.length, on_damage));
    replica->has_damaged_index = replica->index.GetChunkEnd() < name.length ||
                                 file_size != replica->index.GetFileEnd() + kOmittedIndexBytes;
  }
  co_return replica;
}

}  // namespace rackfs
