#include "s3/request.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "common/path.h"
#include "common/status.h"
#include "http/encoding.h"
#include "s3/errors.h"

namespace rackfs::s3 {
namespace {

constexpr size_t kMaxKeyBytes = 1024;

std::optional<std::string> FindHostBucket(std::string host,
                                          const std::vector<std::string>& domains) {
  host = host.substr(0, host.rfind(':'));
  std::optional<std::string> bucket;
  for (const std::string& domain : domains) {
    if (absl::EqualsIgnoreCase(host, domain)) return std::nullopt;
    if (!absl::EndsWithIgnoreCase(host, "." + domain)) continue;
    // The longest matching domain applies.
    const size_t bucket_size = host.size() - domain.size() - 1;
    if (!bucket || bucket_size < bucket->size()) bucket = host.substr(0, bucket_size);
  }
  return bucket;
}

}  // namespace

absl::Status ObjectName::ValidateName() const {
  if (bucket.empty() && key.empty()) return absl::OkStatus();
  if (bucket.empty() || absl::StrContains(bucket, '/') || !ValidatePath("/" + bucket).ok()) {
    return MakeError("InvalidBucketName", "a bucket name must be a valid directory name");
  }
  if (key.size() > kMaxKeyBytes) {
    return MakeError("KeyTooLongError", absl::StrFormat("the key has %d bytes, the limit is %d",
                                                        key.size(), kMaxKeyBytes));
  }
  return ValidateKeyPath();
}

absl::Status ObjectName::ValidateKeyPath() const {
  if (absl::StrContains(GetPath(), "//")) {
    return absl::InvalidArgumentError(R"(a key must not begin with "/" or contain "//")");
  }
  return ValidatePath(GetPath());
}

absl::StatusOr<uint64_t> Request::GetCountParameter(std::string_view name,
                                                    uint64_t default_value) const {
  return GetCountField(parameters, name, default_value);
}

absl::StatusOr<uint64_t> Request::GetPartNumber() const {
  ASSIGN_OR_RETURN(const uint64_t number, GetCountParameter("partNumber", 0));
  if (number >= 1 && number <= kMaxPartNumber) return number;
  return absl::InvalidArgumentError(
      absl::StrFormat("partNumber: expected 1 to %d, got %d", kMaxPartNumber, number));
}

absl::StatusOr<uint64_t> GetCountField(const http::Fields& fields, std::string_view name,
                                       uint64_t default_value) {
  const std::string text = http::FindField(fields, name).value_or("");
  uint64_t value = default_value;
  if (text.empty() || absl::SimpleAtoi(text, &value)) return value;
  return absl::InvalidArgumentError(
      absl::StrFormat(R"(%s: expected a non-negative integer, got "%s")", name, text));
}

ObjectName SplitObjectName(std::string_view path) {
  if (path.starts_with('/')) path.remove_prefix(1);
  const size_t separator_index = path.find('/');
  if (separator_index == std::string_view::npos) return {.bucket = std::string(path)};
  return {std::string(path.substr(0, separator_index)),
          std::string(path.substr(separator_index + 1))};
}

absl::StatusOr<Request> ParseRequest(const http::Request& http_request,
                                     const std::vector<std::string>& domains) {
  ASSIGN_OR_RETURN(const http::Target target, http::ParseTarget(http_request.target));
  Request request{.method = http_request.method, .headers = http_request.headers};
  const std::optional<std::string> bucket = FindHostBucket(request.GetHeader("host"), domains);
  request.object =
      bucket ? ObjectName{*bucket, target.path.substr(1)} : SplitObjectName(target.path);
  for (const auto& [name, value] : target.parameters) {
    if (absl::StartsWithIgnoreCase(name, "x-amz-")) {
      request.headers[absl::AsciiStrToLower(name)] = value;
    } else {
      request.parameters[name] = value;
    }
  }
  // The JavaScript SDK presigns a PUT with the CRC32 of an empty body, whatever is sent later.
  if (http::FindField(target.parameters, "x-amz-checksum-crc32") == "AAAAAA==") {
    request.headers.erase("x-amz-checksum-crc32");
  }
  return request;
}

}  // namespace rackfs::s3
