#include "fuse/node_table.h"

#include <algorithm>
#include <ranges>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

template <typename Index>
auto GetEntries(const Index& index, uint64_t key) {
  return std::ranges::subrange(index.lower_bound({key, 0}), index.lower_bound({key + 1, 0}));
}

}  // namespace

NodeTable::NodeTable(std::string root_path, uint64_t root_file_id)
    : root_path_(std::move(root_path)),
      nodes_({{kRootNodeId,
               {.node_id = kRootNodeId, .file_id = root_file_id, .parent_file_id = root_file_id}},
              {kProbeNodeId, {.node_id = kProbeNodeId, .file_id = ~uint64_t{0}}}}) {}

void NodeTable::SetRootFileId(uint64_t file_id) {
  const MutexLock lock(mutex_);
  Node& root = nodes_.at(kRootNodeId);
  root.file_id = root.parent_file_id = file_id;
}

uint64_t NodeTable::GetFileId(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  return nodes_.at(node_id).file_id;
}

NodeTable::State NodeTable::GetState(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  return nodes_.at(node_id).state;
}

std::optional<NodeTable::Node> NodeTable::FindNode(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? std::nullopt : std::optional(node->second);
}

absl::StatusOr<std::string> NodeTable::GetPath(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  std::string path;
  for (size_t depth = 0; node_id != kRootNodeId; ++depth) {
    const auto node = nodes_.find(node_id);
    const auto entry =
        node == nodes_.end() ? attached_ids_.end() : attached_ids_.find(node->second.link);
    if (entry == attached_ids_.end() || entry->second != node_id || depth > kMaxPathDepth) {
      return absl::NotFoundError("directory was removed");
    }
    path.insert(0, "/" + node->second.link.second);
    node_id = node->second.link.first;
  }
  return root_path_ + path;
}

absl::StatusOr<std::string> NodeTable::GetPath(const Link& link) const {
  ASSIGN_OR_RETURN(const std::string parent_path, GetPath(link.first));
  return parent_path + "/" + link.second;
}

std::vector<NodeTable::Node> NodeTable::ListAncestry(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  std::vector<Node> ancestry;
  for (auto node = nodes_.find(node_id); node != nodes_.end() && ancestry.size() < nodes_.size();
       node = nodes_.find(node->second.link.first)) {
    ancestry.push_back(node->second);
  }
  return ancestry;
}

std::vector<uint64_t> NodeTable::ListSubtree(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  std::vector<uint64_t> node_ids = {node_id};
  for (size_t index = 0; index < node_ids.size(); ++index) {
    for (const auto& [parent_id, child_id] : GetEntries(directories_by_parent_, node_ids[index])) {
      if (child_id != node_id) node_ids.push_back(child_id);
    }
  }
  std::ranges::reverse(node_ids);
  return node_ids;
}

std::optional<uint64_t> NodeTable::FindDirectoryId(const Link& link) const {
  const MutexLock lock(mutex_);
  const auto entry = attached_ids_.find(link);
  if (entry == attached_ids_.end() || !nodes_.at(entry->second).is_directory) return std::nullopt;
  return nodes_.at(entry->second).file_id;
}

bool NodeTable::HasSubdirectory(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  return !GetEntries(directories_by_parent_, node_id).empty();
}

std::vector<NodeTable::Node> NodeTable::ListDirectoryNodes(uint64_t file_id) const {
  const MutexLock lock(mutex_);
  std::vector<Node> nodes;
  for (const auto& [key, node_id] : GetEntries(directories_by_file_id_, file_id)) {
    if (const Node& node = nodes_.at(node_id); node.state == State::kTracked) nodes.push_back(node);
  }
  return nodes;
}

std::set<uint64_t> NodeTable::ListDirectoryFileIds() const {
  const MutexLock lock(mutex_);
  const auto file_ids = std::views::keys(directories_by_file_id_);
  return {file_ids.begin(), file_ids.end()};
}

uint64_t NodeTable::AddLookup(uint64_t file_id, const Link& link, bool is_directory) {
  const MutexLock lock(mutex_);
  Node* node = FindAttachedNode(link);
  if (node == nullptr || node->file_id != file_id || node->state != State::kTracked) {
    node = &nodes_[++last_node_id_];
    *node = {.node_id = last_node_id_, .file_id = file_id, .is_directory = is_directory};
    AttachNode(*node, link);
    if (is_directory) {
      directories_by_file_id_.emplace(file_id, node->node_id);
      if (nodes_.at(link.first).state != State::kTracked) node->state = State::kRevoked;
    }
  }
  ++node->lookup_count;
  return node->node_id;
}

