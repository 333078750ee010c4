#pragma once

#include <chrono>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

// The arguments and results of Client. Paths are valid UTF-8, and absolute or from
// MakeRelativePath().

namespace rackfs {

using Attributes = std::map<std::string, std::string>;

// Returns a path that names `relative_path` below the directory `directory_id`, wherever that is
// when the operation is applied. Does not select trash entries.
inline std::string MakeRelativePath(uint64_t directory_id, const std::string& relative_path) {
  return "@" + std::to_string(directory_id) + "/" + relative_path;
}

// Names a file by path or by id. An id stays valid while the file is renamed or in the trash.
struct FileReference {
  FileReference() = default;
  // NOLINTBEGIN(google-explicit-constructor): a path converts implicitly.
  FileReference(std::string file_path) : path(std::move(file_path)) {}
  FileReference(const char* file_path) : path(file_path) {}
  // NOLINTEND(google-explicit-constructor)

  static FileReference FromId(uint64_t file_id) {
    FileReference reference;
    reference.file_id = file_id;
    return reference;
  }

  auto operator<=>(const FileReference&) const = default;

  std::string path;
  // Takes precedence if nonzero.
  uint64_t file_id = 0;
  // The next two apply to `file_id`. Allows changes in the trash.
  bool allows_deleted = false;
  // A LockResult::session_id. The operation fails with Aborted if those locks have expired.
  uint64_t lock_session_id = 0;
};

inline constexpr uint64_t kToEndOfFile = std::numeric_limits<uint64_t>::max();

// As an argument, it is cut at the end of the file. The default is the whole file.
struct FileRange {
  bool operator==(const FileRange&) const = default;

