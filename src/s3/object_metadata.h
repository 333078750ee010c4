#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "http/exchange.h"
#include "rackfs/types.h"
#include "s3/checksums.h"
#include "s3/request.h"

// What S3 knows about an object, stored in the attributes of its file.

namespace rackfs::s3 {

struct ContentDigest {
  std::string GetQuotedEtag() const { return '"' + etag + '"'; }
  // Returns true if `etag` is the MD5 of the content.
  bool HasMd5() const { return etag.find('-') == std::string::npos; }

  std::string etag;
  std::optional<Checksum> checksum;
};

// `digests` has the MD5, and the digest of `checksum_algorithm` if that is set.
ContentDigest MakeContentDigest(const std::map<Algorithm, std::string>& digests,
                                std::optional<Algorithm> checksum_algorithm);

// Returns an ETag for content that `identity` determines and whose MD5 is unknown. It has the form
// of a multipart ETag, which tools do not compare with an MD5.
std::string MakeOpaqueEtag(const std::string& identity);

// Returns the attribute that binds `digest` to a new file of the given size and modification time.
Attributes EncodeDigest(const ContentDigest& digest, uint64_t size,
                        int64_t modification_time_unix_ns);

// Returns the stored digest, unless the size or modification time of `file` has changed.
std::optional<ContentDigest> FindStoredDigest(const FileInfo& file);

// Returns the stored digest of a published file that has not been written since.
std::optional<ContentDigest> FindPublishedDigest(const FileInfo& file);

// Returns that digest, or else an opaque ETag, which is stable until `file` changes.
ContentDigest GetDigest(const FileInfo& file);

// Returns the time that the masters gave the last change of `file`. Unlike the modification time,
// which a writer chooses, it does not decrease when the file at a path is replaced.
int64_t GetLastModifiedUnixNs(const FileInfo& file);

// Returns the class of Amazon's that has the same behavior: cold objects need no restore either.
const char* GetStorageClassName(StorageClass storage_class);

// Returns the attributes for the user metadata and the content headers of `request`.
absl::StatusOr<Attributes> EncodeHeaders(const Request& request);
// Returns those of `attributes` that came from EncodeHeaders().
Attributes SelectHeaderAttributes(const Attributes& attributes);
// Returns those of `file`, without the user metadata if another interface has changed the content
// that it describes.
Attributes SelectCurrentHeaders(const FileInfo& file);
// Returns the value of x-amz-meta-mtime, unless it is absent, malformed or out of range.
std::optional<int64_t> FindModificationTimeUnixNs(const Attributes& attributes);
http::Fields DecodeHeaders(const Attributes& attributes);

// Returns the ETag header and the checksum headers.
http::Fields FormatDigestHeaders(const ContentDigest& digest);

inline constexpr std::string_view kHeaderAttributePrefix = "s3.header.";

// A directory is an object, whose key ends in "/", if it is empty or has this attribute.
inline constexpr const char* kDirectoryMarkerAttribute = "s3.marker";

}  // namespace rackfs::s3
