#include "cli/exit_status.h"

#include <string>

#include <absl/strings/cord.h>
#include <absl/strings/str_format.h>

#include "cli/output.h"
#include "rackfs/errors.h"

namespace rackfs {
namespace {

std::string_view FindCorrectiveAction(const absl::Status& status) {
  switch (GetReason(status)) {
    case ErrorReason::kOutcomeUnknown:
      return "check with `rackfs stat` whether the operation took effect before repeating it";
    case ErrorReason::kOverloaded:
      return "the cluster is overloaded, so retry later";
    case ErrorReason::kTooFewRacks:
      return "writes require three racks with live chunkservers; see `rackfs status`";
    case ErrorReason::kDirectoryNotEmpty:
      return "`rackfs rm -r` removes a directory with its content";
    case ErrorReason::kRetentionLocked:
      return "`rackfs stat` shows when the lock ends";
    case ErrorReason::kQuotaExceeded:
      return "remove files and run `rackfs trash purge`, abort what `rackfs uploads list` shows, "
             "or raise it with `rackfs team quota`";
    default:
      break;
  }
  if (absl::IsUnauthenticated(status))
    return "check access_key and secret_key in the configuration";
  if (IsRetryable(status))
    return "check that the cluster is running, then retry or raise --timeout";
  return "";
}

std::string JoinClauses(const absl::Status& status, std::string_view clause) {
  if (clause.empty()) return std::string(status.message());
  return absl::StrFormat("%s; %s", status.message(), clause);
}

}  // namespace

absl::Status AddHint(const absl::Status& status, std::string_view corrective_action) {
  absl::Status result(status.code(), JoinClauses(status, corrective_action));
  status.ForEachPayload(
      [&](absl::string_view key, const absl::Cord& value) { result.SetPayload(key, value); });
  return result;
}

absl::Status AddClusterHint(const absl::Status& status) {
  if (GetReason(status) == ErrorReason::kNoSpace) {
    return AddHint(
        status,
        "run `rackfs trash purge`, abort what `rackfs uploads list` shows, or add chunkservers");
  }
  return absl::IsDataLoss(status)
             ? AddHint(status, "`rackfs fsck --deep PATH` lists the damaged ranges")
             : status;
}

absl::Status SuggestOverwrite(const absl::Status& status) {
  return absl::IsAlreadyExists(status) ? AddHint(status, "--overwrite replaces it") : status;
}

absl::Status MarkPartiallyApplied(const absl::Status& status, std::string_view effect) {
  if (IsRetryable(status)) return absl::UnknownError(JoinClauses(status, effect));
  return AddHint(status, effect);
}

void PrintStatusMessage(const absl::Status& status) { PrintError(std::string(status.message())); }

int ReportStatus(const absl::Status& status) {
  if (status.ok()) return 0;
  PrintError(JoinClauses(status, FindCorrectiveAction(status)));
  // A repetition would print the same lines again.
  return IsRetryable(status) && !HasWrittenOutput() ? kRetryableExitStatus : kFailureExitStatus;
}

}  // namespace rackfs
