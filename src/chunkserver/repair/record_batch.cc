#include "chunkserver/repair/record_batch.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/block_checksums.h"

namespace rackfs {

std::vector<uint32_t> RecordBatch::AddRecord(const Record& record, const Buffer& data) {
  if (parts_.empty()) file_offset_ = record.file_offset;
  file_end_ = record.GetFileEnd();
  payload_bytes_ += data.size();
  std::vector<uint32_t> checksums = ComputeBlockChecksums(record.chunk_offset, data.GetView());
  std::ranges::move(EncodeRecord(chunk_id_, record, checksums, data), std::back_inserter(parts_));
  return checksums;
}

Task<absl::Status> RecordBatch::WriteRecords(ServerContext& server, ServedDisk& disk, File& file,
                                             TimePoint deadline) {
  if (parts_.empty()) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const auto slot,
                      co_await disk.AdmitRepairIo(file_end_ - file_offset_, deadline));
  CO_RETURN_IF_ERROR(co_await disk.device.Run(file.Write(file_offset_, std::exchange(parts_, {}))));
  server.repair_writes.AddBytes(std::exchange(payload_bytes_, 0));
  co_return absl::OkStatus();
}

}  // namespace rackfs
