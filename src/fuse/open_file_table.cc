#include "fuse/open_file_table.h"

#include <algorithm>
#include <cerrno>
#include <thread>
#include <utility>

#include <spdlog/spdlog.h>

#include "fuse/chunk_shortage_check.h"

namespace rackfs {
namespace {

constexpr Duration kWriteBackInterval = 1s;
// The leader waits 600 ms longer than a delegation is valid.
constexpr Duration kExpiryCheckInterval = 100ms;
constexpr Duration kBlockedPageTimeout = 20ms;
constexpr Duration kInodePollInterval = 1ms;
// Each worker waits for one commit at a time.
constexpr size_t kMaxWorkerCount = 128;

}  // namespace

void OpenFileTable::Start(fuse_session* session) {
  session_ = session;
  tasks_.StartTask([this] { RunWriteBack(); });
  tasks_.StartTask([this] { RunExpiryChecks(); });
}

void OpenFileTable::OpenFile(uint64_t file_id, uint64_t node_id, OpenCallback callback) {
  if (auto file = AddDescriptor(file_id, node_id, nullptr)) {
    callback(std::move(file));
    return;
  }
  const auto on_recall = [weak_table = weak_from_this(), file_id] {
    if (const auto table = weak_table.lock()) table->ReceiveRecall(file_id);
  };
  replies_.AddCallback(client_.AcquireDelegation(file_id, on_recall),
                       [=, this, callback = std::move(callback)](
                           absl::StatusOr<std::shared_ptr<ReadDelegation>> delegation) {
                         if (!delegation.ok()) {
                           callback(delegation.status());
                           return;
                         }
                         auto file = AddDescriptor(file_id, node_id, *std::move(delegation));
                         // A recall can precede the result.
                         if (!file->delegation->GetCurrentState()) ReceiveRecall(file_id);
                         callback(std::move(file));
                       });
}

std::shared_ptr<SharedFile> OpenFileTable::AddDescriptor(
    uint64_t file_id, uint64_t node_id, std::shared_ptr<ReadDelegation> delegation) {
  const MutexLock lock(mutex_);
  if (!files_.contains(file_id)) {
    if (delegation == nullptr) return nullptr;
    FileReference reference = FileReference::FromId(file_id);
    reference.allows_deleted = true;
    files_[file_id].file = std::make_shared<SharedFile>(client_, reference, std::move(delegation),
                                                        sizes_, write_budget_);
    files_[file_id].group_index = next_group_index_;
    write_back_groups_[next_group_index_].file_ids.insert(file_id);
    next_group_index_ = (next_group_index_ + 1) % kWriteBackGroupCount;
  }
  Entry& entry = files_[file_id];
  ++entry.descriptor_count;
  sizes_.AddDescriptor(file_id, node_id, entry.file->delegation);
  sizes_.ObserveState(file_id, entry.file->delegation->GetLatestState());
  return entry.file;
}

void OpenFileTable::CloseFile(uint64_t file_id, uint64_t node_id) {
  const MutexLock lock(mutex_);
  sizes_.RemoveDescriptor(file_id, node_id);
  Entry& entry = files_[file_id];
  if (--entry.descriptor_count > 0) return;
  write_back_groups_[entry.group_index].file_ids.erase(file_id);
  files_.erase(file_id);
}

std::shared_ptr<SharedFile> OpenFileTable::FindFile(uint64_t file_id) {
  const MutexLock lock(mutex_);
  const auto entry = files_.find(file_id);
  return entry == files_.end() ? nullptr : entry->second.file;
}

bool OpenFileTable::IsEmpty() {
  const MutexLock lock(mutex_);
  return files_.empty();
}

std::vector<std::shared_ptr<SharedFile>> OpenFileTable::ListFiles() {
  const MutexLock lock(mutex_);
  std::vector<std::shared_ptr<SharedFile>> files;
  files.reserve(files_.size());
  for (const auto& [file_id, entry] : files_) files.push_back(entry.file);
  return files;
}

absl::Status OpenFileTable::DropPages(const SharedFile& file, uint64_t skipped_node_id,
                                      absl::FunctionRef<bool()> ends_wait) {
  if (!file.has_cached_pages) return absl::OkStatus();
  absl::Status status;
  for (const uint64_t node_id : sizes_.ListOpenNodes(file.file_id)) {
    if (node_id == skipped_node_id) continue;
    const absl::Status node_status = pages_.DropPages(node_id, ends_wait);
    // The next open() drops the pages of a node that has been closed meanwhile.
    if (std::ranges::count(sizes_.ListOpenNodes(file.file_id), node_id) > 0) {
      status.Update(node_status);
    }
  }
  return status;
}

absl::Status OpenFileTable::CloseAll() {
  std::vector<std::shared_ptr<SharedFile>> files = ListFiles();
  std::erase_if(files, [](const auto& file) { return !file->writes.MayHaveRuns(); });
  std::vector<absl::Status> results(files.size());
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> workers(std::min(files.size(), kMaxWorkerCount));
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      for (size_t index = next_index++; index < files.size(); index = next_index++) {
        results[index] = files[index]->writes.Flush(files[index]->writes.GetFailureCount());
      }
    });
  }
  workers.clear();
  absl::Status status;
  for (const absl::Status& result : results) status.Update(result);
  const MutexLock lock(mutex_);
  write_back_queue_.clear();
  files_.clear();
  return status;
}

