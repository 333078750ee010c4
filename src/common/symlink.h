#pragma once

#include <string_view>

#include <absl/status/status.h>
#include <absl/strings/str_format.h>

#include "rackfs/errors.h"

namespace rackfs {

// A symbolic link is an empty file whose target is the value of this attribute.
inline constexpr const char* kSymlinkAttribute = "posix.symlink";

// Returns the refusal of a read or write of the content of a link.
inline absl::Status MakeSymlinkError(std::string_view name, std::string_view target) {
  return WithReason(absl::FailedPreconditionError(absl::StrFormat(
                        "%s is a symbolic link to %s, and has no content", name, target)),
                    ErrorReason::kIsSymlink);
}

}  // namespace rackfs
