#include "common/units.h"

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <span>

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "common/status.h"

namespace rackfs {
namespace {

constexpr absl::string_view kNumberCharacters = "0123456789._";
constexpr absl::string_view kPrefixLetters = "kmgtp";
constexpr int kMaxDigitCount = 20;

struct DurationUnit {
  // Separated by spaces. The first is used for formatting.
  absl::string_view names;
  Duration duration;
};

constexpr std::array kDurationUnits = {
    DurationUnit{"d day days", 24h},
    DurationUnit{"h hr hrs hour hours", 1h},
    DurationUnit{"m min mins minute minutes", 1min},
    DurationUnit{"s sec secs second seconds", 1s},
    DurationUnit{"ms msec millisecond milliseconds", 1ms},
    DurationUnit{"us µs usec microsecond microseconds", 1us},
    DurationUnit{"ns nanosecond nanoseconds", 1ns},
    DurationUnit{"w week weeks", 7 * 24h},
};

// The exact value `numerator` / `denominator`.
struct Decimal {
  absl::uint128 numerator = 0;
  absl::uint128 denominator = 1;
};

// Removes the leading number, and the whitespace around it, from `text`.
absl::StatusOr<Decimal> ConsumeNumber(absl::string_view& text) {
  text = absl::StripAsciiWhitespace(text);
  const absl::string_view number = text.substr(0, text.find_first_not_of(kNumberCharacters));
  text = absl::StripAsciiWhitespace(text.substr(number.size()));
  if (absl::StartsWith(text, ",")) {
    return absl::InvalidArgumentError(
        "a comma is ambiguous; use a decimal point and no thousands separator");
  }
  const auto digit_count = std::ranges::count_if(number, absl::ascii_isdigit);
  if (digit_count == 0 || std::ranges::count(number, '.') > 1) {
    return absl::InvalidArgumentError("expected a non-negative number");
  }
  if (digit_count > kMaxDigitCount) return absl::InvalidArgumentError("too many digits");

  Decimal value;
  bool is_fraction = false;
  for (const char character : number) {
    if (character == '.') is_fraction = true;
    if (!absl::ascii_isdigit(character)) continue;
    value.numerator = value.numerator * 10 + (character - '0');
    if (is_fraction) value.denominator *= 10;
  }
  return value;
}

// Returns `value` * `multiplier`, rounded down, if that is at most `maximum`.
absl::StatusOr<uint64_t> ScaleNumber(Decimal value, uint64_t multiplier, uint64_t maximum) {
  const absl::uint128 product = value.numerator * multiplier / value.denominator;
  if (product > maximum) return absl::InvalidArgumentError("the value is too large");
  return absl::Uint128Low64(product);
}

// Returns the multiplier of a lowercase SI or IEC prefix such as "", "k" or "mi".
std::optional<uint64_t> FindPrefixMultiplier(absl::string_view prefix) {
  if (prefix.empty()) return 1;
  const uint64_t base = absl::ConsumeSuffix(&prefix, "i") ? 1024 : 1000;
  if (prefix.size() != 1 || kPrefixLetters.find(prefix) == absl::string_view::npos) {
    return std::nullopt;
  }
  uint64_t multiplier = base;
  for (size_t index = 0; kPrefixLetters[index] != prefix[0]; ++index) multiplier *= base;
  return multiplier;
}

absl::StatusOr<uint64_t> ParseSizeValue(absl::string_view text) {
  ASSIGN_OR_RETURN(const Decimal number, ConsumeNumber(text));
  const std::string unit = absl::AsciiStrToLower(text);
  absl::string_view prefix = unit;
  const bool has_byte_suffix = absl::ConsumeSuffix(&prefix, "bytes") ||
                               absl::ConsumeSuffix(&prefix, "byte") ||
                               absl::ConsumeSuffix(&prefix, "b");
  const std::optional<uint64_t> multiplier = FindPrefixMultiplier(prefix);
  if (!multiplier) {
    return absl::InvalidArgumentError("expected a unit such as B, kB, KiB, MB, MiB, GiB or TiB");
  }
  if (!has_byte_suffix && prefix.size() == 1) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the unit is ambiguous; write %1$cB (powers of 1000) or %1$ciB (powers of 1024)",
        absl::ascii_toupper(prefix[0])));
  }
  if (*multiplier == 1 && number.numerator % number.denominator != 0) {
    return absl::InvalidArgumentError("a byte count must be an integer");
  }
  return ScaleNumber(number, *multiplier, std::numeric_limits<uint64_t>::max());
}

// Removes the trailing byte or bit symbol from the lowercase `unit`, and returns its size in bits.
// `original_unit` has the original letter case, which distinguishes "MB/s" from "Mb/s".
std::optional<uint64_t> ConsumeRateSymbol(absl::string_view& unit,
                                          absl::string_view original_unit) {
  const bool has_ps_suffix = !absl::ConsumeSuffix(&unit, "/s") &&
                             !absl::ConsumeSuffix(&unit, "/sec") &&
                             absl::ConsumeSuffix(&unit, "ps");
  if (absl::ConsumeSuffix(&unit, "bits") || absl::ConsumeSuffix(&unit, "bit")) return 1;
  if (absl::ConsumeSuffix(&unit, "bytes") || absl::ConsumeSuffix(&unit, "byte")) return 8;
  if (!absl::ConsumeSuffix(&unit, "b")) return std::nullopt;
  if (absl::EndsWith(unit, "i")) return 8;
  if (original_unit[unit.size()] == 'B') {
    return absl::EndsWith(original_unit, "PS") ? std::nullopt : std::optional<uint64_t>(8);
  }
  if (has_ps_suffix || absl::ascii_isupper(original_unit[0])) return 1;
  return std::nullopt;
}