void OpenFileTable::ReceiveRecall(uint64_t file_id) {
  const MutexLock lock(mutex_);
  const auto entry = files_.find(file_id);
  if (entry == files_.end() || entry->second.file->recall_count++ > 0) return;
  tasks_.StartTask([this, file = entry->second.file] {
    for (uint64_t count = file->recall_count; count > 0; count = (file->recall_count -= count)) {
      AnswerRecall(*file);
    }
  });
}

void OpenFileTable::AnswerRecall(SharedFile& file) {
  const ContentState state = file.delegation->GetLatestState();
  sizes_.ObserveState(file.file_id, state);
  // A negative offset invalidates only the attributes, which waits for no request. The inode is
  // missing until the kernel has completed a create.
  for (bool is_inode_missing = true; is_inode_missing;) {
    is_inode_missing = false;
    for (const uint64_t node_id : sizes_.ListOpenNodes(file.file_id)) {
      is_inode_missing |=
          fuse_lowlevel_notify_inval_inode(session_, node_id, /*off=*/-1, /*len=*/0) == -ENOENT;
    }
    if (is_inode_missing && !tasks_.Sleep(kInodePollInterval)) return;
  }
  // The first page can wait for a write, and that for another mount, whose recall waits likewise.
  const TimePoint end_time = TimePoint::clock::now() + kBlockedPageTimeout;
  absl::Status status = DropPages(file, /*skipped_node_id=*/0, [&] {
    return file.write_through.IsBlockingFirstPage() && TimePoint::clock::now() >= end_time;
  });
  if (status.ok() || absl::IsDeadlineExceeded(status)) status = sizes_.Synchronize(file.file_id);
  if (status.ok()) {
    file.delegation->ConfirmVersion(state.version);
  } else if (!absl::IsCancelled(status)) {
    spdlog::error("recall failed: file_id={} error={}", file.file_id, status.ToString());
  }
}

void OpenFileTable::RunExpiryChecks() {
  while (tasks_.Sleep(kExpiryCheckInterval)) {
    for (const auto& file : ListFiles()) {
      sizes_.CheckDelegation(file->file_id);
      if (file->delegation->IsConfirmationCurrent() || !file->has_new_pages.exchange(false))
        continue;
      for (const uint64_t node_id : sizes_.ListOpenNodes(file->file_id)) {
        pages_.StartDroppingPages(node_id);
      }
    }
  }
}

void OpenFileTable::RunWriteBack() {
  constexpr Duration kTurnInterval = kWriteBackInterval / kWriteBackGroupCount;
  ChunkShortageCheck shortage_check(client_);
  TimePoint turn_time = TimePoint::clock::now() + kWriteBackInterval;
  for (size_t index = 0; tasks_.Sleep(turn_time - TimePoint::clock::now());
       index = (index + 1) % kWriteBackGroupCount) {
    // After a stop of the process, each group has one turn at once.
    turn_time = std::max(turn_time, TimePoint::clock::now() - kWriteBackInterval) + kTurnInterval;
    const MutexLock lock(mutex_);
    StartWriteBack(write_back_groups_[index]);
    // A run keeps an open chunk, which is charged to the team. Ended runs need one for each worker.
    ends_all_runs_ = written_file_count_ > kMaxWorkerCount ||
                     (written_file_count_ > 1 && shortage_check.HasShortage());
  }
}

void OpenFileTable::StartWriteBack(WriteBackGroup& group) {
  written_file_count_ -= std::exchange(group.written_file_count, 0);
  for (const uint64_t file_id : group.file_ids) {
    const std::shared_ptr<SharedFile>& file = files_.at(file_id).file;
    if (!file->writes.MayHaveRuns()) continue;
    ++group.written_file_count;
    if (file->has_write_back.exchange(true)) continue;
    write_back_queue_.push_back(file);
    if (write_back_worker_count_ == kMaxWorkerCount) continue;
    ++write_back_worker_count_;
    tasks_.StartTask([this] { RunWriteBackWorker(); });
  }
  written_file_count_ += group.written_file_count;
}

void OpenFileTable::RunWriteBackWorker() {
  MutexLock lock(mutex_);
  while (!write_back_queue_.empty() && !tasks_.IsStopping()) {
    const std::shared_ptr<SharedFile> file = std::move(write_back_queue_.front());
    write_back_queue_.pop_front();
    const bool ends_all_runs = ends_all_runs_;
    lock.unlock();
    file->writes.WriteBack(ends_all_runs);
    file->has_write_back = false;
    lock.lock();
  }
  --write_back_worker_count_;
}

}  // namespace rackfs
