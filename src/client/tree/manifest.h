#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "rackfs/digest.h"

// Lists of files and their digests, as sha256sum and similar programs write them.

namespace rackfs {

struct ManifestEntry {
  bool operator==(const ManifestEntry&) const = default;

  // As written, except for escapes and a leading "./".
  std::string path;
  // Unset for the CRC32C.
  std::optional<DigestAlgorithm> algorithm = DigestAlgorithm::kSha256;
  std::string digest;
  // The first character of `path` may instead be the mode flag of shasum.
  bool may_have_mode_flag = false;
};

// Returns the paths that `entry` can mean, the literal one first. The others undo padding, the
// backslashes of Windows and the percent escapes of BagIt, all of which are valid in a name too.
std::vector<std::string> ListPathVariants(const ManifestEntry& entry);

// Returns the line of sha256sum, without its line feed.
std::string FormatManifestLine(const std::string& digest, const std::string& path);

// Accepts lines of the forms "DIGEST  PATH", "DIGEST *PATH", "DIGEST PATH" and
// "ALGORITHM (PATH) = DIGEST", and comments that begin with "#" or ";". Lines end in NUL, or
// otherwise in LF, CR or CRLF. `content` is UTF-8, or UTF-16 with a byte order mark. Any other
// line, or the lack of entries, is InvalidArgument.
absl::StatusOr<std::vector<ManifestEntry>> ParseManifest(std::string content);

}  // namespace rackfs
