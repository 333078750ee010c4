#pragma once

#include <cstdint>
#include <vector>

#include "master/command_log.h"
#include "master/compaction/compaction_planner.h"
#include "master/control/leader_term.h"
#include "master/expiry_manager.h"

namespace rackfs {

// Returns true if `ranges` must wait for a master that is behind. Their source chunks are kept for
// it, so the copies would only add to a shortage of space. A damaged chunk never waits.
bool MustWaitForMaster(const CommandLog& log, const std::vector<CompactionRange>& ranges,
                       bool is_space_scarce);

// True if a copy of bytes of the chunk needs a cold stripe before a file uses it. The log allows
// that from feature level 5 on. The extents of a damaged chunk cannot wait for it.
bool IsColdSource(LeaderTerm& term, ChunkId chunk_id);

// Rewrites file ranges into one new chunk. To the state machine it is an ordinary writer with a
// session, so the rules that seal a client's chunk, or collect an abandoned one, cover it too.
//
// Lifetime: `term`, `log` and `expiry_manager` must outlive the job, and the job its call.
class CompactionJob {
 public:
  CompactionJob(LeaderTerm& term, CommandLog& log, ExpiryManager& expiry_manager,
                std::vector<CompactionRange> ranges, TimePoint start_time);

  // Skips ranges that have changed since they were planned. A failure leaves each range either
  // unchanged or completely replaced.
  Task<absl::Status> RewriteRanges();

  // True if a source has lost a block of a range, or has other bytes than were committed.
  bool HasUnreadableSource() const { return has_unreadable_source_; }

 private:
  Task<absl::Status> RewriteInSession();
  Task<absl::StatusOr<proto::AllocatedChunk>> AllocateChunk();

  // Sets the length and CRC of `chunk_`, and returns the CRC32C of each extent of `ranges_`.
  Task<absl::StatusOr<std::vector<uint32_t>>> WriteFirstReplica(DiskIndex disk);

  Task<absl::Status> CopyReplica(DiskIndex source, DiskIndex destination);
  // Seals the chunk, which a staging file of the session then references, and waits for its stripe.
  Task<absl::Status> EncodeChunk();
  bool HasColdSource() const;
  Task<> SwapRanges(std::vector<uint32_t> extent_crc32cs);
  Task<> SwapRange(const CompactionRange& range, proto::Extent replacement);

  // Returns the error of the state machine as the status.
  Task<absl::StatusOr<proto::MutationResponse>> Mutate(proto::MutationRequest request);

  LeaderTerm& term_;
  LeaderContext& context_;
  CommandLog& log_;
  ExpiryManager& expiry_manager_;
  // See Transfer::job_start_time.
  const TimePoint start_time_;
  std::vector<CompactionRange> ranges_;
  SessionId session_id_ = 0;
  uint64_t last_sequence_ = 0;
  absl::btree_set<uint64_t> pending_sequences_;
  proto::ChunkSummary chunk_;
  bool is_encoded_ = false;
  bool has_unreadable_source_ = false;
};

}  // namespace rackfs
