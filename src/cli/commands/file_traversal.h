#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "rackfs/client.h"

namespace rackfs {

struct FileName {
  // For a file in the trash, the path at the time of its deletion.
  std::string path;
  // The trash entry that contains the file.
  std::optional<uint64_t> trash_id;
  // The file is an unfinished upload to `path`.
  bool is_upload = false;
};

std::string FormatFileName(const FileName& name);

// An error ends the traversal. `check` is set if the masters have found no problem in the file
// while they listed it.
using FileVisitor = std::function<absl::Status(const FileName& name, uint64_t file_id,
                                               std::optional<FileCheck> check)>;

enum class TraversalResult {
  kComplete,
  // A team that has granted access may have uploads, which its grantees cannot read.
  kUploadsHidden,
};

// Calls `visit_file` once for each file that is at or below `path`, was deleted there, or is being
// uploaded there, however the files are renamed, removed and restored meanwhile.
absl::StatusOr<TraversalResult> VisitStoredFiles(Client& client, const std::string& path,
                                                 const FileVisitor& visit_file);

}  // namespace rackfs
