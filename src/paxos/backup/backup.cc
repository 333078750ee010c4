#include "paxos/backup/backup.h"

#include <algorithm>
#include <filesystem>
#include <map>

#include <spdlog/spdlog.h>

#include "common/status.h"
#include "paxos/storage/log_store.h"
#include "paxos/storage/snapshot_io.h"
#include "paxos/storage/state_loader.h"

namespace rackfs {
namespace paxos {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;

using SnapshotConsumer = std::function<Task<absl::Status>(SnapshotDownload& download)>;

SnapshotDownload::Options MakeDownloadOptions(const PaxosOptions& options, Address address,
                                              LogIndex minimum_index) {
  return {.address = std::move(address),
          .envelope = MakeEnvelope(options.cluster_id),
          .minimum_index = minimum_index,
          .bytes_per_second = options.GetSnapshotTransferRate(),
          .timeout = kCallTimeout};
}

bool MayRepeatDownload(const absl::Status& error) {
  return absl::IsUnavailable(error) || absl::IsDeadlineExceeded(error) || absl::IsDataLoss(error);
}

// Confirms that `address` leads, sets `read_position` once for each ballot, and downloads a
// snapshot.
Task<absl::Status> TryDownload(Runtime& runtime, RpcClient& rpc_client, const PaxosOptions& options,
                               Address address, LogPosition& read_position,
                               const SnapshotConsumer& consume_snapshot) {
  wire::ReadIndexRequest request;
  *request.mutable_envelope() = MakeEnvelope(options.cluster_id);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await rpc_client.Call(kReadIndexMethod, address, request,
                                               {.deadline = runtime.GetTime() + kCallTimeout}));
  if (read_position.index == 0 || read_position.ballot != Decode(reply.header.ballot()))
    read_position = {Decode(reply.header.ballot()), reply.header.index()};
  SnapshotDownload download(runtime, rpc_client,
                            MakeDownloadOptions(options, address, read_position.index));
  co_return co_await consume_snapshot(download);
}

Task<absl::Status> TryFollowerDownload(Runtime& runtime, RpcClient& rpc_client,
                                       const PaxosOptions& options, Address address,
                                       LogPosition read_position,
                                       const SnapshotConsumer& consume_snapshot) {
  SnapshotDownload download(runtime, rpc_client,
                            MakeDownloadOptions(options, address, read_position.index));
  const absl::StatusOr<Buffer> piece = co_await download.ReadPiece(0);
  SnapshotParser parser(nullptr);
  if (const absl::Status status = piece.ok() ? parser.AddBytes(piece->GetView()) : piece.status();
      !status.ok()) {
    // The other masters may still serve the backup.
    co_return MayRepeatDownload(status) ? status : absl::UnavailableError(status.message());
  }
  // Indexes are reused after a restore or rollback, so only the ballot identifies the leader's log.
  if (parser.GetInfo().last.ballot != read_position.ballot || read_position.ballot == Ballot()) {
    co_return absl::UnavailableError("snapshot has another ballot than the read index: address=" +
                                     address);
  }
  co_return co_await consume_snapshot(download);
}

// Repeats `consume_snapshot` until it succeeds with a snapshot that contains every command
// acknowledged before the call, or for `timeout` without progress.
Task<absl::Status> DownloadSnapshot(Runtime& runtime, RpcClient& rpc_client,
                                    const PaxosOptions& options, Duration timeout,
                                    SnapshotConsumer consume_snapshot) {
  const std::vector<Member>& members = options.initial_members;
  CO_RETURN_IF_ERROR(ValidateMembers(members));
  LogPosition read_position;
  TimePoint deadline = runtime.GetTime() + timeout;
  std::optional<Address> leader_hint;
  std::map<Address, uint64_t> progress_counts;
  const auto record_progress = [&](const Address& address, const absl::Status& status) {
    const std::optional<uint64_t> count = GetDetail(status, ErrorDetail::kProgressCount);
    if (!count || std::exchange(progress_counts[address], *count) == *count) return false;
    deadline = runtime.GetTime() + timeout;
    return true;
  };
  // Only bytes beyond those of all earlier attempts count, so that repeated failures end.
  uint64_t max_offset = 0;
  const SnapshotConsumer consume_and_record =
      [&](SnapshotDownload& download) -> Task<absl::Status> {
    const absl::Status status = co_await consume_snapshot(download);
    if (download.GetOffset() > max_offset) {
      max_offset = download.GetOffset();
      deadline = runtime.GetTime() + timeout;
    }
    co_return status;
  };
  // The followers are asked too while the leader's snapshot does not advance, as on a full disk.
  const Duration stall_timeout = timeout / 4;
  TimePoint stall_deadline = runtime.GetTime() + stall_timeout;
  for (size_t attempt = 0;; ++attempt) {
    const Address address = leader_hint.value_or(members[attempt % members.size()].address);
    const absl::Status status = co_await TryDownload(runtime, rpc_client, options, address,
                                                     read_position, consume_and_record);
    if (status.ok()) co_return status;
    const bool is_snapshot_pending = GetDetail(status, ErrorDetail::kProgressCount).has_value();
    if (record_progress(address, status) || !is_snapshot_pending) {
      stall_deadline = runtime.GetTime() + stall_timeout;
    }
    if (!MayRepeatDownload(status) || runtime.GetTime() >= deadline) {
      co_return AddContext(status, "export backup");
    }
    for (const Member& member : members) {
      if (runtime.GetTime() <= stall_deadline || member.address == address) continue;
      const absl::Status follower_status = co_await TryFollowerDownload(
          runtime, rpc_client, options, member.address, read_position, consume_and_record);
      if (!MayRepeatDownload(follower_status))
        co_return AddContext(follower_status, "export backup");
      record_progress(member.address, follower_status);
    }
    leader_hint = is_snapshot_pending ? address : GetLeaderHint(status);
    co_await runtime.Sleep(kRetryDelay);
  }
}

Task<absl::Status> StoreSnapshot(SnapshotDownload& download, Disk& disk, std::string path,
                                 SnapshotInfo& info) {
  CO_ASSIGN_OR_RETURN(info, co_await download.Run(nullptr, disk, std::move(path)));
  co_return absl::OkStatus();
}

// Identifies the state in a backup. A field is zero if the file is absent or damaged before it.
struct BackupOrigin {
  LogPosition last;
  StateLineage lineage;
};

class LineageLoader final : public SnapshotLoader {
 public:
  explicit LineageLoader(LineageParser parse_lineage) : parse_lineage_(std::move(parse_lineage)) {}

