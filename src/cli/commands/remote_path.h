#pragma once

#include <functional>
#include <string>

#include <absl/status/statusor.h>

#include "client/tree/tree_path.h"
#include "rackfs/client.h"

namespace rackfs {

// Returns the last component of a local or remote path. It is empty for "/", "." and "..", whose
// content is copied instead of the directory itself.
std::string GetBaseName(const std::string& path);

// Applies the rule of cp and mv: if `destination` is a directory or ends in a slash, returns the
// path of `source`'s name inside it, and otherwise `destination`.
absl::StatusOr<std::string> ResolveDestination(Client& client, const std::string& source,
                                               const std::string& destination);

// Receives an entry and its path relative to the listed directory. An error ends the listing.
using EntryVisitor = std::function<absl::Status(const std::string& path, const FileInfo& entry)>;

// Visits the entries of `directory` in sorted order, each subdirectory before its content.
absl::Status VisitEntries(Client& client, const std::string& directory, bool is_recursive,
                          const EntryVisitor& visit_entry);

}  // namespace rackfs
