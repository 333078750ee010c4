#include "common/release_version.h"

namespace rackfs {

std::string GetReleaseVersion() { return RACKFS_VERSION; }

}  // namespace rackfs
