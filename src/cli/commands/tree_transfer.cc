#include "cli/commands/tree_transfer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <future>
#include <optional>
#include <ranges>
#include <semaphore>
#include <vector>

#include "cli/commands/file_comparison.h"
#include "cli/commands/original_files.h"
#include "cli/commands/remote_path.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "cli/output.h"
#include "cli/parallel_jobs.h"
#include "cli/progress_bar.h"
#include "client/administration.h"
#include "client/posix_attributes.h"
#include "client/transfer/local_file.h"
#include "client/transfer/path_transfers.h"
#include "common/constants.h"
#include "common/mutex.h"
#include "common/status.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

// Round trips and syncs limit the copies of files up to this size, so more of them run at once.
constexpr uint64_t kMaxSmallJobBytes = 1 * kMiB;
constexpr size_t kSmallJobFactor = 8;
constexpr size_t kMaxThreadCount = 64;

fs::file_status GetLocalStatus(const fs::directory_entry& entry, const TreeTransfer& transfer) {
  std::error_code error;
  return transfer.dereference ? entry.status(error) : entry.symlink_status(error);
}

std::optional<std::string> FindLocalSymlinkTarget(const std::string& path) {
  std::error_code error;
  const fs::path target = fs::read_symlink(path, error);
  if (error) return std::nullopt;
  return target.string();
}

absl::Status SetLocalMode(const std::string& path, mode_t mode) {
  if (chmod(path.c_str(), mode) == 0 || IsAttributeRefusal(errno)) return absl::OkStatus();
  return MakeLocalError("cannot set the mode of", path);
}

absl::StatusOr<struct stat> GetLocalAttributes(const std::string& path, bool dereference) {
  struct stat attributes = {};
  if (fstatat(AT_FDCWD, path.c_str(), &attributes, dereference ? 0 : AT_SYMLINK_NOFOLLOW) != 0) {
    return MakeLocalError("cannot stat", path);
  }
  return attributes;
}

// A comparison misses a write to the bytes that it has already read.
absl::Status CheckSourceUnchanged(const std::string& path, const struct stat& original) {
  ASSIGN_OR_RETURN(const struct stat current, GetLocalAttributes(path, /*dereference=*/true));
  if (ToUnixTimeNs(current.st_ctim) == ToUnixTimeNs(original.st_ctim)) return absl::OkStatus();
  return absl::AbortedError(absl::StrFormat("%s changed during its comparison", path));
}

absl::StatusOr<Attributes> ReadDirectoryAttributes(const std::string& local_path) {
  ASSIGN_OR_RETURN(const struct stat source, GetLocalAttributes(local_path, /*dereference=*/true));
  Attributes attributes;
  SetModeAttribute(source.st_mode, attributes);
  return attributes;
}

// Makes a local file or directory durable, with the mode and the time of `source` if that is set.
absl::Status SyncLocalEntry(const std::string& path, const std::optional<FileInfo>& source) {
  ASSIGN_OR_RETURN(const FileDescriptor entry, OpenLocalFile(path, O_RDONLY));
  if (source) {
    const std::array<timespec, 2> times = {timespec{.tv_nsec = UTIME_OMIT},
                                           FromUnixTimeNs(source->modification_time_unix_ns)};
    const std::optional<mode_t> mode = FindModeAttribute(*source);
    if ((futimens(entry.GetValue(), times.data()) != 0 && !IsAttributeRefusal(errno)) ||
        (mode && fchmod(entry.GetValue(), *mode) != 0 && !IsAttributeRefusal(errno))) {
      return MakeLocalError("cannot set the mode and time of", path);
    }
  }
  return fsync(entry.GetValue()) == 0 ? absl::OkStatus() : MakeLocalError("cannot sync", path);
}

// Copies the files of one tree in parallel. Paths are relative to the roots of the transfer.
class TreeCopier {
 public:
  TreeCopier(Client& client, const TreeTransfer& transfer, uint64_t total_bytes)
      : client_(client), transfer_(transfer), progress_bar_(total_bytes) {}