  absl::Status AddRecord(std::string_view record) override {
    if (!lineage_) lineage_ = parse_lineage_(record);
    return absl::OkStatus();
  }
  absl::Status Finish() override { return absl::OkStatus(); }
  void Install() override {}

  const std::optional<StateLineage>& GetLineage() const { return lineage_; }

 private:
  LineageParser parse_lineage_;
  std::optional<StateLineage> lineage_;
};

Task<absl::StatusOr<BackupOrigin>> ReadBackupOrigin(Disk& disk, std::string path,
                                                    std::string cluster_id,
                                                    LineageParser parse_lineage) {
  const auto file = co_await disk.OpenFile(path, {});
  if (absl::IsNotFound(file.status())) co_return BackupOrigin();
  CO_RETURN_IF_ERROR(file.status());
  const SnapshotSource source = MakeFileSource(*file);
  const auto loader = std::make_shared<LineageLoader>(std::move(parse_lineage));
  SnapshotParser parser(loader);
  for (uint64_t offset = 0; !loader->GetLineage();) {
    CO_ASSIGN_OR_RETURN(const Buffer piece, co_await source(offset));
    if (piece.empty() || !parser.AddBytes(piece.GetView()).ok()) break;
    offset += piece.size();
  }
  if (parser.GetInfo().cluster_id == cluster_id) {
    co_return BackupOrigin{parser.GetInfo().last, loader->GetLineage().value_or(StateLineage())};
  }
  co_return absl::AlreadyExistsError(absl::StrFormat(
      "%s exists and is not a backup of cluster %s; choose another name", path, cluster_id));
}

// Log indexes are reused after a rollback, so they are comparable only within one history.
bool ContainsCommands(const BackupOrigin& current, const BackupOrigin& previous) {
  if (previous.lineage.history_id == 0) return current.last.index >= previous.last.index;
  if (current.lineage.history_id != previous.lineage.history_id) return false;
  // The log records the end of a backup after all of its commands.
  if (current.lineage.finished_backup_start_unix_ms == previous.lineage.backup_start_unix_ms &&
      current.lineage.finished_backup_log_index >= previous.last.index) {
    return true;
  }
  const uint64_t restore_epoch = GetRestoreEpoch(previous.last.ballot);
  if (GetRestoreEpoch(current.last.ballot) == restore_epoch) {
    const bool is_rolled_back =
        !previous.lineage.is_frozen &&
        (current.lineage.is_frozen || current.lineage.epoch != previous.lineage.epoch);
    return !is_rolled_back && current.last.index >= previous.last.index;
  }
  return std::ranges::any_of(current.lineage.restore_points, [&](const RestorePoint& point) {
    return GetRestoreEpoch({.round = point.ballot_round}) == restore_epoch &&
           point.ballot_round >= previous.last.ballot.round &&
           point.log_index >= previous.last.index;
  });
}

// Masters that were emptied or rolled back must not replace the backup that can restore them.
absl::Status ValidateReplacement(const std::string& path, const BackupOrigin& previous,
                                 const absl::StatusOr<BackupOrigin>& current) {
  RETURN_IF_ERROR(current.status());
  if (ContainsCommands(*current, previous)) return absl::OkStatus();
  const char* cause = "holds state that the masters lack";
  if (current->lineage.history_id == previous.lineage.history_id) {
    if (GetRestoreEpoch(current->last.ballot) == GetRestoreEpoch(previous.last.ballot)) {
      cause = "precedes a rollback of the masters, and may hold state that they lack";
    } else if (current->lineage.restore_points.empty()) {
      cause =
          "precedes a restore below feature level 3, which does not record its origin, and may "
          "hold state that the masters lack";
    }
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s %s; restore it or move it away: backup_history_id=%016x master_history_id=%016x "
      "backup_epoch=%d master_epoch=%d backup_log_index=%d master_log_index=%d",
      path, cause, previous.lineage.history_id, current->lineage.history_id, previous.lineage.epoch,
      current->lineage.epoch, previous.last.index, current->last.index));
}

