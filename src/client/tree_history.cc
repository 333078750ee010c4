#include "client/tree_history.h"

#include <algorithm>
#include <map>
#include <utility>

#include "client/tree/tree_path.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr int64_t kNanosecondsPerMs = 1'000'000;

class HistoryReader {
 public:
  HistoryReader(ClientCore& core, const std::vector<proto::TrashEntry>& entries,
                int64_t recovery_time_unix_ms)
      : core_(core),
        entries_(entries),
        recovery_time_unix_ms_(recovery_time_unix_ms),
        original_limit_unix_ms_(recovery_time_unix_ms) {
    if (recovery_time_unix_ms == kEarliestRecoveryTimeUnixMs && !entries.empty()) {
      // A change time is rounded up to the next millisecond.
      original_limit_unix_ms_ = entries.front().deletion_time_unix_ms() + 2;
    }
    for (const proto::TrashEntry& entry : entries) {
      affected_paths_.insert(entry.path());
      if (entry.file().is_directory()) directory_events_[entry.path()][entry.sequence()] = "";
      if (entry.renamed_path().empty()) continue;
      affected_paths_.insert(entry.renamed_path());
      directory_events_[entry.renamed_path()][entry.sequence()] = entry.path();
      has_renames_ = true;
    }
  }

  Task<absl::StatusOr<TreeHistory>> ReadHistory(std::string root, std::string live_root) {
    for (const proto::TrashEntry& entry : entries_) {
      proto::FileInfo file = entry.file();
      file.set_change_time_unix_ns(entry.previous_change_time_unix_ns());
      if (!entry.renamed_path().empty() && !IsUnchanged(file)) continue;
      const Location location = {entry.path(), entry.trash_id(), entry.sequence()};
      CO_RETURN_IF_ERROR((co_await AddEntry(std::move(file), location)).status());
    }
    if (live_root != root) has_renames_ = false;
    proto::QueryRequest request;
    request.mutable_get_file_info()->mutable_file()->set_path(std::move(live_root));
    const auto response = co_await core_.SendQuery(std::move(request));
    if (response.ok()) {
      const Location location = {.path = std::move(root), .is_affected = false};
      CO_RETURN_IF_ERROR((co_await AddEntry(response->file(), location)).status());
    } else if (!absl::IsNotFound(response.status())) {
      co_return response.status();
    }
    co_return std::move(history_);
  }

 private:
  struct Location {
    std::string path;
    uint64_t trash_id = 0;
    uint64_t deletion_sequence = EntryVersion::kLiveSequence;
    // At or below one of `affected_paths_`.
    bool is_affected = true;
  };

  // A change time is an upper bound, so a fast clock never makes a later file an original.
  bool IsUnchanged(const proto::FileInfo& file) const {
    return file.change_time_unix_ns() / kNanosecondsPerMs < original_limit_unix_ms_;
  }

  // Adds `file` and everything below it. Returns whether it is an original.
  Task<absl::StatusOr<bool>> AddEntry(proto::FileInfo file, Location location) {
    location.is_affected |= affected_paths_.contains(location.path);
    bool is_original = IsUnchanged(file);
    proto::QueryRequest request;
    request.mutable_list_directory()->set_directory_id(file.file_id());
    for (bool has_more = file.is_directory(); has_more;) {
      CO_ASSIGN_OR_RETURN(const proto::QueryResponse page, co_await core_.SendQuery(request));
      for (const proto::FileInfo& entry : page.entries()) {
        Location child = location;
        child.path = AppendPathComponent(location.path, entry.name());
        if (!entry.is_directory()) {
          is_original |= IsUnchanged(entry);
          AddVersion(entry, std::move(child), IsUnchanged(entry));
          continue;
        }
        CO_ASSIGN_OR_RETURN(const bool has_original, co_await AddEntry(entry, std::move(child)));
        is_original |= has_original;
      }
      has_more = page.has_more() && !page.entries().empty();
      if (!has_more) break;
      const proto::FileInfo& last = *page.entries().rbegin();
      request.mutable_list_directory()->set_start_after(last.name() +
                                                        (last.is_directory() ? "/" : ""));
    }
    AddVersion(file, std::move(location), is_original);
    co_return is_original;
  }

  void AddVersion(const proto::FileInfo& file, Location location, bool is_original) {
    EntryVersion version = {
        .path = std::move(location.path),
        .file_id = file.file_id(),
        .version = file.version(),
        .modification_time_unix_ns = file.modification_time_unix_ns(),
        .trash_id = location.trash_id != 0 ? location.trash_id : file.file_id(),
        .deletion_sequence = location.deletion_sequence,
        .departure_sequence = location.deletion_sequence,
        .is_directory = file.is_directory(),
        .is_original = is_original,
        .is_recovered = file.recovery_time_unix_ms() == recovery_time_unix_ms_ &&
                        !file.is_changed_by_no_purge_key(),
        .is_changed_by_no_purge_key = file.is_changed_by_no_purge_key()};
    history_.has_recovered_files |= version.is_recovered;
    if (version.is_directory && version.IsLive())
      history_.live_directory_paths.insert(version.path);
    if (!location.is_affected && !affected_paths_.contains(version.path) &&
        !HasPathBelow(affected_paths_, version.path)) {
      if (!version.is_directory) history_.omitted_versions.push_back(version.version);
      return;
    }
    if (has_renames_) UndoRenames(version);
    history_.versions.push_back(std::move(version));
  }

  // Follows the path back through the renames of its directories, newest first. That is exact for
  // an original, which has had the same name and parent throughout.
  void UndoRenames(EntryVersion& version) const {
    std::string path = version.path;
    uint64_t sequence = version.deletion_sequence;
    while (true) {
      const std::pair<const uint64_t, std::string>* last_event = nullptr;
      size_t directory_bytes = 0;
      for (std::string directory = path; !directory.empty(); directory = GetParentPath(directory)) {
        const auto events = directory_events_.find(directory);
        if (events == directory_events_.end()) continue;
        auto event = events->second.lower_bound(sequence);
        if (event == events->second.begin()) continue;
        if (--event; last_event == nullptr || event->first > last_event->first) {
          last_event = &*event;
          directory_bytes = directory.size();
        }
      }
      if (last_event == nullptr || last_event->second.empty()) break;
      sequence = last_event->first;
      path.replace(0, directory_bytes, last_event->second);
    }
    version.has_renamed_ancestor = path != version.path;
    if (!version.is_original) return;
    version.departure_sequence = sequence;
    if (version.has_renamed_ancestor) version.renamed_path = std::exchange(version.path, path);
  }

  ClientCore& core_;
  const std::vector<proto::TrashEntry>& entries_;
  const int64_t recovery_time_unix_ms_;
  int64_t original_limit_unix_ms_;
  std::set<std::string> affected_paths_;
  // By path and sequence: the path from which a directory arrived, or an empty string if one left.
  std::map<std::string, std::map<uint64_t, std::string>> directory_events_;
  bool has_renames_ = false;
  TreeHistory history_;
};

}  // namespace

Task<absl::StatusOr<TreeHistory>> ReadTreeHistory(ClientCore& core, std::string root,
                                                  std::string live_root,
                                                  const std::vector<proto::TrashEntry>& entries,
                                                  int64_t recovery_time_unix_ms) {
  HistoryReader reader(core, entries, recovery_time_unix_ms);
  co_return co_await reader.ReadHistory(std::move(root), std::move(live_root));
}

}  // namespace rackfs
