#include "cli/output.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <nlohmann/json.hpp>

namespace rackfs {
namespace {

// The errno of the last failed write to standard output.
int output_errno = 0;
std::atomic<bool> has_written_output = false;

void WriteOutput(std::string_view text) {
  has_written_output = true;
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size()) output_errno = errno;
}

std::string SerializeJson(const Json& value, int indent) {
  return value.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

size_t CountCodePoints(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

bool HasWrittenOutput() { return has_written_output; }

std::string EscapeControlCharacters(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_c1_control =
        text[index] == '\xc2' && index + 1 < text.size() && (text[index + 1] & 0xe0) == 0x80;
    if (is_c1_control) ++index;
    if (is_c1_control || absl::ascii_iscntrl(text[index])) {
      absl::StrAppendFormat(&result, "\\x%02x", static_cast<unsigned char>(text[index]));
    } else {
      result += text[index];
    }
  }
  return result;
}

std::string QuoteShellWord(const std::string& text) {
  const bool is_literal = std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("/._-").find(character) != std::string_view::npos;
  });
  if (is_literal && !text.empty()) return text;
  return absl::StrCat("'", absl::StrReplaceAll(text, {{"'", "'\\''"}}), "'");
}

std::string FormatCount(uint64_t count, std::string_view noun) {
  return absl::StrFormat("%d %s%s", count, noun, count == 1 ? "" : "s");
}

std::string FormatUnixTime(int64_t unix_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(unix_ms), absl::UTCTimeZone());
}

std::string FormatIdentifier(uint64_t identifier) { return absl::StrFormat("%016x", identifier); }

Json ConvertToExactJson(uint64_t value) {
  return value < uint64_t{1} << 53 ? Json(value) : Json(absl::StrCat(value));
}

std::string FormatCrc32c(uint32_t crc32c) { return absl::StrFormat("%08x", crc32c); }

void PrintLine(std::string_view line) {
  static const bool kIsTerminal = isatty(STDOUT_FILENO) == 1;
  WriteOutput(kIsTerminal ? EscapeControlCharacters(line) : line);
  WriteOutput("\n");
}

void PrintTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], CountCodePoints(row[column]));
    }
  }
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      if (column > 0) line.append(widths[column - 1] + 2 - CountCodePoints(row[column - 1]), ' ');
      line += row[column];
    }
    PrintLine(line);
  }
}

void PrintJson(const Json& value) { WriteOutput(SerializeJson(value, 2) + "\n"); }

void PrintFields(const Json& object) {
  std::vector<std::vector<std::string>> rows;
  for (const auto& [name, value] : object.items()) {
    if (value.empty()) continue;
    rows.push_back({name, value.is_string() ? value.get<std::string>() : SerializeJson(value, -1)});
  }
  PrintTable(rows);
}

absl::Status FlushOutput() {
  if (std::fflush(stdout) != 0) output_errno = errno;
  if (output_errno == 0) return absl::OkStatus();
  return absl::InternalError(
      absl::ErrnoToStatus(output_errno, "cannot write to standard output").message());
}

void PrintError(std::string_view message) {
  absl::FPrintF(stderr, "rackfs: %s\n", EscapeControlCharacters(message));
}

void JsonArrayPrinter::PrintElement(const Json& element) {
  WriteOutput(has_elements_ ? ",\n  " : "[\n  ");
  WriteOutput(SerializeJson(element, -1));
  has_elements_ = true;
}

void JsonArrayPrinter::FinishArray() const { WriteOutput(has_elements_ ? "\n]\n" : "[]\n"); }

}  // namespace rackfs
