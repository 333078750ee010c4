// ListTreeChanges().

#include <algorithm>
#include <limits>
#include <optional>
#include <string>

#include <absl/container/flat_hash_set.h>

#include "common/status.h"
#include "metadata/changes/mirror_support.h"
#include "metadata/changes/tree_tracking.h"
#include "metadata/metadata_limits.h"
#include "metadata/namespace/resolution.h"
#include "metadata/queries/file_info.h"

namespace rackfs::metadata {
namespace {

// The inodes that one page visits, counting each ancestor of each change.
constexpr size_t kMaxVisitedInodeCount = 16'384;

std::string AppendName(const std::string& path, std::string_view name) {
  return path + (path.empty() ? "" : "/") + std::string(name);
}

class PageBuilder {
 public:
  PageBuilder(const Tables& tables, TeamId caller, InodeSlot root, proto::TreeChanges& page)
      : tables_(tables), caller_(caller), root_(root), page_(page) {}

  bool IsFull() const {
    return visited_count_ >= kMaxVisitedInodeCount || byte_count_ > kMaxPageBytes ||
           page_.entries_size() >= kMaxPageEntries;
  }

  void AddChange(const ChangeHistory::Change& change) {
    ++visited_count_;
    const std::optional<InodeSlot> slot = inodes_.FindInode(change.file_id);
    if (!slot) return;
    const std::optional<std::string> path = FindRelativePath(*slot);
    const bool is_link = change.kind == ChangeHistory::Kind::kLinked;
    if (!path) {
      // The tree may have been changed while it belonged to another team or to the trash.
      if (is_link && inodes_[*slot].IsDirectory() && ContainsRoot(*slot)) ReplaceRoot();
    } else if (change.kind == ChangeHistory::Kind::kUnlinked) {
      AddEntry(*path, slot, /*is_replaced=*/false);
      AddEntry(AppendName(*path, *change.name), inodes_.GetEntries().FindChild(*slot, *change.name),
               /*is_replaced=*/true);
    } else {
      if (*slot != root_) {
        const size_t separator_index = path->rfind('/');
        AddEntry(separator_index == std::string::npos ? "" : path->substr(0, separator_index),
                 inodes_[*slot].parent, /*is_replaced=*/false);
      }
      AddEntry(*path, slot, is_link);
    }
  }

  void ReplaceRoot() { AddEntry("", root_, /*is_replaced=*/true); }

 private:
  std::optional<std::string> FindRelativePath(InodeSlot slot) {
    PathComponents components;
    for (; slot != root_; slot = inodes_[slot].parent, ++visited_count_) {
      if (slot == kRootSlot || inodes_[slot].state != InodeState::kLinked) return std::nullopt;
      components.push_back(inodes_[slot].GetName());
    }
    std::ranges::reverse(components);
    return components.empty() ? "" : JoinPath(components).substr(1);
  }

  bool ContainsRoot(InodeSlot directory) {
    InodeSlot slot = root_;
    for (; slot != directory && slot != kRootSlot; ++visited_count_) slot = inodes_[slot].parent;
    return slot == directory;
  }

  void AddEntry(const std::string& path, std::optional<InodeSlot> slot, bool is_replaced) {
    is_replaced &= slot && inodes_[*slot].IsDirectory();
    if (slot && !(is_replaced ? replaced_slots_ : listed_slots_).insert(*slot).second) return;
    proto::TreeChanges::Entry& entry = *page_.add_entries();
    entry.set_path(path);
    if (slot) {
      file_.Clear();
      FillFileInfo(tables_, caller_, *slot, file_);
      AddMirrorFields(tables_, *slot, file_);
      file_.clear_name();
      file_.SerializeToString(entry.mutable_file());
    }
    byte_count_ += path.size() + entry.file().size();
    if (!is_replaced) return;
    entry.set_is_replaced(true);
    entry.set_is_listed(CanListInline(path, *slot));
    if (!entry.is_listed()) return;
    inodes_.GetEntries().VisitChildren(*slot, "", [&](InodeSlot child) {
      // The receiver has dropped what the page has listed below `path` so far.
      listed_slots_.erase(child);
      replaced_slots_.erase(child);
      AddEntry(AppendName(path, inodes_[child].GetName()), child, /*is_replaced=*/true);
      return true;
    });
  }

  // Without this, a writer that creates directories faster than they are listed would keep a
  // mirror from reaching an instant.
  bool CanListInline(const std::string& path, InodeSlot slot) const {
    const DirectoryContent& directory = inodes_[slot].GetDirectory();
    const int64_t entry_count = directory.usage.GetEntryCount();
    const size_t max_bytes = directory.usage.memory_bytes +
                             entry_count * (path.size() + directory.path_bounds.max_path_bytes);
    return !inodes_[slot].IsIncomplete() && entry_count < kMaxPageEntries &&
           max_bytes <= kMaxPageBytes / 2;
  }

  const Tables& tables_;
  const InodeTable& inodes_ = tables_.inodes;
  const TeamId caller_;
  const InodeSlot root_;
  proto::TreeChanges& page_;
  proto::FileInfo file_;
  absl::flat_hash_set<InodeSlot> listed_slots_;
  absl::flat_hash_set<InodeSlot> replaced_slots_;
  size_t visited_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace

absl::Status ListTreeChanges(const Tables& tables, TeamId caller,
                             const proto::ListTreeChanges& request, proto::TreeChanges& page) {
  // A restore that has not been accepted has no epoch of its own yet.
  RETURN_IF_ERROR(tables.cluster.CheckNotFrozen());
  proto::FileReference reference;
  reference.set_file_id(request.directory_id());
  ASSIGN_OR_RETURN(const ResolvedFile root,
                   ResolveInode(tables, caller, reference, proto::ACCESS_LEVEL_READ));
  if (root.state != InodeState::kLinked) {
    return absl::NotFoundError(absl::StrFormat("%s has been deleted", DescribeFile(reference)));
  }
  if (!tables.inodes[root.slot].IsDirectory()) {
    return MakeNotDirectoryError(DescribeFile(reference));
  }
  const auto& teams = tables.tree_tracking.history.GetTeams();
  const auto team = teams.find(root.team_id);
  if (team == teams.end() || root.slot == kRootSlot) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the changes of %s are not tracked", DescribeFile(reference)));
  }
  page.set_version(tables.last_sequence);
  page.set_history_id(tables.cluster.GetHistoryId());
  page.set_epoch_start_version(tables.GetEpochStartSequence());
  // FileTree rounds change times up to the next millisecond, and then counts nanoseconds.
  constexpr int64_t kNanosecondsPerMs = 1'000'000;
  constexpr int64_t kMaxTimeMs = std::numeric_limits<int64_t>::max() / kNanosecondsPerMs;
  page.set_max_change_time_unix_ns(
      std::min(tables.cluster.GetLatestTimeUnixMs() + 2, kMaxTimeMs) * kNanosecondsPerMs - 1);

  PageBuilder builder(tables, caller, root.slot, page);
  if (request.after_version() < team->second.start_version) {
    builder.ReplaceRoot();
    return absl::OkStatus();
  }
  const auto& changes = team->second.changes;
  for (auto change = changes.upper_bound(request.after_version()); change != changes.end();
       ++change) {
    if (builder.IsFull()) {
      page.set_version(change->first - 1);
      page.set_has_more(true);
      break;
    }
    builder.AddChange(change->second);
  }
  return absl::OkStatus();
}

}  // namespace rackfs::metadata
