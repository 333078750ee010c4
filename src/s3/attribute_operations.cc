#include <algorithm>
#include <set>

#include <absl/strings/str_split.h>

#include "http/encoding.h"
#include "s3/conditions.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/part_layout.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

absl::Status AddObjectParts(const Request& request, const FileInfo& file, XmlElement& response) {
  ASSIGN_OR_RETURN(const uint64_t marker,
                   GetCountField(request.headers, "x-amz-part-number-marker", 0));
  ASSIGN_OR_RETURN(uint64_t max_count,
                   GetCountField(request.headers, "x-amz-max-parts", kMaxListedParts));
  max_count = std::min(max_count, kMaxListedParts);
  const std::vector<uint64_t> sizes = GetPartSizes(file);
  if (sizes.empty()) return absl::OkStatus();
  const uint64_t start_index = std::min(marker, sizes.size());
  const uint64_t end_index = std::min(start_index + max_count, sizes.size());
  XmlElement parts = response.AddElement("ObjectParts");
  parts.AddNumber("PartsCount", sizes.size())
      .AddNumber("PartNumberMarker", marker)
      .AddNumber("NextPartNumberMarker", end_index)
      .AddNumber("MaxParts", max_count)
      .AddBoolean("IsTruncated", end_index < sizes.size());
  for (uint64_t index = start_index; index < end_index; ++index) {
    parts.AddElement("Part").AddNumber("PartNumber", index + 1).AddNumber("Size", sizes[index]);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status GetObjectAttributes(Context& context) {
  const Request& request = context.request;
  ASSIGN_OR_RETURN(const FileInfo file, FindObject(context.client, request.object));
  const http::Fields headers = {
      {"Last-Modified", http::FormatDate(absl::FromUnixNanos(GetLastModifiedUnixNs(file)))}};
  const ConditionResult condition = EvaluateConditions(request, "", file);
  if (condition == ConditionResult::kFailed) return MakePreconditionError();
  if (condition == ConditionResult::kNotModified)
    return context.exchange.SendResponse(304, headers);

  const ContentDigest digest = GetDigest(file);
  const std::set<std::string> names = absl::StrSplit(request.GetHeader("x-amz-object-attributes"),
                                                     absl::ByAnyChar(", "), absl::SkipEmpty());
  if (names.empty()) return absl::InvalidArgumentError("x-amz-object-attributes is missing");
  XmlResponse response("GetObjectAttributesResponse");
  for (const std::string& name : names) {
    if (name == "ETag") {
      response.AddText(name, digest.etag);
    } else if (name == "Checksum") {
      if (!digest.checksum) continue;
      // Only this operation omits the part count from a composite checksum.
      response.AddElement("Checksum")
          .AddChecksum(digest.checksum->RemovePartCount())
          .AddText("ChecksumType", GetChecksumTypeName(digest.checksum->IsComposite()));
    } else if (name == "ObjectParts") {
      RETURN_IF_ERROR(AddObjectParts(request, file, response));
    } else if (name == "StorageClass") {
      response.AddText(name, GetStorageClassName(file.storage_class));
    } else if (name == "ObjectSize") {
      response.AddNumber("ObjectSize", file.size);
    } else {
      return absl::InvalidArgumentError("x-amz-object-attributes has the unknown name " + name);
    }
  }
  return response.SendTo(context.exchange, 200, headers);
}

// No object has tags. The AWS CLI asks for them before a multipart copy.
absl::Status GetObjectTagging(Context& context) {
  RETURN_IF_ERROR(FindObject(context.client, context.request.object).status());
  XmlResponse response("Tagging");
  response.AddElement("TagSet");
  return response.SendTo(context.exchange);
}

}  // namespace rackfs::s3
