#include "simulation/harness/file_model.h"

#include <algorithm>
#include <array>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

namespace rackfs {
namespace {

using enum OperationKind;

std::string GetParent(const std::string& path) { return path.substr(0, path.rfind('/')); }

bool IsAtOrBelow(const std::string& path, const std::string& ancestor) {
  return path == ancestor || path.starts_with(ancestor + "/");
}

// True if the operation gives a new file or directory the name `path`.
bool CreatesEntry(OperationKind kind) {
  return kind == kUpload || kind == kStreamUpload || kind == kConcatenate || kind == kSnapshot ||
         kind == kRename || kind == kUndelete || kind == kCreateDirectory;
}

}  // namespace

std::string FileOperation::FormatDescription() const {
  static constexpr std::array kNames = {
      "upload",   "stream_upload",    "create_file", "append",      "append_record", "write_at",
      "truncate", "concatenate",      "snapshot",    "rename",      "remove",        "undelete",
      "purge",    "create_directory", "read",        "stream_read", "checksum",      "get_size",
      "list"};
  return absl::StrFormat("%s path=%s sources=[%s] data_length=%d range=%d+%d overwrite=%d purge=%d",
                         kNames.at(static_cast<size_t>(kind)), path,
                         absl::StrJoin(source_paths, ","), data.length, range.offset,
                         static_cast<int64_t>(range.length), overwrite, purge);
}

std::string FormatResult(const absl::StatusOr<Observation>& result) {
  if (!result.ok()) return result.status().ToString();
  return absl::StrFormat("number=%d crc32c=%08x %s", result->number, result->crc32c,
                         result->listing);
}

bool FileModel::ApplyObservedOperation(const FileOperation& operation,
                                       const absl::StatusOr<Observation>& result,
                                       const DataPool& pool) {
  if (absl::IsNotFound(result.status())) return HasMissingInput(operation);
  if (absl::IsAlreadyExists(result.status())) return HasDestinationConflict(operation);
  return ApplyOperation(operation, pool) == result;
}

absl::StatusOr<Observation> FileModel::ApplyOperation(const FileOperation& operation,
                                                      const DataPool& pool) {
  if (HasMissingInput(operation)) return absl::NotFoundError("");
  if (HasDestinationConflict(operation)) return absl::AlreadyExistsError("");
  return operation.IsMutation() ? ApplyMutation(operation) : ApplyQuery(operation, pool);
}

bool FileModel::HasDestinationConflict(const FileOperation& operation) const {
  return CreatesEntry(operation.kind) && !operation.overwrite && entries_.contains(operation.path);
}

bool FileModel::HasMissingInput(const FileOperation& operation) const {
  const auto is_missing = [this](const std::string& path) {
    return path != kRootDirectory && !entries_.contains(path);
  };
  if (operation.kind == kPurge || operation.kind == kList) return false;
  if (operation.kind == kUndelete) {
    return std::ranges::count(trash_, operation.path, &TrashedTree::path) == 0;
  }
  const bool can_create =
      CreatesEntry(operation.kind) || operation.kind == kCreateFile || operation.kind == kAppend;
  return is_missing(can_create ? GetParent(operation.path) : operation.path) ||
         std::ranges::any_of(operation.source_paths, is_missing);
}

Observation FileModel::ApplyMutation(const FileOperation& operation) {
  const std::string& path = operation.path;
  FileContent content(operation.data);
  switch (operation.kind) {
    case kConcatenate:
      for (const std::string& source : operation.source_paths) {
        content.AppendContent(entries_.at(source).content);
      }
      [[fallthrough]];
    case kUpload:
    case kStreamUpload:
      InsertTree(path, {{"", {.content = content}}});
      return {content.GetSize()};
    case kCreateFile:
    case kAppend:
      entries_[path].content.AppendContent(content);
      break;
    case kAppendRecord:
      entries_.at(path).content.AppendContent(content);
      return {entries_.at(path).content.GetSize() - content.GetSize()};
    case kWriteAt:
      entries_.at(path).content.WriteRange(operation.range.offset, operation.data);
      break;
    case kTruncate:
      entries_.at(path).content.Resize(operation.range.offset);
      break;
    case kSnapshot:
      InsertTree(path, CopyTree(operation.source_paths.front()));
      return {};
    case kRename:
      InsertTree(path, TakeTree(operation.source_paths.front()));
      return {};
    case kRemove:
      if (!operation.purge) MoveToTrash(path);
      TakeTree(path);
      return {};
    case kUndelete:
      RestoreFromTrash(path);
      return {};
    case kPurge:
      return {
          std::erase_if(trash_, [&](const auto& item) { return IsAtOrBelow(item.path, path); })};
    default:
      entries_[path].is_directory = true;
      return {};
  }
  return {entries_.at(path).content.GetSize()};
}

Observation FileModel::ApplyQuery(const FileOperation& operation, const DataPool& pool) const {
  if (operation.kind == kList) return ListEntries(operation.path);
  const FileContent& content = entries_.at(operation.path).content;
  if (operation.kind == kGetSize) return {content.GetSize()};
  const FileContent slice = content.GetSlice(operation.range.offset, operation.range.length);
  return {operation.kind == kChecksum ? content.GetSize() : slice.GetSize(),
          slice.ComputeCrc32c(pool)};
}

Observation FileModel::ListEntries(const std::string& prefix) const {
  Observation observation;
  for (const auto& [path, entry] : entries_) {
    if (GetParent(path) != kRootDirectory || !path.starts_with(prefix)) continue;
    uint64_t size = 0;
    for (const auto& [relative_path, descendant] : CopyTree(path))
      size += descendant.content.GetSize();
    absl::StrAppendFormat(&observation.listing, "%s:%d ", path.substr(path.rfind('/') + 1), size);
  }
  return observation;
}

FileModel::Tree FileModel::CopyTree(const std::string& path) const {
  Tree tree;
  for (const auto& [entry_path, entry] : entries_) {
    if (IsAtOrBelow(entry_path, path)) tree[entry_path.substr(path.size())] = entry;
  }
  return tree;
}

FileModel::Tree FileModel::TakeTree(const std::string& path) {
  Tree tree = CopyTree(path);
  for (const auto& [relative_path, entry] : tree) entries_.erase(path + relative_path);
  return tree;
}

void FileModel::MoveToTrash(const std::string& path) { trash_.push_back({path, TakeTree(path)}); }

void FileModel::InsertTree(const std::string& path, const Tree& tree) {
  if (entries_.contains(path)) MoveToTrash(path);
  for (const auto& [relative_path, entry] : tree) entries_[path + relative_path] = entry;
}

void FileModel::RestoreFromTrash(const std::string& path) {
  const auto newest = std::ranges::find(trash_.rbegin(), trash_.rend(), path, &TrashedTree::path);
  InsertTree(path, newest->tree);
  trash_.erase(std::next(newest).base());
  for (std::string parent = GetParent(path); parent != kRootDirectory; parent = GetParent(parent)) {
    entries_[parent].is_directory = true;
  }
}

}  // namespace rackfs
