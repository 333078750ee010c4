#include "mirror/tree_difference.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "client/administration.h"
#include "client/posix_attributes.h"
#include "client/tree/parallel_jobs.h"
#include "client/tree/tree_comparison.h"
#include "common/mutex.h"
#include "common/status.h"

namespace rackfs::mirror {
namespace {

constexpr size_t kComparisonJobCount = 8;

// Each read returns its buffer before the next one starts. Two open streams for each job could wait
// for each other's share of the client's memory.
constexpr uint64_t kComparisonBytes = uint64_t{4} << 20;

// Unequal CRCs prove a difference without a transfer, but equal ones prove nothing.
absl::StatusOr<bool> HaveEqualBytes(Client& client, const FileReference& first,
                                    const FileReference& second) {
  auto pending_checksum = client.ComputeChecksum(first);
  ASSIGN_OR_RETURN(const FileChecksum second_checksum, client.ComputeChecksum(second).Get());
  ASSIGN_OR_RETURN(const FileChecksum first_checksum, pending_checksum.Get());
  if (first_checksum.crc32c != second_checksum.crc32c) return false;
  for (uint64_t offset = 0; offset < first_checksum.file.size; offset += kComparisonBytes) {
    auto pending_data = client.ReadFile(first, {offset, kComparisonBytes});
    ASSIGN_OR_RETURN(const Buffer second_data,
                     client.ReadFile(second, {offset, kComparisonBytes}).Get());
    ASSIGN_OR_RETURN(const Buffer first_data, pending_data.Get());
    if (first_data.GetView() != second_data.GetView()) return false;
  }
  return true;
}

mode_t GetMode(const FileInfo& file) {
  return FindModeAttribute(file).value_or(file.is_directory ? kDefaultDirectoryMode
                                                            : kDefaultFileMode);
}

Attributes MaskPosixAttributes(Attributes attributes) {
  attributes.erase(kSymlinkAttribute);
  SetModeAttribute(0, attributes);
  return attributes;
}

// Reports only those changes of content that the metadata proves.
ChangedProperties CompareMetadata(const FileInfo& old_file, const FileInfo& new_file) {
  const bool is_file = !old_file.is_directory;
  return {.content = is_file && (old_file.size != new_file.size ||
                                 FindSymlinkTarget(old_file) != FindSymlinkTarget(new_file)),
          .mode = GetMode(old_file) != GetMode(new_file),
          .modification_time =
              is_file && old_file.modification_time_unix_ns != new_file.modification_time_unix_ns,
          .attributes =
              old_file.attributes != new_file.attributes &&
              MaskPosixAttributes(old_file.attributes) != MaskPosixAttributes(new_file.attributes)};
}

// The source of each pair is the new entry, and the destination the old one.
class ChangeCollector final : public TreePairVisitor {
 public:
  explicit ChangeCollector(Client& client) : client_(client) {}

  absl::StatusOr<bool> VisitPair(const EntryPair& pair) override {
    if (pair.source == nullptr || pair.destination == nullptr ||
        pair.source->type != pair.destination->type) {
      if (pair.destination != nullptr)
        removed_entries_.insert({pair.destination->file.version, {pair.path, *pair.destination}});
      if (pair.source != nullptr) added_entries_.push_back({pair.path, *pair.source});
      return true;
    }
    const FileInfo& old_file = pair.destination->file;
    const FileInfo& new_file = pair.source->file;
    TreeChange change = {.type = pair.source->type,
                         .path = pair.path,
                         .properties = CompareMetadata(old_file, new_file)};
    if (change.type != TreeEntryType::kFile || change.properties.content || new_file.size == 0 ||
        old_file.version == new_file.version) {
      AddModification(std::move(change));
      return true;
    }
    RETURN_IF_ERROR(comparisons_.AddJob([this, change, old_id = old_file.file_id,
                                         new_id = new_file.file_id] {
      return AddContext(CompareContent(change, old_id, new_id), "cannot compare ./" + change.path);
    }));
    return true;
  }

  absl::StatusOr<std::vector<TreeChange>> FinishChanges() {
    const absl::Status status = comparisons_.Finish();
    RETURN_IF_ERROR(first_error_);
    RETURN_IF_ERROR(status);
    const MutexLock lock(mutex_);
    for (const NamedEntry& added : added_entries_) changes_.push_back(ClassifyAddition(added));
    for (const auto& [version, removed] : removed_entries_) {
      changes_.push_back({ChangeKind::kRemoved, removed.entry.type, removed.path});
    }
    std::ranges::sort(changes_, {},
                      [](const TreeChange& change) { return std::tie(change.path, change.kind); });
    return std::move(changes_);
  }

 private:
  struct NamedEntry {
    std::string path;
    TreeEntry entry;
  };

  absl::Status CompareContent(TreeChange change, uint64_t old_id, uint64_t new_id) {
    ASSIGN_OR_RETURN(const bool is_equal, HaveEqualBytes(client_, FileReference::FromId(old_id),
                                                         FileReference::FromId(new_id)));
    change.properties.content = !is_equal;
    AddModification(std::move(change));
    return absl::OkStatus();
  }

  void AddModification(TreeChange change) {
    if (change.properties == ChangedProperties()) return;
    const MutexLock lock(mutex_);
    changes_.push_back(std::move(change));
  }

  // A removed entry with the version of `added` is the same file, or a snapshot of it.
  TreeChange ClassifyAddition(const NamedEntry& added) {
    const auto removed = removed_entries_.find(added.entry.file.version);
    if (added.entry.file.is_directory || removed == removed_entries_.end() ||
        removed->second.entry.type != added.entry.type) {
      return {ChangeKind::kAdded, added.entry.type, added.path};
    }
    TreeChange change = {ChangeKind::kRenamed, added.entry.type, added.path, removed->second.path,
                         CompareMetadata(removed->second.entry.file, added.entry.file)};
    removed_entries_.erase(removed);
    return change;
  }

  Client& client_;
  std::vector<NamedEntry> added_entries_;
  // By FileInfo::version.
  std::multimap<uint64_t, NamedEntry> removed_entries_;
  Mutex mutex_;
  std::vector<TreeChange> changes_ ABSL_GUARDED_BY(mutex_);
  // Owned by `comparisons_` until that has finished.
  absl::Status first_error_;
  ParallelJobs comparisons_{kComparisonJobCount,
                            [this](const absl::Status& error) { first_error_.Update(error); }};
};

}  // namespace

absl::StatusOr<std::vector<TreeChange>> ListTreeChanges(
    Client& client, const std::string& old_root, const std::string& new_root,
    const std::vector<std::string>& excluded_patterns) {
  ASSIGN_OR_RETURN(ExclusionFilter filter,
                   ExclusionFilter::ParsePatterns(excluded_patterns, {old_root, new_root}));
  const uint64_t rollback_count = GetRollbackCount(client);
  const StoredTreeReader old_tree(client, old_root);
  const StoredTreeReader new_tree(client, new_root);
  ASSIGN_OR_RETURN(const TreeEntry old_entry, old_tree.GetRoot());
  ASSIGN_OR_RETURN(const TreeEntry new_entry, new_tree.GetRoot());
  ChangeCollector collector(client);
  const TreeComparison comparison = {new_tree, old_tree, std::move(filter)};
  RETURN_IF_ERROR(comparison.VisitTrees({"", &new_entry, &old_entry}, collector));
  absl::StatusOr<std::vector<TreeChange>> changes = collector.FinishChanges();
  if (GetRollbackCount(client) == rollback_count) return changes;
  return absl::AbortedError("the masters were restored during the comparison");
}

}  // namespace rackfs::mirror
