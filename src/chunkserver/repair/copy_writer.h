#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "chunkserver/repair/copy_control.h"
#include "chunkserver/repair/record_batch.h"
#include "chunkserver/repair/repair_sources.h"

namespace rackfs {

// Writes the blocks of a chunk to a temporary file, which is synced and has the committed CRC.
//
// Lifetime: the arguments of the constructor must outlive it, and it must outlive its calls.
class CopyWriter {
 public:
  CopyWriter(ServerContext& server, ServedDisk& disk, CopyControl& control,
             const proto::RepairReplicasRequest& request, uint64_t record_bytes, TimePoint deadline)
      : server_(server),
        disk_(disk),
        control_(control),
        request_(request),
        record_bytes_(record_bytes),
        deadline_(deadline),
        fetch_mutex_(server.runtime, 1) {}

  // Continues after the records of `temporary`, and leaves those there that a later attempt can
  // continue. `sources` and `temporary` must outlive the call.
  Task<absl::Status> BuildReplica(proto::ChunkSummary committed, RepairSources& sources,
                                  TemporaryCopy& temporary);

  // A batch is one write to the disk. Returns a multiple of `record_bytes_`.
  uint64_t ChooseBatchBytes() const;

 private:
  struct Copy;
  struct PendingRecord {
    RecordHeader* header;
    std::vector<Promise<absl::StatusOr<Buffer>>> pieces;
  };

  // Truncates the file of the failed `copy` after its first consecutive written records, and
  // returns those.
  Task<std::deque<RecordHeader>> TruncateToWrittenPrefix(Copy& copy);
  // Sets the index of `replica`. Writes may still be running in `copy`, also after an error.
  Task<absl::Status> FetchRecords(Copy& copy, ReplicaFile& replica);
  Task<> StartBatch(Copy& copy, uint64_t chunk_length);
  Task<> StartRecord(Copy& copy, PendingRecord& pending);
  Task<> FinishBatch(Copy& copy, std::vector<PendingRecord> records,
                     Semaphore::Permit buffer_permit);
  Task<> WriteBatch(Copy& copy, RecordBatch batch, std::vector<uint32_t> record_offsets,
                    Semaphore::Permit buffer_permit);

  ServerContext& server_;
  ServedDisk& disk_;
  CopyControl& control_;
  const proto::RepairReplicasRequest& request_;
  const uint64_t record_bytes_;
  const TimePoint deadline_;
  // Held while the fetches of one chunk are started.
  Semaphore fetch_mutex_;
};

}  // namespace rackfs
