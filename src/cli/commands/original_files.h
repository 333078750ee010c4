#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include <absl/container/btree_map.h>

#include "client/transfer/local_rename.h"
#include "common/mutex.h"
#include "rackfs/client.h"

namespace rackfs {

// The files that the destination of a tree copy had before its first transfer, which are the only
// ones that it may replace. Paths are stored as hashes, so a file takes about 30 bytes.
//
// Thread ownership: thread-safe.
class OriginalFiles {
 public:
  // Returns only retryable errors. The upload of `path` reports the others.
  absl::Status AddRemoteFile(Client& client, const std::string& path);
  // Adds the condition that `target.path` names its original file, or nothing if it had none.
  absl::Status ExpectRemoteFile(Client& client, PublishOptions& target);

  void AddLocalFile(const std::string& path);
  // Returns the present identity of `path` if that is its original file.
  std::optional<LocalFileIdentity> FindLocalFile(const std::string& path);

 private:
  // Either identifies the file. FAT and some FUSE file systems have no persistent inode numbers.
  struct LocalHashes {
    size_t identity = 0;
    size_t size_and_times = 0;
  };

  Mutex mutex_;
  absl::btree_map<size_t, uint64_t> remote_ids_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<size_t, LocalHashes> local_hashes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
