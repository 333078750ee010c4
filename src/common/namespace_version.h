#pragma once

#include <cstdint>
#include <optional>

namespace rackfs {

// Marks the ErrorDetail::kNamespaceVersion of a relative path below feature level 3. Its other bits
// are a log index, because a change of attributes issues no sequence number there. Only the leader
// checks such a version, and only as an `unchanged_since_version`.
inline constexpr uint64_t kLogIndexVersionFlag = uint64_t{1} << 63;

inline bool IsLogIndexVersion(uint64_t version) { return (version & kLogIndexVersionFlag) != 0; }

// `version` is the result for a relative path, which masters of earlier releases omit.
inline bool IsLevel3Version(std::optional<uint64_t> version) {
  return version && !IsLogIndexVersion(*version);
}

}  // namespace rackfs
