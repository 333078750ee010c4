#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rackfs/buffer.h"

// A log segment is a sequence of records, followed by zeros. A record fills whole 4 KiB blocks, and
// each of its 512-byte sectors has a checksum that also covers the file id and the offset. A torn
// write leaves every sector valid or zero, so any other content is rot.

namespace rackfs::paxos {

struct LogSize {
  // On disk, where each record is padded to whole blocks.
  uint64_t stored_bytes = 0;
  uint64_t payload_bytes = 0;
};

// Returns the bytes to write at `offset`, which is a multiple of Buffer::kAlignment.
Buffer EncodeLogRecord(uint64_t file_id, uint64_t offset, std::string_view payload);

// Returns the length in the file of a record with a payload of `payload_bytes`.
uint64_t GetLogRecordBytes(size_t payload_bytes);

// Returns the payload if `bytes` begin with the valid record of `offset`.
std::optional<std::string> ParseLogRecord(uint64_t file_id, uint64_t offset,
                                          std::string_view bytes);

struct ParsedSegment {
  // The payloads of the valid records before the first invalid one, and their length in the file.
  std::vector<std::string> records;
  uint64_t valid_length = 0;
  // The rest of the file cannot be the result of one interrupted append.
  bool is_damaged = false;
};

// Ignores the bytes before `start_offset`, which count toward `valid_length`.
ParsedSegment ParseLogSegment(uint64_t file_id, std::string_view bytes, uint64_t start_offset = 0);

}  // namespace rackfs::paxos
