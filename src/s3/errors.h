#pragma once

#include <string>
#include <string_view>

#include <absl/status/status.h>

namespace rackfs::s3 {

// An S3 error code and its HTTP status.
struct ErrorCode {
  std::string name;
  int http_status = 0;
};

// Return an error that carries the S3 code `name`, which is listed in errors.cc.
absl::Status MakeError(std::string_view name, const std::string& message);
absl::Status MakeNotImplementedError(std::string_view feature);

// For the result of a step that follows a visible change. Any error becomes InternalError, because
// the other codes promise that the request had no effect.
absl::Status MarkPartiallyApplied(absl::Status status);

// Returns the code that `status` carries, or the one for an error of the client library.
ErrorCode GetErrorCode(const absl::Status& status);

// Returns true if the client library found no entry of the expected kind at a path.
bool IsMissingEntry(const absl::Status& status);

}  // namespace rackfs::s3
