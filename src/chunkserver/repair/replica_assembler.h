#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "chunkserver/server_context.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// Executes one AssembleReplica request, within its rate and the background caps of the server.
//
// Lifetime: `server`, `disk` and `request` must outlive the assembler, and it must outlive its
// call.
class ReplicaAssembler {
 public:
  ReplicaAssembler(ServerContext& server, ServedDisk& disk,
                   const proto::AssembleReplicaRequest& request, TimePoint deadline);

  // On OK the pieces are durable. After an error the replica may or may not contain them.
  Task<absl::StatusOr<proto::AssembleReplicaResponse>> AppendPieces();

 private:
  using Piece = proto::AssembleReplicaRequest::Piece;

  // Returns the total length of the pieces.
  absl::StatusOr<uint64_t> ValidateRequest() const;
  Task<> FetchPieces(Buffer data);
  Task<> FetchRange(const Piece& piece, uint64_t offset, Buffer output, RateLimiter::Permit permit);

  ServerContext& server_;
  ServedDisk& disk_;
  const proto::AssembleReplicaRequest& request_;
  const TimePoint deadline_;
  RateLimiter request_limiter_;
  // The first error of a fetch.
  absl::Status fetch_status_;
};

// Appends `data` to an unsealed replica within the repair share of `disk`, which must outlive the
// call, and syncs it. Offset zero creates the replica. The write holds `buffer_permit`.
Task<absl::Status> AppendInBackground(ServedDisk& disk, ChunkId chunk_id, uint64_t offset,
                                      Buffer data, Semaphore::Permit buffer_permit,
                                      TimePoint deadline);

}  // namespace rackfs
