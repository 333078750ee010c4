#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "common/symlink.h"
#include "rackfs/types.h"

// The attributes in which the mount and the transfers store modes and symbolic links.

namespace rackfs {

// The modes of entries without a mode attribute.
inline constexpr mode_t kDefaultFileMode = 0644;
inline constexpr mode_t kDefaultDirectoryMode = 0755;

std::optional<std::string> FindSymlinkTarget(const FileInfo& file);
// Returns ErrorReason::kIsSymlink for a link.
absl::Status CheckNotSymlink(const FileInfo& file);

std::optional<mode_t> FindModeAttribute(const FileInfo& file);
void SetModeAttribute(mode_t mode, Attributes& attributes);

}  // namespace rackfs
