#include "client/transfer/local_partial_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <utility>

#include "client/posix_attributes.h"
#include "client/transfer/path_transfers.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPartialSuffix = ".rackfs-partial";

// Linux gives the sticky bit of a regular file no meaning, and no download restores it.
constexpr mode_t kMarkerBit = S_ISVTX;
// The trailer that replaces `kMarkerBit`. It allows no resumption.
constexpr std::string_view kMarkerTrailerPrefix = "rackfs-partial 0 ";

// `tag` distinguishes the partial files of names with the same beginning.
fs::path GetPartialPath(const fs::path& path, uint64_t tag) {
  return GetHiddenPath(path, tag, kPartialSuffix);
}

std::optional<struct stat> FindAttributes(const fs::path& path) {
  struct stat attributes = {};
  if (lstat(path.c_str(), &attributes) != 0) return std::nullopt;
  return attributes;
}

bool NamesFile(const fs::path& path, const struct stat& attributes) {
  const std::optional<struct stat> named = FindAttributes(path);
  return named && named->st_ino == attributes.st_ino;
}

// Returns the last kTrailerBytes of `file`, or an empty string.
std::string ReadTrailer(const LocalFile& file) {
  const absl::StatusOr<struct stat> attributes = file.GetAttributes();
  if (!attributes.ok() || std::cmp_less(attributes->st_size, kTrailerBytes)) return "";
  const auto trailer = file.ReadBytes(kTrailerBytes, attributes->st_size - kTrailerBytes);
  return trailer.ok() ? std::string(trailer->GetView()) : "";
}

// Omits the times that a rename can change.
std::string FormatRecord(LocalFileVersion version) {
  version.change_time_unix_ns = 0;
  return version.FormatFingerprint();
}

bool MatchesRecord(const struct stat& attributes, const fs::path& record_path) {
  const std::string expected = FormatRecord(LocalFileVersion::FromAttributes(attributes));
  const absl::StatusOr<FileDescriptor> descriptor = OpenLocalFile(record_path, O_RDONLY);
  if (!descriptor.ok()) return false;
  const auto record =
      LocalFile(descriptor->GetValue(), record_path).ReadBytes(expected.size() + 1, /*offset=*/0);
  return record.ok() && record->GetView() == expected;
}

// A missing record only keeps a later download from removing the replaced file.
void WriteRecord(const LocalFileVersion& version, const fs::path& record_path) {
  const auto descriptor = OpenLocalFile(record_path, O_WRONLY | O_CREAT | O_EXCL);
  if (!descriptor.ok()) return;
  WriteAllBytes(descriptor->GetValue(), FormatRecord(version), record_path).IgnoreError();
}

absl::Status MakeConcurrentDownloadError(const fs::path& path) {
  return absl::FailedPreconditionError(
      absl::StrFormat("another download is writing %s", path.string()));
}

}  // namespace

bool IsPartialFileName(std::string_view name) {
  return name.starts_with('.') && name.ends_with(kPartialSuffix);
}

LocalPartialFile::LocalPartialFile(fs::path final_path, bool overwrite,
                                   const std::optional<ExpectedFile>& replaced_file,
                                   std::stop_token stop_token)
    : final_path_(std::move(final_path)),
      overwrite_(overwrite),
      stop_token_(std::move(stop_token)),
      replaced_file_(replaced_file) {}

absl::StatusOr<uint64_t> LocalPartialFile::OpenExclusively(const FileInfo& source) {
  ASSIGN_OR_RETURN(std::optional<uint64_t> size, OpenWithLock(source));
  if (!size) {
    ASSIGN_OR_RETURN(size, OpenWithoutLock(source));
  }
  ASSIGN_OR_RETURN(const struct stat attributes, file_.GetAttributes());
  if (*size > 0 || (attributes.st_mode & kMarkerBit) != 0) return *size;
  std::string trailer(kMarkerTrailerPrefix);
  trailer.resize(kTrailerBytes, '\n');
  if (absl::Status status = file_.WriteBytes(trailer, source.size); !status.ok()) {
    RemoveFile();
    return status;
  }
  return 0;
}

