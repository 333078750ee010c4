#include "client/tree_recovery.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

#include "client/trash_selection.h"
#include "client/tree_history.h"
#include "common/path.h"
#include "common/status.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

// Of the versions that cannot coexist, the first in this order is selected.
enum class Priority : uint8_t {
  // A recovery into another directory replaces nothing there.
  kAtOtherDestination,
  kRecovered,
  // The oldest.
  kOriginal,
  // The newest, which is what the owner has stored since.
  kUnrestrictedKey,
  // The newest that has EntryVersion::was_in_trash, or is of a --no-purge key and undeleted.
  kWasInTrash,
  // The oldest, because each later one may be an attack on it.
  kNoPurgeKey,
};

// True for the errors that concern only one path.
bool IsConflict(const absl::Status& status) {
  const ErrorReason reason = GetReason(status);
  return IsBlockedByEntry(status) || absl::IsDataLoss(status) ||
         reason == ErrorReason::kRetentionLocked || reason == ErrorReason::kFileChanged ||
         reason == ErrorReason::kDirectoryNotEmpty;
}

class TreeRecovery {
 public:
  // `root` and `destination` are canonical.
  TreeRecovery(ClientCore& core, std::string root, std::string destination,
               int64_t recovery_time_unix_ms, TreeHistory history)
      : core_(core),
        root_(std::move(root)),
        destination_(std::move(destination)),
        recovery_time_unix_ms_(recovery_time_unix_ms),
        history_(std::move(history)) {}

  // `conflicts` are those that are known in advance.
  Task<absl::StatusOr<UndeleteTreeResult>> Recover(std::vector<UndeleteConflict> conflicts) {
    result_.conflicts = std::move(conflicts);
    MarkSuccessorsOfRecoveredFiles();
    IgnoreUndeletionsOfNewestVersions();
    std::ranges::sort(history_.versions, {},
                      [this](const EntryVersion& version) { return GetSortKey(version); });
    SelectFiles();
    SelectDirectories();

    // The removals come first, and the originals next, because the quota may not suffice for all.
    co_await RunSteps(removed_files_, &TreeRecovery::RemoveEntry);
    if (destination_ == root_) co_await RemoveObsoleteDirectories();
    const std::vector<const EntryVersion*> directories = ListRestoredDirectories();
    co_await RunSteps(directories, &TreeRecovery::RestoreEntry);
    co_await RunSteps(restored_files_, &TreeRecovery::RestoreEntry);
    co_await RunSteps(directories, &TreeRecovery::RestoreTime);
    std::erase_if(result_.superseded_files,
                  [this](const auto& file) { return unremoved_ids_.contains(file.trash_id); });
    co_return FinishUndeletion(std::move(result_), failure_);
  }

 private:
  using Step = Task<> (TreeRecovery::*)(const EntryVersion*);

  Priority GetPriority(const EntryVersion& version) const {
    if (version.IsLive() && destination_ != root_) return Priority::kAtOtherDestination;
    if (version.is_recovered) return Priority::kRecovered;
    if (version.is_original || recovery_time_unix_ms_ == kEarliestRecoveryTimeUnixMs) {
      return Priority::kOriginal;
    }
    if (version.was_in_trash || (version.is_undeleted && version.is_changed_by_no_purge_key))
      return Priority::kWasInTrash;
    return version.is_changed_by_no_purge_key || version.is_directory ? Priority::kNoPurgeKey
                                                                      : Priority::kUnrestrictedKey;
  }

  std::tuple<Priority, uint64_t, uint64_t, uint64_t> GetSortKey(const EntryVersion& version) const {
    const Priority priority = GetPriority(version);
    const bool prefers_newest = priority == Priority::kRecovered ||
                                priority == Priority::kUnrestrictedKey ||
                                priority == Priority::kWasInTrash;
    return {priority, prefers_newest ? ~version.departure_sequence : version.departure_sequence,
            version.deletion_sequence, version.file_id};
  }

  bool IsAtOrBelowFile(std::string path) const {
    while (!path.empty() && !file_paths_.contains(path)) path = GetParentPath(path);
    return !path.empty();
  }

  // What the owner has stored at a path after its recovery takes precedence in a repetition.
  void MarkSuccessorsOfRecoveredFiles() {
    std::map<std::string, uint64_t> deletion_sequences;
    for (const EntryVersion& file : history_.versions) {
      if (file.is_recovered && !file.IsLive())
        deletion_sequences[file.path] = file.deletion_sequence;
    }
    for (EntryVersion& file : history_.versions) {
      const auto recovered = deletion_sequences.find(file.path);
      file.is_recovered |= recovered != deletion_sequences.end() && !file.is_directory &&
                           file.deletion_sequence > recovered->second &&
                           !file.is_changed_by_no_purge_key && file.recovery_time_unix_ms <= 0;
    }
  }

