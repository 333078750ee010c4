#include "client/tree/exclusion_filter.h"

#include <fnmatch.h>

#include <algorithm>
#include <clocale>

#include <absl/strings/match.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

namespace rackfs {
namespace {

// Returns the index of the last `component_count` components of `path`, or zero if it has fewer.
size_t FindLastComponents(const std::string& path, size_t component_count) {
  for (size_t index = path.size(); index > 0; --index) {
    if (path[index - 1] == '/' && --component_count == 0) return index;
  }
  return 0;
}

// "?" and "[...]" match one UTF-8 character, whatever the locale of the process.
bool MatchesGlob(const std::string& glob, const char* path) {
  static auto* const kUtf8Locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  auto* const previous_locale = uselocale(kUtf8Locale);
  const bool is_match = fnmatch(glob.c_str(), path, FNM_PATHNAME) == 0;
  uselocale(previous_locale);
  return is_match;
}

}  // namespace

absl::StatusOr<ExclusionFilter> ExclusionFilter::ParsePatterns(
    const std::vector<std::string>& patterns) {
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
    return MatchesGlob(pattern.glob, path.c_str() + index);
  });
}

}  // namespace rackfs
