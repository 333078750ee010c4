#include "mirror/staging_area.h"

#include <algorithm>

#include <absl/strings/str_cat.h>

#include "client/client_loop.h"
#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs::mirror {
namespace {

// Stands for a path that cannot take a file yet. Nothing is published there.
constexpr const char* kPlaceholderName = ".rackfs-sync";
constexpr ptrdiff_t kDiscardBatchSize = 1000;

bool IsRefusedForKey(const absl::Status& status) {
  return absl::IsPermissionDenied(status) && GetReason(status) == ErrorReason::kNone;
}

}  // namespace

absl::StatusOr<FileInfo> StagingArea::OpenFile(const std::string& name, const std::string& path,
                                               bool replaces_data) const {
  std::string key = GetKeyPrefix() + name;
  const auto open_file = [&](const std::string& target_path) {
    return destination_.client
        .CreateStagingFile({.target = {.path = destination_.GetRequestPath(target_path),
                                       .overwrite = true,
                                       .create_parents = true},
                            .key = key,
                            .is_part = replaces_data,
                            .is_duplicate = replaces_data})
        .Get();
  };
  const std::string target_path = path.empty() ? kPlaceholderName : path;
  absl::StatusOr<FileInfo> file = open_file(target_path);
  if (IsRefusedForKey(file.status())) {
    key += GetKeySuffix();
    file = open_file(target_path);
  }
  const ErrorReason reason = GetReason(file.status());
  if (reason != ErrorReason::kIsDirectory && reason != ErrorReason::kNotDirectory) return file;
  return open_file(kPlaceholderName);
}

absl::StatusOr<std::optional<FileInfo>> StagingArea::FindFile(const std::string& name) const {
  for (const std::string& key : {GetKeyPrefix() + name + GetKeySuffix(), GetKeyPrefix() + name}) {
    ASSIGN_OR_RETURN(const ListPage page,
                     destination_.client.ListStagingFiles({.prefix = key, .limit = 1}).Get());
    if (!page.entries.empty() && page.entries.front().name == key) return page.entries.front();
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<uint64_t>> StagingArea::ListFileIds(
    const std::function<bool(const std::string&)>& selects_file) const {
  const std::string prefix = GetKeyPrefix();
  std::vector<uint64_t> file_ids;
  for (std::optional<std::string> start_after = ""; start_after;) {
    ASSIGN_OR_RETURN(const ListPage page,
                     destination_.client.ListStagingFiles({*start_after, prefix}).Get());
    for (const FileInfo& file : page.entries) {
      const std::string name = file.name.substr(prefix.size());
      if (!selects_file || selects_file(name.substr(0, name.find('+')))) {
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
    const absl::Status status = destination_.client.DiscardStagingFiles({first, last}).Get();
    if (!IsRefusedForKey(status)) {
      RETURN_IF_ERROR(status);
    } else if (last - first > 1) {
      for (; first != last; ++first) RETURN_IF_ERROR(DiscardFiles({*first}));
    }
    first = last;
  }
  return absl::OkStatus();
}

std::string StagingArea::GetKeySuffix() const {
  const ClientConfig& config = ClientLoop::FromClient(destination_.client).GetConfig();
  return absl::StrCat("+", ExtendCrc32c(0, config.access_key));
}

std::string StagingArea::GetKeyPrefix() const {
  return absl::StrCat("rackfs-sync-1/", destination_.directory.file_id, "/");
}

}  // namespace rackfs::mirror
