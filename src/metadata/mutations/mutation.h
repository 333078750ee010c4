#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "metadata/namespace/file_tree.h"
#include "metadata/namespace/resolution.h"
#include "metadata/queries/file_info.h"
#include "metadata/tables.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// Executes one operation of an authenticated client. Every operation validates first, so one that
// fails changes nothing. proto/master.proto describes the operations.
//
// Lifetime: one command.
class Mutation {
 public:
  Mutation(Tables& tables, TeamId caller, bool is_server, SessionId session_id,
           int64_t time_unix_ms, proto::MutationResponse& response)
      : tables_(tables),
        tree_(tables, time_unix_ms),
        caller_(caller),
        is_server_(is_server),
        session_id_(session_id),
        response_(response) {}

  // `request` must not open or close a session.
  absl::Status Execute(const proto::MutationRequest& request);
  // Also enforces the restrictions of `key`. In key_restrictions.cc.
  absl::Status ExecuteWithKey(const proto::MutationRequest& request, uint64_t key_id,
                              const proto::KeyOptions& key);

 private:
  // A validated path for an inode. What is present there goes to the trash.
  struct Destination {
    ResolvedPath path;
    Usage created_usage;
    Usage replaced_usage;
  };

  // Validated PublishOptions.
  struct Publication {
    Destination destination;
    EncodedAttributes attributes;
    int64_t modification_time_unix_ns = 0;
  };

  // mutation.cc
  absl::StatusOr<ResolvedPath> ResolveWritablePath(std::string_view path) const;
  absl::StatusOr<ResolvedFile> ResolveUnlockedFile(const proto::FileReference& reference) const;
  bool IsLocked(InodeSlot slot) const;
  // Returns a time that the clocks have not reached before `duration_ms` have passed.
  int64_t GetTimeAfter(uint64_t duration_ms) const;
  absl::Status MakeLockedError(InodeSlot slot, std::string_view path) const;
  absl::Status CheckRemovable(const ResolvedPath& path) const;
  absl::Status CheckEmpty(const ResolvedPath& path) const;
  absl::Status CheckReplaceable(const ResolvedPath& path, bool is_directory) const;

  // `source` is the inode that will be linked, or nullopt for a file.
  absl::StatusOr<Destination> PlanDestination(ResolvedPath path, std::optional<InodeSlot> source,
                                              bool overwrite, bool create_parents) const;
  absl::StatusOr<Publication> PlanPublication(const proto::PublishOptions& options) const;

  // `added` is new to the active usage of the team, of which `restored` comes from its trash.
  absl::Status CheckQuota(const Destination& destination, const Usage& added,
                          const Usage& restored = {}) const;
  // Returns ErrorReason::kFileChanged unless the file at `path` has `expected_version`.
  absl::Status CheckVersion(const ResolvedPath& path, std::string_view name,
                            uint64_t expected_version) const;
  void LinkInode(InodeSlot slot, const Destination& destination);
  void PublishFile(InodeSlot slot, const Publication& publication);
  void SetResultFile(InodeSlot slot);
  static absl::Status CheckItemCount(std::string_view name, int count);

  // content_mutations.cc
  absl::Status AllocateChunks(const proto::AllocateChunks& request);
  absl::Status Commit(const proto::Commit& request);
  absl::Status CommitToNewFile(const proto::PublishOptions& options,
                               std::span<const Extent> extents);
  absl::Status CommitToFile(const proto::Commit& request, std::span<const Extent> extents);
  absl::Status CompactFile(const proto::Commit& request, std::span<const Extent> extents);
  absl::Status CheckGrowth(const ResolvedFile& file, uint64_t end_offset,
                           size_t extent_count) const;
  absl::Status CheckNoData(InodeSlot slot, uint64_t offset, uint64_t length) const;
  void SetContentResult(const ResolvedFile& file);
  absl::Status Truncate(const proto::Truncate& request);
  absl::Status AppendStagingFile(const proto::AppendStagingFile& request);
  absl::Status Concatenate(const proto::Concatenate& request);
  // `prepared` is the result of the previous step, or empty.
  absl::StatusOr<ConcatenationPlan> PlanConcatenation(const proto::Concatenate& request,
                                                      const ExtentList& prepared) const;
  // Stores the result of the first step.
  absl::Status StageConcatenation(const proto::Concatenate& request, const ConcatenationPlan& plan);
  // Stores that of a later one. The final step will discard `part_slots`.
  absl::Status ExtendPreparedFile(const proto::Concatenate& request, const ConcatenationPlan& plan,
                                  InodeSlot slot, std::vector<InodeSlot> part_slots);
  void ReplaceContent(InodeSlot slot, const ConcatenationPlan& plan, bool is_rewrite = true);
  absl::Status CheckSessionStagingCount() const;
  absl::Status UpdateFile(const proto::UpdateFile& request);

  // staging_mutations.cc
  absl::Status CreateStagingFile(const proto::CreateStagingFile& request);
  absl::Status PublishStagingFile(const proto::PublishStagingFile& request);
  absl::Status DiscardStagingFiles(const proto::DiscardStagingFiles& request);
  // Returns distinct slots, and ignores ids that are not staging files.
  absl::StatusOr<std::vector<InodeSlot>> ResolveDiscardedFiles(
      const google::protobuf::RepeatedField<uint64_t>& file_ids) const;
  // Returns what `team_id` is charged for the staging files `slots`.
  StagingCharge SumStagingCharges(const std::vector<InodeSlot>& slots, TeamId team_id) const;

