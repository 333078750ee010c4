#pragma once

#include <string>

#include <absl/status/status.h>

#include "rackfs/client.h"

namespace rackfs {

struct TreeTransfer {
  std::string local_directory;
  std::string remote_directory;
  // Otherwise an existing file is skipped if it has the same content, and is an error if not.
  bool overwrite = false;
  bool create_parents = false;
  // An upload stores the file that a symbolic link names, instead of the link.
  bool dereference = false;
  size_t job_count = 0;
  // For the command that continues an incomplete copy. See Command::FormatGivenOptions().
  std::string given_options;
};

// Copy the content of one directory into the other, which is created if it is missing. Modes,
// modification times and symbolic links are preserved.
absl::Status UploadTree(Client& client, const TreeTransfer& transfer);
absl::Status DownloadTree(Client& client, const TreeTransfer& transfer,
                          const FileInfo& remote_root);

// Adds the corrective action to an AlreadyExists `status`.
absl::Status SuggestOverwrite(const absl::Status& status);

}  // namespace rackfs
