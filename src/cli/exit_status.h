#pragma once

#include <string_view>

#include <absl/status/status.h>

namespace rackfs {

inline constexpr int kFailureExitStatus = 1;
inline constexpr int kUsageExitStatus = 2;
// The command had no effect, consumed no input, printed no output, and is safe to retry
// (EX_TEMPFAIL).
inline constexpr int kRetryableExitStatus = 75;

// Appends `corrective_action` to the message of a failed `status`. Preserves the code and details.
absl::Status AddHint(const absl::Status& status, std::string_view corrective_action);

// Adds the corrective action for a lack of space or lost data. Only for the errors of a client,
// because a command that works on local disks has the same ones.
absl::Status AddClusterHint(const absl::Status& status);

// Adds the corrective action to an AlreadyExists `status`.
absl::Status SuggestOverwrite(const absl::Status& status);

// Converts the failure of a command that has already changed data into one that is not retryable.
// `effect` describes the change.
absl::Status MarkPartiallyApplied(const absl::Status& status, std::string_view effect);

// Prints the error of one file of a recursive command to standard error.
void PrintStatusMessage(const absl::Status& status);

// Prints a failed `status` and its corrective action to standard error. Returns the exit status.
int ReportStatus(const absl::Status& status);

}  // namespace rackfs
