#include "mirror/mirror_plan.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "client/posix_attributes.h"

namespace rackfs::mirror {
namespace {

using Entry = PartialTree::Entry;

// A history id, a version or a file id, and whether it is a file id. Two files with a shared prefix
// have a common key.
using ContentKey = std::tuple<uint64_t, uint64_t, bool>;

absl::InlinedVector<ContentKey, 4> ListContentKeys(uint64_t history_id, const FileInfo& file) {
  absl::InlinedVector<ContentKey, 4> keys = {{history_id, file.version, false},
                                             {history_id, file.file_id, true}};
  if (const std::optional<FileOrigin> origin = FileOrigin::FindInFile(file)) {
    keys.insert(keys.end(), {{origin->history_id, origin->version, false},
                             {origin->history_id, origin->file_id, true}});
  }
  return keys;
}

bool IsFile(const Entry* entry) {
  return entry != nullptr && !entry->file.empty() && !entry->is_directory;
}
bool IsAbsent(const Entry* entry) { return entry != nullptr && entry->file.empty(); }

class Planner {
 public:
  Planner(const PartialTree& source, PartialTree& destination, const FileMatcher& matcher,
          const ExclusionFilter& filter, bool deletes_extraneous)
      : source_(source),
        destination_(destination),
        matcher_(matcher),
        filter_(filter),
        deletes_extraneous_(deletes_extraneous) {}

  MirrorPlan BuildPlan() && {
    VisitPresentEntries(destination_, std::bind_front(&Planner::IndexDisplacedFile, this));
    if (deletes_extraneous_ && !paths_by_id_.empty()) {
      VisitPresentEntries(source_, std::bind_front(&Planner::InferDirectoryRename, this));
    }
    VisitPresentEntries(source_, std::bind_front(&Planner::PlanSourceEntry, this));
    PlanDeletions();
    PlanDirectoryUpdates();
    return std::move(plan_);
  }

 private:
  // A path is excluded by the type that it has in either tree.
  bool IsExcluded(const std::string& path, const Entry& entry, const PartialTree& other) const {
    if (path.empty() || !filter_.IsExcluded(path, /*is_directory=*/true)) return false;
    const Entry* other_entry = other.FindEntry(path);
    return entry.is_directory || (other_entry != nullptr && other_entry->is_directory) ||
           filter_.IsExcluded(path, /*is_directory=*/false);
  }

  template <typename Visitor>
  void VisitPresentEntries(const PartialTree& tree, const Visitor& visitor) {
    const PartialTree& other = &tree == &source_ ? destination_ : source_;
    for (const auto& [path, entry] : tree.GetEntries()) {
      if (!entry.file.empty() && !IsExcluded(path, entry, other)) visitor(path, entry);
    }
  }

  // Indexes the files whose content is not what the source has at their path.
  void IndexDisplacedFile(const std::string& path, const Entry& entry) {
    if (entry.is_directory) return;
    const FileInfo file = *entry.DecodeFile();
    const std::optional<FileInfo> source_file = source_.FindFile(path);
    if (source_file && !source_file->is_directory && matcher_.HasEqualContent(*source_file, file)) {
      if (IsCurrent(*source_file, file) && !NeedsAdoption(path, file))
        current_ids_.insert(source_file->file_id);
      return;
    }
    paths_by_id_[file.file_id] = path;
    for (const ContentKey& key : ListContentKeys(matcher_.destination_history_id, file)) {
      ids_by_key_.emplace(key, file.file_id);
    }
  }

  static bool IsCurrent(const FileInfo& source_file, const FileInfo& file) {
    return HasEqualProperties(source_file, file) &&
           source_file.retain_until_unix_ms <= file.retain_until_unix_ms;
  }

  // True if the current `file` would be a conflict in a later run unless it gets a FileOrigin.
  bool NeedsAdoption(const std::string& path, const FileInfo& file) const {
    if (!matcher_.adopts_equal_files || moved_ids_.contains(file.file_id)) return false;
    const std::optional<FileOrigin> origin = FileOrigin::FindInFile(file);
    if (origin && origin->history_id == matcher_.source_history_id && origin->IsUnchanged(file) &&
        origin->HasLocation(FindLocation(destination_, path))) {
      return false;
    }
    return !IsImmutable(path) && !ownership_.IsReplaceable(source_, destination_, path);
  }

