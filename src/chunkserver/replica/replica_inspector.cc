#include "chunkserver/replica/replica_inspector.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "chunkserver/replica/replica_format.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

// Consecutive records that one disk read covers.
struct Batch {
  uint64_t file_offset = 0;
  uint64_t file_end = 0;
  // The part of the inspected range that the records and the gaps before them cover.
  uint64_t chunk_offset = 0;
  uint64_t chunk_end = 0;
};

// The CRC32C of the bytes that were read, by the file offset and length of their block.
using ChecksumMap = absl::flat_hash_map<std::pair<uint64_t, uint32_t>, uint32_t>;

// Reads and verifies one batch at a time.
class Inspector {
 public:
  Inspector(const ReplicaFile& replica, uint64_t offset, InspectionOptions options)
      : replica_(replica),
        options_(options),
        verified_offset_(offset),
        inspection_{.has_damaged_metadata = replica.has_damaged_index} {}

  Task<absl::StatusOr<Inspection>> InspectUpTo(uint64_t end) {
    const uint64_t readable_end = std::min(end, replica_.length);
    while (verified_offset_ < readable_end) {
      const std::optional<Batch> batch = PlanBatch(verified_offset_, readable_end);
      if (!batch) break;
      CO_RETURN_IF_ERROR(co_await InspectBatch(*batch));
    }
    MarkDamagedUpTo(end);
    co_return std::move(inspection_);
  }

 private:
  std::optional<Batch> PlanBatch(uint64_t offset, uint64_t end) const {
    const std::vector<Record>& records = replica_.index.GetRecords();
    // The margin is for the record headers.
    const uint64_t max_file_bytes = options_.transfer_bytes * 9 / 8;
    std::optional<Batch> batch;
    for (size_t index = replica_.index.FindRecord(offset);
         index < records.size() && records[index].chunk_offset < end; ++index) {
      if (!batch) {
        batch = {.file_offset = records[index].file_offset, .chunk_offset = offset};
      } else if (records[index].GetFileEnd() - batch->file_offset > max_file_bytes) {
        break;
      }
      batch->file_end = records[index].GetFileEnd();
      batch->chunk_end = std::min(end, records[index].GetChunkEnd());
    }
    return batch;
  }

  Task<absl::StatusOr<Semaphore::Permit>> AdmitBatch(Batch batch) {
    if (options_.rate_limiter != nullptr) {
      const auto permit = co_await options_.rate_limiter->Acquire(
          batch.chunk_end - batch.chunk_offset, options_.deadline);
      CO_RETURN_IF_ERROR(permit.status());
    }
    Semaphore::Permit permit;
    if (options_.buffer_budget != nullptr) {
      permit = co_await options_.buffer_budget->Acquire(batch.file_end - batch.file_offset,
                                                        options_.deadline);
    }
    if (replica_.device.GetRuntime().GetTime() < options_.deadline) co_return permit;
    co_return absl::DeadlineExceededError(
        absl::StrFormat("deadline passed during verification: chunk_id=%016x offset=%d",
                        replica_.chunk_id, batch.chunk_offset));
  }

  Task<absl::Status> InspectBatch(Batch batch) {
    CO_ASSIGN_OR_RETURN(const Semaphore::Permit buffer_permit, co_await AdmitBatch(batch));
    CO_ASSIGN_OR_RETURN(const Buffer sectors,
                        co_await replica_.device.ReadSectors(
                            *replica_.file, batch.file_offset, batch.file_end - batch.file_offset,
                            options_.priority, replica_.bad_sectors.get()));
    const ChecksumMap checksums = co_await replica_.device.GetChecksumExecutor().RunWork(
        sectors.size(), std::bind_front(ComputeChecksums, batch, ListBlocks(batch), sectors));
    VerifyHeaders(batch, sectors.GetView());
    VerifyBlocks(batch, sectors.GetView(), checksums);
    co_return absl::OkStatus();
  }

  std::vector<Block> ListBlocks(const Batch& batch) const {
    std::vector<Block> blocks;
    for (uint64_t offset = verified_offset_; offset < batch.chunk_end;) {
      const std::optional<Block> block = replica_.index.FindBlock(offset);
      if (!block) break;
      offset = blocks.emplace_back(*block).GetChunkEnd();
    }
    return blocks;
  }

