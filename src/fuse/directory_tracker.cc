#include "fuse/directory_tracker.h"

#include <algorithm>
#include <deque>
#include <utility>

#include <spdlog/spdlog.h>

#include "common/status.h"
#include "fuse/kernel/caller_inspection.h"

namespace rackfs {
namespace {

// The leader waits longer than this for a confirmation.
constexpr Duration kMoveTimeout = 1s;
constexpr Duration kMoveRetryDelay = 1ms;
constexpr Duration kQueryRetryDelay = 1s;
// Covers the calls that resolved ".." before a late move.
constexpr Duration kFenceDuration = 1s;
// Keeps the applied version within the history of the masters.
constexpr Duration kMaintenanceInterval = 10s;
constexpr size_t kMaxPendingQueryCount = 64;

bool IsAtPath(const NodeTable::Node& node, std::span<const FileInfo> path, uint64_t root_file_id) {
  return !path.empty() && node.link.second == path.back().name &&
         node.parent_file_id == (path.size() == 1 ? root_file_id : path[path.size() - 2].file_id);
}

}  // namespace

absl::Status DirectoryTracker::Start(dev_t device) {
  device_ = device;
  ASSIGN_OR_RETURN(const DirectoryChanges changes,
                   client_.ListDirectoryChanges(GetRootId(), 0).Get());
  applied_version_ = changes.version;
  RETURN_IF_ERROR(AcquireDelegation());
  tasks_.StartTask([this] { RunMaintenance(); });
  return absl::OkStatus();
}

void DirectoryTracker::Stop() {
  const MutexLock lock(mutex_);
  delegation_.reset();
}

absl::Status DirectoryTracker::AcquireDelegation() {
  const auto on_recall = [weak_tracker = weak_from_this()] {
    if (const auto tracker = weak_tracker.lock()) tracker->RequestUpdate();
  };
  ASSIGN_OR_RETURN(auto delegation,
                   tasks_.WaitForResult(client_.AcquireDelegation(GetRootId(), on_recall)));
  const MutexLock lock(mutex_);
  delegation_ = std::move(delegation);
  return absl::OkStatus();
}

bool DirectoryTracker::HasExpired() {
  const MutexLock lock(mutex_);
  return HasExpiredLocked();
}

bool DirectoryTracker::HasExpiredLocked() const {
  return delegation_ && !delegation_->IsConfirmationCurrent();
}

void DirectoryTracker::RunMaintenance() {
  for (RequestUpdate(); tasks_.Sleep(kMaintenanceInterval); RequestUpdate()) {
    has_probe_directory_ = false;
    // A delegation ends permanently if its holder loses access.
    if (HasExpired()) AcquireDelegation().IgnoreError();
  }
}

std::shared_ptr<const DirectoryTracker::ChangeBatch> DirectoryTracker::WatchChanges() {
  const MutexLock lock(mutex_);
  return last_batch_;
}

void DirectoryTracker::CacheProbeDirectory() {
  if (probe_.IsDirectoryCached() || has_probe_directory_.exchange(true)) return;
  caching_start_time_ = TimePoint::clock::now();
  probe_.StartProbe(
      std::string("/") + kProbeDirectoryName, ProbeCall::kLookUp,
      [this](const absl::StatusOr<uint64_t>& /*size*/) { caching_start_time_ = TimePoint::min(); });
}

bool DirectoryTracker::IsCachingProbeDirectory(Duration max_age) const {
  return caching_start_time_.load() > TimePoint::clock::now() - max_age;
}

bool DirectoryTracker::HasChanged(const ChangeBatch& watch, uint64_t directory_id) {
  const MutexLock lock(mutex_);
  if (delegation_) CacheProbeDirectory();
  for (const ChangeBatch* batch = &watch; batch != nullptr; batch = batch->next.get()) {
    if (batch->changes.is_incomplete ||
        std::ranges::count(batch->changes.directory_ids, directory_id) > 0) {
      return true;
    }
  }
  return false;
}

void DirectoryTracker::RequestFullCheck() {
  needs_full_check_ = true;
  RequestUpdate();
}

void DirectoryTracker::RequestUpdate() {
  const MutexLock lock(mutex_);
  if (!delegation_ || update_count_++ > 0) return;
  tasks_.StartTask([this] {
    for (uint64_t count = update_count_; count > 0; count = (update_count_ -= count)) {
      while (!ApplyChanges().ok()) {
        if (!tasks_.Sleep(kQueryRetryDelay)) return;
      }
    }
  });
}

absl::Status DirectoryTracker::ReplacePurgedRoot() {
  ASSIGN_OR_RETURN(const std::string path, nodes_.GetPath(NodeTable::kRootNodeId));
  ASSIGN_OR_RETURN(const FileInfo root, tasks_.WaitForResult(client_.GetFileInfo(path)));
  if (!root.is_directory) return absl::FailedPreconditionError("not a directory: " + path);
  nodes_.SetRootFileId(root.file_id);
  needs_full_check_ = true;
  return AcquireDelegation();
}

absl::Status DirectoryTracker::ApplyChanges() {
  absl::StatusOr<DirectoryChanges> listing =
      tasks_.WaitForResult(client_.ListDirectoryChanges(GetRootId(), applied_version_));
  if (absl::IsNotFound(listing.status())) RETURN_IF_ERROR(ReplacePurgedRoot());
  ASSIGN_OR_RETURN(DirectoryChanges changes, std::move(listing));
  const bool is_full_check = needs_full_check_.exchange(false);
  const uint64_t rollback_count = count_rollbacks_();
  changes.is_incomplete |= is_full_check || rollback_count != applied_rollback_count_;
  std::set<uint64_t> file_ids;
  if (changes.is_incomplete || !changes.directory_ids.empty()) {
    const MutexLock lock(mutex_);
    file_ids = GetChangedIds(changes);
    *last_batch_ = {changes, std::make_shared<ChangeBatch>()};
    last_batch_ = std::shared_ptr(last_batch_->next);
  }
  TimePoint deadline = kNoDeadline;
  // A directory can move again, by this mount too, so each correction is followed by another query.
  while (!file_ids.empty()) {
    absl::StatusOr<std::vector<Mismatch>> mismatches = FindMismatches(std::exchange(file_ids, {}));
    if (!mismatches.ok() && is_full_check) needs_full_check_ = true;
    RETURN_IF_ERROR(mismatches.status());
    deadline = std::min(deadline, TimePoint::clock::now() + kMoveTimeout);
    bool has_failed = false;
    ReplacePendingFence(BuildFence(*mismatches));
    for (Mismatch& mismatch : *mismatches) {
      has_failed |= !CorrectMismatch(mismatch, deadline);
      file_ids.insert(mismatch.nodes.front().file_id);
    }
    ReplacePendingFence({});
    if (has_failed) tasks_.Sleep(kMoveRetryDelay);
  }
  applied_version_ = changes.version;
  applied_rollback_count_ = rollback_count;
  const MutexLock lock(mutex_);
  delegation_->ConfirmVersion(changes.version);
  return absl::OkStatus();
}

bool DirectoryTracker::CorrectMismatch(Mismatch& mismatch, TimePoint deadline) {
  using State = NodeTable::State;
  // Every node gets the new parent, but only the last one keeps its name, and so getcwd().
  const auto get_priority = [&](const NodeTable::Node& node) {
    const bool is_entered = std::ranges::any_of(nodes_.ListSubtree(node.node_id), [&](uint64_t id) {
      return nodes_.FindNode(id).value_or(NodeTable::Node()).may_be_current_directory;
    });
    return std::pair(is_entered, node.node_id);
  };
  std::iter_swap(std::ranges::max_element(mismatch.nodes, {}, get_priority),
                 mismatch.nodes.rbegin());
  for (const NodeTable::Node& node : mismatch.nodes) {
    if (!mismatch.path.empty()) {
      const bool is_last = &node == &mismatch.nodes.back();
      if (!is_last && IsAtPath(node, mismatch.path, GetRootId())) continue;
      if (kernel_.MoveNode(node, mismatch.path, deadline)) continue;
      if (TimePoint::clock::now() < deadline) return false;
      spdlog::warn("revoking a directory that the kernel has not moved: file_id={}", node.file_id);
    }
    // No confirmation may precede the revocation. If that is late, the delegation expires.
    kernel_.RetireNode(node.node_id, mismatch.is_removed ? State::kRemoved : State::kRevoked,
                       deadline, /*revocation_deadline=*/kNoDeadline);
  }
  return true;
}

std::set<uint64_t> DirectoryTracker::GetChangedIds(const DirectoryChanges& changes) const {
  if (changes.is_incomplete || count_rollbacks_() != applied_rollback_count_) {
    return nodes_.ListDirectoryFileIds();
  }
  return {changes.directory_ids.begin(), changes.directory_ids.end()};
}

absl::StatusOr<std::vector<DirectoryTracker::Mismatch>> DirectoryTracker::FindMismatches(
    const std::set<uint64_t>& file_ids) {
  std::vector<Mismatch> mismatches;
  std::deque<std::pair<Mismatch, Future<absl::StatusOr<ListPage>>>> queries;
  for (auto file_id = file_ids.begin(); file_id != file_ids.end() || !queries.empty();) {
    if (file_id != file_ids.end() && queries.size() < kMaxPendingQueryCount) {
      // The nodes are read first, so that a move can detect a later rename by this mount.
      if (auto nodes = nodes_.ListDirectoryNodes(*file_id); !nodes.empty()) {
        queries.emplace_back(Mismatch{std::move(nodes)}, client_.ListPathEntries(*file_id));
      }
      ++file_id;
      continue;
    }
    Mismatch mismatch = std::move(queries.front().first);
    const absl::StatusOr<ListPage> path = tasks_.WaitForResult(std::move(queries.front().second));
    queries.pop_front();
    mismatch.is_removed = absl::IsNotFound(path.status());
    if (path.ok()) {
      const auto root = std::ranges::find(path->entries, GetRootId(), &FileInfo::file_id);
      if (root != path->entries.end()) mismatch.path.assign(root + 1, path->entries.end());
    } else if (!mismatch.is_removed && !absl::IsPermissionDenied(path.status())) {
      return path.status();
    }
    const auto is_at_path = [&](const auto& node) {
      return IsAtPath(node, mismatch.path, GetRootId());
    };
    if (!std::ranges::all_of(mismatch.nodes, is_at_path)) mismatches.push_back(std::move(mismatch));
  }
  // A directory moves after its new ancestors, and before the removal of its old ones.
  std::ranges::sort(mismatches, {}, [](const Mismatch& mismatch) {
    return std::pair(mismatch.path.empty(), mismatch.path.size());
  });
  return mismatches;
}

absl::Status DirectoryTracker::CheckNode(uint64_t node_id, pid_t thread_id) {
  // The queries can outlast a fence.
  const TimePoint start_time = TimePoint::clock::now();
  if (HasExpired() && nodes_.HasSubdirectory(node_id)) {
    ASSIGN_OR_RETURN(const DirectoryChanges changes,
                     WaitForResult(client_.ListDirectoryChanges(GetRootId(), applied_version_)));
    const BlockingLock lock(expiry_check_mutex_);
    if (HasExpired()) {
      ASSIGN_OR_RETURN(const auto mismatches, FindMismatches(GetChangedIds(changes)));
      const Fence fence = BuildFence(mismatches);
      const MutexLock fence_lock(mutex_);
      ActivateFence(fence);
    }
  }
  if (nodes_.GetState(node_id) == NodeTable::State::kRevoked ||
      IsFenced(node_id, thread_id, start_time)) {
    return WithReason(absl::AbortedError("another client has moved a directory"),
                      ErrorReason::kFileChanged);
  }
  return absl::OkStatus();
}

bool DirectoryTracker::IsFenced(uint64_t node_id, pid_t thread_id, TimePoint start_time) {
  MutexLock lock(mutex_);
  ActivateFence(pending_fence_);
  if (!active_fence_.ancestor_node_ids.contains(node_id) || start_time >= fence_end_time_) {
    return false;
  }
  std::set<uint64_t> file_ids = active_fence_.moved_file_ids;
  lock.unlock();
  // Any other path looks up the moved directory by name before it can leave it.
  return MayHoldDirectory(thread_id, device_, std::move(file_ids));
}

DirectoryTracker::Fence DirectoryTracker::BuildFence(std::span<const Mismatch> mismatches) const {
  Fence fence;
  for (const Mismatch& mismatch : mismatches) {
    std::set<uint64_t> ancestor_ids = ListFormerAncestors(mismatch);
    if (ancestor_ids.empty()) continue;
    fence.ancestor_node_ids.merge(ancestor_ids);
    for (const NodeTable::Node& node : mismatch.nodes) {
      for (const uint64_t id : nodes_.ListSubtree(node.node_id)) {
        if (const auto directory = nodes_.FindNode(id)) {
          fence.moved_file_ids.insert(directory->file_id);
        }
      }
    }
  }
  return fence;
}

void DirectoryTracker::ActivateFence(const Fence& fence) {
  if (fence.ancestor_node_ids.empty() || !HasExpiredLocked()) return;
  const TimePoint now = TimePoint::clock::now();
  if (now >= fence_end_time_) active_fence_ = {};
  active_fence_.ancestor_node_ids.insert(fence.ancestor_node_ids.begin(),
                                         fence.ancestor_node_ids.end());
  active_fence_.moved_file_ids.insert(fence.moved_file_ids.begin(), fence.moved_file_ids.end());
  fence_end_time_ = now + kFenceDuration;
}

void DirectoryTracker::ReplacePendingFence(Fence fence) {
  const MutexLock lock(mutex_);
  ActivateFence(std::exchange(pending_fence_, std::move(fence)));
}

std::set<uint64_t> DirectoryTracker::ListFormerAncestors(const Mismatch& mismatch) const {
  std::set<uint64_t> node_ids;
  // As on a local file system, a removed directory keeps its parent.
  if (mismatch.is_removed) return node_ids;
  const std::vector<FileInfo>& path = mismatch.path;
  for (const NodeTable::Node& node : mismatch.nodes) {
    const std::vector<NodeTable::Node> ancestry = nodes_.ListAncestry(node.node_id);
    for (size_t distance = 1; distance < ancestry.size(); ++distance) {
      const uint64_t expected_id =
          distance < path.size() ? path[path.size() - 1 - distance].file_id : GetRootId();
      if (distance > path.size() || ancestry[distance].file_id != expected_id) {
        node_ids.insert(ancestry[distance].node_id);
      }
    }
  }
  return node_ids;
}

}  // namespace rackfs