absl::StatusOr<Buffer> LocalPartialFile::ReadBytes(uint64_t offset, uint64_t length) {
  return file_.ReadBytes(length, offset);
}

absl::Status LocalPartialFile::WriteBytes(uint64_t offset, std::string_view bytes) {
  return writer_.WriteBytes(bytes, offset);
}

absl::Status LocalPartialFile::SetSize(uint64_t size) {
  ASSIGN_OR_RETURN(const struct stat attributes, file_.GetAttributes());
  // The download can be resumed only until its trailer is cut off, so the long sync comes first.
  if (size > 0 && std::cmp_greater(attributes.st_size, size) &&
      fdatasync(file_.GetDescriptor()) != 0) {
    return MakeLocalError("cannot sync", file_.GetName());
  }
  if (ftruncate(file_.GetDescriptor(), size) == 0) return absl::OkStatus();
  return MakeLocalError("cannot truncate", file_.GetName());
}

absl::Status LocalPartialFile::PublishFile(const FileInfo& source) {
  if (const auto target = FindSymlinkTarget(source)) return PublishSymlink(source, *target);
  ASSIGN_OR_RETURN(const struct stat attributes, file_.GetAttributes());
  // The owner is not restored, so neither are the set-user-ID and set-group-ID bits.
  const mode_t mode = FindModeAttribute(source).value_or(attributes.st_mode) & ACCESSPERMS;
  // `path_` can name the file of another download at any time, but this name cannot. It also
  // identifies the file as a partial one after that has lost its marker.
  const fs::path link_path = GetLinkPath(attributes);
  if (link(path_.c_str(), link_path.c_str()) != 0) {
    return PublishWithoutLink(source, mode, attributes.st_mode & kMarkerBit);
  }
  absl::Status status = CheckNamesThisFile(link_path);
  if (status.ok()) status = SyncWithAttributes(source, mode);
  if (status.ok() && replaced_file_)
    WriteRecord(replaced_file_->version, GetRecordPath(attributes));
  return PublishLink(link_path, std::move(status));
}

void LocalPartialFile::RemoveFile() {
  if (CheckNamesThisFile(path_).ok()) unlink(path_.c_str());
}

fs::path LocalPartialFile::SelectPath(NameKind kind) const {
  for (uint32_t hash = ComputeCrc32c(final_path_.filename().string());; ++hash) {
    fs::path path = GetPartialPath(final_path_, static_cast<uint64_t>(kind) << 32 | hash);
    const std::optional<struct stat> attributes = FindAttributes(path);
    if (!attributes || BelongsToDownload(path, *attributes)) return path;
  }
}

bool LocalPartialFile::BelongsToDownload(const fs::path& path,
                                         const struct stat& attributes) const {
  if (!S_ISREG(attributes.st_mode)) return false;
  if ((attributes.st_mode & kMarkerBit) != 0 || NamesFile(GetLinkPath(attributes), attributes) ||
      NamesFile(final_path_, attributes)) {
    return true;
  }
  const absl::StatusOr<FileDescriptor> descriptor = OpenLocalFile(path, O_RDONLY | O_NONBLOCK);
  if (!descriptor.ok()) return false;
  const std::string trailer = ReadTrailer(LocalFile(descriptor->GetValue(), path));
  return trailer.starts_with(kTrailerPrefix) || trailer.starts_with(kMarkerTrailerPrefix);
}

fs::path LocalPartialFile::GetLinkPath(const struct stat& attributes) const {
  return GetPartialPath(final_path_, attributes.st_ino | uint64_t{1} << 63);
}

fs::path LocalPartialFile::GetRecordPath(const struct stat& attributes) const {
  return GetPartialPath(final_path_, attributes.st_ino | uint64_t{1} << 62);
}

