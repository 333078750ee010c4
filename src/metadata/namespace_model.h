#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "common/constants.h"
#include "common/identifiers.h"

// For tests only.
namespace rackfs::metadata {

// A naive reference implementation of the namespace: a map from paths to bytes. Operations return
// whether they succeed. Paths are canonical, and none is the root.
class NamespaceModel {
 public:
  // A byte is identified by its chunk and offset, which are zero in a hole.
  using Bytes = std::vector<std::pair<ChunkId, uint64_t>>;

  struct Node {
    // Null for a directory.
    std::shared_ptr<const Bytes> bytes;
    int64_t retain_until_unix_ms = 0;
  };
  using Tree = std::map<std::string, Node>;

  struct TrashEntry {
    std::string path;
    int64_t time_unix_ms = 0;
    // By path relative to `path`.
    Tree tree;
  };

  const Tree& GetTree() const { return tree_; }
  const std::vector<TrashEntry>& GetTrash() const { return trash_; }
  void SetTime(int64_t time_unix_ms) { time_unix_ms_ = time_unix_ms; }

  // Returns null unless `path` is a file.
  std::shared_ptr<const Bytes> FindBytes(const std::string& path) const {
    return tree_.contains(path) ? tree_.at(path).bytes : nullptr;
  }

  // Returns `path` and everything below it, by relative path.
  Tree CopyTree(const std::string& path) const {
    if (!tree_.contains(path)) return {};
    Tree copy = {{"", tree_.at(path)}};
    for (auto node = tree_.lower_bound(path + "/");
         node != tree_.end() && node->first.starts_with(path + "/"); ++node) {
      copy[node->first.substr(path.size())] = node->second;
    }
    return copy;
  }

  bool CreateDirectory(const std::string& path) { return AddTree(path, {{"", {}}}); }

  bool CreateFile(const std::string& path, Bytes bytes, bool overwrite) {
    if (overwrite && FindBytes(path) && !Remove(path, false, false)) return false;
    return AddTree(path, {{"", {std::make_shared<Bytes>(std::move(bytes))}}});
  }

  bool WriteAt(const std::string& path, size_t offset, const Bytes& data) {
    if (!FindBytes(path) || IsLocked(path)) return false;
    Bytes bytes = *FindBytes(path);
    bytes.resize(std::max(bytes.size(), offset + data.size()));
    std::ranges::copy(data, bytes.data() + offset);
    tree_[path].bytes = std::make_shared<Bytes>(std::move(bytes));
    return true;
  }

  bool Truncate(const std::string& path, size_t size) {
    if (!WriteAt(path, size, {})) return false;
    const std::shared_ptr<const Bytes> bytes = FindBytes(path);
    tree_[path].bytes = std::make_shared<Bytes>(bytes->data(), bytes->data() + size);
    return true;
  }

  bool LockFile(const std::string& path, int64_t retain_until_unix_ms) {
    if (FindBytes(path)) tree_[path].retain_until_unix_ms = retain_until_unix_ms;
    return FindBytes(path) != nullptr;
  }

  bool Rename(const std::string& source, const std::string& destination, bool overwrite) {
    if (!tree_.contains(source) || IsLocked(source) || destination.starts_with(source + "/")) {
      return false;
    }
    if (source == destination) return overwrite;
    if (overwrite && tree_.contains(destination) && !FindBytes(source) == !FindBytes(destination) &&
        !Remove(destination, false, false)) {
      return false;
    }
    return AddTree(destination, CopyTree(source)) && Remove(source, true, true);
  }

  bool Remove(const std::string& path, bool recursive, bool purge) {
    const Tree removed = CopyTree(path);
    if (removed.empty() || (removed.size() > 1 && !recursive) || IsLocked(path)) return false;
    for (const auto& [relative_path, node] : removed) tree_.erase(path + relative_path);
    if (!purge) trash_.push_back({path, time_unix_ms_, removed});
    return true;
  }

  bool Undelete(const std::string& path) {
    const auto entry = std::find_if(trash_.rbegin(), trash_.rend(),
                                    [&](const TrashEntry& other) { return other.path == path; });
    if (entry == trash_.rend()) return false;
    for (size_t end = path.find('/', 1); end != std::string::npos; end = path.find('/', end + 1)) {
      CreateDirectory(path.substr(0, end));
    }
    if (!AddTree(path, entry->tree)) return false;
    trash_.erase(std::next(entry).base());
    return true;
  }

  void PurgeTrash(const std::string& path) {
    std::erase_if(trash_, [&](const TrashEntry& entry) {
      return (entry.path + "/").starts_with(path + "/");
    });
  }

  void ExpireTrash(int64_t lifetime_ms) {
    std::erase_if(trash_, [&](const TrashEntry& entry) {
      return entry.time_unix_ms + lifetime_ms <= time_unix_ms_;
    });
  }

  bool CreateSnapshot(const std::string& source, const std::string& destination) {
    Tree copy = CopyTree(source);
    for (auto& [relative_path, node] : copy) node.retain_until_unix_ms = 0;
    return !copy.empty() && AddTree(destination, copy);
  }

 private:
  bool IsLocked(const std::string& path) const {
    return std::ranges::any_of(CopyTree(path), [&](const auto& node) {
      return node.second.retain_until_unix_ms > time_unix_ms_;
    });
  }

  bool AddTree(const std::string& path, const Tree& tree) {
    const std::string parent = path.substr(0, path.rfind('/'));
    if (tree_.contains(path) || (!parent.empty() && !tree_.contains(parent)) || FindBytes(parent)) {
      return false;
    }
    for (const auto& [relative_path, node] : tree) {
      if (std::cmp_greater(std::ranges::count(path + relative_path, '/'), kMaxPathDepth))
        return false;
    }
    for (const auto& [relative_path, node] : tree) tree_[path + relative_path] = node;
    return true;
  }

  Tree tree_;
  std::vector<TrashEntry> trash_;
  int64_t time_unix_ms_ = 0;
};

}  // namespace rackfs::metadata
