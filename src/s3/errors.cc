#include "s3/errors.h"

#include <map>

#include <absl/strings/cord.h>

#include "common/status.h"

namespace rackfs::s3 {
namespace {

constexpr const char* kPayloadKey = "rackfs/s3_error_code";

int GetHttpStatus(std::string_view name) {
  static const std::map<std::string_view, int> kStatusByName = {
      {"AccessDenied", 403},
      {"AuthorizationHeaderMalformed", 400},
      {"BadDigest", 400},
      {"BucketNotEmpty", 409},
      {"EntityTooSmall", 400},
      {"IncompleteBody", 400},
      {"InternalError", 500},
      {"InvalidAccessKeyId", 403},
      {"InvalidArgument", 400},
      {"InvalidBucketName", 400},
      {"InvalidDigest", 400},
      {"InvalidPart", 400},
      {"InvalidPartNumber", 416},
      {"InvalidPartOrder", 400},
      {"InvalidRange", 416},
      {"InvalidRequest", 400},
      {"InvalidStorageClass", 400},
      {"KeyConflict", 409},
      {"KeyTooLongError", 400},
      {"MalformedXML", 400},
      {"MaxMessageLengthExceeded", 400},
      {"MetadataTooLarge", 400},
      {"MissingContentLength", 411},
      {"NoSuchBucket", 404},
      {"NoSuchKey", 404},
      {"NoSuchUpload", 404},
      {"NotImplemented", 501},
      {"OperationAborted", 409},
      {"PreconditionFailed", 412},
      {"QuotaExceeded", 403},
      {"RequestTimeTooSkewed", 403},
      {"RequestTimeout", 400},
      {"SignatureDoesNotMatch", 403},
      {"SlowDown", 503},
      {"StorageFull", 507},
      {"XAmzContentSHA256Mismatch", 400}};
  return kStatusByName.at(name);
}

std::string_view GetLibraryErrorName(const absl::Status& status) {
  switch (GetReason(status)) {
    case ErrorReason::kIsDirectory:
    case ErrorReason::kNotDirectory:
    case ErrorReason::kIsSymlink:
      return "KeyConflict";
    case ErrorReason::kQuotaExceeded:
      return "QuotaExceeded";
    case ErrorReason::kNoSpace:
      return "StorageFull";
    case ErrorReason::kNameTooLong:
      return "KeyTooLongError";
    default:
      break;
  }
  if (IsRetryable(status)) return "SlowDown";
  if (absl::IsNotFound(status)) return "NoSuchKey";
  if (absl::IsPermissionDenied(status)) return "AccessDenied";
  if (absl::IsUnauthenticated(status)) return "InvalidAccessKeyId";
  if (absl::IsInvalidArgument(status)) return "InvalidArgument";
  return "InternalError";
}

}  // namespace

absl::Status MakeError(std::string_view name, const std::string& message) {
  absl::Status status = absl::FailedPreconditionError(message);
  status.SetPayload(kPayloadKey, absl::Cord(absl::string_view(name.data(), name.size())));
  return status;
}

absl::Status MakeNotImplementedError(std::string_view feature) {
  return MakeError("NotImplemented", absl::StrFormat("%s is not supported", feature));
}

absl::Status MarkPartiallyApplied(absl::Status status) {
  if (status.ok()) return status;
  return MakeError("InternalError",
                   absl::StrFormat("the request was partially applied: %s", status.message()));
}

ErrorCode GetErrorCode(const absl::Status& status) {
  const auto payload = status.GetPayload(kPayloadKey);
  const std::string name =
      payload ? std::string(*payload) : std::string(GetLibraryErrorName(status));
  return {name, GetHttpStatus(name)};
}

bool IsMissingEntry(const absl::Status& status) {
  return absl::IsNotFound(status) || GetReason(status) == ErrorReason::kIsDirectory ||
         GetReason(status) == ErrorReason::kNotDirectory;
}

}  // namespace rackfs::s3
