#include <deque>
#include <span>
#include <vector>

#include "common/constants.h"
#include "metadata/namespace/storage_rule.h"
#include "metadata/snapshot/state_snapshot.h"
#include "proto/metadata_snapshot.pb.h"

namespace rackfs::metadata {
namespace {

constexpr size_t kTargetRecordBytes = 1 * kMiB;

// Counted for every list item, so that free slots also fill a record.
constexpr size_t kItemOverheadBytes = 8;

void EncodeTeam(const Team& team, proto::StoredTeam& stored) {
  stored.set_name(team.name);
  stored.set_max_bytes(team.max_bytes);
  stored.set_max_files(team.max_files);
  for (const auto& [grantee_id, level] : team.grants) {
    proto::StoredTeam::Grant& grant = *stored.add_grants();
    grant.set_grantee_id(grantee_id);
    grant.set_level(level);
  }
  stored.mutable_key_ids()->Add(team.key_ids.begin(), team.key_ids.end());
  DescribeKeys(team, *stored.mutable_described_keys());
  for (const auto& [file_id, tree] : team.read_only_trees) {
    proto::StoredTeam::ReadOnlyTree& stored_tree = *stored.add_read_only_trees();
    stored_tree.set_file_id(file_id);
    stored_tree.set_end_time_unix_ms(tree.end_time_unix_ms);
    stored_tree.set_size(tree.size);
    stored_tree.set_charged_bytes(tree.charged_bytes);
    stored_tree.set_is_unscanned(tree.is_unscanned);
  }
}

void EncodeSession(SessionId session_id, const Session& session, proto::StoredSession& stored) {
  stored.set_session_id(session_id);
  stored.set_team_id(session.team_id);
  stored.set_is_read_only(session.is_read_only);
  stored.set_restricted_key_id(session.restricted_key_id);
  stored.set_first_pending_sequence(session.first_pending_sequence);
  for (const auto& [sequence, response] : session.results) {
    proto::StoredSession::Result& result = *stored.add_results();
    result.set_sequence(sequence);
    result.set_response(response);
  }
  for (const auto& [file_id, change_time_unix_ns] : session.changed_files) {
    proto::StoredSession::ChangedFile& file = *stored.add_changed_files();
    file.set_file_id(file_id);
    file.set_change_time_unix_ns(change_time_unix_ns);
  }
  for (const auto& [file_id, locks] : session.locks) {
    for (const proto::FileLock& lock : locks) {
      proto::StoredSession::Lock& stored_lock = *stored.add_locks();
      stored_lock.set_file_id(file_id);
      *stored_lock.mutable_lock() = lock;
    }
  }
}

void EncodeFile(const FileContent& file, proto::StoredInode::File& stored) {
  for (const SegmentReference& reference : file.extents.segments.GetReferences()) {
    stored.add_segment_slots(reference.slot);
  }
  stored.set_version(file.version);
}

void EncodeDirectory(const DirectoryContent& directory, proto::StoredInode::Directory& stored) {
  stored.set_byte_count(directory.usage.byte_count);
  stored.set_file_count(directory.usage.file_count);
  stored.set_directory_count(directory.usage.directory_count);
  stored.set_team_id(directory.team_id);
  stored.set_max_depth(directory.path_bounds.max_depth);
  stored.set_max_path_bytes(directory.path_bounds.max_path_bytes);
  stored.set_move_time_unix_ns(directory.move_time_unix_ns);
  stored.set_snapshot_time_unix_ns(directory.snapshot_time_unix_ns);
  if (directory.pending_copy) {
    proto::StoredInode::PendingCopy& copy = *stored.mutable_pending_copy();
    copy.set_source(directory.pending_copy->source);
    copy.set_sequence(directory.pending_copy->sequence);
    copy.set_cursor(directory.pending_copy->cursor);
    copy.set_is_by_no_purge_key(directory.pending_copy->is_by_no_purge_key);
  }
}

void EncodeInode(const Inode& inode, proto::StoredInode& stored) {
  stored.set_state(static_cast<uint32_t>(inode.state));
  stored.set_generation(inode.generation);
  if (inode.state == InodeState::kFree) return;
  stored.set_parent(inode.parent);
  stored.set_name(inode.GetName().data(), inode.GetName().size());
  stored.set_link_sequence(inode.link_sequence);
  stored.set_modification_time_unix_ns(inode.modification_time_unix_ns);
  stored.set_change_time_unix_ns(inode.change_time_unix_ns);
  stored.set_retain_until_unix_ms(inode.GetRetainUntilUnixMs());
  if (inode.extras.HasAttributes()) stored.set_attributes(inode.extras.GetAttributes());
  if (inode.GetDetachment()) {
    proto::StoredInode::Detachment& detachment = *stored.mutable_detachment();
    detachment.set_team_id(inode.GetDetachment()->team_id);
    detachment.set_time_unix_ms(inode.GetDetachment()->time_unix_ms);
    detachment.set_trash_path(inode.GetDetachment()->path);
    detachment.set_creator_team_id(inode.GetDetachment()->creator_team_id);
    detachment.set_session_id(inode.GetDetachment()->session_id);
    detachment.set_staging_role(static_cast<uint32_t>(inode.GetDetachment()->staging_role));
    detachment.set_creator_key_id(inode.GetDetachment()->creator_key_id);
    detachment.set_previous_change_time_unix_ns(
        inode.GetDetachment()->previous_change_time_unix_ns);
    detachment.set_renamed_path(inode.GetDetachment()->renamed_path);
  }
  if (inode.IsDirectory()) {
    EncodeDirectory(inode.GetDirectory(), *stored.mutable_directory());
    if (const StorageRule rule = inode.extras.GetFields().storage_rule; rule.is_set) {
      *stored.mutable_directory()->mutable_storage_rule() = EncodeStorageRule(rule);
    }
  } else {
    EncodeFile(inode.GetFile(), *stored.mutable_file());
    stored.mutable_file()->set_rewrite_version(inode.GetRewriteVersion());
    stored.mutable_file()->set_is_changed_by_no_purge_key(inode.is_changed_by_no_purge_key);
    const RareInodeFields& fields = inode.extras.GetFields();
    stored.mutable_file()->set_recovery_time_unix_ms(fields.recovery_time_unix_ms);
    if (fields.link_history) stored.mutable_file()->set_link_history(*fields.link_history);
  }
}

class Reader : public SnapshotReader {
 public:
  explicit Reader(Tables& tables)
      : feature_level_(tables.cluster.GetFeatureLevel()),
        last_sequence_(tables.last_sequence),
        storage_rule_version_(tables.storage_rule_version),
        trash_lifetimes_(tables.trash_lifetimes),
        delegation_groups_(tables.delegation_groups.begin(), tables.delegation_groups.end()),
        revoked_key_ids_(tables.teams.GetRevokedKeyIds()),
        removals_(tables.removal_history.GetRemovals()),
        evicted_removal_version_(tables.removal_history.GetEvictedVersion()),
        tree_tracking_(EncodeTreeTracking(tables.tree_tracking)),
        teams_(tables.teams.CaptureTeams()),
        session_shards_(tables.sessions.CaptureShards()),
        segments_(tables.extents.CaptureSegments()),
        inodes_(tables.inodes.CaptureInodes()),
        cluster_reader_(tables.cluster.CreateSnapshotReader()) {}

