#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/status/statusor.h>

#include "chunkserver/parity/stripe_reader.h"
#include "chunkserver/repair/copy_installer.h"
#include "chunkserver/repair/copy_writer.h"
#include "chunkserver/repair/repair_sources.h"

namespace rackfs {

// Executes one RepairReplicas request. Chunks are fetched one after another, at the rate of the
// request; the writes, sync and rename of one chunk overlap the fetches of the next.
//
// Lifetime: `server` and `disk` must outlive the job, and the job its calls.
class RepairJob final : private CopyControl {
 public:
  RepairJob(ServerContext& server, ServedDisk& disk, proto::RepairReplicasRequest request,
            TimePoint deadline);

  // Holds the stamp and the rate of the latest Resume().
  const proto::RepairReplicasRequest& GetRequest() const { return request_; }

  // Returns OK once the disk durably holds a verified replica, DataLoss if the local replica and
  // the sources do not yield the committed CRC, and otherwise Unavailable. Calls may overlap.
  Task<absl::Status> RepairChunk(proto::ChunkSummary committed);

  // Continues the job under `stamp`, which must be durable on the disk, at the rate that this
  // leader has reserved.
  void Resume(const proto::LeaderStamp& stamp, uint64_t bytes_per_second);

  // Makes the running and the later calls of RepairChunk() fail before their next fetch.
  void Cancel();

  // Ends the job, with one outcome for each chunk of the request.
  void SetOutcomes(proto::ReplicaOutcomes outcomes);

  // Waits for the state that `request` asks for. The transfer ends only when its bytes have had
  // their time at the rate of the job, so that consecutive jobs do not exceed that rate either.
  // Returns FailedPrecondition once a newer ballot than that of `request` has paused or resumed the
  // job, and Unavailable if a stalled disk keeps a cancelled job from ending.
  Task<absl::StatusOr<proto::ReplicaOutcomes>> WaitForReply(
      const proto::RepairReplicasRequest& request);

 private:
  absl::Status CheckActive() const override;
  Task<absl::Status> WaitUntilActive() override;
  bool IsCancelled() const override { return is_cancelled_; }
  // Returns a power of two whose share in the file is about `piece_bytes_`.
  uint64_t GetPieceBytes(ChunkId chunk_id) const override;
  Task<absl::StatusOr<RateLimiter::Permit>> AdmitPiece(ChunkId chunk_id, uint64_t length) override;
  void RecordSkippedBytes(ChunkId chunk_id, uint64_t length) override;
  void RecordTransferEnd() override;

  // Returns OK once the disk durably holds a damaged replica of the committed chunk.
  Task<absl::Status> StorePartialReplica(proto::ChunkSummary committed, RepairSources& sources,
                                         ReplicaStore::Installation installation);
  // Returns the share of `length` bytes of a chunk in the expected size of its file.
  uint64_t EstimateFileBytes(ChunkId chunk_id, uint64_t length) const;

  ServerContext& server_;
  ServedDisk& disk_;
  proto::RepairReplicasRequest request_;
  const TimePoint deadline_;
  std::vector<RemoteSource> remote_sources_;
  std::optional<StripeReader> stripe_reader_;
  RateLimiter request_limiter_;
  // A record consists of pieces, each of which is one read from a source.
  const uint64_t record_bytes_;
  const uint64_t piece_bytes_;
  // Bounds the chunks that have a temporary file.
  Semaphore chunk_slots_;
  CopyWriter writer_;
  CopyInstaller installer_;
  Semaphore continuation_slots_;
  // For each chunk with an expected file size, the ratio of that size to its length.
  absl::btree_map<ChunkId, double> file_size_ratios_;
  // The file bytes whose first fetch has not started.
  uint64_t remaining_bytes_ = 0;
  // The chunks whose data is fetched and verified, but perhaps not written.
  int transferred_chunk_count_ = 0;
  absl::btree_set<ChunkId> partial_chunk_ids_;
  google::protobuf::RepeatedPtrField<proto::ReplicaFileSize> exceeding_file_sizes_;
  // Set while the job is paused.
  std::optional<TimePoint> resume_deadline_;
  bool is_cancelled_ = false;
  std::optional<proto::ReplicaOutcomes> outcomes_;
  ConditionVariable state_change_;
};

}  // namespace rackfs
