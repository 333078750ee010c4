#include <map>
#include <set>

#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

constexpr size_t kMaxDeletedKeys = 1000;

// Returns the key of the directory that holds `key`, which is empty for the bucket.
std::string GetParentKey(const std::string& key) {
  return key.substr(0, key.substr(0, key.size() - 1).rfind('/') + 1);
}

// A file goes to the trash. A directory has no data that the trash could preserve.
Future<absl::Status> StartRemoval(Client& client, const ObjectName& name) {
  return client.Remove(name.GetPath(), {.purge = name.IsDirectory(),
                                        .expected_kind = name.IsDirectory() ? EntryKind::kDirectory
                                                                            : EntryKind::kFile});
}

absl::Status UnmarkDirectory(Client& client, const ObjectName& name) {
  ASSIGN_OR_RETURN(const FileInfo directory, client.GetFileInfo(name.GetPath()).Get());
  if (!directory.attributes.contains(kDirectoryMarkerAttribute)) return absl::OkStatus();
  FileUpdate update{.removed_attribute_keys = {kDirectoryMarkerAttribute}};
  for (const auto& [key, value] : SelectHeaderAttributes(directory.attributes)) {
    update.removed_attribute_keys.push_back(key);
  }
  return client.UpdateFile(FileReference::FromId(directory.file_id), update).Get().status();
}

// Deleting a missing key succeeds. A directory that has entries only loses its marker.
absl::Status FinishRemoval(Client& client, const ObjectName& name, absl::Status status) {
  if (GetReason(status) == ErrorReason::kDirectoryNotEmpty) {
    status = UnmarkDirectory(client, name);
  }
  return IsMissingEntry(status) ? CheckBucket(client, name.bucket) : status;
}

// Removes the directory `name` unless it has entries, a marker or attributes of another interface.
absl::Status RemoveImplicitDirectory(Client& client, const ObjectName& name) {
  ASSIGN_OR_RETURN(const FileInfo directory, client.GetFileInfo(name.GetPath()).Get());
  if (directory.file_count > 0 || !directory.attributes.empty()) {
    return absl::FailedPreconditionError("the directory is in use");
  }
  const RemoveOptions options{
      .purge = true, .expected_kind = EntryKind::kDirectory, .expects_no_attributes = true};
  const absl::Status status = client.Remove(name.GetPath(), options).Get();
  // Feature level 1 refuses the condition, so there a concurrent put of the key can be undone.
  const bool is_unsupported =
      absl::IsFailedPrecondition(status) && GetReason(status) == ErrorReason::kNone;
  return is_unsupported ? StartRemoval(client, name).Get() : status;
}

// Removes the directories `keys` and their ancestors if they are empty and implicit, because
// a prefix exists only through its objects. The masters refuse to remove one that has a new entry.
// After a failure the directory remains as an object, which can be deleted.
void PruneDirectories(Client& client, const std::string& bucket, std::set<std::string> keys) {
  while (!keys.empty()) {
    // The greatest key has no descendant in `keys`.
    const ObjectName name{bucket, keys.extract(std::prev(keys.end())).value()};
    if (name.key.empty()) return;
    const absl::Status status = RemoveImplicitDirectory(client, name);
    if (IsRetryable(status)) return;
    if (status.ok()) keys.insert(GetParentKey(name.key));
  }
}

// Deletes concurrently, and returns the result for each of `keys`.
std::vector<absl::Status> DeleteKeys(Client& client, const std::string& bucket,
                                     const std::vector<std::string>& keys) {
  std::vector<absl::Status> results;
  std::map<size_t, Future<absl::Status>> removals;
  for (const std::string& key : keys) {
    const ObjectName name{bucket, key};
    results.push_back(key.empty() ? absl::InvalidArgumentError("the key is empty")
                                  : name.ValidateName());
    if (results.back().ok()) removals.emplace(results.size() - 1, StartRemoval(client, name));
  }
  std::set<std::string> directory_keys;
  for (auto& [index, removal] : removals) {
    const ObjectName name{bucket, keys[index]};
    const absl::Status status = removal.Get();
    results[index] = FinishRemoval(client, name, status);
    if (!results[index].ok() || IsMissingEntry(status)) continue;
    directory_keys.insert(GetParentKey(name.key));
    if (name.IsDirectory()) directory_keys.insert(name.key);
  }
  PruneDirectories(client, bucket, std::move(directory_keys));
  return results;
}

absl::StatusOr<std::vector<std::string>> ParseDeletedKeys(pugi::xml_node root) {
  std::vector<std::string> keys;
  for (const pugi::xml_node object : root.children("Object")) {
    for (const pugi::xml_node field : object.children()) {
      const std::string_view name = field.name();
      if (field.type() != pugi::node_element || name == "Key") continue;
      if (name == "VersionId" && std::string_view(field.child_value()) == kNullVersionId) continue;
      return MakeNotImplementedError(absl::StrFormat("deleting by %s", field.name()));
    }
    ASSIGN_OR_RETURN(keys.emplace_back(), GetElementText(object.child("Key")));
  }
  if (!keys.empty() && keys.size() <= kMaxDeletedKeys) return keys;
  return MakeError("MalformedXML", absl::StrFormat("expected 1 to %d objects, got %d",
                                                   kMaxDeletedKeys, keys.size()));
}

}  // namespace

absl::Status DeleteObject(Context& context) {
  const Request& request = context.request;
  if (request.headers.contains("if-match") || request.headers.contains("if-unmodified-since")) {
    return MakeNotImplementedError("a conditional delete");
  }
  RETURN_IF_ERROR(DeleteKeys(context.client, request.object.bucket, {request.object.key}).front());
  return context.exchange.SendResponse(204);
}

absl::Status DeleteObjects(Context& context) {
  const std::string& bucket = context.request.object.bucket;
  RETURN_IF_ERROR(CheckBucket(context.client, bucket));
  ASSIGN_OR_RETURN(const pugi::xml_document document, ReadXmlPayload(context, "Delete"));
  ASSIGN_OR_RETURN(const auto keys, ParseDeletedKeys(document.document_element()));
  const bool is_quiet = document.document_element().child("Quiet").text().as_bool();

  const std::vector<absl::Status> results = DeleteKeys(context.client, bucket, keys);
  XmlResponse response("DeleteResult");
  pugi::xml_node object = document.document_element().child("Object");
  for (size_t index = 0; index < keys.size(); ++index, object = object.next_sibling("Object")) {
    if (is_quiet && results[index].ok()) continue;
    XmlElement result = response.AddElement(results[index].ok() ? "Deleted" : "Error");
    result.AddText("Key", keys[index]);
    if (!object.child("VersionId").empty()) result.AddText("VersionId", kNullVersionId);
    if (!results[index].ok()) result.AddError(results[index]);
  }
  return response.SendTo(context.exchange);
}

}  // namespace rackfs::s3
