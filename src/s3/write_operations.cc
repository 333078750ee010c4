#include <utility>
#include <vector>

#include "client/namespace_version.h"
#include "common/constants.h"
#include "s3/conditions.h"
#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/part_layout.h"
#include "s3/payload.h"
#include "s3/publication.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

constexpr uint64_t kMaxSmallFileBytes = 256 * kKiB;

absl::Status MakeDirectoryContentError() {
  return absl::InvalidArgumentError(R"(a key that ends in "/" is a directory and must be empty)");
}

// Returns ErrorReason::kFileChanged if another request has put or deleted the key since `version`.
absl::StatusOr<FileInfo> PublishDirectory(Context& context, const PublishOptions& target,
                                          uint64_t version) {
  if (!target.overwrite || target.expected_file_id) {
    return MakeNotImplementedError(R"(a conditional write of a key that ends in "/")");
  }
  Client& client = context.client;
  // A later deletion of the bucket fails the condition on `version`.
  RETURN_IF_ERROR(CheckBucket(client, context.request.object.bucket));
  CreateDirectoryOptions options{.create_parents = true,
                                 .unchanged_since_version = version,
                                 .attributes = target.attributes,
                                 .replaced_attribute_prefix = std::string(kHeaderAttributePrefix)};
  options.attributes[kDirectoryMarkerAttribute] = "1";
  RETURN_IF_ERROR(CheckClientConnected(context));
  absl::StatusOr<FileInfo> directory = client.CreateDirectory(target.path, options).Get();
  if (!absl::IsAlreadyExists(directory.status())) return directory;
  return MakeError("KeyConflict", "a file has the name of the directory " + target.path);
}

absl::StatusOr<ContentDigest> PutDirectory(Context& context, const PublishOptions& target) {
  ASSIGN_OR_RETURN(ContentDigest digest,
                   ReadPayload(context, [](const Buffer&) { return MakeDirectoryContentError(); }));
  RETURN_IF_ERROR(RepeatWhileChanged(context, [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const uint64_t version, FetchNamespaceVersion(context.client));
    return PublishDirectory(context, target, version).status();
  }));
  return digest;
}

void AddDigest(const WrittenContent& content, PublishOptions& attempt) {
  attempt.attributes.merge(
      EncodeDigest(content.digest, content.size, *attempt.modification_time_unix_ns));
}

// The bucket has to exist only at the publication, where FencePublication() checks it.
FileWriter CreateObjectWriter(Client& client, PublishOptions target) {
  target.create_parents = true;
  return client.CreateFile(std::move(target));
}

absl::Status PublishWrittenFile(Context& context, const PublishOptions& target,
                                const FileWriter& writer, const WrittenContent& content) {
  return RepeatWhileChanged(context, [&]() -> absl::Status {
    ASSIGN_OR_RETURN(PublishOptions attempt, FencePublication(context, target));
    AddDigest(content, attempt);
    const absl::Status status = writer.PublishFile(std::move(attempt)).Get().status();
    const bool is_changed = GetReason(status) == ErrorReason::kFileChanged;
    return is_changed && target.expected_file_id ? MakePreconditionError() : status;
  });
}

absl::StatusOr<ContentDigest> PutFile(Context& context, const PublishOptions& target) {
  const FileWriter writer = CreateObjectWriter(context.client, target);
  const absl::StatusOr<WrittenContent> content = WritePayload(context, writer);
  // The writer checks the conditions of `target` early.
  if (absl::IsAlreadyExists(content.status())) {
    RETURN_IF_ERROR(CheckNotDirectory(target.path, context.client.GetFileInfo(target.path).Get()));
  }
  if (absl::IsAlreadyExists(content.status()) ||
      GetReason(content.status()) == ErrorReason::kFileChanged) {
    return MakePreconditionError();
  }
  if (IsMissingEntry(content.status())) {
    RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  }
  RETURN_IF_ERROR(content.status());
  RETURN_IF_ERROR(PublishWrittenFile(context, target, writer, *content));
  return content->digest;
}

// Takes a lookup and one mutation if the parent directory exists, which implies that the bucket
// does, and no other request changes the key in between.
Task<absl::StatusOr<ContentDigest>> PutSmallFile(Context& context, PublishOptions target,
                                                 uint64_t size) {
  CO_RETURN_IF_ERROR(context.ReserveMemory({.gateway_bytes = size, .client_bytes = size}));
  co_await context.exchange.PrepareBody();
  std::vector<Buffer> blocks;
  WrittenContent content{.size = size};
  CO_ASSIGN_OR_RETURN(content.digest, ReadPayload(context, [&](Buffer block) {
                        blocks.push_back(std::move(block));
                        return absl::OkStatus();
                      }));
  const Buffer data = Buffer::Concatenate(std::exchange(blocks, {}));
  const std::shared_ptr<Client> borrowed_client =
      size <= kMaxSmallFileBytes ? context.clients.BorrowClient() : nullptr;
  Client* const client = borrowed_client ? borrowed_client.get() : &context.client;
  absl::StatusOr<FileInfo> entry;
  if (!target.expected_file_id) {
    entry = co_await context.executor.WaitForResult(client->GetFileInfo(target.path));
  }
  CO_ASSIGN_OR_RETURN(PublishOptions attempt, FencePublication(context, target, entry));
  AddDigest(content, attempt);
  attempt.create_parents = false;
  const absl::Status status =
      (co_await context.executor.WaitForResult(client->WriteFile(attempt, data))).status();
  if (status.ok()) co_return content.digest;

  co_await context.executor.AllowBlocking();
  if (IsMissingEntry(status)) {
    CO_RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  }
  const bool is_changed = GetReason(status) == ErrorReason::kFileChanged;
  if (absl::IsAlreadyExists(status) || (is_changed && target.expected_file_id)) {
    co_return MakePreconditionError();
  }
  if (!is_changed && !absl::IsNotFound(status)) co_return status;
  const FileWriter writer = CreateObjectWriter(*client, target);
  CO_RETURN_IF_ERROR(writer.Write(data).Get());
  CO_RETURN_IF_ERROR(PublishWrittenFile(context, target, writer, content));
  co_return content.digest;
}

