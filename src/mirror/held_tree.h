#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "common/mutex.h"
#include "mirror/client_pool.h"
#include "mirror/tracked_tree.h"

namespace rackfs::mirror {

// Reads the files of a tree as they were at one version, with the help of proto::HoldTree. Each
// read returns ErrorReason::kFileChanged if that content has been purged or was not held.
//
// Thread ownership: the reads may be concurrent. Lifetime: `root` must outlive it.
class HeldTree {
 public:
  explicit HeldTree(const TreeRoot& root);
  ~HeldTree();

  // Brings `tree` to an instant, whose content stays readable until the destruction.
  absl::Status HoldInstant(TrackedTree& tree);

  // Passes `range` of `file` to `consume_data`, in order.
  absl::Status ReadRange(const FileInfo& file, FileRange range,
                         const std::function<absl::Status(Buffer)>& consume_data);
  // Returns the whole content of `file`.
  absl::StatusOr<Buffer> ReadSmallFile(const FileInfo& file);
  ClientPool& GetSmallFileClients() { return small_file_clients_; }
  // Omits the holes that are too short to be worth an extent.
  absl::StatusOr<std::vector<FileRange>> ListHoles(const FileInfo& file, FileRange range);
  absl::StatusOr<uint32_t> ComputeCrc32c(const FileInfo& file, FileRange range);

 private:
  // Calls `read_file` for `file`, and if that has lost its content, for its held copy.
  absl::Status ReadHeldFile(const FileInfo& file,
                            const std::function<absl::Status(const FileReference&)>& read_file);
  absl::StatusOr<uint64_t> FindHeldCopy(const FileInfo& file);

  const TreeRoot& root_;
  const uint64_t rollback_count_;
  ClientPool small_file_clients_{root_};
  bool has_hold_ = false;
  Mutex mutex_;
  // By the target path and the rewrite version.
  std::map<std::pair<std::string, uint64_t>, uint64_t> copy_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::mirror
