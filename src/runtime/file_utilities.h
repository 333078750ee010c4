#pragma once

#include <string>

#include "runtime/disk.h"

// `disk` must outlive each of these calls.

namespace rackfs {

// Durably and atomically replaces the file `path` with `content` and a checksum.
Task<absl::Status> WriteChecksummedFile(Disk& disk, std::string path, std::string content);

// Returns the content stored by WriteChecksummedFile(), or DataLoss if it is damaged.
Task<absl::StatusOr<std::string>> ReadChecksummedFile(Disk& disk, std::string path);

}  // namespace rackfs
