#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "paxos/storage/segment_reader.h"
#include "runtime/disk.h"

namespace rackfs::paxos {

// Second copies of the last two log records, each in its own file. A last record that has decayed
// looks like an append that a power cut interrupted. Its copy is durable before that append starts,
// and restores it in both cases. There are two, because an interrupted write destroys the copy that
// it replaces.
//
// Thread ownership: belongs to the runtime of `disk`. Lifetime: `disk` must outlive the object.
class TailCopies {
 public:
  explicit TailCopies(Disk& disk) : disk_(disk) {}

  // Durably replaces the older copy with `record`, a result of EncodeLogRecord(). One call may be
  // pending.
  Task<absl::Status> WriteCopy(Buffer record);

  struct Copy {
    uint64_t offset = 0;
    std::string encoded_record;
  };

  // Reads the copies for FindRecord(). Under kSubstitute, an I/O error makes a copy invalid.
  Task<absl::Status> ReadCopies(ReadErrorPolicy policy);

  // Returns the first valid copy of a record at or after `min_offset` of the segment `file_id`.
  std::optional<Copy> FindRecord(uint64_t file_id, uint64_t min_offset) const;

 private:
  Task<absl::Status> TryWriteCopy(Buffer record);

  Disk& disk_;
  std::array<std::shared_ptr<File>, 2> files_;
  size_t next_index_ = 0;
  // The result of ReadCopies().
  std::vector<std::string> contents_;
};

}  // namespace rackfs::paxos
