#include "fuse/directory_cursor.h"

#include "common/status.h"

namespace rackfs {

absl::StatusOr<const FileInfo*> DirectoryCursor::GetEntry(const std::string& directory_path,
                                                          uint64_t index) {
  if (!page_ || index + previous_entries_.size() < first_index_) {
    ASSIGN_OR_RETURN(page_, client_.ListDirectory(directory_path).Get());
    first_index_ = 0;
    previous_entries_.clear();
  }
  if (index < first_index_)
    return &previous_entries_[index + previous_entries_.size() - first_index_];
  while (index - first_index_ >= page_->entries.size()) {
    if (!page_->next_start_after) return nullptr;
    ASSIGN_OR_RETURN(
        ListPage next_page,
        client_.ListDirectory(directory_path, {.start_after = *page_->next_start_after}).Get());
    first_index_ += page_->entries.size();
    previous_entries_ = std::exchange(*page_, std::move(next_page)).entries;
  }
  return &page_->entries[index - first_index_];
}

}  // namespace rackfs
