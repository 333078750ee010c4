#pragma once

#include "chunkserver/server_context.h"
#include "rpc/rpc_server.h"

namespace rackfs {

class AdmissionService;
class CacheService;

// Registers ReadChunk, CheckRange and ProbeLink. The arguments must outlive Runtime::Shutdown().
void RegisterClientHandlers(ServerContext& server, AdmissionService& admission_service,
                            CacheService& cache_service, RpcServer& rpc_server);

// Returns DataLoss if the replica contradicts `grant`, or if it could be another cluster's file.
// The arguments must outlive the task.
Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> OpenGrantedReplica(
    ServedDisk& disk, const proto::ChunkGrant& grant);

// These return the reply to a read of `chunk_id` at `offset`. The second adds the load of `disk`.
Message<proto::ReadChunkResponse> MakeBlockReply(ChunkId chunk_id, uint64_t offset,
                                                 BlockRange range);
Message<proto::ReadChunkResponse> MakeReadReply(const ServedDisk& disk, ChunkId chunk_id,
                                                uint64_t offset, BlockRange range);

// Returns InvalidArgument unless the range lies within a chunk and has 1 to `max_length` bytes.
absl::Status ValidateRange(uint64_t offset, uint64_t length, uint64_t max_length);

}  // namespace rackfs
