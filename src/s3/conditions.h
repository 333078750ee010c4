#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "rackfs/types.h"
#include "s3/request.h"

// Conditional and range requests, as in RFC 9110.

namespace rackfs::s3 {

enum class ConditionResult { kPassed, kNotModified, kFailed };

// Evaluates the headers `header_prefix` + "if-match", "if-none-match", "if-modified-since" and
// "if-unmodified-since".
ConditionResult EvaluateConditions(const Request& request, const std::string& header_prefix,
                                   const FileInfo& file);

absl::Status MakePreconditionError();

// "bytes=FIRST-LAST", of which one bound may be missing.
struct ByteRange {
  // Returns InvalidRange if the range has no byte within `size`.
  absl::StatusOr<FileRange> ResolveRange(uint64_t size) const;

  std::optional<uint64_t> first;
  std::optional<uint64_t> last;
};

// Returns nullopt unless `text` is one well-formed range.
std::optional<ByteRange> ParseByteRange(const std::string& text);

}  // namespace rackfs::s3
