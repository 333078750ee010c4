#include <algorithm>
#include <cstring>

#include "common/path.h"
#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/snapshot/state_snapshot.h"
#include "metadata/snapshot/state_validation.h"
#include "proto/cluster_snapshot.pb.h"
#include "proto/metadata_snapshot.pb.h"

namespace rackfs::metadata {
namespace {

bool IsInRange(int64_t value, int64_t limit) { return value >= 0 && value <= limit; }

// Checks which fields the state of the inode allows.
bool HasValidShape(const proto::StoredInode& stored) {
  if (stored.state() > static_cast<uint32_t>(InodeState::kReleased)) return false;
  const auto state = static_cast<InodeState>(stored.state());
  const bool has_content = stored.content_case() != proto::StoredInode::CONTENT_NOT_SET;
  const bool is_top_level = state == InodeState::kLinked && stored.parent() == kRootSlot;
  return has_content == (state != InodeState::kFree) &&
         stored.has_detachment() ==
             (state == InodeState::kStaged || state == InodeState::kTrashed) &&
         (state == InodeState::kLinked || stored.parent() == kRootSlot) &&
         (state != InodeState::kLinked || stored.name().size() <= kMaxNameBytes) &&
         (state != InodeState::kLinked ||
          stored.name().find_first_of("/\0", 0, 2) == std::string::npos) &&
         (state != InodeState::kStaged || stored.has_file()) &&
         (state != InodeState::kTrashed || ValidatePath(stored.detachment().trash_path()).ok()) &&
         (is_top_level || stored.directory().team_id() == kAdministratorTeamId);
}

class Loader : public SnapshotLoader {
 public:
  explicit Loader(std::function<void(std::unique_ptr<Tables>&)> install)
      : install_(std::move(install)) {}

  absl::Status AddRecord(std::string_view bytes) override {
    ++record_count_;
    if (header_ && bytes.starts_with(static_cast<char>(RecordKind::kCluster))) {
      return tables_->cluster.LoadSnapshotRecord(bytes.substr(1));
    }
    google::protobuf::Arena arena;
    auto& record = *google::protobuf::Arena::CreateMessage<proto::MetadataRecord>(&arena);
    if (!bytes.starts_with(static_cast<char>(RecordKind::kMetadata)) ||
        !record.ParseFromArray(bytes.data() + 1, static_cast<int>(bytes.size() - 1))) {
      return MakeSnapshotError("a record is malformed");
    }
    if (record.has_header() == header_.has_value()) {
      return MakeSnapshotError("exactly the first record must be the header");
    }
    if (record.has_header()) return LoadHeader(record.header());
    RETURN_IF_ERROR(LoadTreeTracking(record.tree_tracking(), *tables_));
    expected_record_count_ = record.record_count();
    for (const proto::StoredTeam& team : record.teams()) RETURN_IF_ERROR(LoadTeam(team));
    for (const proto::StoredSession& session : record.sessions()) {
      RETURN_IF_ERROR(LoadSession(session));
    }
    for (const std::string& segment : record.segments()) RETURN_IF_ERROR(LoadSegment(segment));
    for (const proto::StoredInode& inode : record.inodes()) RETURN_IF_ERROR(LoadInode(inode));
    return absl::OkStatus();
  }

  absl::Status Finish() override {
    if (!header_ || record_count_ != expected_record_count_ ||
        header_->team_count() != tables_->teams.GetTeamCount()) {
      return MakeSnapshotError("a record or a team is missing or surplus");
    }
    return FinishLoading(*tables_);
  }

  void Install() override { install_(tables_); }

 private:
  bool IsTeam(TeamId team_id) const { return team_id < tables_->teams.GetTeamCount(); }

