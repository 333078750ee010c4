#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include "http/encoding.h"
#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/part_layout.h"
#include "s3/payload.h"
#include "s3/publication.h"
#include "s3/upload_store.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

constexpr uint64_t kMinPartBytes = 5 * kMiB;

std::string GetPartEtag(pugi::xml_node element) {
  return absl::StrReplaceAll(element.child_value("ETag"), {{"\"", ""}});
}

std::string CombineEtags(const std::vector<std::string>& etags) {
  Hasher hasher(Algorithm::kMd5);
  for (const std::string& etag : etags) {
    hasher.AddBytes(absl::HexStringToBytes(etag.substr(0, etag.find('-'))));
  }
  return absl::StrCat(absl::BytesToHexString(hasher.FinishDigest()), "-", etags.size());
}

bool MatchesPart(pugi::xml_node element, const Part& part) {
  for (const Algorithm algorithm : kChecksumAlgorithms) {
    const std::string value =
        element.child_value(("Checksum" + GetAlgorithmName(algorithm)).c_str());
    if (!value.empty() && part.digest.checksum != Checksum{algorithm, value}) return false;
  }
  return GetPartEtag(element) == part.digest.etag;
}

// Returns the stored parts that the Part elements of `root` name.
absl::StatusOr<std::vector<Part>> SelectParts(pugi::xml_node root, const PartListing& listing) {
  std::vector<Part> parts;
  uint64_t previous_number = 0;
  for (const pugi::xml_node element : root.children("Part")) {
    const uint64_t number = element.child("PartNumber").text().as_ullong();
    const auto entry = listing.parts.find(number);
    if (entry == listing.parts.end() || !MatchesPart(element, entry->second)) {
      return MakeError("InvalidPart", absl::StrCat("part ", number,
                                                   " is missing or has another ETag or checksum"));
    }
    if (number <= std::exchange(previous_number, number)) {
      return MakeError("InvalidPartOrder", "the part numbers must be ascending");
    }
    parts.push_back(entry->second);
  }
  if (parts.empty()) return MakeError("MalformedXML", "expected at least one part");
  if (std::ranges::any_of(parts.begin(), parts.end() - 1,
                          [](const Part& part) { return part.size < kMinPartBytes; })) {
    return MakeError("EntityTooSmall", "every part except the last must have at least 5 MiB");
  }
  return parts;
}

absl::StatusOr<Checksum> CombineChecksums(const std::vector<Part>& parts, Algorithm algorithm,
                                          bool is_full_object) {
  std::string combined_digest;
  for (const Part& part : parts) {
    const std::optional<Checksum>& checksum = part.digest.checksum;
    std::string digest;
    if (!checksum || checksum->algorithm != algorithm ||
        !absl::Base64Unescape(checksum->value, &digest)) {
      return MakeError("InvalidRequest", "a part has no checksum " + GetAlgorithmName(algorithm));
    }
    if (is_full_object) {
      combined_digest = CombineCrcDigests(algorithm, combined_digest, digest, part.size);
    } else {
      combined_digest += digest;
    }
  }
  if (is_full_object) return Checksum{algorithm, absl::Base64Escape(combined_digest)};
  return Checksum{algorithm,
                  absl::StrCat(absl::Base64Escape(ComputeDigest(algorithm, combined_digest)), "-",
                               parts.size())};
}

// `expected_checksum` is what the request declares for the whole object.
absl::StatusOr<ContentDigest> CombineDigests(const Upload& upload, const std::vector<Part>& parts,
                                             const std::optional<Checksum>& expected_checksum) {
  std::vector<std::string> etags;
  etags.reserve(parts.size());
  for (const Part& part : parts) etags.push_back(part.digest.etag);
  ContentDigest digest{CombineEtags(etags)};
  if (upload.checksum_algorithm) {
    ASSIGN_OR_RETURN(digest.checksum, CombineChecksums(parts, *upload.checksum_algorithm,
                                                       upload.has_full_object_checksum));
  } else if (expected_checksum) {
    const Algorithm algorithm = expected_checksum->algorithm;
    ASSIGN_OR_RETURN(digest.checksum, CombineChecksums(parts, algorithm, IsCrc(algorithm)));
  }
  // The declared form of a composite checksum may lack the part count.
  if (expected_checksum &&
      expected_checksum->RemovePartCount() != digest.checksum->RemovePartCount()) {
    return MakeError("BadDigest", "the parts do not match the checksum of the object");
  }
  return digest;
}

