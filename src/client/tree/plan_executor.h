#pragma once

#include <functional>
#include <map>
#include <semaphore>
#include <string>

#include "client/tree/parallel_jobs.h"
#include "client/tree/transfer_plan.h"

namespace rackfs {

// The steps of a tree transfer that do not depend on its direction. Paths are relative to its
// roots.
//
// Thread ownership: the caller of RunTransfer() calls the virtual methods, except those that are
// marked as concurrent. Lifetime: one transfer, which the arguments must outlive.
class PlanExecutor {
 public:
  enum class Direction : uint8_t { kUpload, kDownload };

  PlanExecutor(Client& client, Direction direction, const std::string& local_directory,
               const std::string& stored_directory, const TreeTransferOptions& options);
  virtual ~PlanExecutor() = default;

  TreeTransferResult RunTransfer();

 protected:
  // Creates the root, for which StartCopy() is not called.
  virtual absl::Status PrepareDestination(const TransferPlan& plan) = 0;
  // Executes `copy` or adds it to `jobs`. An error stops the transfer.
  virtual absl::Status StartCopy(const PlannedCopy& copy, ParallelJobs& jobs) = 0;
  // Follows the success of all jobs. An error prevents the late deletions.
  virtual absl::Status FinishCopies(const TransferPlan& plan) = 0;
  // Concurrent. Deletes only the original entry, and a directory only if it is empty. Returns OK if
  // the path is absent.
  virtual absl::Status DeleteEntry(const PlannedDeletion& deletion) = 0;
  // The last step, because each change of an entry changes the time of its directory.
  virtual absl::Status FinishDirectories(const TransferPlan& plan, bool is_complete) = 0;

  // Waits while TreeTransferOptions::job_count large files are being copied.
  absl::Status AddCopyJob(ParallelJobs& jobs, const PlannedCopy& copy,
                          std::function<absl::Status()> job);
  // Calls `visit_directory` concurrently.
  absl::Status VisitDirectories(
      const TransferPlan& plan,
      const std::function<absl::Status(const PlannedDirectory&)>& visit_directory) const;

  // The copy of a directory that has been replaced is incomplete or outdated.
  absl::Status CheckStoredDirectoryId(const std::string& path, uint64_t file_id,
                                      bool allows_absence) const;

  // False if `copy` must not adopt an equal file that it finds at its path. On a file system that
  // ignores case, that can be a file which the plan deletes under another name.
  bool MayAdoptExistingFile(const PlannedCopy& copy) const;
  // Turns an AlreadyExists `transfer_status` into OK if the files have the same content.
  absl::Status AcceptIdenticalFile(const absl::Status& transfer_status,
                                   const PlannedCopy& copy) const;
  // True if the local and the stored file are regular, with the same time, mode and content.
  bool IsCompleteCopy(const PlannedCopy& copy) const;
  // Returns FailedPrecondition if the local and the stored file differ.
  absl::Status CompareFiles(const std::string& path) const;

  // Makes the message of a failed `status` name the entry `path`.
  absl::Status AddEntryName(const absl::Status& status, const std::string& path) const;
  absl::Status MakeBlockedDirectoryError(const std::string& path) const;
  TransferOptions MakeFileOptions() const;
  bool ReplacesFiles() const { return options_.overwrite || options_.update; }
  std::string GetLocalPath(const std::string& path) const { return local_tree_.GetFullPath(path); }
  std::string GetStoredPath(const std::string& path) const {
    return stored_tree_.GetFullPath(path);
  }
  // The directory of the source in which `path` was listed. Files are read from that one, so that a
  // temporary replacement of a directory mixes no trees.
  const TreeEntry& GetSourceParent(const std::string& path) const;
  // The stored file to read or compare for `path`.
  FileReference GetStoredFile(const std::string& path) const;
  std::optional<std::string> FindLocalSymlinkTarget(const std::string& path) const;
  Client& GetClient() const { return client_; }
  const TreeTransferOptions& GetOptions() const { return options_; }

 private:
  absl::Status PlanAndExecute(TreeTransferResult& result);
  absl::Status ChangeEntries(const TransferPlan& plan);
  absl::Status DeleteEntries(const std::deque<PlannedDeletion>& deletions);
  absl::Status CheckNoRestore() const;

  Client& client_;
  const Direction direction_;
  const TreeTransferOptions& options_;
  const bool dereference_;
  const LocalTreeReader local_tree_;
  const StoredTreeReader stored_tree_;
  const uint64_t rollback_count_;
  const size_t large_job_count_;
  const size_t thread_count_;
  std::counting_semaphore<> large_job_slots_;
  // Points into the plan, and is constant during the copies.
  std::map<std::string, const TreeEntry*> source_directories_;
};

}  // namespace rackfs
