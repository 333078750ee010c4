#include "paxos/storage/snapshot_manager.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/status.h"
#include "paxos/storage/snapshot_io.h"
#include "paxos/storage/storage_verifier.h"

namespace rackfs::paxos {
namespace {

// Bounds the replay time of a restart and the memory of the log, relative to the state.
constexpr uint64_t kSnapshotBytesPerLogByte = 8;

// Keeps the log within the reserve of the log store.
constexpr uint64_t kLowSpaceLogDivisor = 16;

// A quiet group also compares digests.
constexpr Duration kMaxCheckpointInterval = 1h;

constexpr size_t kTransferPieceBytes = 1 * kMiB;
constexpr Duration kUploadIdleTimeout = 60s;

// Exported from the start, so that an alert sees the first increment.
prometheus::Counter& divergence_counter =
    GetCounter("rackfs_paxos_state_divergences_total",
               "Times that the state of this master differed from that of the majority");
prometheus::Counter& verification_failure_counter =
    GetCounter("rackfs_paxos_verification_failures_total",
               "Times that a stored file of this master was damaged or unreadable");

std::optional<RecoveredState> GetRecoveredState(const Acceptor& acceptor,
                                                LogPosition snapshot_position) {
  if (!acceptor.IsRecovered()) return std::nullopt;
  const MemoryLog& log = acceptor.GetLog();
  // The load discards a log that does not continue the snapshot.
  const bool keeps_entries =
      log.Contains(snapshot_position) && acceptor.GetDurableIndex() > snapshot_position.index;
  return RecoveredState{.promised_ballot = acceptor.GetPromisedBallot(),
                        .last_position = keeps_entries ? log.GetPosition(acceptor.GetDurableIndex())
                                                       : snapshot_position};
}

}  // namespace

SnapshotManager::SnapshotManager(CoreDriver& driver, Applier& applier, LogStore& store, Disk& disk,
                                 StateMachine& state_machine, const StoredState& stored_state)
    : driver_(driver),
      runtime_(driver.GetRuntime()),
      core_(driver.GetCore()),
      applier_(applier),
      store_(store),
      disk_(disk),
      state_machine_(state_machine),
      snapshot_(stored_state.snapshot.value_or(SnapshotInfo())),
      file_id_(stored_state.manifest.snapshot_file_id.value_or(0)),
      log_size_(stored_state.log_size),
      checkpoint_time_(runtime_.GetTime()) {
  RecordDigest();
  runtime_.Spawn(RunMaintenanceLoop());
  runtime_.Spawn(RunVerificationLoop());
}

void SnapshotManager::HandleControlEntry(const wire::ControlEntry& control) {
  if (control.is_checkpoint()) {
    checkpoint_time_ = runtime_.GetTime();
    if (CanWrite()) StartWrite();
  }
  if (control.has_agreed_digest()) {
    agreed_digest_ = control.agreed_digest();
    CompareDigests();
  }
}

Task<absl::StatusOr<Message<wire::ReadSnapshotReply>>> SnapshotManager::ReadSnapshot(
    wire::ReadSnapshotRequest request) {
  if (request.damaged_file_id() == file_id_ && file_id_ != 0) is_file_damaged_ = true;
  if (request.offset() == 0) {
    const LogIndex minimum_index = std::max<LogIndex>(request.minimum_index(), 1);
    requested_index_ =
        std::max(requested_index_, std::min(minimum_index, applier_.GetAppliedIndex()));
    if (snapshot_.last.index < minimum_index || is_file_damaged_ || core_.IsDiverged()) {
      co_return WithDetail(
          absl::UnavailableError(absl::StrFormat("snapshot is not ready: name=%s minimum_index=%d",
                                                 driver_.GetOptions().name, minimum_index)),
          ErrorDetail::kProgressCount, written_piece_count_);
    }
    request.set_file_id(file_id_);
    // A backup has no recipient name.
    if (request.envelope().has_recipient_name()) uploaded_index_ = snapshot_.last.index;
  }
  absl::StatusOr<Buffer> bytes = co_await ReadPiece(request.file_id(), request.offset());
  if (!bytes.ok()) {
    if (request.file_id() == file_id_) is_file_damaged_ = true;
    co_return absl::UnavailableError(bytes.status().message());
  }
  Message<wire::ReadSnapshotReply> reply{.payload = *std::move(bytes)};
  reply.header.set_file_id(request.file_id());
  co_return reply;
}

Task<> SnapshotManager::RunMaintenanceLoop() {
  while (true) {
    co_await runtime_.Sleep(driver_.GetTickInterval());
    const TimePoint now = runtime_.GetTime();
    if (!is_operation_running_ && now >= retry_time_) StartDueOperation();
    CompactLog();
    std::erase_if(uploads_, [&](const auto& upload) { return upload.second.expiry_time <= now; });
  }
}

Task<> SnapshotManager::RunVerificationLoop() {
  while (true) {
    co_await runtime_.Sleep(driver_.GetOptions().settings.verification_interval);
    const std::optional<Manifest> files = store_.GetIntactFiles();
    if (!files || is_operation_running_ || applier_.GetAppliedIndex() == 0) continue;
    const uint64_t verified_file_id = file_id_;
    const absl::Status status = co_await VerifyStoredFiles(runtime_, disk_, *files);
    // A concurrent snapshot removes the files that it replaces.
    if (status.ok() || is_operation_running_ || file_id_ != verified_file_id) continue;
    spdlog::error("stored state failed verification and will be rewritten: name={} cause={}",
                  driver_.GetOptions().name, status.ToString());
    verification_failure_counter.Increment();
    is_file_damaged_ = true;
  }
}

void SnapshotManager::StartDueOperation() {
  if (core_.IsDiskFailing()) return;
  if (core_.IsDiverged() || core_.GetAcceptor().GetRequiredSnapshotIndex() > 0) {
    const std::optional<Member>& leader = core_.GetLeaderMember();
    if (leader && core_.GetLeader() == nullptr) StartOperation(Fetch(*leader));
    return;
  }
  const LogSize appended_size = store_.TakeAppendedSize();
  log_size_.stored_bytes += appended_size.stored_bytes;
  log_size_.payload_bytes += appended_size.payload_bytes;
  const bool may_compact = !driver_.GetOptions().must_keep_log();
  const bool is_log_too_long =
      may_compact && IsLogAboveThreshold(2) && applier_.GetAppliedIndex() > snapshot_.last.index;
  if (is_file_damaged_ || snapshot_.last.index < requested_index_ || is_log_too_long) {
    if (CanWrite()) StartWrite();
  } else if (may_compact && core_.GetLeader() != nullptr &&
             (IsLogAboveThreshold(1) ||
              runtime_.GetTime() - checkpoint_time_ > kMaxCheckpointInterval)) {
    wire::ControlEntry control;
    control.set_is_checkpoint(true);
    core_.Propose(MakeControlEntry(control));
    driver_.NotifyChange();
    retry_time_ = runtime_.GetTime() + driver_.GetOptions().settings.election_timeout;
  }
}

void SnapshotManager::CompactLog() {
  // A peer that fetches a snapshot then needs the entries that follow it. It is unreachable while
  // it restarts and loads the snapshot, for a time that only the size of the state bounds.
  if (core_.GetAcceptor().GetLog().GetBaseIndex() > uploaded_index_) uploaded_index_ = 0;
  const bool has_uploaded = uploaded_index_ > 0;
  uint64_t max_bytes = driver_.GetOptions().settings.snapshot_log_bytes / 4;
  if (const Leader* leader = core_.GetLeader();
      leader != nullptr &&
      leader->HasPeerBehind(snapshot_.last.index, /*includes_unreachable=*/has_uploaded)) {
    max_bytes = std::max(kSnapshotBytesPerLogByte * GetLogBytesThreshold(),
                         has_uploaded ? driver_.GetOptions().max_retained_log_bytes : 0);
  }
  core_.CompactLog(snapshot_.last.index, max_bytes);
}

uint64_t SnapshotManager::GetLogBytesThreshold() const {
  const uint64_t minimum_bytes = driver_.GetOptions().settings.snapshot_log_bytes;
  return std::max(store_.IsSpaceLow() ? minimum_bytes / kLowSpaceLogDivisor : minimum_bytes,
                  snapshot_.file_bytes / kSnapshotBytesPerLogByte);
}

bool SnapshotManager::IsLogAboveThreshold(uint64_t factor) const {
  if (log_size_.stored_bytes <= factor * GetLogBytesThreshold()) return false;
  // Padding takes no memory and little replay time, so it may grow to the size of the snapshot.
  return store_.IsSpaceLow() ||
         std::max(log_size_.stored_bytes, log_size_.payload_bytes * kSnapshotBytesPerLogByte) >
             factor * snapshot_.file_bytes;
}

bool SnapshotManager::CanWrite() const {
  return !is_operation_running_ && applier_.GetAppliedIndex() >= requested_index_;
}

void SnapshotManager::StartWrite() {
  const MemoryLog& log = core_.GetAcceptor().GetLog();
  const LogIndex index = applier_.GetAppliedIndex();
  requested_index_ = index;
  // A new segment for each retry would fill the disk.
  if (!has_operation_failed_ || (is_file_damaged_ && !has_replaced_damaged_segment_)) {
    store_.CloseSegment();
    // A snapshot never removes the last segment, so an idle master must start another.
    if (is_file_damaged_) core_.RequestWrite();
    has_replaced_damaged_segment_ = is_file_damaged_;
    driver_.NotifyChange();
  }
  store_.TakeAppendedSize();
  log_size_ = {};
  StartOperation(Write({.cluster_id = driver_.GetOptions().cluster_id,
                        .last = log.GetPosition(index),
                        .membership = log.GetMembership(index)},
                       state_machine_.CreateSnapshotReader()));
}

void SnapshotManager::StartOperation(Task<absl::Status> operation) {
  is_operation_running_ = true;
  runtime_.Spawn(RunOperation(std::move(operation)));
}

Task<> SnapshotManager::RunOperation(Task<absl::Status> operation) {
  const TimePoint start_time = runtime_.GetTime();
  const absl::Status status = co_await operation;
  is_operation_running_ = false;
  has_operation_failed_ = !status.ok();
  retry_time_ = runtime_.GetTime();
  if (status.ok()) co_return;
  spdlog::warn("snapshot failed: name={} cause={}", driver_.GetOptions().name, status.ToString());
  retry_time_ += driver_.GetOptions().settings.election_timeout / 2 + (retry_time_ - start_time);
}

Task<absl::Status> SnapshotManager::Write(SnapshotInfo info,
                                          std::unique_ptr<SnapshotReader> reader) {
  if (!(co_await CheckSpace()).ok()) {
    co_await store_.RemoveUnusedFiles();
    CO_RETURN_IF_ERROR(co_await CheckSpace());
  }
  // Attempts that keep failing are no progress.
  const auto count_piece = [this] { written_piece_count_ += has_operation_failed_ ? 0 : 1; };
  CO_ASSIGN_OR_RETURN(info, co_await WriteSnapshot(runtime_, std::move(info), std::move(reader),
                                                   disk_, kIncomingSnapshotPath, count_piece));
  while (core_.GetAcceptor().IsWriteRequested() && !core_.IsDiskFailing()) {
    co_await driver_.WaitForChange();
  }
  CO_RETURN_IF_ERROR(co_await Commit(std::move(info)));
  RecordDigest();
  co_return absl::OkStatus();
}

Task<absl::Status> SnapshotManager::CheckSpace() {
  // A snapshot that cannot fit would make log writes fail too.
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await disk_.GetSpace());
  if (space.available_bytes >= snapshot_.file_bytes) co_return absl::OkStatus();
  co_return absl::ResourceExhaustedError(
      absl::StrFormat("too little disk space: available_bytes=%d required_bytes=%d",
                      space.available_bytes, snapshot_.file_bytes));
}

