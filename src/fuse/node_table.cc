#include "fuse/node_table.h"

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {

NodeTable::NodeTable(std::string root_path, uint64_t root_file_id)
    : root_path_(std::move(root_path)),
      nodes_(
          {{kRootNodeId, {.file_id = root_file_id}}, {kProbeNodeId, {.file_id = ~uint64_t{0}}}}) {}

uint64_t NodeTable::GetFileId(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  return nodes_.at(node_id).file_id;
}

absl::StatusOr<std::string> NodeTable::GetPath(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  std::string path;
  for (size_t depth = 0; node_id != kRootNodeId; ++depth) {
    const auto node = nodes_.find(node_id);
    if (node == nodes_.end() || depth > kMaxPathDepth) {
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

bool NodeTable::MayHaveSubdirectory(uint64_t node_id) const {
  const MutexLock lock(mutex_);
  return nodes_.at(node_id).may_have_subdirectory;
}

std::vector<NodeTable::Ancestry> NodeTable::ListAncestry(uint64_t node_id,
                                                         uint64_t ancestor_id) const {
  const MutexLock lock(mutex_);
  std::vector<Ancestry> steps;
  for (auto node = nodes_.find(node_id); node != nodes_.end() && steps.size() <= kMaxPathDepth;) {
    if (node->first == ancestor_id) return steps;
    const auto parent = nodes_.find(node->second.parent_node_id);
    if (parent == nodes_.end()) break;
    steps.push_back({node->second.file_id, parent->first, parent->second.file_id});
    node = parent;
  }
  return {};
}

uint64_t NodeTable::AddLookup(uint64_t file_id, const Link& link, bool is_directory) {
  const MutexLock lock(mutex_);
  if (is_directory) nodes_[link.first].may_have_subdirectory = true;
  const auto known = node_ids_.find(link);
  uint64_t node_id = known == node_ids_.end() ? 0 : known->second;
  if (node_id == 0 || nodes_[node_id].file_id != file_id) {
    node_id = ++last_node_id_;
    nodes_[node_id].file_id = file_id;
    AttachLink(node_id, link);
  }
  ++nodes_[node_id].lookup_count;
  return node_id;
}

bool NodeTable::AddLookup(uint64_t node_id) {
  const MutexLock lock(mutex_);
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end()) return false;
  ++node->second.lookup_count;
  return true;
}

bool NodeTable::ForgetLookups(uint64_t node_id, uint64_t lookup_count) {
  const MutexLock lock(mutex_);
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end() || node_id == kRootNodeId || node_id == kProbeNodeId) return false;
  node->second.lookup_count -= lookup_count;
  if (node->second.lookup_count != 0) return false;
  node_ids_.erase(node->second.link);
  nodes_.erase(node);
  return true;
}

void NodeTable::RemoveLink(const Link& link) {
  const MutexLock lock(mutex_);
  if (const uint64_t node_id = DetachLink(link); node_id != 0) nodes_[node_id].parent_node_id = 0;
}

void NodeTable::MoveLink(const Link& source, const Link& destination) {
  const MutexLock lock(mutex_);
  if (const uint64_t node_id = DetachLink(source); node_id != 0) AttachLink(node_id, destination);
  nodes_[destination.first].may_have_subdirectory |= nodes_[source.first].may_have_subdirectory;
}

void NodeTable::AttachLink(uint64_t node_id, const Link& link) {
  DetachLink(link);
  nodes_[node_id].link = link;
  nodes_[node_id].parent_node_id = link.first;
  node_ids_[link] = node_id;
}

uint64_t NodeTable::DetachLink(const Link& link) {
  const auto entry = node_ids_.extract(link);
  if (entry.empty()) return 0;
  nodes_[entry.mapped()].link = {};
  return entry.mapped();
}

}  // namespace rackfs
