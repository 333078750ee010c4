#pragma once

#include <span>
#include <string>
#include <string_view>

#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

namespace rackfs {

// The names of a path, from the root down. The root has none. They point into the parsed path.
using PathComponents = absl::InlinedVector<std::string_view, 8>;

// Splits an absolute path of valid UTF-8 without NUL, "." or "..". Repeated and trailing slashes
// are ignored. Returns InvalidArgument otherwise, with ErrorReason::kNameTooLong if `path` exceeds
// kMaxNameBytes, kMaxPathBytes or kMaxPathDepth. Error messages are valid UTF-8.
absl::StatusOr<PathComponents> SplitPath(std::string_view path);

// Applies the checks of SplitPath().
absl::Status ValidatePath(std::string_view path);

// Returns the canonical path of `components`: "/" or "/a/b".
std::string JoinPath(std::span<const std::string_view> components);

bool IsValidUtf8(std::string_view text);

}  // namespace rackfs
