#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "client/transfer/transfer_state.h"
#include "mirror/held_tree.h"
#include "mirror/mirror_attributes.h"

namespace rackfs::mirror {

// Gives files of the destination the content and properties of source files, each in one mutation.
// A copy of a large file continues from the data that an interrupted one has staged.
//
// Thread ownership: thread-safe. Lifetime: the arguments of the constructor must outlive it.
class FileCopier {
 public:
  FileCopier(HeldTree& source, uint64_t source_history_id, const TreeRoot& destination)
      : source_(source), source_history_id_(source_history_id), destination_(destination) {}

  // The first `length` bytes of the destination's `file` are those of the source.
  struct Base {
    FileInfo file;
    uint64_t length = 0;
  };

  // Adds event loops for that many small files. Must precede the copies.
  absl::Status PrepareSmallCopies(size_t file_count);
  size_t GetClientCount() const { return small_file_clients_.GetClientCount(); }

  // Publishes a copy of `file` at `location`, which must still have `original`, or nothing. The
  // caller then renames it if `final_location` differs.
  absl::StatusOr<FileInfo> PublishCopy(const FileInfo& file, const FileLocation& location,
                                       const FileLocation& final_location,
                                       const std::optional<FileInfo>& original,
                                       const std::optional<Base>& base,
                                       const TransferOptions& options);
  // Appends the rest of `file`, if any, to its prefix `original`.
  absl::StatusOr<FileInfo> UpdateCopy(const FileInfo& file, const FileLocation& location,
                                      const FileLocation& final_location, const FileInfo& original,
                                      const TransferOptions& options);

  // Discards what interrupted copies into the destination have staged.
  absl::Status DiscardPartialCopies() const;

  uint64_t GetCopiedBytes() const { return copied_bytes_; }

 private:
  // A copy of `range` of `file`, and its progress.
  struct Transfer {
    const FileInfo& file;
    FileRange range;
    const TransferContext& context;
    TransferState state{context, range.length};
  };

  // Receives the complete staging file, and consumes it if it succeeds.
  using StagingConsumer = std::function<absl::StatusOr<FileInfo>(const FileInfo&)>;

  absl::StatusOr<FileInfo> CopyThroughStagingFile(Transfer& transfer, std::vector<FileRange> holes,
                                                  const PublishOptions& target,
                                                  const StagingConsumer& consume_file);
  absl::StatusOr<FileInfo> FillStagingFile(Transfer& transfer, std::vector<FileRange> holes,
                                           const FileInfo& staging_file);
  absl::StatusOr<FileInfo> CopyToWriter(Transfer& transfer, FileRange range,
                                        const FileWriter& writer);
  absl::StatusOr<FileInfo> CopyInOneCall(Transfer& transfer, const PublishOptions& target);
  std::string GetStagingKeyPrefix() const;

  HeldTree& source_;
  const uint64_t source_history_id_;
  const TreeRoot& destination_;
  Client& client_ = destination_.client;
  ClientPool small_file_clients_{client_};
  std::atomic<uint64_t> copied_bytes_ = 0;
};

}  // namespace rackfs::mirror