  // An undeletion restores the newest version unless the owner selects another, and the newest of a
  // --no-purge key may be the attack.
  void IgnoreUndeletionsOfNewestVersions() {
    std::map<std::string, uint64_t> newest_versions;
    for (const EntryVersion& file : history_.versions) {
      if (file.is_changed_by_no_purge_key)
        newest_versions[file.path] = std::max(newest_versions[file.path], file.version);
    }
    for (EntryVersion& file : history_.versions) {
      if (file.is_changed_by_no_purge_key && file.version == newest_versions[file.path])
        file.is_undeleted = false;
    }
  }

  void SelectFiles() {
    // An earlier recovery into another directory has made copies, which have other versions.
    std::map<std::string, int64_t> copy_times;
    std::set<std::string> original_directory_paths;
    for (const EntryVersion& entry : history_.versions) {
      if (entry.is_directory && entry.is_original) original_directory_paths.insert(entry.path);
    }
    std::vector<uint64_t> selected_versions = std::move(history_.omitted_versions);
    std::vector<const EntryVersion*> unselected_files;
    for (const EntryVersion& file : history_.versions) {
      if (file.is_directory) continue;
      const bool is_selected = !IsAtOrBelowFile(file.path) &&
                               !HasPathBelow(file_paths_, file.path) &&
                               !(GetPriority(file) >= Priority::kWasInTrash &&
                                 original_directory_paths.contains(file.path));
      // Once restored here, the recovery of its own tree would not find it.
      if (is_selected && file.is_from_other_tree && !file.IsLive() && destination_ == root_) {
        result_.conflicts.push_back({file.trash_id, file.path});
        continue;
      }
      if (file.IsLive() && (!is_selected || file.IsRenamed())) removed_files_.push_back(&file);
      if (!is_selected) {
        unselected_files.push_back(&file);
        continue;
      }
      file_paths_.insert(file.path);
      if (file.IsLive() && destination_ != root_)
        copy_times[file.path] = file.modification_time_unix_ns;
      selected_versions.push_back(file.version);
      if (!file.IsLive() || file.IsRenamed()) restored_files_.push_back(&file);
    }
    std::ranges::sort(selected_versions);
    for (const EntryVersion* file : unselected_files) {
      const auto copy = copy_times.find(file->path);
      if (copy != copy_times.end() && copy->second == file->modification_time_unix_ns) continue;
      // A snapshot has the versions of its sources, and a recovered file can have a successor.
      const bool is_missing = file->is_original && !file->is_recovered &&
                              recovery_time_unix_ms_ != kEarliestRecoveryTimeUnixMs &&
                              !std::ranges::binary_search(selected_versions, file->version);
      (is_missing ? result_.conflicts : result_.superseded_files)
          .push_back({file->trash_id, file->GetLastPath()});
    }
  }

  void SelectDirectories() {
    for (const EntryVersion& directory : history_.versions) {
      if (!directory.is_directory || IsAtOrBelowFile(directory.path)) continue;
      if (directory.is_original || !directory.has_renamed_ancestor ||
          HasPathBelow(file_paths_, directory.path)) {
        directories_.emplace(directory.path, &directory);
      }
    }
  }

  // Removes the emptied directories that a key has renamed, or that have the path of a file.
  Task<> RemoveObsoleteDirectories() {
    std::map<std::string, const EntryVersion*> directories;
    for (const EntryVersion& directory : history_.versions) {
      if (directory.is_directory && directory.IsLive() &&
          (directory.IsRenamed() || IsAtOrBelowFile(directory.path))) {
        directories[directory.GetLastPath()] = &directory;
      }
    }
    for (const auto& [path, directory] : std::views::reverse(directories)) {
      if (failure_.ok()) co_await RemoveEntry(directory);
    }
  }

  // An existing directory gets the properties only of an original.
  std::vector<const EntryVersion*> ListRestoredDirectories() const {
    std::vector<const EntryVersion*> directories;
    for (const auto& [path, directory] : directories_) {
      const bool is_in_place = directory->IsLive() && !directory->IsRenamed();
      if (!history_.live_directory_paths.contains(path) ||
          (directory->is_original && !is_in_place)) {
        directories.push_back(directory);
      }
    }
    return directories;
  }

  Task<> RunSteps(std::vector<const EntryVersion*> versions, Step step) {
    TaskGroup tasks(core_.GetRuntime());
    for (const EntryVersion* version : versions) {
      co_await tasks.WaitForCapacity(kMaxConcurrentUndeletions);
      if (failure_.ok()) tasks.Spawn((this->*step)(version));
    }
    co_await tasks.Join();
  }

