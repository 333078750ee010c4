#include "paxos/storage/state_loader.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/status.h"
#include "paxos/storage/log_format.h"
#include "paxos/storage/manifest_rebuilder.h"
#include "paxos/storage/segment_reader.h"
#include "paxos/storage/snapshot_io.h"
#include "paxos/storage/tail_copies.h"

namespace rackfs::paxos {
namespace {

// An I/O error is treated as damage, which discards state, only after it has outlasted both these
// attempts and this time since the first error of the load. Each write has the same limits.
constexpr int kMinAttemptCount = 4;
constexpr Duration kRetryTimeout = 1min;
constexpr Duration kRetryDelay = 200ms;

// The suffix makes LogStore remove the file that an interrupted replacement has left.
constexpr const char* kReplacementSegmentPath = "paxos/replacement.log";

class StateLoader {
 public:
  StateLoader(Runtime& runtime, Disk& disk, StateMachine* state_machine)
      : runtime_(runtime), disk_(disk), state_machine_(state_machine) {}

  Task<absl::StatusOr<StoredState>> Load(std::string cluster_id, std::string name);

  // `manifest` is a result of RebuildManifest().
  Task<absl::StatusOr<StoredState>> LoadRebuiltManifest(Manifest manifest);

 private:
  using Step = std::function<Task<absl::Status>()>;

  // Runs `step`, and `fallback` if its I/O error persists. Returns false if that found damage, and
  // an error if loading must stop.
  Task<absl::StatusOr<bool>> RunStep(Step step, Step fallback = nullptr);

  // Runs `step`, which writes or syncs `path`. Its failure is no evidence of damage, so a
  // persistent one returns Unavailable, which stops the load.
  Task<absl::Status> RunWriteStep(std::string path, Step step);
  // Repeats `step` after an I/O error or ENOSPC. The first error sets `deadline`, unless it is set.
  Task<absl::Status> RetryStep(Step step, TimePoint& deadline);

  Task<absl::StatusOr<StoredState>> LoadFiles();
  Task<absl::Status> LoadManifest();
  Task<absl::Status> LoadSnapshotFile(uint64_t file_id);
  Task<absl::Status> LoadSegments();
  Task<absl::Status> LoadSegment(Manifest::Segment& segment, ReadErrorPolicy policy);
  // Extends `bytes`, the content of the open segment `file_id`, with the records that only
  // `copies` still have, and writes those to the file.
  Task<absl::StatusOr<ParsedSegment>> ParseOpenSegment(uint64_t file_id, const TailCopies& copies,
                                                       std::string& bytes, uint64_t start_offset);
  // Stores `copy`, which `segment_bytes` already contain. After an I/O error, further attempts
  // replace the file. After ENOSPC, removes one dispensable file for the next attempt.
  Task<absl::Status> RestoreRecord(std::string path, TailCopies::Copy copy,
                                   const std::string& segment_bytes);
  Task<absl::Status> ReplaceSegment(std::string path, const std::string& segment_bytes);
  Task<absl::Status> WriteDurably(std::string path, OpenMode mode, uint64_t offset, Buffer bytes);
  // Returns the offset of the next valid record after the damage at `offset`, if the snapshot has
  // all entries before that record. Each record repeats the promise, so nothing is then lost.
  std::optional<uint64_t> SkipObsoleteRecords(uint64_t file_id, std::string_view bytes,
                                              uint64_t offset) const;
  bool ReplayRecord(const std::string& bytes);

  Runtime& runtime_;
  Disk& disk_;
  StateMachine* state_machine_;
  StoredState state_;
  bool is_damaged_ = false;
  bool has_unwritable_sector_ = false;
  TimePoint retry_deadline_ = kNoDeadline;
};

Task<absl::StatusOr<StoredState>> StateLoader::Load(std::string cluster_id, std::string name) {
  Manifest& manifest = state_.manifest;
  manifest = {.cluster_id = cluster_id, .member_name = name};
  const absl::Status listing_status = (co_await disk_.ListDirectory(kDirectoryPath)).status();
  if (absl::IsNotFound(listing_status)) co_return std::move(state_);
  CO_RETURN_IF_ERROR((co_await RunStep([this] { return LoadManifest(); })).status());
  if (manifest.cluster_id != cluster_id || manifest.member_name != name) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "data directory belongs to another master: expected cluster_id=%s name=%s, actual "
        "cluster_id=%s name=%s",
        cluster_id, name, manifest.cluster_id, manifest.member_name));
  }
  co_return co_await LoadFiles();
}

