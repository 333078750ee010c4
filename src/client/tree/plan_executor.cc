#include "client/tree/plan_executor.h"

#include <algorithm>
#include <filesystem>

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include "client/administration.h"
#include "client/client_loop.h"
#include "client/posix_attributes.h"
#include "client/tree/file_comparison.h"
#include "common/constants.h"
#include "common/path.h"
#include "common/status.h"

namespace rackfs {
namespace {

// Round trips and syncs limit the copies of files up to this size, so more of them run at once.
constexpr uint64_t kMaxSmallJobBytes = 1 * kMiB;
constexpr size_t kSmallJobFactor = 8;
constexpr size_t kMaxThreadCount = 64;

// A frozen cluster answers listings from a state that may have lost files, but refuses this query.
absl::Status CheckNotFrozen(Client& client, uint64_t directory_id) {
  proto::QueryRequest request;
  request.mutable_list_tree_changes()->set_directory_id(directory_id);
  request.mutable_list_tree_changes()->set_after_version(UINT64_MAX);
  ClientLoop& loop = ClientLoop::FromClient(client);
  const absl::Status status =
      loop.StartOperation(loop.GetCore().SendQuery(std::move(request))).Get().status();
  return IsRetryable(status) ? AddContext(status, "no local file was deleted") : absl::OkStatus();
}

}  // namespace

PlanExecutor::PlanExecutor(Client& client, Direction direction, const std::string& local_directory,
                           const std::string& stored_directory, const TreeTransferOptions& options)
    : client_(client),
      direction_(direction),
      options_(options),
      dereference_(options.dereference && direction == Direction::kUpload),
      local_tree_(local_directory, dereference_),
      stored_tree_(client, stored_directory),
      rollback_count_(GetRollbackCount(client)),
      large_job_count_(std::clamp<size_t>(options.job_count, 1, kMaxThreadCount)),
      thread_count_(std::min(kMaxThreadCount, kSmallJobFactor * large_job_count_)),
      large_job_slots_(static_cast<ptrdiff_t>(large_job_count_)) {}

TreeTransferResult PlanExecutor::RunTransfer() {
  TreeTransferResult result;
  result.status = PlanAndExecute(result);
  return result;
}

absl::Status PlanExecutor::PlanAndExecute(TreeTransferResult& result) {
  if (options_.digest_algorithm && direction_ == Direction::kDownload) {
    return absl::InvalidArgumentError("digest_algorithm applies only to uploads");
  }
  // The threads bound the pending operations, and a refusal would end the copy halfway.
  RETURN_IF_ERROR(DisableEarlyRefusals(client_));
  ASSIGN_OR_RETURN(const TransferPlan plan,
                   direction_ == Direction::kUpload
                       ? PlanTransfer(local_tree_, stored_tree_, options_, ALLPERMS)
                       : PlanTransfer(stored_tree_, local_tree_, options_, ACCESSPERMS));
  result.kept_newer_count = plan.kept_files.size();
  result.kept_files = plan.kept_files;
  if (options_.is_dry_run) ReportPlan(plan, options_);
  if (options_.is_dry_run || plan.copies.empty()) return CheckNoRestore();

  if (direction_ == Direction::kDownload &&
      !(plan.early_deletions.empty() && plan.late_deletions.empty())) {
    RETURN_IF_ERROR(CheckNotFrozen(client_, plan.directories.back().source.file.file_id));
  }
  for (const auto& [path, source] : plan.directories) source_directories_[path] = &source;
  if (options_.report_total_bytes) options_.report_total_bytes(plan.total_bytes);
  RETURN_IF_ERROR(PrepareDestination(plan));
  result.has_started = true;
  absl::Status status = ChangeEntries(plan);
  status.Update(FinishDirectories(plan, status.ok()));
  // In an upload, the replies to the last updates reveal any restore since the first file.
  RETURN_IF_ERROR(CheckNoRestore());
  return status;
}

absl::Status PlanExecutor::ChangeEntries(const TransferPlan& plan) {
  RETURN_IF_ERROR(DeleteEntries(plan.early_deletions));
  ParallelJobs jobs(thread_count_, options_.report_error);
  for (const PlannedCopy& copy : plan.copies) {
    if (copy.IsDirectory() && copy.action == TreeAction::kRefuse) {
      RETURN_IF_ERROR(jobs.AddJob([&] { return MakeBlockedDirectoryError(copy.path); }));
    } else if (!copy.path.empty()) {
      RETURN_IF_ERROR(StartCopy(copy, jobs));
    }
  }
  RETURN_IF_ERROR(jobs.Finish());
  RETURN_IF_ERROR(FinishCopies(plan));
  return DeleteEntries(plan.late_deletions);
}

absl::Status PlanExecutor::DeleteEntries(const std::deque<PlannedDeletion>& deletions) {
  if (deletions.empty()) return absl::OkStatus();
  const auto delete_entry = [this](const PlannedDeletion& deletion) {
    if (options_.stop_token.stop_requested()) return MakeStoppedError();
    return AddEntryName(DeleteEntry(deletion), deletion.path);
  };
  // The plan may mix the listings of two histories.
  RETURN_IF_ERROR(CheckNoRestore());
  ParallelJobs jobs(thread_count_, options_.report_error);
  for (const PlannedDeletion& deletion : deletions) {
    if (!deletion.is_directory)
      RETURN_IF_ERROR(jobs.AddJob([&] { return delete_entry(deletion); }));
  }
  RETURN_IF_ERROR(jobs.Finish());
  for (const PlannedDeletion& deletion : deletions) {
    if (deletion.is_directory) RETURN_IF_ERROR(delete_entry(deletion));
  }
  return absl::OkStatus();
}

absl::Status PlanExecutor::MakeBlockedDirectoryError(const std::string& path) const {
  const bool is_local = direction_ == Direction::kDownload;
  return absl::FailedPreconditionError(
      absl::StrFormat("cannot create directory %s, which is a %s",
                      is_local ? GetLocalPath(path) : GetStoredPath(path),
                      is_local && FindLocalSymlinkTarget(path) ? "symbolic link" : "file"));
}

absl::Status PlanExecutor::CheckNoRestore() const {
  if (GetRollbackCount(client_) == rollback_count_) return absl::OkStatus();
  return absl::AbortedError("the masters were restored during the copy");
}

absl::Status PlanExecutor::AddCopyJob(ParallelJobs& jobs, const PlannedCopy& copy,
                                      std::function<absl::Status()> job) {
  // Released also if the job is discarded.
  std::shared_ptr<void> slot;
  if (copy.transferred_bytes > kMaxSmallJobBytes) {
    large_job_slots_.acquire();
    slot = {nullptr, [this](void*) { large_job_slots_.release(); }};
  }
  return jobs.AddJob([this, &copy, slot, job = std::move(job)] {
    if (options_.stop_token.stop_requested()) return MakeStoppedError();
    return AddEntryName(job(), copy.path);
  });
}

absl::Status PlanExecutor::VisitDirectories(
    const TransferPlan& plan,
    const std::function<absl::Status(const PlannedDirectory&)>& visit_directory) const {
  ParallelJobs jobs(large_job_count_, options_.report_error);
  for (const PlannedDirectory& directory : plan.directories) {
    RETURN_IF_ERROR(
        jobs.AddJob([&] { return AddEntryName(visit_directory(directory), directory.path); }));
  }
  return jobs.Finish();
}

absl::Status PlanExecutor::CheckStoredDirectoryId(const std::string& path, uint64_t file_id,
                                                  bool allows_absence) const {
  const absl::StatusOr<FileInfo> current = client_.GetFileInfo(GetStoredPath(path)).Get();
  if (absl::IsNotFound(current.status())) {
    if (allows_absence) return absl::OkStatus();
  } else if (!current.ok() || current->file_id == file_id) {
    return current.status();
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("directory %s was renamed or replaced during the copy", GetStoredPath(path)));
}

bool PlanExecutor::MayAdoptExistingFile(const PlannedCopy& copy) const {
  return copy.original || !options_.delete_extraneous;
}

absl::Status PlanExecutor::AcceptIdenticalFile(const absl::Status& transfer_status,
                                               const PlannedCopy& copy) const {
  if (!absl::IsAlreadyExists(transfer_status) || !MayAdoptExistingFile(copy))
    return transfer_status;
  const absl::Status status = CompareFiles(copy.path);
  return absl::IsFailedPrecondition(status) ? transfer_status : status;
}

bool PlanExecutor::IsCompleteCopy(const PlannedCopy& copy) const {
  if (!MayAdoptExistingFile(copy)) return false;
  const auto local = GetLocalFileStatus(GetLocalPath(copy.path), dereference_);
  if (!local.ok() || !S_ISREG(local->mode)) return false;
  const absl::StatusOr<FileInfo> file = client_.GetFileInfo(GetStoredFile(copy.path)).Get();
  if (!file.ok() || file->modification_time_unix_ns != local->version.modification_time_unix_ns ||
      FindModeAttribute(*file).value_or(kDefaultFileMode) != (local->mode & ALLPERMS)) {
    return false;
  }
  // The comparison would wait for unreachable replicas, which an upload can replace.
  const absl::StatusOr<FileCheck> check =
      client_.CheckFile(FileReference::FromId(file->file_id)).Get();
  return check.ok() && check->lost_ranges.empty() && check->unavailable_ranges.empty() &&
         CompareFiles(copy.path).ok();
}

absl::Status PlanExecutor::CompareFiles(const std::string& path) const {
  absl::Status difference = absl::FailedPreconditionError("the files differ");
  ASSIGN_OR_RETURN(const FileInfo file, client_.GetFileInfo(GetStoredFile(path)).Get());
  const auto local_target = dereference_ ? std::nullopt : FindLocalSymlinkTarget(path);
  if (file.is_directory || local_target != FindSymlinkTarget(file)) return difference;
  if (local_target) return absl::OkStatus();
  if (LacksRequiredDigest(file, options_)) return difference;
  ASSIGN_OR_RETURN(const LocalFileStatus local,
                   GetLocalFileStatus(GetLocalPath(path), /*follows_symlink=*/true));
  if (!S_ISREG(local.mode) || local.version.size != file.size) return difference;
  return CompareWithLocalFile(client_, FileReference::FromId(file.file_id), GetLocalPath(path),
                              options_.stop_token);
}

absl::Status PlanExecutor::AddEntryName(const absl::Status& status, const std::string& path) const {
  if (status.ok() || absl::StrContains(status.message(), GetLocalPath(path)) ||
      absl::StrContains(status.message(), GetStoredPath(path))) {
    return status;
  }
  const std::string name =
      direction_ == Direction::kUpload ? GetLocalPath(path) : GetStoredPath(path);
  return AddContext(status, IsValidUtf8(name) ? name : absl::CEscape(name));
}

TransferOptions PlanExecutor::MakeFileOptions() const {
  TransferOptions options =
      options_.make_file_options ? options_.make_file_options() : TransferOptions();
  options.stop_token = options_.stop_token;
  options.digest_algorithm = options_.digest_algorithm;
  return options;
}

const TreeEntry& PlanExecutor::GetSourceParent(const std::string& path) const {
  return *source_directories_.at(std::filesystem::path(path).parent_path());
}

FileReference PlanExecutor::GetStoredFile(const std::string& path) const {
  if (direction_ == Direction::kUpload) return GetStoredPath(path);
  return MakeRelativePath(GetSourceParent(path).file.file_id,
                          std::filesystem::path(path).filename());
}

std::optional<std::string> PlanExecutor::FindLocalSymlinkTarget(const std::string& path) const {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::read_symlink(GetLocalPath(path), error);
  if (error) return std::nullopt;
  return target.string();
}

}  // namespace rackfs