  // namespace_mutations.cc
  absl::Status OpenOrCreateFile(const proto::OpenOrCreateFile& request);
  absl::Status CreateDirectory(const proto::CreateDirectory& request);
  absl::Status Rename(const proto::Rename& request);
  absl::Status Remove(const proto::Remove& request);
  // Returns the highest directory of at least `min_pruned_depth_` that holds nothing but the way to
  // `path`, where no directory on that way has attributes.
  std::optional<ResolvedPath> FindEmptiedAncestor(ResolvedPath path) const;
  // Precedes the rename or removal of `path`.
  void RecordRemoval(const ResolvedPath& path);
  // Returns ErrorReason::kFileChanged unless the directory `path` is unchanged since `version`.
  absl::Status CheckDirectoryUnchanged(const ResolvedPath& path, uint64_t version) const;
  // Makes CheckDirectoryUnchanged() fail for earlier versions. Needs feature level 3.
  void RecordAttributeChange(const ResolvedPath& path);
  // Checks the condition of `request` for the linked directory `slot`, and records a change of its
  // attributes. Nothing may fail after it.
  absl::Status AdmitDirectoryUpdate(InodeSlot slot, const proto::UpdateFile& request);
  absl::Status Undelete(const proto::Undelete& request);
  // These two implement a request with `recovery_time_unix_ms`.
  absl::Status RecoverEntry(const proto::Undelete& request);
  absl::Status RecoverDirectory(InodeSlot source, const std::string& path);
  // `slot` is at or below a trash entry of `team_id`.
  absl::Status RestoreInode(InodeSlot slot, TeamId team_id, const std::string& destination_path);
  absl::StatusOr<InodeSlot> FindTrashEntry(const proto::Undelete& request) const;
  absl::StatusOr<std::vector<TrashRange>> ResolveWritableTrash(std::string_view path) const;
  absl::Status PurgeTrash(const proto::PurgeTrash& request);
  absl::Status CreateSnapshot(const proto::CreateSnapshot& request);

  // key_restrictions.cc
  absl::Status CheckNoPurge(const proto::MutationRequest& request) const;
  // Refuses a `request` that changes or discards the staging file of another key.
  absl::Status CheckOwnStagingFiles(const proto::MutationRequest& request) const;
  // Executes `request`, and leaves in the trash what a recovery needs to undo it.
  absl::Status ExecuteWithCopy(const proto::MutationRequest& request);
  // Returns the file whose present state must be copied to the trash before `request`.
  absl::StatusOr<std::optional<InodeSlot>> FindEndangeredFile(
      const proto::MutationRequest& request) const;

  // directory_records.cc
  // Executes `request`. If that renames a directory or changes its attributes or storage rule,
  // leaves an empty directory with the earlier properties in the trash.
  absl::Status ExecuteWithDirectoryRecord(const proto::MutationRequest& request);
  // Replaces the attributes and the storage rule of `directory`, and records the earlier ones.
  absl::Status RestoreDirectoryProperties(InodeSlot directory, const InodeExtras& properties);

  // read_only_trees.cc
  bool IsReadOnlyTree(InodeSlot slot, TeamId team_id) const;
  // Returns ErrorReason::kRetentionLocked for the directory of a read-only snapshot, and below it.
  absl::Status CheckNotReadOnly(InodeSlot slot, TeamId team_id) const;
  absl::Status CheckNoReadOnlyTreeBelow(const ResolvedPath& path) const;
  absl::Status CheckReadOnlyTreeCount(TeamId team_id) const;
  void LinkReadOnlyTree(InodeSlot slot, const Destination& destination, const ReadOnlyTree& tree);
  void EndReadOnlyTree(InodeSlot slot, TeamId team_id);

  // storage_class_mutations.cc
  absl::Status SetStorageClass(const proto::SetStorageClass& request);
  void SetStorageRule(InodeSlot directory, StorageRule rule);
  // Keeps `copy`, the linked snapshot of a cold directory, from restoring the copies of its chunks.
  void CopyColdRule(InodeSlot source, InodeSlot copy);

  // lock_table.cc
  absl::Status SetLock(const proto::SetLock& request);

  // In directory_history.cc. Precedes the rename or removal of `path`. Ignores all but a directory.
  void RecordDirectoryChange(const ResolvedPath& path);

  // team_mutations.cc
  absl::Status CreateTeam(const proto::CreateTeam& request);
  absl::Status RemoveTeam(const proto::RemoveTeam& request);
  absl::Status SetQuota(const proto::SetQuota& request);
  absl::Status SetGrant(const proto::SetGrant& request);
  absl::Status CreateAccessKey(const std::string& team, bool is_read_only);
  absl::Status CreateKeyWithOptions(const proto::CreateKeyWithOptions& request);
  absl::Status RevokeAccessKey(const proto::RevokeAccessKey& request);
  void IssueAccessKey(TeamId team_id, bool is_read_only);

  Tables& tables_;
  FileTree tree_;
  TeamId caller_;
  bool is_server_;
  SessionId session_id_;
  // Zero below feature level 5.
  uint64_t key_id_ = 0;
  // Remove.removes_empty_parents spares the top level, and what is above the path of the key.
  size_t min_pruned_depth_ = 2;
  proto::MutationResponse& response_;
};

// Returns Aborted with ErrorReason::kFileChanged.
absl::Status MakeFileChangedError(const std::string& message);

}  // namespace rackfs::metadata
