#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include <absl/status/status.h>

#include "client/tree/parallel_jobs.h"
#include "common/mutex.h"
#include "mirror/file_copier.h"
#include "mirror/mirror_plan.h"

namespace rackfs::mirror {

// Applies a MirrorPlan to the destination. Each change of a file is conditional on what the plan
// has seen at its path.
//
// Thread ownership: one thread calls ExecutePlan(). Lifetime: the arguments must outlive it.
class MirrorExecutor {
 public:
  MirrorExecutor(HeldTree& source, const PartialTree& source_tree, const TreeRoot& destination,
                 const PartialTree& destination_tree, FileCopier& copier,
                 const MirrorOptions& options)
      : source_(source),
        source_tree_(source_tree),
        destination_(destination),
        destination_tree_(destination_tree),
        copier_(copier),
        options_(options) {}

  // Returns ErrorReason::kFileChanged if the only failures were changes of either tree, which a new
  // plan takes into account.
  absl::Status ExecutePlan(const MirrorPlan& plan);

 private:
  using PathFunction = std::function<absl::Status(const std::string& path)>;

  absl::Status RenameDirectory(const PlannedRename& rename);
  absl::Status CreateDirectory(const std::string& path);
  absl::Status UpdateDirectory(const std::string& path);
  absl::Status DeleteEntry(const std::string& path);
  absl::Status CopyFiles(const std::deque<PlannedFile>& files);
  absl::Status CopyFile(const PlannedFile& planned);
  // Returns nullopt if the checksums refute an uncertain prefix.
  absl::StatusOr<std::optional<FileCopier::Base>> ConfirmBase(const PlannedFile& planned,
                                                              const FileInfo& file);
  std::optional<FileInfo> FindOriginalFile(const std::string& path) const;
  FileLocation GetLocation(const std::string& path);
  // The plan can be days old, and a removal or a rename can require only the id.
  absl::Status CheckVersion(const std::string& path, const FileInfo& original);

  // Visits the paths of each depth concurrently.
  absl::Status VisitByDepth(const std::deque<std::string>& paths, bool is_deepest_first,
                            const PathFunction& visit_path);
  // Names `path` in an error, and sets aside one that a new plan resolves.
  absl::Status RunJob(const std::string& path, const std::function<absl::Status()>& job);
  absl::Status FinishJobs(ParallelJobs& jobs);

  HeldTree& source_;
  const PartialTree& source_tree_;
  const TreeRoot& destination_;
  const PartialTree& destination_tree_;
  FileCopier& copier_;
  const MirrorOptions& options_;
  Client& client_ = destination_.client;
  Mutex mutex_;
  absl::Status interference_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, uint64_t> created_directory_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::mirror