  // An existing root keeps its mode. It gets the time, because this may be a continuation.
  absl::Status UploadEntries(const FileInfo& remote_root, bool is_new) {
    if (transfer_.overwrite && !is_new) RETURN_IF_ERROR(RecordRemoteFiles());
    RETURN_IF_ERROR(AddRemoteDirectory("", remote_root, /*copies_mode=*/is_new));
    // Indexed by depth. An entry waits for its parent, which it would create without a mode. Jobs
    // start in order, and the destruction of a job makes its future ready.
    std::vector<std::shared_future<void>> ancestor_jobs;
    for (fs::recursive_directory_iterator iterator(transfer_.local_directory);
         iterator != fs::end(iterator); ++iterator) {
      const fs::directory_entry& entry = *iterator;
      const std::string path = entry.path().lexically_relative(transfer_.local_directory);
      const bool is_directory = !entry.is_symlink() && entry.is_directory();
      const fs::file_status status = GetLocalStatus(entry, transfer_);
      std::error_code error;
      const uint64_t size = fs::is_regular_file(status) ? entry.file_size(error) : 0;
      ancestor_jobs.resize(iterator.depth() + 1);
      const std::shared_future<void> parent_job = ancestor_jobs.back();
      auto completion = std::make_shared<std::promise<void>>();
      ancestor_jobs.push_back(completion->get_future().share());
      RETURN_IF_ERROR(AddJob(size, [=, this, completion = std::move(completion)] {
        if (parent_job.valid()) parent_job.wait();
        RETURN_IF_ERROR(jobs_.GetStoppingError());
        return is_directory ? CreateRemoteDirectory(path) : UploadFile(path, status);
      }));
    }
    return absl::OkStatus();
  }

  absl::Status DownloadEntries(const FileInfo& remote_root) {
    const FileInfo time_only = {.modification_time_unix_ns = remote_root.modification_time_unix_ns};
    const bool is_new = !fs::exists(transfer_.local_directory);
    RETURN_IF_ERROR(AddLocalDirectory(transfer_.local_directory, is_new ? remote_root : time_only));
    if (transfer_.overwrite && !is_new) RETURN_IF_ERROR(RecordLocalFiles());
    RecordDirectoryId("", remote_root);
    return VisitEntries(
        client_, transfer_.remote_directory, /*is_recursive=*/true,
        [this](const std::string& path, const FileInfo& entry) {
          if (!entry.is_directory && IsPartialFileName(entry.name)) {
            deferred_paths_.push_back(path);
            return absl::OkStatus();
          }
          if (!entry.is_directory)
            return AddJob(entry.size, [=, this] { return DownloadFile(path); });
          // An earlier download may have created the link, which can lead out of the tree.
          if (FindLocalSymlinkTarget(GetLocalPath(path))) {
            return absl::FailedPreconditionError(absl::StrFormat(
                "cannot create directory %s, which is a symbolic link", GetLocalPath(path)));
          }
          RecordDirectoryId(path, entry);
          return AddLocalDirectory(GetLocalPath(path), entry);
        });
  }

  // Waits for the files. `continuation` is the command that copies the rest after an error.
  absl::Status Finish(absl::Status traversal_status, const std::string& continuation) {
    traversal_status.Update(jobs_.Finish());
    // The name of a partial file is longer than that of its own download.
    std::ranges::sort(deferred_paths_, {}, [](const std::string& path) { return path.size(); });
    for (const std::string& path : deferred_paths_) {
      if (traversal_status.ok()) traversal_status = DownloadFile(path);
    }
    if (traversal_status.ok()) traversal_status = CheckDirectoryIds();
    if (traversal_status.ok()) traversal_status = CheckSourceDirectories();
    // Each new entry changes the modification time of its directory, so the times are set last.
    for (const auto& [path, source] : std::views::reverse(local_directories_)) {
      traversal_status.Update(
          SyncLocalEntry(path, traversal_status.ok() ? std::optional(source) : std::nullopt));
    }
    if (traversal_status.ok()) traversal_status = SetRemoteDirectoryTimes();
    // In an upload, the replies to those updates reveal any restore since the first file.
    if (GetRollbackCount(client_) != rollback_count_) {
      traversal_status = absl::AbortedError("the masters were restored during the copy");
    }
    return MarkPartiallyApplied(
        traversal_status,
        absl::StrFormat("the copy is incomplete; continue it with `rackfs %s`", continuation));
  }

