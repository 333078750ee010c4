#pragma once

#include <cstdlib>
#include <optional>
#include <string>

#include <absl/strings/str_cat.h>

#include "common/identifiers.h"

namespace rackfs {

// The target path of a staging file that proto::HoldTree has created. It is not absolute, so no
// client can create another staging file with it.
inline std::string GetHeldCopyPrefix(FileId directory_id) {
  return absl::StrCat("held/", directory_id, "/");
}
inline std::string GetHeldCopyPath(FileId directory_id, FileId file_id) {
  return absl::StrCat(GetHeldCopyPrefix(directory_id), file_id);
}

inline std::optional<FileId> FindHeldDirectoryId(const std::string& path) {
  if (!path.starts_with("held/")) return std::nullopt;
  return std::strtoull(path.c_str() + path.find('/') + 1, nullptr, 10);
}

}  // namespace rackfs
