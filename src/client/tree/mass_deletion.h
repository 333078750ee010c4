#pragma once

#include <cstdint>
#include <string>

#include <absl/status/status.h>

namespace rackfs {

// What the destination of a tree copy or a mirror has recorded about the origin of its files.
enum class SourceRecord : uint8_t {
  // A tree copy keeps no record.
  kNone,
  kSameSource,
  kOtherSource,
};

struct PlannedDisplacement {
  // For the message.
  std::string source_path;
  std::string destination_path;
  SourceRecord source_record = SourceRecord::kNone;
  // A new file system has a directory, so only files count.
  uint64_t source_file_count = 0;
  uint64_t destination_file_count = 0;
  // The files of the destination that would be deleted or replaced.
  uint64_t displaced_file_count = 0;
  // The paths at which both have a file. Needed only without a record.
  uint64_t common_file_count = 0;
};

// Returns FailedPrecondition if over half of the files of the destination would be displaced, and
// the source is evidently not theirs: the record names another one, or there is no record and the
// source has no file, or almost none of the paths of a destination that is not small.
absl::Status CheckMassDeletion(const PlannedDisplacement& displacement);

}  // namespace rackfs
