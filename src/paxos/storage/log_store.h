#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "paxos/storage/log_format.h"
#include "paxos/storage/storage_layout.h"
#include "paxos/storage/tail_copies.h"
#include "runtime/synchronization.h"

namespace rackfs::paxos {

// Appends log records, and keeps the manifest up to date. Each boot starts a new segment, and so
// does each failed write, because a file whose sync has failed cannot be trusted. A reserve of
// two segments is released when the disk fills up, so that the master can still restart and commit.
//
// Thread ownership: belongs to `runtime`. Lifetime: `disk` must outlive the store.
class LogStore {
 public:
  // `manifest` comes from LoadStoredState(). A segment is closed once it reaches `segment_bytes`.
  LogStore(Runtime& runtime, Disk& disk, Manifest manifest, uint64_t segment_bytes);

  // Makes `record`, whose last entry has `last_index`, durable. One call may be pending.
  Task<absl::Status> Append(wire::LogRecord record, LogIndex last_index);

  // Writes and syncs a file that holds no state. May run concurrently with any other method.
  Task<absl::Status> ProbeDisk();

  // Removes kIncomingSnapshotPath, which must not be in use, and the files that the manifest no
  // longer names. The latter stay while the log is damaged. `initial_integrity` applies until the
  // first append. A failed removal is repeated by the next call.
  Task<> RemoveUnusedFiles(wire::Integrity initial_integrity = wire::INTEGRITY_DAMAGED);

  // Makes the synced file kIncomingSnapshotPath the snapshot, and removes the files that it makes
  // obsolete. Returns its file id. After an error, a restart finds either snapshot.
  Task<absl::StatusOr<uint64_t>> CommitSnapshot(LogIndex snapshot_index);

  // Makes the next append start a segment, so that a snapshot can make the current one obsolete.
  void CloseSegment() { is_segment_closed_ = true; }

  // Returns the live files with their durable lengths, or nullopt unless the log is intact.
  std::optional<Manifest> GetIntactFiles() const;

  // True if the reserve is in use or could not be allocated.
  bool IsSpaceLow() const { return is_space_low_; }

  // Returns the size of the records that have been appended since the previous call.
  LogSize TakeAppendedSize() { return std::exchange(appended_size_, {}); }

 private:
  Task<absl::Status> TryAppend(const wire::LogRecord& record, LogIndex last_index);
  Task<absl::Status> AllocateReserve();
  Task<absl::Status> AppendToOpenSegment(std::string payload);
  Task<absl::Status> AppendToNewSegment(std::string payload);
  Task<absl::Status> RemoveObsoleteFiles();
  bool IsLiveFile(const std::string& path) const;

  Runtime& runtime_;
  Disk& disk_;
  uint64_t segment_bytes_;

  // Held while the manifest is being changed.
  Semaphore manifest_mutex_;
  Manifest manifest_;

  TailCopies tail_copies_;

  // The newest segment, which may not be in the manifest yet. `file_` is null after an error.
  uint64_t file_id_ = 0;
  std::shared_ptr<File> file_;
  uint64_t length_ = 0;
  uint64_t zeroed_length_ = 0;
  bool is_segment_closed_ = false;
  bool is_space_low_ = false;

  // That of the last record that this boot has made durable.
  std::optional<wire::Integrity> durable_integrity_;
  LogSize appended_size_;
};

}  // namespace rackfs::paxos