Task<absl::Status> PublishFile(Disk& disk, std::string temporary_path, std::string path) {
  CO_RETURN_IF_ERROR(co_await disk.RenameFile(std::move(temporary_path), path));
  const std::string directory = std::filesystem::path(path).parent_path();
  const absl::Status status = co_await disk.SyncDirectory(directory.empty() ? "." : directory);
  if (status.ok()) co_return status;
  // A retryable code would imply that `path` is unchanged.
  co_return absl::UnknownError(
      absl::StrFormat("the file was replaced, but the replacement may not be durable: path=%s: %s",
                      path, status.message()));
}

Task<absl::Status> UndoReplacement(Runtime& runtime, Disk& disk,
                                   absl::StatusOr<std::shared_ptr<File>> previous_file,
                                   std::string temporary_path, std::string path,
                                   BackupSteps steps) {
  if (absl::IsNotFound(previous_file.status())) co_return co_await disk.RemoveFile(path);
  CO_RETURN_IF_ERROR(previous_file.status());
  CO_RETURN_IF_ERROR((co_await CopySnapshot(runtime, MakeFileSource(*previous_file), nullptr, disk,
                                            temporary_path))
                         .status());
  if (steps.restore_attributes) steps.restore_attributes(temporary_path);
  co_return co_await PublishFile(disk, std::move(temporary_path), std::move(path));
}

