#include "client/tree_history.h"

#include <algorithm>
#include <map>
#include <utility>

#include <absl/functional/function_ref.h>

#include "client/trash_selection.h"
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
      sequences_by_time_[entry.deletion_time_unix_ms()] = entry.sequence();
      if (entry.file().is_directory()) directory_events_[entry.path()][entry.sequence()] = nullptr;
      if (entry.renamed_path().empty()) continue;
      affected_paths_.insert(entry.renamed_path());
      directory_events_[entry.renamed_path()][entry.sequence()] = &entry;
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
    // The renames do not apply to another directory.
    const bool is_in_place = live_root == root;
    proto::QueryRequest request;
    request.mutable_get_file_info()->mutable_file()->set_path(std::move(live_root));
    const auto response = co_await core_.SendQuery(std::move(request));
    if (response.ok()) {
      const Location location = {.path = std::move(root), .is_affected = false};
      CO_RETURN_IF_ERROR((co_await AddEntry(response->file(), location)).status());
    } else if (!absl::IsNotFound(response.status())) {
      co_return response.status();
    }
    if (has_renames_) UndoRenames(is_in_place);
    if (is_in_place) RepeatRenames();
    DemoteAbsentFiles();
    co_return std::move(history_);
  }

  // After ReadHistory(): the earliest time to which a later recovery has restored an original.
  int64_t GetEarliestRestoredTimeUnixMs() const { return earliest_restored_time_unix_ms_; }

  // Before ReadHistory(): adds those of `entries` that precede the recovery time. Returns whether
  // that includes a rename.
  bool AddEarlierEvents(std::vector<proto::TrashEntry> entries) {
    bool has_rename = false;
    for (proto::TrashEntry& entry : entries) {
      if (entry.deletion_time_unix_ms() >= recovery_time_unix_ms_) continue;
      if (!entry.renamed_path().empty()) {
        affected_paths_.insert({entry.path(), entry.renamed_path()});
        has_rename = true;
      }
      earlier_events_[entry.path()][entry.sequence()] = std::move(entry);
    }
    return has_rename;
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
  bool IsEarly(int64_t time_unix_ns) const {
    return time_unix_ns / kNanosecondsPerMs < original_limit_unix_ms_;
  }

  bool HasArrivedEarly(const proto::FileInfo& file) const {
    return IsEarly(std::max(file.change_time_unix_ns(), file.snapshot_time_unix_ns()));
  }

  bool IsUnchanged(const proto::FileInfo& file) const {
    // A recovery has advanced the change time of a file that it restored.
    const bool was_present = file.earlier_deletion_time_unix_ms() >= recovery_time_unix_ms_ &&
                             IsEarly(file.earlier_change_time_unix_ns());
    return was_present || HasArrivedEarly(file);
  }

  // The earlier period of a restored file includes its stays in the trash, so it counts as absent
  // if another original has arrived at its path later.
  void DemoteAbsentFiles() {
    if (earlier_change_times_.empty() || recovery_time_unix_ms_ == kEarliestRecoveryTimeUnixMs)
      return;
    std::map<std::string, int64_t> arrival_times;
    for (const EntryVersion& file : history_.versions) {
      if (!file.is_original || file.is_directory) continue;
      const auto earlier = earlier_change_times_.find(file.file_id);
      int64_t& time_unix_ms = arrival_times[file.path];
      time_unix_ms =
          std::max(time_unix_ms, earlier != earlier_change_times_.end() ? earlier->second
                                                                        : file.change_time_unix_ms);
    }
    for (EntryVersion& file : history_.versions) {
      const auto earlier = earlier_change_times_.find(file.file_id);
      if (earlier != earlier_change_times_.end() && earlier->second < arrival_times[file.path])
        file.is_original = false;
    }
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
        .change_time_unix_ms = file.change_time_unix_ns() / kNanosecondsPerMs,
        .recovery_time_unix_ms = file.recovery_time_unix_ms(),
        .trash_id = location.trash_id != 0 ? location.trash_id : file.file_id(),
        .deletion_sequence = location.deletion_sequence,
        .departure_sequence = location.deletion_sequence,
        .is_directory = file.is_directory(),
        .is_original = is_original,
        .is_recovered = file.recovery_time_unix_ms() == recovery_time_unix_ms_ &&
                        !file.is_changed_by_no_purge_key(),
        .is_changed_by_no_purge_key = file.is_changed_by_no_purge_key()};
    if (is_original && !file.is_directory() && !HasArrivedEarly(file)) {
      earlier_change_times_[file.file_id()] =
          file.earlier_change_time_unix_ns() / kNanosecondsPerMs;
      earliest_restored_time_unix_ms_ =
          std::min(earliest_restored_time_unix_ms_, file.recovery_time_unix_ms());
    }
    if (version.is_recovered) history_.recovered_paths.push_back(version.path);
    if (version.is_directory && version.IsLive())
      history_.live_directory_paths.insert(version.path);
    if (!location.is_affected && !affected_paths_.contains(version.path) &&
        !HasPathBelow(affected_paths_, version.path)) {
      if (!version.is_directory) history_.omitted_versions.push_back(version.version);
      return;
    }
    history_.versions.push_back(std::move(version));
  }

  struct PathOrigin {
    std::string path;
    // The earliest rename that was followed, or null.
    const proto::TrashEntry* first_rename = nullptr;
    // Another directory has left `path` or an ancestor before, so this one is a later one.
    bool has_predecessor = false;
  };

  // Follows `path` back from `sequence` through the renames of its directories, newest first, while
  // `is_followed` accepts them. That is exact while the entry has had the same name and parent.
  PathOrigin FindOrigin(std::string path, uint64_t sequence,
                        absl::FunctionRef<bool(const proto::TrashEntry&)> is_followed) const {
    PathOrigin origin = {std::move(path)};
    while (true) {
      const std::pair<const uint64_t, const proto::TrashEntry*>* last_event = nullptr;
      for (std::string directory = origin.path; !directory.empty();
           directory = GetParentPath(directory)) {
        const auto events = directory_events_.find(directory);
        if (events == directory_events_.end()) continue;
        auto event = events->second.lower_bound(sequence);
        if (event == events->second.begin()) continue;
        if (--event; last_event == nullptr || event->first > last_event->first)
          last_event = &*event;
      }
      if (last_event == nullptr) return origin;
      const proto::TrashEntry* rename = last_event->second;
      origin.has_predecessor = rename == nullptr;
      if (rename == nullptr || !is_followed(*rename)) return origin;
      sequence = rename->sequence();
      origin.first_rename = rename;
      origin.path.replace(0, rename->renamed_path().size(), rename->path());
    }
  }

  PathOrigin FindOrigin(const std::string& path, uint64_t sequence) const {
    return FindOrigin(path, sequence, [](const proto::TrashEntry&) { return true; });
  }

  // A recovery has undone the renames between its time and its execution, which is the change time.
  PathOrigin FindOriginOfRestoredFile(const EntryVersion& file) const {
    PathOrigin restored_origin =
        FindOrigin(file.path, file.deletion_sequence, [&](const proto::TrashEntry& rename) {
          return file.change_time_unix_ms <= rename.deletion_time_unix_ms() + 1;
        });
    const auto first_undone = sequences_by_time_.lower_bound(file.recovery_time_unix_ms);
    if (first_undone == sequences_by_time_.begin()) return restored_origin;
    PathOrigin origin = FindOrigin(restored_origin.path, std::prev(first_undone)->second + 1);
    return origin.first_rename != nullptr ? origin : restored_origin;
  }

  static void MoveToOrigin(EntryVersion& version, PathOrigin origin) {
    if (origin.first_rename != nullptr)
      version.departure_sequence = origin.first_rename->sequence();
    if (origin.path != version.path) {
      version.renamed_path = std::exchange(version.path, std::move(origin.path));
    }
  }

  // Returns the sequences of the renames whose directories existed at the recovery time.
  std::set<uint64_t> FindUndoneRenames() const {
    std::set<std::string> original_paths;
    for (const EntryVersion& version : history_.versions) {
      if (version.is_original || version.is_recovered) original_paths.insert(version.path);
    }
    std::set<uint64_t> sequences;
    for (const proto::TrashEntry& rename : entries_) {
      if (rename.renamed_path().empty()) continue;
      const PathOrigin origin = FindOrigin(rename.path(), rename.sequence());
      // The record of a rename is an original if its directory was unchanged.
      if (!origin.has_predecessor &&
          (original_paths.contains(origin.path) || HasPathBelow(original_paths, origin.path))) {
        sequences.insert(rename.sequence());
      }
    }
    return sequences;
  }

  void UndoRenames(bool includes_live_entries) {
    for (EntryVersion& version : history_.versions) {
      if (version.IsLive() && !includes_live_entries) continue;
      PathOrigin origin = FindOrigin(version.path, version.deletion_sequence);
      version.has_renamed_ancestor = origin.path != version.path;
      if (!version.is_original) continue;
      const bool is_restored =
          !version.is_directory && version.change_time_unix_ms >= original_limit_unix_ms_;
      MoveToOrigin(version, is_restored ? FindOriginOfRestoredFile(version) : std::move(origin));
    }
    // A later file returns with the directory in which it was during the rename.
    const std::set<uint64_t> undone_sequences = FindUndoneRenames();
    for (EntryVersion& version : history_.versions) {
      if (!version.has_renamed_ancestor || version.is_original || version.is_recovered) continue;
      const auto is_followed = [&](const proto::TrashEntry& rename) {
        return undone_sequences.contains(rename.sequence()) &&
               version.version < rename.sequence() &&
               version.change_time_unix_ms <= rename.deletion_time_unix_ms() + 1;
      };
      MoveToOrigin(version, FindOrigin(version.path, version.deletion_sequence, is_followed));
    }
  }

  // Returns the path at the recovery time of a file that had `path` at `time_unix_ms`.
  std::string FindLaterPath(const std::string& path, int64_t time_unix_ms) const {
    std::string later_path = path;
    for (uint64_t sequence = 0;;) {
      const proto::TrashEntry* next_event = nullptr;
      for (std::string prefix = later_path; !prefix.empty(); prefix = GetParentPath(prefix)) {
        const auto events = earlier_events_.find(prefix);
        if (events == earlier_events_.end()) continue;
        const auto event = std::find_if(
            events->second.upper_bound(sequence), events->second.end(), [&](const auto& entry) {
              return entry.second.deletion_time_unix_ms() >= time_unix_ms;
            });
        if (event != events->second.end() &&
            (next_event == nullptr || event->first < next_event->sequence())) {
          next_event = &event->second;
        }
      }
      if (next_event == nullptr) return later_path;
      sequence = next_event->sequence();
      // The file can have outlasted a deletion only by a recovery.
      later_path = next_event->renamed_path().empty()
                       ? path
                       : next_event->renamed_path() + later_path.substr(next_event->path().size());
    }
  }

  // A recovery to an earlier time has undone the renames between the two times.
  void RepeatRenames() {
    if (earlier_events_.empty()) return;
    const auto is_restored_to_earlier_time = [&](const EntryVersion& file) {
      return earlier_change_times_.contains(file.file_id) &&
             file.recovery_time_unix_ms < recovery_time_unix_ms_;
    };
    std::set<std::string> occupied_paths;
    std::set<std::string> attacked_paths;
    for (const EntryVersion& entry : history_.versions) {
      if (!entry.is_original && entry.is_changed_by_no_purge_key) attacked_paths.insert(entry.path);
      if (entry.is_original && !is_restored_to_earlier_time(entry))
        occupied_paths.insert(entry.path);
    }
    for (EntryVersion& file : history_.versions) {
      if (!is_restored_to_earlier_time(file)) continue;
      std::string later_path = FindLaterPath(file.path, file.recovery_time_unix_ms);
      // Another recovery may have returned the file by then, and an attack must not take its path.
      if (occupied_paths.contains(later_path) || attacked_paths.contains(file.path)) continue;
      std::string last_path = file.GetLastPath();
      file.path = std::move(later_path);
      file.renamed_path = last_path == file.path ? "" : std::move(last_path);
    }
  }

  ClientCore& core_;
  const std::vector<proto::TrashEntry>& entries_;
  const int64_t recovery_time_unix_ms_;
  int64_t original_limit_unix_ms_;
  std::set<std::string> affected_paths_;
  // By path and sequence: the rename by which a directory arrived, or null if one left.
  std::map<std::string, std::map<uint64_t, const proto::TrashEntry*>> directory_events_;
  // The last deletion in each millisecond.
  std::map<int64_t, uint64_t> sequences_by_time_;
  // By id, for the files that are originals only by their earlier period: its start in ms.
  std::map<uint64_t, int64_t> earlier_change_times_;
  int64_t earliest_restored_time_unix_ms_ = recovery_time_unix_ms_;
  // By path and sequence.
  std::map<std::string, std::map<uint64_t, proto::TrashEntry>> earlier_events_;
  bool has_renames_ = false;
  TreeHistory history_;
};

}  // namespace

Task<absl::StatusOr<TreeHistory>> ReadTreeHistory(ClientCore& core, std::string root,
                                                  std::string live_root,
                                                  const std::vector<proto::TrashEntry>& entries,
                                                  int64_t recovery_time_unix_ms) {
  HistoryReader reader(core, entries, recovery_time_unix_ms);
  CO_ASSIGN_OR_RETURN(TreeHistory history, co_await reader.ReadHistory(root, live_root));
  const int64_t restored_time_unix_ms = reader.GetEarliestRestoredTimeUnixMs();
  if (live_root != root || restored_time_unix_ms == recovery_time_unix_ms) co_return history;

  CO_ASSIGN_OR_RETURN(auto selection,
                      co_await SelectTrashEntries(core, root, restored_time_unix_ms));
  HistoryReader second_reader(core, entries, recovery_time_unix_ms);
  if (!second_reader.AddEarlierEvents(std::move(selection.entries))) co_return history;
  history = {};
  co_return co_await second_reader.ReadHistory(std::move(root), std::move(live_root));
}

}  // namespace rackfs
