#pragma once

#include <cstdint>

namespace rackfs {

// Selects the log commands, state machine rules and stored formats of a cluster. The level is part
// of the replicated state, so every version computes the same state from the same log. Until the
// level is raised, a node stores nothing that a binary of the current level cannot read.
using FeatureLevel = uint32_t;

// Release 0.1.0.
inline constexpr FeatureLevel kFeatureLevel1 = 1;
// Release 0.2.0. docs/formats.md lists what each level enables.
inline constexpr FeatureLevel kFeatureLevel2 = 2;
// Release 0.3.0.
inline constexpr FeatureLevel kFeatureLevel3 = 3;
// Release 0.4.0.
inline constexpr FeatureLevel kFeatureLevel4 = 4;
// Release 0.5.0.
inline constexpr FeatureLevel kFeatureLevel5 = 5;

// The highest level that this binary supports, at which a new cluster starts.
inline constexpr FeatureLevel kMaxFeatureLevel = kFeatureLevel5;

// `report` is a heartbeat or a liveness view. Release 0.1.0 reports no level.
template <typename Report>
bool SupportsFeatureLevel(const Report& report, FeatureLevel level) {
  return level == kFeatureLevel1 || report.max_feature_level() >= level;
}

}  // namespace rackfs
