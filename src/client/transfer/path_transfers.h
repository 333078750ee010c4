#pragma once

#include <string>
#include <string_view>

#include "client/transfer/local_rename.h"
#include "rackfs/client.h"

// Client::UploadFile() and Client::DownloadFile() for paths, on the calling thread. A thread of
// its own would cost a small file more than its transfer does.

namespace rackfs {

// Fails if the parent of `local_path` is not `expected_parent`, if that is set.
absl::StatusOr<FileInfo> UploadFromPath(
    Client& client, const std::string& local_path, const PublishOptions& target,
    const TransferOptions& options,
    const std::optional<LocalFileVersion>& expected_parent = std::nullopt);

// With `options.overwrite`, replaces no other file than `replaced_file`.
absl::StatusOr<FileInfo> DownloadToPath(Client& client, const FileReference& source,
                                        const std::string& local_path,
                                        const DownloadOptions& options,
                                        const std::optional<ExpectedFile>& replaced_file);

// Returns true if the download of another file may use `name` in the same directory.
bool IsPartialFileName(std::string_view name);

}  // namespace rackfs