absl::StatusOr<FileInfo> PublishUpload(Context& context, const Upload& upload, pugi::xml_node root,
                                       const std::optional<Checksum>& expected_checksum) {
  ASSIGN_OR_RETURN(PartListing listing, ListStoredParts(context, upload));
  ASSIGN_OR_RETURN(const std::vector<Part> parts, SelectParts(root, listing));
  ASSIGN_OR_RETURN(const ContentDigest digest, CombineDigests(upload, parts, expected_checksum));
  std::vector<ConcatenationSource> sources;
  std::vector<uint64_t> part_sizes;
  uint64_t size = 0;
  for (const Part& part : parts) {
    sources.push_back({FileReference::FromId(part.file_id), {}, part.version});
    part_sizes.push_back(part.size);
    size += part.size;
  }
  // With the empty record as a source, the command fails if the upload has ended.
  if (sources.size() < kMaxPartNumber)
    sources.push_back({FileReference::FromId(upload.record.file_id)});
  if (const auto expected_size = context.request.FindHeader("x-amz-mp-object-size");
      expected_size && expected_size != std::to_string(size)) {
    return MakeError("InvalidRequest",
                     absl::StrCat("x-amz-mp-object-size differs from the actual size ", size));
  }

  ASSIGN_OR_RETURN(PublishOptions target,
                   PlanPublication(context, SelectHeaderAttributes(upload.record.attributes)));
  ASSIGN_OR_RETURN(target, FencePublication(context, std::move(target)));
  // The fence detects only a later replacement of the bucket.
  RETURN_IF_ERROR(CheckUploadBucket(context, upload));
  target.attributes.merge(EncodeDigest(digest, size, *target.modification_time_unix_ns));
  target.attributes.merge(EncodePartSizes(part_sizes));
  target.attributes[kUploadIdAttribute] = upload.upload_id;
  // One command discards at most kMaxPartNumber files, and the rest follow it.
  std::vector<uint64_t>& file_ids = listing.file_ids;
  file_ids.insert(file_ids.begin(), upload.record.file_id);
  if (file_ids.size() > kMaxPartNumber) {
    // After a failure, the completion needs quota for those files too.
    ChargePartsAsTrash(context.client, upload, {file_ids.begin() + kMaxPartNumber, file_ids.end()})
        .IgnoreError();
    file_ids.resize(kMaxPartNumber);
  }
  absl::StatusOr<FileInfo> file =
      context.client.Concatenate(std::move(sources), target, file_ids).Get();
  if (absl::IsDataLoss(file.status()))
    return MakeError("InvalidPart", std::string(file.status().message()));
  RETURN_IF_ERROR(file.status());
  // Files that remain after an error expire.
  DiscardParts(context.client, upload).IgnoreError();
  return file;
}

// Returns true if `file` has the ETag, size and checksum that the completion request describes.
bool MatchesCompletion(const Request& request, pugi::xml_node root,
                       const std::optional<Checksum>& expected_checksum, const FileInfo& file) {
  const std::optional<ContentDigest> digest = FindPublishedDigest(file);
  std::vector<std::string> etags;
  for (const pugi::xml_node element : root.children("Part")) etags.push_back(GetPartEtag(element));
  const std::string size = std::to_string(file.size);
  return digest && digest->etag == CombineEtags(etags) &&
         request.FindHeader("x-amz-mp-object-size").value_or(size) == size &&
         (!expected_checksum || (digest->checksum && digest->checksum->RemovePartCount() ==
                                                         expected_checksum->RemovePartCount()));
}

// Returns the object if the same completion has already produced it, and otherwise `error`.
absl::StatusOr<FileInfo> FindCompletedObject(Context& context, const absl::Status& error,
                                             pugi::xml_node root,
                                             const std::optional<Checksum>& expected_checksum) {
  if (GetErrorCode(error).name != "NoSuchUpload") return error;
  absl::StatusOr<FileInfo> file = FindObject(context.client, context.request.object);
  if (file.ok() && IsProductOfUpload(*file, context.request.GetParameter("uploadId")) &&
      MatchesCompletion(context.request, root, expected_checksum, *file)) {
    return file;
  }
  if (IsRetryable(file.status())) return file;
  return error;
}

