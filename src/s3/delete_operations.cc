#include <map>
#include <optional>
#include <thread>

#include "client/namespace_version.h"
#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/publication.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

constexpr size_t kMaxDeletedKeys = 1000;
constexpr Duration kPruneRetryDelay = 50ms;

// A file goes to the trash. A directory has no data that the trash could preserve.
RemoveOptions GetRemoveOptions(const ObjectName& name) {
  return {.purge = name.IsDirectory(),
          .expected_kind = name.IsDirectory() ? EntryKind::kDirectory : EntryKind::kFile,
          .removes_empty_parents = true};
}

bool IsOverloaded(const absl::Status& status) {
  return GetReason(status) == ErrorReason::kOverloaded;
}

// Returns true if another request to the masters would probably wait for the timeout as well.
bool IsOutage(const absl::Status& status) {
  return (IsRetryable(status) && !IsOverloaded(status)) ||
         GetReason(status) == ErrorReason::kOutcomeUnknown;
}

// Returns ErrorReason::kFileChanged if another request has put or deleted the key meanwhile.
absl::Status UnmarkDirectory(Context& context, const ObjectName& name, uint64_t& directory_id) {
  Client& client = context.client;
  ASSIGN_OR_RETURN(const uint64_t version, FetchNamespaceVersion(client));
  ASSIGN_OR_RETURN(const FileInfo directory, client.GetFileInfo(name.GetPath()).Get());
  directory_id = directory.file_id;
  if (!directory.attributes.contains(kDirectoryMarkerAttribute)) return absl::OkStatus();
  RETURN_IF_ERROR(CheckClientConnected(context));
  FileUpdate update{.removed_attribute_keys = {kDirectoryMarkerAttribute},
                    .unchanged_since_version = version};
  for (const auto& [key, value] : SelectHeaderAttributes(directory.attributes)) {
    update.removed_attribute_keys.push_back(key);
  }
  return client.UpdateFile(FileReference::FromId(directory.file_id), update).Get().status();
}

// Removes the directory `name` and its emptied ancestors, unless it has entries, a marker,
// attributes of another interface, or another id than `directory_id`.
absl::Status RemoveImplicitDirectory(Client& client, const ObjectName& name,
                                     uint64_t directory_id) {
  ASSIGN_OR_RETURN(const FileInfo directory, client.GetFileInfo(name.GetPath()).Get());
  if (directory.file_count > 0 || !directory.attributes.empty()) return absl::OkStatus();
  RemoveOptions options = GetRemoveOptions(name);
  options.expected_file_id = directory_id;
  options.expects_no_attributes = true;
  return client.Remove(name.GetPath(), options).Get();
}

// Removes the empty and implicit ones of `directory_ids`, which is indexed by key, because a prefix
// exists only through its objects. After a failure the directory remains as an object.
void PruneDirectories(Context& context, std::map<std::string, uint64_t> directory_ids) {
  const std::string& bucket = context.request.object.bucket;
  TimePoint deadline = std::chrono::steady_clock::now() + context.clients.GetTimeout();
  while (!directory_ids.empty()) {
    // The greatest key has no descendant in `directory_ids`.
    const auto [key, directory_id] = *directory_ids.rbegin();
    const absl::Status status =
        RemoveImplicitDirectory(context.client, {bucket, key}, directory_id);
    if (IsOverloaded(status) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kPruneRetryDelay);
      continue;
    }
    if (IsOverloaded(status) || IsOutage(status)) return;
    deadline = std::chrono::steady_clock::now() + context.clients.GetTimeout();
    directory_ids.erase(key);
  }
}

