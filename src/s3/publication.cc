#include "s3/publication.h"

#include <absl/strings/match.h>
#include <absl/time/clock.h>

#include "s3/conditions.h"
#include "s3/errors.h"
#include "s3/object_store.h"

namespace rackfs::s3 {

absl::Status CheckClientConnected(const Context& context) {
  if (!context.exchange.HasClientClosed()) return absl::OkStatus();
  return MakeError("RequestTimeout", "the client closed the connection before the response");
}

absl::Status CheckNotDirectory(const std::string& path, const absl::StatusOr<FileInfo>& entry) {
  if (!entry.ok() || !entry->is_directory) return absl::OkStatus();
  return MakeError("KeyConflict", path + " is a directory");
}

absl::StatusOr<uint64_t> GetExpectedFileId(const absl::StatusOr<FileInfo>& entry) {
  if (entry.ok()) return entry->file_id;
  if (IsMissingEntry(entry.status())) return 0;
  return entry.status();
}

absl::StatusOr<PublishOptions> PlanPublication(Context& context, Attributes attributes) {
  const Request& request = context.request;
  PublishOptions target{.path = request.object.GetPath(),
                        .overwrite = !request.headers.contains("if-none-match"),
                        .create_parents = absl::StrContains(request.object.key, '/'),
                        .attributes = std::move(attributes)};
  if (!target.overwrite && request.GetHeader("if-none-match") != "*") {
    return MakeNotImplementedError("a write with an If-None-Match other than *");
  }
  if (DependsOnExistingObject(request)) {
    ASSIGN_OR_RETURN(const FileInfo file, FindObject(context.client, request.object));
    if (EvaluateConditions(request, "", file) != ConditionResult::kPassed) {
      return MakePreconditionError();
    }
    target.expected_file_id = file.file_id;
    target.expected_version = file.version;
  }
  return target;
}

bool DependsOnExistingObject(const Request& request) {
  return request.headers.contains("if-match") || request.headers.contains("if-unmodified-since");
}

absl::StatusOr<PublishOptions> FencePublication(const Context& context, PublishOptions target,
                                                const absl::StatusOr<FileInfo>& entry) {
  if (!target.expected_file_id) {
    if (!target.overwrite) RETURN_IF_ERROR(CheckNotDirectory(target.path, entry));
    ASSIGN_OR_RETURN(target.expected_file_id, GetExpectedFileId(entry));
    target.absent_since_version = GetDetail(entry.status(), ErrorDetail::kNamespaceVersion);
  }
  RETURN_IF_ERROR(CheckClientConnected(context));
  target.modification_time_unix_ns =
      FindModificationTimeUnixNs(target.attributes).value_or(absl::GetCurrentTimeNanos());
  return target;
}

absl::StatusOr<PublishOptions> FencePublication(const Context& context, PublishOptions target) {
  absl::StatusOr<FileInfo> entry;
  if (!target.expected_file_id) {
    entry = context.client.GetFileInfo(target.path).Get();
    // A deletion of the bucket after the lookup fails `absent_since_version`.
    if (IsMissingEntry(entry.status())) {
      RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
    }
  }
  return FencePublication(context, std::move(target), entry);
}

absl::Status RepeatWhileChanged(Context& context, absl::FunctionRef<absl::Status()> run_attempt) {
  TimePoint deadline;
  RetryQueue::Permit permit;
  const size_t reservation_count = context.reservations.size();
  for (;;) {
    absl::Status status = run_attempt();
    if (absl::IsAlreadyExists(status)) return MakePreconditionError();
    if (GetReason(status) != ErrorReason::kFileChanged) return status;
    if (!permit) {
      deadline = std::chrono::steady_clock::now() + context.clients.GetTimeout();
      permit = context.clients.GetRetryQueue().AcquirePermit(context.request.object.GetPath());
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError("SlowDown", absl::StrFormat("concurrent requests keep changing the key: %s",
                                                   status.message()));
    }
    context.reservations.resize(reservation_count);
  }
}

absl::Status TreatMissingAsChanged(absl::Status status) {
  if (!absl::IsNotFound(status)) return status;
  return WithReason(absl::AbortedError(status.message()), ErrorReason::kFileChanged);
}

}  // namespace rackfs::s3
