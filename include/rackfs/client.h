#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "rackfs/buffer.h"
#include "rackfs/client_config.h"
#include "rackfs/errors.h"
#include "rackfs/file_reader.h"
#include "rackfs/file_writer.h"
#include "rackfs/future.h"
#include "rackfs/read_delegation.h"
#include "rackfs/transfer.h"
#include "rackfs/types.h"

namespace rackfs {

// A connection to one cluster with one access key. Each method starts an operation and returns its
// Future. Operations retry by themselves until ClientConfig::timeout passes without progress.
//
// Namespace operations are linearizable and applied exactly once. After an error for which
// IsRetryable() is true the operation had no effect; after ErrorReason::kOutcomeUnknown, it may
// have been or may yet be applied.
//
// Thread ownership: thread-safe. It runs one main event loop, and buffers a bounded amount of
// data however many streams are open. In the child of a fork(), an inherited Client and its
// readers, writers and futures fail with FailedPrecondition, and may be destroyed.
class Client {
 public:
  // Validates `config`. The first operation connects.
  static absl::StatusOr<std::unique_ptr<Client>> Create(ClientConfig config);

  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // Ends pending operations with Cancelled, and waits up to a second for the session to close.
  ~Client();

  // Namespace.

  Future<absl::StatusOr<FileInfo>> GetFileInfo(FileReference file, FileInfoOptions options = {});
  Future<absl::StatusOr<ListPage>> ListDirectory(FileReference directory, ListOptions options = {});
  Future<absl::StatusOr<FileInfo>> CreateDirectory(std::string path,
                                                   CreateDirectoryOptions options = {});
  // Returns the file at `path`, which is created empty if it is missing.
  Future<absl::StatusOr<FileInfo>> OpenOrCreateFile(std::string path);
  Future<absl::Status> Rename(std::string source, std::string destination,
                              RenameOptions options = {});
  // Moves a file or directory to the trash.
  Future<absl::Status> Remove(std::string path, RemoveOptions options = {});
  Future<absl::StatusOr<FileInfo>> UpdateFile(FileReference file, FileUpdate update);
  // Shrinks a file, or extends it with a hole.
  Future<absl::StatusOr<FileInfo>> Truncate(FileReference file, uint64_t size,
                                            TruncateOptions options = {});
  // Copies a file or directory tree as of one instant, without copying data.
  Future<absl::StatusOr<FileInfo>> CreateSnapshot(std::string source, std::string destination,
                                                  SnapshotOptions options = {});
  // Sets the rule of a directory, or with nullopt removes it. The conversion runs in the
  // background. Returns FailedPrecondition if the cluster is too small for the cold class.
  Future<absl::Status> SetStorageClass(std::string path, std::optional<StorageRule> rule);
  // Returns the rule that applies to a file or directory.
  Future<absl::StatusOr<StorageInfo>> GetStorageClass(std::string path,
                                                      StorageInfoOptions options = {});
  // Builds a file from at most 10,000 ranges without copying data, and discards the staging files
  // `discarded_file_ids` in the same step. Returns DataLoss if a source has a lost range. If it
  // needs several steps (docs/limits.md), a range that changes between them gives
  // ErrorReason::kFileChanged, and a feature level below 3 gives InvalidArgument.
  Future<absl::StatusOr<FileInfo>> Concatenate(std::vector<ConcatenationSource> sources,
                                               PublishOptions target,
                                               std::vector<uint64_t> discarded_file_ids = {});
  // Returns the space of the cluster. With `file`, it is limited by the quota that applies there,
  // which for "/" is that of the caller.
  Future<absl::StatusOr<Capacity>> GetCapacity(std::optional<FileReference> file = {});

  // Trash. `path` selects the entries that were deleted at or below it.

  Future<absl::StatusOr<TrashPage>> ListTrash(std::string path, std::string page_token = {});
  Future<absl::StatusOr<FileInfo>> Undelete(std::string path, UndeleteOptions options = {});
  // Restores the newest entry of each path, such as those of a tree that a mount or S3 has removed
  // one by one. It replaces nothing. It is not atomic, and a repetition continues after an error.
  // Returns NotFound if no entry is selected. Memory grows with the number of selected paths.
  Future<absl::StatusOr<UndeleteTreeResult>> UndeleteTree(std::string path,
                                                          UndeleteTreeOptions options = {});
  // Returns the number of entries that were permanently removed.
  Future<absl::StatusOr<uint64_t>> PurgeTrash(std::string path);

