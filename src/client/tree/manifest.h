#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "rackfs/digest.h"

// Lists of files and their digests, as sha256sum and similar programs write them.

namespace rackfs {

struct ManifestEntry {
  bool operator==(const ManifestEntry&) const = default;

  // As written, except for escapes and a leading "./" or ".\".
  std::string path;
  DigestAlgorithm algorithm = DigestAlgorithm::kSha256;
  std::string digest;
};

// Returns the line of sha256sum, without its line feed.
std::string FormatManifestLine(const std::string& digest, const std::string& path);

// Accepts lines of the forms "DIGEST  PATH", "DIGEST *PATH", "DIGEST PATH" and
// "ALGORITHM (PATH) = DIGEST", comments that begin with "#" or ";", and CRLF. `content` is UTF-8,
// or UTF-16 with a byte order mark. Any other line, or the lack of entries, is InvalidArgument.
absl::StatusOr<std::vector<ManifestEntry>> ParseManifest(std::string content);

}  // namespace rackfs
