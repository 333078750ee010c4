#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <absl/strings/str_format.h>

#include "rackfs/errors.h"

namespace rackfs {

// Prefixes the message of a failed `status` with "`context`: ". Preserves the code and details.
absl::Status AddContext(const absl::Status& status, std::string_view context);

// Returns the refusal that admission control sends: Unavailable with kOverloaded and a retry delay.
absl::Status MakeOverloadedError(const std::string& message, std::chrono::nanoseconds retry_delay);

// Numeric details of an error. RPC replies carry them to the caller.
enum class ErrorDetail {
  kReason,
  kRetryDelayNs,
  // The chunk that caused a commit to be refused.
  kChunkId,
  // The disk of a replica chain at which a write failed.
  kDiskId,
  // The errno of a failed system call.
  kErrno,
  // Changes while the work that a refused request waits for advances.
  kProgressCount,
  // The version of the namespace in which a lookup found no entry.
  kNamespaceVersion,
  // The number of sources that each step of a refused concatenation may have.
  kMaxSourceCount,
};

absl::Status WithDetail(absl::Status status, ErrorDetail detail, uint64_t value);
std::optional<uint64_t> GetDetail(const absl::Status& status, ErrorDetail detail);

// The address of the master that a kNotLeader refusal believes to be the leader.
absl::Status WithLeaderHint(absl::Status status, const std::string& address);
std::optional<std::string> GetLeaderHint(const absl::Status& status);

}  // namespace rackfs

// NOLINTBEGIN(bugprone-macro-parentheses)
#define RACKFS_CONCATENATE_TOKENS(left, right) left##right
#define RACKFS_CONCATENATE(left, right) RACKFS_CONCATENATE_TOKENS(left, right)

#define RACKFS_PROPAGATE_ERROR(return_keyword, ...)                              \
  if (::absl::Status propagated_status = (__VA_ARGS__); !propagated_status.ok()) \
  return_keyword propagated_status

#define RACKFS_ASSIGN_OR_PROPAGATE(return_keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                                          \
  if (!result.ok()) return_keyword std::move(result).status();          \
  target = *std::move(result)

// Return (or co_return) the error of an absl::Status expression.
#define RETURN_IF_ERROR(...) RACKFS_PROPAGATE_ERROR(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) RACKFS_PROPAGATE_ERROR(co_return, __VA_ARGS__)

// Assign the value of an absl::StatusOr expression to `target`, or return (or co_return) its error.
#define ASSIGN_OR_RETURN(target, ...) \
  RACKFS_ASSIGN_OR_PROPAGATE(return, RACKFS_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  RACKFS_ASSIGN_OR_PROPAGATE(co_return, RACKFS_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)
