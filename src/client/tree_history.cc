#include "client/tree_history.h"

#include <algorithm>
#include <map>
#include <ranges>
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
                int64_t recovery_time_unix_ms, std::set<std::string> affected_paths)
      : core_(core),
        entries_(entries),
        recovery_time_unix_ms_(recovery_time_unix_ms),
        original_limit_unix_ms_(recovery_time_unix_ms),
        affected_paths_(std::move(affected_paths)) {
    if (recovery_time_unix_ms == kEarliestRecoveryTimeUnixMs && !entries.empty()) {
      // A change time is rounded up to the next millisecond.
      original_limit_unix_ms_ = entries.front().deletion_time_unix_ms() + 2;
    }
    for (const proto::TrashEntry& entry : entries) {
      affected_paths_.insert(entry.path());
      if (IsPropertyRecord(entry)) continue;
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
      if (IsPropertyRecord(entry) || (IsRenameRecord(entry) && !IsUnchanged(file))) continue;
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
    if (!truncated_path_.empty()) {
      co_return absl::FailedPreconditionError(absl::StrFormat(
          "%s has been restored too often since the given time to tell where it was then; nothing "
          "was changed",
          truncated_path_));
    }
    if (has_renames_ || !link_histories_.empty()) UndoRenames(is_in_place);
    if (is_in_place) AddPropertyRecords();
    co_return std::move(history_);
  }

  // Returns the paths in `history` whose live entries ReadHistory() may have omitted.
  std::set<std::string> ListUnexaminedPaths(const TreeHistory& history) const {
    std::set<std::string> paths;
    for (const EntryVersion& version : history.versions) {
      if (!version.IsRenamed() || !link_histories_.contains(version.file_id)) continue;
      std::string ancestor = version.path;
      while (!ancestor.empty() && !affected_paths_.contains(ancestor))
        ancestor = GetParentPath(ancestor);
      if (ancestor.empty()) paths.insert(version.path);
    }
    return paths;
  }

 private:
  using Period = proto::LinkHistory::Period;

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

  // Returns the index of the first period that has ended since the recovery time, or their count.
  int FindFirstPeriod(const proto::LinkHistory& history) const {
    const auto period = std::ranges::find_if(history.periods(), [this](const Period& candidate) {
      return candidate.deletion_time_unix_ms() >= recovery_time_unix_ms_;
    });
    return static_cast<int>(period - history.periods().begin());
  }

  bool IsUnchanged(const proto::FileInfo& file) const {
    // A recovery has advanced the change time of a file that it restored.
    const proto::LinkHistory& history = file.link_history();
    const int index = FindFirstPeriod(history);
    return index < history.periods_size() ? IsEarly(history.periods(index).arrival_time_unix_ns())
                                          : HasArrivedEarly(file);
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
        .is_inferred = is_original && !IsUnchanged(file),
        .is_recovered = file.recovery_time_unix_ms() == recovery_time_unix_ms_ &&
                        !file.is_changed_by_no_purge_key(),
        .is_changed_by_no_purge_key = file.is_changed_by_no_purge_key()};
    const proto::LinkHistory& link_history = file.link_history();
    const int first_index = FindFirstPeriod(link_history);
    // The owner has selected this version, so it counts as the newest.
    version.is_undeleted =
        !is_original &&
        std::ranges::any_of(
            link_history.periods() | std::views::drop(std::max(first_index - 1, 0)),
            [](const Period& period) { return period.recovery_time_unix_ms() == 0; });
    if (!version.is_recovered && !link_history.periods().empty()) {
      version.was_in_trash = !is_original && !version.is_undeleted && first_index > 0;
      if (!is_original && first_index == 0 && link_history.is_truncated())
        truncated_path_ = version.path;
    }
    if (!version.is_recovered && !version.was_in_trash &&
        first_index < link_history.periods_size()) {
      const Period& period = link_history.periods(first_index);
      version.change_time_unix_ms = period.arrival_time_unix_ns() / kNanosecondsPerMs;
      if (!version.is_undeleted) version.departure_sequence = period.deletion_sequence();
      version.is_changed_by_no_purge_key = period.is_changed_by_no_purge_key();
      // A recovery that has moved the file may have left no trash entry.
      location.is_affected |=
          std::any_of(link_history.periods().begin() + first_index, link_history.periods().end(),
                      [](const Period& later) { return !later.path().empty(); });
    }
    if (version.is_recovered) history_.recovered_paths.push_back(version.path);
    if (version.is_directory && version.IsLive())
      history_.live_directory_paths.insert(version.path);
    if (!location.is_affected && !affected_paths_.contains(version.path) &&
        !HasPathBelow(affected_paths_, version.path)) {
      if (!version.is_directory) history_.omitted_versions.push_back(version.version);
      return;
    }
    if (first_index < link_history.periods_size()) link_histories_[version.file_id] = link_history;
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

  // A path that an entry had until the deletion with `sequence`, or has now.
  struct Departure {
    std::string path;
    uint64_t sequence = EntryVersion::kLiveSequence;
  };

  // Returns the path to which the recovery that followed `period` has restored a file.
  std::string FindRestoredPath(const Departure& next_departure, const Period& period) const {
    return FindOrigin(next_departure.path, next_departure.sequence,
                      [&](const proto::TrashEntry& rename) {
                        return rename.sequence() > period.restoration_sequence();
                      })
        .path;
  }

  // Follows `version` back through its recoveries, to its first deletion since the recovery time.
  Departure FindFirstDeparture(const EntryVersion& version) const {
    Departure departure = {version.GetLastPath(), version.deletion_sequence};
    const auto history = link_histories_.find(version.file_id);
    if (history == link_histories_.end() || version.was_in_trash) return departure;
    const int first_index = FindFirstPeriod(history->second);
    for (int index = history->second.periods_size() - 1; index >= first_index; --index) {
      const Period& period = history->second.periods(index);
      departure = {FindRestoredPath(departure, period), period.deletion_sequence()};
      if (!period.path().empty() && !HasLostRenames(period, /*is_first=*/index == 0))
        departure.path = period.path();
    }
    return departure;
  }

  // True if the renames that the recovery after `period` has undone are no longer in the trash.
  bool HasLostRenames(const Period& period, bool is_first) const {
    const int64_t time_unix_ms = period.recovery_time_unix_ms();
    return recovery_time_unix_ms_ <= time_unix_ms &&
           (is_first || period.arrival_time_unix_ns() / kNanosecondsPerMs < time_unix_ms) &&
           FindOrigin(period.path(), period.deletion_sequence()).first_rename == nullptr;
  }

  static void MoveToOrigin(EntryVersion& version, PathOrigin origin) {
    if (origin.first_rename != nullptr)
      version.departure_sequence = origin.first_rename->sequence();
    if (origin.path != version.path) {
      version.renamed_path = std::exchange(version.path, std::move(origin.path));
    }
  }

  std::set<std::string> ListOriginalPaths() const {
    std::set<std::string> paths;
    for (const EntryVersion& version : history_.versions) {
      if (version.is_original || version.is_recovered) paths.insert(version.path);
    }
    return paths;
  }

  static bool WasPresent(const PathOrigin& origin, const std::set<std::string>& original_paths) {
    return !origin.has_predecessor &&
           (original_paths.contains(origin.path) || HasPathBelow(original_paths, origin.path));
  }

  // Returns the sequences of the renames whose directories existed at the recovery time.
  std::set<uint64_t> FindUndoneRenames() const {
    // The record of a rename is an original if its directory was unchanged.
    const std::set<std::string> original_paths = ListOriginalPaths();
    std::set<uint64_t> sequences;
    for (const proto::TrashEntry& entry : entries_) {
      if (IsRenameRecord(entry) &&
          WasPresent(FindOrigin(entry.path(), entry.sequence()), original_paths)) {
        sequences.insert(entry.sequence());
      }
    }
    return sequences;
  }

  void UndoRenames(bool includes_live_entries) {
    std::set<std::string> unchanged_paths;
    for (const bool is_inferred : {false, true}) {
      for (EntryVersion& version : history_.versions) {
        if (version.is_inferred != is_inferred || (version.IsLive() && !includes_live_entries))
          continue;
        const Departure departure = FindFirstDeparture(version);
        PathOrigin origin = FindOrigin(departure.path, departure.sequence);
        version.has_renamed_ancestor = origin.path != version.path;
        // A recovery or a rename may have brought originals into a later directory.
        if (is_inferred && version.has_renamed_ancestor)
          version.is_original = HasPathBelow(unchanged_paths, origin.path);
        if (!version.is_original) continue;
        MoveToOrigin(version, std::move(origin));
        if (!is_inferred) unchanged_paths.insert(version.path);
      }
    }
    // A later file returns with the directory in which it was during the rename.
    const std::set<uint64_t> undone_sequences = FindUndoneRenames();
    for (EntryVersion& version : history_.versions) {
      if (version.is_original || version.is_recovered ||
          (version.IsLive() && !includes_live_entries)) {
        continue;
      }
      const auto is_followed = [&](const proto::TrashEntry& rename) {
        return undone_sequences.contains(rename.sequence()) &&
               version.version < rename.sequence() &&
               version.change_time_unix_ms <= rename.deletion_time_unix_ms() + 1;
      };
      const Departure departure = FindFirstDeparture(version);
      MoveToOrigin(version, FindOrigin(departure.path, departure.sequence, is_followed));
    }
  }

  // Adds the earlier properties of the directories that existed at the recovery time.
  void AddPropertyRecords() {
    if (std::ranges::none_of(entries_, IsPropertyRecord)) return;
    const std::set<std::string> original_paths = ListOriginalPaths();
    for (const proto::TrashEntry& entry : entries_) {
      if (!IsPropertyRecord(entry)) continue;
      PathOrigin origin = FindOrigin(entry.path(), entry.sequence());
      if (!IsEarly(entry.previous_change_time_unix_ns()) && !WasPresent(origin, original_paths))
        continue;
      EntryVersion record = {.path = entry.path(),
                             .file_id = entry.trash_id(),
                             .modification_time_unix_ns = entry.file().modification_time_unix_ns(),
                             .trash_id = entry.trash_id(),
                             .deletion_sequence = entry.sequence(),
                             .departure_sequence = entry.sequence(),
                             .is_directory = true,
                             .is_original = true,
                             .is_property_record = true};
      MoveToOrigin(record, std::move(origin));
      history_.versions.push_back(std::move(record));
    }
  }

  ClientCore& core_;
  const std::vector<proto::TrashEntry>& entries_;
  const int64_t recovery_time_unix_ms_;
  int64_t original_limit_unix_ms_;
  std::set<std::string> affected_paths_;
  // By path and sequence: the rename by which a directory arrived, or null if one left.
  std::map<std::string, std::map<uint64_t, const proto::TrashEntry*>> directory_events_;
  // By id, for the versions that a recovery has restored since the recovery time.
  std::map<uint64_t, proto::LinkHistory> link_histories_;
  // A file whose history does not reach back to the recovery time.
  std::string truncated_path_;
  bool has_renames_ = false;
  TreeHistory history_;
};

}  // namespace

Task<absl::StatusOr<TreeHistory>> ReadTreeHistory(ClientCore& core, std::string root,
                                                  std::string live_root,
                                                  const std::vector<proto::TrashEntry>& entries,
                                                  int64_t recovery_time_unix_ms) {
  HistoryReader reader(core, entries, recovery_time_unix_ms, /*affected_paths=*/{});
  CO_ASSIGN_OR_RETURN(TreeHistory history, co_await reader.ReadHistory(root, live_root));
  std::set<std::string> paths = reader.ListUnexaminedPaths(history);
  if (paths.empty()) co_return history;

  HistoryReader second_reader(core, entries, recovery_time_unix_ms, std::move(paths));
  history = {};
  co_return co_await second_reader.ReadHistory(std::move(root), std::move(live_root));
}

}  // namespace rackfs