  // Reading. Each read sees every write that was acknowledged before the call.

  // Returns the whole range in one buffer. Returns InvalidArgument if that exceeds 1 GiB.
  Future<absl::StatusOr<Buffer>> ReadFile(FileReference file, FileRange range = {});
  Future<absl::StatusOr<FileReader>> OpenReader(FileReference file);
  Future<absl::StatusOr<ReadStream>> OpenReadStream(FileReference file, FileRange range = {});

  // Coordination between clients.

  // `on_recall` runs on a thread of the client, possibly before the result is ready or after its
  // destruction. It must not block, and must lead to ConfirmVersion() with the latest version.
  Future<absl::StatusOr<std::shared_ptr<ReadDelegation>>> AcquireDelegation(
      uint64_t file_id, std::function<void()> on_recall);
  // Lists the directories that other clients renamed or removed below `directory_id`.
  Future<absl::StatusOr<DirectoryChanges>> ListDirectoryChanges(uint64_t directory_id,
                                                                uint64_t after_version);
  // Returns the entries from the root to `file_id`, both included, or NotFound for the trash.
  Future<absl::StatusOr<ListPage>> ListPathEntries(uint64_t file_id);
  // Replaces the locks of `lock.owner` in the range of `lock`. Does not wait for a conflict to end.
  Future<absl::StatusOr<LockResult>> SetLock(FileReference file, FileLock lock,
                                             LockOptions options = {});

  // Writing. A result of OK is the acknowledgement. `data` must not be modified afterwards.

  // Returns the writer of a new file, which Close() publishes.
  FileWriter CreateFile(PublishOptions target);
  // Creates a file with the content `data`.
  Future<absl::StatusOr<FileInfo>> WriteFile(PublishOptions target, Buffer data);
  // Returns a writer that appends to `file`. Its first commit or flush creates a missing path. It
  // fails with ErrorReason::kFileChanged if another writer creates or changes the file.
  Future<absl::StatusOr<FileWriter>> OpenAppender(FileReference file);
  // Returns a writer that replaces the bytes of an existing or staging file from `offset` on, in
  // several steps that are each atomic.
  FileWriter OpenWriterAt(FileReference file, uint64_t offset, WriteAtOptions options = {});
  // Appends `record` (1 byte to 64 MiB) atomically and exactly once, and returns its offset. Any
  // number of clients may append to one existing file concurrently.
  Future<absl::StatusOr<uint64_t>> AppendRecord(FileReference file, Buffer record);
  // Atomically replaces the range at `offset` with `data` (at most 64 MiB). A gap after the end of
  // the file becomes a hole.
  Future<absl::StatusOr<FileInfo>> WriteAt(FileReference file, uint64_t offset, Buffer data);

  // Local files. Each transfer runs on threads of its own. None leaves a partial file under the
  // final name. A descriptor may be a pipe, and stays open.

  // Fails with ErrorReason::kFileChanged if a regular source file changes during the upload. The
  // modification time defaults to that of a regular source file. With `overwrite`, any source
  // has the same error if `target.path` names another file at the end than at the start.
  //
  // Success advances the position of a descriptor. No error is retryable once a pipe was read.
  Future<absl::StatusOr<FileInfo>> UploadFile(std::string local_path, PublishOptions target,
                                              TransferOptions options = {});
  Future<absl::StatusOr<FileInfo>> UploadFile(int descriptor, PublishOptions target,
                                              TransferOptions options = {});
  // Writes everything that `descriptor` supplies to `writer`, and closes `writer`.
  Future<absl::StatusOr<FileInfo>> UploadFile(int descriptor, FileWriter writer,
                                              TransferOptions options = {});
  // Syncs the local file, sets its modification time and renames it to `local_path`.
  Future<absl::StatusOr<FileInfo>> DownloadFile(FileReference file, std::string local_path,
                                                DownloadOptions options = {});
  // Writes the range in order. After an error, a correct prefix has been written.
  Future<absl::StatusOr<FileInfo>> DownloadFile(FileReference file, int descriptor,
                                                FileRange range = {}, TransferOptions options = {});

