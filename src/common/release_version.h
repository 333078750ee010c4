#pragma once

#include <string>

namespace rackfs {

// Returns the release of this binary, such as "0.2.0".
std::string GetReleaseVersion();

}  // namespace rackfs