  // Returns a plan without a path, for the displaced file with the longest shared prefix.
  std::optional<PlannedFile> FindBase(const FileInfo& source_file) const {
    std::optional<PlannedFile> best;
    if (paths_by_id_.empty()) return best;
    for (const ContentKey& key : ListContentKeys(matcher_.source_history_id, source_file)) {
      const auto id = ids_by_key_.find(key);
      if (id == ids_by_key_.end()) continue;
      const std::string& path = paths_by_id_.at(id->second);
      const auto prefix = matcher_.FindSharedPrefix(source_file, *destination_.FindFile(path));
      if (prefix && (!best || prefix->length > best->prefix.length)) {
        best = {.base_path = path, .prefix = *prefix};
      }
    }
    return best;
  }

  // Directories have no FileOrigin, because the S3 gateway keeps an empty directory that has
  // attributes. A new directory instead takes over the one that has most of its files.
  void InferDirectoryRename(const std::string& path, const Entry& entry) {
    if (!entry.is_directory || !entry.is_listed || !IsAbsent(destination_.FindEntry(path))) return;
    for (std::string parent = path; !parent.empty();) {
      parent = GetParentPath(parent);
      if (IsFile(destination_.FindEntry(parent))) return;
    }
    absl::flat_hash_map<std::string, uint64_t> file_counts;
    for (auto child = source_.GetEntries().upper_bound(path);
         child != source_.GetEntries().end() && IsBelow(child->first, path); ++child) {
      if (!IsFile(&child->second)) continue;
      const std::optional<PlannedFile> base = FindBase(*child->second.DecodeFile());
      const std::string_view suffix = std::string_view(child->first).substr(path.size());
      if (!base || !base->base_path.ends_with(suffix)) continue;
      const std::string old_path =
          base->base_path.substr(0, base->base_path.size() - suffix.size());
      const Entry* successor = source_.FindEntry(old_path);
      const Entry* directory = destination_.FindEntry(old_path);
      if (successor != nullptr && !successor->is_directory && directory != nullptr &&
          directory->is_listed &&
          2 * ++file_counts[old_path] > directory->DecodeFile()->file_count) {
        if (CanRenameDirectory(old_path, path)) {
          RenameDirectory(old_path, path);
        } else {
          plan_.directory_successors.push_back({old_path, path});
        }
        return;
      }
    }
  }

  // Excluded and locked entries must stay where they are, and no path may get content that the
  // source does not have there. A file without a FileOrigin must get one before it moves, or
  // FileOwnership would take the move for someone else's.
  bool CanRenameDirectory(const std::string& old_path, const std::string& path) const {
    if (IsImmutable(old_path)) return false;
    for (auto child = destination_.GetEntries().upper_bound(old_path);
         child != destination_.GetEntries().end() && IsBelow(child->first, old_path); ++child) {
      const auto& [child_path, entry] = *child;
      if (entry.file.empty()) continue;
      const std::string new_path = path + child_path.substr(old_path.size());
      const std::optional<FileInfo> source_file = source_.FindFile(new_path);
      if (!source_file || source_file->is_directory != entry.is_directory ||
          IsExcluded(child_path, entry, source_) || IsExcluded(new_path, entry, source_) ||
          entry.IsImmutableAt(matcher_.destination_time_unix_ns)) {
        return false;
      }
      if (!entry.is_directory && (!matcher_.HasEqualContent(*source_file, *entry.DecodeFile()) ||
                                  !ownership_.IsOwnCopy(source_, destination_, child_path))) {
        return false;
      }
    }
    return true;
  }

  // True if the destination refuses to change the entry at `path`.
  bool IsImmutable(std::string path) const {
    for (; !path.empty(); path = GetParentPath(path)) {
      const Entry* entry = destination_.FindEntry(path);
      if (entry != nullptr && entry->IsImmutableAt(matcher_.destination_time_unix_ns)) return true;
    }
    return false;
  }

