#pragma once

#include <memory>

#include <absl/status/statusor.h>

#include "rackfs/buffer.h"
#include "rackfs/future.h"
#include "rackfs/types.h"

namespace rackfs {

class ClientLoop;
class StreamWriter;

// Writes a sequence of bytes. Calls take effect in order, and the first error is final. Destroying
// the last copy without Close() discards a new file; of an existing file, it leaves some prefix of
// the bytes that were written since the last Flush().
//
// An error for which IsRetryable() is true means that none of the bytes written since the last
// successful Flush() is in the file. For a new file, it means that the file was not published.
//
// Thread ownership: thread-safe; copies share one writer. Lifetime: may outlive its Client.
class FileWriter {
 public:
  // Completes once `data` is in the bounded write window, which is not an acknowledgement. `data`
  // is not copied and must not be modified afterwards.
  Future<absl::Status> Write(Buffer data) const;

  // Acknowledges all earlier writes: they are synced in three racks and committed. A new file stays
  // hidden until Close().
  Future<absl::StatusOr<FileInfo>> Flush() const;

  // Flushes, and publishes a new file atomically, with `attributes` added to those of its
  // PublishOptions. `attributes` must be empty for an existing file.
  Future<absl::StatusOr<FileInfo>> Close(Attributes attributes = {}) const;

  // Like Close() for a new file, but `target` replaces its PublishOptions. After
  // ErrorReason::kFileChanged the writer keeps its content, and the call can be repeated. If
  // another call has returned that error, the result is FailedPrecondition. Kept content moves to a
  // staging file for `target.path` after 0.5 s, and an error of that step is final.
  Future<absl::StatusOr<FileInfo>> PublishFile(PublishOptions target) const;

 private:
  friend class ClientLoop;
  FileWriter(std::shared_ptr<ClientLoop> loop, std::shared_ptr<StreamWriter> writer)
      : loop_(std::move(loop)), writer_(std::move(writer)) {}

  std::shared_ptr<ClientLoop> loop_;
  std::shared_ptr<StreamWriter> writer_;
};

}  // namespace rackfs
