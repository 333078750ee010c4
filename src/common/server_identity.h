#pragma once

#include <string_view>

namespace rackfs {

// The start of the identity with which masters and chunkservers authenticate their connections.
inline constexpr std::string_view kServerIdentityPrefix = "RFS1";

}  // namespace rackfs
