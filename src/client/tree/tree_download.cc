// DownloadTree().

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <vector>

#include "client/posix_attributes.h"
#include "client/transfer/path_transfers.h"
#include "client/tree/plan_executor.h"
#include "common/status.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

// Makes a local file or directory durable, with the mode and the time that are set.
absl::Status SyncLocalEntry(const std::string& path, std::optional<mode_t> mode = std::nullopt,
                            std::optional<int64_t> time_unix_ns = std::nullopt) {
  ASSIGN_OR_RETURN(const FileDescriptor entry, OpenLocalFile(path, O_RDONLY));
  if ((time_unix_ns && futimens(entry.GetValue(), MakeLocalTimes(*time_unix_ns).data()) != 0 &&
       !IsAttributeRefusal(errno)) ||
      (mode && fchmod(entry.GetValue(), *mode) != 0 && !IsAttributeRefusal(errno))) {
    return MakeLocalError("cannot set the mode and time of", path);
  }
  return fsync(entry.GetValue()) == 0 ? absl::OkStatus() : MakeLocalError("cannot sync", path);
}

class TreeDownload final : public PlanExecutor {
 public:
  using PlanExecutor::PlanExecutor;

 private:
  // The early deletions need write access to the existing directories.
  absl::Status PrepareDestination(const TransferPlan& plan) override {
    RETURN_IF_ERROR(CreateDirectory(plan.copies.front()));
    for (const PlannedCopy& copy : plan.copies) {
      if (copy.IsDirectory() && copy.original && copy.action != TreeAction::kRefuse) {
        RETURN_IF_ERROR(SetTemporaryMode(copy));
      } else if (copy.original && copy.action != TreeAction::kSetMode && ReplacesFiles()) {
        WatchFile(copy.path);
      }
    }
    for (const auto* deletions : {&plan.early_deletions, &plan.late_deletions}) {
      for (const PlannedDeletion& deletion : *deletions) {
        if (deletion.is_directory) RETURN_IF_ERROR(AllowDeletionOfEntries(deletion));
        WatchFile(deletion.path);
      }
    }
    return absl::OkStatus();
  }

  absl::Status StartCopy(const PlannedCopy& copy, ParallelJobs& jobs) override {
    if (copy.IsDirectory()) return CreateDirectory(copy);
    if (IsPartialFileName(fs::path(copy.path).filename().native())) {
      deferred_copies_.push_back(&copy);
      return absl::OkStatus();
    }
    return AddCopyJob(jobs, copy, [this, &copy] { return DownloadFile(copy); });
  }

  absl::Status FinishCopies(const TransferPlan& plan) override {
    // The name of a partial file is longer than that of its own download.
    std::ranges::sort(deferred_copies_, {},
                      [](const PlannedCopy* copy) { return copy->path.size(); });
    for (const PlannedCopy* copy : deferred_copies_) {
      RETURN_IF_ERROR(AddEntryName(DownloadFile(*copy), copy->path));
    }
    return VisitDirectories(plan, [this](const PlannedDirectory& directory) {
      // The listing of a directory that was being removed is no reason for deletions.
      return CheckStoredDirectoryId(directory.path, directory.source.file.file_id,
                                    /*allows_absence=*/!GetOptions().delete_extraneous);
    });
  }

  absl::Status DeleteEntry(const PlannedDeletion& deletion) override {
    const std::string path = GetLocalPath(deletion.path);
    const ExpectedFile expected = MakeExpectedFile(deletion.path, deletion.original);
    absl::Status status = deletion.is_directory ? CheckExpectedFile(path, expected)
                                                : DeleteExpectedFile(path, expected);
    if (status.ok() && deletion.is_directory && rmdir(path.c_str()) != 0) {
      status = MakeLocalError("cannot delete", path);
    }
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }

  absl::Status FinishDirectories(const TransferPlan& plan, bool is_complete) override {
    absl::Status status;
    for (const auto& [path, source] : plan.directories) {
      status.Update(is_complete ? SyncLocalEntry(GetLocalPath(path), FindModeAttribute(source.file),
                                                 source.file.modification_time_unix_ns)
                                : SyncLocalEntry(GetLocalPath(path)));
    }
    return status;
  }