  void RenameDirectory(const std::string& old_path, const std::string& path) {
    plan_.directory_renames.push_back({old_path, path});
    changed_directories_.insert({GetParentPath(old_path), GetParentPath(path)});
    destination_.MoveSubtree(old_path, path);
    for (auto child = destination_.GetEntries().upper_bound(path);
         child != destination_.GetEntries().end() && IsBelow(child->first, path); ++child) {
      if (!IsFile(&child->second)) continue;
      const uint64_t file_id = child->second.DecodeFile()->file_id;
      moved_ids_.insert(file_id);
      const auto indexed = paths_by_id_.find(file_id);
      if (indexed != paths_by_id_.end()) indexed->second = child->first;
    }
  }

  void PlanSourceEntry(const std::string& path, const Entry& entry) {
    if (!entry.is_directory) {
      const FileInfo file = *entry.DecodeFile();
      if (!current_ids_.contains(file.file_id)) PlanFile(path, file);
    } else if (const Entry* existing = destination_.FindEntry(path);
               existing == nullptr || !existing->is_directory) {
      plan_.created_directories.push_back(path);
      changed_directories_.insert({path, GetParentPath(path)});
    }
  }

  void PlanFile(const std::string& path, const FileInfo& source_file) {
    std::optional<FileInfo> original = destination_.FindFile(path);
    if (original && original->is_directory) original.reset();
    PlannedFile planned;
    const auto prefix = original ? matcher_.FindSharedPrefix(source_file, *original) : std::nullopt;
    if (prefix) planned = {.base_path = path, .prefix = *prefix};
    if (!prefix || prefix->length < source_file.size) {
      const std::optional<PlannedFile> base = FindBase(source_file);
      if (base && (!prefix || base->prefix.length > prefix->length)) planned = *base;
    }
    planned.path = path;
    planned.copied_bytes = source_file.size - planned.prefix.length;
    planned.action = original ? MirrorAction::kReplace : MirrorAction::kCreate;

    const std::optional<FileInfo> base =
        planned.base_path.empty() ? std::nullopt : destination_.FindFile(planned.base_path);
    if (base && base->size == planned.prefix.length &&
        (planned.copied_bytes == 0 || !FindSymlinkTarget(*base))) {
      if (planned.base_path == path) {
        if (planned.copied_bytes == 0 && IsCurrent(source_file, *base)) {
          if (!planned.prefix.is_certain || !NeedsAdoption(path, *base)) return;
          planned.changes_base = true;
          planned.action = MirrorAction::kUpdate;
          plan_.files.push_back(std::move(planned));
          return;
        }
        planned.changes_base = true;
        planned.action = planned.copied_bytes > 0 ? MirrorAction::kAppend : MirrorAction::kUpdate;
      } else if (planned.copied_bytes == 0 && planned.prefix.is_certain &&
                 ClaimForRename(planned.base_path)) {
        // With other content, the file would be wrong at one of its two paths for a while.
        planned.changes_base = true;
        planned.action = MirrorAction::kRename;
        CheckReplaceable(planned.base_path, *base);
        changed_directories_.insert(GetParentPath(planned.base_path));
      }
    }
    planned.stages_base =
        planned.prefix.length > 0 && planned.base_path != path && !planned.changes_base &&
        (!IsAbsent(source_.FindEntry(planned.base_path)) || IsBlocking(planned.base_path));
    const bool only_locks =
        planned.action == MirrorAction::kUpdate && HasEqualProperties(source_file, *base);
    if (original && !only_locks) CheckReplaceable(path, *original);
    // A lock advances the change time, so a file that is replaceable by that gets an origin first.
    planned.only_locks = only_locks && (IsImmutable(path) || moved_ids_.contains(base->file_id) ||
                                        ownership_.IsOwnCopy(source_, destination_, path) ||
                                        !ownership_.IsReplaceable(source_, destination_, path));
    if (original && planned.base_path != path) ++plan_.trashed_file_count;
    // An uncertain prefix can lead to a replacement.
    if (!only_locks &&
        (planned.base_path != path || !planned.changes_base || !planned.prefix.is_certain)) {
      changed_directories_.insert(GetParentPath(path));
    }
    plan_.files.push_back(std::move(planned));
  }

