#include "s3/key_listing.h"

#include <algorithm>

#include "common/path.h"
#include "http/encoding.h"
#include "s3/errors.h"
#include "s3/object_metadata.h"
#include "s3/object_store.h"

namespace rackfs::s3 {
namespace {

constexpr uint64_t kMaxListedKeys = 1000;

// Traverses a tree depth first. Directories sort as "NAME/", so that yields keys in byte order.
class TreeWalker {
 public:
  TreeWalker(Client& client, const std::string& bucket, const ListingQuery& query)
      : client_(client), bucket_(bucket), query_(query), last_key_(query.start_after) {}

  // `key` is empty or ends in "/". Visits the entries whose names begin with `name_prefix`.
  absl::Status VisitDirectory(const std::string& key, const FileInfo& directory,
                              const std::string& name_prefix) {
    const bool is_listable = !key.empty() && name_prefix.empty();
    if (is_listable && directory.attributes.contains(kDirectoryMarkerAttribute)) {
      AddObject(key, directory);
    }
    std::optional<std::string> start_after = GetStartName(key);
    while (start_after && !IsFull()) {
      const uint32_t limit = query_.max_count + 1 - keys_.size();
      const absl::StatusOr<ListPage> page =
          client_
              .ListDirectory(ObjectName{bucket_, key}.GetPath(),
                             {*start_after, name_prefix, std::max(limit, kMinPageEntries)})
              .Get();
      // The directory may have been removed since its parent was listed.
      if (!page.ok()) return IsMissingEntry(page.status()) ? absl::OkStatus() : page.status();
      if (is_listable && page->entries.empty()) AddObject(key, directory);
      for (const FileInfo& entry : page->entries) RETURN_IF_ERROR(VisitEntry(key, entry));
      start_after = page->next_start_after;
    }
    return absl::OkStatus();
  }

  std::vector<ListedKey> TakeKeys() { return std::move(keys_); }

 private:
  // Entries that a common prefix absorbs do not fill the listing, so a page may need more of them.
  static constexpr uint32_t kMinPageEntries = 32;

  bool IsFull() const { return keys_.size() > query_.max_count; }

  // Returns a sort key below every entry of `directory_key` that can hold a key above `last_key_`.
  std::string GetStartName(const std::string& directory_key) const {
    if (!last_key_.starts_with(directory_key)) return "";
    const std::string rest = last_key_.substr(directory_key.size());
    const size_t separator_index = rest.find('/');
    // "." is the character before "/".
    return separator_index == std::string::npos ? rest
                                                : rest.substr(0, separator_index) + ".\U0010FFFF";
  }

  absl::Status VisitEntry(const std::string& directory_key, const FileInfo& entry) {
    const std::string key = directory_key + entry.name + (entry.is_directory ? "/" : "");
    if (const std::optional<std::string> common_prefix = query_.FindCommonPrefix(key)) {
      AddKey({.key = *common_prefix, .is_common_prefix = true});
    } else if (!entry.is_directory) {
      AddObject(key, entry);
    } else if (key > last_key_ || last_key_.starts_with(key)) {
      return VisitDirectory(key, entry, "");
    }
    return absl::OkStatus();
  }

  void AddObject(const std::string& key, const FileInfo& file) {
    AddKey({.key = key,
            .size = file.is_directory ? 0 : file.size,
            .modification_time_unix_ns = file.modification_time_unix_ns,
            .digest = GetDigest(file)});
  }

  void AddKey(ListedKey listed_key) {
    if (IsFull() || listed_key.key <= last_key_) return;
    last_key_ = listed_key.key;
    keys_.push_back(std::move(listed_key));
  }

  Client& client_;
  const std::string& bucket_;
  const ListingQuery& query_;
  std::string last_key_;
  std::vector<ListedKey> keys_;
};

}  // namespace

std::optional<std::string> ListingQuery::FindCommonPrefix(const std::string& key) const {
  const size_t index = key.find(delimiter, prefix.size());
  if (delimiter.empty() || index == std::string::npos) return std::nullopt;
  return key.substr(0, index + delimiter.size());
}

std::string ListingQuery::EncodeKey(const std::string& key) const {
  return is_url_encoded ? http::EncodePercent(key, "/") : key;
}

void ListingQuery::AddToResponse(XmlElement& response) const {
  response.AddText("Prefix", EncodeKey(prefix));
  if (!delimiter.empty()) response.AddText("Delimiter", EncodeKey(delimiter));
  if (is_url_encoded) response.AddText("EncodingType", "url");
}

absl::StatusOr<ListingQuery> ParseListingQuery(const Request& request, std::string start_after,
                                               const char* max_count_parameter) {
  ASSIGN_OR_RETURN(const uint64_t max_count,
                   request.GetCountParameter(max_count_parameter, kMaxListedKeys));
  const std::string encoding = request.GetParameter("encoding-type");
  if (!encoding.empty() && encoding != "url") {
    return absl::InvalidArgumentError(R"(encoding-type must be "url")");
  }
  ListingQuery query{.prefix = request.GetParameter("prefix"),
                     .delimiter = request.GetParameter("delimiter"),
                     .start_after = std::move(start_after),
                     .max_count = std::min(max_count, kMaxListedKeys),
                     .is_url_encoded = !encoding.empty()};
  if (IsValidUtf8(query.prefix) && IsValidUtf8(query.delimiter) && IsValidUtf8(query.start_after)) {
    return query;
  }
  return absl::InvalidArgumentError("the prefix, delimiter and marker must be valid UTF-8");
}

absl::StatusOr<std::vector<ListedKey>> ListKeys(Client& client, const std::string& bucket,
                                                const ListingQuery& query) {
  const ObjectName root{bucket, query.prefix.substr(0, query.prefix.rfind('/') + 1)};
  TreeWalker walker(client, bucket, query);
  absl::StatusOr<FileInfo> directory = absl::NotFoundError("no key has this prefix");
  if (root.ValidateName().ok()) directory = client.GetFileInfo(root.GetPath()).Get();
  if (!directory.ok() && !IsMissingEntry(directory.status())) return directory.status();
  if (!directory.ok() || !directory->is_directory) {
    RETURN_IF_ERROR(CheckBucket(client, bucket));
  } else if (query.max_count > 0 &&
             (root.key > query.start_after || query.start_after.starts_with(root.key))) {
    RETURN_IF_ERROR(
        walker.VisitDirectory(root.key, *directory, query.prefix.substr(root.key.size())));
  }
  return walker.TakeKeys();
}

}  // namespace rackfs::s3