  std::optional<std::string> ReadRecord() override {
    if (is_finished_) return std::nullopt;
    google::protobuf::Arena arena;
    auto& record = *google::protobuf::Arena::CreateMessage<proto::MetadataRecord>(&arena);
    if (++record_count_ == 1) {
      AddHeader(record);
    } else if (!AddItems(record)) {
      if (const std::optional<std::string> cluster_record = cluster_reader_->ReadRecord()) {
        return static_cast<char>(RecordKind::kCluster) + *cluster_record;
      }
      record.set_record_count(record_count_);
      if (tree_tracking_.ByteSizeLong() > 0) *record.mutable_tree_tracking() = tree_tracking_;
      is_finished_ = true;
    }
    std::string bytes(1, static_cast<char>(RecordKind::kMetadata));
    record.AppendToString(&bytes);
    return bytes;
  }

 private:
  void AddHeader(proto::MetadataRecord& record) {
    for (const auto& shard : session_shards_) {
      for (const auto& [session_id, session] : *shard) sessions_.emplace_back(session_id, &session);
    }
    proto::MetadataRecord::Header& header = *record.mutable_header();
    header.set_format_version(feature_level_);
    header.set_last_sequence(last_sequence_);
    header.set_storage_rule_version(storage_rule_version_);
    header.set_file_trash_lifetime_ms(trash_lifetimes_.file_lifetime_ms);
    header.set_trash_shortening_unix_ms(trash_lifetimes_.shortening_unix_ms);
    header.set_earlier_trash_lifetime_ms(trash_lifetimes_.earlier_lifetime_ms);
    header.set_team_count(teams_.size);
    header.mutable_delegation_groups()->Add(delegation_groups_.begin(), delegation_groups_.end());
    header.mutable_revoked_key_ids()->Add(revoked_key_ids_.begin(), revoked_key_ids_.end());
    for (const auto& [key, version] : removals_) {
      header.add_removal_keys(key);
      header.add_removal_versions(version);
    }
    header.set_evicted_removal_version(evicted_removal_version_);
  }

