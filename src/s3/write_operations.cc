#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/part_layout.h"
#include "s3/payload.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

constexpr uint64_t kMaxSmallFileBytes = 256 * kKiB;
constexpr int kMaxDirectoryAttempts = 8;

absl::Status MakeDirectoryContentError() {
  return absl::InvalidArgumentError(R"(a key that ends in "/" is a directory and must be empty)");
}

absl::Status MarkDirectory(Client& client, const FileInfo& directory,
                           const Attributes& attributes) {
  FileUpdate update{.set_attributes = attributes};
  update.set_attributes[kDirectoryMarkerAttribute] = "1";
  for (const auto& [key, value] : SelectHeaderAttributes(directory.attributes)) {
    if (!attributes.contains(key)) update.removed_attribute_keys.push_back(key);
  }
  return client.UpdateFile(FileReference::FromId(directory.file_id), update).Get().status();
}

absl::Status PublishDirectory(Client& client, const PublishOptions& target) {
  if (!target.overwrite || target.expected_file_id) {
    return MakeNotImplementedError(R"(a conditional write of a key that ends in "/")");
  }
  absl::Status status;
  for (int attempt = 0; attempt < kMaxDirectoryAttempts; ++attempt) {
    const absl::StatusOr<FileInfo> directory =
        client.CreateDirectory(target.path, {.create_parents = true}).Get();
    if (attempt > 0) RETURN_IF_ERROR(MarkPartiallyApplied(directory.status()));
    if (absl::IsAlreadyExists(directory.status())) {
      return MakeError("KeyConflict", "a file has the name of the directory " + target.path);
    }
    RETURN_IF_ERROR(directory.status());
    status = MarkDirectory(client, *directory, target.attributes);
    // A concurrent deletion of its key, or of the last object below it, can remove the directory.
    if (!absl::IsNotFound(status)) break;
  }
  return MarkPartiallyApplied(status);
}

absl::StatusOr<ContentDigest> PutDirectory(Context& context, const PublishOptions& target) {
  ASSIGN_OR_RETURN(ContentDigest digest,
                   ReadPayload(context, [](const Buffer&) { return MakeDirectoryContentError(); }));
  RETURN_IF_ERROR(PublishDirectory(context.client, target));
  return digest;
}

absl::StatusOr<ContentDigest> PutFile(Context& context, const PublishOptions& target) {
  const FileWriter writer = context.client.CreateFile(target);
  ASSIGN_OR_RETURN(const WrittenContent content, WritePayload(context, writer));
  const Attributes digest_attribute =
      EncodeDigest(content.digest, content.size, *target.modification_time_unix_ns);
  RETURN_IF_ERROR(writer.Close(digest_attribute).Get().status());
  return content.digest;
}

// Takes one master request if the parent directory exists, which implies that the bucket does.
Task<absl::StatusOr<ContentDigest>> PutSmallFile(Context& context, PublishOptions target,
                                                 uint64_t size) {
  CO_RETURN_IF_ERROR(context.ReserveMemory(GetUploadDemand(size)));
  co_await context.exchange.PrepareBody();
  static_assert(kMaxSmallFileBytes <= kPayloadBlockBytes);
  Buffer content;
  CO_ASSIGN_OR_RETURN(ContentDigest digest, ReadPayload(context, [&](Buffer block) {
                        content = std::move(block);
                        return absl::OkStatus();
                      }));
  target.attributes.merge(EncodeDigest(digest, size, *target.modification_time_unix_ns));
  const bool has_parents = std::exchange(target.create_parents, false);
  const std::shared_ptr<Client> client = context.clients.BorrowClient();
  absl::Status status =
      (co_await context.executor.WaitForResult(client->WriteFile(target, content))).status();
  if (status.ok()) co_return digest;

  co_await context.executor.AllowBlocking();
  if (IsMissingEntry(status)) {
    CO_RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  }
  if (absl::IsNotFound(status)) {
    target.create_parents = has_parents;
    status = client->WriteFile(target, content).Get().status();
  }
  CO_RETURN_IF_ERROR(status);
  co_return digest;
}

Task<absl::StatusOr<ContentDigest>> PutContent(Context& context, PublishOptions target) {
  const ObjectName& name = context.request.object;
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> size, GetPayloadSize(context));
  if (!name.IsDirectory() && size && *size <= kMaxSmallFileBytes) {
    co_return co_await PutSmallFile(context, std::move(target), *size);
  }
  co_await context.executor.AllowBlocking();
  CO_RETURN_IF_ERROR(CheckBucket(context.client, name.bucket));
  co_return name.IsDirectory() ? PutDirectory(context, target) : PutFile(context, target);
}

absl::StatusOr<ContentDigest> CopyContent(Context& context, const FileInfo& source,
                                          PublishOptions target) {
  if (context.request.object.IsDirectory()) {
    if (source.size > 0) return MakeDirectoryContentError();
    RETURN_IF_ERROR(PublishDirectory(context.client, target));
    return GetDigest({.is_directory = true});
  }
  ASSIGN_OR_RETURN(const auto algorithm, FindRequestedAlgorithm(context.request));
  ASSIGN_OR_RETURN(ContentDigest digest,
                   GetCopyDigest(context, source, {0, source.size}, algorithm));
  target.attributes.merge(EncodeDigest(digest, source.size, *target.modification_time_unix_ns));
  if (!digest.HasMd5()) target.attributes.merge(EncodePartSizes(GetPartSizes(source)));
  std::vector<ConcatenationSource> sources;
  if (!source.is_directory) {
    sources.push_back({FileReference::FromId(source.file_id), {}, source.version});
  }
  RETURN_IF_ERROR(context.client.Concatenate(sources, target).Get().status());
  return digest;
}

}  // namespace

Task<absl::Status> PutObject(Context& context) {
  CO_ASSIGN_OR_RETURN(Attributes attributes, EncodeHeaders(context.request));
  if (DependsOnExistingObject(context.request)) co_await context.executor.AllowBlocking();
  CO_ASSIGN_OR_RETURN(const PublishOptions target, PlanPublication(context, std::move(attributes)));
  const absl::StatusOr<ContentDigest> digest = co_await PutContent(context, target);
  CO_RETURN_IF_ERROR(TranslatePublicationError(target, digest.status()));
  co_return context.exchange.SendResponse(200, FormatDigestHeaders(*digest));
}

absl::Status CopyObject(Context& context) {
  RETURN_IF_ERROR(ReadSmallPayload(context, 0).status());
  const std::string directive =
      context.request.FindHeader("x-amz-metadata-directive").value_or("COPY");
  if (directive != "COPY" && directive != "REPLACE") {
    return absl::InvalidArgumentError("x-amz-metadata-directive must be COPY or REPLACE");
  }
  RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  ASSIGN_OR_RETURN(const FileInfo source, FindCopySource(context));
  ASSIGN_OR_RETURN(Attributes attributes, EncodeHeaders(context.request));
  if (directive == "COPY") attributes = SelectHeaderAttributes(source.attributes);
  ASSIGN_OR_RETURN(const PublishOptions target, PlanPublication(context, std::move(attributes)));
  const absl::StatusOr<ContentDigest> digest = CopyContent(context, source, target);
  RETURN_IF_ERROR(TranslatePublicationError(target, digest.status()));

  XmlResponse response("CopyObjectResult");
  response.AddText("ETag", digest->GetQuotedEtag())
      .AddTime("LastModified", *target.modification_time_unix_ns)
      .AddObjectChecksum(digest->checksum);
  return response.SendTo(context.exchange);
}

}  // namespace rackfs::s3
