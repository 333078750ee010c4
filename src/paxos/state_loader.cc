#include "paxos/state_loader.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/status.h"
#include "paxos/log_format.h"
#include "paxos/snapshot_io.h"

namespace rackfs::paxos {
namespace {

// An I/O error is treated as damage, which discards state, only after it has outlasted both these
// attempts and this time since the first error of the load.
constexpr int kReadAttemptCount = 4;
constexpr Duration kReadRetryTimeout = 1min;
constexpr Duration kReadRetryDelay = 200ms;

class StateLoader {
 public:
  StateLoader(Runtime& runtime, Disk& disk, StateMachine* state_machine)
      : runtime_(runtime), disk_(disk), state_machine_(state_machine) {}

  Task<absl::StatusOr<StoredState>> Load(std::string cluster_id, std::string name);

 private:
  // Runs `step`. Returns false if it found damage, and an error if loading must stop.
  Task<absl::StatusOr<bool>> RunStep(std::function<Task<absl::Status>()> step);

  Task<absl::Status> LoadManifest();
  Task<absl::Status> LoadSnapshotFile(uint64_t file_id);
  Task<absl::Status> LoadSegments();
  Task<absl::Status> LoadSegment(Manifest::Segment& segment);
  bool ReplayRecord(const std::string& bytes);

  Runtime& runtime_;
  Disk& disk_;
  StateMachine* state_machine_;
  StoredState state_;
  bool is_damaged_ = false;
  TimePoint retry_deadline_ = kNoDeadline;
};

Task<absl::StatusOr<StoredState>> StateLoader::Load(std::string cluster_id, std::string name) {
  Manifest& manifest = state_.manifest;
  manifest = {.cluster_id = cluster_id, .member_name = name};
  CO_RETURN_IF_ERROR(co_await disk_.CreateDirectory(kDirectoryPath));
  CO_RETURN_IF_ERROR((co_await RunStep([this] { return LoadManifest(); })).status());
  if (manifest.cluster_id != cluster_id || manifest.member_name != name) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "data directory belongs to another master: expected cluster_id=%s name=%s, actual "
        "cluster_id=%s name=%s",
        cluster_id, name, manifest.cluster_id, manifest.member_name));
  }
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

Task<absl::StatusOr<bool>> StateLoader::RunStep(std::function<Task<absl::Status>()> step) {
  absl::Status status = co_await step();
  for (int attempt = 1; absl::IsInternal(status); ++attempt) {
    retry_deadline_ = std::min(retry_deadline_, runtime_.GetTime() + kReadRetryTimeout);
    if (attempt >= kReadAttemptCount && runtime_.GetTime() >= retry_deadline_) break;
    co_await runtime_.Sleep(kReadRetryDelay);
    status = co_await step();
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
  for (size_t index = 0; index < segments.size(); ++index) {
    CO_ASSIGN_OR_RETURN(const bool is_valid,
                        co_await RunStep([&] { return LoadSegment(segments[index]); }));
    if (!is_valid) segments.resize(segments[index].last_index > 0 ? index + 1 : index);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> StateLoader::LoadSegment(Manifest::Segment& segment) {
  // The page cache can hold a record whose sync failed, so the read bypasses it.
  const std::string path = GetSegmentPath(segment.file_id);
  CO_ASSIGN_OR_RETURN(const auto file, co_await disk_.OpenFile(path, {.mode = OpenMode::kReadWrite,
                                                                      .use_direct_io = true}));
  // The previous process may have stopped before it synced its last record.
  if (!segment.length) CO_RETURN_IF_ERROR(co_await file->Sync());
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->GetSize());
  const uint64_t block_count = (size + Buffer::kAlignment - 1) / Buffer::kAlignment;
  CO_ASSIGN_OR_RETURN(
      const Buffer bytes,
      co_await file->Read(0, segment.length.value_or(block_count * Buffer::kAlignment)));

  const ParsedSegment parsed = ParseLogSegment(segment.file_id, bytes.GetView());
  // A segment enters the manifest after its first record is durable.
  const bool is_complete = !parsed.is_damaged && !parsed.records.empty() &&
                           parsed.valid_length == segment.length.value_or(parsed.valid_length);
  segment.length = parsed.valid_length;
  state_.log_size.stored_bytes += parsed.valid_length;
  for (const std::string& record : parsed.records) {
    state_.log_size.payload_bytes += record.size();
    if (!ReplayRecord(record)) {
      co_return absl::DataLossError(absl::StrFormat("log record is inconsistent: path=%s", path));
    }
    segment.last_index = std::max(segment.last_index, state_.acceptor.log.GetLastIndex());
  }
  if (is_complete) co_return absl::OkStatus();
  co_return absl::DataLossError(
      absl::StrFormat("corrupt log record: path=%s offset=%d", path, parsed.valid_length));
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

}  // namespace rackfs::paxos