absl::StatusOr<std::optional<uint64_t>> LocalPartialFile::OpenWithLock(const FileInfo& source) {
  path_ = SelectPath(NameKind::kLocked);
  if (const std::optional<struct stat> found = FindAttributes(path_)) {
    absl::Status status = OpenPath(O_NOFOLLOW, 0);
    if (status.ok()) {
      ASSIGN_OR_RETURN(const bool is_locked, LockFile());
      // A file with another name may be the published one.
      ASSIGN_OR_RETURN(const struct stat attributes, file_.GetAttributes());
      if (is_locked && attributes.st_nlink == 1 && ReadTrailer(file_).starts_with(kTrailerPrefix)) {
        return attributes.st_size;
      }
    } else if (!absl::IsNotFound(status) &&
               !(absl::IsPermissionDenied(status) && found->st_uid == geteuid())) {
      // An own file is read-only if its download was interrupted after it had set the final mode.
      return status;
    }
    RETURN_IF_ERROR(RemoveEarlierFile());
  }
  RETURN_IF_ERROR(CreateFile(source));
  ASSIGN_OR_RETURN(const bool is_locked, LockFile());
  if (is_locked) return 0;
  RemoveFile();
  return std::nullopt;
}

// Nothing excludes a suspended writer, so each download writes only to a file that it has created.
absl::StatusOr<uint64_t> LocalPartialFile::OpenWithoutLock(const FileInfo& source) {
  path_ = SelectPath(NameKind::kUnlocked);
  const absl::StatusOr<FileDescriptor> earlier = OpenLocalFile(path_, O_RDONLY | O_NOFOLLOW);
  RETURN_IF_ERROR(RemoveEarlierFile());
  RETURN_IF_ERROR(CreateFile(source));
  if (!earlier.ok()) return 0;
  const LocalFile earlier_file(earlier->GetValue(), path_);
  const std::string trailer = ReadTrailer(earlier_file);
  if (!trailer.starts_with(kTrailerPrefix)) return 0;
  RETURN_IF_ERROR(file_.WriteBytes(trailer, source.size));
  if (trailer == MakeTrailer(source)) RETURN_IF_ERROR(CopyWrittenBlocks(earlier_file, source.size));
  return source.size + kTrailerBytes;
}

absl::Status LocalPartialFile::CreateFile(const FileInfo& source) {
  // The content of a private file is private from its first byte on.
  const mode_t mode =
      (FindModeAttribute(source).value_or(kPublicFileMode) & kPublicFileMode) | kPrivateFileMode;
  const absl::Status status = OpenPath(O_CREAT | O_EXCL, mode | kMarkerBit);
  return absl::IsAlreadyExists(status) ? MakeConcurrentDownloadError(path_) : status;
}

absl::Status LocalPartialFile::OpenPath(int flags, mode_t mode) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenLocalFile(path_, O_RDWR | flags, mode));
  file_ = LocalFile(descriptor_.emplace(std::move(descriptor)).GetValue(), final_path_);
  return absl::OkStatus();
}