 private:
  struct LocalDirectory {
    std::string path;
    FileInfo source;
  };

  // A local directory that an upload reads.
  struct SourceDirectory {
    std::string path;
    ino_t inode_number = 0;
    int64_t change_time_unix_ns = 0;
  };

  absl::Status RecordRemoteFiles() {
    ParallelJobs lookups(std::min(kMaxThreadCount, transfer_.job_count));
    for (const auto& entry : fs::recursive_directory_iterator(transfer_.local_directory)) {
      const std::string path = entry.path().lexically_relative(transfer_.local_directory);
      RETURN_IF_ERROR(lookups.AddJob(
          [=, this] { return original_files_.AddRemoteFile(client_, GetRemotePath(path)); }));
    }
    return lookups.Finish();
  }

  absl::Status RecordLocalFiles() {
    return VisitEntries(client_, transfer_.remote_directory, /*is_recursive=*/true,
                        [this](const std::string& path, const FileInfo& entry) {
                          const std::string local_path = GetLocalPath(path);
                          if (!entry.is_directory) original_files_.AddLocalFile(local_path);
                          return absl::OkStatus();
                        });
  }

  void RecordDirectoryId(const std::string& path, const FileInfo& directory) {
    const MutexLock lock(mutex_);
    remote_directory_ids_.emplace_back(path, directory.file_id);
  }

  // Files are copied by path, so the copy may span a replaced directory and its successor.
  absl::Status CheckDirectoryIds() {
    ParallelJobs lookups(std::min(kMaxThreadCount, transfer_.job_count));
    const MutexLock lock(mutex_);
    // An upload may have recreated a directory that is absent again.
    const bool is_upload = !source_directories_.empty();
    for (const auto& [path, file_id] : remote_directory_ids_) {
      RETURN_IF_ERROR(lookups.AddJob([=, this] {
        const absl::StatusOr<FileInfo> current = client_.GetFileInfo(GetRemotePath(path)).Get();
        if (absl::IsNotFound(current.status())) {
          if (!is_upload) return absl::OkStatus();
        } else if (!current.ok() || current->file_id == file_id) {
          return current.status();
        }
        return absl::FailedPreconditionError(absl::StrFormat(
            "directory %s was renamed or replaced during the copy", GetRemotePath(path)));
      }));
    }
    return lookups.Finish();
  }

  // FAT and some FUSE file systems renumber evicted inodes, so the change time must differ too.
  absl::Status CheckSourceDirectories() {
    const MutexLock lock(mutex_);
    for (const SourceDirectory& original : source_directories_) {
      const auto current = GetLocalAttributes(original.path, /*dereference=*/true);
      if (current.ok() && current->st_ino != original.inode_number &&
          ToUnixTimeNs(current->st_ctim) != original.change_time_unix_ns) {
        return absl::FailedPreconditionError(
            absl::StrFormat("local directory %s was replaced during the copy", original.path));
      }
    }
    return absl::OkStatus();
  }

  // The directory stays writable until the whole tree has been copied.
  absl::Status AddLocalDirectory(const std::string& path, const FileInfo& source) {
    RETURN_IF_ERROR(CreateLocalDirectories(path));
    local_directories_.push_back({path, source});
    const std::optional<mode_t> mode = FindModeAttribute(source);
    return mode ? SetLocalMode(path, *mode | S_IRWXU) : absl::OkStatus();
  }

  absl::Status AddJob(uint64_t file_size, std::function<absl::Status()> job) {
    if (file_size <= kMaxSmallJobBytes) return jobs_.AddJob(std::move(job));
    large_job_slots_.acquire();
    // Released also if the job is discarded.
    const std::shared_ptr<void> slot(nullptr, [this](void*) { large_job_slots_.release(); });
    return jobs_.AddJob([slot, job = std::move(job)] { return job(); });
  }