  static ChecksumMap ComputeChecksums(const Batch& batch, const std::vector<Block>& blocks,
                                      const Buffer& sectors) {
    ChecksumMap checksums;
    for (const Block& block : blocks) {
      checksums[{block.file_offset, block.length}] = ComputeCrc32c(
          GetFileRange(batch, sectors.GetView(), block.file_offset, block.GetFileEnd()));
    }
    return checksums;
  }

  // Returns the file range [start, end) of `sectors`, cut short where the file is.
  static std::string_view GetFileRange(const Batch& batch, std::string_view sectors, uint64_t start,
                                       uint64_t end) {
    return sectors.substr(std::min(start - batch.file_offset, sectors.size()), end - start);
  }

  void VerifyHeaders(const Batch& batch, std::string_view sectors) {
    const std::vector<Record>& records = replica_.index.GetRecords();
    for (size_t index = replica_.index.FindRecord(batch.chunk_offset);
         index < records.size() && records[index].chunk_offset < batch.chunk_end; ++index) {
      const Record& record = records[index];
      const uint64_t data_end = record.GetDataFileOffset() + record.length;
      if (GetFileRange(batch, sectors, record.file_offset, record.GetDataFileOffset()) !=
              EncodeRecordHeader(replica_.chunk_id, record, replica_.index.GetChecksums(index)) ||
          GetFileRange(batch, sectors, data_end, record.GetFileEnd()) !=
              std::string(record.GetFileEnd() - data_end, '\0')) {
        inspection_.has_damaged_metadata = true;
      }
    }
  }

  bool HasHeader(const Batch& batch, std::string_view sectors, uint64_t chunk_offset) const {
    const Record& record = replica_.index.GetRecords()[replica_.index.FindRecord(chunk_offset)];
    return DecodeRecordHeader(
               replica_.chunk_id, record.file_offset,
               GetFileRange(batch, sectors, record.file_offset, record.GetDataFileOffset()))
        .has_value();
  }

  void VerifyBlocks(const Batch& batch, std::string_view sectors, const ChecksumMap& checksums) {
    while (verified_offset_ < batch.chunk_end) {
      const std::optional<Block> block = replica_.index.FindBlock(verified_offset_);
      // A concurrent seal has discarded the rest.
      if (!block) break;
      MarkDamagedUpTo(block->chunk_offset);
      const uint64_t used_end = std::min(batch.chunk_end, block->GetChunkEnd());
      const std::string_view stored =
          GetFileRange(batch, sectors, block->file_offset, block->GetFileEnd());
      // A concurrent seal can have shortened the block since its checksum was computed.
      const auto entry = checksums.find({block->file_offset, block->length});
      const uint32_t crc32c = entry != checksums.end() ? entry->second : ComputeCrc32c(stored);
      if (stored.size() != block->length || crc32c != block->crc32c ||
          (options_.requires_headers && !HasHeader(batch, sectors, block->chunk_offset))) {
        MarkDamagedUpTo(used_end);
      } else if (inspection_.damaged_ranges.empty()) {
        const std::string_view used =
            stored.substr(verified_offset_ - block->chunk_offset, used_end - verified_offset_);
        inspection_.crc32c = used.size() == stored.size()
                                 ? CombineCrc32c(inspection_.crc32c, block->crc32c, block->length)
                                 : ExtendCrc32c(inspection_.crc32c, used);
      }
      verified_offset_ = used_end;
    }
    MarkDamagedUpTo(batch.chunk_end);
  }

  void MarkDamagedUpTo(uint64_t end) {
    if (end <= verified_offset_) return;
    std::vector<DamagedRange>& ranges = inspection_.damaged_ranges;
    if (ranges.empty() || ranges.back().offset + ranges.back().length < verified_offset_) {
      ranges.push_back({.offset = verified_offset_});
    }
    ranges.back().length = end - ranges.back().offset;
    verified_offset_ = end;
  }

  const ReplicaFile& replica_;
  const InspectionOptions options_;
  uint64_t verified_offset_;
  Inspection inspection_;
};

}  // namespace

Task<absl::StatusOr<Inspection>> InspectReplica(const ReplicaFile& replica, uint64_t offset,
                                                uint64_t length, InspectionOptions options) {
  Inspector inspector(replica, offset, options);
  co_return co_await inspector.InspectUpTo(offset + length);
}

}  // namespace rackfs
