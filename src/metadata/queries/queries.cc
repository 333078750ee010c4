#include "metadata/queries/queries.h"

#include <algorithm>
#include <vector>

#include "common/status.h"
#include "metadata/changes/mirror_support.h"
#include "metadata/changes/moved_files.h"
#include "metadata/metadata_limits.h"
#include "metadata/namespace/resolution.h"
#include "metadata/queries/file_info.h"
#include "metadata/queries/storage_usage.h"
#include "metadata/queries/tree_listing.h"
#include "metadata/teams/key_path.h"
#include "proto/metadata_snapshot.pb.h"

namespace rackfs::metadata {
namespace {

constexpr size_t kBytesPerTreeLevel = 128;

// Returns the smallest key that is above `start_after` and not below `prefix`.
std::string GetFirstKey(const std::string& prefix, const std::string& start_after) {
  return std::max(prefix, start_after + '\0');
}

size_t EstimateEntryBytes(const Inode& inode) {
  const Detachment* detachment = inode.GetDetachment();
  const std::string* link_history = inode.extras.GetFields().link_history.get();
  return inode.GetName().size() + inode.extras.GetAttributes().size() +
         (link_history != nullptr ? link_history->size() : 0) +
         (detachment != nullptr ? detachment->path.size() + detachment->renamed_path.size() : 0);
}

class Query {
 public:
  Query(const Tables& tables, TeamId caller, const std::string& key_path,
        proto::QueryResponse& response)
      : tables_(tables), caller_(caller), key_path_(key_path), response_(response) {}

  absl::Status GetFileInfo(const proto::GetFileInfo& request) {
    const absl::StatusOr<ResolvedFile> file =
        ResolveInode(tables_, caller_, request.file(), proto::ACCESS_LEVEL_READ);
    const absl::Status& status = file.status();
    if (absl::IsNotFound(status) || GetReason(status) == ErrorReason::kNotDirectory) {
      return WithDetail(status, ErrorDetail::kNamespaceVersion, tables_.last_sequence);
    }
    if (file.ok()) SetFile(*file);
    return status;
  }

  absl::Status ListDirectory(const proto::ListDirectory& request) {
    proto::FileReference reference;
    reference.set_path(request.path());
    reference.set_file_id(request.directory_id());
    ASSIGN_OR_RETURN(const ResolvedFile file,
                     ResolveInode(tables_, caller_, reference, proto::ACCESS_LEVEL_READ));
    const Inode& directory = tables_.inodes[file.slot];
    if (!directory.IsDirectory()) return MakeNotDirectoryError(DescribeFile(reference));
    if (directory.IsIncomplete()) return MakeIncompleteError(DescribeFile(reference));
    SetPageLimit(request.limit());
    are_entries_deleted_ = file.state == InodeState::kTrashed;
    if (request.has_tree() && file.slot != kRootSlot) {
      SetFile(file);
      return VisitTree(tables_, file.slot, request, [&](const std::string& key, InodeSlot slot) {
        return AddTreeEntry(key, slot);
      });
    }
    const std::string first_key = GetFirstKey(request.prefix(), request.start_after());
    const auto add_entry = [&](InodeSlot slot) {
      return (request.prefix().empty() ||
              GetSortKey(tables_.inodes[slot]).starts_with(request.prefix())) &&
             AddEntry(slot);
    };
    if (file.slot == kRootSlot && caller_ != kAdministratorTeamId) {
      VisitReadableDirectories(first_key, add_entry);
    } else {
      tables_.inodes.GetEntries().VisitChildren(file.slot, first_key, add_entry);
    }
    return absl::OkStatus();
  }

  absl::Status ListDirectoryChanges(const proto::ListDirectoryChanges& request) {
    RETURN_IF_ERROR(ResolveId(request.directory_id()).status());
    std::vector<FileId> tree_ids = {GetTreeId(request.directory_id(), caller_)};
    std::vector<TeamId> team_ids = {caller_};
    for (const TeamId team_id : tables_.teams.GetGrantors(caller_)) {
      team_ids.push_back(team_id);
      if (IsRootId(request.directory_id())) {
        tree_ids.push_back(GetTreeId(request.directory_id(), team_id));
      }
    }
    proto::DirectoryChanges& changes = *response_.mutable_directory_changes();
    changes = tables_.directory_history.ListChanges(tree_ids, team_ids, request);
    changes.set_current_version(tables_.last_sequence);
    return absl::OkStatus();
  }

