#pragma once

#include <string>

#include <absl/status/status.h>

#include "rackfs/client.h"

namespace rackfs {

struct TreeTransfer {
  std::string local_directory;
  std::string remote_directory;
  // Otherwise an existing file is skipped if its size and CRC32C match, and is an error if not.
  bool overwrite = false;
  bool create_parents = false;
  // An upload stores the file that a symbolic link names, instead of the link.
  bool dereference = false;
  size_t job_count = 0;
};

// Copy the content of one directory into the other, which is created if it is missing. Modes and
// symbolic links are preserved.
absl::Status UploadTree(Client& client, const TreeTransfer& transfer);
absl::Status DownloadTree(Client& client, const TreeTransfer& transfer,
                          const FileInfo& remote_root);

// Adds the corrective action to an AlreadyExists `status`.
absl::Status SuggestOverwrite(const absl::Status& status);

}  // namespace rackfs