absl::Status ValidateNewGroup(const PaxosOptions& options, uint64_t min_restore_epoch) {
  // An epoch has 32 bits, and later restores need greater ones.
  constexpr uint64_t kMaxRequestedEpoch = 4'000'000'000;
  if (min_restore_epoch > kMaxRequestedEpoch) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "min_restore_epoch is too large: actual=%d max=%d", min_restore_epoch, kMaxRequestedEpoch));
  }
  RETURN_IF_ERROR(ValidateMembers(options.initial_members));
  if (Membership{.members = options.initial_members}.HasMember(options.name)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("restored master must be one of the new members: name=%s", options.name));
}

// Returns an epoch of at least `min_restore_epoch` and above that of `promised_ballot`. The clock
// makes the epochs of two restores from one backup differ, also if it is far behind these bounds.
// Can wait for a minute, so it must precede the first write to the data directory.
Task<uint64_t> ChooseRestoreEpoch(Runtime& runtime, Ballot promised_ballot,
                                  uint64_t min_restore_epoch) {
  constexpr uint64_t kMaxClockSkewSeconds = 60;
  // Two restores on either side of a wrap of the offset are ordered backwards.
  constexpr uint64_t kOffsetPeriodSeconds = 7 * 24 * 3600;
  const uint64_t previous_epoch =
      std::max(GetRestoreEpoch(promised_ballot), std::max<uint64_t>(min_restore_epoch, 1) - 1);
  const uint64_t time_unix_seconds = std::max<int64_t>(runtime.GetUnixTimeMs(), 0) / 1000;
  if (time_unix_seconds + kMaxClockSkewSeconds < previous_epoch) {
    co_return previous_epoch + 1 + time_unix_seconds % kOffsetPeriodSeconds;
  }
  const uint64_t epoch = std::max(previous_epoch + 1, time_unix_seconds);
  // The next restore must find the clock at `epoch`, or it would choose the same one.
  const uint64_t wait_seconds = epoch - time_unix_seconds;
  if (wait_seconds > 1) {
    spdlog::warn(
        "waiting for the clock to reach the restore epoch: restore_epoch={} wait_seconds={}", epoch,
        wait_seconds);
  }
  co_await runtime.Sleep(std::chrono::seconds(wait_seconds));
  co_return epoch;
}

// Appends the chosen entry that starts a new restore epoch.
Task<absl::StatusOr<uint64_t>> StartRestoreEpoch(Runtime& runtime, Disk& disk,
                                                 const PaxosOptions& options, StoredState state,
                                                 RestoreCommandBuilder build_command,
                                                 bool is_backup, uint64_t restore_epoch) {
  wire::ControlEntry control;
  *control.mutable_ballot() = Encode(GetInitialBallot(restore_epoch));
  *control.mutable_membership() = Encode(Membership{.members = options.initial_members});
  MemoryLog& log = state.acceptor.log;
  const LogPosition origin = log.GetLastPosition();
  log.Append(MakeControlEntry(control));
  if (build_command) log.Append({build_command({origin.ballot.round, origin.index}, is_backup)});
  const LogIndex index = log.GetLastIndex();

  wire::LogRecord record;
  *record.mutable_promised_ballot() = control.ballot();
  record.set_integrity(wire::INTEGRITY_INTACT);
  record.set_commit_index(index);
  log.ReadSpan(origin.index, SIZE_MAX, *record.mutable_span());
  LogStore store(runtime, disk, std::move(state.manifest), /*segment_bytes=*/0);
  CO_RETURN_IF_ERROR(co_await store.Append(std::move(record), index));
  co_return restore_epoch;
}

MasterDirectoryInfo DescribeState(const AcceptorState& state) {
  const LogPosition last = state.log.GetLastPosition();
  MasterDirectoryInfo info = {last.ballot, last.index, state.commit_index,
                              state.integrity == wire::INTEGRITY_DAMAGED};
  for (LogIndex index = state.commit_index + 1; index <= last.index; ++index) {
    info.uncommitted_boot_ids.push_back(state.log.GetPosition(index).ballot.boot_id);
  }
  return info;
}

}  // namespace
}  // namespace paxos

