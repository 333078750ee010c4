#include "http/encoding.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "common/status.h"

namespace rackfs::http {
namespace {

constexpr const char* kDateFormat = "%a, %d %b %E4Y %H:%M:%S GMT";

absl::StatusOr<std::string> DecodePercent(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      result += text[index];
      continue;
    }
    const std::string digits(text.substr(index + 1, 2));
    if (digits.size() != 2 || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
      return absl::InvalidArgumentError("expected two hexadecimal digits after % in the URL");
    }
    result += absl::HexStringToBytes(digits);
    index += 2;
  }
  return result;
}

}  // namespace

absl::StatusOr<Target> ParseTarget(std::string_view target) {
  if (!target.starts_with('/')) return absl::InvalidArgumentError("the path must begin with /");
  const size_t path_size = std::min(target.find('?'), target.size());
  Target result;
  ASSIGN_OR_RETURN(result.path, DecodePercent(target.substr(0, path_size)));
  std::string query(target.substr(std::min(path_size + 1, target.size())));
  std::ranges::replace(query, '+', ' ');
  for (const absl::string_view assignment : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(assignment, absl::MaxSplits('=', 1));
    ASSIGN_OR_RETURN(std::string name, DecodePercent(parts.first));
    ASSIGN_OR_RETURN(std::string value, DecodePercent(parts.second));
    if (!result.parameters.emplace(std::move(name), std::move(value)).second) {
      return absl::InvalidArgumentError("the query repeats the parameter " + parts.first);
    }
  }
  return result;
}

std::string EncodePercent(std::string_view text, std::string_view preserved_characters) {
  const std::string unescaped_symbols = std::string("-._~").append(preserved_characters);
  std::string result;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || unescaped_symbols.find(character) != std::string::npos) {
      result += character;
    } else {
      absl::StrAppendFormat(&result, "%%%02X", static_cast<unsigned char>(character));
    }
  }
  return result;
}

std::string FormatDate(absl::Time time) {
  return absl::FormatTime(kDateFormat, time, absl::UTCTimeZone());
}

std::optional<absl::Time> ParseDate(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(kDateFormat, text, &time, nullptr)) return std::nullopt;
  return time;
}

}  // namespace rackfs::http
