#pragma once

#include <cstdint>
#include <memory>
#include <variant>

#include "client/client_context.h"
#include "client/client_core.h"

namespace rackfs {

// The destinations of a StreamWriter.

struct NewFileTarget {
  PublishOptions options;
};

// Appends on condition that nobody else changes `file`. If `file.file_id` is zero, the first commit
// creates the file at `reference.path`.
struct AppendTarget {
  FileInfo file;
  FileReference reference;
};

struct OffsetTarget {
  FileReference file;
  uint64_t offset = 0;
  WriteAtOptions options = {};
  // False for one of several concurrent segments of an upload, which then has few extents.
  bool may_stripe = true;
};

using WriterTarget = std::variant<NewFileTarget, AppendTarget, OffsetTarget>;

// May be called on any thread. Destroying the result cancels what has not been committed.
std::shared_ptr<StreamWriter> CreateStreamWriter(ClientContext& context, WriterTarget target);

// Returns the retryable error of an upload that `cause` ended before its publication began.
absl::Status MakeInterruptedUploadError(const absl::Status& cause);

}  // namespace rackfs