  // Staging files are hidden files that are named by id. They hold the parts of an upload.

  // If `options.key` exists, returns that file with its content and attributes. From feature level
  // 2 it gets a new id then, and again when it is published, so earlier writers fail with NotFound.
  // From level 3, `options.is_part` leaves a file with attributes unchanged.
  Future<absl::StatusOr<FileInfo>> CreateStagingFile(StagingOptions options);
  // Lists the team's staging files that have a key, in key order.
  Future<absl::StatusOr<ListPage>> ListStagingFiles(ListOptions options = {});
  // Lists all staging files that the team has created or is charged for, or for the administrator
  // those of all teams.
  Future<absl::StatusOr<UploadPage>> ListUploads(uint64_t start_after = 0);
  // Like Concatenate(), but replaces the content of the staging file `file_id`.
  Future<absl::StatusOr<FileInfo>> ConcatenateIntoStagingFile(
      std::vector<ConcatenationSource> sources, uint64_t file_id,
      std::vector<uint64_t> discarded_file_ids = {});
  // Refused unless the staging file has `expected_size`, no holes and no lost range. If it has
  // been written other than in order, the published file has a new id.
  Future<absl::StatusOr<FileInfo>> PublishStagingFile(uint64_t file_id, uint64_t expected_size,
                                                      PublishOptions target);
  // Ignores missing files. From feature level 3 on, fails with NotFound if `required_file_id` is
  // neither zero nor a staging file.
  Future<absl::Status> DiscardStagingFiles(std::vector<uint64_t> file_ids,
                                           uint64_t required_file_id = 0);

  // Inspection.

  // Computes the CRC32C from committed and stored checksums, and transfers only the ranges that
  // have no good replica. Returns DataLoss if one of those cannot be read.
  Future<absl::StatusOr<FileChecksum>> ComputeChecksum(FileReference file, FileRange range = {});
  Future<absl::StatusOr<FileLayout>> LocateFile(FileReference file, FileRange range = {});
  // If the file is rewritten meanwhile, the rest of it is checked in the new version.
  Future<absl::StatusOr<FileCheck>> CheckFile(FileReference file, CheckOptions options = {});

  // Teams. CreateTeam(), RemoveTeam(), SetQuota() and GetAccessKey() need the administrator's key;
  // the others also accept a key of `team`.

  // Creates the team, its directory /`name` and its first access key.
  Future<absl::StatusOr<AccessKey>> CreateTeam(std::string name);
  // Removes a team that has no files, trash or uploads.
  Future<absl::Status> RemoveTeam(std::string name);
  // Returns the teams that the caller may administer in name order, or only `team`.
  Future<absl::StatusOr<std::vector<TeamInfo>>> ListTeams(std::string team = {});
  Future<absl::Status> SetQuota(std::string team, QuotaUpdate quota);
  // Gives the team `grantee` access to the directory of `team`.
  Future<absl::Status> SetGrant(std::string team, std::string grantee, AccessLevel level);
  Future<absl::StatusOr<AccessKey>> CreateAccessKey(std::string team);
  // Needs feature level 4.
  Future<absl::StatusOr<AccessKey>> CreateKeyWithOptions(std::string team, KeyOptions options);
  // The key can read what the team can, and hold shared locks.
  Future<absl::StatusOr<AccessKey>> CreateReadOnlyKey(std::string team);
  Future<absl::Status> RevokeAccessKey(std::string team, uint64_t key_id);
  // Returns the secret of a valid access key, for gateways that check signatures.
  Future<absl::StatusOr<AccessKey>> GetAccessKey(std::string access_key);

 private:
  friend class ClientLoop;
  Client(std::shared_ptr<ClientLoop> loop, bool owns_loop)
      : loop_(std::move(loop)), owns_loop_(owns_loop) {}

  std::shared_ptr<ClientLoop> loop_;
  bool owns_loop_;
};

}  // namespace rackfs
