#pragma once

#include <cstdint>
#include <vector>

#include "chunkserver/replica/replica_format.h"
#include "chunkserver/server_context.h"

namespace rackfs {

// Consecutive records of a repaired replica that one disk transfer writes.
class RecordBatch {
 public:
  explicit RecordBatch(ChunkId chunk_id) : chunk_id_(chunk_id) {}

  // `record` must start at the file end of the previous one, and `pieces` are its data. Returns the
  // checksums of its blocks. The batch and `device` must outlive the call.
  Task<std::vector<uint32_t>> AddRecord(const Device& device, Record record,
                                        std::vector<Buffer> pieces);

  // Writes the records, if any, within the repair share of `disk`, and does not sync them. The
  // batch and the referents of the arguments must outlive the call.
  Task<absl::Status> WriteRecords(ServerContext& server, ServedDisk& disk, File& file,
                                  TimePoint deadline);

 private:
  ChunkId chunk_id_;
  uint64_t file_offset_ = 0;
  uint64_t file_end_ = 0;
  uint64_t payload_bytes_ = 0;
  std::vector<Buffer> parts_;
};

}  // namespace rackfs
