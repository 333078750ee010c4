#include "s3/object_store.h"

#include <absl/strings/str_replace.h>

#include "client/posix_attributes.h"
#include "http/encoding.h"
#include "s3/conditions.h"
#include "s3/content_hasher.h"
#include "s3/errors.h"
#include "s3/payload.h"
#include "s3/publication.h"

namespace rackfs::s3 {
namespace {

absl::Status ReadRange(Context& context, const FileInfo& file, FileRange range,
                       absl::FunctionRef<void(const Buffer&)> visit_block) {
  RETURN_IF_ERROR(context.ReserveMemory(GetUploadDemand(range.length)));
  ASSIGN_OR_RETURN(const ReadStream stream,
                   context.client.OpenReadStream(FileReference::FromId(file.file_id), range).Get());
  for (;;) {
    ASSIGN_OR_RETURN(const Buffer block, stream.ReadNext().Get());
    if (block.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(CheckClientConnected(context));
    visit_block(block);
  }
}

// The masters learn of damage only from a read or a scrub, so a copy, which moves no data, could
// replace a readable object with an unreadable one.
absl::Status CheckReplacementIsReadable(Context& context, const FileInfo& source, FileRange range) {
  if (range.length == 0) return absl::OkStatus();
  const absl::StatusOr<FileInfo> replaced =
      context.client.GetFileInfo(context.request.object.GetPath()).Get();
  if (!replaced.ok())
    return IsMissingEntry(replaced.status()) ? absl::OkStatus() : replaced.status();
  if (replaced->is_directory || replaced->file_id == source.file_id) return absl::OkStatus();
  // A source that grows during each whole read would never be copied.
  Context::VerifiedRange& verified = context.verified_range;
  uint64_t verified_bytes = 0;
  if (verified.file_id == source.file_id && verified.rewrite_version == source.rewrite_version &&
      verified.range.offset == range.offset) {
    verified_bytes = verified.range.length;
  }
  if (verified_bytes >= range.length) return absl::OkStatus();
  RETURN_IF_ERROR(ReadRange(context, source,
                            {range.offset + verified_bytes, range.length - verified_bytes},
                            [](const Buffer&) {}));
  verified = {source.file_id, source.rewrite_version, range};
  return absl::OkStatus();
}

}  // namespace

absl::Status MakeMissingBucketError(const std::string& bucket) {
  return MakeError("NoSuchBucket", "the bucket " + bucket + " does not exist");
}

absl::StatusOr<uint64_t> FindBucketId(Client& client, const std::string& bucket) {
  const absl::StatusOr<FileInfo> directory = client.GetFileInfo("/" + bucket).Get();
  if (directory.ok() && directory->is_directory) return directory->file_id;
  if (directory.ok() || IsMissingEntry(directory.status())) return MakeMissingBucketError(bucket);
  return directory.status();
}

absl::Status CheckBucket(Client& client, const std::string& bucket) {
  return FindBucketId(client, bucket).status();
}

absl::Status TranslateLookupError(Client& client, const ObjectName& object, absl::Status status) {
  if (!IsMissingEntry(status)) return status;
  RETURN_IF_ERROR(CheckBucket(client, object.bucket));
  return MakeError("NoSuchKey", "the key " + object.key + " does not exist");
}

absl::StatusOr<FileInfo> FindObject(Client& client, const ObjectName& object) {
  return ResolveObject(client, object, client.GetFileInfo(object.GetPath()).Get());
}

absl::StatusOr<FileInfo> ResolveObject(Client& client, const ObjectName& object,
                                       absl::StatusOr<FileInfo> file) {
  if (!file.ok()) return TranslateLookupError(client, object, file.status());
  bool is_object = file->is_directory == object.IsDirectory();
  if (is_object && file->is_directory) {
    const absl::StatusOr<ListPage> page =
        client.ListDirectory(object.GetPath(), {.limit = 1, .tree = TreeListOptions{"/"}}).Get();
    if (!page.ok()) return TranslateLookupError(client, object, page.status());
    // The attributes must belong to the same state as the entries.
    if (page->tree_root) file = *page->tree_root;
    is_object = page->entries.empty() || file->attributes.contains(kDirectoryMarkerAttribute);
    file->size = 0;
  }
  if (!is_object) return TranslateLookupError(client, object, absl::NotFoundError(""));
  RETURN_IF_ERROR(CheckNotSymlink(*file));
  return file;
}

absl::StatusOr<CopySource> FindCopySource(Context& context) {
  // As at Amazon, "+" is a space in this header.
  const std::string text =
      absl::StrReplaceAll(context.request.GetHeader("x-amz-copy-source"), {{"+", "%20"}});
  ASSIGN_OR_RETURN(const http::Target target,
                   http::ParseTarget(text.starts_with('/') ? text : "/" + text));
  for (const auto& [parameter, value] : target.parameters) {
    if (parameter != "versionId" || value != kNullVersionId) {
      return MakeNotImplementedError("copying a version other than null");
    }
  }
  const ObjectName name = SplitObjectName(target.path);
  RETURN_IF_ERROR(name.ValidateName());
  if (name.key.empty()) return absl::InvalidArgumentError("x-amz-copy-source must be BUCKET/KEY");
  ASSIGN_OR_RETURN(FileInfo source, FindObject(context.client, name));
  if (EvaluateConditions(context.request, "x-amz-copy-source-", source) !=
      ConditionResult::kPassed) {
    return MakePreconditionError();
  }
  return CopySource{name.GetPath(), std::move(source)};
}

absl::StatusOr<WrittenContent> WritePayload(Context& context, const FileWriter& writer,
                                            std::optional<Algorithm> default_algorithm) {
  ASSIGN_OR_RETURN(const std::optional<uint64_t> expected_size, GetPayloadSize(context));
  RETURN_IF_ERROR(context.ReserveMemory(GetUploadDemand(expected_size.value_or(UINT64_MAX))));
  WrittenContent content;
  const auto write_block = [&](Buffer block) {
    content.size += block.size();
    return writer.Write(std::move(block)).Get();
  };
  ASSIGN_OR_RETURN(content.digest, ReadPayload(context, write_block, default_algorithm));
  return content;
}

absl::StatusOr<ContentDigest> GetCopyDigest(Context& context, const FileInfo& source,
                                            FileRange range, std::optional<Algorithm> algorithm) {
  ContentDigest digest = GetDigest(source);
  if (range.length != source.size) {
    digest = {MakeOpaqueEtag(absl::StrFormat("%s %d %d", digest.etag, range.offset, range.length))};
  }
  if (!algorithm ||
      (digest.HasMd5() && digest.checksum && digest.checksum->algorithm == algorithm)) {
    RETURN_IF_ERROR(TreatMissingAsChanged(CheckReplacementIsReadable(context, source, range)));
    return digest;
  }
  ContentHasher hasher({*algorithm});
  RETURN_IF_ERROR(TreatMissingAsChanged(
      ReadRange(context, source, range, [&](const Buffer& block) { hasher.AddBlock(block); })));
  return MakeContentDigest(hasher.FinishDigests(), algorithm);
}

absl::StatusOr<std::optional<Algorithm>> FindRequestedAlgorithm(const Request& request) {
  const std::optional<std::string> name = request.FindHeader("x-amz-checksum-algorithm");
  if (!name) return std::nullopt;
  ASSIGN_OR_RETURN(const Algorithm algorithm, ParseAlgorithm(*name));
  return algorithm;
}

}  // namespace rackfs::s3