absl::StatusOr<bool> LocalPartialFile::LockFile() const {
  if (flock(file_.GetDescriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return MakeConcurrentDownloadError(path_);
    return false;
  }
  // The previous holder of the lock may have just published the file.
  RETURN_IF_ERROR(CheckNamesThisFile(path_));
  return true;
}

absl::Status LocalPartialFile::RemoveEarlierFile() const {
  const std::optional<struct stat> attributes = FindAttributes(path_);
  if (!attributes || !BelongsToDownload(path_, *attributes)) return absl::OkStatus();
  // After the publication, the second name is that of the displaced file.
  const fs::path link_path = GetLinkPath(*attributes);
  const fs::path record_path = GetRecordPath(*attributes);
  absl::Status status;
  if (const std::optional<struct stat> linked = FindAttributes(link_path)) {
    if (linked->st_ino == attributes->st_ino || MatchesRecord(*linked, record_path)) {
      unlink(link_path.c_str());
    } else {
      ASSIGN_OR_RETURN(const fs::path displaced_path, DisplaceFile(link_path, final_path_));
      status = absl::FailedPreconditionError(absl::StrFormat(
          "an interrupted download has displaced a newer version of %s, which is now %s",
          final_path_.string(), displaced_path.string()));
    }
  }
  unlink(record_path.c_str());
  unlink(path_.c_str());
  return status;
}

absl::Status LocalPartialFile::CopyWrittenBlocks(const LocalFile& earlier_file, uint64_t size) {
  constexpr uint64_t kBlockBytes = 1 * kMiB;
  for (uint64_t offset = 0; offset < size; offset += kBlockBytes) {
    if (stop_token_.stop_requested()) return MakeStoppedError();
    ASSIGN_OR_RETURN(const Buffer block,
                     earlier_file.ReadBytes(std::min(kBlockBytes, size - offset), offset));
    if (block.GetView().find_first_not_of('\0') == std::string_view::npos) continue;
    RETURN_IF_ERROR(WriteBytes(offset, block.GetView()));
  }
  return absl::OkStatus();
}

absl::Status LocalPartialFile::SyncWithAttributes(const FileInfo& source, mode_t mode) const {
  if (fchmod(file_.GetDescriptor(), mode) != 0 && !IsAttributeRefusal(errno)) {
    return MakeLocalError("cannot set the mode of", file_.GetName());
  }
  if (futimens(file_.GetDescriptor(), MakeLocalTimes(source.modification_time_unix_ns).data()) !=
          0 ||
      fsync(file_.GetDescriptor()) != 0) {
    return MakeLocalError("cannot sync", file_.GetName());
  }
  return absl::OkStatus();
}

// The file moves to a name under which no download writes, and is identified there. A later
// download replaces what a suspended or interrupted one has left under that name.
absl::Status LocalPartialFile::PublishWithoutLink(const FileInfo& source, mode_t mode,
                                                  mode_t marker) const {
  RETURN_IF_ERROR(SyncWithAttributes(source, mode | marker));
  RETURN_IF_ERROR(CheckNamesThisFile(path_));
  const fs::path complete_path = SelectPath(NameKind::kComplete);
  RETURN_IF_ERROR(RenameLocalFile(path_, complete_path, /*overwrite=*/true));
  absl::Status status = CheckNamesThisFile(complete_path);
  if (status.ok()) {
    status = overwrite_ ? RenameByDisplacement(complete_path, final_path_, replaced_file_)
                        : RenameLocalFile(complete_path, final_path_, /*overwrite=*/false);
  }
  if (status.ok()) return marker == 0 ? status : SyncWithAttributes(source, mode);
  if (CheckNamesThisFile(complete_path).ok()) {
    unlink(complete_path.c_str());
  } else {
    RenameLocalFile(complete_path, path_, /*overwrite=*/false).IgnoreError();
  }
  return status;
}

absl::Status LocalPartialFile::PublishSymlink(const FileInfo& source, const std::string& target) {
  const fs::path link_path = GetPartialPath(final_path_, std::random_device()());
  if (symlink(target.c_str(), link_path.c_str()) != 0) {
    return MakeLocalError("cannot create symbolic link", file_.GetName());
  }
  return PublishLink(
      link_path,
      utimensat(AT_FDCWD, link_path.c_str(),
                MakeLocalTimes(source.modification_time_unix_ns).data(), AT_SYMLINK_NOFOLLOW) == 0
          ? absl::OkStatus()
          : MakeLocalError("cannot set the modification time of", file_.GetName()));
}

// A download that was suspended must not replace what a later one has published.
absl::Status LocalPartialFile::PublishLink(const fs::path& link_path, absl::Status status) {
  const std::optional<LocalFileIdentity> linked_file = FindFileIdentity(link_path);
  if (status.ok()) {
    status = overwrite_ ? RenameByExchange(link_path, final_path_, replaced_file_)
                        : RenameLocalFile(link_path, final_path_, /*overwrite=*/false);
  }
  if (const auto attributes = file_.GetAttributes(); attributes.ok() && replaced_file_) {
    unlink(GetRecordPath(*attributes).c_str());
  }
  RemoveFile();
  if (!status.ok() && FindFileIdentity(link_path) == linked_file) unlink(link_path.c_str());
  return status;
}

// If the file of a suspended download was deleted, its path may name that of a later download.
absl::Status LocalPartialFile::CheckNamesThisFile(const fs::path& path) const {
  const absl::StatusOr<struct stat> attributes = file_.GetAttributes();
  if (attributes.ok() && NamesFile(path, *attributes)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("another process has removed or replaced %s", path_.string()));
}

}  // namespace rackfs
