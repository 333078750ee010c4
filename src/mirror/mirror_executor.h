#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/status/status.h>

#include "client/tree/parallel_jobs.h"
#include "common/mutex.h"
#include "mirror/file_copier.h"
#include "mirror/mirror_plan.h"
#include "mirror/state_store.h"

namespace rackfs::mirror {

// By the id of the source file.
using PreparedContents = absl::flat_hash_map<uint64_t, PreparedContent>;

// Applies a MirrorPlan to the destination. Each change of a file is conditional on what the plan
// has seen at its path.
//
// Thread ownership: one thread calls the methods. Lifetime: the arguments must outlive it.
class MirrorExecutor {
 public:
  // `state_store` must have a run.
  MirrorExecutor(const PartialTree& source_tree, const TreeRoot& destination,
                 const PartialTree& destination_tree, FileCopier& copier, StateStore& state_store,
                 const MirrorOptions& options)
      : source_tree_(source_tree),
        destination_(destination),
        destination_tree_(destination_tree),
        copier_(copier),
        state_store_(state_store),
        options_(options) {}

  // Brings all content of `plan` to the destination's cluster without changing its tree, so that
  // ExecutePlan() needs no source. With `earlier_contents`, it only finds what that run has staged.
  // Returns only an error that concerns all files.
  absl::Status StageFiles(const MirrorPlan& plan, const PreparedContents* earlier_contents);
  PreparedContents GetPreparedContents();
  // Returns the error of the single entries so far, as ExecutePlan() does.
  absl::Status GetEntryError();

  // Returns ErrorReason::kFileChanged if the only failures were changes of either tree, which a new
  // plan takes into account.
  absl::Status ExecutePlan(const MirrorPlan& plan);

 private:
  using PathFunction = std::function<absl::Status(const std::string& path)>;
  using FileFunction = std::function<absl::Status(const PlannedFile& planned)>;
  using RenameFunction = absl::Status (MirrorExecutor::*)(const PlannedRename&);

  absl::Status RenameDirectory(const PlannedRename& rename);
  absl::Status CreateDirectory(const std::string& path);
  absl::Status CopyStorageRule(const PlannedRename& successor);
  absl::Status UpdateDirectory(const std::string& path);
  absl::Status DeleteEntry(const std::string& path);
  // Omits the base if the checksums refute an uncertain prefix.
  absl::StatusOr<PreparedContent> PrepareContent(const PlannedFile& planned, bool may_stream,
                                                 const PreparedContents* earlier_contents);
  // True if a file at `path` replaces a file, or needs the deletion of a blocking entry.
  bool DisplacesEntry(std::string path) const;
  // False if the file gets its content by a publication.
  bool ChangesBase(const PlannedFile& planned, const PreparedContent& content) const;
  // True if `content` begins with all of the file at `planned.base_path`, which must exist.
  bool IsWholeBase(const PlannedFile& planned, const PreparedContent& content) const;
  absl::Status CopyFile(const MirrorPlan& plan, const PlannedFile& planned);
  absl::StatusOr<FileInfo> ChangeBase(const PlannedFile& planned, const FileInfo& file,
                                      const ContentPart& staged);
  TransferOptions MakeTransferOptions() const;
  std::optional<FileInfo> FindOriginalFile(const std::string& path) const;
  FileLocation GetLocation(const std::string& path);
  // The plan can be days old, and no mutation is conditional on the properties of a file.
  absl::Status CheckVersion(const std::string& path, const FileInfo& original);

  absl::Status CopyFiles(const MirrorPlan& plan);
  absl::Status VisitFiles(const std::deque<PlannedFile>& files, bool transfers_data,
                          const FileFunction& visit_file);
  absl::Status VisitRenames(const std::deque<PlannedRename>& renames, RenameFunction visit_rename);
  // Visits the paths of each depth concurrently.
  absl::Status VisitByDepth(const std::deque<std::string>& paths, bool is_deepest_first,
                            const PathFunction& visit_path);
  // Skips a path at or below one that has failed. Names `path` in an error, and sets aside one that
  // a new plan resolves.
  absl::Status RunJob(const std::string& path, const std::function<absl::Status()>& job);
  bool HasFailed(std::string path);
  // Returns only an error that concerns all entries.
  absl::Status FinishJobs(ParallelJobs& jobs);

  const PartialTree& source_tree_;
  const TreeRoot& destination_;
  const PartialTree& destination_tree_;
  FileCopier& copier_;
  StateStore& state_store_;
  const MirrorOptions& options_;
  Client& client_ = destination_.client;
  bool is_staged_ = false;
  absl::Status failure_;
  Mutex mutex_;
  absl::Status interference_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<std::string> failed_paths_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<std::string> moved_base_paths_ ABSL_GUARDED_BY(mutex_);
  PreparedContents contents_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, uint64_t> created_directory_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::mirror
