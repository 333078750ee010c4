#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <tuple>
#include <vector>

#include <absl/status/statusor.h>

#include "client/file_gaps.h"
#include "client/write/write_tuning.h"
#include "proto/administration.pb.h"
#include "proto/master.pb.h"
#include "rackfs/buffer.h"
#include "rackfs/client_config.h"
#include "rackfs/read_delegation.h"
#include "rackfs/types.h"
#include "runtime/runtime.h"

namespace rackfs {

struct StripeChecks;

struct ClientContext;
class DelegationHolder;
class FetchWorkers;
class RecordAppender;
class SmallFileWriter;

// The coroutine counterparts of FileReader, ReadStream and FileWriter.
//
// Lifetime: each must outlive its pending calls, and be destroyed before its ClientCore.

class RangeReader {
 public:
  virtual ~RangeReader() = default;
  virtual const FileInfo& GetFileInfo() const = 0;
  virtual Task<absl::StatusOr<Buffer>> Read(uint64_t offset, uint64_t length,
                                            std::optional<ContentState> current_state) = 0;
  Task<absl::StatusOr<Buffer>> Read(uint64_t offset, uint64_t length) {
    return Read(offset, length, std::nullopt);
  }
};

class StreamReader {
 public:
  virtual ~StreamReader() = default;
  virtual const FileInfo& GetFileInfo() const = 0;
  virtual Task<absl::StatusOr<Buffer>> ReadNext() = 0;
};

class StreamWriter {
 public:
  virtual ~StreamWriter() = default;
  virtual Task<absl::Status> Write(Buffer data) = 0;
  virtual Task<absl::StatusOr<FileInfo>> Flush() = 0;
  virtual Task<absl::StatusOr<FileInfo>> Close(Attributes attributes) = 0;
  virtual Task<absl::StatusOr<FileInfo>> PublishFile(PublishOptions target) = 0;
  // Ends the pending and all later calls with `error`, without waiting for its turn. Only a
  // mutation that has already been submitted can still take effect.
  virtual void Fail(const absl::Status& error) = 0;
};

// The client as coroutines on any Runtime. include/rackfs/client.h documents the operations.
// An operation with a `stop_token` submits no publication after a stop request, provided that its
// data has at most kMaxSmallFileBytes.
//
// Thread ownership: belongs to `runtime`, but any thread may create (not start) a method's Task.
// Lifetime: must outlive Runtime::Shutdown().
class ClientCore {
 public:
  // `config` must have at least one master. Without `fetch_workers`, which must outlive the core,
  // all work runs on `runtime`.
  // Delegations expire by `get_boot_time`, which defaults to the time of `runtime`.
  ClientCore(Runtime& runtime, ClientConfig config, FetchWorkers* fetch_workers = nullptr,
             WriteTuning write_tuning = {}, std::function<TimePoint()> get_boot_time = nullptr);
  ~ClientCore();

  Runtime& GetRuntime() const;

  // Closes the session, waiting one second at most. Later mutations fail with Cancelled.
  Task<absl::Status> Close();

  Task<absl::StatusOr<FileInfo>> GetFileInfo(FileReference file, FileInfoOptions options = {});
  Task<absl::StatusOr<ListPage>> ListDirectory(FileReference directory, ListOptions options = {});
  Task<absl::StatusOr<FileInfo>> CreateDirectory(std::string path,
                                                 CreateDirectoryOptions options = {});
  Task<absl::StatusOr<FileInfo>> OpenOrCreateFile(std::string path);
  Task<absl::Status> Rename(std::string source, std::string destination,
                            RenameOptions options = {});
  Task<absl::Status> Remove(std::string path, RemoveOptions options = {});
  Task<absl::StatusOr<FileInfo>> UpdateFile(FileReference file, FileUpdate update);
  Task<absl::StatusOr<FileInfo>> Truncate(FileReference file, uint64_t size,
                                          TruncateOptions options = {});
  Task<absl::StatusOr<FileInfo>> CreateSnapshot(std::string source, std::string destination,
                                                SnapshotOptions options = {});
  Task<absl::Status> SetStorageClass(std::string path, std::optional<StorageRule> rule);
  Task<absl::StatusOr<StorageInfo>> GetStorageClass(std::string path,
                                                    StorageInfoOptions options = {});
  Task<absl::StatusOr<FileInfo>> Concatenate(std::vector<ConcatenationSource> sources,
                                             PublishOptions target,
                                             std::vector<uint64_t> discarded_file_ids = {},
                                             std::stop_token stop_token = {});
  Task<absl::StatusOr<Capacity>> GetCapacity(std::optional<FileReference> file);