  absl::Status ListPathEntries(const proto::ListPathEntries& request) {
    ASSIGN_OR_RETURN(const ResolvedFile file, ResolveId(request.file_id()));
    if (file.state != InodeState::kLinked) {
      return absl::NotFoundError(absl::StrFormat("file id %d has no path", request.file_id()));
    }
    for (InodeSlot slot = file.slot;; slot = tables_.inodes[slot].parent) {
      FillFileInfo(tables_, caller_, slot, *response_.add_entries());
      if (slot == kRootSlot) break;
    }
    std::reverse(response_.mutable_entries()->begin(), response_.mutable_entries()->end());
    return absl::OkStatus();
  }

  absl::Status LookupExtents(const proto::LookupExtents& request) {
    ASSIGN_OR_RETURN(const ResolvedFile file,
                     ResolveFile(tables_, caller_, request.file(), proto::ACCESS_LEVEL_READ));
    SetFile(file);
    const auto add_extent = [&](uint64_t file_offset, const Extent& extent) {
      response_.set_has_more(response_.extents_size() == kMaxLookupExtents);
      if (response_.has_more()) return false;
      proto::LocatedExtent& located = *response_.add_extents();
      located.set_file_offset(file_offset);
      extent.Encode(*located.mutable_extent());
      return true;
    };
    const ExtentList& list = tables_.inodes[file.slot].GetFile().extents;
    uint64_t offset = std::min(request.offset(), list.GetSize());
    const uint64_t end = offset + std::min(request.length(), list.GetSize() - offset);
    if (request.skips_available_extents()) {
      offset = tables_.extents.SkipExtents(
          list, offset, end, [this](const Extent& extent) { return IsAvailable(extent); });
    }
    tables_.extents.VisitExtents(list, offset, end - offset, add_extent);
    return absl::OkStatus();
  }

  absl::Status ListStagingFiles(const proto::ListStagingFiles& request) {
    SetPageLimit(request.limit());
    const auto& files = tables_.inodes.GetIndexes().keyed_staging;
    auto entry = files.lower_bound({caller_, GetFirstKey(request.prefix(), request.start_after())});
    while (entry != files.end() && entry->first.first == caller_ &&
           entry->first.second.starts_with(request.prefix()) &&
           (!IsVisible(entry->second) || AddEntry(entry->second))) {
      ++entry;
    }
    return absl::OkStatus();
  }

  absl::Status ListUploads(const proto::ListUploads& request) {
    const auto& files = tables_.inodes.GetIndexes().visible_staging;
    const auto start_slot = static_cast<InodeSlot>(request.start_after_file_id());
    for (auto entry = files.upper_bound({caller_, start_slot});
         entry != files.end() && entry->first == caller_; ++entry) {
      if (!IsVisible(entry->second)) continue;
      const Inode& inode = tables_.inodes[entry->second];
      if (!ReserveEntry(EstimateEntryBytes(inode))) break;
      proto::UploadEntry& upload = *response_.add_uploads();
      upload.set_target_path(GetTargetPath(*inode.GetDetachment()));
      FillFileInfo(tables_, caller_, entry->second, *upload.mutable_file());
    }
    return absl::OkStatus();
  }

  absl::Status ListTrash(const proto::ListTrash& request) {
    ASSIGN_OR_RETURN(
        const std::vector<TrashRange> ranges,
        ResolveTrashRanges(tables_, caller_, request.path(), proto::ACCESS_LEVEL_READ));
    proto::TrashCursor cursor;
    if (!cursor.ParseFromString(request.page_token())) {
      return absl::InvalidArgumentError("page_token is malformed");
    }
    for (const TrashRange& range : ranges) {
      if (!response_.has_more()) AddTrashEntries(range, cursor);
    }
    response_.set_feature_level(tables_.cluster.GetFeatureLevel());
    return absl::OkStatus();
  }

  absl::Status ListTeams(const proto::ListTeams& request) {
    if (!request.team().empty()) {
      ASSIGN_OR_RETURN(const TeamId team_id,
                       tables_.teams.FindAdministeredTeam(caller_, request.team()));
      AddTeam(team_id);
    } else if (caller_ != kAdministratorTeamId) {
      if (tables_.teams[caller_].name > request.start_after()) AddTeam(caller_);
    } else {
      const auto& ids = tables_.teams.GetIdsByName();
      auto entry = ids.upper_bound(request.start_after());
      while (entry != ids.end() && AddTeam(entry->second)) ++entry;
    }
    return absl::OkStatus();
  }

  absl::Status GetCapacity(const proto::GetCapacity& request) {
    if (!request.has_file()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const ResolvedFile file,
                     ResolveInode(tables_, caller_, request.file(), proto::ACCESS_LEVEL_READ));
    *response_.mutable_quota() =
        tables_.teams.GetQuotaBalance(file.slot == kRootSlot ? caller_ : file.team_id);
    return absl::OkStatus();
  }