  std::string GetLocalPath(const std::string& path) const {
    return AppendPathComponent(transfer_.local_directory, path);
  }

  std::string GetRemotePath(const std::string& path) const {
    return AppendPathComponent(transfer_.remote_directory, path);
  }

  TransferOptions MakeTransferOptions() {
    TransferOptions options = progress_bar_.MakeTransferOptions();
    options.stop_token = InterceptTerminationSignals();
    return options;
  }

  absl::Status CreateRemoteDirectory(const std::string& path) {
    CreateDirectoryOptions options{.create_parents = true};
    ASSIGN_OR_RETURN(options.attributes, ReadDirectoryAttributes(GetLocalPath(path)));
    ASSIGN_OR_RETURN(const FileInfo directory,
                     client_.CreateDirectory(GetRemotePath(path), options).Get());
    return AddRemoteDirectory(path, directory, /*copies_mode=*/true);
  }

  // Copies the mode, which a creation ignores below feature level 3. Finish() copies the time.
  absl::Status AddRemoteDirectory(const std::string& path, const FileInfo& directory,
                                  bool copies_mode) {
    ASSIGN_OR_RETURN(const struct stat attributes,
                     GetLocalAttributes(GetLocalPath(path), /*dereference=*/true));
    {
      const MutexLock lock(mutex_);
      remote_directory_times_.emplace_back(directory.file_id, ToUnixTimeNs(attributes.st_mtim));
      source_directories_.push_back(
          {GetLocalPath(path), attributes.st_ino, ToUnixTimeNs(attributes.st_ctim)});
    }
    RecordDirectoryId(path, directory);
    if (!copies_mode || FindModeAttribute(directory) == (attributes.st_mode & ALLPERMS))
      return absl::OkStatus();
    FileUpdate update;
    SetModeAttribute(attributes.st_mode, update.set_attributes);
    return client_.UpdateFile(FileReference::FromId(directory.file_id), update).Get().status();
  }

  absl::Status SetRemoteDirectoryTimes() {
    ParallelJobs updates(std::min(kMaxThreadCount, transfer_.job_count));
    const MutexLock lock(mutex_);
    for (const auto& [file_id, time] : remote_directory_times_) {
      RETURN_IF_ERROR(updates.AddJob([=, this] {
        return client_
            .UpdateFile(FileReference::FromId(file_id), {.modification_time_unix_ns = time})
            .Get()
            .status();
      }));
    }
    return updates.Finish();
  }

  absl::Status UploadFile(const std::string& path, const fs::file_status& status) {
    PublishOptions target = {
        .path = GetRemotePath(path), .overwrite = transfer_.overwrite, .create_parents = true};
    if (fs::is_symlink(status)) return AcceptIdenticalFile(UploadSymlink(path, target), path);
    if (!fs::is_regular_file(status)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s is not a regular file or a link to one, and was not copied", GetLocalPath(path)));
    }
    ASSIGN_OR_RETURN(const struct stat source,
                     GetLocalAttributes(GetLocalPath(path), /*dereference=*/true));
    if (transfer_.overwrite) {
      const bool needs_verification = !EnableChangeDetection(GetLocalPath(path), source);
      if (IsCompleteCopy(path)) return CheckSkippedSource(path, source, needs_verification);
    }
    if (target.overwrite) RETURN_IF_ERROR(original_files_.ExpectRemoteFile(client_, target));
    SetModeAttribute(static_cast<mode_t>(status.permissions()), target.attributes);
    const absl::Status upload_status =
        UploadFromPath(client_, GetLocalPath(path), target, MakeTransferOptions()).status();
    if (upload_status.ok()) return absl::OkStatus();
    const bool needs_verification =
        absl::IsAlreadyExists(upload_status) && !EnableChangeDetection(GetLocalPath(path), source);
    const absl::Status result = AcceptIdenticalFile(upload_status, path);
    if (result.ok()) return CheckSkippedSource(path, source, needs_verification);
    return absl::IsDataLoss(result)
               ? AddHint(result, "`rackfs put --overwrite` restores " + target.path)
               : result;
  }

