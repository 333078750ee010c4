#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "client/file_gaps.h"
#include "client/transfer/transfer_state.h"
#include "mirror/held_tree.h"
#include "mirror/mirror_attributes.h"
#include "mirror/staging_area.h"

namespace rackfs::mirror {

// The first `length` bytes of one version of a file in the cluster of the destination.
struct ContentPart {
  uint64_t file_id = 0;
  uint64_t version = 0;
  uint64_t length = 0;
  // Only for a staging file.
  uint64_t hole_bytes = 0;
};

// Where the destination has the content of a source file. A part that it lacks has no length.
struct PreparedContent {
  // The prefix that an existing file has.
  ContentPart base;
  // The rest, in a staging file.
  ContentPart staged;
};

// Gives files of the destination the content and properties of source files, each in one mutation.
// A copy of a large file continues from the data that an interrupted one has staged.
//
// Thread ownership: thread-safe. Lifetime: the arguments of the constructor must outlive it.
class FileCopier {
 public:
  // Without `source`, only the content that an earlier run has staged is available.
  FileCopier(HeldTree* source, const MirrorState& state, const TreeRoot& destination)
      : source_(source), state_(state), destination_(destination) {}

  // Adds event loops for that many small files. Must precede the copies.
  absl::Status PrepareSmallCopies(size_t file_count);
  size_t GetClientCount() const { return small_file_clients_.GetClientCount(); }

  // True if `base` has the bytes of `file`, by their checksums.
  absl::StatusOr<bool> HasEqualPrefix(const FileInfo& file, const ContentPart& base);
  // True if the destination knows that it has lost a range of `base`.
  absl::StatusOr<bool> HasLostRange(const ContentPart& base);
  // True if PublishCopy() needs no staged content for `file`.
  absl::StatusOr<bool> CanStreamFile(const FileInfo& file);
  // The name in the StagingArea of the content of `file` from `offset` on.
  std::string GetStagingName(const FileInfo& file, uint64_t offset) const;
  // The arguments after `offset` are as for StagingArea::OpenFile().
  absl::StatusOr<ContentPart> StageContent(const FileInfo& file, uint64_t offset,
                                           const std::string& path, bool replaces_data,
                                           const TransferOptions& options);
  // Lets the staged content of `file` from offset zero share the data of `base`, unless it has
  // begun. Returns false if the destination has no room for that.
  absl::StatusOr<bool> StageBase(const FileInfo& file, const ContentPart& base,
                                 const std::string& path);
  // Returns the result of the StageContent() of an earlier run, which had `hole_bytes`.
  absl::StatusOr<ContentPart> FindStagedContent(const FileInfo& file, uint64_t offset,
                                                uint64_t hole_bytes);

  using QuotaFallback = std::function<absl::StatusOr<FileInfo>()>;

  // Publishes a copy of `file` at `path`, which must still have `original`, or nothing. Calls
  // `quota_fallback`, unless it is empty, if the quota refuses a copy that shares its base's data.
  absl::StatusOr<FileInfo> PublishCopy(const FileInfo& file, const std::string& path,
                                       const FileLocation& location,
                                       const std::optional<FileInfo>& original,
                                       const PreparedContent& content,
                                       const QuotaFallback& quota_fallback,
                                       const TransferOptions& options);
  // Appends `staged`, if it has a length, to `original`, which is at `location`. The caller then
  // renames it if `final_location` differs.
  absl::StatusOr<FileInfo> UpdateCopy(const FileInfo& file, const FileLocation& location,
                                      const FileLocation& final_location, const FileInfo& original,
                                      const ContentPart& staged);

  // A journal depends on the complete staging files, so a lack of space must no longer discard
  // them. Call it while no other method runs.
  void KeepStagedContent() { keeps_staged_content_ = true; }

  uint64_t GetCopiedBytes() const { return copied_bytes_; }

 private:
  // A copy of `range` of `file`, and its progress.
  struct Transfer {
    const FileInfo& file;
    FileRange range;
    const TransferContext& context;
    TransferState state{context, range.length};
  };

  absl::StatusOr<FileGaps> FillStagingFile(Transfer& transfer, const FileInfo& staging_file);
  absl::StatusOr<FileInfo> CopyToWriter(Transfer& transfer, FileRange range,
                                        const FileWriter& writer);
  absl::StatusOr<Buffer> ReadSmallFile(Transfer& transfer);
  // Discards the staging file if `status` shows that it takes space which others need, unless it
  // may be in a journal. One that `is_new` is not.
  void DiscardIfFull(const absl::Status& status, uint64_t staging_file_id, bool is_new = false);

  HeldTree* const source_;
  const MirrorState& state_;
  const TreeRoot& destination_;
  Client& client_ = destination_.client;
  const StagingArea staging_area_{destination_};
  ClientPool small_file_clients_{destination_};
  std::atomic<uint64_t> copied_bytes_ = 0;
  bool keeps_staged_content_ = false;
};

}  // namespace rackfs::mirror