  // A conflict shows when the selected version is restored.
  Task<> RemoveEntry(const EntryVersion* entry) {
    RemoveOptions options = {.expected_file_id = entry->file_id};
    if (!entry->is_directory) options.expected_version = entry->version;
    const absl::Status status = co_await core_.Remove(entry->GetLastPath(), options);
    if (status.ok()) {
      if (entry->is_directory) history_.live_directory_paths.erase(entry->GetLastPath());
    } else if (IsConflict(status) || absl::IsNotFound(status)) {
      unremoved_ids_.insert(entry->file_id);
    } else {
      RecordFailure(status, *entry);
    }
  }

  Task<> RestoreEntry(const EntryVersion* entry) {
    absl::Status status = absl::AlreadyExistsError("the file is still in its renamed directory");
    if (!entry->is_directory && destination_ != root_) {
      status = co_await CopyFile(entry);
    } else if (entry->is_directory || !unremoved_ids_.contains(entry->file_id)) {
      proto::MutationRequest request;
      request.mutable_undelete()->set_trash_id(entry->file_id);
      request.mutable_undelete()->set_destination(GetDestination(*entry));
      request.mutable_undelete()->set_recovery_time_unix_ms(recovery_time_unix_ms_);
      status = (co_await core_.ApplyMutation(std::move(request))).status();
    }
    if (status.ok()) {
      if (!entry->is_directory || !history_.live_directory_paths.contains(entry->path)) {
        ++result_.restored_count;
      }
    } else if (!IsConflict(status)) {
      RecordFailure(status, *entry);
    } else if (!entry->is_directory) {
      result_.conflicts.push_back({entry->trash_id, entry->GetLastPath()});
    }
  }

  // The file stays in the trash, where a later recovery of the tree itself needs it.
  Task<absl::Status> CopyFile(const EntryVersion* entry) {
    const FileReference reference = FileReference::FromId(entry->file_id);
    CO_ASSIGN_OR_RETURN(FileInfo file, co_await core_.GetFileInfo(reference));
    PublishOptions target = {.path = GetDestination(*entry),
                             .create_parents = true,
                             .attributes = std::move(file.attributes),
                             .modification_time_unix_ns = file.modification_time_unix_ns};
    // A symbolic link, which is empty, cannot be a source.
    std::vector<ConcatenationSource> sources;
    if (file.size > 0) sources.push_back({.file = reference});
    co_return (co_await core_.Concatenate(std::move(sources), std::move(target), {})).status();
  }

  Task<> RestoreTime(const EntryVersion* directory) {
    const std::string path = GetDestination(*directory);
    absl::StatusOr<FileInfo> current = co_await core_.GetFileInfo(path);
    if (current.ok() && current->is_directory) {
      const FileUpdate update = {.modification_time_unix_ns = directory->modification_time_unix_ns};
      current = co_await core_.UpdateFile(FileReference::FromId(current->file_id), update);
    }
    if (!current.ok() && !IsConflict(current.status())) RecordFailure(current.status(), *directory);
  }

  std::string GetDestination(const EntryVersion& entry) const {
    return destination_ == root_ ? entry.path
                                 : destination_ + "/" + entry.path.substr(root_.size());
  }

  void RecordFailure(const absl::Status& status, const EntryVersion& entry) {
    if (failure_.ok() || GetReason(status) == ErrorReason::kOutcomeUnknown) {
      failure_ = AddContext(status, "cannot restore " + entry.path);
    }
  }

  ClientCore& core_;
  const std::string root_;
  const std::string destination_;
  const int64_t recovery_time_unix_ms_;
  TreeHistory history_;
  // The paths of the selected files, and the selected directories.
  std::set<std::string> file_paths_;
  std::map<std::string, const EntryVersion*> directories_;
  std::vector<const EntryVersion*> removed_files_;
  std::vector<const EntryVersion*> restored_files_;
  std::set<uint64_t> unremoved_ids_;
  UndeleteTreeResult result_;
  absl::Status failure_;
};

