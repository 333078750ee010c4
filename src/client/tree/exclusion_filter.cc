#include "client/tree/exclusion_filter.h"

#include <algorithm>
#include <filesystem>

#include <absl/strings/match.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "client/tree/glob.h"
#include "common/status.h"

namespace rackfs {
namespace {

// Returns the index of the last `component_count` components of `path`, or zero if it has fewer.
size_t FindLastComponents(const std::string& path, size_t component_count) {
  for (size_t index = path.size(); index > 0; --index) {
    if (path[index - 1] == '/' && --component_count == 0) return index;
  }
  return 0;
}

// Other tools expand "{a,b}".
bool HasAlternatives(const std::string& pattern) {
  for (size_t start = pattern.find('{'); start != std::string::npos;
       start = pattern.find('{', start + 1)) {
    const size_t end = pattern.find('}', start);
    const bool is_escaped = start > 0 && (pattern[start - 1] == '\\' || pattern[start - 1] == '[');
    if (!is_escaped && end != std::string::npos && pattern.find(',', start) < end) return true;
  }
  return false;
}

// Fails if `pattern` is a path below `root`, instead of one that is relative to it.
absl::Status CheckPatternOmitsRoot(const std::string& pattern, const std::string& root) {
  const std::string path = std::filesystem::path(pattern).lexically_normal();
  std::error_code error;
  for (const std::filesystem::path& directory :
       {std::filesystem::path(root), std::filesystem::absolute(root, error)}) {
    const std::string prefix = (directory / "").lexically_normal();
    if (prefix.size() <= 1 || path.size() <= prefix.size() || !path.starts_with(prefix)) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "the exclusion pattern \"%s\" begins with the directory %s, but patterns are relative to "
        "it; use \"/%s\", or put a \\ before the first name if an entry has that name too",
        pattern, root, path.substr(prefix.size())));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ExclusionFilter> ExclusionFilter::ParsePatterns(
    const std::vector<std::string>& patterns, const std::vector<std::string>& roots) {
  ExclusionFilter filter;
  for (const std::string& text : patterns) {
    const std::string pattern = text.substr(text.starts_with("./") ? 1 : 0);
    const std::vector<std::string> components = absl::StrSplit(pattern, '/', absl::SkipEmpty());
    const auto is_dot_name = [](const std::string& name) { return name == "." || name == ".."; };
    if (components.empty() || std::ranges::any_of(components, is_dot_name)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("the exclusion pattern \"%s\" can match no entry", text));
    }
    if (absl::StrContains(pattern, "**")) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the exclusion pattern \"%s\" contains **, which is not supported; a pattern without a "
          "leading / matches at any depth, and excludes everything below a directory",
          text));
    }
    if (HasAlternatives(pattern)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the exclusion pattern \"%s\" contains {a,b}, which is not supported; give one pattern "
          "for each alternative, or write \\{ for a literal brace",
          text));
    }
    for (const std::string& root : roots) RETURN_IF_ERROR(CheckPatternOmitsRoot(text, root));
    filter.patterns_.push_back({.glob = absl::StrJoin(components, "/"),
                                .component_count = components.size(),
                                .is_anchored = pattern.starts_with('/'),
                                .requires_directory = pattern.ends_with('/')});
  }
  return filter;
}

bool ExclusionFilter::IsExcluded(const std::string& path, bool is_directory) const {
  return std::ranges::any_of(patterns_, [&](const Pattern& pattern) {
    if (pattern.requires_directory && !is_directory) return false;
    const size_t index =
        pattern.is_anchored ? 0 : FindLastComponents(path, pattern.component_count);
    return MatchesGlob(pattern.glob, std::string_view(path).substr(index));
  });
}

}  // namespace rackfs
