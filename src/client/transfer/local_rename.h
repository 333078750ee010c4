#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include <absl/status/status.h>

#include "client/transfer/local_file_version.h"

// Renames and deletions on the local file system that destroy no unexpected file. Linux has no
// conditional form of either, so a file is checked after it has lost its name, and restored if it
// is not the expected one.

namespace rackfs {

// The only local file that an operation may destroy.
struct ExpectedFile {
  LocalFileVersion version;
  // Otherwise the file stays while a process has it open for writing, whose writes would be lost.
  bool allows_open_writers = false;
  // From ComputeCrc32cOnTmpfs().
  std::optional<uint32_t> crc32c;
};

// Returns the hidden name ".NAME.TAG" + `suffix` beside `path`. A long NAME is shortened.
std::filesystem::path GetHiddenPath(const std::filesystem::path& path, uint64_t tag,
                                    std::string_view suffix);

// Without `overwrite`, returns AlreadyExists if `destination` exists.
absl::Status RenameLocalFile(const std::filesystem::path& source,
                             const std::filesystem::path& destination, bool overwrite);

// Returns FailedPrecondition if `path` is not `expected`, and NotFound if it is absent.
absl::Status CheckExpectedFile(const std::filesystem::path& path, const ExpectedFile& expected);

// Moves `path` to a new name for a displaced file of `final_path`, which no later download removes
// or reuses, and returns that name.
absl::StatusOr<std::filesystem::path> DisplaceFile(const std::filesystem::path& path,
                                                   const std::filesystem::path& final_path);

// Deletes `path`, with the errors of CheckExpectedFile(). A kill can leave a displaced file.
absl::Status DeleteExpectedFile(const std::filesystem::path& path, const ExpectedFile& expected);

// Renames `source` to `destination` if that is absent or `expected`, and otherwise returns
// FailedPrecondition. `destination` is briefly absent, and a kill can leave it as a displaced file.
absl::Status RenameByDisplacement(const std::filesystem::path& source,
                                  const std::filesystem::path& destination,
                                  const std::optional<ExpectedFile>& expected);

// As RenameByDisplacement(), but `destination` stays present if the file system supports
// RENAME_EXCHANGE. No other process may use the name `source`. After an error or a kill, it can
// name the earlier file of `destination`.
absl::Status RenameByExchange(const std::filesystem::path& source,
                              const std::filesystem::path& destination,
                              const std::optional<ExpectedFile>& expected);

}  // namespace rackfs