  uint64_t offset = 0;
  uint64_t length = kToEndOfFile;
};

// See docs/storage-classes.md.
enum class StorageClass : uint8_t { kStandard, kCold };

// Applies to the files below a directory, except below a directory with a rule of its own.
struct StorageRule {
  StorageClass storage_class = StorageClass::kStandard;
  // Only for kCold. A file is converted once its change time is this old.
  std::chrono::seconds min_age{};
};

struct StorageInfoOptions {
  // Takes time in proportion to the number of files and extents, and is not atomic.
  bool include_usage = false;
};

struct StorageInfo {
  StorageRule rule;
  // The directory that has the rule, or empty if none has one.
  std::string rule_path;
  // With `include_usage`: the bytes, without holes, that have three copies and that have one.
  uint64_t standard_bytes = 0;
  uint64_t cold_bytes = 0;
  // Their copies and their share of the parity. Bytes that files share count for each file.
  uint64_t disk_bytes = 0;
};

struct FileInfo {
  // The last path component, or the key of a staging file.
  std::string name;
  uint64_t file_id = 0;
  bool is_directory = false;
  // For a directory, the total size and number of the files below it.
  uint64_t size = 0;
  uint64_t file_count = 0;
  // Changes with every change of content.
  uint64_t version = 0;
  // Changes when existing bytes are replaced or removed, but not on append.
  uint64_t rewrite_version = 0;
  int64_t modification_time_unix_ns = 0;
  Attributes attributes;
  int64_t retain_until_unix_ms = 0;
  uint64_t extent_count = 0;
  // Every replica has been written or scrubbed since this time. Zero unless requested.
  int64_t verified_since_unix_ms = 0;
  // The last change of content, name or properties. Zero if that was at feature level 1.
  int64_t change_time_unix_ns = 0;
  // The file is in the trash.
  bool is_deleted = false;
  // When a directory above the file was last renamed, restored or created as a snapshot. Zero if
  // none was at feature level 3. Without a change time, also when the file replaced a newer one.
  int64_t ancestor_move_time_unix_ns = 0;
  // How the first chunk of a file is stored. Only GetFileInfo() and listings report kCold.
  StorageClass storage_class = StorageClass::kStandard;
};

// The fields of FileInfo that identify the content.
struct ContentState {
  uint64_t version = 0;
  uint64_t rewrite_version = 0;
  uint64_t size = 0;
};

struct DirectoryChanges {
  std::vector<uint64_t> directory_ids;
  // If set, any directory may have changed.
  bool is_incomplete = false;
  // Later changes have higher versions.
  uint64_t version = 0;
};

struct WriteAtOptions {
  // Fails with ErrorReason::kFileChanged instead of replacing data other than a hole, or leaving a
  // gap after the end of the file.
  bool expects_no_data = false;
};

enum class LockMode { kUnlocked, kShared, kExclusive };

// An advisory lock. It conflicts with the locks of other clients and of other values of `owner`.
struct FileLock {
  LockMode mode = LockMode::kUnlocked;
  uint64_t owner = 0;
  // Locks conflict only if they agree in this field.
  bool is_flock = false;
  uint64_t first_byte = 0;
  uint64_t last_byte = kToEndOfFile;
};

struct LockOptions {
  // Only looks for a conflict.
  bool is_test = false;
};

struct LockResult {
  // If set, nothing has changed.
  std::optional<FileLock> conflicting_lock;
  // Locks expire with this session, once the masters have not heard from the client for
  // session.timeout. See FileReference::lock_session_id.
  uint64_t session_id = 0;
  // Whether this client had any lock on the file before the call, and has one after it. A client
  // without write access loses its locks to a writer that they have blocked for its timeout.
  bool had_locks = false;
  bool has_locks = false;
};

struct FileInfoOptions {
  // Costs the master time in proportion to the number of extents.
  bool include_verification_time = false;
  // Fails with PermissionDenied unless the key may change the file.
  bool requires_write_access = false;
};

// How a new file gets its name. The file appears atomically, with all of its content.
struct PublishOptions {
  std::string path;
  // Moves an existing file to the trash. Otherwise an existing path is AlreadyExists.
  bool overwrite = false;
  bool create_parents = false;
  // If set, `path` must name this file, or for zero nothing, at the time of publication.
  std::optional<uint64_t> expected_file_id;
  // If set, the file at `path` must have this FileInfo::version at the time of publication.
  std::optional<uint64_t> expected_version;
  Attributes attributes;
  // Defaults to the time of publication.
  std::optional<int64_t> modification_time_unix_ns;
  // For the S3 gateway: the namespace version at which a recent lookup found `path` absent. Fails
  // with ErrorReason::kFileChanged if it may have been created and removed since.
  std::optional<uint64_t> absent_since_version;
  // Only a removal that the masters still know fails `absent_since_version`, so it may be old.
  bool ignores_evicted_removals = false;
};

// Makes ListDirectory() descend, so that one page is one state of the whole tree. Names and sort
// keys are then relative paths, and ListOptions::prefix must not contain "/".
struct TreeListOptions {
  // Of the keys that agree up to the first `delimiter` after the prefix, only the first is listed,
  // and only if that common start is above ListOptions::start_after.
  std::string delimiter;
  // Otherwise a directory is listed only if it is empty or has this attribute.
  std::string marker_attribute;
};

// Entries are in byte order of their sort key: the name, plus "/" for a directory.
struct ListOptions {
  // Only sort keys above `start_after` that begin with `prefix` are returned.
  std::string start_after;
  std::string prefix;
  // Zero and values above 1000 mean 1000.
  uint32_t limit = 0;
  // Ignored for "/".
  std::optional<TreeListOptions> tree;
};

struct ListPage {
  std::vector<FileInfo> entries;
  // If the listing continues, the ListOptions::start_after of the next page.
  std::optional<std::string> next_start_after;
  // The listed directory, if ListOptions::tree was applied.
  std::optional<FileInfo> tree_root;
};

struct CreateDirectoryOptions {
  // Also accepts an existing directory.
  bool create_parents = false;
  // Like PublishOptions::absent_since_version, but the directory may exist, and a change of its
  // attributes also fails the call.
  std::optional<uint64_t> unchanged_since_version;
  // Set in the same step, also on an existing directory. Ignored below feature level 3.
  Attributes attributes;
  // If neither is empty, `attributes` replace all attributes whose keys have this prefix.
  std::string replaced_attribute_prefix;
};

struct RenameOptions {
  // Moves an existing file, or an empty directory, at the destination to the trash.
  bool overwrite = false;
  // Ignored by a leader before release 0.3.0. Fails with ErrorReason::kFileChanged unless the
  // destination has this id.
  std::optional<uint64_t> expected_destination_id;
  // Like RemoveOptions::expected_version.
  std::optional<uint64_t> expected_destination_version;
};

enum class EntryKind { kAny, kFile, kDirectory };

struct RemoveOptions {
  bool recursive = false;
  // Bypasses the trash.
  bool purge = false;
  EntryKind expected_kind = EntryKind::kAny;
  // Fails with ErrorReason::kFileChanged if the entry has an attribute.
  bool expects_no_attributes = false;
  // The next two are ignored by a leader before release 0.3.0. Fails with ErrorReason::kFileChanged
  // if the entry has another id. Below feature level 3, the parents are purged some seconds later.
  std::optional<uint64_t> expected_file_id;
  // Also purges the parents that become empty and have no attributes, except the top-level one.
  bool removes_empty_parents = false;
  // As in CreateDirectoryOptions.
  std::optional<uint64_t> unchanged_since_version;
  // Fails with ErrorReason::kFileChanged if the file has another FileInfo::version. Below feature
  // level 5, that check is a separate step directly before the removal.
  std::optional<uint64_t> expected_version;
};

struct UndeleteOptions {
  // Zero selects the newest entry that was deleted at the path.
  uint64_t trash_id = 0;
  // Defaults to the original path. Missing parents are created, and nothing is replaced.
  std::string destination;
};

struct UndeleteTreeOptions {
  // Entries that were deleted before this time are ignored.
  int64_t deleted_after_unix_ms = 0;
  // Replaces the path of the tree. Defaults to the original path.
  std::string destination;
  // Restores the tree as it was at that time instead, and moves later versions of its files to the
  // trash. docs/security.md has the rules.
  bool selects_oldest = false;
};

// A trash entry with files that was not restored, because an existing or later entry has its path.
struct UndeleteConflict {
  uint64_t trash_id = 0;
  // The path at the time of deletion.
  std::string path;
};

struct UndeleteTreeResult {
  // The number of trash entries. A directory that was deleted with its content counts as one.
  uint64_t restored_count = 0;
  std::vector<UndeleteConflict> conflicts;
  // With `selects_oldest`, the other versions that it has moved to the trash or left there. For a
  // file below a deleted directory, `trash_id` is that of the directory.
  std::vector<UndeleteConflict> superseded_files;
};

struct TrashEntry {
  uint64_t trash_id = 0;
  std::string path;
  int64_t deletion_time_unix_ms = 0;
  FileInfo file;
};

struct TrashPage {
  std::vector<TrashEntry> entries;
  // Set if the listing continues.
  std::optional<std::string> next_page_token;
};

struct FileUpdate {
  Attributes set_attributes;
  std::vector<std::string> removed_attribute_keys;
  std::optional<int64_t> modification_time_unix_ns;
  // Nobody can change or delete the file before this time, which can only be extended.
  std::optional<int64_t> retain_until_unix_ms;
  // As in CreateDirectoryOptions. Ignored for a file.
  std::optional<uint64_t> unchanged_since_version;
};

// Changes that take effect only together with the size. Below feature level 4 they give
// FailedPrecondition, and a leader of release 0.3.0 ignores them.
struct TruncateOptions {
  Attributes set_attributes;
  std::optional<int64_t> modification_time_unix_ns;
};

struct ConcatenationSource {
  FileReference file;
  FileRange range;
  std::optional<uint64_t> expected_version;
};

struct StagingOptions {
  // The intended name. Access, an existing file and quota are checked early against it.
  PublishOptions target;
  // Without a key, the file is discarded when this client ends. With one, which is unique within
  // the team, it stays until it has been idle for the staging lifetime of the cluster.
  std::string key;
  Attributes attributes;
  // The next three are ignored below feature level 3. A part of another file does not count against
  // the quota of files.
  bool is_part = false;
  // Staging files that this one will replace. From now on their bytes are charged as trash.
  std::vector<uint64_t> replaced_file_ids;
  // The part repeats an earlier one, which keeps its quota. This one is charged as trash until it
  // is the required file of a discard that frees quota, which fails if its growth does not fit.
  bool is_duplicate = false;
};

struct UploadEntry {
  // For an upload that began at feature level 1, only the directory of the team.
  std::string target_path;
  // The staging file.
  FileInfo file;
};

struct UploadPage {
  std::vector<UploadEntry> entries;
  // If the listing continues, the `start_after` of the next page.
  std::optional<uint64_t> next_start_after;
};

struct FileChecksum {
  // The standard CRC32C (Castagnoli) of the requested range of `file`.
  uint32_t crc32c = 0;
  FileInfo file;
};

struct ReplicaInfo {
  uint64_t disk_id = 0;
  std::string server_name;
  std::string address;
  std::string rack;
  std::string disk_path;
  // "good", "damaged", "missing", "suspect", "unhealthy", "dead" or "disk_failed".
  std::string state;
};

struct ExtentInfo {
  uint64_t file_offset = 0;
  uint64_t length = 0;
  // Zero for a hole, which reads as zeros and has no replicas.
  uint64_t chunk_id = 0;
  uint64_t chunk_offset = 0;
  std::vector<ReplicaInfo> replicas;
};

struct FileLayout {
  FileInfo file;
  std::vector<ExtentInfo> extents;
};

struct CheckOptions {
  // Makes every replica read and verify its data now. Otherwise the masters' knowledge is reported.
  bool verify_data = false;
};

struct ReplicaProblem {
  // In file offsets.
  FileRange range;
  uint64_t chunk_id = 0;
  ReplicaInfo replica;
  std::string description;
  // The server is dead or did not answer, so the replica may be intact.
  bool is_unreachable = false;
};

struct FileCheck {
  FileInfo file;
  std::vector<ReplicaProblem> problems;
  // Ranges whose good replicas are in one or two racks.
  std::vector<FileRange> under_replicated_ranges;
  // Ranges without a good replica that parity can rebuild.
  std::vector<FileRange> recoverable_ranges;
  // The other ranges without one: those that an unreachable server may restore, and the rest.
  std::vector<FileRange> unavailable_ranges;
  std::vector<FileRange> lost_ranges;
  // The stored bytes of `file` that only their replicas protect.
  uint64_t bytes_without_parity = 0;
};

// In file bytes, which is a third of the raw space.
struct Capacity {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  // Both are zero without a quota of files.
  uint64_t max_files = 0;
  uint64_t available_files = 0;
};

enum class AccessLevel { kNone, kRead, kWrite };

struct AccessKey {
  uint32_t team_id = 0;
  uint64_t key_id = 0;
  std::string access_key;
  std::string secret_key;
};

// A key with `forbids_purge`, `path` or `lifetime` cannot manage keys or grants. docs/security.md
// describes them.
struct KeyOptions {
  bool is_read_only = false;
  // What the key deletes or changes stays in the trash for the whole lifetime of that.
  bool forbids_purge = false;
  // If not empty, the key has access only at and below this absolute path.
  std::string path;
  // If positive, the key is revoked after this time.
  std::chrono::milliseconds lifetime{0};
  std::string label;
};

struct KeyInfo {
  uint64_t key_id = 0;
  // Without the lifetime.
  KeyOptions options;
  // Zero if the key does not expire.
  int64_t expiry_time_unix_ms = 0;
};

struct SnapshotOptions {
  // If positive, nobody can change the snapshot for this long, and only the administrator can
  // remove it. Needs feature level 4.
  std::chrono::milliseconds read_only_duration{0};
};

// An unset limit is left unchanged. Zero means unlimited.
struct QuotaUpdate {
  std::optional<uint64_t> max_bytes;
  std::optional<uint64_t> max_files;
};

struct TeamInfo {
  std::string name;
  uint32_t team_id = 0;
  uint64_t max_bytes = 0;
  uint64_t max_files = 0;
  uint64_t used_bytes = 0;
  uint64_t used_files = 0;
  // Not part of `used_bytes` and `used_files`. Use and trash together may reach twice the quota.
  uint64_t trash_bytes = 0;
  uint64_t trash_files = 0;
  // Overwritten or deleted bytes that compaction has not freed yet.
  uint64_t unreferenced_bytes = 0;
  // By the name of the grantee.
  std::map<std::string, AccessLevel> grants;
  std::vector<uint64_t> key_ids;
  // A subset of `key_ids`.
  std::vector<uint64_t> read_only_key_ids;
  // One for each of `key_ids`.
  std::vector<KeyInfo> keys;
  // The chunks with one copy that the team has written, including those of its trash.
  uint64_t cold_bytes = 0;
};

}  // namespace rackfs
