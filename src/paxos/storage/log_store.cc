#include "paxos/storage/log_store.h"

#include <algorithm>

#include "common/constants.h"
#include "common/status.h"
#include "paxos/storage/log_format.h"

namespace rackfs::paxos {
namespace {

// A sync is cheaper if the write changes neither the size nor the extents of the file, so a small
// record at the end of the file is followed by this many zeros. See journal/paxos-log-format.md.
constexpr uint64_t kZeroFillBytes = 256 * kKiB;

}  // namespace

LogStore::LogStore(Runtime& runtime, Disk& disk, Manifest manifest, uint64_t segment_bytes)
    : runtime_(runtime),
      disk_(disk),
      segment_bytes_(segment_bytes),
      manifest_mutex_(runtime, 1),
      manifest_(std::move(manifest)),
      tail_copies_(disk) {}

Task<absl::Status> LogStore::Append(wire::LogRecord record, LogIndex last_index) {
  const bool is_first_append = !durable_integrity_;
  absl::Status status = co_await TryAppend(record, last_index);
  if (GetReason(status) == ErrorReason::kNoSpace) {
    is_space_low_ = true;
    if ((co_await disk_.RemoveFile(kReservePath)).ok())
      status = co_await TryAppend(record, last_index);
  } else if (status.ok() && is_first_append) {
    is_space_low_ = !(co_await AllocateReserve()).ok();
  }
  co_return status;
}

Task<absl::Status> LogStore::TryAppend(const wire::LogRecord& record, LogIndex last_index) {
  manifest_.promised_ballot = Decode(record.promised_ballot());
  if (file_ && !is_segment_closed_ && length_ < segment_bytes_) {
    manifest_.segments.back().last_index =
        std::max(manifest_.segments.back().last_index, last_index);
    CO_RETURN_IF_ERROR(co_await AppendToOpenSegment(record.SerializeAsString()));
  } else {
    const Semaphore::Permit lock = co_await manifest_mutex_.Acquire();
    if (!durable_integrity_) CO_RETURN_IF_ERROR(co_await disk_.SyncDirectory("."));
    // Data files without a manifest indicate damage, so a new directory gets a manifest first.
    if (manifest_.segments.empty() && !manifest_.snapshot_file_id &&
        record.integrity() != wire::INTEGRITY_DAMAGED) {
      CO_RETURN_IF_ERROR(co_await WriteManifest(disk_, manifest_));
    }
    CO_RETURN_IF_ERROR(co_await AppendToNewSegment(record.SerializeAsString()));
    manifest_.segments.push_back({.file_id = file_id_, .last_index = last_index});
    if (const absl::Status status = co_await WriteManifest(disk_, manifest_); !status.ok()) {
      file_.reset();
      co_return status;
    }
  }
  durable_integrity_ = record.integrity();
  co_return absl::OkStatus();
}

Task<absl::Status> LogStore::ProbeDisk() {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                      co_await disk_.OpenFile(kProbePath, {.mode = OpenMode::kCreateOrTruncate,
                                                           .use_direct_io = true}));
  std::vector<Buffer> parts = {Buffer::AllocateZeroed(Buffer::kAlignment)};
  co_return co_await file->WriteAndSync(0, std::move(parts));
}

Task<> LogStore::RemoveUnusedFiles(wire::Integrity initial_integrity) {
  (co_await disk_.RemoveFile(kIncomingSnapshotPath)).IgnoreError();
  if (durable_integrity_.value_or(initial_integrity) != wire::INTEGRITY_INTACT) co_return;
  {
    // After a crash or a failed write, the durable manifest can still name the files.
    const Semaphore::Permit lock = co_await manifest_mutex_.Acquire();
    absl::Status status;
    if (durable_integrity_) {
      status = co_await WriteManifest(disk_, manifest_);
    } else {
      status = co_await disk_.SyncDirectory(kDirectoryPath);
    }
    if (!status.ok()) co_return;
  }
  (co_await RemoveObsoleteFiles()).IgnoreError();
}

