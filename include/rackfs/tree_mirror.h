#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "rackfs/client.h"

namespace rackfs {

// What a mirror does with one path of its destination.
enum class MirrorAction : uint8_t {
  kCreate,
  kReplace,
  kAppend,
  kRename,
  // Changes attributes, the modification time or the retention lock.
  kUpdate,
  kDelete,
  // Someone else has written the file, which the mirror would change or delete.
  kConflict,
  // Only the destination has the entry, which someone else has locked or made read-only.
  kKeep,
};

struct MirrorChange {
  MirrorAction action = MirrorAction::kCreate;
  // Relative to the two directories. The path of a directory ends in "/", and the root is "./".
  std::string path;
  // Only for kRename.
  std::string old_path;
};

// Each function may be empty.
struct MirrorOptions {
  // Moves the entries that only the destination has to the trash, after everything else.
  bool delete_extraneous = false;
  // As in TreeTransferOptions.
  std::vector<std::string> excluded_patterns;
  // Changes nothing, and passes the planned changes to `report_change`.
  bool is_dry_run = false;
  // Also changes and deletes the files that someone else has written. Otherwise such a file gives
  // FailedPrecondition before the first change, as does a new source that displaces most files.
  bool overwrite = false;
  // Mirrors a source that was restored since the previous call. Otherwise that is
  // FailedPrecondition, except in a dry run.
  bool accept_restore = false;
  // The number of large files that are copied at once, from 1 to 64.
  size_t job_count = 8;
  std::stop_token stop_token;

  std::function<void(const MirrorChange&)> report_change;
  // Called before the first file is copied, and again if the call starts over.
  std::function<void(uint64_t total_bytes)> report_total_bytes;
  // Called concurrently, once for each copied file. Only `report_progress` is used.
  std::function<TransferOptions()> make_file_options;
  // Receives the error of one entry, which does not stop the others. One call at a time.
  std::function<void(const absl::Status&)> report_error;
};

struct MirrorResult {
  absl::Status status;
  // If set, the destination may have changed even if `status` is retryable.
  bool has_started = false;
  // After a success, the destination has every change that the source had at this time, by the
  // local clock.
  int64_t source_time_unix_ns = 0;
  // The numbers of planned changes, by MirrorAction.
  std::map<MirrorAction, uint64_t> change_counts;
  // The file data that was sent to the destination.
  uint64_t copied_bytes = 0;
  // The entries of the source that were compared. It exceeds the changes if the masters no longer
  // know them.
  uint64_t compared_entry_count = 0;
};

// Makes `destination_directory`, which is created if it is missing, equal to one instant of
// `source_directory`: content, holes, attributes, modification times and retention locks. Each file
// changes atomically, and replaced files go to the trash. The call blocks, and a repetition
// continues after any interruption. `source` needs only read access, and both clusters need feature
// level 4. From then on, both clients wait under overload instead of refusing early.
// Large files are copied faster if neither client has ClientConfig::shares_wide_memory.
// docs/mirroring.md has the details.
MirrorResult MirrorTree(Client& source, const std::string& source_directory, Client& destination,
                        const std::string& destination_directory,
                        const MirrorOptions& options = {});

// Succeeds only if the last MirrorTree() has left `destination_directory` equal to one instant of
// its source. If that call was interrupted while it changed the tree, this one applies the rest
// without the source, for which `destination` must have a key of the same team. Of `options`, only
// `stop_token` and `report_error` apply. The time in the result is by the clock of the source.
MirrorResult FinishMirror(Client& destination, const std::string& destination_directory,
                          const MirrorOptions& options = {});

}  // namespace rackfs
