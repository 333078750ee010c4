// UploadTree().

#include <algorithm>
#include <future>
#include <map>
#include <set>
#include <vector>

#include "client/administration.h"
#include "client/client_loop.h"
#include "client/namespace_version.h"
#include "client/posix_attributes.h"
#include "client/transfer/path_transfers.h"
#include "client/transfer/upload.h"
#include "client/trash_selection.h"
#include "client/tree/dropped_properties.h"
#include "client/tree/plan_executor.h"
#include "common/mutex.h"
#include "common/status.h"

namespace rackfs {
namespace {

Attributes MakeModeAttributes(const PlannedCopy& copy) {
  Attributes attributes;
  if (copy.mode) SetModeAttribute(*copy.mode, attributes);
  return attributes;
}

class TreeUpload final : public PlanExecutor {
 public:
  using PlanExecutor::PlanExecutor;

  // Call before RunTransfer(), whose listing then follows every earlier removal.
  absl::Status RecordStartVersion() {
    if (!ReplacesFiles() || GetOptions().is_dry_run) return absl::OkStatus();
    RETURN_IF_ERROR(DisableEarlyRefusals(GetClient()));
    const absl::StatusOr<uint64_t> version = FetchNamespaceVersion(GetClient());
    if (version.ok()) start_version_ = *version;
    return IsRetryable(version.status()) ? version.status() : absl::OkStatus();
  }

  DroppedProperties GetDroppedProperties() {
    const MutexLock lock(mutex_);
    return dropped_;
  }

 private:
  absl::Status PrepareDestination(const TransferPlan& plan) override {
    for (const PlannedDeletion& deletion : plan.early_deletions)
      early_deletion_ids_.insert(deletion.original.file_id);
    const CreateDirectoryOptions options = {.create_parents = GetOptions().create_parents,
                                            .attributes = MakeModeAttributes(plan.copies.front())};
    auto directory = GetClient().CreateDirectory(GetStoredPath(""), options).Get();
    if (absl::IsAlreadyExists(directory.status()))
      directory = GetClient().GetFileInfo(GetStoredPath("")).Get();
    if (directory.ok()) RecordDirectory("", directory->file_id);
    return directory.status();
  }

  absl::Status StartCopy(const PlannedCopy& copy, ParallelJobs& jobs) override {
    ancestor_jobs_.resize(std::ranges::count(copy.path, '/') + 1);
    const std::shared_future<void> parent_job = ancestor_jobs_.back();
    auto completion = std::make_shared<std::promise<void>>();
    ancestor_jobs_.push_back(completion->get_future().share());
    return AddCopyJob(jobs, copy,
                      [this, &copy, &jobs, parent_job, completion = std::move(completion)] {
                        if (parent_job.valid()) parent_job.wait();
                        RETURN_IF_ERROR(jobs.GetStoppingError());
                        return UploadEntry(copy);
                      });
  }

  absl::Status FinishCopies(const TransferPlan& plan) override {
    return VisitDirectories(plan, [this](const PlannedDirectory& directory) {
      // The upload may have recreated a directory that is absent again.
      RETURN_IF_ERROR(CheckStoredDirectoryId(directory.path, GetDirectoryId(directory.path),
                                             /*allows_absence=*/false));
      const std::string local_path = GetLocalPath(directory.path);
      const auto current = GetLocalFileStatus(local_path, /*follows_symlink=*/true);
      // The listing of a directory that was being removed is no reason for deletions.
      if (!current.ok())
        return GetOptions().delete_extraneous ? current.status() : absl::OkStatus();
      if (current->version.IsSameFile(directory.source.local_version)) return absl::OkStatus();
      return absl::FailedPreconditionError(
          absl::StrFormat("local directory %s was replaced during the copy", local_path));
    });
  }

  absl::Status DeleteEntry(const PlannedDeletion& deletion) override {
    RemoveOptions options = {.expected_file_id = deletion.original.file_id};
    if (!deletion.is_directory) options.expected_version = deletion.original.version;
    const absl::Status status = GetClient().Remove(GetStoredPath(deletion.path), options).Get();
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }

