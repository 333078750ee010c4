#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>
#include <nlohmann/json_fwd.hpp>

namespace rackfs {

using Json = nlohmann::ordered_json;

// Replaces the C0 and C1 control characters and DEL with escapes such as "\x1b".
std::string EscapeControlCharacters(std::string_view text);

// Returns `text` in a form that a POSIX shell reads as one word.
std::string QuoteShellWord(const std::string& text);

// Returns "1 file" or "2 files" for the `noun` "file".
std::string FormatCount(uint64_t count, std::string_view noun);

// Returns an RFC 3339 time in UTC, with a resolution of one second.
std::string FormatUnixTime(int64_t unix_ms);

// Returns the 16 hexadecimal digits of a chunk or disk id.
std::string FormatIdentifier(uint64_t identifier);

// Returns a number, or above 2^53 - 1 a decimal string, because jq and JavaScript round such a
// number. Key ids and versions are that large after a restore.
Json ConvertToExactJson(uint64_t value);

// Returns the 8 hexadecimal digits of a checksum.
std::string FormatCrc32c(uint32_t crc32c);

// These write to buffered standard output, whose errors FlushOutput() reports. On a terminal,
// control characters in `line` and `rows` are escaped.
void PrintLine(std::string_view line);
void PrintTable(const std::vector<std::vector<std::string>>& rows);
void PrintJson(const Json& value);

// Prints the non-null members of `object` as a table of names and values.
void PrintFields(const Json& object);

// Returns an error if any earlier write to standard output has failed.
absl::Status FlushOutput();

// Returns true once this process has printed to standard output.
bool HasWrittenOutput();

// Writes "rackfs: `message`" to standard error. Thread-safe.
void PrintError(std::string_view message);

// Prints a JSON array one element at a time, so that memory does not grow with its length.
class JsonArrayPrinter {
 public:
  void PrintElement(const Json& element);

  // Omit this call after an error, so that an incomplete array does not parse.
  void FinishArray() const;

 private:
  bool has_elements_ = false;
};

}  // namespace rackfs
