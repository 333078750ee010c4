#include "cli/commands/original_files.h"

#include <sys/stat.h>

#include <absl/hash/hash.h>

#include "client/transfer/upload.h"
#include "common/status.h"
#include "rackfs/errors.h"

namespace rackfs {
namespace {

std::optional<size_t> HashSizeAndTimes(const std::string& path) {
  struct stat attributes = {};
  if (lstat(path.c_str(), &attributes) != 0) return std::nullopt;
  return absl::HashOf(attributes.st_size, attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec,
                      attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
}

}  // namespace

absl::Status OriginalFiles::AddRemoteFile(Client& client, const std::string& path) {
  const absl::StatusOr<FileInfo> file = client.GetFileInfo(path).Get();
  if (!file.ok()) return IsRetryable(file.status()) ? file.status() : absl::OkStatus();
  const MutexLock lock(mutex_);
  remote_ids_[absl::HashOf(path)] = file->file_id;
  return absl::OkStatus();
}

absl::Status OriginalFiles::ExpectRemoteFile(Client& client, PublishOptions& target) {
  {
    const MutexLock lock(mutex_);
    const auto entry = remote_ids_.find(absl::HashOf(target.path));
    target.expected_file_id = entry == remote_ids_.end() ? 0 : entry->second;
  }
  if (target.expected_file_id != 0) return absl::OkStatus();
  absl::Status status = client.GetFileInfo(target.path).Get().status();
  if (!absl::IsNotFound(status)) return status;
  ExpectNoRemoval(status, target);
  return absl::OkStatus();
}

void OriginalFiles::AddLocalFile(const std::string& path) {
  const std::optional<LocalFileIdentity> identity = FindFileIdentity(path);
  const std::optional<size_t> size_and_times = HashSizeAndTimes(path);
  if (!identity || !size_and_times) return;
  const MutexLock lock(mutex_);
  local_hashes_[absl::HashOf(path)] = {absl::HashOf(*identity), *size_and_times};
}

std::optional<LocalFileIdentity> OriginalFiles::FindLocalFile(const std::string& path) {
  const std::optional<LocalFileIdentity> identity = FindFileIdentity(path);
  if (!identity) return std::nullopt;
  const std::optional<size_t> size_and_times = HashSizeAndTimes(path);
  const MutexLock lock(mutex_);
  const auto entry = local_hashes_.find(absl::HashOf(path));
  if (entry == local_hashes_.end()) return std::nullopt;
  const bool is_original = entry->second.identity == absl::HashOf(*identity) ||
                           entry->second.size_and_times == size_and_times;
  return is_original ? identity : std::nullopt;
}

}  // namespace rackfs
