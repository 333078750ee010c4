#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "paxos/storage_layout.h"
#include "runtime/synchronization.h"

namespace rackfs::paxos {

// Appends log records, and keeps the manifest up to date. Each boot starts a new segment, and so
// does each failed write, because a file whose sync has failed cannot be trusted.
//
// Thread ownership: belongs to `runtime`. Lifetime: `disk` must outlive the store.
class LogStore {
 public:
  // `manifest` comes from LoadStoredState(). A segment is closed once it reaches `segment_bytes`.
  LogStore(Runtime& runtime, Disk& disk, Manifest manifest, uint64_t segment_bytes);

  // Makes `record`, whose last entry has `last_index`, durable. One call may be pending.
  Task<absl::Status> Append(wire::LogRecord record, LogIndex last_index);

  // Makes the synced file kIncomingSnapshotPath the snapshot, and removes the files that it makes
  // obsolete. Returns its file id. After an error, a restart finds either snapshot.
  Task<absl::StatusOr<uint64_t>> CommitSnapshot(LogIndex snapshot_index);

  // Grows by the size of each appended record.
  uint64_t GetAppendedBytes() const { return appended_bytes_; }

 private:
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

  // The newest segment, which may not be in the manifest yet. `file_` is null if it is closed.
  uint64_t file_id_ = 0;
  std::shared_ptr<File> file_;
  uint64_t length_ = 0;
  uint64_t zeroed_length_ = 0;

  // That of the last record that this boot has made durable.
  std::optional<wire::Integrity> durable_integrity_;
  uint64_t appended_bytes_ = 0;
};

}  // namespace rackfs::paxos
