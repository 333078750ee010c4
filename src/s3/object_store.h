#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "rackfs/client.h"
#include "s3/context.h"
#include "s3/object_metadata.h"

// The steps that several operations share.

namespace rackfs::s3 {

// Returns NoSuchBucket or AccessDenied unless the caller can read `bucket`.
absl::Status CheckBucket(Client& client, const std::string& bucket);
// Also returns the file id of its directory.
absl::StatusOr<uint64_t> FindBucketId(Client& client, const std::string& bucket);
absl::Status MakeMissingBucketError(const std::string& bucket);

// Turns the library's error for a missing `object` into NoSuchBucket or NoSuchKey.
absl::Status TranslateLookupError(Client& client, const ObjectName& object, absl::Status status);

// Returns the file of `object`, or its directory with size 0.
absl::StatusOr<FileInfo> FindObject(Client& client, const ObjectName& object);

// The part of FindObject() that follows the lookup of `file`. Does not block if that has found a
// regular file and the key does not end in "/".
absl::StatusOr<FileInfo> ResolveObject(Client& client, const ObjectName& object,
                                       absl::StatusOr<FileInfo> file);

struct CopySource {
  std::string path;
  FileInfo file;
};

// Returns the object that x-amz-copy-source names, if it meets the x-amz-copy-source-if-* headers.
absl::StatusOr<CopySource> FindCopySource(Context& context);

struct WrittenContent {
  ContentDigest digest;
  uint64_t size = 0;
};

// Writes the verified request body to `writer`, which is left open.
absl::StatusOr<WrittenContent> WritePayload(Context& context, const FileWriter& writer,
                                            std::optional<Algorithm> default_algorithm = {});

// Returns the digest for a copy of `range` of `source`. Reads the data only if `algorithm` requests
// a checksum that is not stored, or if the request's key names another object. Returns
// ErrorReason::kFileChanged if the data has been purged.
absl::StatusOr<ContentDigest> GetCopyDigest(Context& context, const FileInfo& source,
                                            FileRange range, std::optional<Algorithm> algorithm);

// Returns the algorithm that x-amz-checksum-algorithm requests.
absl::StatusOr<std::optional<Algorithm>> FindRequestedAlgorithm(const Request& request);

}  // namespace rackfs::s3