bool NodeTable::AddLookup(uint64_t node_id) {
  const MutexLock lock(mutex_);
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end()) return false;
  ++node->second.lookup_count;
  return true;
}

uint64_t NodeTable::AddDirectoryLookup(const Link& link) {
  const MutexLock lock(mutex_);
  Node* node = FindAttachedNode(link);
  if (node == nullptr || !node->is_directory) return 0;
  ++node->lookup_count;
  return node->node_id;
}

bool NodeTable::ForgetLookups(uint64_t node_id, uint64_t lookup_count) {
  const MutexLock lock(mutex_);
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end() || node_id == kRootNodeId || node_id == kProbeNodeId) return false;
  node->second.lookup_count -= lookup_count;
  if (node->second.lookup_count != 0) return false;
  SetLink(node->second, {});
  directories_by_file_id_.erase({node->second.file_id, node_id});
  nodes_.erase(node);
  return true;
}

bool NodeTable::EnterDirectory(uint64_t node_id) {
  const MutexLock lock(mutex_);
  Node& node = nodes_.at(node_id);
  if (node.state == State::kTracked) node.may_be_current_directory = true;
  return node.may_be_current_directory;
}

bool NodeTable::SetState(uint64_t node_id, State state) {
  const MutexLock lock(mutex_);
  const auto node = nodes_.find(node_id);
  return node != nodes_.end() && node->second.state != State::kRemoved &&
         std::exchange(node->second.state, state) == State::kTracked;
}

uint64_t NodeTable::RemoveLink(const Link& link) {
  const MutexLock lock(mutex_);
  Node* node = FindAttachedNode(link);
  if (node == nullptr) return 0;
  if (node->is_directory) node->state = State::kRemoved;
  // The kernel unlinks the dentry itself, so fchdir() stays possible.
  node->may_be_current_directory = true;
  attached_ids_.erase(link);
  return node->node_id;
}

uint64_t NodeTable::MoveLink(const Link& source, const Link& destination,
                             std::optional<uint64_t> replaced_file_id) {
  const MutexLock lock(mutex_);
  Node* node = FindAttachedNode(source);
  if (node == nullptr) return 0;
  // Any other directory at `destination` has been moved or removed by another client.
  if (Node* replaced = FindAttachedNode(destination); replaced != nullptr &&
                                                      replaced->file_id == replaced_file_id &&
                                                      replaced->file_id != node->file_id) {
    replaced->state = State::kRemoved;
  }
  AttachNode(*node, destination);
  return node->node_id;
}

bool NodeTable::MoveNode(uint64_t node_id, const Link& source, const Link& destination) {
  const MutexLock lock(mutex_);
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end() || node->second.link != source) return false;
  AttachNode(node->second, destination);
  return true;
}

void NodeTable::DetachLink(const Link& link, std::optional<uint64_t> node_id) {
  const MutexLock lock(mutex_);
  const Node* node = FindAttachedNode(link);
  if (node != nullptr && (!node_id || node->node_id == node_id)) attached_ids_.erase(link);
}

void NodeTable::RestoreLink(uint64_t node_id, const Link& link) {
  const MutexLock lock(mutex_);
  if (const auto node = nodes_.find(node_id); node != nodes_.end()) SetLink(node->second, link);
}

NodeTable::Node* NodeTable::FindAttachedNode(const Link& link) {
  const auto entry = attached_ids_.find(link);
  return entry == attached_ids_.end() ? nullptr : &nodes_.at(entry->second);
}

void NodeTable::SetLink(Node& node, const Link& link) {
  if (FindAttachedNode(node.link) == &node) attached_ids_.erase(node.link);
  directories_by_parent_.erase({node.link.first, node.node_id});
  node.link = link;
  const auto parent = nodes_.find(link.first);
  node.parent_file_id = parent == nodes_.end() ? 0 : parent->second.file_id;
  if (node.is_directory && parent != nodes_.end())
    directories_by_parent_.emplace(link.first, node.node_id);
}

void NodeTable::AttachNode(Node& node, const Link& link) {
  SetLink(node, link);
  attached_ids_[link] = node.node_id;
}

}  // namespace rackfs