Task<absl::StatusOr<StoredState>> StateLoader::LoadRebuiltManifest(Manifest manifest) {
  state_.manifest = std::move(manifest);
  is_damaged_ = true;
  // The first load has outwaited transient errors.
  retry_deadline_ = runtime_.GetTime();
  return LoadFiles();
}

Task<absl::StatusOr<StoredState>> StateLoader::LoadFiles() {
  Manifest& manifest = state_.manifest;
  AcceptorState& acceptor = state_.acceptor;
  acceptor.promised_ballot = manifest.promised_ballot;
  if (const std::optional<uint64_t> file_id = manifest.snapshot_file_id) {
    CO_ASSIGN_OR_RETURN(const bool is_valid,
                        co_await RunStep([&] { return LoadSnapshotFile(*file_id); }));
    if (!is_valid) {
      manifest.snapshot_file_id.reset();
      manifest.segments.clear();
    }
  }
  CO_RETURN_IF_ERROR(co_await LoadSegments());
  if (const std::optional<SnapshotInfo>& snapshot = state_.snapshot) {
    acceptor.log.AlignWithSnapshot(snapshot->last, snapshot->membership);
    acceptor.commit_index = std::max(acceptor.commit_index, snapshot->last.index);
    acceptor.promised_ballot = std::max(acceptor.promised_ballot, snapshot->last.ballot);
  }
  if (is_damaged_) acceptor.integrity = wire::INTEGRITY_DAMAGED;
  co_return std::move(state_);
}

Task<absl::Status> StateLoader::RetryStep(Step step, TimePoint& deadline) {
  for (int attempt = 1;; ++attempt) {
    const absl::Status status = co_await step();
    if (!absl::IsInternal(status) && GetReason(status) != ErrorReason::kNoSpace) co_return status;
    if (attempt == 1) {
      spdlog::warn("retrying a disk operation for up to a minute: name={} cause={}",
                   state_.manifest.member_name, status.ToString());
    }
    deadline = std::min(deadline, runtime_.GetTime() + kRetryTimeout);
    if (attempt >= kMinAttemptCount && runtime_.GetTime() >= deadline) co_return status;
    co_await runtime_.Sleep(kRetryDelay);
  }
}

Task<absl::Status> StateLoader::RunWriteStep(std::string path, Step step) {
  TimePoint deadline = kNoDeadline;
  const absl::Status status = co_await RetryStep(std::move(step), deadline);
  if (status.ok()) co_return status;
  co_return absl::UnavailableError(absl::StrFormat(
      "log segment is not writable; free space or repair the disk: path=%s cause=%s", path,
      status.message()));
}

Task<absl::StatusOr<bool>> StateLoader::RunStep(Step step, Step fallback) {
  absl::Status status = co_await RetryStep(std::move(step), retry_deadline_);
  if (absl::IsInternal(status) && fallback) {
    spdlog::error("continuing without the unreadable blocks: name={} cause={}",
                  state_.manifest.member_name, status.ToString());
    status = co_await fallback();
  }
  if (status.ok()) co_return true;
  if (!absl::IsDataLoss(status) && !absl::IsNotFound(status) && !absl::IsInternal(status)) {
    co_return status;
  }
  spdlog::error("master state is damaged and must be fetched from a peer: name={} cause={}",
                state_.manifest.member_name, status.ToString());
  is_damaged_ = true;
  co_return false;
}

Task<absl::Status> StateLoader::LoadManifest() {
  absl::StatusOr<Manifest> manifest = co_await ReadManifest(disk_);
  if (manifest.ok()) state_.manifest = *manifest;
  if (!absl::IsNotFound(manifest.status())) co_return manifest.status();
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> paths, co_await ListDataFiles(disk_));
  co_return paths.empty() ? absl::OkStatus() : manifest.status();
}

Task<absl::Status> StateLoader::LoadSnapshotFile(uint64_t file_id) {
  CO_ASSIGN_OR_RETURN(auto file, co_await disk_.OpenFile(GetSnapshotPath(file_id), {}));
  std::shared_ptr<SnapshotLoader> loader;
  if (state_machine_ != nullptr) loader = state_machine_->CreateSnapshotLoader();
  CO_ASSIGN_OR_RETURN(state_.snapshot,
                      co_await LoadSnapshot(runtime_, MakeFileSource(std::move(file)), loader));
  state_.snapshot_loader = std::move(loader);
  co_return absl::OkStatus();
}

