#pragma once

#include <functional>
#include <map>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/control/leader_context.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

using OutcomesByChunk = absl::btree_map<ChunkId, proto::ReplicaOutcome>;

// Pairs the chunks of a request with the outcomes of its reply. Absent and unknown outcomes become
// REPLICA_OUTCOME_RETRY.
OutcomesByChunk MatchOutcomes(const google::protobuf::RepeatedPtrField<proto::ChunkSummary>& chunks,
                              const proto::ReplicaOutcomes& reply);

// The timeout of a request that transfers or reads `byte_count` bytes in `chunk_count` chunks.
Duration GetTransferTimeout(uint64_t byte_count, size_t chunk_count, uint64_t bytes_per_second);

// Asks a disk about its replicas, and marks those that are damaged or missing in the log. The
// results omit chunks that no longer exist or were repaired meanwhile.
class ReplicaChecker {
 public:
  // `on_bad_replica` is called for each good replica that gets marked.
  ReplicaChecker(LeaderContext& context, std::function<void(DiskIndex, ChunkId)> on_bad_replica)
      : context_(context), on_bad_replica_(std::move(on_bad_replica)) {}

  // Seals the replicas if necessary, and compares their lengths and CRCs without reading the data.
  // Omits open chunks.
  Task<absl::StatusOr<OutcomesByChunk>> SealReplicas(DiskIndex disk,
                                                     std::vector<ChunkId> chunk_ids);

  // Reads the committed bytes of each replica, also of an open chunk.
  Task<absl::StatusOr<OutcomesByChunk>> VerifyReplicas(DiskIndex disk,
                                                       std::vector<ChunkId> chunk_ids,
                                                       uint64_t bytes_per_second,
                                                       int timeout_factor = 1);

  Task<absl::Status> MarkReplicas(DiskIndex disk, OutcomesByChunk outcomes);

  // Makes the running requests disregard their results for a replica that has just been rewritten.
  void RecordRepair(DiskIndex disk, ChunkId chunk_id);

 private:
  template <typename Request>
  Task<absl::StatusOr<OutcomesByChunk>> CheckReplicas(
      Method<Request, proto::ReplicaOutcomes> method, DiskIndex disk, Request request,
      Duration timeout);

  LeaderContext& context_;
  const std::function<void(DiskIndex, ChunkId)> on_bad_replica_;
  // For each running request, the replicas of its disk that were repaired since it started.
  std::multimap<DiskIndex, std::vector<ChunkId>> repairs_by_request_;
};

}  // namespace rackfs
