#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "client/namespace_version.h"
#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/payload.h"
#include "s3/publication.h"
#include "s3/upload_store.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

constexpr uint64_t kMaxBucketCount = 10'000;
constexpr size_t kMinBucketNameBytes = 3;
constexpr size_t kMaxBucketNameBytes = 63;
constexpr uint64_t kMaxBucketConfigurationBytes = 4 * kKiB;

absl::Status SendEmptyDocument(Context& context, const char* root_name) {
  RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  return XmlResponse(root_name).SendTo(context.exchange);
}

bool IsValidNewBucketName(const std::string& name) {
  const bool is_ip_address = std::ranges::count(name, '.') == 3 &&
                             name.find_first_not_of("0123456789.") == std::string::npos;
  return name.size() >= kMinBucketNameBytes && name.size() <= kMaxBucketNameBytes &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-") == std::string::npos &&
         absl::ascii_isalnum(name.front()) && absl::ascii_isalnum(name.back()) &&
         !absl::StrContains(name, "..") && !is_ip_address;
}

// The body names a region, and the gateway serves every region. Anything else is an object whose
// key is missing, and which must not be acknowledged.
absl::Status ReadBucketConfiguration(Context& context) {
  for (const auto& [name, value] : context.request.headers) {
    if (name.starts_with("x-amz-copy-source") || name.starts_with("x-amz-meta-")) {
      return absl::InvalidArgumentError(name + " applies only to an object, but the key is empty");
    }
  }
  ASSIGN_OR_RETURN(const std::string body, ReadSmallPayload(context, kMaxBucketConfigurationBytes));
  if (body.empty()) return absl::OkStatus();
  return ParseXmlDocument(body, "CreateBucketConfiguration").status();
}

}  // namespace

absl::Status ListBuckets(Context& context) {
  ASSIGN_OR_RETURN(uint64_t remaining_count,
                   context.request.GetCountParameter("max-buckets", kMaxBucketCount));
  remaining_count = std::clamp<uint64_t>(remaining_count, 1, kMaxBucketCount);
  RETURN_IF_ERROR(context.ReserveMemory({8 * kMiB}));
  XmlResponse response("ListAllMyBucketsResult");
  response.AddAccount("Owner", "rackfs");
  XmlElement buckets = response.AddElement("Buckets");
  ListOptions options{.prefix = context.request.GetParameter("prefix")};
  std::optional<std::string> start_after = context.request.GetParameter("continuation-token");
  while (start_after && remaining_count > 0) {
    options.start_after = *start_after;
    options.limit = remaining_count;
    ASSIGN_OR_RETURN(const ListPage page, context.client.ListDirectory("/", options).Get());
    for (const FileInfo& entry : page.entries) {
      if (!entry.is_directory) continue;
      buckets.AddElement("Bucket")
          .AddText("Name", entry.name)
          .AddTime("CreationDate", entry.modification_time_unix_ns);
      --remaining_count;
    }
    start_after = page.next_start_after;
  }
  if (!options.prefix.empty()) response.AddText("Prefix", options.prefix);
  if (start_after) response.AddText("ContinuationToken", *start_after);
  return response.SendTo(context.exchange);
}

absl::Status CreateBucket(Context& context) {
  RETURN_IF_ERROR(ReadBucketConfiguration(context));
  // A directory that another interface has created is a bucket under any name.
  if (const std::string& name = context.request.object.bucket; !IsValidNewBucketName(name)) {
    const absl::Status lookup = CheckBucket(context.client, name);
    if (GetErrorCode(lookup).name == "NoSuchBucket") {
      return MakeError("InvalidBucketName",
                       "a bucket name must be a lowercase DNS name of 3 to 63 characters");
    }
    RETURN_IF_ERROR(lookup);
  }
  const std::string path = context.request.object.GetPath();
  RETURN_IF_ERROR(RepeatWhileChanged(context, [&]() -> absl::Status {
    CreateDirectoryOptions options{.create_parents = true};
    ASSIGN_OR_RETURN(options.unchanged_since_version, FetchNamespaceVersion(context.client));
    RETURN_IF_ERROR(CheckClientConnected(context));
    const absl::Status status = context.client.CreateDirectory(path, options).Get().status();
    if (absl::IsPermissionDenied(status)) {
      // rclone sends this request before an upload, also with a key for a path inside the bucket.
      const auto bucket = context.client.GetFileInfo(path, {.requires_write_access = true}).Get();
      if (bucket.ok() && bucket->is_directory) return absl::OkStatus();
    }
    return absl::IsAlreadyExists(status) ? MakeError("KeyConflict", path + " is a file") : status;
  }));
  return context.exchange.SendResponse(200, {{"Location", path}});
}

absl::Status HeadBucket(Context& context) {
  RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  return context.exchange.SendResponse(200, {{"x-amz-bucket-region", "us-east-1"}});
}

absl::Status DeleteBucket(Context& context) {
  const ObjectName& name = context.request.object;
  uint64_t bucket_id = 0;
  const absl::Status status = RepeatWhileChanged(context, [&]() -> absl::Status {
    RemoveOptions options{.expected_kind = EntryKind::kDirectory};
    ASSIGN_OR_RETURN(options.expected_file_id,
                     GetExpectedFileId(context.client.GetFileInfo(name.GetPath()).Get()));
    RETURN_IF_ERROR(CheckClientConnected(context));
    bucket_id = *options.expected_file_id;
    return context.client.Remove(name.GetPath(), options).Get();
  });
  if (GetReason(status) == ErrorReason::kDirectoryNotEmpty) {
    return MakeError("BucketNotEmpty", "the bucket " + name.bucket + " is not empty");
  }
  if (IsMissingEntry(status)) return MakeMissingBucketError(name.bucket);
  RETURN_IF_ERROR(status);
  // Uploads that remain after an error expire. One with another id can belong to a new bucket.
  VisitUploads(context.client, name, "", "", [&](const Upload& upload) {
    return !upload.BelongsToBucket(bucket_id) || !IsRetryable(DiscardUpload(context, upload));
  }).IgnoreError();
  return context.exchange.SendResponse(204);
}

absl::Status GetBucketLocation(Context& context) {
  return SendEmptyDocument(context, "LocationConstraint");
}

absl::Status GetBucketVersioning(Context& context) {
  return SendEmptyDocument(context, "VersioningConfiguration");
}

}  // namespace rackfs::s3