Task<absl::StatusOr<ContentDigest>> PutContent(Context& context, PublishOptions target) {
  const ObjectName& name = context.request.object;
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> size, GetPayloadSize(context));
  if (!name.IsDirectory() && size && *size <= kMaxSmallFileBytes) {
    co_return co_await PutSmallFile(context, std::move(target), *size);
  }
  co_await context.executor.AllowBlocking();
  CO_RETURN_IF_ERROR(CheckBucket(context.client, name.bucket));
  if (name.IsDirectory()) co_return PutDirectory(context, target);
  // Only WriteFile() is refused early under overload, whereas a stream waits for its turn.
  if (size && *size <= kWriteBurstBytes) {
    co_return co_await PutSmallFile(context, std::move(target), *size);
  }
  co_return PutFile(context, target);
}

// Returns the copy, or ErrorReason::kFileChanged if either key has changed since its lookup.
absl::StatusOr<FileInfo> CopyContent(Context& context, bool copies_metadata) {
  RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  // Precedes the lookup of the source, so that a self-copy detects each change after that lookup.
  uint64_t directory_version = 0;
  if (context.request.object.IsDirectory()) {
    ASSIGN_OR_RETURN(directory_version, FetchNamespaceVersion(context.client));
  }
  ASSIGN_OR_RETURN(const CopySource source, FindCopySource(context));
  const FileInfo& file = source.file;
  ASSIGN_OR_RETURN(Attributes attributes, EncodeHeaders(context.request));
  if (copies_metadata) attributes = SelectCurrentHeaders(file);
  ASSIGN_OR_RETURN(PublishOptions target, PlanPublication(context, std::move(attributes)));
  if (context.request.object.IsDirectory()) {
    if (file.size > 0) return MakeDirectoryContentError();
    return PublishDirectory(context, target, directory_version);
  }
  ASSIGN_OR_RETURN(const auto algorithm, FindRequestedAlgorithm(context.request));
  ASSIGN_OR_RETURN(const ContentDigest digest,
                   GetCopyDigest(context, file, {0, file.size}, algorithm));
  ASSIGN_OR_RETURN(target, FencePublication(context, std::move(target)));
  AddDigest({digest, file.size}, target);
  if (!digest.HasMd5()) target.attributes.merge(EncodePartSizes(GetPartSizes(file)));
  // An id stays valid after its file has been replaced or deleted. A copy onto the same key would
  // then undo that, while a copy to another key has simply read the source earlier.
  const FileReference reference =
      source.path == target.path ? FileReference(source.path) : FileReference::FromId(file.file_id);
  std::vector<ConcatenationSource> sources;
  if (!file.is_directory) sources.push_back({reference, {}, file.version});
  absl::StatusOr<FileInfo> copy = context.client.Concatenate(sources, target).Get();
  RETURN_IF_ERROR(TreatMissingAsChanged(copy.status()));
  return copy;
}

}  // namespace

Task<absl::Status> PutObject(Context& context) {
  CO_ASSIGN_OR_RETURN(Attributes attributes, EncodeHeaders(context.request));
  if (DependsOnExistingObject(context.request)) co_await context.executor.AllowBlocking();
  CO_ASSIGN_OR_RETURN(PublishOptions target, PlanPublication(context, std::move(attributes)));
  CO_ASSIGN_OR_RETURN(const ContentDigest digest, co_await PutContent(context, std::move(target)));
  co_return context.exchange.SendResponse(200, FormatDigestHeaders(digest));
}

absl::Status CopyObject(Context& context) {
  RETURN_IF_ERROR(ReadSmallPayload(context, 0).status());
  const std::string directive =
      context.request.FindHeader("x-amz-metadata-directive").value_or("COPY");
  if (directive != "COPY" && directive != "REPLACE") {
    return absl::InvalidArgumentError("x-amz-metadata-directive must be COPY or REPLACE");
  }
  absl::StatusOr<FileInfo> copy;
  RETURN_IF_ERROR(RepeatWhileChanged(context, [&] {
    copy = CopyContent(context, /*copies_metadata=*/directive == "COPY");
    return copy.status();
  }));

  const ContentDigest digest = GetDigest(*copy);
  XmlResponse response("CopyObjectResult");
  response.AddText("ETag", digest.GetQuotedEtag())
      .AddTime("LastModified", GetLastModifiedUnixNs(*copy))
      .AddObjectChecksum(digest.checksum);
  return response.SendTo(context.exchange);
}

}  // namespace rackfs::s3
