#include "chunkserver/repair/record_batch.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <utility>

#include "common/buffer_sequence.h"
#include "protocol/block_checksums.h"

namespace rackfs {

Task<std::vector<uint32_t>> RecordBatch::AddRecord(const Device& device, Record record,
                                                   std::vector<Buffer> pieces) {
  const auto [data, checksums] = co_await device.GetChecksumExecutor().RunWork(
      record.length, [record, pieces = std::move(pieces)] {
        const Buffer bytes = Buffer::Concatenate(pieces);
        return std::pair(bytes, ComputeBlockChecksums(record.chunk_offset, bytes.GetView()));
      });
  if (parts_.empty()) file_offset_ = record.file_offset;
  file_end_ = record.GetFileEnd();
  payload_bytes_ += data.size();
  std::ranges::move(EncodeRecord(chunk_id_, record, checksums, data), std::back_inserter(parts_));
  co_return checksums;
}

Task<absl::Status> RecordBatch::WriteRecords(ServerContext& server, ServedDisk& disk, File& file,
                                             TimePoint deadline) {
  std::deque<Buffer> parts(std::move_iterator(parts_.begin()), std::move_iterator(parts_.end()));
  parts_.clear();
  for (uint64_t offset = file_offset_; !parts.empty();) {
    CO_ASSIGN_OR_RETURN(const auto slot, co_await disk.AdmitRepairIo(file_end_ - offset, deadline,
                                                                     /*is_divisible=*/true));
    const uint64_t length = IoQueue::GetGrantedBytes(slot);
    CO_RETURN_IF_ERROR(co_await disk.device.Run(file.Write(offset, TakePrefix(parts, length))));
    offset += length;
  }
  server.repair_writes.AddBytes(std::exchange(payload_bytes_, 0));
  co_return absl::OkStatus();
}

}  // namespace rackfs