  absl::Status LoadHeader(const proto::MetadataRecord::Header& header) {
    if (header.format_version() == 0 || header.format_version() > kSnapshotFormatVersion) {
      return absl::UnimplementedError(
          absl::StrFormat("the metadata snapshot has format version %d, expected 1 to %d",
                          header.format_version(), kSnapshotFormatVersion));
    }
    if (header.last_sequence() >> 63 != 0) return MakeSnapshotError("last_sequence is too large");
    header_ = header;
    tables_->last_sequence = header.last_sequence();
    tables_->directory_history.SetStartVersion(header.last_sequence());
    tables_->delegation_groups.insert(header.delegation_groups().begin(),
                                      header.delegation_groups().end());
    if (header.removal_keys_size() != header.removal_versions_size()) {
      return MakeSnapshotError("each removal must have a key and a version");
    }
    tables_->removal_history.SetEvictedVersion(header.evicted_removal_version());
    for (int index = 0; index < header.removal_keys_size(); ++index) {
      tables_->removal_history.AddRemoval(
          {header.removal_keys(index), header.removal_versions(index)});
    }
    return absl::OkStatus();
  }

  absl::Status LoadTeam(const proto::StoredTeam& stored) {
    if (tables_->teams.FindTeam(stored.name())) return MakeSnapshotError("a team name is repeated");
    Team team{.name = stored.name(),
              .max_bytes = stored.max_bytes(),
              .max_files = stored.max_files(),
              .key_ids = {stored.key_ids().begin(), stored.key_ids().end()}};
    for (const proto::StoredTeam::Grant& grant : stored.grants()) {
      if (grant.grantee_id() >= header_->team_count() ||
          !proto::AccessLevel_IsValid(grant.level())) {
        return MakeSnapshotError("a grant has an unknown team or level");
      }
      team.grants[grant.grantee_id()] = grant.level();
    }
    tables_->teams.AddTeam(std::move(team));
    return absl::OkStatus();
  }

  absl::Status LoadSession(const proto::StoredSession& stored) {
    if (!IsTeam(stored.team_id()) || stored.session_id() > tables_->last_sequence ||
        tables_->sessions.FindSession(stored.session_id()) != nullptr) {
      return MakeSnapshotError("a session has an unknown team or an invalid id");
    }
    Session& session = tables_->sessions.AddSession(stored.session_id(), stored.team_id());
    session.is_read_only = stored.is_read_only();
    session.first_pending_sequence = stored.first_pending_sequence();
    for (const proto::StoredSession::Result& result : stored.results()) {
      if (session.results.contains(result.sequence())) {
        return MakeSnapshotError("the sequence of a result is repeated");
      }
      tables_->sessions.AddResult(session, result.sequence(), result.response());
    }
    for (const proto::StoredSession::Lock& lock : stored.locks()) {
      if (lock.lock().mode() == proto::FileLock::MODE_UNLOCKED) {
        tables_->locks.RecordRevocation(stored.session_id(), lock.file_id());
      } else if (!ValidateLock(lock.lock()).ok() ||
                 !tables_->locks.SetLock(stored.session_id(), lock.file_id(), lock.lock()).ok()) {
        return MakeSnapshotError("a lock is invalid or exceeds a limit");
      }
    }
    return absl::OkStatus();
  }

  absl::Status LoadSegment(const std::string& bytes) {
    if (bytes.size() % sizeof(Extent) != 0 || bytes.size() > kMaxSegmentExtents * sizeof(Extent)) {
      return MakeSnapshotError("a segment has an invalid size");
    }
    std::vector<Extent> extents(bytes.size() / sizeof(Extent));
    if (!bytes.empty()) std::memcpy(extents.data(), bytes.data(), bytes.size());
    if (!std::ranges::all_of(extents, &Extent::IsValid)) {
      return MakeSnapshotError("an extent is empty or out of range");
    }
    tables_->extents.LoadSegment(extents);
    return absl::OkStatus();
  }