 private:
  absl::StatusOr<ResolvedFile> ResolveId(FileId file_id) const {
    proto::FileReference reference;
    reference.set_file_id(file_id);
    return ResolveInode(tables_, caller_, reference, proto::ACCESS_LEVEL_READ);
  }

  bool IsVisible(InodeSlot staging_slot) const {
    return key_path_.empty() || IsInodeInKeyPath(tables_, key_path_, staging_slot);
  }

  bool IsAvailable(const Extent& extent) const {
    if (extent.IsHole()) return true;
    const ClusterState& cluster = tables_.cluster;
    return std::ranges::any_of(
        cluster.GetChunks().GetReplicas(extent.GetChunkId()), [&](const Replica& replica) {
          return replica.state == ReplicaState::kGood &&
                 cluster.GetServers().GetDisk(replica.disk_index).is_reconciled &&
                 cluster.GetServers().IsDiskAvailable(replica.disk_index);
        });
  }

  void SetFile(const ResolvedFile& file) {
    FillFileInfo(tables_, caller_, file.slot, *response_.mutable_file());
    AddReplacementTime(tables_, file.slot, *response_.mutable_file());
    AddMirrorFields(tables_, file.slot, *response_.mutable_file());
    response_.mutable_file()->set_is_cold(IsColdFile(tables_, file.slot));
    // Includes the entries of a deleted directory.
    response_.mutable_file()->set_is_deleted(file.state == InodeState::kTrashed);
  }

  std::string GetTargetPath(const Detachment& staging) const {
    if (!staging.path.empty()) return staging.path;
    return staging.team_id == kAdministratorTeamId ? "/"
                                                   : "/" + tables_.teams[staging.team_id].name;
  }

  void SetPageLimit(uint32_t limit) {
    if (limit != 0) remaining_entries_ = std::min<uint32_t>(limit, kMaxPageEntries);
  }

  // Returns false, and sets `has_more`, if the page is full.
  bool ReserveEntry(size_t byte_count) {
    response_.set_has_more(remaining_entries_ == 0 || page_bytes_ > kMaxPageBytes);
    if (response_.has_more()) return false;
    --remaining_entries_;
    page_bytes_ += byte_count;
    return true;
  }

  bool AddEntry(InodeSlot slot) {
    if (!ReserveEntry(EstimateEntryBytes(tables_.inodes[slot]))) return false;
    proto::FileInfo& entry = *response_.add_entries();
    FillFileInfo(tables_, caller_, slot, entry);
    AddReplacementTime(tables_, slot, entry);
    AddMirrorFields(tables_, slot, entry);
    entry.set_is_cold(IsColdFile(tables_, slot));
    entry.set_is_deleted(are_entries_deleted_);
    return true;
  }

  bool AddTreeEntry(std::string_view key, InodeSlot slot) {
    // The bytes of the page also bound the directories that the traversal enters.
    const size_t depth = std::ranges::count(key, '/');
    page_bytes_ += key.size() + kBytesPerTreeLevel * (depth - CountSharedLevels(key));
    if (!AddEntry(slot)) return false;
    if (key.ends_with('/')) key.remove_suffix(1);
    response_.mutable_entries()->rbegin()->set_name(std::string(key));
    return true;
  }

  // Returns the number of directories that `key` shares with the previous entry.
  size_t CountSharedLevels(std::string_view key) const {
    if (response_.entries().empty()) return 0;
    const auto end = std::ranges::mismatch(key, response_.entries().rbegin()->name()).in1;
    return std::count(key.begin(), end, '/');
  }

  void AddTrashEntries(const TrashRange& range, proto::TrashCursor cursor) {
    const auto& trash = tables_.inodes.GetIndexes().trash;
    const TrashKey token_key{cursor.team_id(), cursor.path(), cursor.sequence()};
    for (auto entry = trash.lower_bound(std::max(range.start, token_key));
         entry != trash.end() && range.Contains(entry->first); ++entry) {
      const auto& [key, slot] = *entry;
      const Inode& inode = tables_.inodes[slot];
      if (!ReserveEntry(EstimateEntryBytes(inode))) {
        cursor.set_team_id(key.team_id);
        cursor.set_path(key.path);
        cursor.set_sequence(key.sequence);
        response_.set_next_page_token(cursor.SerializeAsString());
        break;
      }
      proto::TrashEntry& output = *response_.add_trash_entries();
      output.set_trash_id(tables_.inodes.GetFileId(slot));
      output.set_path(inode.GetDetachment()->path);
      output.set_deletion_time_unix_ms(inode.GetDetachment()->time_unix_ms);
      output.set_sequence(key.sequence);
      output.set_previous_change_time_unix_ns(inode.GetDetachment()->previous_change_time_unix_ns);
      output.set_renamed_path(inode.GetDetachment()->renamed_path);
      FillFileInfo(tables_, caller_, slot, *output.mutable_file());
    }
  }

