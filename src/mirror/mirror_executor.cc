#include "mirror/mirror_executor.h"

#include <algorithm>
#include <map>
#include <memory>
#include <semaphore>
#include <vector>

#include "client/posix_attributes.h"
#include "client/transfer/local_file.h"
#include "client/tree/tree_path.h"
#include "client/write/small_file_writer.h"
#include "common/constants.h"
#include "common/status.h"
#include "mirror/staging_keeper.h"

namespace rackfs::mirror {
namespace {

// Round trips and syncs limit the copies of files up to this size, so more of them run at once.
constexpr uint64_t kMaxSmallJobBytes = 1 * kMiB;
constexpr size_t kThreadsPerClient = 128;
constexpr size_t kMaxLargeJobCount = 64;

// The files that shrink free quota for the others. A copy that shares the data of a base needs its
// version, so the appends to any base come last.
enum class CopyPhase : uint8_t { kShrink, kOther, kAppend };

bool IsInterference(const absl::Status& status) {
  const ErrorReason reason = GetReason(status);
  return absl::IsNotFound(status) || absl::IsAlreadyExists(status) ||
         reason == ErrorReason::kFileChanged || reason == ErrorReason::kDirectoryNotEmpty ||
         reason == ErrorReason::kIsDirectory || reason == ErrorReason::kNotDirectory;
}

bool IsBaseDeleted(const MirrorPlan& plan, const PlannedFile& planned) {
  return std::ranges::binary_search(plan.deleted_paths, planned.base_path, DepthFirstOrder());
}

bool HasBase(const PreparedContents& contents, uint64_t source_file_id) {
  const auto content = contents.find(source_file_id);
  return content != contents.end() && content->second.base.file_id != 0;
}

}  // namespace

absl::Status MirrorExecutor::StageFiles(const MirrorPlan& plan,
                                        const PreparedContents* earlier_contents) {
  is_staged_ = true;
  StagingKeeper keeper(client_);
  return VisitFiles(
      plan.files, /*transfers_data=*/true, [&](const PlannedFile& planned) -> absl::Status {
        ASSIGN_OR_RETURN(const PreparedContent content,
                         PrepareContent(planned, /*may_stream=*/false, earlier_contents));
        if (content.staged.file_id != 0) keeper.AddFile(content.staged.file_id);
        const uint64_t file_id = source_tree_.FindFile(planned.path)->file_id;
        const MutexLock lock(mutex_);
        contents_[file_id] = content;
        return absl::OkStatus();
      });
}

PreparedContents MirrorExecutor::GetPreparedContents() {
  const MutexLock lock(mutex_);
  return contents_;
}

absl::Status MirrorExecutor::GetEntryError() {
  const MutexLock lock(mutex_);
  return failure_.ok() ? interference_ : failure_;
}

absl::Status MirrorExecutor::ExecutePlan(const MirrorPlan& plan) {
  const PathFunction delete_entry = std::bind_front(&MirrorExecutor::DeleteEntry, this);
  RETURN_IF_ERROR(VisitRenames(plan.directory_renames, &MirrorExecutor::RenameDirectory));
  RETURN_IF_ERROR(VisitByDepth(plan.blocking_paths, /*is_deepest_first=*/true, delete_entry));
  RETURN_IF_ERROR(VisitByDepth(plan.created_directories, /*is_deepest_first=*/false,
                               std::bind_front(&MirrorExecutor::CreateDirectory, this)));
  RETURN_IF_ERROR(VisitRenames(plan.directory_successors, &MirrorExecutor::CopyStorageRule));
  RETURN_IF_ERROR(CopyFiles(plan));
  RETURN_IF_ERROR(GetEntryError());
  RETURN_IF_ERROR(VisitByDepth(plan.deleted_paths, /*is_deepest_first=*/true, delete_entry));
  RETURN_IF_ERROR(GetEntryError());
  RETURN_IF_ERROR(VisitByDepth(plan.updated_directories, /*is_deepest_first=*/false,
                               std::bind_front(&MirrorExecutor::UpdateDirectory, this)));
  return GetEntryError();
}

absl::Status MirrorExecutor::RenameDirectory(const PlannedRename& rename) {
  for (size_t end = rename.path.find('/'); end != std::string::npos;
       end = rename.path.find('/', end + 1)) {
    const std::string parent = rename.path.substr(0, end);
    if (source_tree_.FindFile(parent) && !destination_tree_.FindFile(parent)) {
      RETURN_IF_ERROR(CreateDirectory(parent));
    }
  }
  const FileInfo directory = *destination_tree_.FindFile(rename.path);
  RETURN_IF_ERROR(CheckVersion(rename.old_path, directory));
  const FileUpdate update = MakeDirectoryRenameUpdate(
      *state_store_.GetState(), GetLocation(rename.old_path), GetLocation(rename.path));
  RETURN_IF_ERROR(
      client_.UpdateFile(FileReference::FromId(directory.file_id), update).Get().status());
  return client_
      .Rename(destination_.GetRequestPath(rename.old_path),
              destination_.GetRequestPath(rename.path))
      .Get();
}

absl::Status MirrorExecutor::CopyStorageRule(const PlannedRename& successor) {
  const auto get_class = [&](const std::string& path) {
    return client_.GetStorageClass(destination_.GetRequestPath(path)).Get();
  };
  const absl::StatusOr<StorageInfo> info = get_class(successor.old_path);
  // A file of the source can have taken the old path.
  if (absl::IsNotFound(info.status())) return absl::OkStatus();
  RETURN_IF_ERROR(info.status());
  if (info->rule_path.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const StorageInfo parent_info, get_class(GetParentPath(successor.old_path)));
  if (info->rule_path == parent_info.rule_path) return absl::OkStatus();
  return client_.SetStorageClass(destination_.GetRequestPath(successor.path), info->rule).Get();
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
  {
    const MutexLock lock(mutex_);
    if (moved_base_paths_.contains(path)) return absl::OkStatus();
  }
  const FileInfo original = *destination_tree_.FindFile(path);
  RETURN_IF_ERROR(CheckVersion(path, original));
  RemoveOptions options = {.expected_file_id = original.file_id};
  if (!original.is_directory) options.expected_version = original.version;
  return client_.Remove(destination_.GetRequestPath(path), options).Get();
}

absl::Status MirrorExecutor::CheckVersion(const std::string& path, const FileInfo& original) {
  ASSIGN_OR_RETURN(const FileInfo current,
                   client_.GetFileInfo(destination_.GetRequestPath(path)).Get());
  if (current.file_id == original.file_id && current.version == original.version &&
      (original.is_directory || current.change_time_unix_ns == original.change_time_unix_ns)) {
    return absl::OkStatus();
  }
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

absl::Status MirrorExecutor::CopyFiles(const MirrorPlan& plan) {
  const auto get_phase = [&](const PlannedFile& planned) {
    if (planned.copied_bytes > 0 && (planned.changes_base || IsBaseDeleted(plan, planned)))
      return CopyPhase::kAppend;
    const std::optional<FileInfo> original = FindOriginalFile(planned.path);
    return original && source_tree_.FindFile(planned.path)->size < original->size
               ? CopyPhase::kShrink
               : CopyPhase::kOther;
  };
  const auto copy_file = std::bind_front(&MirrorExecutor::CopyFile, this, std::cref(plan));
  if (!is_staged_) return VisitFiles(plan.files, /*transfers_data=*/true, copy_file);
  for (const CopyPhase phase : {CopyPhase::kShrink, CopyPhase::kOther, CopyPhase::kAppend}) {
    if (std::ranges::count(plan.files, phase, get_phase) == 0) continue;
    RETURN_IF_ERROR(
        VisitFiles(plan.files, /*transfers_data=*/false, [&](const PlannedFile& planned) {
          return get_phase(planned) == phase ? copy_file(planned) : absl::OkStatus();
        }));
  }
  return absl::OkStatus();
}

absl::Status MirrorExecutor::VisitFiles(const std::deque<PlannedFile>& files, bool transfers_data,
                                        const FileFunction& visit_file) {
  if (transfers_data) {
    RETURN_IF_ERROR(copier_.PrepareSmallCopies(std::ranges::count_if(files, [](const auto& file) {
      return file.copied_bytes > 0 && file.copied_bytes <= kMaxSmallFileBytes;
    })));
  }
  std::counting_semaphore<> large_job_slots(
      static_cast<ptrdiff_t>(std::clamp<size_t>(options_.job_count, 1, kMaxLargeJobCount)));
  ParallelJobs jobs(std::min(files.size(), kThreadsPerClient * copier_.GetClientCount()),
                    options_.report_error);
  for (const PlannedFile& file : files) {
    // Released also if the job is discarded.
    std::shared_ptr<void> slot;
    if (transfers_data && file.copied_bytes > kMaxSmallJobBytes) {
      large_job_slots.acquire();
      slot = {nullptr, [&](void*) { large_job_slots.release(); }};
    }
    RETURN_IF_ERROR(
        jobs.AddJob([&, slot] { return RunJob(file.path, [&] { return visit_file(file); }); }));
  }
  return FinishJobs(jobs);
}

absl::StatusOr<PreparedContent> MirrorExecutor::PrepareContent(
    const PlannedFile& planned, bool may_stream, const PreparedContents* earlier_contents) {
  const FileInfo file = *source_tree_.FindFile(planned.path);
  PreparedContent content;
  if (!planned.base_path.empty()) {
    const FileInfo base = *destination_tree_.FindFile(planned.base_path);
    content.base = {base.file_id, base.version, planned.prefix.length};
  }
  const bool is_certain = planned.prefix.is_certain || content.base.length == 0;
  const bool copies_base = content.base.length > 0 && !planned.changes_base;
  if (earlier_contents != nullptr && (!is_certain || planned.copied_bytes > 0 ||
                                      (copies_base && !HasBase(*earlier_contents, file.file_id)))) {
    // Its base may be in the trash by now.
    const auto earlier = earlier_contents->find(file.file_id);
    content = earlier == earlier_contents->end() ? PreparedContent() : earlier->second;
    if (content.base.length == file.size) return content;
    ASSIGN_OR_RETURN(content.staged, copier_.FindStagedContent(file, content.base.length,
                                                               content.staged.hole_bytes));
    return content;
  }
  // The publication would refuse such a base in every run.
  if (copies_base && !planned.stages_base && !earlier_contents) {
    ASSIGN_OR_RETURN(const bool has_lost_range, copier_.HasLostRange(content.base));
    if (has_lost_range) content.base = {};
  }
  if (!is_certain && content.base.length > 0) {
    ASSIGN_OR_RETURN(const bool is_equal, copier_.HasEqualPrefix(file, content.base));
    if (!is_equal) content.base = {};
  }
  // The journal must not depend on a file in the trash. The publication would need this quota too.
  if (planned.stages_base && content.base.length > 0 && !earlier_contents) {
    ASSIGN_OR_RETURN(const bool is_staged, copier_.StageBase(file, content.base, planned.path));
    if (is_staged) {
      content.base = {};
      ASSIGN_OR_RETURN(content.staged,
                       copier_.StageContent(file, 0, planned.path, /*replaces_data=*/true,
                                            MakeTransferOptions()));
      return content;
    }
  }
  if (content.base.length == file.size) return content;
  const bool is_appended = ChangesBase(planned, content);
  if (may_stream && content.base.length == 0 && !is_appended) {
    ASSIGN_OR_RETURN(const bool is_streamed, copier_.CanStreamFile(file));
    if (is_streamed) return content;
  }
  const bool replaces_data = !is_appended && DisplacesEntry(planned.path);
  ASSIGN_OR_RETURN(content.staged, copier_.StageContent(file, content.base.length, planned.path,
                                                        replaces_data, MakeTransferOptions()));
  return content;
}

bool MirrorExecutor::DisplacesEntry(std::string path) const {
  if (destination_tree_.FindFile(path)) return true;
  while (!path.empty()) {
    path = GetParentPath(path);
    if (FindOriginalFile(path)) return true;
  }
  return false;
}

bool MirrorExecutor::ChangesBase(const PlannedFile& planned, const PreparedContent& content) const {
  return planned.changes_base && IsWholeBase(planned, content);
}

bool MirrorExecutor::IsWholeBase(const PlannedFile& planned, const PreparedContent& content) const {
  const FileInfo base = *destination_tree_.FindFile(planned.base_path);
  return content.base.file_id == base.file_id && content.base.length == base.size;
}

absl::Status MirrorExecutor::CopyFile(const MirrorPlan& plan, const PlannedFile& planned) {
  const FileInfo file = *source_tree_.FindFile(planned.path);
  PreparedContent content;
  if (is_staged_) {
    const MutexLock lock(mutex_);
    content = contents_.at(file.file_id);
  } else {
    ASSIGN_OR_RETURN(content, PrepareContent(planned, /*may_stream=*/true, nullptr));
    RETURN_IF_ERROR(state_store_.CheckRecentlyCurrent());
  }
  FileInfo copy;
  if (ChangesBase(planned, content)) {
    ASSIGN_OR_RETURN(copy, ChangeBase(planned, file, content.staged));
  } else {
    const bool is_streamed = content.base.length + content.staged.length < file.size;
    // A file that has moved and grown must not need the quota for both paths. The trash has a limit
    // too, so an early deletion of the base could leave the file at neither path.
    FileCopier::QuotaFallback move_base;
    if (IsBaseDeleted(plan, planned) && IsWholeBase(planned, content) &&
        !FindSymlinkTarget(*destination_tree_.FindFile(planned.base_path))) {
      move_base = [&]() -> absl::StatusOr<FileInfo> {
        {
          const MutexLock lock(mutex_);
          if (!moved_base_paths_.insert(planned.base_path).second) {
            return WithReason(absl::AbortedError("another file has taken " + planned.base_path),
                              ErrorReason::kFileChanged);
          }
        }
        return ChangeBase(planned, file, content.staged);
      };
    }
    ASSIGN_OR_RETURN(copy,
                     copier_.PublishCopy(file, planned.path, GetLocation(planned.path),
                                         FindOriginalFile(planned.path), content, move_base,
                                         is_streamed ? MakeTransferOptions() : TransferOptions()));
  }
  if (copy.retain_until_unix_ms >= file.retain_until_unix_ms) return absl::OkStatus();
  return client_
      .UpdateFile(FileReference::FromId(copy.file_id),
                  {.retain_until_unix_ms = file.retain_until_unix_ms})
      .Get()
      .status();
}

absl::StatusOr<FileInfo> MirrorExecutor::ChangeBase(const PlannedFile& planned,
                                                    const FileInfo& file,
                                                    const ContentPart& staged) {
  FileInfo base = *destination_tree_.FindFile(planned.base_path);
  RETURN_IF_ERROR(CheckVersion(planned.base_path, base));
  if (planned.only_locks) return base;
  const FileLocation location = GetLocation(planned.base_path);
  const FileLocation final_location = GetLocation(planned.path);
  // A rename comes last, so that a kill leaves a file which the next plan recognizes as its own.
  ASSIGN_OR_RETURN(FileInfo copy, copier_.UpdateCopy(file, location, final_location, base, staged));
  if (planned.base_path == planned.path) return copy;
  const std::optional<FileInfo> replaced = FindOriginalFile(planned.path);
  RenameOptions options = {.expected_destination_id = 0};
  if (replaced) {
    RETURN_IF_ERROR(CheckVersion(planned.path, *replaced));
    options = {/*overwrite=*/true, replaced->file_id, replaced->version};
  }
  RETURN_IF_ERROR(client_
                      .Rename(MakeRelativePath(location.directory_id, location.name),
                              MakeRelativePath(final_location.directory_id, final_location.name),
                              options)
                      .Get());
  return copy;
}

TransferOptions MirrorExecutor::MakeTransferOptions() const {
  TransferOptions options = {.stop_token = options_.stop_token};
  if (options_.make_file_options) {
    options.report_progress = options_.make_file_options().report_progress;
  }
  return options;
}

std::optional<FileInfo> MirrorExecutor::FindOriginalFile(const std::string& path) const {
  std::optional<FileInfo> file = destination_tree_.FindFile(path);
  // A directory was among MirrorPlan::blocking_paths.
  return file && !file->is_directory ? file : std::nullopt;
}

absl::Status MirrorExecutor::VisitRenames(const std::deque<PlannedRename>& renames,
                                          RenameFunction visit_rename) {
  if (renames.empty()) return absl::OkStatus();
  ParallelJobs jobs(/*thread_count=*/1, options_.report_error);
  for (const PlannedRename& rename : renames) {
    RETURN_IF_ERROR(jobs.AddJob(
        [&] { return RunJob(rename.path, [&] { return (this->*visit_rename)(rename); }); }));
  }
  return FinishJobs(jobs);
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
  if (HasFailed(path)) return absl::OkStatus();
  absl::Status status = state_store_.CheckRecentlyCurrent();
  if (status.ok()) status = job();
  if (status.ok()) return status;
  // After a timeout, the check would take another one.
  if (!IsRetryable(status)) {
    absl::Status state_status = state_store_.CheckRecentlyCurrent();
    // The caller learns the cause from the StateStore.
    if (absl::IsAborted(state_status)) return MakeStoppedError();
    // The destination is unreachable, which ends the run.
    if (IsRetryable(state_status)) return state_status;
  }
  status = AddContext(status, AppendPathComponent(destination_.path, path));
  const MutexLock lock(mutex_);
  failed_paths_.insert(path);
  if (!IsInterference(status)) return status;
  interference_.Update(WithReason(absl::AbortedError(status.message()), ErrorReason::kFileChanged));
  return absl::OkStatus();
}

bool MirrorExecutor::HasFailed(std::string path) {
  const MutexLock lock(mutex_);
  for (; !failed_paths_.empty() && !path.empty(); path = GetParentPath(path)) {
    if (failed_paths_.contains(path)) return true;
  }
  return false;
}

absl::Status MirrorExecutor::FinishJobs(ParallelJobs& jobs) {
  failure_.Update(jobs.Finish());
  return jobs.GetStoppingError();
}

}  // namespace rackfs::mirror
