#include "common/path.h"
#include "s3/conditions.h"
#include "s3/errors.h"
#include "s3/key_listing.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/payload.h"
#include "s3/publication.h"
#include "s3/upload_store.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

void AddUploadFields(const Upload& upload, XmlElement element) {
  element.AddText("UploadId", upload.upload_id)
      .AddAccount("Initiator", upload.object.bucket)
      .AddAccount("Owner", upload.object.bucket)
      .AddText("StorageClass", "STANDARD");
  if (upload.checksum_algorithm) {
    element.AddChecksumMethod(*upload.checksum_algorithm, !upload.has_full_object_checksum);
  }
}

absl::StatusOr<FileRange> GetCopyRange(const Request& request, const FileInfo& source) {
  const std::optional<std::string> text = request.FindHeader("x-amz-copy-source-range");
  if (!text) return FileRange{0, source.size};
  const std::optional<ByteRange> range = ParseByteRange(*text);
  if (range && range->first && range->last && *range->last < source.size) {
    return range->ResolveRange(source.size);
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("x-amz-copy-source-range: expected bytes=FIRST-LAST within %d bytes, got %s",
                      source.size, *text));
}

// Returns ErrorReason::kFileChanged if the source has changed since its lookup.
absl::StatusOr<Part> CopyPart(Context& context, const Upload& upload, uint64_t number) {
  ASSIGN_OR_RETURN(const CopySource source, FindCopySource(context));
  const FileInfo& file = source.file;
  ASSIGN_OR_RETURN(const FileRange range, GetCopyRange(context.request, file));
  return StorePart(context, upload, number, [&](Part& part) -> absl::Status {
    ASSIGN_OR_RETURN(part.digest, GetCopyDigest(context, file, range, upload.checksum_algorithm));
    part.size = range.length;
    const ConcatenationSource content{FileReference::FromId(file.file_id), range, file.version};
    absl::Status status =
        context.client.ConcatenateIntoStagingFile({content}, part.file_id).Get().status();
    // The staging file is missing instead if another attempt has superseded this one.
    if (!absl::IsNotFound(status)) return status;
    RETURN_IF_ERROR(TreatMissingAsChanged(context.client.GetFileInfo(content.file).Get().status()));
    return status;
  });
}

}  // namespace

absl::Status UploadPart(Context& context) {
  ASSIGN_OR_RETURN(const uint64_t number, context.request.GetPartNumber());
  ASSIGN_OR_RETURN(const Upload upload, FindUpload(context));
  const auto write_content = [&](Part& part) -> absl::Status {
    const FileWriter writer = context.client.OpenWriterAt(FileReference::FromId(part.file_id), 0);
    ASSIGN_OR_RETURN(const WrittenContent content,
                     WritePayload(context, writer, upload.checksum_algorithm));
    if (upload.checksum_algorithm &&
        content.digest.checksum->algorithm != upload.checksum_algorithm) {
      return MakeError("InvalidRequest", "the upload has the checksum algorithm " +
                                             GetAlgorithmName(*upload.checksum_algorithm));
    }
    part.digest = content.digest;
    part.size = content.size;
    return writer.Close().Get().status();
  };
  // A request without a length is refused before it creates an attempt.
  RETURN_IF_ERROR(GetPayloadSize(context).status());
  ASSIGN_OR_RETURN(const Part part, StorePart(context, upload, number, write_content));
  return context.exchange.SendResponse(200, FormatDigestHeaders(part.digest));
}

absl::Status UploadPartCopy(Context& context) {
  RETURN_IF_ERROR(ReadSmallPayload(context, 0).status());
  ASSIGN_OR_RETURN(const uint64_t number, context.request.GetPartNumber());
  ASSIGN_OR_RETURN(const Upload upload, FindUpload(context));
  Part part;
  RETURN_IF_ERROR(RepeatWhileChanged(context, [&]() -> absl::Status {
    ASSIGN_OR_RETURN(part, CopyPart(context, upload, number));
    return absl::OkStatus();
  }));

  XmlResponse response("CopyPartResult");
  response.AddText("ETag", part.digest.GetQuotedEtag())
      .AddTime("LastModified", part.modification_time_unix_ns)
      .AddChecksum(part.digest.checksum);
  return response.SendTo(context.exchange);
}

