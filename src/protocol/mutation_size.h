#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "common/constants.h"

namespace rackfs {

// The leader refuses a larger MutationRequest.
inline constexpr size_t kMaxMutationBytes = 3 * kMiB;

// Returns the Concatenate.ResolvedPath.digest that stands for `components` in a large request.
std::string ComputePathDigest(std::span<const std::string_view> components);

}  // namespace rackfs
