#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "rackfs/client.h"
#include "s3/object_metadata.h"
#include "s3/request.h"
#include "s3/xml.h"

namespace rackfs::s3 {

// The parameters that listings of objects and of multipart uploads share.
struct ListingQuery {
  // Returns the start of `key` up to the first delimiter after the prefix, if there is one.
  std::optional<std::string> FindCommonPrefix(const std::string& key) const;

  // Applies the requested encoding-type.
  std::string EncodeKey(const std::string& key) const;

  // Appends Prefix, Delimiter and EncodingType.
  void AddToResponse(XmlElement& response) const;

  std::string prefix;
  std::string delimiter;
  // Only keys and common prefixes above this are listed.
  std::string start_after;
  uint64_t max_count = 0;
  bool is_url_encoded = false;
};

absl::StatusOr<ListingQuery> ParseListingQuery(const Request& request, std::string start_after,
                                               const char* max_count_parameter);

struct ListedKey {
  std::string key;
  bool is_common_prefix = false;
  uint64_t size = 0;
  int64_t modification_time_unix_ns = 0;
  ContentDigest digest;
  StorageClass storage_class = StorageClass::kStandard;
};

struct KeyPage {
  std::vector<ListedKey> keys;
  // Set if the listing continues.
  std::optional<std::string> next_start_key;
};

// Returns at most `query.max_count` keys in byte order, from one state of the namespace.
absl::StatusOr<KeyPage> ListKeys(Client& client, const std::string& bucket,
                                 const ListingQuery& query);

}  // namespace rackfs::s3