absl::Status ListParts(Context& context) {
  const Request& request = context.request;
  ASSIGN_OR_RETURN(const uint64_t start_number, request.GetCountParameter("part-number-marker", 0));
  ASSIGN_OR_RETURN(uint64_t max_count, request.GetCountParameter("max-parts", kMaxListedParts));
  max_count = std::min(max_count, kMaxListedParts);
  ASSIGN_OR_RETURN(const Upload upload, FindUpload(context));
  ASSIGN_OR_RETURN(PartListing listing, ListStoredParts(context, upload, start_number, max_count));
  const bool is_truncated = listing.parts.size() > max_count;
  if (is_truncated) listing.parts.erase(std::prev(listing.parts.end()));

  XmlResponse response("ListPartsResult");
  AddUploadFields(upload, response);
  response.AddText("Bucket", upload.object.bucket)
      .AddText("Key", upload.object.key)
      .AddNumber("PartNumberMarker", start_number)
      .AddNumber("NextPartNumberMarker",
                 listing.parts.empty() ? start_number : listing.parts.rbegin()->first)
      .AddNumber("MaxParts", max_count)
      .AddBoolean("IsTruncated", is_truncated);
  for (const auto& [number, part] : listing.parts) {
    response.AddElement("Part")
        .AddNumber("PartNumber", number)
        .AddTime("LastModified", part.modification_time_unix_ns)
        .AddText("ETag", part.digest.GetQuotedEtag())
        .AddNumber("Size", part.size)
        .AddChecksum(part.digest.checksum);
  }
  return response.SendTo(context.exchange);
}

absl::Status ListMultipartUploads(Context& context) {
  const Request& request = context.request;
  ASSIGN_OR_RETURN(const ListingQuery query,
                   ParseListingQuery(request, request.GetParameter("key-marker"), "max-uploads"));
  ASSIGN_OR_RETURN(const uint64_t bucket_id, FindBucketId(context.client, request.object.bucket));
  RETURN_IF_ERROR(context.ReserveMemory({.gateway_bytes = 4 * kMiB}));
  const std::string start_id = request.GetParameter("upload-id-marker");
  if (!IsValidUtf8(start_id)) return absl::InvalidArgumentError("upload-id-marker is malformed");

  XmlResponse response("ListMultipartUploadsResult");
  std::string last_key = query.start_after;
  std::string last_id = start_id;
  uint64_t listed_count = 0;
  bool is_truncated = false;
  const auto add_upload = [&](const Upload& upload) {
    if (!upload.BelongsToBucket(bucket_id)) {
      // Releases its quota, because its owner can no longer find it.
      CheckUploadBucket(context, upload).IgnoreError();
      return true;
    }
    const std::optional<std::string> common_prefix = query.FindCommonPrefix(upload.object.key);
    if (common_prefix && common_prefix <= last_key) return true;
    is_truncated = listed_count++ == query.max_count;
    if (is_truncated) return false;
    last_key = common_prefix.value_or(upload.object.key);
    last_id = common_prefix ? "" : upload.upload_id;
    if (common_prefix) {
      response.AddElement("CommonPrefixes").AddText("Prefix", query.EncodeKey(last_key));
    } else {
      AddUploadFields(upload, response.AddElement("Upload")
                                  .AddText("Key", query.EncodeKey(last_key))
                                  .AddTime("Initiated", upload.record.modification_time_unix_ns));
    }
    return true;
  };
  RETURN_IF_ERROR(VisitUploads(context.client, {request.object.bucket, query.start_after}, start_id,
                               query.prefix, add_upload));

  response.AddText("Bucket", request.object.bucket)
      .AddText("KeyMarker", query.EncodeKey(query.start_after))
      .AddText("UploadIdMarker", start_id)
      .AddText("NextKeyMarker", query.EncodeKey(last_key))
      .AddText("NextUploadIdMarker", last_id)
      .AddNumber("MaxUploads", query.max_count)
      .AddBoolean("IsTruncated", is_truncated);
  query.AddToResponse(response);
  return response.SendTo(context.exchange);
}

}  // namespace rackfs::s3