Task<absl::Status> SnapshotManager::Fetch(Member source) {
  const LogIndex minimum_index = std::max(
      {core_.GetAcceptor().GetRequiredSnapshotIndex(), snapshot_.last.index, requested_index_});
  SnapshotDownload download(runtime_, driver_.GetRpcClient(),
                            {.address = source.address,
                             .envelope = driver_.MakeEnvelopeFor(source),
                             .minimum_index = minimum_index,
                             .bytes_per_second = driver_.GetOptions().GetSnapshotTransferRate(),
                             .timeout = driver_.GetCallTimeout()});
  if (has_operation_failed_ && !(co_await CheckSpace()).ok()) co_await store_.RemoveUnusedFiles();
  std::shared_ptr<SnapshotLoader> loader;
  if (driver_.GetOptions().can_hold_second_state()) loader = state_machine_.CreateSnapshotLoader();
  CO_ASSIGN_OR_RETURN(const SnapshotInfo info,
                      co_await download.Run(loader, disk_, kIncomingSnapshotPath));
  CO_RETURN_IF_ERROR(co_await Commit(info));
  if (core_.IsDiverged() || applier_.GetAppliedIndex() < info.last.index) {
    if (loader == nullptr) co_await RestartNode();
    core_.InstallSnapshot(info.last, info.membership);
    core_.SetDiverged(false);
    applier_.InstallState(*loader, info.last.index);
    driver_.NotifyChange();
  }
  RecordDigest();
  // The loader may now own the previous state, which takes long to free.
  co_await runtime_.Offload([loader = std::move(loader)]() mutable { loader.reset(); });
  co_return absl::OkStatus();
}