absl::StatusOr<FileInfo> CompleteUpload(Context& context, pugi::xml_node root,
                                        const std::optional<Checksum>& expected_checksum) {
  absl::StatusOr<Upload> upload = FindUpload(context);
  if (upload.ok()) {
    absl::StatusOr<FileInfo> file;
    absl::Status status = RepeatWhileChanged(context, [&] {
      file = PublishUpload(context, *upload, root, expected_checksum);
      return file.status();
    });
    if (status.ok()) return file;
    const bool is_source_missing = absl::IsNotFound(status);
    const std::string code = GetErrorCode(status).name;
    if (!is_source_missing && code != "InvalidPart" && code != "PreconditionFailed") return status;
    // A concurrent request may have ended the upload.
    upload = FindUpload(context);
    if (upload.ok() && is_source_missing)
      return MakeError("SlowDown", "a part was replaced meanwhile");
    if (upload.ok()) return status;
  }
  return FindCompletedObject(context, upload.status(), root, expected_checksum);
}

std::string GetObjectUri(const http::Request& request) {
  return absl::StrCat(
      request.uses_tls ? "https://" : "http://",
      http::EncodePercent(http::FindField(request.headers, "host").value_or(""), ":[]"),
      http::EncodePercent(request.target.substr(0, request.target.find('?')), "/%"));
}

}  // namespace

absl::Status CreateMultipartUpload(Context& context) {
  const Request& request = context.request;
  if (request.object.IsDirectory()) {
    return absl::InvalidArgumentError(R"(a key that ends in "/" is a directory and has no parts)");
  }
  Upload upload{.object = request.object};
  ASSIGN_OR_RETURN(upload.bucket_id, FindBucketId(context.client, request.object.bucket));
  ASSIGN_OR_RETURN(upload.checksum_algorithm, FindRequestedAlgorithm(request));
  http::Fields headers;
  if (upload.checksum_algorithm) {
    upload.has_full_object_checksum = upload.checksum_algorithm == Algorithm::kCrc64Nvme ||
                                      request.GetHeader("x-amz-checksum-type") == "FULL_OBJECT";
    if (upload.has_full_object_checksum && !IsCrc(*upload.checksum_algorithm)) {
      return MakeError("InvalidRequest", "a FULL_OBJECT checksum must be a CRC");
    }
    headers["x-amz-checksum-algorithm"] = GetAlgorithmName(*upload.checksum_algorithm);
    const std::string type = GetChecksumTypeName(!upload.has_full_object_checksum);
    if (request.FindHeader("x-amz-checksum-type").value_or(type) != type) {
      return MakeError("InvalidRequest", "the algorithm does not support this x-amz-checksum-type");
    }
    headers["x-amz-checksum-type"] = type;
  }
  ASSIGN_OR_RETURN(Attributes attributes, EncodeHeaders(request));
  ASSIGN_OR_RETURN(const std::string upload_id,
                   CreateUpload(context.client, upload, std::move(attributes)));

  XmlResponse response("InitiateMultipartUploadResult");
  response.AddText("Bucket", request.object.bucket)
      .AddText("Key", request.object.key)
      .AddText("UploadId", upload_id);
  return response.SendTo(context.exchange, 200, std::move(headers));
}

absl::Status CompleteMultipartUpload(Context& context) {
  // Here the checksum header describes the object, not the request body.
  ASSIGN_OR_RETURN(const auto expected_checksum, FindChecksumHeader(context.request));
  if (expected_checksum) {
    context.request.headers.erase(GetChecksumHeaderName(expected_checksum->algorithm));
  }
  ASSIGN_OR_RETURN(const pugi::xml_document document,
                   ReadXmlPayload(context, "CompleteMultipartUpload"));
  ASSIGN_OR_RETURN(const FileInfo file,
                   CompleteUpload(context, document.document_element(), expected_checksum));

  const ObjectName& name = context.request.object;
  const ContentDigest digest = GetDigest(file);
  XmlResponse response("CompleteMultipartUploadResult");
  response.AddText("Location", GetObjectUri(context.exchange.GetRequest()))
      .AddText("Bucket", name.bucket)
      .AddText("Key", name.key)
      .AddText("ETag", digest.GetQuotedEtag())
      .AddObjectChecksum(digest.checksum);
  return response.SendTo(context.exchange);
}

absl::Status AbortMultipartUpload(Context& context) {
  ASSIGN_OR_RETURN(const Upload upload, FindUpload(context));
  RETURN_IF_ERROR(DiscardUpload(context, upload));
  return context.exchange.SendResponse(204);
}

}  // namespace rackfs::s3
