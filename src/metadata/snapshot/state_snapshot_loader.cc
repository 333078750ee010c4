#include <deque>
#include <future>
#include <optional>
#include <thread>

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/snapshot/record_decoding.h"
#include "metadata/snapshot/state_snapshot.h"
#include "metadata/snapshot/state_validation.h"
#include "proto/cluster_snapshot.pb.h"
#include "proto/metadata_snapshot.pb.h"

namespace rackfs::metadata {
namespace {

using proto::MetadataRecord;

// A smaller record does not pay for a thread.
constexpr size_t kMinParallelRecordBytes = 32 * kKiB;

struct UniformList {
  bool has_inodes = false;
  size_t item_count = 0;
};

// Returns nullopt unless `bytes` is a MetadataRecord that has only segments, or only inodes.
std::optional<UniformList> FindUniformList(std::string_view bytes) {
  using google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  const uint32_t tag = input.ReadTag();
  const int field_number = WireFormatLite::GetTagFieldNumber(tag);
  UniformList list = {.has_inodes = field_number == MetadataRecord::kInodesFieldNumber};
  if (WireFormatLite::GetTagWireType(tag) != WireFormatLite::WIRETYPE_LENGTH_DELIMITED ||
      (!list.has_inodes && field_number != MetadataRecord::kSegmentsFieldNumber)) {
    return std::nullopt;
  }
  for (int length = 0; input.ReadVarintSizeAsInt(&length) && input.Skip(length);) {
    ++list.item_count;
    if (input.ExpectAtEnd()) return list;
    if (input.ReadTag() != tag) break;
  }
  return std::nullopt;
}

absl::StatusOr<const MetadataRecord*> ParseRecord(std::string_view bytes,
                                                  google::protobuf::Arena& arena) {
  auto* record = google::protobuf::Arena::CreateMessage<MetadataRecord>(&arena);
  if (record->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return record;
  return MakeSnapshotError("a record is malformed");
}

// A record with one list, which another thread decodes into one of the fragments.
struct PendingRecord {
  explicit PendingRecord(size_t first_slot) : segments(first_slot), inodes(first_slot) {}

  absl::Status Decode(const std::string& bytes, Tables& tables) {
    google::protobuf::Arena arena;
    ASSIGN_OR_RETURN(const MetadataRecord* record, ParseRecord(bytes, arena));
    RETURN_IF_ERROR(DecodeSegments(*record, segments));
    return DecodeInodes(*record, tables, inodes);
  }

  ExtentStore::Segments::Fragment segments;
  Inodes::Fragment inodes;
  // Its destructor waits for the thread.
  std::future<absl::Status> status;
};

// Decodes the records with only segments or only inodes on one thread each, and appends their
// results in order. All other metadata records wait for those.
class Loader : public SnapshotLoader {
 public:
  explicit Loader(std::function<void(std::unique_ptr<Tables>&)> install)
      : install_(std::move(install)) {}

  absl::Status AddRecord(std::string_view bytes) override {
    ++record_count_;
    if (header_ && bytes.starts_with(static_cast<char>(RecordKind::kCluster))) {
      return tables_->cluster.LoadSnapshotRecord(bytes.substr(1));
    }
    if (!bytes.starts_with(static_cast<char>(RecordKind::kMetadata))) {
      return MakeSnapshotError("a record is malformed");
    }
    bytes.remove_prefix(1);
    if (header_ && bytes.size() >= kMinParallelRecordBytes) {
      if (const auto list = FindUniformList(bytes)) return StartDecoding(bytes, *list);
    }
    RETURN_IF_ERROR(AppendFragments(/*max_pending_count=*/0));
    google::protobuf::Arena arena;
    ASSIGN_OR_RETURN(const MetadataRecord* record, ParseRecord(bytes, arena));
    return LoadRecord(*record);
  }

  absl::Status Finish() override {
    RETURN_IF_ERROR(AppendFragments(/*max_pending_count=*/0));
    if (!header_ || record_count_ != expected_record_count_ ||
        header_->team_count() != tables_->teams.GetTeamCount()) {
      return MakeSnapshotError("a record or a team is missing or surplus");
    }
    return FinishLoading(*tables_);
  }

  void Install() override { install_(tables_); }

 private:
  bool IsTeam(TeamId team_id) const { return team_id < tables_->teams.GetTeamCount(); }

  absl::Status LoadRecord(const MetadataRecord& record) {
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
    ExtentStore::Segments::Fragment segments(tables_->extents.GetSegments().GetSize());
    RETURN_IF_ERROR(DecodeSegments(record, segments));
    tables_->extents.LoadSegments(std::move(segments));
    Inodes::Fragment inodes(tables_->inodes.GetSlotCount());
    RETURN_IF_ERROR(DecodeInodes(record, *tables_, inodes));
    tables_->inodes.LoadInodes(std::move(inodes));
    return absl::OkStatus();
  }

  absl::Status StartDecoding(std::string_view bytes, const UniformList& list) {
    // Inodes refer to the segments, so only one of the lists has pending records.
    RETURN_IF_ERROR(
        AppendFragments(list.has_inodes == has_pending_inodes_ ? max_pending_count_ : 0));
    has_pending_inodes_ = list.has_inodes;
    if (pending_records_.empty()) {
      next_slot_ = list.has_inodes ? tables_->inodes.GetSlotCount()
                                   : tables_->extents.GetSegments().GetSize();
    }
    PendingRecord& record = pending_records_.emplace_back(next_slot_);
    record.status = std::async(std::launch::async, &PendingRecord::Decode, &record,
                               std::string(bytes), std::ref(*tables_));
    next_slot_ += list.item_count;
    return absl::OkStatus();
  }

  absl::Status AppendFragments(size_t max_pending_count) {
    for (; pending_records_.size() > max_pending_count; pending_records_.pop_front()) {
      PendingRecord& record = pending_records_.front();
      if (absl::Status status = record.status.get(); !status.ok()) {
        // The later records do not continue the table.
        pending_records_.clear();
        return status;
      }
      if (has_pending_inodes_) {
        tables_->inodes.LoadInodes(std::move(record.inodes));
      } else {
        tables_->extents.LoadSegments(std::move(record.segments));
      }
    }
    return absl::OkStatus();
  }

  absl::Status LoadHeader(const proto::MetadataRecord::Header& header) {
    if (header.format_version() == 0 || header.format_version() > kSnapshotFormatVersion) {
      return absl::UnimplementedError(
          absl::StrFormat("the metadata snapshot has format version %d, expected 1 to %d",
                          header.format_version(), kSnapshotFormatVersion));
    }
    if (header.last_sequence() >> 63 != 0) return MakeSnapshotError("last_sequence is too large");
    header_ = header;
    tables_->last_sequence = header.last_sequence();
    tables_->storage_rule_version = header.storage_rule_version();
    tables_->trash_lifetimes = {header.file_trash_lifetime_ms(), header.trash_shortening_unix_ms(),
                                header.earlier_trash_lifetime_ms()};
    tables_->directory_history.SetStartVersion(header.last_sequence());
    for (const uint64_t key_id : header.revoked_key_ids()) tables_->teams.RecordRevocation(key_id);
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
    const TeamId team_id = tables_->teams.AddTeam(std::move(team));
    for (const proto::StoredTeam::ReadOnlyTree& tree : stored.read_only_trees()) {
      if (tree.charged_bytes() > tree.size() ||
          std::cmp_greater(tree.size(), kMaxTeamBytes - tables_->teams[team_id].uncharged_bytes)) {
        return MakeSnapshotError("the size or charge of a read-only snapshot exceeds its limit");
      }
      tables_->teams.SetReadOnlyTree(
          team_id, tree.file_id(),
          {tree.end_time_unix_ms(), static_cast<int64_t>(tree.size()),
           static_cast<int64_t>(tree.charged_bytes()), tree.is_unscanned()});
    }
    for (const proto::DescribedKey& key : stored.described_keys()) {
      const Team& loaded = tables_->teams[team_id];
      if (!loaded.key_ids.contains(key.key_id()) || loaded.key_options.contains(key.key_id())) {
        return MakeSnapshotError("the options of a key are repeated or have no key");
      }
      tables_->teams.SetKeyOptions(team_id, key.key_id(), key.options());
    }
    return absl::OkStatus();
  }

  absl::Status LoadSession(const proto::StoredSession& stored) {
    if (!IsTeam(stored.team_id()) || stored.session_id() > tables_->last_sequence ||
        tables_->sessions.FindSession(stored.session_id()) != nullptr) {
      return MakeSnapshotError("a session has an unknown team or an invalid id");
    }
    Session& session = tables_->sessions.AddSession(stored.session_id(), stored.team_id());
    session.is_read_only = stored.is_read_only();
    session.restricted_key_id = stored.restricted_key_id();
    session.first_pending_sequence = stored.first_pending_sequence();
    for (const proto::StoredSession::Result& result : stored.results()) {
      if (session.results.contains(result.sequence())) {
        return MakeSnapshotError("the sequence of a result is repeated");
      }
      tables_->sessions.AddResult(session, result.sequence(), result.response());
    }
    for (const proto::StoredSession::ChangedFile& file : stored.changed_files()) {
      tables_->sessions.RecordChangedFile(session, file.file_id(), file.change_time_unix_ns());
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

  std::function<void(std::unique_ptr<Tables>&)> install_;
  std::unique_ptr<Tables> tables_ = std::make_unique<Tables>();
  std::optional<proto::MetadataRecord::Header> header_;
  uint64_t record_count_ = 0;
  uint64_t expected_record_count_ = 0;
  const size_t max_pending_count_ = std::thread::hardware_concurrency();
  bool has_pending_inodes_ = false;
  size_t next_slot_ = 0;
  // Must be destroyed before `tables_`.
  std::deque<PendingRecord> pending_records_;
};

}  // namespace

std::unique_ptr<SnapshotLoader> CreateSnapshotLoader(
    std::function<void(std::unique_ptr<Tables>&)> install) {
  return std::make_unique<Loader>(std::move(install));
}

}  // namespace rackfs::metadata