  absl::Status FinishDirectories(const TransferPlan& plan, bool is_complete) override {
    if (!is_complete) return absl::OkStatus();
    return VisitDirectories(plan, [this](const PlannedDirectory& directory) {
      return UpdateFile(
          GetDirectoryId(directory.path),
          {.modification_time_unix_ns = directory.source.file.modification_time_unix_ns});
    });
  }

  absl::Status UploadEntry(const PlannedCopy& copy) {
    if (copy.IsDirectory()) return CreateDirectory(copy);
    if (copy.action == TreeAction::kSetMode && copy.original) {
      return UpdateFile(copy.original->file_id, {.set_attributes = MakeModeAttributes(copy)});
    }
    if (copy.type == TreeEntryType::kSymlink) return AcceptIdenticalFile(UploadSymlink(copy), copy);
    const std::string local_path = GetLocalPath(copy.path);
    const auto source = GetLocalFileStatus(local_path, GetOptions().dereference);
    if (!source.ok() && !FindLocalSymlinkTarget(copy.path)) return source.status();
    if (!source.ok() || !S_ISREG(source->mode) || copy.type != TreeEntryType::kFile) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s is not a regular file or a link to one, and was not copied", local_path));
    }
    RETURN_IF_ERROR(UploadFile(copy, *source));
    CountDroppedProperties(copy.path);
    return absl::OkStatus();
  }

  // Also sets the mode of an existing directory.
  absl::Status CreateDirectory(const PlannedCopy& copy) {
    if (!copy.action && copy.original) {
      RecordDirectory(copy.path, copy.original->file_id);
      return absl::OkStatus();
    }
    const CreateDirectoryOptions options = {.create_parents = true,
                                            .attributes = MakeModeAttributes(copy)};
    ASSIGN_OR_RETURN(const FileInfo directory,
                     GetClient().CreateDirectory(GetStoredPath(copy.path), options).Get());
    RecordDirectory(copy.path, directory.file_id);
    return absl::OkStatus();
  }

  absl::Status UploadFile(const PlannedCopy& copy, const LocalFileStatus& source) {
    const std::string local_path = GetLocalPath(copy.path);
    if (ReplacesFiles()) {
      const bool needs_verification = !EnableChangeDetection(local_path, source.version);
      if (IsCompleteCopy(copy))
        return CheckSkippedSource(copy.path, source.version, needs_verification);
    }
    ASSIGN_OR_RETURN(PublishOptions target, MakeTarget(copy));
    SetModeAttribute(source.mode, target.attributes);
    // A small file would be written to the chunkservers before its publication is refused.
    absl::Status status = copy.action == TreeAction::kCompare && !ReplacesFiles()
                              ? absl::AlreadyExistsError(target.path + " already exists")
                              : UploadFromPath(GetClient(), local_path, target, MakeFileOptions(),
                                               GetSourceParent(copy.path).local_version)
                                    .status();
    if (!absl::IsAlreadyExists(status)) return status;
    const bool needs_verification = !EnableChangeDetection(local_path, source.version);
    RETURN_IF_ERROR(AcceptIdenticalFile(status, copy));
    return CheckSkippedSource(copy.path, source.version, needs_verification);
  }

  // A comparison misses a write to the bytes that it has already read. With `needs_verification`,
  // the version can miss it too, so the files are compared again.
  absl::Status CheckSkippedSource(const std::string& path, const LocalFileVersion& version,
                                  bool needs_verification) const {
    absl::Status comparison = needs_verification ? CompareFiles(path) : absl::OkStatus();
    ASSIGN_OR_RETURN(const LocalFileStatus current,
                     GetLocalFileStatus(GetLocalPath(path), /*follows_symlink=*/true));
    if (current.version == version) return comparison;
    return absl::AbortedError(
        absl::StrFormat("%s changed during its comparison", GetLocalPath(path)));
  }

