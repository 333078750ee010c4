#include "metadata/queries/tree_listing.h"

#include <algorithm>
#include <optional>

#include "common/status.h"
#include "metadata/namespace/resolution.h"
#include "metadata/queries/file_info.h"

namespace rackfs::metadata {
namespace {

class TreeTraversal {
 public:
  TreeTraversal(const Tables& tables, const proto::ListDirectory& request, TreeVisitor visitor)
      : tables_(tables), request_(request), visitor_(visitor) {}

  // `key` is empty or ends in "/". Visits the entries whose names begin with `name_prefix`.
  absl::Status VisitDirectory(InodeSlot slot, const std::string& key,
                              const std::string& name_prefix) {
    if (tables_.inodes[slot].IsIncomplete()) return MakeIncompleteError(key);
    std::optional<std::string> first_name = std::max(name_prefix, GetFirstName(key));
    absl::Status status;
    const auto visit_entry = [&](InodeSlot child) {
      const std::string name = GetSortKey(tables_.inodes[child]);
      if (!name.starts_with(name_prefix)) return false;
      const std::string child_key = key + name;
      if (const std::optional<std::string> group = FindGroup(child_key)) {
        if (*group > request_.start_after()) is_stopped_ = !visitor_(child_key, child);
        // No UTF-8 text has this byte.
        first_name = group->substr(key.size()) + '\xff';
        return false;
      }
      if (child_key > request_.start_after() && IsListed(child)) {
        is_stopped_ = !visitor_(child_key, child);
      }
      if (!is_stopped_ && tables_.inodes[child].IsDirectory()) {
        status = VisitDirectory(child, child_key, "");
      }
      return status.ok() && !is_stopped_;
    };
    while (first_name && !is_stopped_) {
      tables_.inodes.GetEntries().VisitChildren(slot, *std::exchange(first_name, std::nullopt),
                                                visit_entry);
    }
    return status;
  }

 private:
  // Returns the least sort key in the directory `key` that can lead to a key above `start_after`.
  std::string GetFirstName(const std::string& key) const {
    if (!request_.start_after().starts_with(key)) return "";
    const std::string rest = request_.start_after().substr(key.size());
    const size_t separator_index = rest.find('/');
    return separator_index == std::string::npos ? rest : rest.substr(0, separator_index + 1);
  }

  // Returns the start of `key` up to the first delimiter after the prefix, if there is one.
  std::optional<std::string> FindGroup(const std::string& key) const {
    const std::string& delimiter = request_.tree().delimiter();
    if (delimiter.empty()) return std::nullopt;
    const size_t index = key.find(delimiter, request_.prefix().size());
    if (index == std::string::npos) return std::nullopt;
    return key.substr(0, index + delimiter.size());
  }

  bool IsListed(InodeSlot slot) const {
    const Inode& inode = tables_.inodes[slot];
    return !inode.IsDirectory() ||
           (!inode.IsIncomplete() && inode.GetUsage().GetEntryCount() == 1) ||
           FindAttribute(inode, request_.tree().marker_attribute());
  }

  const Tables& tables_;
  const proto::ListDirectory& request_;
  TreeVisitor visitor_;
  bool is_stopped_ = false;
};

}  // namespace

absl::Status VisitTree(const Tables& tables, InodeSlot directory,
                       const proto::ListDirectory& request, TreeVisitor visitor) {
  return TreeTraversal(tables, request, visitor).VisitDirectory(directory, "", request.prefix());
}

}  // namespace rackfs::metadata
