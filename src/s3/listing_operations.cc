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
  response.AddBoolean("IsTruncated", next_start_key.has_value());
  if (!IsVersion2(request)) {
    response.AddText("Marker", query.EncodeKey(query.start_after));
    if (next_start_key) response.AddText("NextMarker", query.EncodeKey(*next_start_key));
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

}  // namespace

absl::Status ListObjects(Context& context) {
  const Request& request = context.request;
  ASSIGN_OR_RETURN(std::string start_key, GetStartKey(request));
  ASSIGN_OR_RETURN(const ListingQuery query,
                   ParseListingQuery(request, std::move(start_key), "max-keys"));
  RETURN_IF_ERROR(context.ReserveMemory(kListingDemand));
  ASSIGN_OR_RETURN(std::vector<ListedKey> keys,
                   ListKeys(context.client, request.object.bucket, query));
  std::optional<std::string> next_start_key;
  if (keys.size() > query.max_count) {
    keys.pop_back();
    next_start_key = keys.back().key;
  }

  XmlResponse response("ListBucketResult");
  response.AddText("Name", request.object.bucket).AddNumber("MaxKeys", query.max_count);
  query.AddToResponse(response);
  if (IsVersion2(request)) response.AddNumber("KeyCount", keys.size());
  AddPagingElements(request, query, next_start_key, response);
  for (const ListedKey& key : keys) {
    if (key.is_common_prefix) continue;
    XmlElement contents = response.AddElement("Contents");
    contents.AddText("Key", query.EncodeKey(key.key))
        .AddTime("LastModified", key.modification_time_unix_ns)
        .AddText("ETag", key.quoted_etag)
        .AddNumber("Size", key.size)
        .AddText("StorageClass", "STANDARD");
    if (!IsVersion2(request) || request.GetParameter("fetch-owner") == "true") {
      contents.AddElement("Owner").AddText("ID", request.object.bucket);
    }
  }
  for (const ListedKey& key : keys) {
    if (!key.is_common_prefix) continue;
    response.AddElement("CommonPrefixes").AddText("Prefix", query.EncodeKey(key.key));
  }
  return response.SendTo(context.exchange);
}

}  // namespace rackfs::s3
