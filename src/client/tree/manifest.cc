#include "client/tree/manifest.h"

#include <iconv.h>

#include <algorithm>
#include <optional>

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "client/content_digest.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr size_t kCrc32cDigitCount = 8;

// Windows PowerShell redirects output as UTF-16.
absl::StatusOr<std::string> ConvertUtf16ToUtf8(std::string input) {
  std::string output(2 * input.size(), '\0');
  char* input_position = input.data();
  char* output_position = output.data();
  size_t input_bytes = input.size();
  size_t free_bytes = output.size();
  auto* const converter = iconv_open("UTF-8", "UTF-16");
  iconv(converter, &input_position, &input_bytes, &output_position, &free_bytes);
  iconv_close(converter);
  if (input_bytes > 0) {
    return absl::InvalidArgumentError(
        absl::StrCat("cannot decode UTF-16: offset=", input.size() - input_bytes));
  }
  output.resize(output.size() - free_bytes);
  return output;
}

struct LineFields {
  absl::string_view digest;
  absl::string_view path;
  // Empty if the length of the digest determines the algorithm.
  absl::string_view algorithm_name;
  bool may_have_mode_flag = false;
};

bool IsHexadecimal(absl::string_view text) {
  return std::ranges::all_of(text, absl::ascii_isxdigit);
}

std::optional<LineFields> SplitLine(absl::string_view line) {
  if (const size_t end = line.find_first_of(" \t");
      end != absl::string_view::npos && IsHexadecimal(line.substr(0, end))) {
    absl::string_view path = line.substr(end + 1);
    const bool has_flag = absl::ConsumePrefix(&path, " ") || absl::ConsumePrefix(&path, "*");
    return LineFields{.digest = line.substr(0, end),
                      .path = path,
                      .may_have_mode_flag = !has_flag && path.find_first_of("U^?") == 0};
  }
  const size_t start = line.find('(');
  const size_t end = line.rfind(')');
  if (end == absl::string_view::npos || start > end) return std::nullopt;
  absl::string_view digest = absl::StripAsciiWhitespace(line.substr(end + 1));
  if (!absl::ConsumePrefix(&digest, "=")) return std::nullopt;
  return LineFields{absl::StripAsciiWhitespace(digest), line.substr(start + 1, end - start - 1),
                    absl::StripAsciiWhitespace(line.substr(0, start))};
}

std::string RemoveDotPrefix(std::string path) {
  while (path.starts_with("./")) path.erase(0, path.find_first_not_of('/', 1));
  return path;
}

absl::StatusOr<ManifestEntry> ParseLine(absl::string_view line) {
  const bool is_escaped = absl::ConsumePrefix(&line, "\\");
  const std::optional<LineFields> fields = SplitLine(line);
  if (!fields || fields->path.empty() || !IsHexadecimal(fields->digest)) {
    return absl::InvalidArgumentError(R"(expected "DIGEST  PATH" or "ALGORITHM (PATH) = DIGEST")");
  }
  std::string path(fields->path);
  if (is_escaped) path = absl::StrReplaceAll(path, {{"\\\\", "\\"}, {"\\n", "\n"}, {"\\r", "\r"}});
  ManifestEntry entry = {RemoveDotPrefix(path), std::nullopt, absl::AsciiStrToLower(fields->digest),
                         fields->may_have_mode_flag};
  if (entry.digest.size() == kCrc32cDigitCount && fields->algorithm_name.empty()) return entry;
  const auto* const algorithm =
      std::ranges::find(kDigestAlgorithms, fields->digest.size(), GetDigestDigitCount);
  if (algorithm == kDigestAlgorithms.end()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the digest has %d digits; expected those of crc32c, md5, sha1, sha256 or sha512",
        fields->digest.size()));
  }
  if (!fields->algorithm_name.empty()) {
    // OpenSSL 3 writes "SHA2-256".
    ASSIGN_OR_RETURN(
        const DigestAlgorithm named_algorithm,
        ParseDigestName(absl::StrReplaceAll(fields->algorithm_name, {{"SHA2-", "SHA"}})));
    if (named_algorithm != *algorithm) {
      return absl::InvalidArgumentError(absl::StrFormat("the digest has %d digits; expected %d",
                                                        fields->digest.size(),
                                                        GetDigestDigitCount(named_algorithm)));
    }
  }
  entry.algorithm = *algorithm;
  return entry;
}

}  // namespace

std::vector<std::string> ListPathVariants(const ManifestEntry& entry) {
  std::vector<std::string> paths = {entry.path};
  const auto add_variants = [&](const auto& convert_path) {
    for (size_t index = 0, count = paths.size(); index < count; ++index) {
      std::string path = RemoveDotPrefix(std::string(convert_path(paths[index])));
      if (!path.empty() && std::ranges::count(paths, path) == 0) paths.push_back(std::move(path));
    }
  };
  if (entry.may_have_mode_flag)
    add_variants([](const std::string& path) { return path.substr(1); });
  add_variants([](const std::string& path) { return absl::StripLeadingAsciiWhitespace(path); });
  add_variants([](const std::string& path) { return absl::StripTrailingAsciiWhitespace(path); });
  add_variants([](const std::string& path) { return absl::StrReplaceAll(path, {{"\\", "/"}}); });
  add_variants([](const std::string& path) {
    return absl::StrReplaceAll(
        path, {{"%25", "%"}, {"%0A", "\n"}, {"%0a", "\n"}, {"%0D", "\r"}, {"%0d", "\r"}});
  });
  return paths;
}

std::string FormatManifestLine(const std::string& digest, const std::string& path) {
  const std::string escaped_path =
      absl::StrReplaceAll(path, {{"\\", "\\\\"}, {"\n", "\\n"}, {"\r", "\\r"}});
  return absl::StrCat(escaped_path == path ? "" : "\\", digest, "  ", escaped_path);
}

absl::StatusOr<std::vector<ManifestEntry>> ParseManifest(std::string content) {
  if (content.starts_with("\xff\xfe") || content.starts_with("\xfe\xff")) {
    ASSIGN_OR_RETURN(content, ConvertUtf16ToUtf8(content));
  }
  std::vector<ManifestEntry> entries;
  size_t line_number = 0;
  const char separator = content.find('\0') == std::string::npos ? '\n' : '\0';
  if (separator == '\n') absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &content);
  for (absl::string_view line : absl::StrSplit(content, separator)) {
    ++line_number;
    // Concatenated manifests have several byte order marks.
    line = absl::StripLeadingAsciiWhitespace(absl::StripPrefix(line, "\xef\xbb\xbf"));
    // A comment would hide the entries of a manifest that has a stray NUL.
    if (separator == '\0' && line.find_first_of("#;") == 0) {
      return absl::InvalidArgumentError(
          absl::StrCat("line ", line_number, ": a manifest with NUL bytes cannot have comments"));
    }
    if (line.empty() || line.front() == '#' || line.front() == ';') continue;
    absl::StatusOr<ManifestEntry> entry = ParseLine(line);
    if (!entry.ok()) return AddContext(entry.status(), absl::StrCat("line ", line_number));
    entries.push_back(*std::move(entry));
  }
  if (entries.empty()) return absl::InvalidArgumentError("the manifest lists no file");
  return entries;
}

}  // namespace rackfs