  Task<absl::StatusOr<TrashPage>> ListTrash(std::string path, std::string page_token = {});
  Task<absl::StatusOr<FileInfo>> Undelete(std::string path, UndeleteOptions options = {});
  Task<absl::StatusOr<uint64_t>> PurgeTrash(std::string path);

  Task<absl::StatusOr<Buffer>> ReadFile(FileReference file, FileRange range = {});
  Task<absl::StatusOr<std::shared_ptr<RangeReader>>> OpenReader(FileReference file);
  Task<absl::StatusOr<std::shared_ptr<StreamReader>>> OpenReadStream(FileReference file,
                                                                     FileRange range = {});
  // Like OpenReadStream(), but a short range is refused if its disks are overloaded.
  Task<absl::StatusOr<std::shared_ptr<StreamReader>>> OpenRefusableStream(FileReference file,
                                                                          FileRange range);

  Task<absl::StatusOr<std::shared_ptr<ReadDelegation>>> AcquireDelegation(
      uint64_t file_id, std::function<void()> on_recall);
  Task<absl::StatusOr<DirectoryChanges>> ListDirectoryChanges(uint64_t directory_id,
                                                              uint64_t after_version);
  Task<absl::StatusOr<ListPage>> ListPathEntries(uint64_t file_id);
  Task<absl::StatusOr<LockResult>> SetLock(FileReference file, FileLock lock,
                                           LockOptions options = {});

  // CreateFile() and OpenWriterAt() may be called on any thread.
  std::shared_ptr<StreamWriter> CreateFile(PublishOptions target);
  // Like OpenWriterAt(), but keeps to one chain, so that the extents are as long as the chunks.
  std::shared_ptr<StreamWriter> OpenSegmentWriter(FileId file_id, uint64_t offset);
  // Waits for `delay`, and returns how many segment writers an upload with `open_count` should
  // have.
  Task<absl::StatusOr<size_t>> GetSegmentWriterLimit(size_t open_count, Duration delay);
  std::shared_ptr<StreamWriter> OpenWriterAt(FileReference file, uint64_t offset,
                                             WriteAtOptions options = {});
  Task<absl::StatusOr<FileInfo>> WriteFile(PublishOptions target, Buffer data,
                                           std::stop_token stop_token = {});
  Task<absl::StatusOr<std::shared_ptr<StreamWriter>>> OpenAppender(FileReference file);
  Task<absl::StatusOr<uint64_t>> AppendRecord(FileReference file, Buffer record);
  Task<absl::StatusOr<FileInfo>> WriteAt(FileReference file, uint64_t offset, Buffer data);

  Task<absl::StatusOr<FileInfo>> CreateStagingFile(StagingOptions options);
  Task<absl::StatusOr<ListPage>> ListStagingFiles(ListOptions options = {});
  Task<absl::StatusOr<UploadPage>> ListUploads(uint64_t start_after = 0);
  Task<absl::StatusOr<FileInfo>> ConcatenateIntoStagingFile(
      std::vector<ConcatenationSource> sources, uint64_t file_id,
      std::vector<uint64_t> discarded_file_ids = {});
  Task<absl::StatusOr<FileInfo>> PublishStagingFile(uint64_t file_id, uint64_t expected_size,
                                                    PublishOptions target);
  Task<absl::Status> DiscardStagingFiles(std::vector<uint64_t> file_ids,
                                         uint64_t required_file_id = 0);

  Task<absl::StatusOr<FileChecksum>> ComputeChecksum(FileReference file, FileRange range = {});
  Task<absl::StatusOr<FileGaps>> FindFileGaps(uint64_t file_id);
  Task<absl::StatusOr<FileLayout>> LocateFile(FileReference file, FileRange range = {});
  Task<absl::StatusOr<FileCheck>> CheckFile(FileReference file, CheckOptions options = {});
  // See administration.h.
  Task<absl::Status> FillFileCheck(FileReference file, CheckOptions options, FileCheck& check,
                                   StripeChecks* stripe_checks = nullptr);

