#pragma once

#include <cstdint>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "rackfs/client.h"

namespace rackfs {

// What a tree transfer does with one path of its destination.
enum class TreeAction : uint8_t {
  kCreate,
  kReplace,
  // Reads both files, whose content decides between no change and kReplace or kRefuse.
  kCompare,
  kSetMode,
  kDelete,
  // See TreeTransferOptions::update.
  kKeepNewer,
  // Reports an error, because the entry cannot be copied or the destination cannot be replaced.
  kRefuse,
};

// Each function may be empty. Paths are relative to the two directories of the transfer.
struct TreeTransferOptions {
  // Replaces the files that differ. Without this or `update`, such a file is an error. Only the
  // versions that the destination had at the start are replaced or deleted. Without this, neither
  // is a local file that is open for writing.
  bool overwrite = false;
  // Reads no file whose size and modification time are equal on both sides, and replaces the
  // others. A file with a later time at the destination is kept unless `overwrite` is set.
  bool update = false;
  // Deletes the entries that only the destination had at the start, once everything else has
  // succeeded. An entry that blocks one of another type is deleted first. Stored entries go to the
  // trash; local ones are lost. An empty source is refused if anything would be deleted.
  bool delete_extraneous = false;
  // Shell patterns for the entries that are neither copied nor deleted. A pattern matches the last
  // components of a path, or with a leading "/" all of them. With a trailing "/", it matches only
  // directories.
  std::vector<std::string> excluded_patterns;
  // Changes nothing, and passes the planned actions to `report_action`.
  bool is_dry_run = false;
  // For an upload, creates the missing parents of the destination. A download always does.
  bool create_parents = false;
  // An upload stores the file that a symbolic link names, instead of the link.
  bool dereference = false;
  // An upload stores this digest with each file. A stored file without it counts as different.
  std::optional<DigestAlgorithm> digest_algorithm;
  // The number of large files that are copied at once, from 1 to 64.
  size_t job_count = 8;
  std::stop_token stop_token;

  // The path of a directory ends in "/", and that of the root is "./".
  std::function<void(TreeAction action, const std::string& path)> report_action;
  // Called once, before the first file is copied.
  std::function<void(uint64_t total_bytes)> report_total_bytes;
  // Called concurrently, once for each file. `stop_token` and `digest_algorithm` replace those in
  // the result.
  std::function<TransferOptions()> make_file_options;
  // Receives the error of one entry, which does not stop the others. One call at a time.
  std::function<void(const absl::Status&)> report_error;
};

// The numbers of uploaded entries that have a local property which an upload does not store.
struct DroppedProperties {
  uint64_t hard_link_count = 0;
  uint64_t extended_attribute_count = 0;
  uint64_t acl_count = 0;
};

// A file that TreeTransferOptions::update has not replaced, because the destination is newer.
struct KeptFile {
  std::string path;
  uint64_t source_size = 0;
  uint64_t destination_size = 0;
};

struct TreeTransferResult {
  absl::Status status;
  // If set, the destination may have changed even if `status` is retryable.
  bool has_started = false;
  uint64_t kept_newer_count = 0;
  DroppedProperties dropped;
  std::vector<KeptFile> kept_files;
};

// Copy the content of one directory into the other, which is created if it is missing. Modes,
// modification times and symbolic links are preserved. The calls block, and repeating one completes
// an interrupted copy. From then on, `client` waits under overload instead of refusing early.
TreeTransferResult UploadTree(Client& client, const std::string& local_directory,
                              const std::string& stored_directory,
                              const TreeTransferOptions& options = {});
TreeTransferResult DownloadTree(Client& client, const std::string& stored_directory,
                                const std::string& local_directory,
                                const TreeTransferOptions& options = {});

}  // namespace rackfs