  absl::Status LoadInode(const proto::StoredInode& stored) {
    if (!HasValidShape(stored) || stored.link_sequence() > tables_->last_sequence) {
      return MakeSnapshotError("the fields of an inode do not match its state");
    }
    if (stored.attributes().size() > InodeExtras::kMaxAttributesBytes ||
        (!stored.attributes().empty() && !proto::FileInfo().ParseFromString(stored.attributes()))) {
      return MakeSnapshotError("the attributes of an inode are malformed");
    }
    RareInodeFields fields = {.retain_until_unix_ms = stored.retain_until_unix_ms(),
                              .rewrite_version = stored.file().rewrite_version()};
    if (stored.has_detachment()) {
      ASSIGN_OR_RETURN(fields.detachment, DecodeDetachment(stored.detachment()));
    }
    Inode inode{.state = static_cast<InodeState>(stored.state()),
                .name = InodeName(stored.name()),
                .parent = stored.parent(),
                .generation = stored.generation(),
                .link_sequence = stored.link_sequence(),
                .modification_time_unix_ns = stored.modification_time_unix_ns(),
                .change_time_unix_ns = stored.change_time_unix_ns(),
                .extras = {stored.attributes(), std::move(fields)}};
    if (stored.has_directory()) {
      ASSIGN_OR_RETURN(DirectoryContent directory, DecodeDirectory(stored.directory()));
      inode.content = DirectoryPointer(std::move(directory));
    } else {
      ASSIGN_OR_RETURN(inode.content, LoadFile(stored.file()));
    }
    tables_->inodes.LoadInode(std::move(inode));
    return absl::OkStatus();
  }

  absl::StatusOr<std::shared_ptr<Detachment>> DecodeDetachment(
      const proto::StoredInode::Detachment& stored) const {
    if (!IsTeam(stored.team_id()) || !IsTeam(stored.creator_team_id()) ||
        stored.time_unix_ms() < 0) {
      return MakeSnapshotError("a staged or trashed inode has an unknown team or a negative time");
    }
    if (stored.staging_role() > static_cast<uint32_t>(StagingRole::kDuplicatePart)) {
      return MakeSnapshotError("a staging file has an unknown role");
    }
    return std::make_shared<Detachment>(
        stored.team_id(), stored.time_unix_ms(), stored.trash_path(), stored.creator_team_id(),
        stored.session_id(), static_cast<StagingRole>(stored.staging_role()));
  }

  absl::StatusOr<DirectoryContent> DecodeDirectory(
      const proto::StoredInode::Directory& stored) const {
    const proto::StoredInode::PendingCopy& copy = stored.pending_copy();
    if (!IsTeam(stored.team_id()) || !IsInRange(stored.byte_count(), kMaxTeamBytes) ||
        !IsInRange(stored.file_count(), kMaxEntryCount) ||
        !IsInRange(stored.directory_count(), kMaxEntryCount) ||
        stored.max_depth() > kMaxPathDepth || stored.max_path_bytes() > kMaxPathBytes ||
        copy.sequence() > tables_->last_sequence ||
        (stored.has_pending_copy() && stored.file_count() + stored.directory_count() == 0)) {
      return MakeSnapshotError("a field of a directory is out of range");
    }
    DirectoryContent directory{
        .usage = {stored.byte_count(), stored.file_count(), stored.directory_count()},
        .team_id = stored.team_id(),
        .path_bounds = {static_cast<uint16_t>(stored.max_depth()),
                        static_cast<uint16_t>(stored.max_path_bytes())},
        .move_time_unix_ns = stored.move_time_unix_ns()};
    if (stored.has_pending_copy()) {
      directory.pending_copy =
          std::make_shared<PendingCopy>(copy.source(), copy.sequence(), copy.cursor());
    }
    return directory;
  }

  absl::StatusOr<FileContent> LoadFile(const proto::StoredInode::File& stored) {
    FileContent file{.version = stored.version()};

    for (const SegmentSlot slot : stored.segment_slots()) {
      if (!tables_->extents.LoadReference(file.extents, slot)) {
        return MakeSnapshotError("a file has an unknown segment or exceeds the size limit");
      }
    }
    return file;
  }

  std::function<void(std::unique_ptr<Tables>&)> install_;
  std::unique_ptr<Tables> tables_ = std::make_unique<Tables>();
  std::optional<proto::MetadataRecord::Header> header_;
  uint64_t record_count_ = 0;
  uint64_t expected_record_count_ = 0;
};

}  // namespace

std::unique_ptr<SnapshotLoader> CreateSnapshotLoader(
    std::function<void(std::unique_ptr<Tables>&)> install) {
  return std::make_unique<Loader>(std::move(install));
}

}  // namespace rackfs::metadata
