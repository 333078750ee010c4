#include "client/tree/tree_reader.h"

#include <dirent.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <future>
#include <memory>

#include "client/posix_attributes.h"
#include "common/status.h"

namespace rackfs {

TreeEntry TreeEntry::FromFileInfo(FileInfo file) {
  TreeEntryType type = file.is_directory ? TreeEntryType::kDirectory : TreeEntryType::kFile;
  if (FindSymlinkTarget(file)) type = TreeEntryType::kSymlink;
  return {type, std::move(file)};
}

TreeEntry TreeEntry::FromLocalStatus(std::string name, const LocalFileStatus& status) {
  TreeEntry entry = {
      .file = {.name = std::move(name),
               .is_directory = S_ISDIR(status.mode),
               .modification_time_unix_ns = status.version.modification_time_unix_ns},
      .local_version = status.version};
  if (S_ISLNK(status.mode)) {
    entry.type = TreeEntryType::kSymlink;
    return entry;
  }
  if (S_ISREG(status.mode)) {
    entry.type = TreeEntryType::kFile;
    entry.file.size = status.version.size;
  } else if (S_ISDIR(status.mode)) {
    entry.type = TreeEntryType::kDirectory;
  }
  SetModeAttribute(status.mode, entry.file.attributes);
  return entry;
}

absl::StatusOr<TreeEntry> LocalTreeReader::GetRoot() const {
  if (GetFullPath("").empty()) return absl::InvalidArgumentError("the local path is empty");
  ASSIGN_OR_RETURN(const LocalFileStatus status,
                   GetLocalFileStatus(GetFullPath(""), /*follows_symlink=*/true));
  return TreeEntry::FromLocalStatus("", status);
}

TreeReader::PendingListing LocalTreeReader::StartListing(const std::string& path,
                                                         const TreeEntry& /*directory*/) const {
  const auto listing = std::make_shared<std::promise<absl::StatusOr<std::vector<TreeEntry>>>>();
  auto result = listing->get_future();
  const absl::Status status = listing_jobs_.AddJob([this, listing, full_path = GetFullPath(path)] {
    listing->set_value(ListEntries(full_path));
    return absl::OkStatus();
  });
  if (!status.ok()) listing->set_value(status);
  return [result = std::move(result)]() mutable { return result.get(); };
}

absl::StatusOr<std::vector<TreeEntry>> LocalTreeReader::ListEntries(
    const std::string& full_path) const {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(full_path.c_str()), closedir);
  if (!directory) return MakeLocalError("cannot list local directory", full_path);
  std::vector<TreeEntry> entries;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(directory.get());
    if (entry == nullptr) break;
    if (const std::string_view name = entry->d_name; name == "." || name == "..") continue;
    entries.push_back(ReadEntry(dirfd(directory.get()), entry->d_name));
  }
  if (errno != 0) return MakeLocalError("cannot list local directory", full_path);
  return entries;
}

TreeEntry LocalTreeReader::ReadEntry(int directory_descriptor, const char* name) const {
  auto status = GetLocalFileStatusAt(directory_descriptor, name, /*follows_symlink=*/false);
  if (status.ok() && S_ISLNK(status->mode) && dereference_) {
    status = GetLocalFileStatusAt(directory_descriptor, name, /*follows_symlink=*/true);
    if (status.ok() && !S_ISREG(status->mode)) return {.file = {.name = name}};
  }
  if (!status.ok()) return {.file = {.name = name}};
  TreeEntry entry = TreeEntry::FromLocalStatus(name, *status);
  if (entry.type == TreeEntryType::kSymlink) {
    std::array<char, PATH_MAX> target = {};
    const ssize_t length = readlinkat(directory_descriptor, name, target.data(), target.size());
    if (length < 0) return {.file = {.name = name}};
    entry.file.attributes[kSymlinkAttribute].assign(target.data(), length);
  }
  return entry;
}

absl::StatusOr<TreeEntry> StoredTreeReader::GetRoot() const {
  ASSIGN_OR_RETURN(FileInfo root, client_.GetFileInfo(GetFullPath("")).Get());
  return TreeEntry::FromFileInfo(std::move(root));
}

TreeReader::PendingListing StoredTreeReader::StartListing(const std::string& path,
                                                          const TreeEntry& directory) const {
  FileReference reference = GetFullPath(path);
  reference.file_id = directory.file.file_id;
  return [this, reference, next_page = client_.ListDirectory(reference)]() mutable
             -> absl::StatusOr<std::vector<TreeEntry>> {
    std::vector<TreeEntry> entries;
    while (true) {
      absl::StatusOr<ListPage> page = next_page.Get();
      if (!page.ok()) return AddContext(page.status(), "cannot list " + reference.path);
      const std::optional<std::string>& start_after = page->next_start_after;
      if (start_after) next_page = client_.ListDirectory(reference, {*start_after});
      for (FileInfo& file : page->entries)
        entries.push_back(TreeEntry::FromFileInfo(std::move(file)));
      if (!start_after) return entries;
    }
  };
}

}  // namespace rackfs
