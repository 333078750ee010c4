#include "cli/commands/tree_transfer.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <ranges>
#include <semaphore>
#include <vector>

#include "cli/commands/file_comparison.h"
#include "cli/commands/remote_path.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "cli/output.h"
#include "cli/parallel_jobs.h"
#include "cli/progress_bar.h"
#include "client/posix_attributes.h"
#include "client/transfer/local_file.h"
#include "client/transfer/path_transfers.h"
#include "common/constants.h"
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
  if (chmod(path.c_str(), mode) == 0) return absl::OkStatus();
  return MakeLocalError("cannot set the mode of", path);
}

absl::Status SetRemoteDirectoryMode(Client& client, const FileInfo& directory,
                                    fs::perms permissions) {
  const auto mode = static_cast<mode_t>(permissions);
  if (FindModeAttribute(directory).value_or(kDefaultDirectoryMode) == mode) return absl::OkStatus();
  FileUpdate update;
  SetModeAttribute(mode, update.set_attributes);
  return client.UpdateFile(FileReference::FromId(directory.file_id), update).Get().status();
}

// Copies the files of one tree in parallel. Paths are relative to the roots of the transfer.
class TreeCopier {
 public:
  TreeCopier(Client& client, const TreeTransfer& transfer, uint64_t total_bytes)
      : client_(client), transfer_(transfer), progress_bar_(total_bytes) {}

  absl::Status UploadEntries() {
    for (const auto& entry : fs::recursive_directory_iterator(transfer_.local_directory)) {
      const std::string path = entry.path().lexically_relative(transfer_.local_directory);
      const bool is_directory = !entry.is_symlink() && entry.is_directory();
      const fs::file_status status = GetLocalStatus(entry, transfer_);
      std::error_code error;
      const uint64_t size = fs::is_regular_file(status) ? entry.file_size(error) : 0;
      RETURN_IF_ERROR(AddJob(size, [=, this] {
        return is_directory ? CreateRemoteDirectory(path, status) : UploadFile(path, status);
      }));
    }
    return absl::OkStatus();
  }

  absl::Status DownloadEntries(const FileInfo& remote_root) {
    const bool is_new = !fs::exists(transfer_.local_directory);
    RETURN_IF_ERROR(AddLocalDirectory(transfer_.local_directory,
                                      is_new ? FindModeAttribute(remote_root) : std::nullopt));
    return VisitEntries(
        client_, transfer_.remote_directory, /*is_recursive=*/true,
        [this](const std::string& path, const FileInfo& entry) {
          if (!entry.is_directory)
            return AddJob(entry.size, [=, this] { return DownloadFile(path); });
          // An earlier download may have created the link, which can lead out of the tree.
          if (FindLocalSymlinkTarget(GetLocalPath(path))) {
            return absl::FailedPreconditionError(absl::StrFormat(
                "cannot create directory %s, which is a symbolic link", GetLocalPath(path)));
          }
          return AddLocalDirectory(GetLocalPath(path), FindModeAttribute(entry));
        });
  }

  // Waits for the files. `continuation` is the command that copies the rest after an error.
  absl::Status Finish(absl::Status traversal_status, const std::string& continuation) {
    traversal_status.Update(jobs_.Finish());
    for (const auto& [path, mode] : std::views::reverse(local_directories_)) {
      traversal_status.Update(SyncLocalDirectory(path));
      if (traversal_status.ok() && mode) traversal_status = SetLocalMode(path, *mode);
    }
    return MarkPartiallyApplied(
        traversal_status,
        absl::StrFormat("the copy is incomplete; continue it with `rackfs %s`", continuation));
  }

 private:
  struct LocalDirectory {
    std::string path;
    std::optional<mode_t> mode;
  };

