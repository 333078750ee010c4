#pragma once

#include <optional>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>
#include <absl/time/time.h>

#include "http/exchange.h"

// The text formats of request targets and headers.

namespace rackfs::http {

// A decoded request target. `path` is not normalized, and may hold any bytes.
struct Target {
  std::string path;
  Fields parameters;
};

// Returns InvalidArgument for a malformed escape, a repeated parameter or a relative path.
absl::StatusOr<Target> ParseTarget(std::string_view target);

// Escapes every byte except the unreserved characters of RFC 3986 and `preserved_characters`.
std::string EncodePercent(std::string_view text, std::string_view preserved_characters = {});

std::string FormatDate(absl::Time time);
std::optional<absl::Time> ParseDate(const std::string& text);

}  // namespace rackfs::http