Task<absl::Status> StateLoader::LoadSegments() {
  std::vector<Manifest::Segment>& segments = state_.manifest.segments;
  for (Manifest::Segment& segment : segments) {
    // An unreadable copy counts as an interrupted write, not as damage, so errors of earlier files
    // must not shorten its retries.
    if (!segment.length && !is_damaged_) retry_deadline_ = kNoDeadline;
    CO_ASSIGN_OR_RETURN(
        const bool is_valid,
        co_await RunStep([&] { return LoadSegment(segment, ReadErrorPolicy::kFail); },
                         [&] { return LoadSegment(segment, ReadErrorPolicy::kSubstitute); }));
    // A later segment is replayed too if it continues the snapshot or the valid entries.
    if (!is_valid && segment.last_index == 0) segment.length = 0;
  }
  std::erase_if(segments, [](const Manifest::Segment& segment) { return segment.length == 0; });
  co_return absl::OkStatus();
}

Task<absl::Status> StateLoader::LoadSegment(Manifest::Segment& segment, ReadErrorPolicy policy) {
  // The page cache can hold a record whose sync failed, so the read bypasses it.
  const std::string path = GetSegmentPath(segment.file_id);
  CO_ASSIGN_OR_RETURN(const auto file, co_await disk_.OpenFile(path, {.use_direct_io = true}));
  // The previous process may have stopped before it synced its last record.
  if (!segment.length) {
    CO_RETURN_IF_ERROR(co_await RunWriteStep(path, [&] { return file->Sync(); }));
  }
  CO_ASSIGN_OR_RETURN(std::string bytes, co_await ReadSegment(*file, segment.length, policy));
  TailCopies copies(disk_);
  if (!segment.length) CO_RETURN_IF_ERROR(co_await copies.ReadCopies(policy));

  // The rest changes `state_`, so it must return no error that RunStep() retries.
  const std::optional<uint64_t> expected_length = std::exchange(segment.length, 0);
  for (std::optional<uint64_t> offset = 0; offset;) {
    ParsedSegment parsed;
    if (expected_length) {
      parsed = ParseLogSegment(segment.file_id, bytes, *offset);
    } else {
      CO_ASSIGN_OR_RETURN(parsed,
                          co_await ParseOpenSegment(segment.file_id, copies, bytes, *offset));
    }
    for (const std::string& record : parsed.records) {
      if (!ReplayRecord(record)) {
        co_return absl::DataLossError(absl::StrFormat("log record is inconsistent: path=%s", path));
      }
      segment.length = *offset += GetLogRecordBytes(record.size());
      state_.log_size.stored_bytes += GetLogRecordBytes(record.size());
      state_.log_size.payload_bytes += record.size();
      segment.last_index = std::max(segment.last_index, state_.acceptor.log.GetLastIndex());
    }
    // A segment enters the manifest after its first record is durable.
    if (!parsed.is_damaged && !parsed.records.empty() &&
        parsed.valid_length == expected_length.value_or(parsed.valid_length)) {
      co_return absl::OkStatus();
    }
    offset = SkipObsoleteRecords(segment.file_id, bytes, parsed.valid_length);
  }
  co_return absl::DataLossError(
      absl::StrFormat("corrupt log record: path=%s offset=%d", path, segment.length.value_or(0)));
}

std::optional<uint64_t> StateLoader::SkipObsoleteRecords(uint64_t file_id, std::string_view bytes,
                                                         uint64_t offset) const {
  if (!state_.snapshot) return std::nullopt;
  for (offset += Buffer::kAlignment; offset < bytes.size(); offset += Buffer::kAlignment) {
    const std::optional<std::string> payload =
        ParseLogRecord(file_id, offset, bytes.substr(offset));
    if (!payload) continue;
    wire::LogRecord record;
    const bool is_covered = record.ParseFromString(*payload) &&
                            record.span().previous().index() <= state_.snapshot->last.index;
    return is_covered ? std::optional(offset) : std::nullopt;
  }
  return std::nullopt;
}

Task<absl::StatusOr<ParsedSegment>> StateLoader::ParseOpenSegment(uint64_t file_id,
                                                                  const TailCopies& copies,
                                                                  std::string& bytes,
                                                                  uint64_t start_offset) {
  const std::string path = GetSegmentPath(file_id);
  while (true) {
    ParsedSegment parsed = ParseLogSegment(file_id, bytes, start_offset);
    const std::optional<TailCopies::Copy> copy = copies.FindRecord(file_id, parsed.valid_length);
    if (!copy) co_return parsed;
    // A copy of a later record proves that the missing one was durable.
    if (copy->offset > parsed.valid_length) {
      parsed.is_damaged = true;
      co_return parsed;
    }
    bytes.replace(parsed.valid_length, copy->encoded_record.size(), copy->encoded_record);
    CO_RETURN_IF_ERROR(
        co_await RunWriteStep(path, [&] { return RestoreRecord(path, *copy, bytes); }));
    spdlog::warn("log record restored from its copy: path={} offset={}", path, parsed.valid_length);
  }
}