  // The directory stays writable until the whole tree has been copied.
  absl::Status AddLocalDirectory(const std::string& path, std::optional<mode_t> mode) {
    RETURN_IF_ERROR(CreateLocalDirectories(path));
    local_directories_.push_back({path, mode});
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

  absl::Status CreateRemoteDirectory(const std::string& path, const fs::file_status& status) {
    ASSIGN_OR_RETURN(const FileInfo directory,
                     client_.CreateDirectory(GetRemotePath(path), {.create_parents = true}).Get());
    return SetRemoteDirectoryMode(client_, directory, status.permissions());
  }

  absl::Status UploadFile(const std::string& path, const fs::file_status& status) {
    PublishOptions target = {
        .path = GetRemotePath(path), .overwrite = transfer_.overwrite, .create_parents = true};
    if (const auto link_target =
            fs::is_symlink(status) ? FindLocalSymlinkTarget(GetLocalPath(path)) : std::nullopt) {
      target.attributes[kSymlinkAttribute] = *link_target;
      return AcceptIdenticalFile(client_.WriteFile(target, {}).Get().status(), path);
    }
    if (!fs::is_regular_file(status)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s is not a regular file or a link to one, and was not copied", GetLocalPath(path)));
    }
    if (const auto mode = static_cast<mode_t>(status.permissions()); mode != kDefaultFileMode) {
      SetModeAttribute(mode, target.attributes);
    }
    const absl::Status result = AcceptIdenticalFile(
        UploadFromPath(client_, GetLocalPath(path), target, MakeTransferOptions()).status(), path);
    return absl::IsDataLoss(result)
               ? AddHint(result, "`rackfs put --overwrite` restores " + target.path)
               : result;
  }

  absl::Status DownloadFile(const std::string& path) {
    const DownloadOptions options = {.overwrite = transfer_.overwrite,
                                     .transfer = MakeTransferOptions(),
                                     .sync_directory = false};
    return AcceptIdenticalFile(
        DownloadToPath(client_, GetRemotePath(path), GetLocalPath(path), options).status(), path);
  }

  absl::Status AcceptIdenticalFile(const absl::Status& transfer_status, const std::string& path) {
    if (!absl::IsAlreadyExists(transfer_status)) return transfer_status;
    ASSIGN_OR_RETURN(const FileChecksum checksum,
                     client_.ComputeChecksum(GetRemotePath(path)).Get());
    const auto local_target =
        transfer_.dereference ? std::nullopt : FindLocalSymlinkTarget(GetLocalPath(path));
    const bool is_identical =
        local_target == FindSymlinkTarget(checksum.file) &&
        (local_target || CompareWithLocalFile(checksum, GetLocalPath(path)).ok());
    return is_identical ? absl::OkStatus() : SuggestOverwrite(transfer_status);
  }

  Client& client_;
  const TreeTransfer& transfer_;
  ProgressBar progress_bar_;
  // The directories that downloads write to.
  std::vector<LocalDirectory> local_directories_;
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

std::string FormatContinuation(std::string_view command, const std::string& source,
                               const std::string& destination) {
  return absl::StrFormat("%s -r %s %s", command, QuoteShellWord(AppendPathComponent(source, ".")),
                         QuoteShellWord(destination));
}

}  // namespace

absl::Status UploadTree(Client& client, const TreeTransfer& transfer) {
  // Also detects an unreadable local directory before anything is changed.
  const uint64_t total_bytes = ComputeLocalTreeSize(transfer);
  const bool is_new =
      absl::IsNotFound(client.GetFileInfo(transfer.remote_directory).Get().status());
  const auto root =
      client.CreateDirectory(transfer.remote_directory, {transfer.create_parents}).Get();
  if (!absl::IsAlreadyExists(root.status())) RETURN_IF_ERROR(root.status());
  if (is_new && root.ok()) {
    RETURN_IF_ERROR(MarkPartiallyApplied(
        SetRemoteDirectoryMode(client, *root, fs::status(transfer.local_directory).permissions()),
        "the directory was created"));
  }
  TreeCopier copier(client, transfer, total_bytes);
  return copier.Finish(copier.UploadEntries(), FormatContinuation("put", transfer.local_directory,
                                                                  transfer.remote_directory));
}

absl::Status DownloadTree(Client& client, const TreeTransfer& transfer,
                          const FileInfo& remote_root) {
  TreeCopier copier(client, transfer, remote_root.size);
  return copier.Finish(
      copier.DownloadEntries(remote_root),
      FormatContinuation("get", transfer.remote_directory, transfer.local_directory));
}

absl::Status SuggestOverwrite(const absl::Status& status) {
  return absl::IsAlreadyExists(status) ? AddHint(status, "--overwrite replaces it") : status;
}

}  // namespace rackfs
