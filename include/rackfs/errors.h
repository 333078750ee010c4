#pragma once

#include <chrono>
#include <optional>

#include <absl/status/status.h>

namespace rackfs {

// Refines a status code where callers must distinguish causes. Values are part of the wire format.
enum class ErrorReason {
  kNone = 0,
  // Unknown: a mutation may or may not have been applied. Not retryable.
  kOutcomeUnknown = 1,
  // Unavailable: admission control refused the request without executing it.
  kOverloaded = 2,
  // Unavailable: the master is not the leader and did not execute the request.
  kNotLeader = 3,
  // Unavailable or DeadlineExceeded: the request never left this process.
  kNotSent = 4,
  // Unavailable: fewer than three racks accept writes.
  kTooFewRacks = 5,
  // FailedPrecondition.
  kIsDirectory = 6,
  kNotDirectory = 7,
  kDirectoryNotEmpty = 8,
  kChunkSealed = 9,
  kSessionExpired = 10,
  // PermissionDenied.
  kRetentionLocked = 11,
  kTokenExpired = 12,
  // ResourceExhausted.
  kQuotaExceeded = 13,
  kNoSpace = 14,
  // Aborted: the file does not have the expected size or version.
  kFileChanged = 15,
  // InvalidArgument.
  kNameTooLong = 16,
  // FailedPrecondition: the operation needs the content of a file that is a symbolic link.
  kIsSymlink = 17,
};

absl::Status WithReason(absl::Status status, ErrorReason reason);
ErrorReason GetReason(const absl::Status& status);

// The minimum delay that the server requests before a retry.
absl::Status WithRetryDelay(absl::Status status, std::chrono::nanoseconds delay);
std::optional<std::chrono::nanoseconds> GetRetryDelay(const absl::Status& status);

// Returns true if `status`, as returned by the client library, means that the operation had no
// effect and may succeed later.
bool IsRetryable(const absl::Status& status);

}  // namespace rackfs
