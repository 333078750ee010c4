#pragma once

#include <cstddef>

namespace rackfs {

// From feature level 4, these do not count against the limits of attributes while their values have
// at most kMaxMirrorAttributeBytes. A mirror can thus copy an entry that is at those limits.
inline constexpr const char* kMirrorOriginAttribute = "mirror.origin";
inline constexpr const char* kMirrorStateAttribute = "mirror.state";
inline constexpr size_t kMaxMirrorAttributeBytes = 192;

}  // namespace rackfs