// Returns the top-level directory of `root` if a directory above `root` was deleted or renamed, or
// one was renamed into or out of it, and then replaces `entries` with those of that directory.
// Otherwise returns `root`. `core` and `entries` must outlive the task.
Task<absl::StatusOr<std::string>> WidenSelection(ClientCore& core, std::string root,
                                                 int64_t deleted_after_unix_ms,
                                                 std::vector<proto::TrashEntry>& entries) {
  std::string top_path = root.substr(0, root.find('/', 1));
  if (top_path == root) co_return root;
  auto selection = co_await SelectTrashEntries(core, top_path, deleted_after_unix_ms);
  // The key is limited to a path.
  if (absl::IsPermissionDenied(selection.status())) co_return root;
  CO_RETURN_IF_ERROR(selection.status());
  if (deleted_after_unix_ms <= kEarliestRecoveryTimeUnixMs) {
    // The first entry then determines the recovery time, so it must concern `root`.
    const auto first = std::ranges::find_if(selection->entries, [&](const auto& entry) {
      return IsAtOrBelow(entry.path(), root) ||
             (entry.file().is_directory() && IsAtOrBelow(root, entry.path()));
    });
    selection->entries.erase(selection->entries.begin(), first);
  }
  const auto moves_entries = [&](const proto::TrashEntry& entry) {
    if (IsPropertyRecord(entry)) return false;
    if (!IsAtOrBelow(entry.path(), root)) {
      const std::string& new_path = entry.renamed_path();
      return (entry.file().is_directory() && IsAtOrBelow(root, entry.path())) ||
             (!new_path.empty() && (IsAtOrBelow(new_path, root) || IsAtOrBelow(root, new_path)));
    }
    return !entry.renamed_path().empty() && !IsAtOrBelow(entry.renamed_path(), root);
  };
  // A recovery to an earlier time may have undone an earlier rename.
  if (std::ranges::none_of(selection->entries, moves_entries) &&
      std::ranges::none_of(selection->earlier_renames, moves_entries)) {
    co_return root;
  }
  entries = std::move(selection->entries);
  co_return top_path;
}

// Keeps the versions at or below `root`, and with `keeps_ancestors` what has the paths above it.
void NarrowHistory(TreeHistory& history, const std::string& root, bool keeps_ancestors) {
  for (EntryVersion& version : history.versions) {
    // An entry that has arrived from outside counts as a later one.
    if (!IsAtOrBelow(version.path, root) && version.IsRenamed() &&
        IsAtOrBelow(version.renamed_path, root)) {
      version.path = std::exchange(version.renamed_path, "");
      version.departure_sequence = version.deletion_sequence;
      version.is_original = false;
      version.is_from_other_tree = true;
    }
    if (!IsAtOrBelow(version.path, root)) history.omitted_versions.push_back(version.version);
  }
  std::erase_if(history.versions, [&](const EntryVersion& version) {
    return !IsAtOrBelow(version.path, root) &&
           !(keeps_ancestors && !version.is_property_record && IsAtOrBelow(root, version.path) &&
             (version.is_directory || (version.IsLive() && !version.IsRenamed())));
  });
}

absl::StatusOr<std::string> GetCanonicalPath(const std::string& path) {
  ASSIGN_OR_RETURN(const PathComponents components, SplitPath(path));
  return JoinPath(components);
}

}  // namespace

Task<absl::StatusOr<UndeleteTreeResult>> RecoverTree(ClientCore& core, std::string path,
                                                     UndeleteTreeOptions options,
                                                     std::vector<proto::TrashEntry> entries) {
  CO_ASSIGN_OR_RETURN(const std::string root, GetCanonicalPath(path));
  CO_ASSIGN_OR_RETURN(const std::string destination,
                      GetCanonicalPath(options.destination.empty() ? path : options.destination));
  const int64_t time_unix_ms = std::max(options.deleted_after_unix_ms, kEarliestRecoveryTimeUnixMs);
  const bool is_in_place = destination == root;
  CO_ASSIGN_OR_RETURN(const std::string scope,
                      co_await WidenSelection(core, root, options.deleted_after_unix_ms, entries));
  CO_ASSIGN_OR_RETURN(
      TreeHistory history,
      co_await ReadTreeHistory(core, is_in_place ? scope : root, is_in_place ? scope : destination,
                               entries, time_unix_ms));
  NarrowHistory(history, root, /*keeps_ancestors=*/is_in_place);
  std::vector<UndeleteConflict> conflicts;
  for (const proto::TrashEntry& entry : entries) {
    // The files of such a directory were not listed.
    if (IsRenameRecord(entry) &&
        (IsAtOrBelow(entry.path(), root) || IsAtOrBelow(root, entry.path())) &&
        (!is_in_place || !IsAtOrBelow(entry.renamed_path(), scope))) {
      conflicts.push_back({entry.trash_id(), entry.path()});
    }
  }
  const auto is_in_tree = [&](const std::string& entry_path) {
    return IsAtOrBelow(entry_path, root);
  };
  if (conflicts.empty() &&
      std::ranges::none_of(history.versions, is_in_tree, &EntryVersion::path) &&
      std::ranges::none_of(history.recovered_paths, is_in_tree)) {
    co_return MakeNoTrashEntryError(path, options);
  }
  TreeRecovery recovery(core, root, destination, time_unix_ms, std::move(history));
  co_return co_await recovery.Recover(std::move(conflicts));
}

}  // namespace rackfs
