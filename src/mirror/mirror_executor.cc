#include "mirror/mirror_executor.h"

#include <algorithm>
#include <map>
#include <memory>
#include <semaphore>
#include <vector>

#include "client/transfer/local_file.h"
#include "client/tree/tree_path.h"
#include "client/write/small_file_writer.h"
#include "common/constants.h"
#include "common/status.h"

namespace rackfs::mirror {
namespace {

// Round trips and syncs limit the copies of files up to this size, so more of them run at once.
constexpr uint64_t kMaxSmallJobBytes = 1 * kMiB;
constexpr size_t kThreadsPerClient = 128;
constexpr size_t kMaxLargeJobCount = 64;

bool IsInterference(const absl::Status& status) {
  const ErrorReason reason = GetReason(status);
  return absl::IsNotFound(status) || absl::IsAlreadyExists(status) ||
         reason == ErrorReason::kFileChanged || reason == ErrorReason::kDirectoryNotEmpty ||
         reason == ErrorReason::kIsDirectory || reason == ErrorReason::kNotDirectory;
}

}  // namespace

absl::Status MirrorExecutor::ExecutePlan(const MirrorPlan& plan) {
  const PathFunction delete_entry = std::bind_front(&MirrorExecutor::DeleteEntry, this);
  for (const PlannedRename& rename : plan.directory_renames) {
    RETURN_IF_ERROR(RunJob(rename.path, [&] { return RenameDirectory(rename); }));
    const MutexLock lock(mutex_);
    RETURN_IF_ERROR(interference_);
  }
  RETURN_IF_ERROR(VisitByDepth(plan.blocking_paths, /*is_deepest_first=*/true, delete_entry));
  RETURN_IF_ERROR(VisitByDepth(plan.created_directories, /*is_deepest_first=*/false,
                               std::bind_front(&MirrorExecutor::CreateDirectory, this)));
  RETURN_IF_ERROR(CopyFiles(plan.files));
  RETURN_IF_ERROR(VisitByDepth(plan.deleted_paths, /*is_deepest_first=*/true, delete_entry));
  return VisitByDepth(plan.updated_directories, /*is_deepest_first=*/false,
                      std::bind_front(&MirrorExecutor::UpdateDirectory, this));
}

absl::Status MirrorExecutor::RenameDirectory(const PlannedRename& rename) {
  for (size_t end = rename.path.find('/'); end != std::string::npos;
       end = rename.path.find('/', end + 1)) {
    const std::string parent = rename.path.substr(0, end);
    if (source_tree_.FindFile(parent) && !destination_tree_.FindFile(parent)) {
      RETURN_IF_ERROR(CreateDirectory(parent));
    }
  }
  return client_
      .Rename(destination_.GetRequestPath(rename.old_path),
              destination_.GetRequestPath(rename.path))
      .Get();
}

absl::Status MirrorExecutor::CreateDirectory(const std::string& path) {
  const CreateDirectoryOptions options = {
      .create_parents = true, .attributes = SelectMirroredAttributes(*source_tree_.FindFile(path))};
  ASSIGN_OR_RETURN(const FileInfo directory,
                   client_.CreateDirectory(destination_.GetRequestPath(path), options).Get());
  const MutexLock lock(mutex_);
  created_directory_ids_[path] = directory.file_id;
  return absl::OkStatus();
}

absl::Status MirrorExecutor::UpdateDirectory(const std::string& path) {
  const FileUpdate update = MakePropertyUpdate(
      *source_tree_.FindFile(path), destination_tree_.FindFile(path).value_or(FileInfo()));
  return client_.UpdateFile(destination_.GetRequestPath(path), update).Get().status();
}

absl::Status MirrorExecutor::DeleteEntry(const std::string& path) {
  const FileInfo original = *destination_tree_.FindFile(path);
  RETURN_IF_ERROR(CheckVersion(path, original));
  return client_.Remove(destination_.GetRequestPath(path), {.expected_file_id = original.file_id})
      .Get();
}

absl::Status MirrorExecutor::CheckVersion(const std::string& path, const FileInfo& original) {
  ASSIGN_OR_RETURN(const FileInfo current,
                   client_.GetFileInfo(destination_.GetRequestPath(path)).Get());
  if (current.version == original.version) return absl::OkStatus();
  return WithReason(absl::AbortedError("the file has been written since its comparison"),
                    ErrorReason::kFileChanged);
}

FileLocation MirrorExecutor::GetLocation(const std::string& path) {
  FileLocation location = FindLocation(destination_tree_, path);
  const MutexLock lock(mutex_);
  const auto created = created_directory_ids_.find(GetParentPath(path));
  if (created != created_directory_ids_.end()) location.directory_id = created->second;
  return location;
}

absl::Status MirrorExecutor::CopyFiles(const std::deque<PlannedFile>& files) {
  RETURN_IF_ERROR(copier_.PrepareSmallCopies(std::ranges::count_if(files, [](const auto& file) {
    return file.copied_bytes > 0 && file.copied_bytes <= kMaxSmallFileBytes;
  })));
  std::counting_semaphore<> large_job_slots(
      static_cast<ptrdiff_t>(std::clamp<size_t>(options_.job_count, 1, kMaxLargeJobCount)));
  ParallelJobs jobs(std::min(files.size(), kThreadsPerClient * copier_.GetClientCount()),
                    options_.report_error);
  for (const PlannedFile& file : files) {
    // Released also if the job is discarded.
    std::shared_ptr<void> slot;
    if (file.copied_bytes > kMaxSmallJobBytes) {
      large_job_slots.acquire();
      slot = {nullptr, [&](void*) { large_job_slots.release(); }};
    }
    RETURN_IF_ERROR(jobs.AddJob(
        [this, &file, slot] { return RunJob(file.path, [&] { return CopyFile(file); }); }));
  }
  return FinishJobs(jobs);
}

absl::Status MirrorExecutor::CopyFile(const PlannedFile& planned) {
  const FileInfo file = *source_tree_.FindFile(planned.path);
  TransferOptions options = {.stop_token = options_.stop_token};
  if (options_.make_file_options && planned.copied_bytes > 0) {
    options.report_progress = options_.make_file_options().report_progress;
  }
  // A rename comes last, so that a kill leaves a file which the next plan recognizes as its own.
  const std::string& path = planned.changes_base ? planned.base_path : planned.path;
  ASSIGN_OR_RETURN(const std::optional<FileCopier::Base> base, ConfirmBase(planned, file));
  const FileLocation final_location = GetLocation(planned.path);
  const FileLocation location = path == planned.path ? final_location : GetLocation(path);
  absl::StatusOr<FileInfo> copy;
  if (!base || !planned.changes_base) {
    copy =
        copier_.PublishCopy(file, location, final_location, FindOriginalFile(path), base, options);
  } else if (planned.action == MirrorAction::kUpdate && HasEqualProperties(file, base->file)) {
    copy = base->file;
  } else {
    copy = copier_.UpdateCopy(file, location, final_location, base->file, options);
  }
  RETURN_IF_ERROR(copy.status());
  if (path != planned.path) {
    const std::optional<FileInfo> replaced = FindOriginalFile(planned.path);
    if (replaced) RETURN_IF_ERROR(CheckVersion(planned.path, *replaced));
    RETURN_IF_ERROR(client_
                        .Rename(MakeRelativePath(location.directory_id, location.name),
                                MakeRelativePath(final_location.directory_id, final_location.name),
                                {replaced.has_value(), replaced ? replaced->file_id : 0})
                        .Get());
  }
  if (copy->retain_until_unix_ms >= file.retain_until_unix_ms) return absl::OkStatus();
  return client_
      .UpdateFile(FileReference::FromId(copy->file_id),
                  {.retain_until_unix_ms = file.retain_until_unix_ms})
      .Get()
      .status();
}

absl::StatusOr<std::optional<FileCopier::Base>> MirrorExecutor::ConfirmBase(
    const PlannedFile& planned, const FileInfo& file) {
  if (planned.base_path.empty()) return std::nullopt;
  FileCopier::Base base = {*destination_tree_.FindFile(planned.base_path), planned.prefix.length};
  if (planned.prefix.is_certain || base.length == 0) return base;
  const FileRange range = {0, base.length};
  ASSIGN_OR_RETURN(const uint32_t source_crc32c, source_.ComputeCrc32c(file, range));
  ASSIGN_OR_RETURN(const FileChecksum checksum,
                   client_.ComputeChecksum(FileReference::FromId(base.file.file_id), range).Get());
  if (checksum.crc32c != source_crc32c) return std::nullopt;
  return base;
}

std::optional<FileInfo> MirrorExecutor::FindOriginalFile(const std::string& path) const {
  std::optional<FileInfo> file = destination_tree_.FindFile(path);
  // A directory was among MirrorPlan::blocking_paths.
  return file && !file->is_directory ? file : std::nullopt;
}

absl::Status MirrorExecutor::VisitByDepth(const std::deque<std::string>& paths,
                                          bool is_deepest_first, const PathFunction& visit_path) {
  std::map<ptrdiff_t, std::vector<const std::string*>> levels;
  for (const std::string& path : paths) {
    levels[std::ranges::count(path, '/') * (is_deepest_first ? -1 : 1)].push_back(&path);
  }
  for (const auto& [depth, level] : levels) {
    ParallelJobs jobs(std::min(level.size(), kThreadsPerClient), options_.report_error);
    for (const std::string* path : level) {
      RETURN_IF_ERROR(
          jobs.AddJob([&, path] { return RunJob(*path, [&] { return visit_path(*path); }); }));
    }
    RETURN_IF_ERROR(FinishJobs(jobs));
  }
  return absl::OkStatus();
}

absl::Status MirrorExecutor::RunJob(const std::string& path,
                                    const std::function<absl::Status()>& job) {
  if (options_.stop_token.stop_requested()) return MakeStoppedError();
  absl::Status status = job();
  if (status.ok()) return status;
  status = AddContext(status, AppendPathComponent(destination_.path, path));
  if (!IsInterference(status)) return status;
  const MutexLock lock(mutex_);
  interference_.Update(WithReason(absl::AbortedError(status.message()), ErrorReason::kFileChanged));
  return absl::OkStatus();
}

absl::Status MirrorExecutor::FinishJobs(ParallelJobs& jobs) {
  RETURN_IF_ERROR(jobs.Finish());
  const MutexLock lock(mutex_);
  return interference_;
}

}  // namespace rackfs::mirror
