#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include <absl/status/statusor.h>

#include "rackfs/buffer.h"
#include "rackfs/future.h"
#include "rackfs/types.h"

// Reads return verified bytes or an error. DataLoss names the byte range of which no replica is
// intact. Readers follow the file's id, so a rename, a deletion or a new file at its path does not
// disturb them.

namespace rackfs {

class ClientLoop;
class RangeReader;
class StreamReader;

// Random access to one file.
//
// Thread ownership: thread-safe; copies share one reader. Lifetime: may outlive its Client.
class FileReader {
 public:
  // As of the time of opening.
  const FileInfo& GetFileInfo() const;

  // Returns the bytes at `offset`, fewer than `length` only at the end of the file. Sees every
  // write that was acknowledged before this call. Calls may be concurrent. `current_state`, from
  // ReadDelegation::GetCurrentState(), saves the request to the masters.
  Future<absl::StatusOr<Buffer>> Read(uint64_t offset, uint64_t length,
                                      std::optional<ContentState> current_state = {}) const;

 private:
  friend class ClientLoop;
  FileReader(std::shared_ptr<ClientLoop> loop, std::shared_ptr<RangeReader> reader)
      : loop_(std::move(loop)), reader_(std::move(reader)) {}

  std::shared_ptr<ClientLoop> loop_;
  std::shared_ptr<RangeReader> reader_;
};

// One sequential read, with read-ahead, of a range of a file as it was at the time of opening.
//
// Thread ownership: thread-safe; copies share one stream. Lifetime: may outlive its Client.
class ReadStream {
 public:
  // As of the time of opening.
  const FileInfo& GetFileInfo() const;

  // Returns the next bytes, 4 MiB at most and without copying them, or an empty buffer at the
  // end of the range. An error is final, and follows all the bytes before it. Returns
  // ErrorReason::kFileChanged rather than bytes of another version of the file.
  Future<absl::StatusOr<Buffer>> ReadNext() const;

 private:
  friend class ClientLoop;
  ReadStream(std::shared_ptr<ClientLoop> loop, std::shared_ptr<StreamReader> reader)
      : loop_(std::move(loop)), reader_(std::move(reader)) {}

  std::shared_ptr<ClientLoop> loop_;
  std::shared_ptr<StreamReader> reader_;
};

}  // namespace rackfs
