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

// Collects the keys of one page. Directories sort as "NAME/", so a depth-first traversal yields
// them in byte order.
class TreeWalker {
 public:
  TreeWalker(Client& client, const std::string& bucket, const ListingQuery& query)
      : client_(client), bucket_(bucket), query_(query), last_key_(query.start_after) {}

  // `key` is empty or ends in "/". Visits the entries whose names begin with `name_prefix`, with
  // one query.
  absl::Status VisitTree(const std::string& key, const std::string& name_prefix) {
    const ListOptions options{
        .start_after = last_key_.starts_with(key) ? last_key_.substr(key.size()) : "",
        .prefix = name_prefix,
        .limit = static_cast<uint32_t>(query_.max_count),
        .tree = TreeListOptions{query_.delimiter, kDirectoryMarkerAttribute}};
    const std::string path = ObjectName{bucket_, key}.GetPath();
    ASSIGN_OR_RETURN(const ListPage page, client_.ListDirectory(path, options).Get());
    if (!page.tree_root) return absl::InternalError("the listing has no tree_root: " + path);
    if (!key.empty() && name_prefix.empty() &&
        (page.entries.empty() || page.tree_root->attributes.contains(kDirectoryMarkerAttribute))) {
      AddObject(key, *page.tree_root);
    }
    for (const FileInfo& entry : page.entries) {
      const std::string entry_key = GetEntryKey(key, entry);
      if (!AddCommonPrefix(entry_key)) AddObject(entry_key, entry);
    }
    has_more_ = page.next_start_after.has_value();
    return absl::OkStatus();
  }

  KeyPage TakePage() {
    has_more_ |= IsFull();
    if (IsFull()) keys_.pop_back();
    KeyPage page{std::move(keys_)};
    if (has_more_ && !page.keys.empty()) page.next_start_key = page.keys.back().key;
    return page;
  }

 private:
  static std::string GetEntryKey(const std::string& directory_key, const FileInfo& entry) {
    return directory_key + entry.name + (entry.is_directory ? "/" : "");
  }

  bool IsFull() const { return keys_.size() > query_.max_count; }

  // Returns false if `key` has none.
  bool AddCommonPrefix(const std::string& key) {
    const std::optional<std::string> common_prefix = query_.FindCommonPrefix(key);
    if (common_prefix) AddKey({.key = *common_prefix, .is_common_prefix = true});
    return common_prefix.has_value();
  }

  void AddObject(const std::string& key, const FileInfo& file) {
    AddKey({.key = key,
            .size = file.is_directory ? 0 : file.size,
            .modification_time_unix_ns = GetLastModifiedUnixNs(file),
            .digest = GetDigest(file),
            .storage_class = file.storage_class});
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
  bool has_more_ = false;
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

absl::StatusOr<KeyPage> ListKeys(Client& client, const std::string& bucket,
                                 const ListingQuery& query) {
  const ObjectName root{bucket, query.prefix.substr(0, query.prefix.rfind('/') + 1)};
  if (root.ValidateKeyPath().ok() && query.max_count > 0 &&
      (root.key > query.start_after || query.start_after.starts_with(root.key))) {
    TreeWalker walker(client, bucket, query);
    absl::Status status = walker.VisitTree(root.key, query.prefix.substr(root.key.size()));
    if (status.ok()) return walker.TakePage();
    if (!IsMissingEntry(status)) return status;
  }
  RETURN_IF_ERROR(CheckBucket(client, bucket));
  return KeyPage();
}

}  // namespace rackfs::s3
