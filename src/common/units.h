#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "common/clock.h"

// Sizes, rates and durations as text. A space may separate the number from its unit. The parsers
// return InvalidArgument for malformed, ambiguous, negative or overflowing values.

namespace rackfs {

// Accepts "4096", "8MiB", "1.5 GB". Units are case-insensitive; "8M" is ambiguous.
absl::StatusOr<uint64_t> ParseSize(std::string_view text);

// Returns bytes per second. Accepts "100MB/s", "10Gbit", "10 gbit/s", "10Gbps", "10Gb/s". A unit is
// required, and "100mb/s" is ambiguous.
absl::StatusOr<uint64_t> ParseRate(std::string_view text);

// Accepts "500ms", "5s", "1.5h", "1h30m", "7 days" and "0". Any other value requires a unit.
absl::StatusOr<Duration> ParseDuration(std::string_view text);

// Accepts a value from 0 to 1, such as "0.25" or "25%".
absl::StatusOr<double> ParseFraction(std::string_view text);

// These round to about three digits: "1.5GiB", "125MB/s", "2h 5m". The results are parsable.
std::string FormatSize(uint64_t bytes);
std::string FormatRate(uint64_t bytes_per_second);
std::string FormatDuration(Duration duration);

}  // namespace rackfs