  // A file can be renamed once, if it would otherwise be deleted after the copies.
  bool ClaimForRename(const std::string& path) {
    return deletes_extraneous_ && IsAbsent(source_.FindEntry(path)) && !IsBlocking(path) &&
           !IsImmutable(path) && renamed_paths_.insert(path).second;
  }

  bool IsBlocking(std::string path) const {
    const Entry* source_entry = source_.FindEntry(path);
    if (source_entry != nullptr && source_entry->is_directory) {
      return !destination_.FindEntry(path)->is_directory;
    }
    if (IsFile(source_entry)) return destination_.FindEntry(path)->is_directory;
    while (IsAbsent(source_entry) && !path.empty()) {
      source_entry = source_.FindEntry(path = GetParentPath(path));
    }
    return IsFile(source_entry);
  }

  // Nobody can delete a locked entry. That is an error only if the mirror has created it.
  bool MustKeepEntry(const std::string& path, const Entry& entry) const {
    return deletes_extraneous_ && IsAbsent(source_.FindEntry(path)) &&
           entry.IsImmutableAt(matcher_.destination_time_unix_ns) &&
           (entry.is_directory || !ownership_.IsOwnCopy(source_, destination_, path));
  }

  void PlanDeletions() {
    std::set<std::string> kept_paths;
    const std::string* kept_path = nullptr;
    for (const auto& [path, entry] : destination_.GetEntries()) {
      if (entry.file.empty()) continue;
      if (kept_path != nullptr && IsBelow(path, *kept_path)) {
        kept_paths.insert(path);
        continue;
      }
      if (!IsExcluded(path, entry, source_)) {
        if (!MustKeepEntry(path, entry)) continue;
        kept_path = &path;
        kept_paths.insert(path);
        plan_.kept_paths.push_back(path);
      }
      for (std::string parent = path; !parent.empty();) {
        kept_paths.insert(parent = GetParentPath(parent));
      }
    }
    VisitPresentEntries(destination_, [&](const std::string& path, const Entry& entry) {
      const Entry* source_entry = source_.FindEntry(path);
      const bool is_blocking = IsBlocking(path);
      if (!is_blocking && !(deletes_extraneous_ && IsAbsent(source_entry))) {
        if (!IsAbsent(source_entry) || entry.is_directory) return;
        if (ownership_.IsReplaceable(source_, destination_, path)) {
          ++plan_.extraneous_file_count;
        } else if (FileOrigin::FindInFile(*entry.DecodeFile())) {
          plan_.leaves_foreign_copy = true;
        }
        return;
      }
      if (kept_paths.contains(path)) {
        if (IsFile(source_entry)) plan_.unremovable_paths.push_back(path);
        return;
      }
      if (renamed_paths_.contains(path)) return;
      if (!entry.is_directory) {
        CheckReplaceable(path, *entry.DecodeFile());
        ++plan_.trashed_file_count;
        ++plan_.deleted_file_count;
      }
      (is_blocking ? plan_.blocking_paths : plan_.deleted_paths).push_back(path);
      changed_directories_.insert(GetParentPath(path));
    });
  }

  void PlanDirectoryUpdates() {
    VisitPresentEntries(source_, [&](const std::string& path, const Entry& entry) {
      if (!entry.is_directory) return;
      if (!changed_directories_.contains(path)) {
        if (HasEqualProperties(*entry.DecodeFile(), *destination_.FindFile(path))) return;
        plan_.directories_with_other_properties.push_back(path);
      }
      plan_.updated_directories.push_back(path);
    });
  }

  void CheckReplaceable(const std::string& path, const FileInfo& file) {
    const std::optional<FileOrigin> origin = FileOrigin::FindInFile(file);
    plan_.changes_copy_of_earlier_epoch |= origin &&
                                           origin->history_id == matcher_.source_history_id &&
                                           origin->version < matcher_.source_epoch_start_version;
    if (!moved_ids_.contains(file.file_id) &&
        !ownership_.IsReplaceable(source_, destination_, path)) {
      plan_.conflicting_paths.push_back(path);
    }
  }

