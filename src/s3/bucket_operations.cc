#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/payload.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

constexpr uint64_t kMaxBucketCount = 10'000;
constexpr uint64_t kMaxBucketConfigurationBytes = 4 * kKiB;

absl::Status SendEmptyDocument(Context& context, const char* root_name) {
  RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  return XmlResponse(root_name).SendTo(context.exchange);
}

}  // namespace

absl::Status ListBuckets(Context& context) {
  ASSIGN_OR_RETURN(uint64_t remaining_count,
                   context.request.GetCountParameter("max-buckets", kMaxBucketCount));
  remaining_count = std::clamp<uint64_t>(remaining_count, 1, kMaxBucketCount);
  RETURN_IF_ERROR(context.ReserveMemory({8 * kMiB}));
  XmlResponse response("ListAllMyBucketsResult");
  response.AddElement("Owner").AddText("ID", "rackfs").AddText("DisplayName", "rackfs");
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
  if (start_after) response.AddText("ContinuationToken", *start_after);
  return response.SendTo(context.exchange);
}

absl::Status CreateBucket(Context& context) {
  // The body names a region, and the gateway serves every region.
  RETURN_IF_ERROR(ReadSmallPayload(context, kMaxBucketConfigurationBytes).status());
  const std::string path = context.request.object.GetPath();
  const absl::Status status =
      context.client.CreateDirectory(path, {.create_parents = true}).Get().status();
  if (absl::IsAlreadyExists(status)) return MakeError("KeyConflict", path + " is a file");
  RETURN_IF_ERROR(status);
  return context.exchange.SendResponse(200, {{"Location", path}});
}

absl::Status HeadBucket(Context& context) {
  RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  return context.exchange.SendResponse(200);
}

absl::Status DeleteBucket(Context& context) {
  const ObjectName& name = context.request.object;
  const absl::Status status =
      context.client.Remove(name.GetPath(), {.expected_kind = EntryKind::kDirectory}).Get();
  if (GetReason(status) == ErrorReason::kDirectoryNotEmpty) {
    return MakeError("BucketNotEmpty", "the bucket " + name.bucket + " is not empty");
  }
  RETURN_IF_ERROR(TranslateLookupError(context.client, name, status));
  return context.exchange.SendResponse(204);
}

absl::Status GetBucketLocation(Context& context) {
  return SendEmptyDocument(context, "LocationConstraint");
}

absl::Status GetBucketVersioning(Context& context) {
  return SendEmptyDocument(context, "VersioningConfiguration");
}

}  // namespace rackfs::s3
