#include "s3/router.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "s3/errors.h"
#include "s3/operations.h"

namespace rackfs::s3 {
namespace {

enum class Resource { kService, kBucket, kObject };

struct Route {
  std::string_view method;
  Resource resource;
  // A query parameter that must be present, or empty.
  std::string_view selector;
  Operation operation;
  std::set<std::string_view> optional_parameters;
  // Replaces `operation` if the request has x-amz-copy-source.
  BlockingOperation copy_operation = nullptr;
};

// The first matching route applies.
const std::vector<Route>& GetRoutes() {
  using enum Resource;
  static const std::set<std::string_view> kReadParameters = {"partNumber",
                                                             "versionId",
                                                             "response-cache-control",
                                                             "response-content-disposition",
                                                             "response-content-encoding",
                                                             "response-content-language",
                                                             "response-content-type",
                                                             "response-expires"};
  static const std::vector<Route> kRoutes = {
      {"GET", kService, "", ListBuckets, {"prefix", "max-buckets", "continuation-token"}},
      {"GET", kBucket, "location", GetBucketLocation},
      {"GET", kBucket, "versioning", GetBucketVersioning},
      {"GET",
       kBucket,
       "versions",
       ListObjectVersions,
       {"prefix", "delimiter", "encoding-type", "key-marker", "version-id-marker", "max-keys"}},
      {"GET",
       kBucket,
       "uploads",
       ListMultipartUploads,
       {"prefix", "delimiter", "encoding-type", "key-marker", "upload-id-marker", "max-uploads"}},
      {"GET",
       kBucket,
       "",
       ListObjects,
       {"prefix", "delimiter", "encoding-type", "marker", "max-keys", "list-type",
        "continuation-token", "start-after", "fetch-owner"}},
      {"HEAD", kBucket, "", HeadBucket},
      {"PUT", kBucket, "", CreateBucket},
      {"POST", kBucket, "delete", DeleteObjects},
      {"DELETE", kBucket, "", DeleteBucket},
      {"GET", kObject, "uploadId", ListParts, {"max-parts", "part-number-marker"}},
      {"GET", kObject, "tagging", GetObjectTagging, {"versionId"}},
      {"GET", kObject, "attributes", GetObjectAttributes, {"versionId"}},
      {"GET", kObject, "", GetObject, kReadParameters},
      {"HEAD", kObject, "", HeadObject, kReadParameters},
      {"PUT", kObject, "uploadId", UploadPart, {"partNumber"}, UploadPartCopy},
      {"PUT", kObject, "", PutObject, {}, CopyObject},
      {"POST", kObject, "uploads", CreateMultipartUpload},
      {"POST", kObject, "uploadId", CompleteMultipartUpload},
      {"DELETE", kObject, "uploadId", AbortMultipartUpload},
      {"DELETE", kObject, "", DeleteObject, {"versionId"}}};
  return kRoutes;
}

bool IsSupportedHeader(std::string_view name, std::string_view value) {
  constexpr std::string_view kPrefix = "x-amz-";
  if (!name.starts_with(kPrefix) || name.starts_with("x-amz-meta-")) return true;
  static const std::set<std::string_view> kNames = {"algorithm",
                                                    "api-version",
                                                    "checksum-algorithm",
                                                    "checksum-crc32",
                                                    "checksum-crc32c",
                                                    "checksum-crc64nvme",
                                                    "checksum-mode",
                                                    "checksum-sha1",
                                                    "checksum-sha256",
                                                    "checksum-type",
                                                    "content-sha256",
                                                    "copy-source",
                                                    "copy-source-if-match",
                                                    "copy-source-if-modified-since",
                                                    "copy-source-if-none-match",
                                                    "copy-source-if-unmodified-since",
                                                    "copy-source-range",
                                                    "credential",
                                                    "date",
                                                    "decoded-content-length",
                                                    "expires",
                                                    "max-parts",
                                                    "metadata-directive",
                                                    "mp-object-size",
                                                    "object-attributes",
                                                    "part-number-marker",
                                                    "sdk-checksum-algorithm",
                                                    "signature",
                                                    "signedheaders",
                                                    "storage-class",
                                                    "te",
                                                    "trailer",
                                                    "user-agent"};
  // These request what the gateway does anyway.
  static const std::set<std::pair<std::string_view, std::string_view>> kDefaultValues = {
      {"acl", "private"},
      {"acl", "bucket-owner-full-control"},
      {"bucket-object-lock-enabled", "false"},
      {"object-ownership", "BucketOwnerEnforced"},
      {"optional-object-attributes", "RestoreStatus"},
      {"request-payer", "requester"},
      {"security-token", ""},
      {"tagging", ""},
      {"tagging-directive", "COPY"},
      {"tagging-directive", "REPLACE"}};
  name.remove_prefix(kPrefix.size());
  return kNames.contains(name) || kDefaultValues.contains({name, value});
}

// The class has no effect, because only the rule of a directory may reduce the copies of a file.
absl::Status ValidateStorageClass(const Request& request) {
  static const std::set<std::string_view> kClassNames = {
      "DEEP_ARCHIVE", "EXPRESS_ONEZONE",     "GLACIER",
      "GLACIER_IR",   "INTELLIGENT_TIERING", "ONEZONE_IA",
      "OUTPOSTS",     "REDUCED_REDUNDANCY",  "SNOW",
      "STANDARD",     "STANDARD_IA"};
  const std::optional<std::string> name = request.FindHeader("x-amz-storage-class");
  if (!name || kClassNames.contains(*name)) return absl::OkStatus();
  return MakeError("InvalidStorageClass", "x-amz-storage-class is not a storage class of S3");
}

Resource GetResource(const ObjectName& name) {
  if (name.bucket.empty()) return Resource::kService;
  return name.key.empty() ? Resource::kBucket : Resource::kObject;
}

// Refuses a PUT of an object or part that would store other bytes than its sender intends.
absl::Status ValidateContentSource(const Request& request) {
  const http::Fields& headers = request.headers;
  if (headers.contains("content-range")) {
    return MakeError("InvalidRequest", "a PUT replaces all content and cannot have Content-Range");
  }
  if (headers.contains("x-amz-copy-source-range") && !request.parameters.contains("uploadId")) {
    return absl::InvalidArgumentError("x-amz-copy-source-range applies only to a part");
  }
  if (headers.contains("x-amz-copy-source")) return absl::OkStatus();
  for (const auto& [name, value] : headers) {
    if (name.starts_with("x-amz-copy-source-")) {
      return absl::InvalidArgumentError(name + " needs x-amz-copy-source");
    }
  }
  if (headers.contains("content-length") || headers.contains("transfer-encoding")) {
    return absl::OkStatus();
  }
  return MakeError("MissingContentLength", "a PUT needs Content-Length or Transfer-Encoding");
}

}  // namespace

absl::StatusOr<Operation> FindOperation(const Request& request) {
  const auto route = std::ranges::find_if(GetRoutes(), [&](const Route& candidate) {
    return candidate.method == request.method &&
           candidate.resource == GetResource(request.object) &&
           (candidate.selector.empty() || request.parameters.contains(candidate.selector));
  });
  if (route == GetRoutes().end()) {
    return MakeNotImplementedError("this use of the method " + request.method);
  }
  for (const auto& [name, value] : request.parameters) {
    if (name == "versionId" && value != kNullVersionId) {
      return MakeNotImplementedError("a versionId other than null");
    }
    // SDKs name the operation in x-id.
    if (name == route->selector || name == "x-id" || route->optional_parameters.contains(name)) {
      continue;
    }
    return MakeNotImplementedError(
        absl::StrFormat("%s with the parameter %s", request.method, name));
  }
  for (const auto& [name, value] : request.headers) {
    if (!IsSupportedHeader(name, value)) return MakeNotImplementedError("this value of " + name);
  }
  RETURN_IF_ERROR(ValidateStorageClass(request));
  if (route->copy_operation == nullptr) return route->operation;
  RETURN_IF_ERROR(ValidateContentSource(request));
  return request.headers.contains("x-amz-copy-source") ? route->copy_operation : route->operation;
}

}  // namespace rackfs::s3