  const PartialTree& source_;
  PartialTree& destination_;
  const FileMatcher& matcher_;
  const FileOwnership& ownership_ = matcher_.ownership;
  const ExclusionFilter& filter_;
  const bool deletes_extraneous_;
  MirrorPlan plan_;
  // The files of the source that need no change.
  absl::flat_hash_set<uint64_t> current_ids_;
  // The displaced files of the destination.
  absl::flat_hash_map<ContentKey, uint64_t> ids_by_key_;
  absl::flat_hash_map<uint64_t, std::string> paths_by_id_;
  // The files of renamed directories, all of which are own copies.
  absl::flat_hash_set<uint64_t> moved_ids_;
  absl::flat_hash_set<std::string> renamed_paths_;
  absl::flat_hash_set<std::string> changed_directories_;
};

}  // namespace

std::optional<FileMatcher::SharedPrefix> FileMatcher::FindSharedPrefix(
    const FileInfo& source, const FileInfo& destination) const {
  if (source_history_id == destination_history_id && source.version == destination.version) {
    return SharedPrefix{source.size, true};
  }
  // After a failback each file can have an origin. This one covers the whole destination.
  if (const std::optional<FileOrigin> source_origin = FileOrigin::FindInFile(source);
      source_origin && source_origin->history_id == destination_history_id &&
      source_origin->version == destination.version && source_origin->size == destination.size) {
    return SharedPrefix{destination.size, source_origin->IsUnchanged(source)};
  }
  const std::optional<FileOrigin> origin = FileOrigin::FindInFile(destination);
  if (origin && origin->history_id == source_history_id) {
    // After a restore, a file can have grown with other bytes than it had before.
    const bool has_only_grown = origin->file_id == source.file_id &&
                                origin->rewrite_version == source.rewrite_version &&
                                origin->version >= source_epoch_start_version;
    if ((origin->version == source.version || has_only_grown) && origin->size <= source.size) {
      return SharedPrefix{origin->size, origin->IsUnchanged(destination)};
    }
  }
  if (source.size == 0 && destination.size == 0 &&
      FindSymlinkTarget(source) == FindSymlinkTarget(destination)) {
    return SharedPrefix{0, true};
  }
  return std::nullopt;
}

bool FileMatcher::HasEqualContent(const FileInfo& source, const FileInfo& destination) const {
  const std::optional<SharedPrefix> prefix = FindSharedPrefix(source, destination);
  return prefix && prefix->length == source.size && prefix->length == destination.size;
}

bool MirrorPlan::IsEmpty() const {
  return directory_renames.empty() && blocking_paths.empty() && files.empty() &&
         deleted_paths.empty() && updated_directories.empty();
}

void MirrorPlan::VisitChanges(const PartialTree& destination,
                              const std::function<void(const MirrorChange&)>& visit_change) const {
  const auto format_directory = [](const std::string& path) {
    return path.empty() ? "./" : path + "/";
  };
  const auto visit_entries = [&](MirrorAction action, const std::deque<std::string>& paths) {
    for (const std::string& path : paths) {
      visit_change(
          {action, destination.FindEntry(path)->is_directory ? format_directory(path) : path});
    }
  };
  for (const std::string& path : conflicting_paths) visit_change({MirrorAction::kConflict, path});
  for (const auto& [old_path, path] : directory_renames) {
    visit_change({MirrorAction::kRename, format_directory(path), format_directory(old_path)});
  }
  visit_entries(MirrorAction::kDelete, blocking_paths);
  for (const std::string& path : created_directories) {
    visit_change({MirrorAction::kCreate, format_directory(path)});
  }
  for (const PlannedFile& file : files) {
    visit_change(
        {file.action, file.path, file.action == MirrorAction::kRename ? file.base_path : ""});
  }
  visit_entries(MirrorAction::kDelete, deleted_paths);
  visit_entries(MirrorAction::kKeep, kept_paths);
  for (const std::string& path : directories_with_other_properties) {
    visit_change({MirrorAction::kUpdate, format_directory(path)});
  }
}

MirrorPlan PlanMirror(const PartialTree& source, PartialTree& destination,
                      const FileMatcher& matcher, const ExclusionFilter& filter,
                      bool deletes_extraneous) {
  return Planner(source, destination, matcher, filter, deletes_extraneous).BuildPlan();
}

}  // namespace rackfs::mirror