Task<absl::StatusOr<BackupInfo>> ExportBackup(Runtime& runtime, RpcClient& rpc_client,
                                              PaxosOptions options, Disk& output, std::string path,
                                              LineageParser parse_lineage, Duration timeout,
                                              BackupSteps steps) {
  CO_ASSIGN_OR_RETURN(
      const paxos::BackupOrigin previous,
      co_await paxos::ReadBackupOrigin(output, path, options.cluster_id, parse_lineage));
  const std::string temporary_path = path + ".tmp";
  paxos::SnapshotInfo info;
  const auto store_snapshot = [&](paxos::SnapshotDownload& download) {
    return paxos::StoreSnapshot(download, output, temporary_path, info);
  };
  CO_RETURN_IF_ERROR(
      co_await paxos::DownloadSnapshot(runtime, rpc_client, options, timeout, store_snapshot));
  absl::Status status = paxos::ValidateReplacement(
      path, previous,
      co_await paxos::ReadBackupOrigin(output, temporary_path, options.cluster_id, parse_lineage));
  if (status.ok() && steps.validate_backup)
    status = co_await steps.validate_backup(info.last.index);
  if (!status.ok()) {
    (co_await output.RemoveFile(temporary_path)).IgnoreError();
    co_return status;
  }
  // The open file outlasts its name.
  const auto previous_file = co_await output.OpenFile(path, {});
  CO_RETURN_IF_ERROR(co_await paxos::PublishFile(output, temporary_path, path));
  if (steps.finish_backup) status = co_await steps.finish_backup(info.last.index);
  if (absl::IsFailedPrecondition(status)) {
    // The operator may have moved the later backup here.
    const auto current =
        co_await paxos::ReadBackupOrigin(output, path, options.cluster_id, parse_lineage);
    absl::Status undo_status = current.status();
    if (current.ok() && current->last.index == info.last.index) {
      undo_status = co_await paxos::UndoReplacement(runtime, output, previous_file, temporary_path,
                                                    path, steps);
    }
    if (!undo_status.ok()) {
      status = AddContext(status, absl::StrFormat("cannot bring the earlier %s back (%s)", path,
                                                  undo_status.message()));
    }
  }
  CO_RETURN_IF_ERROR(status);
  co_return BackupInfo{info.last.index, info.file_bytes};
}

Task<absl::StatusOr<MasterDirectoryInfo>> InspectMasterDirectory(Runtime& runtime, Disk& disk,
                                                                 PaxosOptions options) {
  CO_ASSIGN_OR_RETURN(
      const paxos::StoredState state,
      co_await paxos::SalvageStoredState(runtime, disk, options.cluster_id, options.name));
  co_return paxos::DescribeState(state.acceptor);
}

Task<absl::StatusOr<MasterDirectoryInfo>> LoadCommittedState(Runtime& runtime, Disk& disk,
                                                             PaxosOptions options,
                                                             StateMachine& state_machine) {
  CO_ASSIGN_OR_RETURN(const paxos::StoredState state,
                      co_await paxos::SalvageStoredState(runtime, disk, options.cluster_id,
                                                         options.name, &state_machine));
  LogIndex index = 0;
  if (state.snapshot) {
    state.snapshot_loader->Install();
    index = state.snapshot->last.index;
  }
  while (index < state.acceptor.commit_index) {
    const paxos::LogEntry& entry = state.acceptor.log.GetEntry(++index);
    if (!entry.is_control) state_machine.Apply(index, entry.bytes);
  }
  co_return paxos::DescribeState(state.acceptor);
}

