#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "runtime/linux/system_call.h"

// Blocking operations on the local file system.

namespace rackfs {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0666;

// Returns errno as an error that is never retryable.
absl::Status MakeLocalError(std::string_view operation, const std::string& path);

// Adds O_CLOEXEC to `flags`.
absl::StatusOr<FileDescriptor> OpenLocalFile(const std::string& path, int flags,
                                             mode_t mode = kPublicFileMode);

// Opens a file or pipe for reading. "-" is standard input.
absl::StatusOr<FileDescriptor> OpenLocalInput(const std::string& path);

// Passes the content of OpenLocalInput(`path`) to `consume_bytes` in parts. Its error ends the
// read.
absl::Status ReadLocalInput(const std::string& path,
                            const std::function<absl::Status(std::string_view)>& consume_bytes);

// Writes all of `bytes`. `path` is used only in errors.
absl::Status WriteAllBytes(int descriptor, std::string_view bytes, const std::string& path);

// Makes the directory entry of `path` durable.
absl::Status SyncParentDirectory(const std::filesystem::path& path);

// Durably and atomically replaces the file `path`.
absl::Status ReplaceLocalFile(const std::string& path, std::string_view content, mode_t mode);

// Durably creates the directory `path` and its missing parents.
absl::Status CreateLocalDirectories(const std::filesystem::path& path);

}  // namespace rackfs
