#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "chunkserver/server_context.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// A source of a repair request, shared by the chunks of that request.
struct RemoteSource {
  proto::ReplicaLocation location;
  // True after a transient error, until a fetch succeeds. Such a source is tried last.
  bool is_failing = false;
  uint64_t reply_count = 0;
};

// Verified bytes of a chunk.
struct ChunkFragment {
  uint64_t offset = 0;
  Buffer data;

  uint64_t GetEnd() const { return offset + data.size(); }
};

// The replicas from which one chunk can be copied, in order of preference.
//
// Lifetime: the arguments of the constructor must outlive it, and it must outlive its calls.
class RepairSources {
 public:
  // Returns a range within one block, as StripeReader::DecodeRange() does.
  using Decoder = std::function<Task<absl::StatusOr<Buffer>>(uint64_t offset, uint64_t length)>;

  // The caller paces its reads with `request_limiter`, to which this adds their retransmissions.
  RepairSources(ServerContext& server, ServedDisk& disk, ChunkId chunk_id,
                std::vector<RemoteSource>& remote_sources, RateLimiter& request_limiter,
                TimePoint deadline);

  // After a short reply, the rest of a range is fetched only with a permit of `slots`, which must
  // outlive this object. A source sends tiny records in many short replies, and ranges that took
  // turns would all be incomplete at the deadline.
  void SetContinuationSlots(Semaphore& slots) { continuation_slots_ = &slots; }

  // A fetch then fails once its source has been silent for `timeout`; see CallOptions.
  void SetSilenceTimeout(Duration timeout) { silence_timeout_ = timeout; }

  // If no fast source remains, a read uses `alternative` by failing with MakeSlowSourceError().
  void SetAlternative(Alternative alternative) { alternative_ = alternative; }

  // Makes `decoder` the last source. ReadRange() tries failing and slow sources only after it.
  void SetDecoder(Decoder decoder) { decoder_ = std::move(decoder); }

  // A read that needs a file whose records occupy more than `max_file_bytes` fails as transient.
  void SetMaxFileBytes(uint64_t max_file_bytes) { max_file_bytes_ = max_file_bytes; }

  // Returns the size of such a file, or zero if no read has needed one.
  uint64_t GetExceedingFileBytes() const { return exceeding_file_bytes_; }

  // Makes the files on the destination disk the first sources, and lets the other sources use their
  // duplicates that match `committed`.
  Task<> AddLocalReplica(proto::ChunkSummary committed);

  // Returns the whole range, each block from the first source that can supply it, or else DataLoss.
  // Stays within the background caps of this server.
  Task<absl::StatusOr<Buffer>> ReadRange(uint64_t offset, uint64_t length);

  // Like ReadRange(), but omits the blocks that no source can supply.
  Task<std::vector<ChunkFragment>> ReadIntactFragments(uint64_t offset, uint64_t length);

  // True if ReadIntactFragments() has found that no source has a block of the range.
  bool IsKnownUnreadable(uint64_t offset, uint64_t length) const {
    return offset >= unreadable_offset_ && offset + length <= unreadable_end_;
  }

  // From now on, ignores a suspect remote source unless it satisfies
  // FetchReplicaRequest.required_chunk.
  void RequireCommittedChecksums(const proto::ChunkSummary& committed,
                                 bool trusts_legacy_replicas = false) {
    committed_ = committed;
    trusts_legacy_replicas_ = trusts_legacy_replicas;
    requires_committed_checksums_ = true;
  }

  // Removes the local files whose stored checksums do not yield the committed CRC. If
  // `is_replica_listed`, the replica is removed only if they contradict it. No read may be running.
  Task<absl::Status> RemoveUnverifiedLocalFiles(bool is_replica_listed);

  // Null unless the replica on the destination disk is a source.
  const ReplicaFile* GetLocalReplica() const { return local_replica_.get(); }

  // Moves the first source to the end. After a whole cycle, only the decoder is read. No read may
  // be running.
  void RotateSources();
  size_t GetSourceCount() const { return sources_.size() + (decoder_ ? 1 : 0); }

  // True if a transient error may have kept a source from supplying intact blocks.
  bool HasSkippedSource() const { return has_skipped_source_; }
  // Returns the result of a read, with Unavailable for an error if HasSkippedSource().
  absl::Status ClassifyError(const absl::Status& status) const;

 private:
  struct Source {
    // Exactly one of these two is set.
    RemoteSource* remote = nullptr;
    std::shared_ptr<ReplicaFile> local_file;
    bool is_absent = false;
  };

  // These return a non-empty verified prefix of the range. If a source cannot supply one, they
  // lower `unreadable_end` to the next offset at which it may.
  Task<absl::StatusOr<Buffer>> ReadPrefix(uint64_t offset, uint64_t length,
                                          RateLimiter::Permit& ingress_permit,
                                          uint64_t& unreadable_end,
                                          bool retries_failing_sources = true);
  Task<absl::StatusOr<Buffer>> ReadLocal(std::shared_ptr<ReplicaFile> file, uint64_t offset,
                                         uint64_t length, uint64_t& unreadable_end);
  Task<absl::StatusOr<Buffer>> ReadRemote(RemoteSource& source, uint64_t offset, uint64_t length,
                                          RateLimiter::Permit& ingress_permit,
                                          uint64_t& unreadable_end, Alternative alternative);
  Task<absl::StatusOr<Buffer>> DecodePrefix(uint64_t offset, uint64_t length);
  bool IsSlow(const Source& source) const;
  absl::Status RefuseFile(uint64_t file_bytes);

  ServerContext& server_;
  ServedDisk& disk_;
  const ChunkId chunk_id_;
  RateLimiter& request_limiter_;
  const TimePoint deadline_;
  Semaphore* continuation_slots_ = nullptr;
  std::shared_ptr<ReplicaFile> local_replica_;
  std::vector<Source> sources_;
  Decoder decoder_;
  Duration silence_timeout_{};
  Alternative alternative_;
  size_t rotation_count_ = 0;
  // Empty if it is not known.
  proto::ChunkSummary committed_;
  bool requires_committed_checksums_ = false;
  bool trusts_legacy_replicas_ = false;
  // The latest range that no source could supply.
  uint64_t unreadable_offset_ = 0;
  uint64_t unreadable_end_ = 0;
  bool has_skipped_source_ = false;
  std::optional<uint64_t> max_file_bytes_;
  uint64_t exceeding_file_bytes_ = 0;
};

}  // namespace rackfs
