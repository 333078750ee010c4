#include "metadata/snapshot/record_decoding.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "common/path.h"
#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/namespace/storage_rule.h"
#include "metadata/snapshot/state_validation.h"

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

class InodeDecoder {
 public:
  explicit InodeDecoder(Tables& tables) : tables_(tables) {}

  absl::Status DecodeInode(const proto::StoredInode& stored, Inode& inode) const {
    if (!HasValidShape(stored) || stored.link_sequence() > tables_.last_sequence) {
      return MakeSnapshotError("the fields of an inode do not match its state");
    }
    if (stored.attributes().size() > InodeExtras::kMaxAttributesBytes ||
        (!stored.attributes().empty() && !proto::FileInfo().ParseFromString(stored.attributes()))) {
      return MakeSnapshotError("the attributes of an inode are malformed");
    }
    RareInodeFields fields = {.retain_until_unix_ms = stored.retain_until_unix_ms(),
                              .rewrite_version = stored.file().rewrite_version(),
                              .recovery_time_unix_ms = stored.file().recovery_time_unix_ms()};
    if (const std::string& history = stored.file().link_history(); !history.empty()) {
      if (!proto::LinkHistory().ParseFromString(history))
        return MakeSnapshotError("the link history of a file is malformed");
      fields.link_history = std::make_shared<std::string>(history);
    }
    if (stored.has_detachment()) {
      ASSIGN_OR_RETURN(fields.detachment, DecodeDetachment(stored.detachment()));
    }
    if (stored.directory().has_storage_rule()) {
      const absl::StatusOr<StorageRule> rule = DecodeStorageRule(stored.directory().storage_rule());
      if (!rule.ok()) return MakeSnapshotError("the storage rule of a directory is invalid");
      fields.storage_rule = *rule;
    }
    inode = {.state = static_cast<InodeState>(stored.state()),
             .is_changed_by_no_purge_key = stored.file().is_changed_by_no_purge_key(),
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
      ASSIGN_OR_RETURN(inode.content, DecodeFile(stored.file()));
    }
    return absl::OkStatus();
  }

 private:
  bool IsTeam(TeamId team_id) const { return team_id < tables_.teams.GetTeamCount(); }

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
        stored.session_id(), static_cast<StagingRole>(stored.staging_role()),
        stored.creator_key_id(), stored.previous_change_time_unix_ns(), stored.renamed_path());
  }

  absl::StatusOr<DirectoryContent> DecodeDirectory(
      const proto::StoredInode::Directory& stored) const {
    const proto::StoredInode::PendingCopy& copy = stored.pending_copy();
    if (!IsTeam(stored.team_id()) || !IsInRange(stored.byte_count(), kMaxTeamBytes) ||
        !IsInRange(stored.file_count(), kMaxEntryCount) ||
        !IsInRange(stored.directory_count(), kMaxEntryCount) ||
        stored.max_depth() > kMaxPathDepth || stored.max_path_bytes() > kMaxPathBytes ||
        copy.sequence() > tables_.last_sequence ||
        (stored.has_pending_copy() && stored.file_count() + stored.directory_count() == 0)) {
      return MakeSnapshotError("a field of a directory is out of range");
    }
    DirectoryContent directory{
        .usage = {stored.byte_count(), stored.file_count(), stored.directory_count()},
        .team_id = stored.team_id(),
        .path_bounds = {static_cast<uint16_t>(stored.max_depth()),
                        static_cast<uint16_t>(stored.max_path_bytes())},
        .move_time_unix_ns = stored.move_time_unix_ns(),
        .snapshot_time_unix_ns = stored.snapshot_time_unix_ns()};
    if (stored.has_pending_copy()) {
      directory.pending_copy = std::make_shared<PendingCopy>(
          copy.source(), copy.sequence(), copy.cursor(), copy.is_by_no_purge_key());
    }
    return directory;
  }

  absl::StatusOr<FileContent> DecodeFile(const proto::StoredInode::File& stored) const {
    FileContent file{.version = stored.version()};

    for (const SegmentSlot slot : stored.segment_slots()) {
      if (!tables_.extents.LoadReference(file.extents, slot)) {
        return MakeSnapshotError("a file has an unknown segment or exceeds the size limit");
      }
    }
    return file;
  }

  Tables& tables_;
};

}  // namespace

absl::Status DecodeSegments(const proto::MetadataRecord& record,
                            ExtentStore::Segments::Fragment& segments) {
  std::array<Extent, kMaxSegmentExtents> buffer;
  for (const std::string& bytes : record.segments()) {
    if (bytes.size() % sizeof(Extent) != 0 || bytes.size() > sizeof(buffer)) {
      return MakeSnapshotError("a segment has an invalid size");
    }
    std::memcpy(buffer.data(), bytes.data(), bytes.size());
    const std::span extents(buffer.data(), bytes.size() / sizeof(Extent));
    if (!std::ranges::all_of(extents, &Extent::IsValid)) {
      return MakeSnapshotError("an extent is empty or out of range");
    }
    segments.AddElement().extents = ExtentArray(extents);
  }
  return absl::OkStatus();
}

absl::Status DecodeInodes(const proto::MetadataRecord& record, Tables& tables,
                          Inodes::Fragment& inodes) {
  const InodeDecoder decoder(tables);
  for (const proto::StoredInode& stored : record.inodes()) {
    RETURN_IF_ERROR(decoder.DecodeInode(stored, inodes.AddElement()));
  }
  return absl::OkStatus();
}

}  // namespace rackfs::metadata
