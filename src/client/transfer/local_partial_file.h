#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <stop_token>
#include <string>

#include "client/transfer/bulk_file_writer.h"
#include "client/transfer/download.h"
#include "client/transfer/local_file.h"
#include "client/transfer/local_rename.h"

namespace rackfs {

// A partial file beside `final_path`, which it replaces only with `overwrite`.
//
// The name of a file does not show that a download has created it. A partial file therefore has the
// sticky bit from its creation on, or a trailer if the file system does not store that bit. Any
// other file is left alone, and the download uses the next name.
//
// Thread ownership: ReadBytes() and WriteBytes() may be concurrent.
class LocalPartialFile final : public PartialFile {
 public:
  LocalPartialFile(std::filesystem::path final_path, bool overwrite,
                   const std::optional<ExpectedFile>& replaced_file, std::stop_token stop_token);

  absl::StatusOr<uint64_t> OpenExclusively(const FileInfo& source) override;
  absl::StatusOr<Buffer> ReadBytes(uint64_t offset, uint64_t length) override;
  absl::Status WriteBytes(uint64_t offset, std::string_view bytes) override;
  absl::Status SetSize(uint64_t size) override;
  absl::Status PublishFile(const FileInfo& source) override;
  void RemoveFile() override;

 private:
  // The purposes for which a download has a sequence of names.
  enum class NameKind : uint64_t { kLocked, kUnlocked, kComplete };

  // Returns the first name of `kind` that is unused or belongs to a download.
  std::filesystem::path SelectPath(NameKind kind) const;
  bool BelongsToDownload(const std::filesystem::path& path, const struct stat& attributes) const;
  // The second name that the partial file with `attributes` has during its publication.
  std::filesystem::path GetLinkPath(const struct stat& attributes) const;
  // The file that records which file its publication may replace.
  std::filesystem::path GetRecordPath(const struct stat& attributes) const;

  // These return the size of the file, which is zero if it is new. The first one returns nullopt,
  // and leaves no file, if the file system has no locks.
  absl::StatusOr<std::optional<uint64_t>> OpenWithLock(const FileInfo& source);
  absl::StatusOr<uint64_t> OpenWithoutLock(const FileInfo& source);

  absl::Status CreateFile(const FileInfo& source);
  absl::Status OpenPath(int flags, mode_t mode);
  // Returns false if the file system has no locks.
  absl::StatusOr<bool> LockFile() const;
  // Removes the names that an interrupted download has left. Fails once, and keeps the file, if
  // that download has displaced one that it did not expect.
  absl::Status RemoveEarlierFile() const;
  absl::Status CopyWrittenBlocks(const LocalFile& earlier_file, uint64_t size);

  absl::Status SyncWithAttributes(const FileInfo& source, mode_t mode) const;
  absl::Status PublishWithoutLink(const FileInfo& source, mode_t mode, mode_t marker) const;
  absl::Status PublishSymlink(const FileInfo& source, const std::string& target);
  // If `status` is OK, moves `link_path`, which no other download uses, to the final path. Removes
  // the names of this download in any case.
  absl::Status PublishLink(const std::filesystem::path& link_path, absl::Status status);
  absl::Status CheckNamesThisFile(const std::filesystem::path& path) const;

  const std::filesystem::path final_path_;
  const bool overwrite_;
  const std::stop_token stop_token_;
  const std::optional<ExpectedFile> replaced_file_;
  std::filesystem::path path_;
  std::optional<FileDescriptor> descriptor_;
  LocalFile file_{-1, ""};
  BulkFileWriter writer_{file_};
};

}  // namespace rackfs
