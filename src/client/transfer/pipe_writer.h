#pragma once

#include <optional>
#include <string_view>

#include "client/transfer/local_file.h"

namespace rackfs {

// Writes sequentially to a local file. The kernel locks a pipe during each copy, so its writer and
// its reader would take turns. Bulk data for a pipe is therefore copied into a private one, whose
// pages then move to the output.
//
// Thread ownership: not thread-safe. Lifetime: `output` must outlive it.
class PipeWriter {
 public:
  explicit PipeWriter(const LocalFile& output) : output_(output) {}

  // Must not be called again after an error.
  absl::Status WriteBytes(std::string_view bytes);

 private:
  // Leaves the descriptors empty unless the output is a pipe and another one is available.
  void OpenPrivatePipe();

  const LocalFile& output_;
  bool has_tried_to_open_ = false;
  std::optional<FileDescriptor> read_end_;
  std::optional<FileDescriptor> write_end_;
};

}  // namespace rackfs