absl::StatusOr<uint64_t> ParseRateValue(absl::string_view text) {
  ASSIGN_OR_RETURN(Decimal number, ConsumeNumber(text));
  const std::string unit = absl::AsciiStrToLower(text);
  absl::string_view prefix = unit;
  const std::optional<uint64_t> symbol_bits = ConsumeRateSymbol(prefix, text);
  const std::optional<uint64_t> multiplier = FindPrefixMultiplier(prefix);
  if (!symbol_bits || !multiplier) {
    return absl::InvalidArgumentError(
        "the unit is missing or ambiguous; write bytes as 100MB/s and bits as 10Gbit");
  }
  number.denominator *= 8 / *symbol_bits;
  return ScaleNumber(number, *multiplier, std::numeric_limits<uint64_t>::max());
}

absl::StatusOr<Duration> FindDurationUnit(absl::string_view text) {
  const std::string name = absl::AsciiStrToLower(text);
  for (const DurationUnit& unit : kDurationUnits) {
    for (const absl::string_view unit_name : absl::StrSplit(unit.names, ' ')) {
      if (unit_name == name) return unit.duration;
    }
  }
  return absl::InvalidArgumentError("expected a unit: ms, s, m, h, d or w");
}

absl::StatusOr<Duration> ParseDurationValue(absl::string_view text) {
  // Leaves room to add a duration to any current time without overflow.
  constexpr Duration kMaxDuration = 100 * 366 * 24h;
  if (absl::StripAsciiWhitespace(text) == "0") return Duration::zero();
  Duration total{};
  do {
    ASSIGN_OR_RETURN(const Decimal number, ConsumeNumber(text));
    const absl::string_view unit_name = text.substr(0, text.find_first_of(kNumberCharacters));
    text.remove_prefix(unit_name.size());
    ASSIGN_OR_RETURN(const Duration unit, FindDurationUnit(absl::StripAsciiWhitespace(unit_name)));
    ASSIGN_OR_RETURN(const uint64_t nanoseconds,
                     ScaleNumber(number, unit.count(), (kMaxDuration - total).count()));
    total += Duration(nanoseconds);
  } while (!text.empty());
  return total;
}

absl::StatusOr<double> ParseFractionValue(absl::string_view text) {
  ASSIGN_OR_RETURN(Decimal number, ConsumeNumber(text));
  if (absl::ConsumeSuffix(&text, "%")) number.denominator *= 100;
  if (!text.empty() || number.numerator > number.denominator) {
    return absl::InvalidArgumentError("expected a value from 0 to 1, or from 0% to 100%");
  }
  return static_cast<double>(number.numerator) / static_cast<double>(number.denominator);
}

template <typename T>
absl::StatusOr<T> ParseValue(absl::StatusOr<T> (*parse_text)(absl::string_view),
                             std::string_view kind, std::string_view text) {
  absl::StatusOr<T> result = parse_text({text.data(), text.size()});
  if (result.ok()) return result;
  return AddContext(result.status(), absl::StrFormat("invalid %s \"%.100s\"", kind, text));
}

std::string FormatDecimal(double value, std::string_view unit) {
  return value < 100 ? absl::StrFormat("%.3g%s", value, unit)
                     : absl::StrFormat("%.0f%s", value, unit);
}

std::string FormatScaled(double value, double base, std::span<const std::string_view> units) {
  size_t index = 0;
  for (; value >= base && index + 1 < units.size(); ++index) value /= base;
  return FormatDecimal(value, units[index]);
}

}  // namespace

absl::StatusOr<uint64_t> ParseSize(std::string_view text) {
  return ParseValue(ParseSizeValue, "size", text);
}

absl::StatusOr<uint64_t> ParseRate(std::string_view text) {
  return ParseValue(ParseRateValue, "rate", text);
}

absl::StatusOr<Duration> ParseDuration(std::string_view text) {
  return ParseValue(ParseDurationValue, "duration", text);
}

absl::StatusOr<double> ParseFraction(std::string_view text) {
  return ParseValue(ParseFractionValue, "fraction", text);
}

std::string FormatSize(uint64_t bytes) {
  constexpr std::array<std::string_view, 6> kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  return FormatScaled(static_cast<double>(bytes), 1024, kUnits);
}

std::string FormatRate(uint64_t bytes_per_second) {
  constexpr std::array<std::string_view, 5> kUnits = {"B/s", "kB/s", "MB/s", "GB/s", "TB/s"};
  return FormatScaled(static_cast<double>(bytes_per_second), 1000, kUnits);
}

std::string FormatDuration(Duration duration) {
  if (duration <= Duration::zero()) return "0s";
  if (duration < 1min) {
    constexpr std::array<std::string_view, 4> kUnits = {"ns", "us", "ms", "s"};
    return FormatScaled(static_cast<double>(duration.count()), 1000, kUnits);
  }
  size_t index = 0;
  while (duration < kDurationUnits[index].duration) ++index;
  const DurationUnit& major = kDurationUnits[index];
  const DurationUnit& minor = kDurationUnits[index + 1];
  std::string text = absl::StrFormat("%d%c", duration / major.duration, major.names[0]);
  if (const int64_t minor_count = duration % major.duration / minor.duration; minor_count > 0) {
    absl::StrAppendFormat(&text, " %d%c", minor_count, minor.names[0]);
  }
  return text;
}

}  // namespace rackfs