  bool AddTeam(TeamId team_id) {
    const Team& team = tables_.teams[team_id];
    if (!ReserveEntry(team.grants.size() * kMaxTeamNameBytes +
                      team.key_options.size() * kMaxPathBytes))
      return false;
    proto::TeamInfo& info = *response_.add_teams();
    info.set_name(team.name);
    info.set_team_id(team_id);
    info.set_max_bytes(team.max_bytes);
    info.set_max_files(team.max_files);
    info.set_used_bytes(team.GetChargedUsage().byte_count);
    info.set_used_files(team.GetActiveUsage().file_count);
    const ChunkOverhead overhead = tables_.cluster.GetChunks().GetOverhead(team_id);
    info.set_unreferenced_bytes(overhead.unreferenced_bytes);
    info.set_cold_bytes(overhead.single_copy_bytes);
    info.set_trash_bytes(team.trashed_usage.byte_count);
    info.set_trash_files(team.trashed_usage.file_count);
    for (const auto& [grantee_id, level] : team.grants) {
      proto::TeamInfo::Grant& grant = *info.add_grants();
      grant.set_grantee(tables_.teams[grantee_id].name);
      grant.set_level(level);
    }
    info.mutable_key_ids()->Add(team.key_ids.begin(), team.key_ids.end());
    DescribeKeys(team, *info.mutable_described_keys());
    return true;
  }

  // Starts from the teams, because the administrator may have any number of entries in the root.
  void VisitReadableDirectories(const std::string& first_key,
                                absl::FunctionRef<bool(InodeSlot)> visitor) const {
    absl::btree_map<std::string, InodeSlot> directories;
    tables_.teams.VisitReadableTeams(caller_, [&](const Team& team) {
      if (const auto slot = tables_.inodes.GetEntries().FindChild(kRootSlot, team.name)) {
        directories[team.name + "/"] = *slot;
      }
    });
    auto entry = directories.lower_bound(first_key);
    while (entry != directories.end() && visitor(entry->second)) ++entry;
  }

  const Tables& tables_;
  TeamId caller_;
  const std::string& key_path_;
  proto::QueryResponse& response_;
  uint32_t remaining_entries_ = kMaxPageEntries;
  size_t page_bytes_ = 0;
  bool are_entries_deleted_ = false;
};

}  // namespace

absl::Status AnswerQuery(const Tables& tables, TeamId caller, const std::string& key_path,
                         const proto::QueryRequest& request, proto::QueryResponse& response) {
  using Request = proto::QueryRequest;
  if (!key_path.empty()) RETURN_IF_ERROR(CheckKeyPath(tables, caller, key_path, request));
  Query query(tables, caller, key_path, response);
  switch (request.operation_case()) {
    case Request::kGetFileInfo:
      return query.GetFileInfo(request.get_file_info());
    case Request::kListDirectory:
      return query.ListDirectory(request.list_directory());
    case Request::kListDirectoryChanges:
      return query.ListDirectoryChanges(request.list_directory_changes());
    case Request::kListPathEntries:
      return query.ListPathEntries(request.list_path_entries());
    case Request::kListMovedFiles:
      return ListMovedFiles(tables, caller, request.list_moved_files(),
                            *response.mutable_moved_files());
    case Request::kListTreeChanges:
      return ListTreeChanges(tables, caller, request.list_tree_changes(),
                             *response.mutable_tree_changes());
    case Request::kGetStorageClass:
      return GetStorageClass(tables, caller, request.get_storage_class(), response);
    case Request::kLookupExtents:
      return query.LookupExtents(request.lookup_extents());
    case Request::kListStagingFiles:
      return query.ListStagingFiles(request.list_staging_files());
    case Request::kListUploads:
      return query.ListUploads(request.list_uploads());
    case Request::kListTrash:
      return query.ListTrash(request.list_trash());
    case Request::kListTeams:
      return query.ListTeams(request.list_teams());
    case Request::kGetAccessKey:
      return CheckAdministrator(caller, "reading a secret key");
    case Request::kLocateStripe:
      return CheckAdministrator(caller, "reading parity");
    case Request::kGetCapacity:
      return query.GetCapacity(request.get_capacity());
    case Request::OPERATION_NOT_SET:
      break;
  }
  return absl::UnimplementedError("the query has no known operation");
}

}  // namespace rackfs::metadata
