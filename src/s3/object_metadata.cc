#include "s3/object_metadata.h"

#include <algorithm>
#include <array>
#include <cstdlib>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include "common/constants.h"
#include "common/status.h"
#include "rackfs/digest.h"
#include "s3/errors.h"

namespace rackfs::s3 {
namespace {

// "1 SIZE MODIFICATION_TIME ETAG [ALGORITHM CHECKSUM]", where 1 is the format version.
constexpr const char* kDigestAttribute = "s3.digest";
// Seconds since the epoch in decimal, as rclone and s3fs write them.
constexpr const char* kModificationTimeAttribute = "s3.header.x-amz-meta-mtime";
// The rest is left for the digest and for other interfaces.
constexpr size_t kMaxHeaderAttributeBytes = kMaxAttributeBytes - kKiB;
// Of the 256 attributes of a file, a completed upload needs three for itself.
constexpr size_t kMaxHeaderAttributeCount = 253;

constexpr std::array kContentHeaders = {"cache-control",    "content-disposition",
                                        "content-encoding", "content-language",
                                        "content-type",     "expires"};

std::string FormatDigestPrefix(uint64_t size, int64_t modification_time_unix_ns) {
  return absl::StrFormat("1 %d %d ", size, modification_time_unix_ns);
}

// A write either extends the file or sets `rewrite_version`. A new modification time does neither.
bool HasContentChanged(const FileInfo& file) {
  const auto digest = file.attributes.find(kDigestAttribute);
  return digest != file.attributes.end() &&
         (file.rewrite_version != 0 ||
          !digest->second.starts_with(absl::StrFormat("1 %d ", file.size)));
}

std::string FormatModificationTime(int64_t time_unix_ns) {
  constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
  return absl::StrFormat("%s%d.%09d", time_unix_ns < 0 ? "-" : "",
                         std::abs(time_unix_ns / kNanosecondsPerSecond),
                         std::abs(time_unix_ns % kNanosecondsPerSecond));
}

// aws-chunked describes the request, not the object.
std::string RemoveAwsChunked(const std::string& encodings) {
  const auto is_stored = [](absl::string_view encoding) {
    return absl::StripAsciiWhitespace(encoding) != "aws-chunked";
  };
  return std::string(
      absl::StripAsciiWhitespace(absl::StrJoin(absl::StrSplit(encodings, ',', is_stored), ",")));
}

}  // namespace

ContentDigest MakeContentDigest(const std::map<Algorithm, std::string>& digests,
                                std::optional<Algorithm> checksum_algorithm) {
  ContentDigest digest{.etag = absl::BytesToHexString(digests.at(Algorithm::kMd5))};
  if (checksum_algorithm) {
    digest.checksum = {*checksum_algorithm, absl::Base64Escape(digests.at(*checksum_algorithm))};
  }
  return digest;
}

std::string MakeOpaqueEtag(const std::string& identity) {
  return ComputeHexDigest(Algorithm::kMd5, identity) + "-1";
}

Attributes EncodeDigest(const ContentDigest& digest, uint64_t size,
                        int64_t modification_time_unix_ns) {
  std::string value = FormatDigestPrefix(size, modification_time_unix_ns) + digest.etag;
  if (digest.checksum) {
    value += " " + GetAlgorithmName(digest.checksum->algorithm) + " " + digest.checksum->value;
  }
  return {{kDigestAttribute, value}};
}

std::optional<ContentDigest> FindStoredDigest(const FileInfo& file) {
  const auto attribute = file.attributes.find(kDigestAttribute);
  const std::string prefix = FormatDigestPrefix(file.size, file.modification_time_unix_ns);
  if (attribute == file.attributes.end() || !attribute->second.starts_with(prefix)) {
    return std::nullopt;
  }
  const std::vector<std::string> words =
      absl::StrSplit(attribute->second.substr(prefix.size()), ' ');
  ContentDigest digest{.etag = words[0]};
  if (words.size() == 3) {
    const absl::StatusOr<Algorithm> algorithm = ParseAlgorithm(words[1]);
    if (algorithm.ok()) digest.checksum = {*algorithm, words[2]};
  }
  return digest;
}

std::optional<ContentDigest> FindPublishedDigest(const FileInfo& file) {
  // A writer can restore the size and the modification time, but not `rewrite_version`.
  return file.rewrite_version == 0 ? FindStoredDigest(file) : std::nullopt;
}

ContentDigest GetDigest(const FileInfo& file) {
  if (file.is_directory) return {.etag = ComputeHexDigest(Algorithm::kMd5, "")};
  if (std::optional<ContentDigest> digest = FindPublishedDigest(file)) return *std::move(digest);
  const std::optional<std::string> md5 = FindContentDigest(file, DigestAlgorithm::kMd5);
  // Unlike the id, the version is the same in every snapshot of the file.
  ContentDigest digest = {
      .etag = md5 ? *md5
                  : MakeOpaqueEtag(absl::StrFormat("version=%d size=%d", file.version, file.size))};
  if (const auto sha256 = FindContentDigest(file, DigestAlgorithm::kSha256)) {
    digest.checksum = {Algorithm::kSha256, absl::Base64Escape(absl::HexStringToBytes(*sha256))};
  } else if (const auto sha1 = FindContentDigest(file, DigestAlgorithm::kSha1)) {
    digest.checksum = {Algorithm::kSha1, absl::Base64Escape(absl::HexStringToBytes(*sha1))};
  }
  return digest;
}

const char* GetStorageClassName(StorageClass storage_class) {
  return storage_class == StorageClass::kCold ? "STANDARD_IA" : "STANDARD";
}

int64_t GetLastModifiedUnixNs(const FileInfo& file) {
  const int64_t time_unix_ns = std::max(file.change_time_unix_ns, file.ancestor_move_time_unix_ns);
  // Feature level 1 records neither.
  return time_unix_ns != 0 ? time_unix_ns : file.modification_time_unix_ns;
}

absl::StatusOr<Attributes> EncodeHeaders(const Request& request) {
  Attributes attributes;
  size_t total_bytes = 0;
  for (auto [name, value] : request.headers) {
    if (!name.starts_with("x-amz-meta-") && std::ranges::count(kContentHeaders, name) == 0)
      continue;
    if (name == "content-encoding") {
      value = RemoveAwsChunked(value);
      if (value.empty()) continue;
    }
    total_bytes += kHeaderAttributePrefix.size() + name.size() + value.size();
    attributes[std::string(kHeaderAttributePrefix) + name] = value;
  }
  if (attributes.size() > kMaxHeaderAttributeCount) {
    return MakeError("MetadataTooLarge",
                     absl::StrFormat("the metadata has %d headers, the limit is %d",
                                     attributes.size(), kMaxHeaderAttributeCount));
  }
  if (total_bytes <= kMaxHeaderAttributeBytes) return attributes;
  return MakeError("MetadataTooLarge", absl::StrFormat("the metadata has %d bytes, the limit is %d",
                                                       total_bytes, kMaxHeaderAttributeBytes));
}

Attributes SelectHeaderAttributes(const Attributes& attributes) {
  Attributes selected_attributes = attributes;
  std::erase_if(selected_attributes, [](const auto& attribute) {
    return !attribute.first.starts_with(kHeaderAttributePrefix);
  });
  return selected_attributes;
}

Attributes SelectCurrentHeaders(const FileInfo& file) {
  Attributes attributes = SelectHeaderAttributes(file.attributes);
  if (HasContentChanged(file)) {
    std::erase_if(attributes, [](const auto& attribute) {
      return attribute.first.substr(kHeaderAttributePrefix.size()).starts_with("x-amz-meta-");
    });
  }
  // Another interface has written the file or set its time, which Last-Modified does not show.
  if (!file.is_directory && !FindPublishedDigest(file)) {
    attributes[kModificationTimeAttribute] = FormatModificationTime(file.modification_time_unix_ns);
  }
  return attributes;
}

std::optional<int64_t> FindModificationTimeUnixNs(const Attributes& attributes) {
  const auto attribute = attributes.find(kModificationTimeAttribute);
  absl::Duration time;
  if (attribute == attributes.end() ||
      attribute->second.find_first_not_of("-.0123456789") != std::string::npos ||
      !absl::ParseDuration(attribute->second + "s", &time) ||
      absl::AbsDuration(time) > absl::Nanoseconds(INT64_MAX)) {
    return std::nullopt;
  }
  return absl::ToInt64Nanoseconds(time);
}

http::Fields DecodeHeaders(const Attributes& attributes) {
  http::Fields headers = {{"content-type", "binary/octet-stream"}};
  for (const auto& [key, value] : SelectHeaderAttributes(attributes)) {
    const std::string name = key.substr(kHeaderAttributePrefix.size());
    if (name.starts_with("x-amz-meta-") || std::ranges::count(kContentHeaders, name) > 0) {
      headers[name] = value;
    }
  }
  return headers;
}

http::Fields FormatDigestHeaders(const ContentDigest& digest) {
  http::Fields headers = {{"ETag", digest.GetQuotedEtag()}};
  if (digest.checksum) {
    headers[GetChecksumHeaderName(digest.checksum->algorithm)] = digest.checksum->value;
    headers["x-amz-checksum-type"] = GetChecksumTypeName(digest.checksum->IsComposite());
  }
  return headers;
}

}  // namespace rackfs::s3
