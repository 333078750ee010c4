#pragma once

#include <filesystem>
#include <optional>

#include <absl/status/status.h>

#include "client/transfer/local_file_version.h"

// Renames on the local file system that replace no unexpected file.

namespace rackfs {

// Without `overwrite`, returns AlreadyExists if `destination` exists.
absl::Status RenameLocalFile(const std::filesystem::path& source,
                             const std::filesystem::path& destination, bool overwrite);

// Renames `source` to `destination` if that is absent or names `expected`, and otherwise returns
// FailedPrecondition. A file that replaces an existing `destination` between the check and the
// rename is lost.
absl::Status RenameAfterCheck(const std::filesystem::path& source,
                              const std::filesystem::path& destination,
                              const std::optional<LocalFileIdentity>& expected);

// As RenameAfterCheck(), but without its race if the file system supports RENAME_EXCHANGE: the
// displaced file is identified under the name `source`, and is restored unless it is `expected`.
// No other process may use that name. After an error or a kill, `source` can name a displaced file.
absl::Status RenameByExchange(const std::filesystem::path& source,
                              const std::filesystem::path& destination,
                              const std::optional<LocalFileIdentity>& expected);

}  // namespace rackfs
