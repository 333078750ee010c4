#include "cli/commands/date_argument.h"

#include <absl/strings/str_format.h>

namespace rackfs {

absl::StatusOr<absl::Time> ParseDate(const std::string& text) {
  for (const char* format : {absl::RFC3339_full, "%Y-%m-%d"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, &time, nullptr)) return time;
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "invalid date \"%s\"; expected YYYY-MM-DD or a time such as 2030-01-31T12:00:00Z", text));
}

}  // namespace rackfs
