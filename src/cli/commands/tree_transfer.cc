#include "cli/commands/tree_transfer.h"

#include <algorithm>
#include <filesystem>
#include <semaphore>

#include "cli/commands/file_comparison.h"
#include "cli/commands/remote_path.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "cli/output.h"
#include "cli/parallel_jobs.h"
#include "cli/progress_bar.h"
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

// Copies the files of one tree in parallel. Paths are relative to the roots of the transfer.
class TreeCopier {
 public:
  TreeCopier(Client& client, const TreeTransfer& transfer, uint64_t total_bytes)
      : client_(client), transfer_(transfer), progress_bar_(total_bytes) {}

  absl::Status UploadEntries() {
    for (const auto& entry : fs::recursive_directory_iterator(transfer_.local_directory)) {
      const std::string path = entry.path().lexically_relative(transfer_.local_directory);
      const bool is_directory = !entry.is_symlink() && entry.is_directory();
      std::error_code error;
      const uint64_t size = entry.is_regular_file(error) ? entry.file_size(error) : 0;
      RETURN_IF_ERROR(AddJob(size, [=, this] {
        return is_directory ? CreateRemoteDirectory(path) : UploadFile(path);
      }));
    }
    return absl::OkStatus();
  }

  absl::Status DownloadEntries() {
    local_directories_.push_back(transfer_.local_directory);
    return VisitEntries(
        client_, transfer_.remote_directory, /*is_recursive=*/true,
        [this](const std::string& path, const FileInfo& entry) {
          if (!entry.is_directory)
            return AddJob(entry.size, [=, this] { return DownloadFile(path); });
          return CreateLocalDirectories(local_directories_.emplace_back(GetLocalPath(path)));
        });
  }

  // Waits for the files. `continuation` is the command that copies the rest after an error.
  absl::Status Finish(absl::Status traversal_status, const std::string& continuation) {
    traversal_status.Update(jobs_.Finish());
    for (const std::string& path : local_directories_)
      traversal_status.Update(SyncLocalDirectory(path));
    return MarkPartiallyApplied(
        traversal_status,
        absl::StrFormat("the copy is incomplete; continue it with `rackfs %s`", continuation));
  }

 private:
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
    return client_.CreateDirectory(GetRemotePath(path), {.create_parents = true}).Get().status();
  }

  absl::Status UploadFile(const std::string& path) {
    if (std::error_code error; !fs::is_regular_file(GetLocalPath(path), error)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s is not a regular file or a link to one, and was not copied", GetLocalPath(path)));
    }
    const PublishOptions target = {
        .path = GetRemotePath(path), .overwrite = transfer_.overwrite, .create_parents = true};
    return AcceptIdenticalFile(
        UploadFromPath(client_, GetLocalPath(path), target, MakeTransferOptions()).status(), path);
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
    if (CompareWithLocalFile(checksum, GetLocalPath(path)).ok()) return absl::OkStatus();
    return SuggestOverwrite(transfer_status);
  }

  Client& client_;
  const TreeTransfer& transfer_;
  ProgressBar progress_bar_;
  // The directories that downloads write to.
  std::vector<std::string> local_directories_;
  std::counting_semaphore<> large_job_slots_{static_cast<ptrdiff_t>(transfer_.job_count)};
  ParallelJobs jobs_{std::min(kMaxThreadCount, kSmallJobFactor* transfer_.job_count)};
};

uint64_t ComputeLocalTreeSize(const std::string& directory) {
  uint64_t total_bytes = 0;
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    if (std::error_code error; entry.is_regular_file(error)) total_bytes += entry.file_size();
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
  const uint64_t total_bytes = ComputeLocalTreeSize(transfer.local_directory);
  const absl::Status status =
      client.CreateDirectory(transfer.remote_directory, {transfer.create_parents}).Get().status();
  if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
  TreeCopier copier(client, transfer, total_bytes);
  return copier.Finish(copier.UploadEntries(), FormatContinuation("put", transfer.local_directory,
                                                                  transfer.remote_directory));
}

absl::Status DownloadTree(Client& client, const TreeTransfer& transfer, uint64_t total_bytes) {
  RETURN_IF_ERROR(CreateLocalDirectories(transfer.local_directory));
  TreeCopier copier(client, transfer, total_bytes);
  return copier.Finish(
      copier.DownloadEntries(),
      FormatContinuation("get", transfer.remote_directory, transfer.local_directory));
}

absl::Status SuggestOverwrite(const absl::Status& status) {
  return absl::IsAlreadyExists(status) ? AddHint(status, "--overwrite replaces it") : status;
}

}  // namespace rackfs
