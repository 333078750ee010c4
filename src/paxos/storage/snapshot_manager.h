#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "paxos/applier.h"
#include "paxos/core_driver.h"
#include "paxos/storage/log_store.h"
#include "paxos/storage/state_loader.h"

namespace rackfs::paxos {

// Writes, fetches and serves snapshots, compares their digests, and truncates the log behind them.
// A new snapshot replaces damaged files. One snapshot is written or fetched at a time.
//
// Thread ownership and lifetime: as for CoreDriver.
class SnapshotManager {
 public:
  SnapshotManager(CoreDriver& driver, Applier& applier, LogStore& store, Disk& disk,
                  StateMachine& state_machine, const StoredState& stored_state);

  // Must be called when the applied index is that of `control`.
  void HandleControlEntry(const wire::ControlEntry& control);

  Task<absl::StatusOr<Message<wire::ReadSnapshotReply>>> ReadSnapshot(
      wire::ReadSnapshotRequest request);

  bool HasOperationFailed() const { return has_operation_failed_; }

 private:
  // An open file stays readable after a newer snapshot has replaced it.
  struct Upload {
    std::shared_ptr<File> file;
    TimePoint expiry_time;
  };

  Task<> RunMaintenanceLoop();
  Task<> RunVerificationLoop();
  void StartDueOperation();
  void CompactLog();
  uint64_t GetLogBytesThreshold() const;

  bool IsLogAboveThreshold(uint64_t factor) const;
  bool CanWrite() const;
  void StartWrite();
  void StartOperation(Task<absl::Status> operation);
  Task<> RunOperation(Task<absl::Status> operation);
  Task<absl::Status> Write(SnapshotInfo info, std::unique_ptr<SnapshotReader> reader);
  Task<absl::Status> CheckSpace();
  Task<absl::Status> Fetch(Member source);
  // Never returns, so that no other operation starts.
  Task<> RestartNode();
  Task<absl::Status> Commit(SnapshotInfo info);

  void RecordDigest();
  void CompareDigests();
  Task<absl::StatusOr<Buffer>> ReadPiece(uint64_t file_id, uint64_t offset);

  CoreDriver& driver_;
  Runtime& runtime_;
  ConsensusCore& core_;
  Applier& applier_;
  LogStore& store_;
  Disk& disk_;
  StateMachine& state_machine_;

  // The committed snapshot. Its index is zero if there is none.
  SnapshotInfo snapshot_;
  uint64_t file_id_;
  bool is_file_damaged_ = false;
  bool has_replaced_damaged_segment_ = false;

  bool is_operation_running_ = false;
  bool has_operation_failed_ = false;
  // Shows a caller that waits for a snapshot whether it advances.
  uint64_t written_piece_count_ = 0;
  TimePoint retry_time_;
  // A snapshot is due if the committed one precedes this index. No new snapshot may precede it.
  LogIndex requested_index_ = 0;
  // Since the last snapshot began.
  LogSize log_size_;
  TimePoint checkpoint_time_;

  wire::StateDigest agreed_digest_;
  std::map<uint64_t, Upload> uploads_;
  // Of the last snapshot that a peer began to fetch, while the log continues it. Otherwise zero.
  LogIndex uploaded_index_ = 0;
};

}  // namespace rackfs::paxos
