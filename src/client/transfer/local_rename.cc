#include "client/transfer/local_rename.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <utility>

#include <absl/strings/str_format.h>

#include "client/transfer/local_file.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

// In this order of the names, inotify's last event for `destination` is IN_MOVED_TO.
bool ExchangeFiles(const fs::path& source, const fs::path& destination) {
  return renameat2(AT_FDCWD, destination.c_str(), AT_FDCWD, source.c_str(), RENAME_EXCHANGE) == 0;
}

// Returns the identity of `expected` after the exchange, or nullopt if nothing was exchanged.
std::optional<LocalFileIdentity> ExchangeAfterCheck(
    const fs::path& source, const fs::path& destination,
    const std::optional<LocalFileIdentity>& expected) {
  const absl::StatusOr<FileDescriptor> descriptor = OpenLocalFile(destination, O_PATH | O_NOFOLLOW);
  if (!expected || !descriptor.ok() || FindFileIdentity(*descriptor) != expected ||
      !ExchangeFiles(source, destination)) {
    return std::nullopt;
  }
  // A rename on overlayfs copies a file of a lower layer, which changes its creation time.
  return FindFileIdentity(*descriptor).value_or(*expected);
}

absl::Status MakeReplacedError(const fs::path& destination) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "another process has created or replaced %s during the download", destination.string()));
}

}  // namespace

absl::Status RenameLocalFile(const fs::path& source, const fs::path& destination, bool overwrite) {
  if (renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(),
                overwrite ? 0 : RENAME_NOREPLACE) != 0) {
    // EINVAL means that the file system, such as NFS, does not support RENAME_NOREPLACE.
    if (overwrite || errno != EINVAL || link(source.c_str(), destination.c_str()) != 0) {
      return MakeLocalError("cannot create", destination.string());
    }
    unlink(source.c_str());
  }
  return absl::OkStatus();
}

absl::Status RenameAfterCheck(const fs::path& source, const fs::path& destination,
                              const std::optional<LocalFileIdentity>& expected) {
  if (!FindFileIdentity(destination) &&
      RenameLocalFile(source, destination, /*overwrite=*/false).ok()) {
    return absl::OkStatus();
  }
  const std::optional<LocalFileIdentity> current = FindFileIdentity(destination);
  if (current && current != expected) return MakeReplacedError(destination);
  return RenameLocalFile(source, destination, /*overwrite=*/true);
}

absl::Status RenameByExchange(const fs::path& source, const fs::path& destination,
                              const std::optional<LocalFileIdentity>& expected) {
  std::optional<LocalFileIdentity> installed = FindFileIdentity(source);
  std::optional<LocalFileIdentity> superseded = ExchangeAfterCheck(source, destination, expected);
  if (!superseded) return RenameAfterCheck(source, destination, expected);
  absl::Status status;
  // Any other displaced file is newer than the installed one. That also holds for a file that is
  // displaced by the restoration of an earlier one.
  for (std::optional<LocalFileIdentity> displaced = FindFileIdentity(source);
       displaced && displaced != superseded; displaced = FindFileIdentity(source)) {
    status = MakeReplacedError(destination);
    if (!ExchangeFiles(source, destination)) {
      if (RenameLocalFile(source, destination, /*overwrite=*/false).ok()) return status;
      return absl::FailedPreconditionError(absl::StrFormat(
          "%s; its file could not be restored from %s", status.message(), source.string()));
    }
    superseded = std::exchange(installed, displaced);
  }
  if (FindFileIdentity(source) == superseded) unlink(source.c_str());
  return status;
}

}  // namespace rackfs
