#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "http/exchange.h"

namespace rackfs::s3 {

inline constexpr uint64_t kMaxPartNumber = 10'000;
inline constexpr uint64_t kMaxListedParts = 1000;
// The only version of an object in an unversioned bucket.
inline constexpr const char* kNullVersionId = "null";

// An empty `key` names the bucket, and an empty `bucket` names the service.
struct ObjectName {
  // Returns an error unless the name is exactly one path below the bucket's directory.
  absl::Status ValidateName() const;
  // The same for a valid `bucket`, without the S3 limit on the length of `key`.
  absl::Status ValidateKeyPath() const;

  // Requires a valid name. The result keeps a trailing slash, which the client library ignores.
  std::string GetPath() const { return "/" + bucket + (key.empty() ? "" : "/" + key); }
  bool IsDirectory() const { return key.ends_with('/'); }

  std::string bucket;
  std::string key;
};

struct Request {
  std::optional<std::string> FindHeader(std::string_view name) const {
    return http::FindField(headers, name);
  }
  // These return "" for a missing field.
  std::string GetHeader(std::string_view name) const { return FindHeader(name).value_or(""); }
  std::string GetParameter(std::string_view name) const {
    return http::FindField(parameters, name).value_or("");
  }

  // Returns a non-negative integer parameter.
  absl::StatusOr<uint64_t> GetCountParameter(std::string_view name, uint64_t default_value) const;
  // Returns the required parameter partNumber.
  absl::StatusOr<uint64_t> GetPartNumber() const;

  std::string method;
  ObjectName object;
  // The x-amz-* parameters of a presigned URL are in `headers`, in lower case.
  http::Fields parameters;
  http::Fields headers;
};

// Returns the non-negative integer field `name`.
absl::StatusOr<uint64_t> GetCountField(const http::Fields& fields, std::string_view name,
                                       uint64_t default_value);

// Splits "BUCKET/KEY", which may begin with a slash.
ObjectName SplitObjectName(std::string_view path);

// A Host of the form BUCKET.DOMAIN, for one of `domains`, selects virtual-host addressing.
absl::StatusOr<Request> ParseRequest(const http::Request& http_request,
                                     const std::vector<std::string>& domains);

}  // namespace rackfs::s3
