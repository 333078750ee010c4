#include "common/path.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <boost/locale/utf.hpp>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

absl::Status MakeLimitError(std::string_view quantity, size_t actual, size_t limit) {
  return WithReason(absl::InvalidArgumentError(absl::StrFormat(
                        "invalid path: %s is %d, the limit is %d", quantity, actual, limit)),
                    ErrorReason::kNameTooLong);
}

absl::Status MakeSyntaxError(std::string_view path, std::string_view cause) {
  const std::string text(path);
  return absl::InvalidArgumentError(absl::StrFormat(
      "invalid path \"%s\": %s",
      IsValidUtf8(path) ? absl::Utf8SafeCHexEscape(text) : absl::CHexEscape(text), cause));
}

}  // namespace

absl::StatusOr<PathComponents> SplitPath(std::string_view path) {
  if (path.size() > kMaxPathBytes) {
    return MakeLimitError("path length in bytes", path.size(), kMaxPathBytes);
  }
  if (!path.starts_with('/')) return MakeSyntaxError(path, "it must begin with \"/\"");
  if (!IsValidUtf8(path)) return MakeSyntaxError(path, "it is not valid UTF-8");
  if (path.find('\0') != std::string_view::npos) {
    return MakeSyntaxError(path, "it contains a NUL byte");
  }

  PathComponents components;
  for (size_t start = 1; start < path.size();) {
    const size_t end = std::min(path.find('/', start), path.size());
    const std::string_view name = path.substr(start, end - start);
    if (name == "." || name == "..") {
      return MakeSyntaxError(path, R"(the names "." and ".." are not allowed)");
    }
    if (name.size() > kMaxNameBytes) {
      return MakeLimitError("name length in bytes", name.size(), kMaxNameBytes);
    }
    if (!name.empty()) components.push_back(name);
    start = end + 1;
  }
  if (components.size() > kMaxPathDepth) {
    return MakeLimitError("path depth", components.size(), kMaxPathDepth);
  }
  return components;
}

absl::Status ValidatePath(std::string_view path) { return SplitPath(path).status(); }

std::string JoinPath(std::span<const std::string_view> components) {
  if (components.empty()) return "/";
  std::string path;
  for (const std::string_view name : components) path.append("/").append(name);
  return path;
}

bool IsValidUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* position = text.begin(); position != text.end();) {
    if (static_cast<unsigned char>(*position) < 0x80) {
      ++position;
      continue;
    }
    const utf::code_point code_point = utf::utf_traits<char>::decode(position, text.end());
    if (code_point == utf::illegal || code_point == utf::incomplete) return false;
  }
  return true;
}

}  // namespace rackfs
