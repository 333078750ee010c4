#pragma once

#include <string>

#include <absl/status/statusor.h>
#include <absl/time/time.h>

namespace rackfs {

// Parses YYYY-MM-DD, which is midnight in UTC, or an RFC 3339 time.
absl::StatusOr<absl::Time> ParseDate(const std::string& text);

}  // namespace rackfs