Task<absl::Status> StateLoader::RestoreRecord(std::string path, TailCopies::Copy copy,
                                              const std::string& segment_bytes) {
  absl::Status status;
  if (has_unwritable_sector_) {
    status = co_await ReplaceSegment(path, segment_bytes);
  } else {
    status = co_await WriteDurably(path, OpenMode::kReadWrite, copy.offset,
                                   Buffer::CopyFrom(copy.encoded_record));
    has_unwritable_sector_ = absl::IsInternal(status);
  }
  if (GetReason(status) == ErrorReason::kNoSpace) {
    const absl::Status removal_status = co_await disk_.RemoveFile(kIncomingSnapshotPath);
    if (!removal_status.ok()) (co_await disk_.RemoveFile(kReservePath)).IgnoreError();
  }
  co_return status;
}

Task<absl::Status> StateLoader::ReplaceSegment(std::string path, const std::string& segment_bytes) {
  // Direct I/O needs whole blocks.
  Buffer bytes =
      Buffer::AllocateZeroed((segment_bytes.size() / Buffer::kAlignment + 1) * Buffer::kAlignment);
  std::ranges::copy(segment_bytes, bytes.data());
  absl::Status status = co_await WriteDurably(kReplacementSegmentPath, OpenMode::kCreateOrTruncate,
                                              0, std::move(bytes));
  if (status.ok()) status = co_await disk_.RenameFile(kReplacementSegmentPath, path);
  if (status.ok()) co_return co_await disk_.SyncDirectory(kDirectoryPath);
  (co_await disk_.RemoveFile(kReplacementSegmentPath)).IgnoreError();
  co_return status;
}

Task<absl::Status> StateLoader::WriteDurably(std::string path, OpenMode mode, uint64_t offset,
                                             Buffer bytes) {
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await disk_.OpenFile(path, {.mode = mode, .use_direct_io = true}));
  std::vector<Buffer> parts = {std::move(bytes)};
  co_return co_await file->WriteAndSync(offset, std::move(parts));
}

bool StateLoader::ReplayRecord(const std::string& bytes) {
  wire::LogRecord record;
  if (!record.ParseFromString(bytes)) return false;
  AcceptorState& acceptor = state_.acceptor;
  const LogPosition previous = Decode(record.span().previous());
  if (state_.snapshot && previous.index <= state_.snapshot->last.index &&
      !acceptor.log.Contains(previous)) {
    acceptor.log.Reset(previous, {});
  }
  if (!acceptor.log.Merge(record.span(), /*commit_index=*/0)) return false;
  acceptor.promised_ballot = std::max(acceptor.promised_ballot, Decode(record.promised_ballot()));
  acceptor.integrity = record.integrity();
  acceptor.has_lost_commits = record.has_lost_commits();
  acceptor.commit_index = std::min(record.commit_index(), acceptor.log.GetLastIndex());
  return true;
}

}  // namespace

Task<absl::StatusOr<StoredState>> LoadStoredState(Runtime& runtime, Disk& disk,
                                                  std::string cluster_id, std::string name,
                                                  StateMachine* state_machine) {
  StateLoader loader(runtime, disk, state_machine);
  co_return co_await loader.Load(std::move(cluster_id), std::move(name));
}

Task<absl::StatusOr<StoredState>> SalvageStoredState(Runtime& runtime, Disk& disk,
                                                     std::string cluster_id, std::string name,
                                                     StateMachine* state_machine) {
  CO_ASSIGN_OR_RETURN(StoredState state,
                      co_await LoadStoredState(runtime, disk, std::move(cluster_id),
                                               std::move(name), state_machine));
  if (state.acceptor.integrity != wire::INTEGRITY_DAMAGED) co_return state;
  CO_ASSIGN_OR_RETURN(Manifest manifest, co_await RebuildManifest(runtime, disk, state.manifest));
  StateLoader loader(runtime, disk, state_machine);
  CO_ASSIGN_OR_RETURN(StoredState rebuilt_state,
                      co_await loader.LoadRebuiltManifest(std::move(manifest)));
  if (rebuilt_state.acceptor.log.GetLastPosition() > state.acceptor.log.GetLastPosition()) {
    co_return rebuilt_state;
  }
  co_return state;
}

}  // namespace rackfs::paxos
