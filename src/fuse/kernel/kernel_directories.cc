#include "fuse/kernel/kernel_directories.h"

#include <algorithm>
#include <future>
#include <set>
#include <thread>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

namespace rackfs {
namespace {

// Even after the deadline, a lookup that no lock delays gets the time to complete.
constexpr Duration kMinLookupTimeout = 100ms;
constexpr Duration kLookupPollInterval = 2ms;
// Ends the wait of a rename for a lookup that needs its locks. Load alone must not reach it.
constexpr Duration kOwnRevocationTimeout = 10s;
constexpr Duration kRevocationRetryDelay = 100ms;
// Covers the time that a thread needs to apply a reply.
constexpr Duration kMoveRecordLifetime = 5s;

}  // namespace

std::shared_ptr<void> KernelDirectories::BeginOwnChange() {
  ++own_change_count_;
  return {nullptr, [this](void* /*unused*/) { --own_change_count_; }};
}

bool KernelDirectories::MoveNode(const NodeTable::Node& node, std::span<const FileInfo> path,
                                 TimePoint deadline) {
  std::vector<uint64_t> ancestor_ids = {NodeTable::kRootNodeId};
  const absl::Cleanup release_ancestors = [&] {
    for (const uint64_t node_id : ancestor_ids) {
      if (nodes_.ForgetLookups(node_id, 1)) sizes_.ForgetNode(node_id);
    }
  };
  for (const FileInfo& ancestor : path.first(path.size() - 1)) {
    ancestor_ids.push_back(nodes_.AddLookup(ancestor.file_id, {ancestor_ids.back(), ancestor.name},
                                            /*is_directory=*/true));
    sizes_.OfferAttributes(ancestor_ids.back(), ancestor, /*is_unconditional=*/false);
  }
  const NodeTable::Link destination(ancestor_ids.back(), path.back().name);
  const std::string old_path = GetDentryPath(node.node_id);
  const std::string new_path = GetDentryPath(destination.first) + "/" + destination.second;
  const auto complete_lookup = [&](const std::string& lookup_path) {
    return !absl::IsDeadlineExceeded(LookUpPath(lookup_path, node, old_path, deadline));
  };
  // Waits for a lookup of the old name that has its reply, and would move the dentry back.
  if (complete_lookup(old_path)) {
    nodes_.DetachLink(destination);
    // Waits for a rename that has found the node under the old name, and must not find it again.
    if (complete_lookup(new_path) && nodes_.MoveNode(node.node_id, node.link, destination)) {
      RecordMove(node.node_id, node.link);
      if (LookUpPath(new_path, node, old_path, deadline).ok()) return true;
      nodes_.RestoreLink(node.node_id, node.link);
    }
  }
  return !nodes_.FindNode(node.node_id);
}

void KernelDirectories::RetireNode(uint64_t node_id, NodeTable::State state, TimePoint deadline,
                                   TimePoint revocation_deadline) {
  std::set<uint64_t> retired_ids;
  std::vector<uint64_t> subtree_ids;
  // A lookup can add a tracked directory until its parent is retired.
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    subtree_ids = nodes_.ListSubtree(node_id);
    for (const uint64_t id : subtree_ids) {
      if (!nodes_.SetState(id, id == node_id ? state : NodeTable::State::kRevoked)) continue;
      retired_ids.insert(id);
      has_changed = true;
    }
  }
  for (const uint64_t id : subtree_ids) {
    const auto node = nodes_.FindNode(id);
    if (!node) continue;
    // getcwd() does not check the ancestors.
    if (retired_ids.contains(id) && node->may_be_current_directory) UnlinkDentry(*node, deadline);
    if (id != node_id || state != NodeTable::State::kRevoked) continue;
    RevokeInode(*node, revocation_deadline);
  }
}

void KernelDirectories::RevokeInode(const NodeTable::Node& node, TimePoint deadline) {
  const std::string path = KernelProbe::GetNodePath(node.node_id);
  while (!LookUpPath(path, node, GetDentryPath(node.node_id), deadline).ok() &&
         !probe_.IsMountReachable() && deadline == kNoDeadline && !is_cancelled_ &&
         nodes_.FindNode(node.node_id)) {
    std::this_thread::sleep_for(kRevocationRetryDelay);
  }
}