  absl::Status UploadSymlink(const PlannedCopy& copy) const {
    ASSIGN_OR_RETURN(PublishOptions target, MakeTarget(copy));
    const std::optional<std::string> link_target = FindLocalSymlinkTarget(copy.path);
    RETURN_IF_ERROR(
        OpenParentDirectory(GetLocalPath(copy.path), GetSourceParent(copy.path).local_version)
            .status());
    if (!link_target) {
      return absl::AbortedError(
          absl::StrFormat("%s is no longer a symbolic link", GetLocalPath(copy.path)));
    }
    ASSIGN_OR_RETURN(const LocalFileStatus link,
                     GetLocalFileStatus(GetLocalPath(copy.path), /*follows_symlink=*/false));
    target.attributes[kSymlinkAttribute] = *link_target;
    target.modification_time_unix_ns = link.version.modification_time_unix_ns;
    return GetClient().WriteFile(target, {}).Get().status();
  }

  // The result requires that the path names its original version, or nothing if it had none.
  absl::StatusOr<PublishOptions> MakeTarget(const PlannedCopy& copy) const {
    PublishOptions target = {
        .path = GetStoredPath(copy.path), .overwrite = ReplacesFiles(), .create_parents = true};
    if (!target.overwrite) return target;
    target.expected_file_id = copy.original ? copy.original->file_id : 0;
    if (copy.original) {
      target.expected_version = copy.original->version;
      return target;
    }
    const absl::Status status = GetClient().GetFileInfo(target.path).Get().status();
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
    ExpectNoRemoval(status, target);
    RETURN_IF_ERROR(CheckNoRemovalSinceStart(target.path));
    return target;
  }

  // `absent_since_version` cannot reach back that far: the masters compare only a CRC32C of each
  // removed path, which a large tree would match by chance.
  absl::Status CheckNoRemovalSinceStart(const std::string& path) const {
    // The trash has no paths that are relative to an id.
    if (!start_version_ || !path.starts_with('/')) return absl::OkStatus();
    ClientLoop& loop = ClientLoop::FromClient(GetClient());
    ASSIGN_OR_RETURN(const TrashSelection trash,
                     loop.StartOperation(SelectTrashEntries(loop.GetCore(), path, 0)).Get());
    // Earlier masters return no sequences.
    if (trash.feature_level == 0) return absl::OkStatus();
    for (const proto::TrashEntry& entry : trash.entries) {
      if (entry.sequence() > *start_version_ && !early_deletion_ids_.contains(entry.trash_id())) {
        return WithReason(absl::AbortedError(absl::StrFormat(
                              "%s has been created and removed during the copy", entry.path())),
                          ErrorReason::kFileChanged);
      }
    }
    return absl::OkStatus();
  }

  absl::Status UpdateFile(uint64_t file_id, FileUpdate update) const {
    return GetClient().UpdateFile(FileReference::FromId(file_id), std::move(update)).Get().status();
  }

  void RecordDirectory(const std::string& path, uint64_t file_id) {
    CountDroppedProperties(path);
    const MutexLock lock(mutex_);
    directory_ids_[path] = file_id;
  }

  uint64_t GetDirectoryId(const std::string& path) {
    const MutexLock lock(mutex_);
    return directory_ids_.at(path);
  }

  void CountDroppedProperties(const std::string& path) {
    const DroppedProperties dropped = FindDroppedProperties(GetLocalPath(path));
    const MutexLock lock(mutex_);
    dropped_.hard_link_count += dropped.hard_link_count;
    dropped_.extended_attribute_count += dropped.extended_attribute_count;
    dropped_.acl_count += dropped.acl_count;
  }

  // Indexed by depth. An entry waits for its parent, which it would create without a mode. Jobs
  // start in order, and the destruction of a job makes its future ready.
  std::vector<std::shared_future<void>> ancestor_jobs_;
  std::optional<uint64_t> start_version_;
  std::set<uint64_t> early_deletion_ids_;
  Mutex mutex_;
  std::map<std::string, uint64_t> directory_ids_ ABSL_GUARDED_BY(mutex_);
  DroppedProperties dropped_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

TreeTransferResult UploadTree(Client& client, const std::string& local_directory,
                              const std::string& stored_directory,
                              const TreeTransferOptions& options) {
  TreeUpload upload(client, PlanExecutor::Direction::kUpload, local_directory, stored_directory,
                    options);
  if (absl::Status status = upload.RecordStartVersion(); !status.ok()) return {.status = status};
  TreeTransferResult result = upload.RunTransfer();
  result.dropped = upload.GetDroppedProperties();
  return result;
}

}  // namespace rackfs
