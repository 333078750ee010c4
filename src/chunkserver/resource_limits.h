#pragma once

#include <cstdint>

#include "chunkserver/chunkserver_options.h"
#include "chunkserver/replica/replica_cache.h"
#include "runtime/rate_limiter.h"

namespace rackfs {

// The division of a server's memory, descriptors and threads.
struct ResourceLimits {
  uint64_t request_bytes = 0;
  // For the frames that have a credit.
  uint64_t write_stream_bytes = 0;
  // For the members that are being encoded or decoded.
  uint64_t stripe_bytes = 0;
  // Likewise for clients. By default, two reads can each fetch 1 MiB from 13 members.
  uint64_t degraded_read_bytes = 0;
  size_t incoming_connection_count = 0;
  size_t outgoing_connection_count = 0;
  // The checksums of at least this many bytes are computed on another thread.
  uint64_t min_offloaded_checksum_bytes = UINT64_MAX;

  // These apply to each disk, so that a slow disk cannot take the share of the others.
  uint64_t read_stream_bytes = 0;
  uint64_t read_ahead_bytes = 0;
  uint64_t background_read_bytes = 0;
  uint64_t repair_buffer_bytes = 0;
  ReplicaCacheLimits replica_cache;
};

ResourceLimits ComputeResourceLimits(const ChunkserverOptions& options);

// Returns the largest transfer of each of `stream_count` background streams that share
// `budget_bytes`. Each stream has one buffer, and two more wait for the disk.
uint64_t ComputeStreamBufferBytes(uint64_t budget_bytes, uint64_t stream_count);

// Returns the limit on wire bytes for `bytes_per_second` of payload that the leader has budgeted.
RateLimit GetRepairRateLimit(const ChunkserverSettings& settings, uint64_t bytes_per_second);

// Returns the fraction of a link or of a disk's time that repair may use, or zero for no limit.
double GetBackgroundShare(const ChunkserverSettings& settings);

// Returns the limit for background traffic on a link of capacity `bandwidth`.
RateLimit GetBackgroundCap(const ChunkserverSettings& settings, uint64_t bandwidth);

// Returns the payload rate of clients that fits beside repair in a share of a link of `bandwidth`.
uint64_t GetGuaranteedClientRate(uint64_t bandwidth);

// Returns an upper estimate of the bytes on the network for one transfer of `payload_bytes`.
uint64_t EstimateWireBytes(uint64_t payload_bytes);

// Returns what a limiter is charged for `retransmitted_bytes` of TCP payload.
uint64_t EstimateRetransmissionBytes(uint64_t retransmitted_bytes);

}  // namespace rackfs
