#pragma once

#include <string>

namespace rackfs {

// Returns `directory`/`name`, or the other argument if one is empty.
inline std::string AppendPathComponent(const std::string& directory, const std::string& name) {
  const bool needs_slash = !directory.empty() && !name.empty() && !directory.ends_with('/');
  return directory + (needs_slash ? "/" : "") + name;
}

}  // namespace rackfs
