#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "chunkserver/repair/repair_sources.h"

namespace rackfs {

// Writes the intact blocks of a chunk that has a lost block. The file has no index, and its records
// leave gaps, so every reader finds the lost blocks damaged.
//
// Lifetime: the referents of the arguments must outlive the copy, and it must outlive its call.
class PartialCopy {
 public:
  struct Options {
    // The largest write to the disk, record, and read from a source. Each divides the previous one.
    uint64_t batch_bytes = 0;
    uint64_t record_bytes = 0;
    uint64_t piece_bytes = 0;
    TimePoint deadline;
    // Waits until a piece of the given length may be fetched.
    std::function<Task<absl::StatusOr<RateLimiter::Permit>>(uint64_t)> admit_piece;
  };

  PartialCopy(ServerContext& server, ServedDisk& disk, RepairSources& sources,
              proto::ChunkSummary committed, Options options);

  // Creates and syncs the file. Returns DataLoss if no block is intact, and also if all are, since
  // the complete copy has then failed on the committed CRC.
  Task<absl::Status> WriteFile(std::string path);

  uint64_t GetCopiedBytes() const { return copied_bytes_; }

 private:
  Task<absl::StatusOr<std::vector<ChunkFragment>>> FetchFragments(uint64_t offset, uint64_t end);

  // Joins adjacent fragments into records, and writes them in one batch.
  Task<absl::Status> WriteFragments(File& file, std::vector<ChunkFragment> fragments);

  ServerContext& server_;
  ServedDisk& disk_;
  RepairSources& sources_;
  const proto::ChunkSummary committed_;
  const Options options_;
  uint64_t file_end_ = 0;
  uint64_t copied_bytes_ = 0;
};

}  // namespace rackfs
