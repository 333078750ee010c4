#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "client/transfer/transfer_state.h"

namespace rackfs {

// The partial file of a resumable download ends with a trailer of this size, beyond the end of the
// data, that identifies the source. The number in the prefix is the version of its format.
inline constexpr size_t kTrailerBytes = 128;
inline constexpr std::string_view kTrailerPrefix = "rackfs-partial 1 ";

std::string MakeTrailer(const FileInfo& file);

// The hidden local file that receives a download, and from which a later one resumes. The workers
// of a download read and write it concurrently.
class PartialFile {
 public:
  virtual ~PartialFile() = default;

  // Opens or creates the file for a copy of `source`, and returns its size. No other download can
  // open it until this object is destroyed. The other methods require that this has succeeded.
  virtual absl::StatusOr<uint64_t> OpenExclusively(const FileInfo& source) = 0;

  virtual absl::StatusOr<Buffer> ReadBytes(uint64_t offset, uint64_t length) = 0;
  virtual absl::Status WriteBytes(uint64_t offset, std::string_view bytes) = 0;
  virtual absl::Status SetSize(uint64_t size) = 0;

  // Syncs the file, and gives it the attributes of `source` and its final name.
  virtual absl::Status PublishFile(const FileInfo& source) = 0;
  virtual void RemoveFile() = 0;
};

// Copies one version of `source` to `output`, which must outlive the call, and publishes it.
Task<absl::StatusOr<FileInfo>> DownloadToFile(TransferContext context, FileReference source,
                                              PartialFile& output);

// Passes `range` of `source` to `write_bytes` in order.
Task<absl::StatusOr<FileInfo>> DownloadToStream(
    TransferContext context, FileReference source, FileRange range,
    std::function<absl::Status(std::string_view)> write_bytes);

}  // namespace rackfs
