#include "fuse/directory_cursor.h"

#include "common/status.h"
#include "fuse/posix_mapping.h"
#include "fuse/request_loop.h"

namespace rackfs {

void DirectoryCursor::Rewind() {
  entries_.clear();
  next_start_after_ = "";
}

absl::StatusOr<const DirectoryCursor::Entry*> DirectoryCursor::GetEntry(
    const std::string& directory_path, uint64_t index) {
  while (index >= entries_.size()) {
    if (!next_start_after_) return nullptr;
    ASSIGN_OR_RETURN(
        const ListPage page,
        WaitForResult(client_.ListDirectory(directory_path, {.start_after = *next_start_after_})));
    for (const FileInfo& file : page.entries) {
      entries_.push_back({file.name, file.file_id, ConvertToStat(file).st_mode});
    }
    next_start_after_ = page.next_start_after;
  }
  return &entries_[index];
}

}  // namespace rackfs