// Removes `names` concurrently, as s3/publication.h describes, and stores the outcomes in
// `results`, which has the same indexes. Leaves in `names` those that changed after their lookup.
absl::Status RemoveObjects(Context& context, std::map<size_t, ObjectName>& names,
                           std::optional<uint64_t> version, std::vector<absl::Status>& results) {
  Client& client = context.client;
  std::map<size_t, Future<absl::StatusOr<FileInfo>>> lookups;
  for (const auto& [index, name] : names)
    lookups.emplace(index, client.GetFileInfo(name.GetPath()));
  std::map<size_t, uint64_t> file_ids;
  for (auto& [index, lookup] : lookups) {
    const absl::StatusOr<uint64_t> file_id = GetExpectedFileId(lookup.Get());
    results[index] = file_id.status();
    if (file_id.ok()) file_ids[index] = *file_id;
  }
  RETURN_IF_ERROR(CheckClientConnected(context));
  std::map<size_t, Future<absl::Status>> removals;
  for (const auto& [index, file_id] : file_ids) {
    RemoveOptions options = GetRemoveOptions(names[index]);
    options.expected_file_id = file_id;
    if (names[index].IsDirectory()) options.unchanged_since_version = version;
    removals.emplace(index, client.Remove(names[index].GetPath(), options));
  }
  for (auto& [index, removal] : removals) {
    results[index] = removal.Get();
  }
  std::erase_if(names, [&](const auto& entry) {
    return GetReason(results[entry.first]) != ErrorReason::kFileChanged;
  });
  return names.empty() ? absl::OkStatus() : results[names.begin()->first];
}

// Completes the `results` of RemoveObjects(). Deleting a missing key succeeds. A directory that has
// entries only loses its marker. No request follows one that has timed out.
void FinishRemovals(Context& context, const std::vector<std::string>& keys,
                    std::vector<absl::Status>& results) {
  Client& client = context.client;
  const std::string& bucket = context.request.object.bucket;
  absl::Status outage;
  if (std::ranges::any_of(results, IsOutage)) {
    outage = absl::UnavailableError("the masters did not answer a request for another key");
  }
  std::optional<absl::Status> bucket_status;
  std::map<std::string, uint64_t> unmarked_ids;
  for (size_t index = 0; index < keys.size(); ++index) {
    const ObjectName name{bucket, keys[index]};
    absl::Status& status = results[index];
    if (GetReason(status) == ErrorReason::kDirectoryNotEmpty) {
      uint64_t directory_id = 0;
      const auto unmark_directory = [&] { return UnmarkDirectory(context, name, directory_id); };
      status = outage.ok() ? RepeatWhileChanged(context, unmark_directory) : outage;
      // Its last entry can have been deleted while it still had the marker.
      if (status.ok()) unmarked_ids[name.key] = directory_id;
    }
    if (IsMissingEntry(status)) {
      if (!bucket_status) bucket_status = outage.ok() ? CheckBucket(client, bucket) : outage;
      status = *bucket_status;
    }
    if (IsOutage(status)) outage.Update(absl::UnavailableError(status.message()));
  }
  if (outage.ok()) PruneDirectories(context, std::move(unmarked_ids));
}

// Deletes concurrently, and returns the result for each of `keys`.
std::vector<absl::Status> DeleteKeys(Context& context, const std::vector<std::string>& keys) {
  const std::string& bucket = context.request.object.bucket;
  std::vector<absl::Status> results;
  std::map<size_t, ObjectName> names;
  for (const std::string& key : keys) {
    const ObjectName name{bucket, key};
    results.push_back(key.empty() ? absl::InvalidArgumentError("the key is empty")
                                  : name.ValidateName());
    if (results.back().ok()) names.emplace(results.size() - 1, name);
  }
  const bool has_directory =
      std::ranges::any_of(names, [](const auto& entry) { return entry.second.IsDirectory(); });
  const absl::Status status = RepeatWhileChanged(context, [&]() -> absl::Status {
    std::optional<uint64_t> version;
    if (has_directory) {
      ASSIGN_OR_RETURN(version, FetchNamespaceVersion(context.client));
    }
    return RemoveObjects(context, names, version, results);
  });
  for (const auto& [index, name] : names) results[index] = status;
  FinishRemovals(context, keys, results);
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
  RETURN_IF_ERROR(DeleteKeys(context, {request.object.key}).front());
  return context.exchange.SendResponse(204);
}

absl::Status DeleteObjects(Context& context) {
  RETURN_IF_ERROR(CheckBucket(context.client, context.request.object.bucket));
  ASSIGN_OR_RETURN(const pugi::xml_document document, ReadXmlPayload(context, "Delete"));
  ASSIGN_OR_RETURN(const auto keys, ParseDeletedKeys(document.document_element()));
  const bool is_quiet = document.document_element().child("Quiet").text().as_bool();

  const std::vector<absl::Status> results = DeleteKeys(context, keys);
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
