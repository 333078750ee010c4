#include "chunkserver/replica/duplicate_set.h"

namespace rackfs {

void DuplicateSet::AddFile(const ReplicaName& name) {
  names_.emplace(name.chunk_id, name);
  open_files_.clear();
}

void DuplicateSet::EraseFile(const ReplicaName& name) {
  for (auto [entry, end] = names_.equal_range(name.chunk_id); entry != end; ++entry) {
    if (entry->second != name) continue;
    names_.erase(entry);
    open_files_.clear();
    return;
  }
}

std::vector<ReplicaName> DuplicateSet::ListFiles(ChunkId chunk_id) const {
  std::vector<ReplicaName> names;
  for (auto [entry, end] = names_.equal_range(chunk_id); entry != end; ++entry) {
    names.push_back(entry->second);
  }
  return names;
}

std::optional<ChunkId> DuplicateSet::FindNextChunk(ChunkId chunk_id) const {
  const auto entry = names_.upper_bound(chunk_id);
  return entry == names_.end() ? std::nullopt : std::optional(entry->first);
}

Task<absl::StatusOr<DuplicateSet::Files>> DuplicateSet::OpenFiles(ChunkId chunk_id) {
  if (!open_files_.empty() && open_files_.front()->chunk_id == chunk_id) co_return open_files_;
  const std::vector<ReplicaName> names = ListFiles(chunk_id);
  Files files;
  bool is_cacheable = true;
  for (const ReplicaName& name : names) {
    absl::StatusOr<std::shared_ptr<ReplicaFile>> file = co_await LoadReplica(device_, name);
    // A read error that causes a gap or hides a file may pass.
    is_cacheable = is_cacheable && file.ok() && !(*file)->has_damaged_index;
    if (absl::IsNotFound(file.status()) || absl::IsDataLoss(file.status())) continue;
    CO_RETURN_IF_ERROR(file.status());
    files.push_back(*std::move(file));
  }
  if (is_cacheable && !files.empty()) open_files_ = files;
  co_return files;
}

}  // namespace rackfs