Task<absl::StatusOr<uint64_t>> RestoreFromBackup(Runtime& runtime, Disk& backup_disk,
                                                 std::string backup_path, Disk& disk,
                                                 PaxosOptions options,
                                                 RestoreCommandBuilder build_command,
                                                 uint64_t min_restore_epoch) {
  CO_RETURN_IF_ERROR(paxos::ValidateNewGroup(options, min_restore_epoch));
  CO_ASSIGN_OR_RETURN(
      paxos::StoredState state,
      co_await paxos::LoadStoredState(runtime, disk, options.cluster_id, options.name, nullptr));
  if (state.acceptor.log.GetLastIndex() > 0 ||
      state.acceptor.integrity == paxos::wire::INTEGRITY_DAMAGED) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "data directory already holds master state; move it away first: name=%s", options.name));
  }
  CO_ASSIGN_OR_RETURN(const auto file, co_await backup_disk.OpenFile(backup_path, {}));
  // A refused backup must not format a directory, whose mount may be missing.
  CO_ASSIGN_OR_RETURN(const paxos::SnapshotInfo info,
                      co_await paxos::LoadSnapshot(runtime, paxos::MakeFileSource(file), nullptr));
  if (info.cluster_id != options.cluster_id) {
    co_return absl::FailedPreconditionError(
        absl::StrFormat("backup belongs to another cluster: expected=%s actual=%s",
                        options.cluster_id, info.cluster_id));
  }
  state.acceptor.promised_ballot = std::max(state.acceptor.promised_ballot, info.last.ballot);
  const uint64_t restore_epoch = co_await paxos::ChooseRestoreEpoch(
      runtime, state.acceptor.promised_ballot, min_restore_epoch);
  CO_RETURN_IF_ERROR(co_await disk.CreateDirectory(paxos::kDirectoryPath));
  CO_RETURN_IF_ERROR((co_await paxos::CopySnapshot(runtime, paxos::MakeFileSource(file), nullptr,
                                                   disk, paxos::kIncomingSnapshotPath))
                         .status());
  const uint64_t file_id = runtime.GetRandom();
  CO_RETURN_IF_ERROR(
      co_await disk.RenameFile(paxos::kIncomingSnapshotPath, paxos::GetSnapshotPath(file_id)));
  state.manifest.snapshot_file_id = file_id;
  state.acceptor.log.Reset(info.last, info.membership);
  co_return co_await paxos::StartRestoreEpoch(runtime, disk, options, std::move(state),
                                              std::move(build_command), /*is_backup=*/true,
                                              restore_epoch);
}

Task<absl::StatusOr<uint64_t>> RestoreFromSurvivor(Runtime& runtime, Disk& disk,
                                                   PaxosOptions options, bool allow_damage,
                                                   SuffixChoice suffix_choice,
                                                   RestoreCommandBuilder build_command,
                                                   uint64_t min_restore_epoch) {
  CO_RETURN_IF_ERROR(paxos::ValidateNewGroup(options, min_restore_epoch));
  CO_ASSIGN_OR_RETURN(
      paxos::StoredState state,
      co_await paxos::SalvageStoredState(runtime, disk, options.cluster_id, options.name));
  paxos::MemoryLog& log = state.acceptor.log;
  const LogIndex last_index = log.GetLastIndex();
  if (state.acceptor.integrity == paxos::wire::INTEGRITY_DAMAGED && !allow_damage) {
    co_return absl::DataLossError(absl::StrFormat(
        "master state is damaged: name=%s last_valid_log_index=%d", options.name, last_index));
  }
  if (last_index > state.acceptor.commit_index) {
    LogIndex kept_index = state.acceptor.commit_index;
    if (const auto* find_index = std::get_if<SuffixPolicyChooser>(&suffix_choice)) {
      CO_ASSIGN_OR_RETURN(kept_index, co_await (*find_index)());
    } else if (std::get<SuffixPolicy>(suffix_choice) == SuffixPolicy::kKeep) {
      kept_index = last_index;
    }
    // The new epoch's record then conflicts with the suffix, so its replay removes the suffix.
    if (kept_index < last_index) log.Reset(log.GetPosition(kept_index), {});
  }
  if (log.GetLastIndex() == 0) {
    co_return absl::FailedPreconditionError(
        absl::StrFormat("data directory holds no master state: name=%s", options.name));
  }
  const uint64_t restore_epoch = co_await paxos::ChooseRestoreEpoch(
      runtime, state.acceptor.promised_ballot, min_restore_epoch);
  co_return co_await paxos::StartRestoreEpoch(runtime, disk, options, std::move(state),
                                              std::move(build_command), /*is_backup=*/false,
                                              restore_epoch);
}

}  // namespace rackfs
