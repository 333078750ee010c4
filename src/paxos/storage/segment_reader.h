#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "runtime/disk.h"

namespace rackfs::paxos {

enum class ReadErrorPolicy {
  kFail,
  // Each block that returns an I/O error reads as bytes that ParseLogSegment() takes for rot.
  kSubstitute,
};

// Returns the first `length` bytes of a file of log records, or all of it. `length` is a multiple
// of Buffer::kAlignment. `file` must outlive the call.
Task<absl::StatusOr<std::string>> ReadSegment(File& file, std::optional<uint64_t> length,
                                              ReadErrorPolicy policy);

}  // namespace rackfs::paxos
