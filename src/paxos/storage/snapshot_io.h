#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "paxos/storage/snapshot_format.h"
#include "rpc/rpc_client.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

// Reference parameters must outlive each call. Encoding and parsing run on worker threads.

namespace rackfs::paxos {

// Returns bytes of a snapshot file at an offset, or none at its end. Called sequentially.
using SnapshotSource = std::function<Task<absl::StatusOr<Buffer>>(uint64_t offset)>;

SnapshotSource MakeFileSource(std::shared_ptr<File> file);

// Downloads the snapshot of one master.
class SnapshotDownload {
 public:
  struct Options {
    Address address;
    wire::Envelope envelope;
    LogIndex minimum_index = 0;
    uint64_t bytes_per_second = 0;
    // The timeout of each piece.
    Duration timeout{};
  };

  SnapshotDownload(Runtime& runtime, RpcClient& rpc_client, Options options);

  // Like CopySnapshot(). Returns Unavailable while the master is writing a suitable snapshot. After
  // DataLoss, the master has been asked to replace its file.
  Task<absl::StatusOr<SnapshotInfo>> Run(std::shared_ptr<SnapshotLoader> loader, Disk& disk,
                                         std::string path);

  // A SnapshotSource, for a caller that needs only the first records.
  Task<absl::StatusOr<Buffer>> ReadPiece(uint64_t offset);

  // The offset of the last piece that was requested.
  uint64_t GetOffset() const { return request_.offset(); }

 private:
  Runtime& runtime_;
  RpcClient& rpc_client_;
  Options options_;
  wire::ReadSnapshotRequest request_;
  TimePoint next_read_time_;
};

// Writes and syncs the file `path`, but not its directory. Removes the file on failure. Calls
// `on_progress` after each piece.
Task<absl::StatusOr<SnapshotInfo>> WriteSnapshot(
    Runtime& runtime, SnapshotInfo info, std::unique_ptr<SnapshotReader> reader, Disk& disk,
    std::string path, std::function<void()> on_progress = [] {});

// Verifies the bytes of `source` and passes the records to `loader`, unless that is null.
Task<absl::StatusOr<SnapshotInfo>> LoadSnapshot(Runtime& runtime, SnapshotSource source,
                                                std::shared_ptr<SnapshotLoader> loader);

// Like LoadSnapshot(), and stores the bytes like WriteSnapshot().
Task<absl::StatusOr<SnapshotInfo>> CopySnapshot(Runtime& runtime, SnapshotSource source,
                                                std::shared_ptr<SnapshotLoader> loader, Disk& disk,
                                                std::string path);

}  // namespace rackfs::paxos