  // With `needs_verification`, the change time is unreliable, so the files are compared again.
  absl::Status CheckSkippedSource(const std::string& path, const struct stat& source,
                                  bool needs_verification) {
    absl::Status comparison = needs_verification ? CompareFiles(path) : absl::OkStatus();
    RETURN_IF_ERROR(CheckSourceUnchanged(GetLocalPath(path), source));
    return comparison;
  }

  absl::Status UploadSymlink(const std::string& path, PublishOptions target) {
    if (target.overwrite) RETURN_IF_ERROR(original_files_.ExpectRemoteFile(client_, target));
    const std::optional<std::string> link_target = FindLocalSymlinkTarget(GetLocalPath(path));
    if (!link_target) {
      return absl::AbortedError(
          absl::StrFormat("%s is no longer a symbolic link", GetLocalPath(path)));
    }
    ASSIGN_OR_RETURN(const struct stat attributes,
                     GetLocalAttributes(GetLocalPath(path), /*dereference=*/false));
    target.attributes[kSymlinkAttribute] = *link_target;
    target.modification_time_unix_ns = ToUnixTimeNs(attributes.st_mtim);
    return client_.WriteFile(target, {}).Get().status();
  }

  absl::Status DownloadFile(const std::string& path) {
    const DownloadOptions options = {.overwrite = transfer_.overwrite,
                                     .transfer = MakeTransferOptions(),
                                     .sync_directory = false};
    // A second name may be that of a killed download, whose files only another download removes.
    std::error_code error;
    if (transfer_.overwrite && fs::hard_link_count(GetLocalPath(path), error) == 1 &&
        IsCompleteCopy(path))
      return SyncLocalEntry(GetLocalPath(path), std::nullopt);
    const absl::Status status =
        DownloadToPath(client_, GetRemotePath(path), GetLocalPath(path), options,
                       original_files_.FindLocalFile(GetLocalPath(path)))
            .status();
    RETURN_IF_ERROR(AcceptIdenticalFile(status, path));
    // Whoever wrote the identical file may not have synced it.
    if (status.ok() || FindLocalSymlinkTarget(GetLocalPath(path))) return absl::OkStatus();
    return SyncLocalEntry(GetLocalPath(path), std::nullopt);
  }

  absl::Status AcceptIdenticalFile(const absl::Status& transfer_status, const std::string& path) {
    if (!absl::IsAlreadyExists(transfer_status)) return transfer_status;
    const absl::Status status = CompareFiles(path);
    return absl::IsFailedPrecondition(status) ? SuggestOverwrite(transfer_status) : status;
  }

  // True if the local and the stored file are regular, with the same time, mode and content.
  bool IsCompleteCopy(const std::string& path) {
    const auto attributes = GetLocalAttributes(GetLocalPath(path), transfer_.dereference);
    if (!attributes.ok() || !S_ISREG(attributes->st_mode)) return false;
    const absl::StatusOr<FileInfo> file = client_.GetFileInfo(GetRemotePath(path)).Get();
    if (!file.ok() || file->modification_time_unix_ns != ToUnixTimeNs(attributes->st_mtim) ||
        FindModeAttribute(*file).value_or(kDefaultFileMode) != (attributes->st_mode & ALLPERMS)) {
      return false;
    }
    // The comparison would wait for unreachable replicas, which an upload can replace.
    const absl::StatusOr<FileCheck> check =
        client_.CheckFile(FileReference::FromId(file->file_id)).Get();
    return check.ok() && check->lost_ranges.empty() && CompareFiles(path).ok();
  }