void KernelDirectories::RevokeOtherNodes(uint64_t node_id) {
  const auto node = nodes_.FindNode(node_id);
  if (!node) return;
  for (const NodeTable::Node& other : nodes_.ListDirectoryNodes(node->file_id)) {
    if (other.node_id == node_id) continue;
    const TimePoint now = TimePoint::clock::now();
    RetireNode(other.node_id, NodeTable::State::kRevoked, now,
               probe_.IsDirectoryCached() ? now + kOwnRevocationTimeout : now);
  }
}

void KernelDirectories::RecordMove(uint64_t node_id, const NodeTable::Link& former_link) {
  const auto node = nodes_.FindNode(node_id);
  if (!node || !node->may_be_current_directory) return;
  const TimePoint now = TimePoint::clock::now();
  const MutexLock lock(mutex_);
  std::erase_if(moves_, [&](const auto& entry) {
    return entry.second.expiry_time <= now ||
           (entry.first == former_link && entry.second.node_id == node_id);
  });
  moves_.emplace(former_link, Move{node_id, now + kMoveRecordLifetime});
}

void KernelDirectories::RelinkMovedDirectory(const NodeTable::Link& link) {
  const MutexLock lock(mutex_);
  for (auto [entry, end] = moves_.equal_range(link); entry != end; ++entry) {
    const auto node = nodes_.FindNode(entry->second.node_id);
    if (TimePoint::clock::now() < entry->second.expiry_time && node && node->link != link) {
      StartRelinking(node->node_id);
    }
  }
}

void KernelDirectories::StartRelinking(uint64_t node_id) {
  const auto node = nodes_.FindNode(node_id);
  if (!node || node->state != NodeTable::State::kTracked || !nodes_.GetPath(node_id).ok()) return;
  if (const auto [entry, is_new] = repetitions_by_node_.try_emplace(node_id); !is_new) {
    entry->second = true;
    return;
  }
  const std::string path = GetDentryPath(node_id);
  probe_.StartProbe(path, ProbeCall::kLookUp, [=, this](const absl::StatusOr<uint64_t>& /*size*/) {
    const MutexLock lock(mutex_);
    if (repetitions_by_node_.extract(node_id).mapped() || GetDentryPath(node_id) != path) {
      StartRelinking(node_id);
    }
  });
}

std::string KernelDirectories::GetDentryPath(uint64_t node_id) const {
  std::string path;
  for (const NodeTable::Node& node : nodes_.ListAncestry(node_id)) {
    if (node.node_id != NodeTable::kRootNodeId) path.insert(0, "/" + node.link.second);
  }
  return path;
}

void KernelDirectories::UnlinkDentry(const NodeTable::Node& node, TimePoint deadline) {
  const std::string path = GetDentryPath(node.node_id);
  // Another lookup can detach an ancestor before the probe has passed it.
  for (bool is_complete = false; !is_complete;) {
    for (const NodeTable::Node& ancestor : nodes_.ListAncestry(node.link.first)) {
      nodes_.MoveNode(ancestor.node_id, ancestor.link, ancestor.link);
    }
    nodes_.DetachLink(node.link, node.node_id);
    LookUpPath(path, node, path, deadline).IgnoreError();
    is_complete = nodes_.GetPath(node.link.first).ok() || !nodes_.FindNode(node.node_id) ||
                  TimePoint::clock::now() >= deadline;
  }
}

absl::Status KernelDirectories::LookUpPath(const std::string& path, const NodeTable::Node& node,
                                           const std::string& dentry_path, TimePoint deadline) {
  deadline = std::max(deadline, TimePoint::clock::now() + kMinLookupTimeout);
  const auto promise = std::make_shared<std::promise<absl::Status>>();
  std::future<absl::Status> result = promise->get_future();
  probe_.StartProbe(path, ProbeCall::kLookUp, [promise](const absl::StatusOr<uint64_t>& size) {
    promise->set_value(size.status());
  });
  bool is_unlinking = false;
  while (result.wait_for(kLookupPollInterval) == std::future_status::timeout) {
    if (TimePoint::clock::now() >= deadline || is_cancelled_ || !nodes_.FindNode(node.node_id)) {
      return absl::DeadlineExceededError("the lookup is still pending: " + path);
    }
    // The holder of the lock can wait for another mount that waits for this one. Unlinking needs no
    // lock, and makes the kernel forget a directory that is not in use.
    if (own_change_count_ > 0 && !std::exchange(is_unlinking, true)) {
      nodes_.DetachLink(node.link, node.node_id);
      probe_.StartLookup(dentry_path);
    }
  }
  return result.get();
}

}  // namespace rackfs