Task<> SnapshotManager::RestartNode() {
  spdlog::info("restarting to load the fetched snapshot without a second state in memory: name={}",
               driver_.GetOptions().name);
  driver_.GetOptions().request_restart(GetRecoveredState(core_.GetAcceptor(), snapshot_.last));
  while (true) co_await driver_.WaitForChange();
}

Task<absl::Status> SnapshotManager::Commit(SnapshotInfo info) {
  // Even a failed commit can take effect, and later snapshots must not precede it.
  requested_index_ = std::max(requested_index_, info.last.index);
  CO_ASSIGN_OR_RETURN(file_id_, co_await store_.CommitSnapshot(info.last.index));
  snapshot_ = std::move(info);
  is_file_damaged_ = false;
  has_replaced_damaged_segment_ = false;
  GetGauge("rackfs_paxos_snapshot_bytes", "Size of the last snapshot of the master state")
      .Set(static_cast<double>(snapshot_.file_bytes));
  spdlog::info("snapshot stored: name={} log_index={} size_bytes={}", driver_.GetOptions().name,
               snapshot_.last.index, snapshot_.file_bytes);
  co_return absl::OkStatus();
}

void SnapshotManager::RecordDigest() {
  wire::StateDigest digest;
  digest.set_index(snapshot_.last.index);
  digest.set_crc32c(snapshot_.digest);
  core_.SetDigest(std::move(digest));
  CompareDigests();
}

void SnapshotManager::CompareDigests() {
  if (agreed_digest_.index() != snapshot_.last.index ||
      agreed_digest_.crc32c() == snapshot_.digest) {
    return;
  }
  spdlog::critical(
      "master state differs from the majority and must be fetched: name={} log_index={} "
      "expected_digest={:08x} actual_digest={:08x}",
      driver_.GetOptions().name, snapshot_.last.index, agreed_digest_.crc32c(), snapshot_.digest);
  divergence_counter.Increment();
  core_.SetDiverged(true);
  driver_.NotifyChange();
}

Task<absl::StatusOr<Buffer>> SnapshotManager::ReadPiece(uint64_t file_id, uint64_t offset) {
  std::shared_ptr<File> file;
  if (const auto upload = uploads_.find(file_id); upload != uploads_.end()) {
    file = upload->second.file;
  } else {
    CO_ASSIGN_OR_RETURN(file, co_await disk_.OpenFile(GetSnapshotPath(file_id), {}));
  }
  uploads_[file_id] = {file, runtime_.GetTime() + kUploadIdleTimeout};
  co_return co_await file->Read(offset, kTransferPieceBytes);
}

}  // namespace rackfs::paxos
