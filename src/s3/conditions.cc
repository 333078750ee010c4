#include "s3/conditions.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include "http/encoding.h"
#include "s3/errors.h"
#include "s3/object_metadata.h"

namespace rackfs::s3 {
namespace {

bool MatchesEtag(const std::string& etag_list, const FileInfo& file) {
  const std::vector<std::string> etags = absl::StrSplit(etag_list, absl::ByAnyChar("\", "));
  return etag_list == "*" || std::ranges::count(etags, GetDigest(file).etag) > 0;
}

}  // namespace

ConditionResult EvaluateConditions(const Request& request, const std::string& header_prefix,
                                   const FileInfo& file) {
  // Returns nullopt for a missing or malformed date.
  const auto is_modified_since = [&](const char* name) -> std::optional<bool> {
    const std::optional<std::string> text = request.FindHeader(header_prefix + name);
    const std::optional<absl::Time> time = text ? http::ParseDate(*text) : std::nullopt;
    if (!time) return std::nullopt;
    return absl::FromUnixNanos(GetLastModifiedUnixNs(file)) >= *time + absl::Seconds(1);
  };
  const auto matching_etags = request.FindHeader(header_prefix + "if-match");
  if (matching_etags ? !MatchesEtag(*matching_etags, file)
                     : is_modified_since("if-unmodified-since").value_or(false)) {
    return ConditionResult::kFailed;
  }
  const auto cached_etags = request.FindHeader(header_prefix + "if-none-match");
  if (cached_etags ? MatchesEtag(*cached_etags, file)
                   : !is_modified_since("if-modified-since").value_or(true)) {
    return ConditionResult::kNotModified;
  }
  return ConditionResult::kPassed;
}

absl::Status MakePreconditionError() {
  return MakeError("PreconditionFailed", "a condition of the request does not hold");
}

absl::StatusOr<FileRange> ByteRange::ResolveRange(uint64_t size) const {
  const uint64_t offset = first ? *first : size - std::min(size, *last);
  if (offset >= size) {
    return MakeError("InvalidRange",
                     absl::StrFormat("the range lies outside the object's %d bytes", size));
  }
  const uint64_t last_offset = first && last ? std::min(*last, size - 1) : size - 1;
  return FileRange{offset, last_offset - offset + 1};
}

std::optional<ByteRange> ParseByteRange(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::ByAnyChar("=-"));
  if (parts.size() != 3 || !text.starts_with("bytes=")) return std::nullopt;
  const auto parse_bound = [](const std::string& digits, std::optional<uint64_t>& bound) {
    return digits.empty() || absl::SimpleAtoi(digits, &bound.emplace());
  };
  ByteRange range;
  if (!parse_bound(parts[1], range.first) || !parse_bound(parts[2], range.last) ||
      (!range.first && !range.last) || (range.last && range.first > range.last)) {
    return std::nullopt;
  }
  return range;
}

}  // namespace rackfs::s3