  // Returns FailedPrecondition if the local and the stored file differ.
  absl::Status CompareFiles(const std::string& path) {
    const std::string local_path = GetLocalPath(path);
    absl::Status difference = absl::FailedPreconditionError("the files differ");
    ASSIGN_OR_RETURN(const FileInfo file, client_.GetFileInfo(GetRemotePath(path)).Get());
    const auto local_target =
        transfer_.dereference ? std::nullopt : FindLocalSymlinkTarget(local_path);
    if (file.is_directory || local_target != FindSymlinkTarget(file)) return difference;
    if (local_target) return absl::OkStatus();
    ASSIGN_OR_RETURN(const struct stat attributes,
                     GetLocalAttributes(local_path, /*dereference=*/true));
    if (!S_ISREG(attributes.st_mode) || std::cmp_not_equal(attributes.st_size, file.size)) {
      return difference;
    }
    return CompareWithLocalFile(client_, FileReference::FromId(file.file_id), local_path,
                                InterceptTerminationSignals());
  }

  Client& client_;
  const TreeTransfer& transfer_;
  const uint64_t rollback_count_ = GetRollbackCount(client_);
  ProgressBar progress_bar_;
  // The directories that downloads write to.
  std::vector<LocalDirectory> local_directories_;
  // The stored files that the partial file of another download could replace.
  std::vector<std::string> deferred_paths_;
  OriginalFiles original_files_;
  Mutex mutex_;
  std::vector<std::pair<std::string, uint64_t>> remote_directory_ids_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::pair<uint64_t, int64_t>> remote_directory_times_ ABSL_GUARDED_BY(mutex_);
  std::vector<SourceDirectory> source_directories_ ABSL_GUARDED_BY(mutex_);
  std::counting_semaphore<> large_job_slots_{static_cast<ptrdiff_t>(transfer_.job_count)};
  ParallelJobs jobs_{std::min(kMaxThreadCount, kSmallJobFactor* transfer_.job_count)};
};

uint64_t ComputeLocalTreeSize(const TreeTransfer& transfer) {
  uint64_t total_bytes = 0;
  for (const auto& entry : fs::recursive_directory_iterator(transfer.local_directory)) {
    if (fs::is_regular_file(GetLocalStatus(entry, transfer))) total_bytes += entry.file_size();
  }
  return total_bytes;
}

std::string FormatContinuation(const std::string& command, const std::string& source,
                               const std::string& destination) {
  return absl::StrFormat("%s %s %s", command, QuoteShellWord(AppendPathComponent(source, ".")),
                         QuoteShellWord(destination));
}

}  // namespace

absl::Status UploadTree(Client& client, const TreeTransfer& transfer) {
  // Also detects an unreadable local directory before anything is changed.
  const uint64_t total_bytes = ComputeLocalTreeSize(transfer);
  const absl::StatusOr<FileInfo> existing = client.GetFileInfo(transfer.remote_directory).Get();
  const bool is_new = absl::IsNotFound(existing.status());
  if (!is_new) RETURN_IF_ERROR(existing.status());
  if (!is_new && !existing->is_directory) {
    return absl::FailedPreconditionError(
        absl::StrFormat("cannot copy a directory onto the file %s", transfer.remote_directory));
  }
  CreateDirectoryOptions options{.create_parents = transfer.create_parents};
  if (is_new) {
    ASSIGN_OR_RETURN(options.attributes, ReadDirectoryAttributes(transfer.local_directory));
  }
  auto root = client.CreateDirectory(transfer.remote_directory, options).Get();
  const bool is_created = is_new && root.ok();
  if (absl::IsAlreadyExists(root.status()))
    root = client.GetFileInfo(transfer.remote_directory).Get();
  RETURN_IF_ERROR(root.status());
  TreeCopier copier(client, transfer, total_bytes);
  return copier.Finish(copier.UploadEntries(*root, is_created),
                       FormatContinuation("put" + transfer.given_options, transfer.local_directory,
                                          transfer.remote_directory));
}

absl::Status DownloadTree(Client& client, const TreeTransfer& transfer,
                          const FileInfo& remote_root) {
  TreeCopier copier(client, transfer, remote_root.size);
  return copier.Finish(copier.DownloadEntries(remote_root),
                       FormatContinuation("get" + transfer.given_options, transfer.remote_directory,
                                          transfer.local_directory));
}

absl::Status SuggestOverwrite(const absl::Status& status) {
  return absl::IsAlreadyExists(status) ? AddHint(status, "--overwrite replaces it") : status;
}

}  // namespace rackfs