  Task<absl::StatusOr<AccessKey>> CreateTeam(std::string name);
  Task<absl::Status> RemoveTeam(std::string name);
  Task<absl::StatusOr<std::vector<TeamInfo>>> ListTeams(std::string team = {});
  Task<absl::Status> SetQuota(std::string team, QuotaUpdate quota);
  Task<absl::Status> SetGrant(std::string team, std::string grantee, AccessLevel level);
  Task<absl::StatusOr<AccessKey>> CreateAccessKey(std::string team);
  Task<absl::StatusOr<AccessKey>> CreateKeyWithOptions(std::string team, KeyOptions options);
  Task<absl::StatusOr<AccessKey>> CreateReadOnlyKey(std::string team);
  Task<absl::Status> RevokeAccessKey(std::string team, uint64_t key_id);
  Task<absl::StatusOr<AccessKey>> GetAccessKey(std::string access_key);

  // May be called on any thread.
  std::vector<std::string> GetMasterAddresses() const;
  Task<absl::StatusOr<proto::ClusterStatus>> GetClusterStatus(
      proto::GetClusterStatusRequest request);
  Task<absl::StatusOr<proto::MovedFiles>> ListMovedFiles(proto::ListMovedFiles listing);
  Task<absl::StatusOr<proto::DrainResponse>> DrainTarget(proto::DrainRequest request);
  Task<absl::StatusOr<proto::AdministrationResponse>> AdministerCluster(
      proto::AdministrationRequest request);

  // For the requests that have no method of their own.
  Task<absl::StatusOr<proto::QueryResponse>> SendQuery(proto::QueryRequest request);
  Task<absl::StatusOr<proto::MutationResponse>> ApplyMutation(proto::MutationRequest request);
  // Like WriteAt() at offset zero, but batched as WriteFile() is. `data` has 1 to
  // kMaxSmallFileBytes bytes.
  Task<absl::StatusOr<FileInfo>> WriteSmallStagingFile(uint64_t file_id, Buffer data);
  // See ClientSession.
  Task<absl::Status> SetMirrorRun(proto::MirrorRun run);

  // Makes operations wait instead of failing early with kOverloaded. For a caller that bounds its
  // own concurrency and cannot pass a retryable error on.
  Task<absl::Status> DisableEarlyRefusals();

  // These two may be called on any thread. MasterClient describes the count.
  uint64_t GetRollbackCount() const;
  Duration GetTimeout() const;

 private:
  // An exclusive lock that the caller keeps asking for.
  struct RefusedLock {
    // The latest request.
    FileLock lock;
    // From then on, it revokes the locks of readers.
    TimePoint revocation_time;
    TimePoint refusal_time;
    uint64_t conflicting_owner = 0;
    uint64_t conflicting_first_byte = 0;
    // Nonzero if only sessions with write access caused the last refusal.
    uint64_t writer_session_id = 0;

    // True if `request`, which has the same key, contains the range of `lock`, or has its owner and
    // still overlaps the conflicting lock.
    bool IsRetriedBy(const FileLock& request) const;
  };

  // Omits the owner and the last byte, which can change between the attempts of one wait.
  using LockKey = std::tuple<std::string, uint64_t, uint64_t, bool, LockMode>;
  static LockKey MakeLockKey(const FileReference& file, const FileLock& lock);

  // Returns true if `lock` has been blocked by sessions without write access for the timeout.
  bool RecordRefusal(const FileReference& file, const FileLock& lock,
                     const proto::MutationResponse& refusal);

  // Precedes a copy. Reads the ranges that have no good replica, and returns the error if that
  // fails.
  Task<absl::Status> CheckSourcesAreReadable(std::vector<ConcatenationSource> sources);
  // Precedes a mutation that uses both kinds of files. Returns the rollback count of the history in
  // which their data exists.
  Task<absl::StatusOr<uint64_t>> CheckDataIsPresent(std::vector<uint64_t> staging_ids,
                                                    std::vector<ConcatenationSource> sources);

  std::unique_ptr<ClientContext> context_;
  std::unique_ptr<RecordAppender> record_appender_;
  std::unique_ptr<SmallFileWriter> small_file_writer_;
  std::unique_ptr<DelegationHolder> delegation_holder_;
  std::multimap<LockKey, RefusedLock> refused_locks_;
};

}  // namespace rackfs
