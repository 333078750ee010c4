#pragma once

#include <string>

#include "runtime/disk.h"

// `disk` must outlive each of these calls.

namespace rackfs {

// Durably and atomically replaces the file `path` with `content` and a checksum.
Task<absl::Status> WriteChecksummedFile(Disk& disk, std::string path, std::string content);

// Returns the content stored by WriteChecksummedFile(), or DataLoss if it is damaged.
Task<absl::StatusOr<std::string>> ReadChecksummedFile(Disk& disk, std::string path);

// Like ReadChecksummedFile(), but also returns the original content of a file of at most 512 bytes
// in which one bit has flipped.
Task<absl::StatusOr<std::string>> RecoverChecksummedFile(Disk& disk, std::string path);

}  // namespace rackfs
