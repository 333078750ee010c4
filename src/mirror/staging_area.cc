#include "mirror/staging_area.h"

#include <algorithm>

#include <absl/strings/str_cat.h>

#include "common/status.h"

namespace rackfs::mirror {
namespace {

// Stands for a path that cannot take a file yet. Nothing is published there.
constexpr const char* kPlaceholderName = ".rackfs-sync";
constexpr ptrdiff_t kDiscardBatchSize = 1000;

}  // namespace

absl::StatusOr<FileInfo> StagingArea::OpenFile(const std::string& name, const std::string& path,
                                               bool replaces_data) const {
  const auto open_file = [&](const std::string& target_path) {
    return destination_.client
        .CreateStagingFile({.target = {.path = destination_.GetRequestPath(target_path),
                                       .overwrite = true,
                                       .create_parents = true},
                            .key = GetKeyPrefix() + name,
                            .is_part = replaces_data,
                            .is_duplicate = replaces_data})
        .Get();
  };
  if (!path.empty()) {
    absl::StatusOr<FileInfo> file = open_file(path);
    const ErrorReason reason = GetReason(file.status());
    if (reason != ErrorReason::kIsDirectory && reason != ErrorReason::kNotDirectory) return file;
  }
  return open_file(kPlaceholderName);
}

absl::StatusOr<std::optional<FileInfo>> StagingArea::FindFile(const std::string& name) const {
  const std::string key = GetKeyPrefix() + name;
  ASSIGN_OR_RETURN(const ListPage page,
                   destination_.client.ListStagingFiles({.prefix = key, .limit = 1}).Get());
  if (page.entries.empty() || page.entries.front().name != key) return std::nullopt;
  return page.entries.front();
}

absl::StatusOr<std::vector<uint64_t>> StagingArea::ListFileIds(
    const std::function<bool(const std::string&)>& selects_file) const {
  const std::string prefix = GetKeyPrefix();
  std::vector<uint64_t> file_ids;
  for (std::optional<std::string> start_after = ""; start_after;) {
    ASSIGN_OR_RETURN(const ListPage page,
                     destination_.client.ListStagingFiles({*start_after, prefix}).Get());
    for (const FileInfo& file : page.entries) {
      if (!selects_file || selects_file(file.name.substr(prefix.size()))) {
        file_ids.push_back(file.file_id);
      }
    }
    start_after = page.next_start_after;
  }
  return file_ids;
}

absl::Status StagingArea::DiscardFiles(const std::vector<uint64_t>& file_ids) const {
  for (auto first = file_ids.begin(); first != file_ids.end();) {
    const auto last = first + std::min(kDiscardBatchSize, file_ids.end() - first);
    RETURN_IF_ERROR(destination_.client.DiscardStagingFiles({first, last}).Get());
    first = last;
  }
  return absl::OkStatus();
}

std::string StagingArea::GetKeyPrefix() const {
  return absl::StrCat("rackfs-sync-1/", destination_.directory.file_id, "/");
}

}  // namespace rackfs::mirror