Task<absl::StatusOr<uint64_t>> LogStore::CommitSnapshot(LogIndex snapshot_index) {
  // Otherwise the manifest would drop the damaged files before any record reports the damage.
  if (!durable_integrity_) co_return absl::UnavailableError("log is not writable");
  const uint64_t file_id = runtime_.GetRandom();
  {
    const Semaphore::Permit lock = co_await manifest_mutex_.Acquire();
    CO_RETURN_IF_ERROR(co_await disk_.RenameFile(kIncomingSnapshotPath, GetSnapshotPath(file_id)));
    manifest_.snapshot_file_id = file_id;
    std::vector<Manifest::Segment>& segments = manifest_.segments;
    segments.erase(segments.begin(),
                   std::find_if(segments.begin(), segments.end() - 1, [&](const auto& segment) {
                     return segment.last_index > snapshot_index;
                   }));
    CO_RETURN_IF_ERROR(co_await WriteManifest(disk_, manifest_));
  }
  // Damaged files stay until their content has been fetched. A failed removal is retried next time.
  if (durable_integrity_ == wire::INTEGRITY_INTACT) (co_await RemoveObsoleteFiles()).IgnoreError();
  if (is_space_low_) is_space_low_ = !(co_await AllocateReserve()).ok();
  co_return file_id;
}

std::optional<Manifest> LogStore::GetIntactFiles() const {
  if (durable_integrity_ != wire::INTEGRITY_INTACT) return std::nullopt;
  Manifest manifest = manifest_;
  manifest.segments.back().length = manifest.segments.back().length.value_or(length_);
  return manifest;
}

Task<absl::Status> LogStore::AllocateReserve() {
  const uint64_t reserve_bytes = 2 * segment_bytes_;
  if (reserve_bytes == 0) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await disk_.GetSpace());
  if (space.available_bytes < 2 * reserve_bytes) {
    co_return absl::ResourceExhaustedError("too little space for the log reserve");
  }
  auto file = co_await disk_.OpenFile(kReservePath, {.mode = OpenMode::kCreateNew});
  if (absl::IsAlreadyExists(file.status())) {
    file = co_await disk_.OpenFile(kReservePath, {.mode = OpenMode::kReadWrite});
  }
  CO_RETURN_IF_ERROR(file.status());
  co_return co_await (*file)->Preallocate(0, reserve_bytes);
}

Task<absl::Status> LogStore::AppendToOpenSegment(std::string payload) {
  std::vector<Buffer> parts = {EncodeLogRecord(file_id_, length_, payload)};
  const uint64_t record_bytes = parts.front().size();
  const uint64_t fill_bytes = std::min(kZeroFillBytes, segment_bytes_);
  if (length_ + record_bytes > zeroed_length_ && record_bytes <= fill_bytes / 4) {
    parts.push_back(Buffer::AllocateZeroed(fill_bytes));
    zeroed_length_ = length_ + record_bytes + fill_bytes;
  }
  // The writes must not overlap, or one power cut could destroy both.
  absl::Status status = co_await tail_copies_.WriteCopy(parts.front());
  if (status.ok()) status = co_await file_->WriteAndSync(length_, std::move(parts));
  if (!status.ok()) {
    file_.reset();
    co_return status;
  }
  length_ += record_bytes;
  appended_size_.stored_bytes += record_bytes;
  appended_size_.payload_bytes += payload.size();
  co_return absl::OkStatus();
}

Task<absl::Status> LogStore::AppendToNewSegment(std::string payload) {
  if (!manifest_.segments.empty() && !manifest_.segments.back().length) {
    manifest_.segments.back().length = length_;
  }
  file_.reset();
  file_id_ = runtime_.GetRandom();
  length_ = 0;
  zeroed_length_ = 0;
  is_segment_closed_ = false;
  const std::string path = GetSegmentPath(file_id_);
  const OpenOptions options = {
      .mode = OpenMode::kCreateNew, .use_direct_io = true, .requires_link = true};
  CO_ASSIGN_OR_RETURN(file_, co_await disk_.OpenFile(path, options));
  const absl::Status status = co_await AppendToOpenSegment(std::move(payload));
  if (!status.ok()) (co_await disk_.RemoveFile(path)).IgnoreError();
  co_return status;
}

Task<absl::Status> LogStore::RemoveObsoleteFiles() {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> paths, co_await ListDataFiles(disk_));
  for (const std::string& path : paths) {
    if (!IsLiveFile(path)) CO_RETURN_IF_ERROR(co_await disk_.RemoveFile(path));
  }
  co_return absl::OkStatus();
}

bool LogStore::IsLiveFile(const std::string& path) const {
  return path == GetSegmentPath(file_id_) ||
         (manifest_.snapshot_file_id && path == GetSnapshotPath(*manifest_.snapshot_file_id)) ||
         std::ranges::any_of(manifest_.segments, [&](const Manifest::Segment& segment) {
           return path == GetSegmentPath(segment.file_id);
         });
}

}  // namespace rackfs::paxos