  // Returns false if no item remains.
  bool AddItems(proto::MetadataRecord& record) {
    size_t byte_count = 0;
    while (byte_count < kTargetRecordBytes) {
      const std::optional<size_t> item_bytes = AddItem(record);
      if (!item_bytes) break;
      byte_count += *item_bytes + kItemOverheadBytes;
    }
    return byte_count > 0;
  }

  // Returns the size of the item, or nullopt if none remains.
  std::optional<size_t> AddItem(proto::MetadataRecord& record) {
    if (team_index_ < teams_.size) {
      proto::StoredTeam& stored = *record.add_teams();
      EncodeTeam(teams_[team_index_++], stored);
      return stored.ByteSizeLong();
    }
    if (session_index_ < sessions_.size()) {
      const auto [session_id, session] = sessions_[session_index_++];
      proto::StoredSession& stored = *record.add_sessions();
      EncodeSession(session_id, *session, stored);
      return stored.ByteSizeLong();
    }
    if (segment_index_ < segments_.size) {
      const std::span bytes = std::as_bytes(segments_[segment_index_++].extents.GetView());
      record.add_segments(bytes.data(), bytes.size());
      return bytes.size();
    }
    if (inode_index_ < inodes_.size) {
      proto::StoredInode& stored = *record.add_inodes();
      EncodeInode(inodes_[inode_index_++], stored);
      return stored.ByteSizeLong();
    }
    return std::nullopt;
  }

  FeatureLevel feature_level_;
  uint64_t last_sequence_;
  uint64_t storage_rule_version_;
  TrashLifetimes trash_lifetimes_;
  std::vector<uint32_t> delegation_groups_;
  std::vector<uint64_t> revoked_key_ids_;
  std::deque<RemovalHistory::Removal> removals_;
  uint64_t evicted_removal_version_;
  proto::StoredTreeTracking tree_tracking_;
  TeamTable::Teams::Capture teams_;
  SessionTable::Shards::Capture session_shards_;
  ExtentStore::Segments::Capture segments_;
  Inodes::Capture inodes_;
  std::unique_ptr<SnapshotReader> cluster_reader_;

  std::vector<std::pair<SessionId, const Session*>> sessions_;
  uint64_t record_count_ = 0;
  bool is_finished_ = false;
  size_t team_index_ = 0;
  size_t session_index_ = 0;
  size_t segment_index_ = 0;
  size_t inode_index_ = 0;
};

}  // namespace

std::unique_ptr<SnapshotReader> CreateSnapshotReader(Tables& tables) {
  return std::make_unique<Reader>(tables);
}

}  // namespace rackfs::metadata
