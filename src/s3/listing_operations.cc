#include <absl/strings/escaping.h>

#include "s3/key_listing.h"
#include "s3/operations.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

constexpr MemoryDemand kListingDemand = {.gateway_bytes = 4 * kMiB};

bool IsVersion2(const Request& request) { return request.GetParameter("list-type") == "2"; }

absl::StatusOr<std::string> GetStartKey(const Request& request) {
  if (!IsVersion2(request)) return request.GetParameter("marker");
  const std::string token = request.GetParameter("continuation-token");
  if (token.empty()) return request.GetParameter("start-after");
  std::string key;
  if (absl::WebSafeBase64Unescape(token, &key)) return key;
  return absl::InvalidArgumentError("the continuation token is malformed");
}

void AddPagingElements(const Request& request, const ListingQuery& query,
                       const std::optional<std::string>& next_start_key, XmlElement& response) {
  if (!IsVersion2(request)) {
    response.AddText("Marker", query.EncodeKey(query.start_after));
    if (next_start_key && !query.delimiter.empty()) {
      response.AddText("NextMarker", query.EncodeKey(*next_start_key));
    }
    return;
  }
  if (const auto key = http::FindField(request.parameters, "start-after")) {
    response.AddText("StartAfter", query.EncodeKey(*key));
  }
  if (const auto token = http::FindField(request.parameters, "continuation-token")) {
    response.AddText("ContinuationToken", *token);
  }
  if (next_start_key) {
    response.AddText("NextContinuationToken", absl::WebSafeBase64Escape(*next_start_key));
  }
}

// Also appends the elements that all listings of objects share to `response`.
absl::StatusOr<KeyPage> ListKeyPage(Context& context, const ListingQuery& query,
                                    XmlElement& response) {
  const std::string& bucket = context.request.object.bucket;
  RETURN_IF_ERROR(context.ReserveMemory(kListingDemand));
  ASSIGN_OR_RETURN(KeyPage page, ListKeys(context.client, bucket, query));
  response.AddText("Name", bucket)
      .AddNumber("MaxKeys", query.max_count)
      .AddBoolean("IsTruncated", page.next_start_key.has_value());
  query.AddToResponse(response);
  return page;
}

void AddKeys(const Request& request, const ListingQuery& query, const std::vector<ListedKey>& keys,
             XmlElement& response) {
  const bool lists_versions = request.parameters.contains("versions");
  for (const ListedKey& key : keys) {
    if (key.is_common_prefix) continue;
    XmlElement object = response.AddElement(lists_versions ? "Version" : "Contents");
    object.AddText("Key", query.EncodeKey(key.key));
    if (lists_versions) object.AddText("VersionId", kNullVersionId).AddBoolean("IsLatest", true);
    object.AddTime("LastModified", key.modification_time_unix_ns)
        .AddText("ETag", key.digest.GetQuotedEtag())
        .AddNumber("Size", key.size)
        .AddText("StorageClass", GetStorageClassName(key.storage_class));
    if (const std::optional<Checksum>& checksum = key.digest.checksum) {
      object.AddChecksumMethod(checksum->algorithm, checksum->IsComposite());
    }
    if (!IsVersion2(request) || request.GetParameter("fetch-owner") == "true") {
      object.AddAccount("Owner", request.object.bucket);
    }
  }
  for (const ListedKey& key : keys) {
    if (!key.is_common_prefix) continue;
    response.AddElement("CommonPrefixes").AddText("Prefix", query.EncodeKey(key.key));
  }
}

}  // namespace

absl::Status ListObjects(Context& context) {
  const Request& request = context.request;
  if (request.parameters.contains("list-type") && !IsVersion2(request)) {
    return absl::InvalidArgumentError("list-type must be 2");
  }
  ASSIGN_OR_RETURN(std::string start_key, GetStartKey(request));
  ASSIGN_OR_RETURN(const ListingQuery query,
                   ParseListingQuery(request, std::move(start_key), "max-keys"));
  XmlResponse response("ListBucketResult");
  ASSIGN_OR_RETURN(const KeyPage page, ListKeyPage(context, query, response));
  if (IsVersion2(request)) response.AddNumber("KeyCount", page.keys.size());
  AddPagingElements(request, query, page.next_start_key, response);
  AddKeys(request, query, page.keys, response);
  return response.SendTo(context.exchange);
}

absl::Status ListObjectVersions(Context& context) {
  const Request& request = context.request;
  const std::string version_marker = request.GetParameter("version-id-marker");
  if (!version_marker.empty() && version_marker != kNullVersionId) {
    return absl::InvalidArgumentError("version-id-marker must be null");
  }
  ASSIGN_OR_RETURN(const ListingQuery query,
                   ParseListingQuery(request, request.GetParameter("key-marker"), "max-keys"));
  XmlResponse response("ListVersionsResult");
  ASSIGN_OR_RETURN(const KeyPage page, ListKeyPage(context, query, response));
  response.AddText("KeyMarker", query.EncodeKey(query.start_after))
      .AddText("VersionIdMarker", version_marker);
  if (page.next_start_key) {
    response.AddText("NextKeyMarker", query.EncodeKey(*page.next_start_key))
        .AddText("NextVersionIdMarker", kNullVersionId);
  }
  AddKeys(request, query, page.keys, response);
  return response.SendTo(context.exchange);
}

}  // namespace rackfs::s3
