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
  static const std::set<std::string_view> kResponseOverrides = {
      "response-cache-control",    "response-content-disposition", "response-content-encoding",
      "response-content-language", "response-content-type",        "response-expires"};
  static const std::vector<Route> kRoutes = {
      {"GET", kService, "", ListBuckets, {"prefix", "max-buckets", "continuation-token"}},
      {"GET", kBucket, "location", GetBucketLocation},
      {"GET", kBucket, "versioning", GetBucketVersioning},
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
      {"GET", kObject, "tagging", GetObjectTagging},
      {"GET", kObject, "", GetObject, kResponseOverrides},
      {"HEAD", kObject, "", HeadObject, kResponseOverrides},
      {"PUT", kObject, "uploadId", UploadPart, {"partNumber"}, UploadPartCopy},
      {"PUT", kObject, "", PutObject, {}, CopyObject},
      {"POST", kObject, "uploads", CreateMultipartUpload},
      {"POST", kObject, "uploadId", CompleteMultipartUpload},
      {"DELETE", kObject, "uploadId", AbortMultipartUpload},
      {"DELETE", kObject, "", DeleteObject}};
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
                                                    "metadata-directive",
                                                    "mp-object-size",
                                                    "sdk-checksum-algorithm",
                                                    "signature",
                                                    "signedheaders",
                                                    "tagging-directive",
                                                    "te",
                                                    "trailer",
                                                    "user-agent"};
  // These request what the gateway does anyway.
  static const std::set<std::pair<std::string_view, std::string_view>> kDefaultValues = {
      {"acl", "private"},
      {"acl", "bucket-owner-full-control"},
      {"bucket-object-lock-enabled", "false"},
      {"object-ownership", "BucketOwnerEnforced"},
      {"security-token", ""},
      {"storage-class", "STANDARD"},
      {"tagging", ""}};
  name.remove_prefix(kPrefix.size());
  return kNames.contains(name) || kDefaultValues.contains({name, value});
}

Resource GetResource(const ObjectName& name) {
  if (name.bucket.empty()) return Resource::kService;
  return name.key.empty() ? Resource::kBucket : Resource::kObject;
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
  const bool is_copy = route->copy_operation && request.headers.contains("x-amz-copy-source");
  return is_copy ? route->copy_operation : route->operation;
}

}  // namespace rackfs::s3