  void WatchFile(const std::string& path) {
    StartChangeDetection(GetLocalPath(path));
    if (const auto crc32c = ComputeCrc32cOnTmpfs(GetLocalPath(path))) checksums_[path] = *crc32c;
  }

  ExpectedFile MakeExpectedFile(const std::string& path, const OriginalEntry& original) const {
    ExpectedFile expected = {original.local_version, GetOptions().overwrite};
    if (const auto checksum = checksums_.find(path); checksum != checksums_.end())
      expected.crc32c = checksum->second;
    return expected;
  }

  absl::Status CreateDirectory(const PlannedCopy& copy) const {
    // A link that has appeared since the listing can lead out of the tree.
    if (!copy.path.empty() && FindLocalSymlinkTarget(copy.path))
      return MakeBlockedDirectoryError(copy.path);
    RETURN_IF_ERROR(CreateLocalDirectories(GetLocalPath(copy.path)));
    return SetTemporaryMode(copy);
  }

  // The directory stays writable until the whole tree has been copied.
  absl::Status SetTemporaryMode(const PlannedCopy& directory) const {
    return directory.mode ? SetMode(directory.path, *directory.mode | S_IRWXU) : absl::OkStatus();
  }

  absl::Status AllowDeletionOfEntries(const PlannedDeletion& directory) const {
    const auto current =
        GetLocalFileStatus(GetLocalPath(directory.path), /*follows_symlink=*/false);
    const bool is_read_only = current.ok() && (current->mode & S_IWUSR) == 0 &&
                              current->version.IsSameFile(directory.original.local_version);
    return is_read_only ? SetMode(directory.path, (current->mode & ALLPERMS) | S_IWUSR)
                        : absl::OkStatus();
  }

  absl::Status SetMode(const std::string& path, mode_t mode) const {
    const std::string local_path = GetLocalPath(path);
    if (chmod(local_path.c_str(), mode) == 0 || IsAttributeRefusal(errno)) return absl::OkStatus();
    return MakeLocalError("cannot set the mode of", local_path);
  }

  absl::Status DownloadFile(const PlannedCopy& copy) const {
    const std::string local_path = GetLocalPath(copy.path);
    if (copy.action == TreeAction::kSetMode && copy.original && copy.mode) {
      RETURN_IF_ERROR(CheckExpectedFile(
          local_path, {copy.original->local_version, /*allows_open_writers=*/true}));
      return SetMode(copy.path, *copy.mode & ACCESSPERMS);
    }
    const auto current = GetLocalFileStatus(local_path, /*follows_symlink=*/false);
    // A second name may be that of a killed download, whose files only another download removes.
    if (ReplacesFiles() && current.ok() && current->link_count == 1 && IsCompleteCopy(copy)) {
      return SyncLocalEntry(local_path);
    }
    std::optional<ExpectedFile> replaced_file;
    if (current.ok() && copy.original && ReplacesFiles()) {
      replaced_file = MakeExpectedFile(copy.path, *copy.original);
      RETURN_IF_ERROR(CheckExpectedFile(local_path, *replaced_file));
      replaced_file->version.identity = current->version.identity;
    }
    const DownloadOptions options = {
        .overwrite = ReplacesFiles(), .transfer = MakeFileOptions(), .sync_directory = false};
    const absl::Status status =
        DownloadToPath(GetClient(), GetStoredFile(copy.path), local_path, options, replaced_file)
            .status();
    RETURN_IF_ERROR(AcceptIdenticalFile(status, copy));
    // Whoever wrote the identical file may not have synced it.
    if (status.ok() || FindLocalSymlinkTarget(copy.path)) return absl::OkStatus();
    return SyncLocalEntry(local_path);
  }

  // The stored files that the partial file of another download could replace.
  std::vector<const PlannedCopy*> deferred_copies_;
  // See ExpectedFile::crc32c. Constant after PrepareDestination().
  std::map<std::string, uint32_t> checksums_;
};

}  // namespace

TreeTransferResult DownloadTree(Client& client, const std::string& stored_directory,
                                const std::string& local_directory,
                                const TreeTransferOptions& options) {
  return TreeDownload(client, PlanExecutor::Direction::kDownload, local_directory, stored_directory,
                      options)
      .RunTransfer();
}

}  // namespace rackfs
